package resultstore

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/avoidance"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/ingest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/shard"
)

const selfID model.NodeID = 2

// testWriter is a Writer on node selfID, one of six that each lead four shards.
type testWriter struct {
	Writer
	t       *testing.T
	mutex   sync.Mutex
	leaders []model.NodeID // Of the attempts.
}

func newTestWriter(t *testing.T, commit func(ctx context.Context, leader model.NodeID) error) *testWriter {
	const nodeCount, shardCount = 6, 24
	state := catalog.NewState()
	commands := []catalog.Command{{Initialize: &catalog.InitializeCommand{
		Cluster: catalog.Cluster{ID: 1, ShardCount: shardCount}, ClusterVersion: model.MaxClusterVersion,
	}}}
	place, seal := catalog.PlaceCommand{DesiredNodes: map[model.ShardID][]model.NodeID{}}, catalog.SealCommand{}
	for id := model.NodeID(1); id <= nodeCount; id++ {
		commands = append(commands, catalog.Command{RegisterNode: &catalog.Node{
			Peer: model.Peer{ID: id}, Name: fmt.Sprint(id), MaxVersion: model.MaxClusterVersion,
		}})
		seal.Nodes = append(seal.Nodes, catalog.NodeStatus{ID: id, Up: true})
	}
	for id := range model.ShardID(shardCount) {
		leader := model.NodeID(id%nodeCount + 1)
		place.DesiredNodes[id], seal.Shards = []model.NodeID{leader}, append(seal.Shards, catalog.ShardReport{Shard: id, Leader: leader})
	}
	for index, command := range append(commands, catalog.Command{Place: &place}, catalog.Command{Seal: &seal}) {
		if err := state.Apply(uint64(index+1), catalog.EncodeCommand(command)).Error; err != nil {
			t.Fatal(err)
		}
	}
	w := &testWriter{t: t, Writer: Writer{Catalog: state, Self: selfID, Avoided: &avoidance.List{}}}
	w.Ingest = func(ctx context.Context, request ingest.Request) (ingest.Result, error) {
		id := shard.LocateSource(state, request.Tenant, request.Source).Shard
		w.mutex.Lock()
		w.leaders = append(w.leaders, state.GetShard(id).Leader)
		w.mutex.Unlock()
		return ingest.Result{Position: model.LogPosition{Shard: id}}, commit(ctx, state.GetShard(id).Leader)
	}
	return w
}

// writeRecord returns the leaders of the attempts of one write, and its duration.
func (w *testWriter) writeRecord() (leaders []model.NodeID, duration time.Duration) {
	startedAt := time.Now()
	result, err := w.Write(w.t.Context(), ingest.Request{Tenant: storeTenantPrefix + "tenant"})
	w.mutex.Lock()
	defer w.mutex.Unlock()
	leaders, w.leaders = w.leaders, nil
	if err != nil || !slices.Contains(leaders, w.Catalog.GetShard(result.Position.Shard).Leader) {
		w.t.Fatalf("Write returned position=%v and error=%v after attempts on leaders=%v", result.Position, err, leaders)
	}
	return leaders, time.Since(startedAt)
}

func TestWriterUsesALocalLeaderAndAdaptsToTheUsualLatency(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newTestWriter(t, func(context.Context, model.NodeID) error {
			time.Sleep(100 * time.Millisecond)
			return nil
		})
		for range 10 {
			w.writeRecord()
		}
		if leaders, _ := w.writeRecord(); !slices.Equal(leaders, []model.NodeID{selfID}) {
			t.Errorf("leaders=%v, expected one attempt on this node", leaders)
		}
	})
}

func TestWriterLeavesAShardThatDoesNotAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newTestWriter(t, func(ctx context.Context, leader model.NodeID) error {
			if leader == selfID {
				<-ctx.Done()
			}
			return ctx.Err()
		})
		for id := model.NodeID(3); id <= 6; id++ {
			w.Avoided.Avoid(id, avoidance.Slow, time.Hour)
		}
		expectWrite := func(expectedDuration time.Duration, expectedLeaders ...model.NodeID) {
			t.Helper()
			if leaders, duration := w.writeRecord(); !slices.Equal(leaders, expectedLeaders) || duration != expectedDuration {
				t.Errorf("leaders=%v and duration=%s, expected %v and %s", leaders, duration, expectedLeaders, expectedDuration)
			}
		}
		expectWrite(minHedgeDelay, selfID, 1)
		expectWrite(0, 1)
		time.Sleep(preferenceDuration)
		expectWrite(minHedgeDelay, selfID, 1)
	})
}

func TestWriterAvoidsALeaderThatIsBehind(t *testing.T) {
	w, controller := newTestWriter(t, nil), admission.NewController(admission.Options{})
	controller.SetPeerLoads(admission.EncodeLoads(map[model.NodeID]admission.Load{selfID: {Cause: admission.NotBehind + 1}}))
	ctx, request := controller.Start(t.Context(), admission.Investigation, "tenant")
	defer request.Finish()
	if shards := w.selectShards(ctx, 6); shards[5].Leader != selfID {
		t.Errorf("the last of one shard for each node has leader=%s, expected this node", shards[5].Leader)
	}
}

func TestWriterFindsTheOnlyLeaderThatCommits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newTestWriter(t, func(_ context.Context, leader model.NodeID) error {
			if leader != 5 {
				return model.Errorf(model.CodeUnavailable, "the shard has no reachable leader")
			}
			return nil
		})
		w.Avoided.Avoid(5, avoidance.Slow, time.Hour)
		if leaders, _ := w.writeRecord(); leaders[len(leaders)-1] != 5 {
			t.Errorf("leaders=%v, expected the last attempt on node 5", leaders)
		}
	})
}

func TestWriterRepeatsNoPermanentRefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newTestWriter(t, func(context.Context, model.NodeID) error {
			return model.Errorf(model.CodeTooLarge, "the record is too large")
		})
		if _, err := w.Write(t.Context(), ingest.Request{}); !model.HasCode(err, model.CodeTooLarge) || len(w.leaders) != 1 {
			t.Errorf("Write returned error=%v after attempts on leaders=%v", err, w.leaders)
		}
	})
}
