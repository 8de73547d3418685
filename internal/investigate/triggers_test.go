package investigate

import (
	"context"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/coverage"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/knownbugtest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/semconv"
)

// testLog is a record of the first hostCount hosts of a service, at a time relative to the onset.
type testLog struct {
	service   string
	hostCount int
	seconds   int64
	body      string
}

func (f *testFleet) generateRowsWithLogs(logs []testLog) {
	f.generateRows()
	for _, log := range logs {
		for hostIndex := range log.hostCount {
			at := f.getOnset() + log.seconds*second
			f.addRow(model.Logs, f.describeHost(log.service, hostIndex, at), at, blocktest.Row{"body": log.body})
		}
	}
}

func TestAnalyzeNamesTheTrigger(t *testing.T) {
	isFirstHalfOfCart := func(r *testRequest) bool { return r.host == "cart-0" || r.host == "cart-1" }
	for _, testCase := range []struct {
		name       string
		applyFault faultFunction
		logs       []testLog
		// expected has the service, the trigger and its link for each cause.
		expected, expectedText string
	}{
		{"a push among harmless ones", failWhen(isService("cart")), []testLog{
			{"settings", 1, -100, "published revision 11aa11a for cart"}, {"settings", 1, -1, "published revision 22bb22b for tax"},
			{"settings", 1, -4, "published revision 3fa9c1d"}, {"cart", hostsPerService, -1, "reloaded 3fa9c1d"},
			{"settings", 1, 8, "published revision 44dd44d for cart"},
		}, "cart configuration 3fa9c1d time;", `cart logged "reloaded 3fa9c1d"`},
		{"an earlier push to the bad hosts", failWhen(isFirstHalfOfCart), []testLog{
			{"cart", 2, -90, "reloaded revision 3fa9c1d"}, {"cart", hostsPerService, -2, "reloaded revision 44dd44d"},
		}, "cart configuration 3fa9c1d hosts;", "cart-0"},
		{"a push to two services", failWhen(func(r *testRequest) bool { return r.service == "tax" || r.service == "inventory" }),
			[]testLog{{"settings", 1, -2, "published revision 3fa9c1d for tax, inventory"}},
			"inventory configuration 3fa9c1d time;", "tax follow the same change"},
		{"a migration of the caller's job", delayWhen(isService("redis")),
			[]testLog{{"inventory-migrate", 1, -3, "applying migration 0042_drop_index"}},
			"redis migration 0042_drop_index time;", "Only the time links it"},
		{"a response to the fault", failWhen(isService("cart")),
			[]testLog{{"cart", hostsPerService, 8, "reloaded revision 3fa9c1d"}}, "cart;", "3fa9c1d"},
		{"a harmless push", nil, []testLog{{"cart", hostsPerService, 8, "reloaded revision 3fa9c1d"}}, "", "3fa9c1d"},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			t.Parallel()
			fleet := testFleet{instrumentation: peerNames, window: 3 * time.Minute, applyFault: testCase.applyFault}
			fleet.generateRowsWithLogs(testCase.logs)
			var results [2]*report.Result
			for index, blockRowCount := range [...]int{math.MaxInt32, 997} {
				result, err := fleet.newEngine(blockRowCount).Analyze(t.Context(), fleet.getSnapshot(), fleet.newRequest("storefront"))
				if results[index] = result; err != nil {
					t.Fatal(err)
				}
			}
			actual, text := "", fmt.Sprint(results[0].Observations)
			for _, cause := range results[0].Causes {
				if actual += cause.Service; len(cause.Triggers) > 0 {
					actual += fmt.Sprint(" ", cause.Attributes["change.kind"], " ", cause.Attributes["change.id"], " ", cause.Triggers[0].Link)
					text = cause.Summary
				}
				actual += ";"
			}
			if actual != testCase.expected || !strings.Contains(text, testCase.expectedText) {
				t.Errorf("causes=%q with text=%q, expected %q with %q", actual, text, testCase.expected, testCase.expectedText)
			}
			if !reflect.DeepEqual(results[0], results[1]) {
				t.Error("the result depends on the division of the rows")
			}
		})
	}
}

func TestAnalyzeStatesThatTheLogsOfAToolAreLate(t *testing.T) {
	fleet := testFleet{instrumentation: peerNames, window: testWindow, applyFault: failWhen(isService("cart"))}
	fleet.generateRowsWithLogs([]testLog{{"settings", 1, -40, "published revision 11aa11a for tax"}})
	engine := fleet.newEngine(math.MaxInt32)
	engine.GetCoverage = func(
		ctx context.Context, snapshot catalog.Snapshot, services []string, window model.TimeRange,
	) ([]coverage.Coverage, error) {
		if !slices.Contains(services, "settings") {
			return fleet.getCoverage(ctx, snapshot, services, window)
		}
		return []coverage.Coverage{{
			Service: "settings", Signal: model.Logs, LaggingCount: 1, DeliveredWithoutStops: fleet.getOnset() - 30*second,
		}}, nil
	}
	result, err := engine.Analyze(t.Context(), fleet.getSnapshot(), fleet.newRequest("storefront"))
	if err != nil || !strings.Contains(fmt.Sprint(result.Gaps), "The logs of settings") {
		t.Errorf("result=%+v, error=%v, expected a gap for the logs of settings", result, err)
	}
}

// analyzeChangeBesideBadHost records a change of host just before payments-1, one of 4 hosts, begins to fail.
// With statesNodes, the spans of payments-N state node-N.
func analyzeChangeBesideBadHost(t *testing.T, host string, statesNodes bool) *report.Result {
	t.Helper()
	data := newTelemetry()
	for seconds := range data.generateTimes(-1800, -1, 2) {
		hop := data.drawHop("payments", 4, 0.002)
		if seconds > -600 && hop.index == 1 && data.IntN(5) > 0 {
			hop.status = 500
		}
		if statesNodes {
			hop.resource = blocktest.Row{"resource.k8s.node.name": fmt.Sprint("node-", hop.index)}
		}
		data.addRequest(seconds, hop)
	}
	data.addRow(model.Logs, testInstance{service: "epochstore-changes"}, -605, blocktest.Row{
		"body": "raise the timeout", "attr." + semconv.ChangeKindKey: "configuration", "attr." + semconv.ChangeIDKey: "c1",
		"attr." + semconv.ChangeServicesKey: "payments", "attr." + semconv.ChangeHostsKey: host,
	})
	return data.analyze(t, Request{})
}

func TestAChangeThatIsRecordedForAHealthyHostIsNoTrigger(t *testing.T) {
	t.Parallel()
	for host, expectedTriggerCount := range map[string]int{"payments-1": 1, "payments-2": 0, "node-1": 1, "node-2": 0} {
		if result := analyzeChangeBesideBadHost(t, host, strings.HasPrefix(host, "node")); len(result.Causes) != 1 || len(result.Causes[0].Triggers) != expectedTriggerCount {
			t.Errorf("host=%s: summary=%q, expected one cause with trigger_count=%d", host, result.Summary, expectedTriggerCount)
		}
	}
}

func TestKnownBugAChangeOfAHostWithoutSpansIsATrigger(t *testing.T) {
	t.Parallel()
	var err error
	if result := analyzeChangeBesideBadHost(t, "payments-9", false); len(result.Causes) != 1 {
		t.Fatalf("summary=%q, expected one cause", result.Summary)
	} else if len(result.Causes[0].Triggers) > 0 {
		err = fmt.Errorf("summary=%q, expected no trigger", result.Summary)
	}
	knownbugtest.ExpectFailure(t, "investigation_change_of_host_without_spans", err)
}
