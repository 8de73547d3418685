package shard

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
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
