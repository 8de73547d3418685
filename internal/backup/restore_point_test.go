package backup

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/objsim"
	"github.com/epochstore/epochstore/internal/objstore"
)

func (c *testCluster) UpdateRestorePoint(_ context.Context, command catalog.RestorePointCommand) error {
	return c.commit(catalog.Command{RestorePoint: &command})
}

func (c *testCluster) FlushAll(context.Context) error { return nil }

func (c *testCluster) SyncLeaders(context.Context) error {
	if c.syncLeaders == nil {
		return nil
	}
	return c.syncLeaders()
}

func (c *testCluster) ReadStreams(_ context.Context, epoch model.EpochNumber, position model.LogPosition) ([]byte, error) {
	if c.state.GetEpoch(epoch) == nil {
		return nil, model.Errorf(model.CodeGone, "epoch=%d is no longer readable", epoch)
	}
	return fmt.Append(nil, position.Index), nil
}

func (c *testCluster) RestoreStreams(_ context.Context, tables [][]byte) error {
	c.restoredTables = tables
	return nil
}

// pointCluster is a testCluster of the newest version, with two nodes.
type pointCluster struct {
	*testCluster
	t *testing.T
}

func newPointCluster(t *testing.T, objects *objstore.Client, id uint64) pointCluster {
	c := pointCluster{newTestCluster(t, objects, id), t}
	for _, id := range []model.NodeID{1, 2} {
		node := &catalog.Node{
			Peer: model.Peer{ID: id, Address: id.String()}, Name: id.String(), MaxVersion: model.MaxClusterVersion,
		}
		requireSuccess(t, c.commit(catalog.Command{RegisterNode: node}))
	}
	requireSuccess(t, c.commit(catalog.Command{RaiseVersion: &catalog.RaiseVersionCommand{}}))
	c.advanceTime(0)
	return c
}

func (c pointCluster) advanceTime(elapsedTime time.Duration) {
	requireSuccess(c.t, c.commit(catalog.Command{Seal: &catalog.SealCommand{Elapsed: elapsedTime}}))
}

func (c pointCluster) reserveCopies(locations ...catalog.Location) []catalog.Location {
	command := catalog.Command{Reserve: &catalog.ReserveCommand{Locations: locations}}
	return c.state.Apply(c.state.GetIndex()+1, catalog.EncodeCommand(command)).Locations
}

func (c pointCluster) reservePart() catalog.Part {
	return catalog.Part{
		Segments:  []model.Segment{{Tenant: "tenant", Times: model.TimeRange{Start: 1, End: 2}, RowCount: 1}},
		Locations: c.reserveCopies(catalog.Location{Node: 1}, catalog.Location{Node: 2}),
	}
}

// flushEntry returns the part of the next log entry. It has no object.
func (c pointCluster) flushEntry() *catalog.Part {
	after := c.state.GetShard(0).FlushedIndex
	requireSuccess(c.t, c.commit(catalog.Command{Flush: &catalog.FlushCommand{
		Log: model.LogRange{After: after, Through: after + 1}, Part: new(c.reservePart()),
	}}))
	return c.state.FindCoveragePart(0, after)
}

func (c pointCluster) uploadPart(entry *catalog.Part) {
	requireSuccess(c.t, c.commit(catalog.Command{Relocate: &catalog.RelocateCommand{
		Part: entry.ID, Add: c.reserveCopies(catalog.Location{Tier: model.Cold}),
	}}))
}

// rewritePart returns the output, which has no object.
func (c pointCluster) rewritePart(entry *catalog.Part) *catalog.Part {
	requireSuccess(c.t, c.commit(catalog.Command{Rewrite: &catalog.RewriteCommand{
		Inputs: []model.PartID{entry.ID}, Outputs: []catalog.Part{c.reservePart()},
	}}))
	return c.state.GetPart(c.state.NextPartID - 1)
}

