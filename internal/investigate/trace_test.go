package investigate

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/model"
)

// TestSplitGroupSamplesOnlyTheOrigins has storefront, which calls cart and tax, and cart, which calls inventory.
func TestSplitGroupSamplesOnlyTheOrigins(t *testing.T) {
	for _, expected := range [][]string{
		{"inventory"}, {"storefront"}, {"inventory", "storefront"}, {"inventory", "tax"},
	} {
		t.Run(strings.Join(expected, " and "), func(t *testing.T) {
			t.Parallel()
			fleet := testFleet{instrumentation: peerNames, window: testWindow, signals: []model.Signal{model.Traces}}
			fleet.applyFault = func(request *testRequest, _ *rand.Rand) {
				if slices.Contains(expected, request.service) {
					request.addedMillis = 200
				}
			}
			fleet.generateRows()
			a := newScreenStage(reader{fleet.newEngine(math.MaxInt32), fleet.getSnapshot()}, fleet.newRequest("storefront"))
			details := &detectionStage{coverageStage: &coverageStage{screenStage: a}}
			if err := errors.Join(a.screenScope(t.Context()), details.examineScope(t.Context())); err != nil {
				t.Fatal(err)
			}
			var sampledServices []string
			for _, group := range a.scope.GroupSymptoms(traceSampleSize) {
				parts := []localize.Group{group}
				if split := a.scope.SplitGroup(&group); split != nil {
					parts = split.Parts
				}
				for _, part := range parts {
					sampledServices = append(sampledServices, part.Services...)
				}
			}
			slices.Sort(sampledServices)
			if !slices.Equal(sampledServices, expected) {
				t.Errorf("sampled services=%q, expected %q", sampledServices, expected)
			}
		})
	}
}
