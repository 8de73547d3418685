package outage

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/attribution"
	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/infrastructure"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/semconv"
)

const cellCount = 10

// newService returns the screen of a service that calls callee. If isFailing, all of its failures are in those calls,
// or in the service itself if callee is empty.
func newService(name, callee string, kind semconv.PeerKind, isFailing bool) *detect.Findings {
	service := &detect.Findings{Service: name}
	service.Rates[model.Traces] = 100
	degradation := &detect.Degradation{Requests: 5}
	if callee != "" {
		service.Peers = []summary.Peer{{Name: callee, Kind: kind}}
		degradation.Calls, degradation.AllCalls = map[string]float64{callee: 5}, 5
	}
	if isFailing {
		service.Score, service.Symptoms = 2, []detect.Symptom{{
			Shift: changepoint.Shift{
				Cells: changepoint.Interval{First: 7, End: cellCount}, Evidence: 40, Z: 20, IsOngoing: true,
				HasOnset: true,
			},
			Service: name, Kind: detect.Failures, Signal: model.Traces, Severity: 0.5, Degradation: degradation,
		}}
	}
	return service
}

func newScope(services []*detect.Findings) *localize.Scope {
	scope := &localize.Scope{Timeline: &changepoint.Timeline{}}
	for index := range int64(cellCount) {
		start := (100 + index) * int64(time.Minute)
		scope.Timeline.Cells = append(scope.Timeline.Cells,
			model.TimeRange{Start: start, End: start + int64(time.Minute)})
	}
	scope.SetFleet(services)
	return scope
}

// listChains returns chainCount callers of the databases that getDatabase names, each with a caller of its own.
func listChains(
	chainCount int, getDatabase func(index int) (name string, isFailing bool),
) (services []*detect.Findings) {
	for index := range chainCount {
		database, isFailing := getDatabase(index)
		store := fmt.Sprint("store-", index)
		services = append(services, newService(store, database, semconv.PeerDatabase, isFailing),
			newService(fmt.Sprint("entry-", index), store, semconv.PeerService, isFailing))
	}
	return services
}

func listExamined(scope *localize.Scope, division *Division) []string {
	return scope.SelectNotable(func(service *detect.Findings) bool { return !division.IsRepresented(service.Service) })
}

func TestTheExaminedServicesDoNotGrowWithTheExtentOfAFault(t *testing.T) {
	for name, getDatabase := range map[string]func(int) (string, bool){
		"one database":  func(int) (string, bool) { return "accounts-db", true },
		"all databases": func(index int) (string, bool) { return fmt.Sprint("db-", index), true },
	} {
		var counts []int
		for _, chainCount := range []int{100, 2000} {
			services := append(listChains(chainCount, getDatabase), newService("unrelated", "", 0, true))
			services[len(services)-2].LastRolloutNanos = 108 * int64(time.Minute)
			scope := newScope(services)
			examined := listExamined(scope, Divide(scope))
			if !slices.Contains(examined, "unrelated") ||
				!slices.Contains(examined, fmt.Sprint("entry-", chainCount-1)) {
				t.Errorf("%s: examined=%v, expected the unrelated fault and the released victim", name, examined)
			}
			counts = append(counts, len(examined))
		}
		if counts[0] != counts[1] || counts[0] > sampledOriginCount+2 {
			t.Errorf("%s: examined_counts=%v, expected the same few for both fleets", name, counts)
		}
	}
}

func TestOnlyServicesThatACauseReachesBecomeItsVictims(t *testing.T) {
	const chainCount = 200
	scope := newScope(listChains(chainCount, func(index int) (string, bool) {
		return fmt.Sprint("db-", index%2), true
	}))
	division, cause := Divide(scope), &attribution.Diagnosis{Candidate: &localize.Candidate{Service: "db-0"},
		Service: "db-0"}
	examined := listExamined(scope, division)
	for _, name := range examined {
		service := scope.Services[name]
		if service.HasDetails = true; service.Peers[0].Name == "db-0" {
			cause.Links = append(cause.Links, localize.Link{Symptom: &service.Symptoms[0], Share: 1})
		}
	}
	remainingCount := division.AssignVictims(scope, []*attribution.Diagnosis{cause}, false)
	cause.CountDegradedServices()
	if cause.DegradedCount != chainCount || remainingCount != chainCount-witnessCount ||
		cause.Victims["entry-198"] == nil || cause.Victims["entry-199"] != nil {
		t.Errorf("degraded_count=%d and remaining_count=%d, expected the chains of db-0 and the rest of db-1",
			cause.DegradedCount, remainingCount)
	}
}

func TestAFaultOfAllCallsNeedsMoreThanAFewCalleesWithOneOnset(t *testing.T) {
	for failingCount, expectedCount := range map[int]int{4: 0, 300: 1} {
		scope := newScope(listChains(1000, func(index int) (string, bool) {
			return fmt.Sprint("db-", index), index < failingCount
		}))
		fault := &infrastructure.Fault{CalleeClass: infrastructure.Datastores, CallExtent: infrastructure.ClientEnd}
		for index := range 4 {
			edge := infrastructure.Edge{Service: fmt.Sprint("store-", index), Callee: fmt.Sprint("db-", index),
				IsCall: true}
			fault.Services, fault.Explained = append(fault.Services, edge.Service), append(fault.Explained, edge)
		}
		faults := Divide(scope).WeighBreadth(scope, []*infrastructure.Fault{fault})
		if len(faults) != expectedCount || fault.IsWide != (expectedCount == 1) {
			t.Errorf("failing_count=%d: fault_count=%d and is_wide=%t, expected fault_count=%d",
				failingCount, len(faults), fault.IsWide, expectedCount)
		}
	}
}