// requireBackup checks the newest backup. An empty expectedTable is that of a backup without a restore point.
func (c pointCluster) requireBackup(expectedPartCount int, expectedTable string) {
	c.t.Helper()
	newest := &source{}
	newest.files, _, _ = c.listFiles(c.t.Context(), keyPrefix+formatClusterID(c.state.GetCluster().ID))
	requireSuccess(c.t, c.readSource(c.t.Context(), newest))
	var table string
	if newest.point != nil {
		table = string(newest.point.StreamTables[0])
	}
	if len(newest.parts) != expectedPartCount || table != expectedTable {
		c.t.Fatalf("the backup has part_count=%d and table=%q, expected %d and %q",
			len(newest.parts), table, expectedPartCount, expectedTable)
	}
}

func TestBackupStaysAtThePreviousPointUntilAllPartsOfTheNextHaveObjects(t *testing.T) {
	c := newPointCluster(t, startReliableObjectStore(t), 1)
	c.uploadPart(c.flushEntry())
	requireSuccess(t, c.Write(t.Context()))
	delayedPart := c.rewritePart(c.flushEntry())
	c.uploadPart(c.flushEntry())
	requireSuccess(t, c.BeginPoint(t.Context()))
	c.advanceTime(pointTimeout / 2)
	requireSuccess(t, c.preparePoint(t.Context(), 0, false))
	c.uploadPart(c.flushEntry())
	c.advanceTime(pointTimeout)
	if err := c.Write(t.Context()); !model.HasCode(err, model.CodeUnavailable) {
		t.Errorf("Write returned error=%v for a late restore point, expected code=%s", err, model.CodeUnavailable)
	}
	c.requireBackup(1, "1")

	c.uploadPart(delayedPart)
	requireSuccess(t, c.Write(t.Context()))
	c.requireBackup(3, "3")
	requireSuccess(t, c.Write(t.Context()))
	c.requireBackup(4, "4")
}

func TestUpgradedClusterListsItsObjectsUntilAllOldPartsHaveOne(t *testing.T) {
	objects := startReliableObjectStore(t)
	c := newPointCluster(t, objects, 1)
	oldPart := c.rewritePart(c.flushEntry())
	c.uploadPart(c.rewritePart(c.flushEntry()))
	c.advanceTime(time.Hour)
	requireSuccess(t, c.Write(t.Context()))
	c.requireBackup(1, "")
	c.uploadPart(oldPart)
	requireSuccess(t, c.Write(t.Context()))
	c.requireBackup(2, "2")
}

func TestNextWriteGivesTheShardsTheStreamsOfAnInterruptedRestore(t *testing.T) {
	objects := startReliableObjectStore(t)
	original, restored := newPointCluster(t, objects, 1), newPointCluster(t, objects, 2)
	original.uploadPart(original.flushEntry())
	requireSuccess(t, original.Write(t.Context()))
	ctx, cancel := context.WithCancel(t.Context())
	restored.afterImport = cancel
	if _, err := restored.Restore(ctx, ""); err == nil || restored.restoredTables != nil {
		t.Fatalf("the restore was not interrupted: error=%v", errors.Join(err, ctx.Err()))
	}
	requireSuccess(t, restored.Write(t.Context()))
	if len(restored.restoredTables) != 1 || restored.state.HasUnindexedRows() {
		t.Errorf("tables=%q, has_unindexed_rows=%t", restored.restoredTables, restored.state.HasUnindexedRows())
	}
	restored.requireBackup(1, "0")
}

