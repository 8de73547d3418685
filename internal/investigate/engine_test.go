package investigate

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/investigate/attribution"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
)

const (
	testSeed   = uint64(0)
	testWindow = time.Minute
)

func formatCauses(result *report.Result) string {
	causes := []string{}
	for _, cause := range result.Causes {
		causes = append(causes, fmt.Sprint(cause.Service, " ", cause.Kind, " ", cause.Attributes))
	}
	slices.Sort(causes)
	return strings.Join(causes, "; ")
}

func checkCauses(t *testing.T, result *report.Result, expected string) {
	t.Helper()
	expectedVerdict := report.VerdictCauseFound
	if expected == "" {
		expectedVerdict = report.VerdictNoAnomaly
	}
	if actual := formatCauses(result); actual != expected || result.Verdict != expectedVerdict {
		t.Errorf("verdict=%s causes=%q, expected verdict=%s causes=%q", result.Verdict, actual, expectedVerdict,
			expected)
		t.Log(result.Summary)
		for _, cause := range result.Causes {
			t.Log(cause.Summary)
		}
	}
}

// rollOut starts version "v2" on the first hostCount hosts of a service, at a time relative to the onset.
func rollOut(target string, hostCount int, start time.Duration) func(string, int, time.Duration) string {
	return func(service string, hostIndex int, sinceOnset time.Duration) string {
		if service == target && hostIndex < hostCount && sinceOnset >= start {
			return "v2"
		}
		return "v1"
	}
}

type faultFunction = func(*testRequest, *rand.Rand)

func failWhen(isAffected func(*testRequest) bool) faultFunction {
	return func(request *testRequest, random *rand.Rand) {
		if isAffected(request) && random.Float64() < 0.5 {
			request.isError, request.logLine = true, "null pointer in handler"
		}
	}
}

func delayWhen(isAffected func(*testRequest) bool) faultFunction {
	return func(request *testRequest, _ *rand.Rand) {
		if isAffected(request) {
			request.addedMillis = 120
		}
	}
}

func isService(name string) func(*testRequest) bool {
	return func(request *testRequest) bool { return request.service == name }
}

func isNewVersion(request *testRequest) bool { return request.version == "v2" }

func changeGauge(
	target, name string, getValue func(sinceOnset time.Duration) float64,
) func(string, int, time.Duration, map[string]float64) map[string]float64 {
	return func(service string, _ int, sinceOnset time.Duration, gauges map[string]float64) map[string]float64 {
		if service == target && sinceOnset >= 0 {
			gauges[name] = getValue(sinceOnset)
		}
		return gauges
	}
}

var leakMemory = changeGauge("inventory", "memory_utilization", func(sinceOnset time.Duration) float64 {
	return min(0.4+0.02*sinceOnset.Seconds(), 0.99)
})

var lowerApprovals = changeGauge("tax", "approval_ratio", func(time.Duration) float64 { return 0.55 })

type scenario struct {
	name     string
	fleet    testFleet
	expected string
}

