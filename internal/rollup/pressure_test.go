package rollup

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
)

func TestPressureIncludesWritesAndWaitsForRollups(t *testing.T) {
	c := newTestCluster(t, 3)
	c.ingestInOrder(1)
	c.completeAll()
	checkPressure := func(name string, expected admission.Pressure) {
		t.Helper()
		c.stores[0].renewReports(t.Context(), nil)
		if actual := c.stores[0].GetPressure(); actual != expected {
			t.Errorf("%s: pressure=%d, expected %d", name, actual, expected)
		}
	}
	checkPressure("idle", admission.PressureNone)
	c.stores[1].load.Store(&admission.Load{Write: admission.MinHighLoad})
	checkPressure("one busy node", admission.PressureHigh)
	c.stores[1].load.Store(&admission.Load{Write: admission.MinSaturatedLoad})
	checkPressure("one saturated node", admission.PressureBacklog)
	c.stores[2].load.Store(&admission.Load{Write: admission.MinSaturatedLoad})
	checkPressure("two saturated nodes", admission.PressureStarved)
	c.stores[1].load.Store(nil)
	c.stores[2].load.Store(nil)

	c.requireSuccess(c.stores[2].runAwaitedStep(t.Context(), testTenants[0], func(context.Context, time.Time) error {
		checkPressure("a read fills a gap", admission.PressureBacklog)
		return nil
	}))
	c.sealEpochAfter(2 * maxRebuildLag)
	checkPressure("lagging replicas", admission.PressureStarved)
}

func TestStandbyIsCopiedWhileMergesHoldTheirMemory(t *testing.T) {
	c := newTestCluster(t, 1)
	c.ingestInOrder(10)
	c.completeAll()
	c.addNode()
	c.sealEpoch()
	c.runOnAll((*Store).followEpochs)
	c.updateOwners()
	standby, controller := c.stores[1], admission.NewController(admission.Options{})
	ctx, merges := controller.Start(t.Context(), admission.Merge, "")
	defer merges.Finish()
	c.requireSuccess(merges.Reserve(2 * controller.GetRequestLimit(admission.Merge)))
	hasGaps := func(r *replica) bool { return standby.hasRecentPartitionGap(r.getNewestView().gaps) }
	if !slices.ContainsFunc(standby.listReplicas(), hasGaps) {
		t.Fatal("the new node has no gap")
	}
	c.requireSuccess(standby.rebuildGaps(ctx, true))
	c.requireNoGaps()
}