func TestRestoreTakesABackupThatARunningClusterWritesBeforeItSeesTheMarker(t *testing.T) {
	simulator, err := objsim.NewServer(t.TempDir(), objsim.Faults{})
	requireSuccess(t, err)
	var original pointCluster
	writeLaterBackup := sync.OnceValue(func() error {
		_, err := original.WriteNow(t.Context())
		return err
	})
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if strings.Contains(request.URL.Path, restoredKeyInfix) {
			_ = writeLaterBackup() // The test checks the error below.
		}
		simulator.ServeHTTP(writer, request)
	}))
	t.Cleanup(server.Close)
	objects, err := objstore.New(objstore.Options{URL: server.URL})
	requireSuccess(t, err)
	original = newPointCluster(t, objects, 1)
	original.uploadPart(original.flushEntry())
	requireSuccess(t, original.Write(t.Context()))
	original.uploadPart(original.flushEntry())
	summary, err := newPointCluster(t, objects, 2).Restore(t.Context(), "")
	if err = errors.Join(err, writeLaterBackup()); err != nil || summary.Files != 2 {
		t.Errorf("summary=%+v, error=%v, expected the 2 files of the later backup", summary, err)
	}
}

func BenchmarkEncodeMillionParts(b *testing.B) {
	var listing catalog.BackupListing
	for id := range model.PartID(1_000_000) {
		start := int64(id)*int64(time.Second) + rand.Int64N(1e9)
		times := model.TimeRange{Start: start, End: start + rand.Int64N(6e10)}
		listing.Parts = append(listing.Parts, &catalog.Part{
			ID: id, Kind: catalog.Rewritten, Times: times, SizeBytes: rand.Int64N(128 << 20), Checksum: rand.Uint64(),
			Segments: []model.Segment{{
				Tenant: "payments", Times: times, RowCount: rand.Int64N(1e7), RawBytes: rand.Int64N(1e9),
				FirstService: fmt.Sprint("service-", rand.N(4000)), LastService: fmt.Sprint("service-", rand.N(4000)),
			}},
			Locations: []catalog.Location{
				{Copy: model.CopyID(2 * id), Tier: model.Cold}, {Copy: model.CopyID(2*id + 1), Node: rand.N[model.NodeID](24)},
			},
		})
	}
	for b.Loop() {
		b.ReportMetric(float64(len(encodePoint(&listing, nil))), "file-bytes")
	}
}

func TestSecondRestoreListsTheGapOfTheFirst(t *testing.T) {
	objects := startReliableObjectStore(t)
	first := newPointCluster(t, objects, 1)
	first.uploadPart(first.flushEntry())
	requireSuccess(t, first.Write(t.Context()))
	for expectedCount, id := range []uint64{2, 3} {
		c := newPointCluster(t, objects, id)
		requireSuccess(t, c.commit(catalog.Command{Seal: &catalog.SealCommand{WallTime: 1e9, Elapsed: time.Second}}))
		result, err := c.Restore(t.Context(), "")
		if err != nil || len(result.EarlierGaps) != expectedCount {
			t.Fatalf("cluster id=%d has result=%+v and error=%v, expected %d earlier gaps", id, result, err, expectedCount)
		}
	}
}

func TestRestoreOfABackupWithoutAPointStatesTheTimeThatWasNotCold(t *testing.T) {
	const warmAge = 14 * 24 * time.Hour
	for name, testCase := range map[string]struct{ newestPartAge, expectedAge time.Duration }{
		"the old cluster had a longer warm age": {2 * warmAge, 2 * warmAge},
		"a recent part was evicted":             {time.Hour, warmAge},
	} {
		objects, now := startReliableObjectStore(t), time.Now()
		original, restored := newTestCluster(t, objects, 1), newPointCluster(t, objects, 2)
		times := model.TimeRange{Start: 1, End: now.Add(-testCase.newestPartAge).UnixNano()}
		requireSuccess(t, original.ImportParts(t.Context(), catalog.ImportCommand{SourceCluster: 3, Parts: []catalog.Part{{
			ID: 1, Kind: catalog.Rewritten, Times: times, Locations: []catalog.Location{{Copy: 1, Tier: model.Cold}},
		}}}))
		requireSuccess(t, original.Write(t.Context()))
		restored.WarmAge = warmAge
		requireSuccess(t, restored.commit(catalog.Command{Seal: &catalog.SealCommand{
			WallTime: now.UnixNano(), Elapsed: time.Duration(now.UnixNano()),
		}}))
		_, err := restored.Restore(t.Context(), "")
		requireSuccess(t, err)
		losses := restored.state.ListLosses(restored.state.GetNewestEpoch(), "tenant")
		if len(losses) != 1 || losses[0].End < now.UnixNano() ||
			now.Sub(time.Unix(0, losses[0].Start)).Round(time.Hour) != testCase.expectedAge {
			t.Errorf("%s: losses=%v, expected the last %s", name, losses, testCase.expectedAge)
		}
	}
}

