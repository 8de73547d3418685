package catalog

import (
	"testing"

	"github.com/epochstore/epochstore/internal/model"
)

func TestHeldEpochCanBePlannedAgainByItsTenant(t *testing.T) {
	f := newFixture(t)
	f.flushPart()
	f.seal(0)
	epoch := f.state.GetNewestEpoch()
	buildPlan := func(tenant string) (Plan, error) {
		return f.state.BuildPlan(epoch, Selector{Tenant: tenant, Times: model.AllTime})
	}
	for range 4 {
		f.mustApply(Command{Hold: &Layout{testTenant, epoch.Number}})
		f.seal(RecentEpochLifetime / 2)
	}
	if plan, err := buildPlan(testTenant); err != nil || len(plan.Parts) != 1 {
		t.Errorf("plan=%+v error=%v, expected one part", plan, err)
	}
	if _, err := buildPlan("other"); !model.HasCode(err, model.CodeGone) {
		t.Errorf("another tenant got error=%v, expected gone", err)
	}
	f.seal(RecentEpochLifetime)
	if _, err := buildPlan(testTenant); !model.HasCode(err, model.CodeGone) {
		t.Errorf("error=%v after the end of the hold, expected gone", err)
	}
}
