package catalog

import (
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

func TestFirstSpreadBatchHoldsTheEpochUntilAllLeadersFenceItsTenant(t *testing.T) {
	f := newFixture(t)
	f.mustApply(Command{RaiseVersion: &RaiseVersionCommand{}})
	heldEpoch := f.state.GetNewestEpoch()
	seal := SealCommand{Elapsed: time.Second, SpreadTenants: []string{testTenant}, ReportedIndex: f.state.GetIndex()}
	registeredIndex := f.mustApply(Command{Seal: &seal}).Index
	f.mustApply(Command{Seal: &seal})
	if actual := f.state.GetVisibleEpoch(testTenant); actual != heldEpoch {
		t.Errorf("visible_epoch=%d before all leaders know the tenant, expected %d", actual.Number, heldEpoch.Number)
	}
	seal.ReportedIndex = registeredIndex
	f.mustApply(Command{Seal: &seal})
	if actual := f.state.GetVisibleEpoch(testTenant); actual != f.state.GetNewestEpoch() {
		t.Errorf("visible_epoch=%d once all leaders know the tenant, expected the newest", actual.Number)
	}
}

func TestPlanOmitsTheLogOfAShardWithoutRowsOfTheTenant(t *testing.T) {
	f := newFixtureAtVersion(t, testShardCount, model.Version030)
	reports := []ShardReport{
		{Shard: 0, AppliedIndex: 5, UnflushedTenants: NewTenantFilter(testTenant) | NewTenantFilter("other")},
		{Shard: 1, AppliedIndex: 5, UnflushedTenants: NewTenantFilter("other")},
	}
	f.expectError(Command{Seal: &SealCommand{Shards: reports}}, model.CodeInvalidArgument)
	f.mustApply(Command{RaiseVersion: &RaiseVersionCommand{}})
	f.seal(time.Second, reports...)
	f.seal(time.Second)
	for tenant, expectedCount := range map[string]int{testTenant: 1, "other": 2} {
		plan, err := f.state.BuildPlan(f.state.GetNewestEpoch(), Selector{Tenant: tenant, Times: model.AllTime})
		if err != nil || len(plan.LogRanges) != expectedCount || plan.LogRanges[0].Shard != 0 {
			t.Errorf("tenant=%q has log_ranges=%v and error=%v, expected %d", tenant, plan.LogRanges, err, expectedCount)
		}
	}
}