var scenarios = []scenario{
	{"no fault", testFleet{}, ""},
	{"harmless release", testFleet{getVersion: rollOut("cart", hostsPerService, 0)}, ""},
	{"harmless traffic increase", testFleet{surgeFactor: 1.6}, ""},
	{
		"failing canary", testFleet{getVersion: rollOut("inventory", 1, 0), applyFault: failWhen(isNewVersion)},
		"inventory release map[service.version:v2]",
	},
	{"slow release on all hosts", testFleet{
		getVersion: rollOut("cart", hostsPerService, 0), applyFault: delayWhen(isNewVersion),
	}, "cart release map[service.version:v2]"},
	{"canary that spreads", testFleet{applyFault: failWhen(isNewVersion),
		getVersion: func(service string, hostIndex int, sinceOnset time.Duration) string {
			return max(rollOut("tax", 1, -time.Hour)(service, hostIndex, sinceOnset),
				rollOut("tax", hostsPerService, 0)(service, hostIndex, sinceOnset))
		}}, "tax release map[service.version:v2]"},
	{
		"leaking release", testFleet{getVersion: rollOut("inventory", hostsPerService, 0), getGauges: leakMemory},
		"inventory release map[service.version:v2]",
	},
	{"release of an affected caller", testFleet{
		getVersion: rollOut("cart", hostsPerService, 0), applyFault: failWhen(isService("inventory")),
	}, "inventory service map[]"},
	{
		"release of the caller of a slow dependency",
		testFleet{getVersion: rollOut("inventory", hostsPerService, 0), applyFault: delayWhen(isService("redis"))},
		"redis dependency map[]",
	},
	{
		"canary of a service that fails on every version",
		testFleet{getVersion: rollOut("tax", 2, 0), applyFault: failWhen(isService("tax"))}, "tax service map[]",
	},
	{"host", testFleet{applyFault: delayWhen(func(r *testRequest) bool {
		return r.host == "tax-2"
	})}, "tax host map[host.name:tax-2]"},
	{
		"zone of every service", testFleet{applyFault: delayWhen(func(r *testRequest) bool {
			return r.zone == "zone-1" && slices.Contains(testServices, r.service)
		})},
		"inventory attribute map[cloud.availability_zone:zone-1]",
	},
	{"attribute", testFleet{applyFault: failWhen(func(r *testRequest) bool {
		return r.service == "cart" && r.country == "BR"
	})}, "cart attribute map[country:BR]"},
	{"failing dependency", testFleet{applyFault: failWhen(isService("rates-api"))}, "rates-api dependency map[]"},
	{
		"dependency that fails for one attribute value", testFleet{applyFault: failWhen(func(r *testRequest) bool {
			return r.service == "rates-api" && r.country == "BR"
		})},
		"rates-api dependency map[country:BR]",
	},
	{
		"CPU", testFleet{
			applyFault: delayWhen(isService("cart")),
			getGauges:  changeGauge("cart", "cpu_percent", func(time.Duration) float64 { return 98 }),
		},
		"cart resource map[]",
	},
	{"leak toward a limit", testFleet{getGauges: leakMemory}, "inventory resource map[]"},
	{"surge", testFleet{surgeFactor: 4, applyFault: delayWhen(isService("cart"))}, "storefront traffic map[]"},
	{"crash", testFleet{
		applyFault: func(request *testRequest, _ *rand.Rand) { request.isRefused = request.service == "inventory" },
		getGauges: func(service string, _ int, sinceOnset time.Duration, gauges map[string]float64) map[string]float64 {
			if service == "inventory" && sinceOnset >= 0 {
				return nil
			}
			return gauges
		},
	}, "inventory service map[]"},
	{"logs only", testFleet{applyFault: func(request *testRequest, random *rand.Rand) {
		if request.service == "tax" && random.Float64() < 0.2 {
			request.logLine = "audit record lost"
		}
	}}, "tax service map[]"},
	{"metric of unknown meaning", testFleet{getGauges: lowerApprovals}, ""},
	{"more memory without a limit", testFleet{
		getGauges: changeGauge("inventory", "heap_bytes", func(time.Duration) float64 { return 2e9 }),
	}, ""},
	{"timeouts of a released caller", testFleet{getVersion: rollOut("inventory", hostsPerService, 0),
		applyFault: func(request *testRequest, random *rand.Rand) {
			failWhen(isService("inventory"))(request, random)
			delayWhen(isService("redis"))(request, random)
		}}, "redis dependency map[]"},
	{"failing canary that calls a slow dependency",
		testFleet{getVersion: rollOut("inventory", 2, 0), applyFault: func(request *testRequest, random *rand.Rand) {
			failWhen(isNewVersion)(request, random)
			delayWhen(isService("redis"))(request, random)
		}}, "inventory release map[service.version:v2]; redis dependency map[]"},
	{"two faults", testFleet{getVersion: rollOut("cart", 2, 0),
		applyFault: func(request *testRequest, random *rand.Rand) {
			failWhen(isNewVersion)(request, random)
			delayWhen(isService("rates-api"))(request, random)
		}}, "cart release map[service.version:v2]; rates-api dependency map[]"},
}

