package catalog

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

func TestLimitedPlansDivideTheTimesOfAWholePlan(t *testing.T) {
	const partCount = 2000
	random, f := rand.New(rand.NewPCG(1, 0)), newFixture(t)
	parts := make([]Part, partCount)
	for index := range parts {
		end := testStartTime - random.Int64N(int64(5*model.Day))/int64(time.Minute)*int64(time.Minute)
		length := []time.Duration{time.Second, time.Minute, time.Minute, time.Hour, 2 * model.Day}[random.IntN(5)]
		times, service := model.TimeRange{Start: end - int64(length), End: end}, string(rune('a'+random.IntN(26)))
		parts[index] = Part{
			ID: model.PartID(1 + index), Kind: Rewritten, Times: times,
			Locations: []Location{{Tier: model.Cold, Copy: model.CopyID(1<<20 + index)}},
			Segments:  []model.Segment{{Tenant: testTenant, Times: times, FirstService: service, LastService: service, RowCount: 1}},
		}
		if index%100 == 0 {
			parts[index].Kind, parts[index].Listed.Files = Manifest, 64
		}
	}
	f.mustApply(Command{Import: &ImportCommand{SourceCluster: 7, Parts: parts}})
	f.seal(time.Second)
	listIDs := func(selector Selector) (ids []model.PartID, plan Plan) {
		plan, err := f.state.BuildPlan(f.state.GetNewestEpoch(), selector)
		if err != nil {
			t.Fatal(err)
		}
		entries := plan.Manifests
		for _, planned := range plan.Parts {
			entries = append(entries, planned.Part)
		}
		for _, entry := range entries {
			if entry.Times.Overlaps(plan.GetTimes(&selector)) {
				ids = append(ids, entry.ID)
			}
		}
		return slices.Sorted(slices.Values(ids)), plan
	}
	for _, services := range [][]string{nil, {"c"}} {
		for _, limit := range []PlanLimit{{MaxPartCount: 3}, {MaxPartCount: 3, IsDescending: true}, {MaxPartCount: 1500}} {
			selector, stepCount := Selector{Tenant: testTenant, Services: services, Times: model.AllTime, Limit: limit}, 0
			for ; !selector.Times.IsEmpty() && stepCount <= 2*partCount; stepCount++ {
				actual, plan := listIDs(selector)
				times := plan.GetTimes(&selector)
				expected, _ := listIDs(Selector{Tenant: testTenant, Services: services, Times: times})
				if !slices.Equal(actual, expected) || times.Overlaps(plan.RemainingTimes) ||
					times.Union(plan.RemainingTimes) != selector.Times {
					t.Fatalf("limit=%+v times=%v remaining_times=%v: ids=%v, expected %v",
						limit, times, plan.RemainingTimes, actual, expected)
				}
				selector.Times = plan.RemainingTimes
			}
			if services == nil && stepCount < 10 || !selector.Times.IsEmpty() {
				t.Errorf("limit=%+v takes step_count=%d and leaves times=%v", limit, stepCount, selector.Times)
			}
		}
	}
}
