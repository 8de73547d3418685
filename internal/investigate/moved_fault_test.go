package investigate

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/analysis"
)

const moveAge = 150 * time.Second

// newMovingFleet returns a fleet in which applyFault changes the requests of each of origins in turn, for moveAge. The
// last has the fault until the end.
func newMovingFleet(applyFault func(*testRequest, int), origins ...string) *testFleet {
	fleet, requestCount := &testFleet{instrumentation: peerNames, window: time.Duration(len(origins)) * moveAge}, 0
	fleet.applyJob = func(request *testRequest, sinceOnset time.Duration) {
		if sinceOnset >= 0 && request.service == origins[min(int(sinceOnset/moveAge), len(origins)-1)] {
			requestCount++
			applyFault(request, requestCount)
		}
	}
	fleet.generateRows()
	return fleet
}

func addFailures(request *testRequest, index int) { request.isError = request.isError || index%5 < 2 }

func addLatency(request *testRequest, _ int) { request.addedMillis += 300 }

// checkOnlyCause runs the tick after sinceOnset and any review, and requires that expected is the only ongoing cause.
func (f *analyzedFleet) checkOnlyCause(sinceOnset time.Duration, expected string) {
	f.t.Helper()
	if f.runTick(sinceOnset); f.record.IsReviewDue() {
		f.record = analysis.NewRecord(f.searchFleet(sinceOnset))
	}
	if causes := listOngoingCauses(f.record.Content); !slices.Equal(causes, []string{expected}) {
		f.t.Errorf("since_onset=%s: causes=%q, expected only %s", sinceOnset, causes, expected)
	}
}

func describePlainCause(name string) string {
	return name + selectValue(slices.Contains(testServices, name), " service map[]", " dependency map[]")
}

// The symptom of storefront has one level throughout, so a sample at its onset shows only the first origin.
func TestAFaultThatMovesIsANewEpisode(t *testing.T) {
	t.Parallel()
	for _, move := range [][2]string{
		{"rates-api", "tax"}, {"tax", "rates-api"}, {"inventory", "storefront"}, {"cart", "inventory"},
		{"inventory", "tax"},
	} {
		for name, applyFault := range map[string]func(*testRequest, int){"failures": addFailures, "latency": addLatency} {
			first, second := move[0], move[1]
			t.Run(fmt.Sprintf("%s from %s to %s", name, first, second), func(t *testing.T) {
				t.Parallel()
				f := newAnalyzedFleet(t, newMovingFleet(applyFault, first, second))
				result := f.investigate(f.newRequest("storefront"))
				if len(result.Causes) != 2 || result.Causes[0].Service != second || result.Causes[1].Service != first {
					t.Errorf("summary=%q, expected the causes %s and %s", result.Summary, second, first)
				}
				f.checkOnlyCause(moveAge-30*time.Second, first)
				f.checkOnlyCause(moveAge+50*time.Second, second)
				f.checkOnlyCause(f.window, second)
				if episodes := f.record.Episodes; len(episodes) != 2 || !episodes[1].HasEnded ||
					episodes[1].Diagnosis.Service != first {
					t.Errorf("episodes=%+v, expected an ended one of %s", episodes, first)
				}
			})
		}
	}
}

func TestAReviewFollowsAFaultThatMovesTwice(t *testing.T) {
	t.Parallel()
	origins := []string{"rates-api", "tax", "storefront"}
	fleet := newMovingFleet(addFailures, origins...)
	fleet.addQuietServices()
	f := newAnalyzedFleet(t, fleet)
	for index, origin := range origins {
		f.checkOnlyCause(time.Duration(index)*moveAge+90*time.Second, origin)
		f.checkOnlyCause(time.Duration(index)*moveAge+120*time.Second, origin)
	}
	for index, origin := range origins {
		start := time.Duration(index) * moveAge
		current := f.getWindow(start+30*time.Second, start+100*time.Second)
		checkCauses(t, f.project(Request{Service: "storefront", Current: current}), describePlainCause(origin))
	}
}

// From moveAge on, tax fails without calling rates-api, apart from a few probes that succeed.
func TestACircuitBreakerDoesNotMoveAFault(t *testing.T) {
	t.Parallel()
	fleet, requestCount := testFleet{instrumentation: peerNames, window: 2 * moveAge}, 0
	callees := map[string][]string{}
	fleet.callees = callees
	fleet.applyJob = func(request *testRequest, sinceOnset time.Duration) {
		callees["storefront"] = []string{"tax"}
		switch request.service {
		case "rates-api":
			request.isError = sinceOnset >= 0 && sinceOnset < moveAge
		case "tax":
			requestCount++
			request.isError = sinceOnset >= moveAge && requestCount%10 != 0
			callees["tax"] = selectValue(request.isError, nil, []string{"rates-api"})
		}
	}
	fleet.generateRows()
	newAnalyzedFleet(t, &fleet).checkOnlyCause(fleet.window, "rates-api")
}