func findScenario(name string) scenario {
	return scenarios[slices.IndexFunc(scenarios, func(candidate scenario) bool { return candidate.name == name })]
}

func TestAnalyzeNamesTheCauseWithEachInstrumentation(t *testing.T) {
	for _, testCase := range scenarios {
		for index, recordedInstrumentation := range instrumentations {
			t.Run(testCase.name+"/"+string(recordedInstrumentation), func(t *testing.T) {
				t.Parallel()
				fleet := testCase.fleet
				fleet.seed, fleet.instrumentation, fleet.window = testSeed+uint64(index),
					recordedInstrumentation, testWindow
				checkCauses(t, fleet.analyze(t, fleet.newRequest([]string{"storefront", ""}[index%2])),
					testCase.expected)
			})
		}
	}
}

func TestAnalyzeNamesTheCauseInLongWindows(t *testing.T) {
	for index, name := range []string{
		"attribute", "two faults", "release of an affected caller", "crash", "zone of every service", "no fault",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testCase := findScenario(name)
			fleet := testCase.fleet
			fleet.seed, fleet.instrumentation, fleet.window = testSeed, instrumentations[index%len(instrumentations)],
				8*time.Minute
			checkCauses(t, fleet.analyze(t, fleet.newRequest("storefront")), testCase.expected)
		})
	}
}

func TestAnalyzeNamesTheCauseInALargeFleet(t *testing.T) {
	for _, recordedInstrumentation := range []instrumentation{peerAddresses, anonymousCalls, serverSpans} {
		t.Run(string(recordedInstrumentation), func(t *testing.T) {
			t.Parallel()
			testCase := findScenario("release of an affected caller")
			fleet := testCase.fleet
			fleet.instrumentation, fleet.window = recordedInstrumentation, 3*time.Minute
			fleet.generateRows()
			for index := range 1000 {
				fleet.rows[model.Logs] = append(fleet.rows[model.Logs],
					blocktest.Row{"time": testStart, "service": fmt.Sprint("idle-", index), "body": "started"})
			}
			result, err := fleet.newEngine(math.MaxInt32).Analyze(t.Context(), fleet.getSnapshot(),
				fleet.newRequest("storefront"))
			if err != nil {
				t.Fatal(err)
			}
			checkCauses(t, result, testCase.expected)
		})
	}
}

func TestAnalyzeNamesTheCauseFromOneSignal(t *testing.T) {
	for signal, names := range map[model.Signal][]string{
		model.Traces: {"no fault", "failing canary", "release of an affected caller", "host", "surge"},
		model.Logs:   {"no fault", "harmless release", "failing canary", "release of an affected caller", "logs only"},
		model.Metrics: {
			"no fault", "harmless release", "failing canary", "host", "leaking release", "leak toward a limit", "CPU",
		},
	} {
		for _, name := range names {
			t.Run(signal.String()+"/"+name, func(t *testing.T) {
				t.Parallel()
				testCase := findScenario(name)
				fleet := testCase.fleet
				fleet.seed, fleet.instrumentation, fleet.window, fleet.signals = testSeed, peerNames, testWindow,
					[]model.Signal{signal}
				result := fleet.analyze(t, fleet.newRequest(""))
				// Without a call graph, affected callers can follow the cause.
				result.Causes = result.Causes[:min(len(result.Causes), 1)]
				checkCauses(t, result, testCase.expected)
			})
		}
	}
}

