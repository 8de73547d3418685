package shard

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

// importUnindexedPart restores a backup that has one part with rowTimes, and no batch index.
func (c *fakeCluster) importUnindexedPart(t *testing.T, rowTimes []int64, level uint8) {
	times := getTimeRange(rowTimes)
	c.mustCommit(t, catalog.Command{Import: &catalog.ImportCommand{SourceCluster: 2, Parts: []catalog.Part{{
		ID: 1, Kind: catalog.Rewritten, Level: level, Locations: []catalog.Location{{Copy: 1, Tier: model.Cold}},
		Times: times, Segments: []model.Segment{{Tenant: testTenant, Signal: model.Logs, Times: times}},
	}}}})
}

func TestBackupWithoutAnIndexMakesTheRecordsOfItsTimesUncertain(t *testing.T) {
	cluster := newTestCluster(t)
	cluster.raiseVersion()
	source := newTestBatch(Metadata{BatchID: "a"}, "body", 0, time.Second, time.Minute, 2*time.Minute)
	cluster.importUnindexedPart(t, source.recordTimes[1:3], catalog.FinalLevel)
	payload := cluster.decodeBatch(source).entry.payload
	payload.Options.RefusedRows = []uint32{0}
	batch, err := DecodeBatch(&source.Metadata, payload, payload.Body)
	if err != nil {
		t.Fatal(err)
	}
	receipt, err := cluster.leader.replica.manager.Append(t.Context(), Route{}, func() (*Batch, error) {
		return batch, nil
	})
	if err != nil || receipt.IsDuplicate || batch.Counts.RejectedCount != 3 {
		t.Fatalf("receipt=%+v counts=%+v error=%v, expected a stored batch with 3 rejections", receipt, batch.Counts,
			err)
	}
	followerTimes, leaderTimes := cluster.listLastEntryTimes(t), batch.GetBlock().GetTimes()
	if expected := source.recordTimes[3:]; !slices.Equal(followerTimes, expected) ||
		!slices.Equal(leaderTimes, expected) {
		t.Errorf("follower_times=%v leader_times=%v, expected %v", followerTimes, leaderTimes, expected)
	}
}

func TestRestoredStreamTellsANewBatchFromAResend(t *testing.T) {
	for _, recordOffset := range []time.Duration{-time.Minute, time.Minute} { // Before and after RestorePoint.Time.
		original, batch := newTestCluster(t), newTestBatch(Metadata{Sequence: 1}, "body", recordOffset)
		original.raiseVersion()
		original.mustSend(t, batch)
		table := original.leader.replica.table.EncodeForBackup()
		original.beginRestorePoint()
		original.leader.followCatalog()
		original.flushAndRelease(t)
		original.catalog.GetRestorePoint().Time = testStartTime
		restored := original.restoreIndexes(t)
		restored.restoreStreams(t, table)
		restored.leader.followCatalog()
		resend, current := batch, newTestBatch(Metadata{BatchID: "a"}, "body", 2*time.Minute)
		resend.Stream.Session, batch.Sequence = "second", 2
		if !restored.mustSend(t, newTestBatch(Metadata{Sequence: 1}, "body", recordOffset)).IsDuplicate {
			t.Errorf("record_offset=%s: the exact retry is stored again", recordOffset)
		}
		if restored.mustSend(t, resend).IsDuplicate {
			t.Errorf("record_offset=%s: the batch of a new session is a duplicate", recordOffset)
		}
		if restored.mustSend(t, batch).IsDuplicate {
			t.Errorf("record_offset=%s: the next batch of the restored session is taken for a resend", recordOffset)
		}
		if restored.mustSend(t, current).IsDuplicate {
			t.Errorf("record_offset=%s: the newest batch of the source is a duplicate", recordOffset)
		}
	}
}

// catalogWithoutLeader cannot be synchronized.
type catalogWithoutLeader struct{ Catalog }

func (catalogWithoutLeader) Sync(context.Context) error {
	return model.Errorf(model.CodeUnavailable, "the catalog has no reachable leader")
}

func TestLeaderWithoutTheCatalogConfirmsNoImport(t *testing.T) {
	cluster := newTestCluster(t)
	manager := cluster.leader.replica.manager
	cluster.applyCommand(catalog.Command{Import: &catalog.ImportCommand{SourceCluster: 2}})
	if _, err := manager.handleSyncCatalog(t.Context(), 0); err != nil || cluster.leader.state.CountImports() != 1 {
		t.Fatalf("import_count=%d error=%v, expected 1", cluster.leader.state.CountImports(), err)
	}
	manager.options.Catalog = catalogWithoutLeader{manager.options.Catalog}
	if _, err := manager.handleSyncCatalog(t.Context(), 0); err == nil {
		t.Error("a leader that cannot reach the catalog confirms its entries")
	}
}
