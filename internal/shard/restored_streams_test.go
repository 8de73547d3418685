package shard

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/progress"
	"github.com/epochstore/epochstore/internal/rpc"
)

// beginRestorePoint begins one at the end of the log. No node has applied it yet.
func (c *fakeCluster) beginRestorePoint() {
	c.applyCommand(catalog.Command{RestorePoint: &catalog.RestorePointCommand{Begins: true}})
	c.applyCommand(catalog.Command{Seal: &catalog.SealCommand{
		Shards: []catalog.ShardReport{{AppliedIndex: uint64(len(c.log))}},
	}})
}

// restoreIndexes returns a cluster that has imported the batch index files of the restore point of c. No node has
// applied the import yet.
func (c *fakeCluster) restoreIndexes(t *testing.T) *fakeCluster {
	listing, restored := c.catalog.ListBackup(), newTestCluster(t)
	restored.raiseVersion()
	command := catalog.ImportCommand{SourceCluster: 2, Metadata: &listing.Metadata}
	for _, entry := range listing.Parts {
		if entry.Kind == catalog.BatchIndex {
			imported, id := *entry, entry.Locations[0].Copy
			imported.Locations, restored.files[id] = []catalog.Location{{Copy: id, Tier: model.Cold}}, c.files[id]
			command.Parts = append(command.Parts, imported)
		}
	}
	if err := restored.applyCommand(catalog.Command{Import: &command}).Error; err != nil {
		t.Fatal(err)
	}
	return restored
}

// restoreStreams runs RestoreStreams on a follower.
func (c *fakeCluster) restoreStreams(t *testing.T, table []byte) {
	c.applyCommand(catalog.Command{Seal: &catalog.SealCommand{
		Shards: []catalog.ShardReport{{AppliedIndex: uint64(len(c.log)) + 1}},
	}})
	c.nodes[2].followCatalog()
	manager := c.nodes[2].replica.manager
	manager.setLeaderHint(0, c.transport.Self())
	rpc.Register(c.transport, commandMethod, c.leader.replica.manager.handleCommand)
	if err := manager.RestoreStreams(t.Context(), [][]byte{table}); err != nil {
		t.Fatal(err)
	}
}

func TestRestoredShardKnowsExactlyTheBatchesOfTheRestorePoint(t *testing.T) {
	const restoredCount = mergeFanIn - 2
	for name, getMetadata := range map[string]func(number int) Metadata{
		"number": func(number int) Metadata { return Metadata{Sequence: uint64(number)} },
		"ID":     func(number int) Metadata { return Metadata{BatchID: fmt.Sprint(number)} },
	} {
		t.Run(name, func(t *testing.T) {
			original := newTestCluster(t)
			original.raiseVersion()
			var table []byte
			for number := 1; number <= 2*mergeFanIn; number++ {
				original.mustSend(t, newTestBatch(getMetadata(number), "body", time.Second))
				if number == restoredCount {
					table = original.leader.replica.table.EncodeForBackup()
					original.beginRestorePoint()
				} else {
					original.flushAndRelease(t)
				}
			}
			restored := original.restoreIndexes(t)
			restored.restoreStreams(t, table)
			for number := 1; number <= 2*mergeFanIn; number++ {
				receipt := restored.mustSend(t, newTestBatch(getMetadata(number), "body", time.Second))
				if receipt.IsDuplicate != (number <= restoredCount) {
					t.Errorf("the resend of batch=%d has receipt=%+v with restored_count=%d", number, receipt, restoredCount)
				}
				if number == 2 {
					restored.flushAndRelease(t)
					restored.replaceLeader()
				}
			}
		})
	}
}