func TestAnalyzeStatesLaggingSourcesAndReportsNoHarmlessRelease(t *testing.T) {
	for _, name := range []string{
		"no fault", "release of an affected caller", "release of the caller of a slow dependency",
	} {
		for _, recordedInstrumentation := range []instrumentation{peerNames, serverSpans} {
			for _, signal := range model.Signals {
				for _, services := range [][]string{{"inventory"}, testServices} {
					t.Run(fmt.Sprint(name, "/", recordedInstrumentation, "/", signal, services), func(t *testing.T) {
						t.Parallel()
						fleet := findScenario(name).fleet
						fleet.seed, fleet.instrumentation, fleet.window = testSeed, recordedInstrumentation,
							time.Duration(lagNanos)
						fleet.lagging = map[model.Signal][]string{signal: services}
						result := fleet.analyze(t, fleet.newRequest("storefront"))
						if result.Verdict == report.VerdictNoAnomaly ||
							strings.Contains(formatCauses(result), "release") ||
							(name == "no fault" && len(result.Causes) > 0) {
							t.Errorf("verdict=%s causes=%q: %s", result.Verdict, formatCauses(result), result.Summary)
						}
						expected := report.Coverage{
							Service: "inventory", Signal: client.Signal(signal.String()), Status: "lagging",
							CoveredThrough: model.Time(fleet.getOnset()).UTC(),
							LaggingSources: []string{"inventory-0"}, LagSeconds: 40,
						}
						if !slices.ContainsFunc(result.Coverage, func(entry report.Coverage) bool {
							return fmt.Sprint(entry) == fmt.Sprint(expected)
						}) {
							t.Errorf("coverage=%v lacks %v", result.Coverage, expected)
						}
					})
				}
			}
		}
	}
}

func TestAnalyzeDoesNotReportAReleaseThatRanWellBeforeTheFault(t *testing.T) {
	fleet := testFleet{
		instrumentation: peerNames, window: 4 * time.Minute,
		getVersion: rollOut("cart", hostsPerService, -2*time.Minute), applyFault: failWhen(isService("cart")),
	}
	result := fleet.analyze(t, fleet.newRequest("storefront"))
	checkCauses(t, result, "cart service map[]")
	if len(result.RuledOut) == 0 || result.RuledOut[0].Kind != string(attribution.KindRelease) ||
		result.RuledOut[0].Attributes["service.version"] != "v2" {
		t.Errorf("ruled_out=%v, expected release v2 first", result.RuledOut)
	}
}

func TestAnalyzeExplainsWithABaselineThatIsMostlyEmpty(t *testing.T) {
	testCase := findScenario("host")
	fleet := testCase.fleet
	fleet.instrumentation, fleet.window = peerNames, time.Minute
	request := fleet.newRequest("storefront")
	request.Baseline.Start = request.Baseline.Start.Add(-time.Hour)
	checkCauses(t, fleet.analyze(t, request), testCase.expected)
}

func TestAnalyzeIsInconclusiveWithoutData(t *testing.T) {
	fleet := testFleet{instrumentation: peerNames, window: time.Minute}
	earlier := fleet.newRequest("storefront")
	earlier.Baseline = report.NewWindow(model.TimeRange{Start: testStart - 60*minute, End: testStart - 50*minute})
	for name, request := range map[string]Request{
		"unknown service": fleet.newRequest("absent"), "empty baseline": earlier,
	} {
		if result := fleet.analyze(t, request); result.Verdict != report.VerdictInconclusive {
			t.Errorf("%s: verdict=%s (%s), expected %s", name, result.Verdict, result.Summary,
				report.VerdictInconclusive)
		}
	}
}

func TestAnalyzeDoesNotTakeLostSpansForAnOutage(t *testing.T) {
	fleet := testFleet{instrumentation: peerNames, window: time.Minute}
	fleet.generateRows()
	fleet.rows[model.Traces] = slices.DeleteFunc(fleet.rows[model.Traces], func(row blocktest.Row) bool {
		return row["time"].(int64) >= model.FloorTime(fleet.getOnset(), 10*second)
	})
	result, err := fleet.newEngine(math.MaxInt32).Analyze(t.Context(), fleet.getSnapshot(),
		fleet.newRequest("storefront"))
	if err != nil || result.Verdict != report.VerdictInconclusive ||
		!slices.Contains(result.Gaps, "cart has no traces in the current window.") {
		t.Errorf("err=%v result=%+v, expected verdict=%s and a gap", err, result, report.VerdictInconclusive)
	}
}

