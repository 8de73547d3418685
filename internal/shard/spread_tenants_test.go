package shard

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc"
)

// sealEpoch seals the leader's report, and lets every node follow the catalog.
func (c *fakeCluster) sealEpoch() {
	seal := &catalog.SealCommand{WallTime: testStartTime, Shards: c.leader.replica.manager.ReportShards()}
	seal.RemoveReportFieldsAfter(c.catalog.GetClusterVersion())
	c.applyCommand(catalog.Command{Seal: seal})
	for _, node := range c.nodes {
		node.followCatalog()
	}
}

func TestSpreadTenantIsReportedUntilAnEpochHasItsBatch(t *testing.T) {
	cluster := newTestCluster(t)
	cluster.sealEpoch()
	cluster.mustSend(t, newTestBatch(Metadata{IsShared: true}, "a", 0))
	cluster.elect(cluster.nodes[1], 0)
	manager := cluster.leader.replica.manager
	for range 2 { // The catalog's leader can lose a report.
		if actual := manager.ListSpreadTenants(); !slices.Equal(actual, []string{testTenant}) {
			t.Fatalf("the next leader has spread_tenants=%q, expected %q", actual, testTenant)
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	if err := cluster.leader.replica.flush(ctx); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("a flush before the report returned error=%v, expected a timeout", err)
	}
	cluster.sealEpoch()
	if actual := manager.ListSpreadTenants(); len(actual) != 0 {
		t.Errorf("spread_tenants=%q after the seal, expected none", actual)
	}
	cluster.flushAndRelease(t)
}

// recordingFence refuses every spread batch with refusal, and records whether each wait was for one.
type recordingFence struct {
	refusal error
	waits   []bool
}

func (f *recordingFence) CheckSpread(string, model.ShardID, control.Leadership) error {
	return f.refusal
}

func (f *recordingFence) WaitForReport(
	_ context.Context, _ string, isSpread bool, _ model.LogPosition, _ control.Leadership,
) error {
	f.waits = append(f.waits, isSpread)
	return nil
}

func TestEveryAcknowledgementOfASpreadBatchPassesTheFence(t *testing.T) {
	for _, retrySource := range []string{testStream.Source, "renamed"} { // The second is found by a lookup.
		cluster, fence := newTestCluster(t), &recordingFence{refusal: model.Errorf(model.CodeUnavailable, "not held")}
		cluster.sealEpoch()
		manager, source := cluster.leader.replica.manager, newTestBatch(Metadata{IsShared: true}, "a", 0)
		manager.options.Fence = fence
		manager.setLeaderHint(0, cluster.transport.Self())
		rpc.Register(cluster.transport, lookupMethod, manager.handleLookup)
		if _, err := cluster.send(t, source); !errors.Is(err, fence.refusal) || len(cluster.leader.replica.headers) > 0 {
			t.Fatalf("error=%v, expected a refusal that stores nothing", err)
		}
		fence.refusal = nil
		cluster.mustSend(t, source)
		source.IsShared, source.Stream.Source = false, retrySource
		for range 2 {
			retry := cluster.decodeBatch(source)
			retry.FormerRoutes = []Route{{Source: testStream.Source}}
			receipt, err := manager.Append(t.Context(), Route{}, func() (*Batch, error) { return retry, nil })
			if err != nil || !receipt.IsDuplicate || manager.WaitForReport(t.Context(), testTenant, receipt) != nil {
				t.Fatalf("source=%s: receipt=%+v error=%v, expected a duplicate", retrySource, receipt, err)
			}
			cluster.sealEpoch()
		}
		if !slices.Equal(fence.waits, []bool{true, false}) {
			t.Errorf("source=%s: waits=%v, expected one for a spread batch before its seal, and one after it",
				retrySource, fence.waits)
		}
	}
}

func TestFlushOfASpreadingTenantWaitsForTheCut(t *testing.T) {
	for _, isSpreading := range []bool{false, true} {
		cluster := newTestCluster(t)
		cluster.sealEpoch()
		if isSpreading {
			cluster.applyCommand(catalog.Command{Seal: &catalog.SealCommand{SpreadTenants: []string{testTenant}}})
			cluster.leader.followCatalog()
		}
		cluster.mustSend(t, newTestBatch(Metadata{}, "a", 0))
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		if err := cluster.leader.replica.waitForSpreadCut(ctx, cluster.leader.replica.headers); (err != nil) != isSpreading {
			t.Errorf("is_spreading=%t: error=%v", isSpreading, err)
		}
	}
}