func TestRestoredSessionsPrecedeThoseThatBeganBeforeTheRestore(t *testing.T) {
	original, restored := newTestCluster(t), newTestCluster(t)
	getKey := func(session string) model.StreamKey {
		key := testStream
		key.Session = session
		return key
	}
	sendBatches := func(cluster *fakeCluster, session string, count uint64) {
		for index := range count {
			metadata := Metadata{Stream: getKey(session), Sequence: index + 1, IsDeclared: true, Watermark: testStartTime}
			cluster.mustSend(t, newTestBatch(metadata, "body", time.Second))
		}
	}
	for _, session := range []string{"ahead", "behind", "old", "last"} {
		sendBatches(original, session, 3)
	}
	sendBatches(restored, "new", 1)
	sendBatches(restored, "ahead", 4)
	sendBatches(restored, "behind", 1)
	restored.restoreStreams(t, original.leader.replica.table.EncodeForBackup())
	streams := restored.leader.replica.table.Streams
	for session, expected := range map[string]uint64{"ahead": 4, "behind": 3, "old": 3, "new": 1} {
		if actual := streams[getKey(session)].Sequence; actual != expected {
			t.Errorf("session=%s has sequence=%d, expected %d", session, actual, expected)
		}
	}
	for later, earlier := range map[string]string{"new": "last", "last": "old"} {
		if !streams[getKey(later)].Supersedes(streams[getKey(earlier)]) {
			t.Errorf("session=%s does not supersede session=%s", later, earlier)
		}
	}
}

func TestIdleShardFlushesThroughTheRestorePointEvenWithoutALeader(t *testing.T) {
	cluster := newTestCluster(t)
	cluster.raiseVersion()
	cluster.beginRestorePoint()
	if cluster.leader.followCatalog(); !cluster.leader.replica.isFlushNeeded(time.Now(), 0) {
		t.Error("the leader of an idle shard delays the restore point")
	}
	follower := cluster.nodes[1]
	follower.catchUp(uint64(len(cluster.log)))
	for _, elapsedTime := range []time.Duration{0, restorePointFlushDelay} {
		cluster.applyCommand(catalog.Command{Seal: &catalog.SealCommand{Elapsed: elapsedTime}})
		follower.followCatalog()
		if isNeeded := follower.replica.isFlushNeeded(time.Now(), 0); isNeeded != (elapsedTime > 0) {
			t.Errorf("after elapsed_time=%s, is_flush_needed=%t", elapsedTime, isNeeded)
		}
	}
	err := follower.replica.flush(t.Context())
	if listing := cluster.catalog.ListBackup(); err != nil || !listing.IsComplete() {
		t.Errorf("listing=%+v, error=%v, expected a complete listing", listing, err)
	}
}

func TestRestoredOriginsKeepOnlyTheClosuresThatFollowedThem(t *testing.T) {
	const closedAt = 1000
	builder := progress.NewBuilder()
	for instance, delivery := range map[string]progress.Tick{"before": closedAt - 10, "after": closedAt + 10} {
		origin := progress.Origin{Service: []byte("checkout"), Instance: []byte(instance), Progress: progress.New(testStartTime, testStartTime, delivery)}
		origin.Sender = GetSender(testStream)
		builder.Add(&origin)
	}
	table, restored := NewTable(), newTestCluster(t)
	table.Streams[testStream] = &Stream{Key: testStream, ClosedDelivery: closedAt}
	table.Transferred[model.StreamKey{Tenant: testTenant, Signal: testStream.Signal}] = newRunList(1, builder.Finish())
	restored.restoreStreams(t, table.EncodeForBackup())
	leader, isClosed := restored.leader.replica, map[string]bool{}
	leader.base.Advance(leader.headers, leader.table.Index).visitRunLists(func(_ model.StreamKey, origins *RunList) {
		for run := range origins.RunsAfter(0) {
			for origin := range run.Origins() {
				if isClosed[string(origin.Instance)] = origin.IsClosed; origin.LastDelivery != 0 || origin.NewestTime != testStartTime {
					t.Errorf("origin=%+v, expected its record time and no delivery time", origin)
				}
			}
		}
	})
	if expected := map[string]bool{"before": true, "after": false}; !maps.Equal(isClosed, expected) {
		t.Errorf("is_closed=%v, expected %v", isClosed, expected)
	}
}