func TestAnalyzeChoosesTheWindows(t *testing.T) {
	testCase := findScenario("failing canary")
	fleet := testCase.fleet
	fleet.instrumentation, fleet.window = peerNames, 3*time.Minute
	result := fleet.analyze(t, Request{Service: "storefront"})
	checkCauses(t, result, testCase.expected)
	distance := time.Duration(result.Causes[0].Onset.UnixNano() - fleet.getOnset()).Abs()
	if distance > 20*time.Second ||
		result.Baseline.End.UnixNano() > fleet.getOnset() {
		t.Errorf("onset=%s baseline=%v, expected an onset and a baseline end near %s", result.Causes[0].Onset,
			result.Baseline, model.Time(fleet.getOnset()))
	}
	if expected := []string{"storefront", "cart", "inventory"}; !slices.Equal(result.Causes[0].Path, expected) {
		t.Errorf("path=%v, expected %v", result.Causes[0].Path, expected)
	}
}

func TestAnalyzeIsIndependentOfRowOrderAndItsEvidenceReplays(t *testing.T) {
	for _, name := range []string{"two faults", "zone of every service", "leaking release", "logs only", "crash"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fleet := findScenario(name).fleet
			fleet.instrumentation, fleet.window = anonymousCalls, time.Minute
			result := fleet.analyze(t, fleet.newRequest(""))
			expected, _ := json.Marshal(result)
			for _, rows := range fleet.rows {
				fleet.random.Shuffle(len(rows), func(left, right int) {
					rows[left], rows[right] = rows[right], rows[left]
				})
			}
			engine := fleet.newEngine(97)
			shuffledResult, err := engine.Analyze(t.Context(), fleet.getSnapshot(), fleet.newRequest(""))
			if actual, _ := json.Marshal(shuffledResult); err != nil || !bytes.Equal(actual, expected) {
				t.Fatalf("err=%v result=%s, expected %s", err, actual, expected)
			}
			for _, evidence := range result.Causes[0].Evidence {
				var request query.Request
				if err := json.Unmarshal(evidence.Query, &request); err != nil || request.Snapshot != result.Snapshot {
					t.Fatalf("query=%s: err=%v, expected snapshot=%s", evidence.Query, err, result.Snapshot)
				}
				replayedResult, err := engine.Queries.Execute(t.Context(), fleet.getSnapshot(), request)
				if err != nil {
					t.Fatal(err)
				}
				expectedRows, _ := json.Marshal(evidence.Rows)
				rows, _ := json.Marshal(replayedResult.Rows)
				if len(replayedResult.Rows) == 0 || !bytes.Equal(rows, expectedRows) {
					t.Errorf("query=%s returned %s, expected %s", evidence.Query, rows, evidence.Rows)
				}
			}
		})
	}
}

func TestRequestValidation(t *testing.T) {
	window := report.NewWindow(model.TimeRange{Start: 1, End: 2})
	for expectedText, request := range map[string]Request{
		"current.start":        {Current: report.NewWindow(model.TimeRange{Start: 2, End: 2})},
		"baseline.start":       {Baseline: report.NewWindow(model.TimeRange{End: 2})},
		`max_wait="soon"`:      {MaxWait: "soon"},
		`baseline_offset="-1h`: {BaselineOffset: "-1h"},
		`signal="log"`:         {Symptom: client.NamedSymptom{Signal: "log", Filter: make([]query.Filter, 1)}},
		"exclude each other":   {Baseline: window, BaselineOffset: "1h"},
	} {
		if err := validateRequest(&request); !model.HasCode(err, model.CodeInvalidArgument) ||
			!strings.Contains(err.Error(), expectedText) {
			t.Errorf("validateRequest(%+v) = %v, expected an invalid argument error with %q",
				request, err, expectedText)
		}
	}
}
