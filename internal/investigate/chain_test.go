package investigate

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/wire"
)

func listRoles(cause client.Cause) (roles []string) {
	for _, link := range cause.Chain {
		roles = append(roles, link.Role+" in "+link.Service)
	}
	return roles
}

func TestChainCountsFailedRequestsUnderHeadSampling(t *testing.T) {
	testCases := []struct {
		expectedBasis, traceState string
		hasMetrics, hasRelease    bool
		expectedShare             float64 // Of the requests that have failed.
	}{
		{client.BasisCounter, "", true, true, 1},
		{client.BasisWeightedSpans, "ot=th:c", false, true, 1},
		{client.BasisSpans, "", false, false, 0.25},
	}
	for _, testCase := range testCases {
		t.Run(testCase.expectedBasis, func(t *testing.T) {
			t.Parallel()
			fleet := testFleet{
				instrumentation: peerNames, window: 10 * time.Minute,
				getVersion: func(service string, hostIndex int, sinceOnset time.Duration) string {
					if testCase.hasRelease && service == "inventory" && hostIndex < 2 && sinceOnset >= 0 {
						return "v2"
					}
					return "v1"
				},
				applyFault: func(request *testRequest, random *rand.Rand) {
					request.isError = request.service == "inventory" && random.Float64() < 0.5 &&
						(request.version == "v2" || !testCase.hasRelease)
				},
			}
			fleet.generateRows()
			var failedCount float64
			for _, row := range fleet.rows[model.Traces] {
				const traceStateField = 3
				row[block.ColumnExtra] = wire.AppendDelimitedField(nil, traceStateField, testCase.traceState)
				if row["service"] == "storefront" && row["attr.rc"] == 500 && row["time"].(int64) >= fleet.getOnset() {
					failedCount++
				}
			}
			fleet.rows[model.Traces] = slices.DeleteFunc(fleet.rows[model.Traces], func(row blocktest.Row) bool {
				return row["trace_id"].([]byte)[15]%4 != 0
			})
			if !testCase.hasMetrics {
				fleet.rows[model.Metrics] = nil
			}
			snapshot := fleet.getSnapshot()
			result, err := fleet.newEngine(math.MaxInt32).Analyze(t.Context(), snapshot, fleet.newRequest("storefront"))
			if err != nil || len(result.Causes) != 1 {
				t.Fatalf("Analyze() = %+v, %v, expected one cause", result, err)
			}
			cause, expectedRoles := result.Causes[0], []string{"mechanism in inventory", "impact in storefront"}
			if testCase.hasRelease {
				expectedRoles = slices.Insert(expectedRoles, 0, "trigger in inventory")
			}
			if roles := listRoles(cause); !slices.Equal(roles, expectedRoles) {
				t.Fatalf("roles=%v, expected %v", roles, expectedRoles)
			}
			for _, link := range cause.Chain {
				if len(link.Evidence) == 0 || slices.Max(link.Evidence) >= len(cause.Evidence) {
					t.Errorf("link=%+v, expected indexes below evidence_count=%d", link, len(cause.Evidence))
				}
			}
			impact, expectedCount := cause.Chain[len(cause.Chain)-1], testCase.expectedShare*failedCount
			tolerance := 0.15
			if testCase.hasMetrics {
				tolerance = 0.03
			}
			if requests := impact.Requests; requests == nil || requests.Basis != testCase.expectedBasis ||
				math.Abs(float64(requests.Failed)/expectedCount-1) > tolerance {
				t.Errorf("requests=%+v, expected basis=%s and failed=%v", requests, testCase.expectedBasis, expectedCount)
			}
			if strings.Contains(impact.Summary, "sampled") == testCase.hasMetrics {
				t.Errorf("summary=%q must mention sampling exactly if it counts spans", impact.Summary)
			}
		})
	}
}