func TestNewWriterBeginsALatePointThatIsAlreadyOverdue(t *testing.T) {
	c := newPointCluster(t, startReliableObjectStore(t), 1)
	c.uploadPart(c.flushEntry())
	requireSuccess(t, c.Write(t.Context()))
	entry := c.flushEntry()
	c.uploadPart(entry)
	c.advanceTime(minPointAge)
	c.Service = c.newPlanner(c.objects)
	c.SetShards(c)
	requireSuccess(t, c.Write(t.Context()))
	c.requireBackup(2, "2")

	c.advanceTime(200 * time.Second)
	requireSuccess(t, c.BeginPoint(t.Context()))
	if !c.state.IsInOverduePoint(entry) {
		t.Errorf("point=%+v is not overdue 200 s after the last one", c.state.GetRestorePoint())
	}
	requireSuccess(t, c.Write(t.Context()))
	if c.state.IsInOverduePoint(entry) {
		t.Errorf("point=%+v is overdue after its backup", c.state.GetRestorePoint())
	}
}

// The waits for listings together can exceed the timeout of a client or a proxy.
func TestRepeatedRestoreWritesNoMarkerAgain(t *testing.T) {
	simulator, err := objsim.NewServer(t.TempDir(), objsim.Faults{})
	requireSuccess(t, err)
	var interrupt atomic.Pointer[context.CancelFunc]
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		simulator.ServeHTTP(writer, request)
		if path := request.URL.Path; request.Method == http.MethodPut &&
			(strings.Contains(path, restoredKeyInfix) || strings.Contains(path, listingMarkerPrefix)) {
			(*interrupt.Load())()
		}
	}))
	t.Cleanup(server.Close)
	objects, err := objstore.New(objstore.Options{URL: server.URL})
	requireSuccess(t, err)
	original, restored := newPointCluster(t, objects, 1), newPointCluster(t, objects, 2)
	original.uploadPart(original.flushEntry())
	requireSuccess(t, original.Write(t.Context()))
	const markerCount = 3
	for range markerCount + 1 {
		ctx, cancel := context.WithCancel(t.Context())
		interrupt.Store(&cancel)
		_, err = restored.Restore(ctx, "")
	}
	requireSuccess(t, err)
}

func TestBackupOnRequestWaitsForTheUploadOfOldParts(t *testing.T) {
	c := newPointCluster(t, startReliableObjectStore(t), 1)
	oldPart := c.rewritePart(c.flushEntry())
	c.uploadPart(c.rewritePart(c.flushEntry()))
	if c.state.LacksRestorePoint() {
		t.Error("a cluster with only recent parts lacks a restore point")
	}
	c.advanceTime(time.Hour)
	requireSuccess(t, c.Write(t.Context()))
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if _, err := c.WriteNow(ctx); err == nil || !c.state.LacksRestorePoint() {
		t.Errorf("error=%v, lacks_point=%t, expected an error and true", err, c.state.LacksRestorePoint())
	}
	c.uploadPart(oldPart)
	if _, err := c.WriteNow(t.Context()); err != nil || c.state.LacksRestorePoint() {
		t.Errorf("error=%v, lacks_point=%t after the upload", err, c.state.LacksRestorePoint())
	}
	c.requireBackup(2, "2")
}

