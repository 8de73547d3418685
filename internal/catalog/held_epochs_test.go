package catalog

import (
	"fmt"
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

func TestPlanOmitsTheLogOfAShardWithManyOtherTenants(t *testing.T) {
	f, tenants := newFixture(t), map[string]bool{}
	report := ShardReport{AppliedIndex: 5}
	for index := range 100 {
		tenants[fmt.Sprint(index)] = true
		report.UnflushedTenants |= NewTenantFilter(fmt.Sprint(index))
	}
	report.TenantHashes = HashTenants(tenants)
	f.seal(time.Second, report)
	falsePositiveCount := 0
	for index := range 1100 {
		tenant := fmt.Sprint(index)
		plan, err := f.state.BuildPlan(f.state.GetNewestEpoch(), Selector{Tenant: tenant, Times: model.AllTime})
		if err != nil || tenants[tenant] && len(plan.LogRanges) != 1 {
			t.Fatalf("tenant=%s has plan=%+v and error=%v, expected one log range", tenant, plan, err)
		}
		if !tenants[tenant] {
			falsePositiveCount += len(plan.LogRanges)
		}
	}
	if falsePositiveCount > 10 {
		t.Errorf("%d of 1000 other tenants depend on the shard, expected at most 10", falsePositiveCount)
	}
}