func TestRepeatedCompactionsDoNotReplaceAnOverduePoint(t *testing.T) {
	for _, hasEarlierBackup := range []bool{false, true} {
		c := newPointCluster(t, startReliableObjectStore(t), 1)
		if hasEarlierBackup {
			c.backUpEntry()
		}
		requireSuccess(t, c.preparePoint(t.Context(), 0, false))
		const interval = 10 * time.Second
		var movedAt time.Duration
		for elapsed := interval; elapsed <= 5*time.Minute; elapsed += interval {
			c.advanceTime(interval)
			if c.BeginPoint(t.Context()) == nil {
				movedAt = elapsed
			}
		}
		if movedAt < time.Minute || movedAt > 200*time.Second {
			t.Errorf("has_earlier_backup=%t: moved_at=%s, expected 60 to 200 s", hasEarlierBackup, movedAt)
		}
	}
}

func TestRestorePointBeginsWhileEverySealRegistersASpreadSender(t *testing.T) {
	c := newPointCluster(t, startReliableObjectStore(t), 1)
	requireSuccess(t, c.UpdateRestorePoint(t.Context(), catalog.RestorePointCommand{Begins: true}))
	firstIndex := c.state.GetIndex()
	for index, step := range []struct {
		lacksReports, isFenced, hasPoint bool
		reportedIndex                    uint64
	}{
		{lacksReports: true}, {isFenced: true}, {isFenced: true, reportedIndex: firstIndex + 1},
		{lacksReports: true, reportedIndex: firstIndex + 3}, {isFenced: true, reportedIndex: firstIndex + 4},
		{hasPoint: true, reportedIndex: firstIndex + 5},
	} {
		requireSuccess(t, c.commit(catalog.Command{Seal: &catalog.SealCommand{
			SpreadTenants: []string{fmt.Sprint(index)}, LacksReports: step.lacksReports,
			ReportedIndex: step.reportedIndex,
		}}))
		if point := c.state.GetRestorePoint(); (point != nil) != step.hasPoint ||
			c.state.FencesAllTenants() != step.isFenced {
			t.Errorf("step=%+v has point=%+v and is_fenced=%t", step, point, c.state.FencesAllTenants())
		}
	}
}

func TestIdleClusterWritesNoBackupAndLacksNoRestorePoint(t *testing.T) {
	c := newPointCluster(t, startReliableObjectStore(t), 1)
	entry := c.reservePart()
	entry.Segments = nil
	flush := catalog.FlushCommand{Log: model.LogRange{Through: 1}, Part: &entry}
	requireSuccess(t, c.commit(catalog.Command{Flush: &flush}))
	c.advanceTime(time.Hour)
	requireSuccess(t, c.Write(t.Context()))
	if c.lastWritten != (file{}) || c.state.LacksRestorePoint() {
		t.Errorf("last_written=%+v, lacks_point=%t, expected neither", c.lastWritten, c.state.LacksRestorePoint())
	}
}

func TestRestoreListsTheTimesOfAbandonedParts(t *testing.T) {
	objects := startReliableObjectStore(t)
	first := newPointCluster(t, objects, 1)
	first.uploadPart(first.flushEntry())
	abandoned := first.flushEntry()
	abandoned.Locations = nil
	requireSuccess(t, first.Write(t.Context()))
	c := newPointCluster(t, objects, 2)
	requireSuccess(t, c.commit(catalog.Command{Seal: &catalog.SealCommand{WallTime: 1e9, Elapsed: time.Second}}))
	result, err := c.Restore(t.Context(), "")
	requireSuccess(t, err)
	segment := abandoned.Segments[0]
	if gaps := result.EarlierGaps; len(gaps) != 1 || gaps[0].Tenant != segment.Tenant ||
		gaps[0].Start.UnixNano() != segment.Times.Start || gaps[0].End.UnixNano() != segment.Times.End {
		t.Errorf("gaps=%+v, expected the times of segment=%+v", gaps, segment)
	}
}
