package investigate

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/coverage"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/shard"
)

// analyzeWith investigates the rows that f already has, with engine.
func (f *testFleet) analyzeWith(t *testing.T, engine *Engine) *report.Result {
	t.Helper()
	result, err := engine.Analyze(t.Context(), f.getSnapshot(), f.newRequest("storefront"))
	if err != nil {
		t.Fatal(err)
	}
	return result
}

func TestAnalyzeDatesARolloutBetweenTheWindows(t *testing.T) {
	const gap = 4 * time.Minute
	rollOutAll := func(_ string, _ int, sinceOnset time.Duration) string {
		return rollOut("", 1, -gap/2)("", 0, sinceOnset)
	}
	for _, testCase := range []struct {
		name       string
		getVersion func(string, int, time.Duration) string
		isGapEmpty bool
		expected   string
	}{
		{
			"the version ran healthily before the window", rollOut("cart", hostsPerService, -gap), false,
			"cart service map[]",
		},
		{
			"the version starts with the window", rollOut("cart", hostsPerService, 0), false,
			"cart release map[service.version:v2]",
		},
		{
			"only the faulty service has a new version", rollOut("cart", hostsPerService, -gap/2), true,
			"cart release map[service.version:v2]",
		},
		{"every service has a new version", rollOutAll, true, "cart service map[]"},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			t.Parallel()
			fleet := testFleet{
				instrumentation: peerNames, window: testWindow, baselineGap: gap, getVersion: testCase.getVersion,
				applyFault: failWhen(isService("cart")),
			}
			fleet.generateRows()
			for signal, rows := range fleet.rows {
				fleet.rows[signal] = slices.DeleteFunc(rows, func(row blocktest.Row) bool {
					beforeOnset := time.Duration(fleet.getOnset() - row["time"].(int64))
					return testCase.isGapEmpty && beforeOnset > 0 && beforeOnset <= gap
				})
			}
			checkCauses(t, fleet.analyzeRows(t, fleet.newRequest("storefront")), testCase.expected)
		})
	}
}

func TestAnalyzeDoesNotReportAReleaseOnAHostThatWasAlwaysSlow(t *testing.T) {
	fleet := testFleet{
		instrumentation: peerNames, window: testWindow, hostMillis: map[string]float64{"inventory-0": 80},
		getVersion: rollOut("inventory", 1, 0),
	}
	checkCauses(t, fleet.analyze(t, fleet.newRequest("storefront")), "")
}

func TestAnalyzeNamesACrashedCalleeOfCallsThatShareOneName(t *testing.T) {
	fleet := testFleet{
		instrumentation: anonymousCalls, hasOneCallName: true, window: testWindow,
		signals: []model.Signal{model.Traces},
	}
	fleet.applyFault = func(request *testRequest, _ *rand.Rand) { request.isRefused = request.service == "tax" }
	checkCauses(t, fleet.analyze(t, fleet.newRequest("storefront")), "tax service map[]")
}

func TestAnalyzeDoesNotTakeCallsToALaggingCalleeForTraffic(t *testing.T) {
	fleet := testFleet{
		instrumentation: anonymousCalls, hasOneCallName: true, window: testWindow,
		lagging: map[model.Signal][]string{model.Traces: {"tax"}},
	}
	if result := fleet.analyze(t, fleet.newRequest("storefront")); result.Verdict != report.VerdictInconclusive {
		t.Errorf("verdict=%s causes=%q, expected verdict=%s", result.Verdict, formatCauses(result),
			report.VerdictInconclusive)
	}
}

func TestAnalyzeDoesNotTakeRetriesWithoutClientSpansForTraffic(t *testing.T) {
	fleet := testFleet{instrumentation: serverSpans, window: 2 * testWindow, retryCount: 4,
		applyFault: func(request *testRequest, random *rand.Rand) {
			request.isError = request.service == "tax" && random.Float64() < 0.7
		}}
	checkCauses(t, fleet.analyze(t, fleet.newRequest("storefront")), "tax service map[]")
}

func TestAnalyzeReportsAReleaseInLogsWhileTheSourcesOfReplacedHostsLag(t *testing.T) {
	fleet := testFleet{instrumentation: peerNames, window: testWindow, getVersion: rollOut("tax", hostsPerService, 0),
		applyFault: func(request *testRequest, _ *rand.Rand) {
			if isNewVersion(request) {
				request.logLine = "audit record lost"
			}
		}}
	fleet.generateRows()
	engine := fleet.newEngine(math.MaxInt32)
	engine.GetCoverage = func(context.Context, catalog.Snapshot, []string, model.TimeRange) ([]coverage.Coverage,
		error) {
		lagging := []coverage.SourceProgress{{Source: "terminated", Watermark: fleet.getOnset()}}
		return []coverage.Coverage{{
			Service: "tax", Signal: model.Traces, CoveredThrough: fleet.getOnset(), Lagging: lagging,
		}}, nil
	}
	checkCauses(t, fleet.analyzeWith(t, engine), "tax release map[service.version:v2]")
}

func TestAnalyzeNamesAnAttributeWhoseKeyResemblesAnOperation(t *testing.T) {
	for _, key := range []string{"login.provider", "event.type", "network.carrier.name"} {
		t.Run(key, func(t *testing.T) {
			t.Parallel()
			fleet := findScenario("attribute").fleet
			fleet.instrumentation, fleet.window = peerNames, testWindow
			fleet.generateRows()
			for _, row := range fleet.rows[model.Traces] {
				if country, exists := row["attr.country"]; exists {
					row["attr."+key] = country
					delete(row, "attr.country")
				}
			}
			checkCauses(t, fleet.analyzeRows(t, fleet.newRequest("storefront")),
				strings.Replace(findScenario("attribute").expected, "country", key, 1))
		})
	}
}

func TestAnalyzeTellsASurgeFromTheDailyVariationOfADistantBaseline(t *testing.T) {
	const gap = 3 * time.Minute
	for surgeLead, expected := range map[time.Duration]string{
		gap: "redis dependency map[]", 0: "storefront traffic map[]",
	} {
		fleet := testFleet{
			instrumentation: peerNames, window: testWindow, baselineGap: gap, surgeFactor: 2, surgeLead: surgeLead,
			applyFault: delayWhen(isService("redis")),
		}
		checkCauses(t, fleet.analyze(t, fleet.newRequest("storefront")), expected)
	}
}

func TestAnalyzeNamesACrashedCalleeWithoutClientSpansOrMetrics(t *testing.T) {
	fleet := testFleet{
		instrumentation: serverSpans, window: testWindow, signals: []model.Signal{model.Traces, model.Logs},
	}
	fleet.applyFault = func(request *testRequest, _ *rand.Rand) { request.isRefused = request.service == "inventory" }
	checkCauses(t, fleet.analyze(t, fleet.newRequest("storefront")), "inventory service map[]")
}

func TestAnalyzeDoesNotReportAReleaseThatOnlyLogsWarnings(t *testing.T) {
	for _, duration := range []time.Duration{2 * time.Second, testWindow} {
		fleet := testFleet{
			instrumentation: peerNames, window: testWindow, getVersion: rollOut("tax", hostsPerService, 0),
		}
		fleet.generateRows()
		const recordCount = 40
		for index := range recordCount {
			timeNanos := fleet.getOnset() + int64(index)*int64(duration)/recordCount
			fleet.addRow(model.Logs, fleet.describeHost("tax", index%hostsPerService, timeNanos), timeNanos,
				blocktest.Row{"severity_text": "WARN", "body": "cache is cold"})
		}
		checkCauses(t, fleet.analyzeRows(t, fleet.newRequest("storefront")), "")
	}
}

func TestAnalyzeJoinsTheCountersOfSharedSources(t *testing.T) {
	fleet := testFleet{instrumentation: peerNames, window: 2 * testWindow, signals: []model.Signal{model.Metrics}}
	fleet.generateRows()
	const shardCount = 4
	for _, row := range fleet.rows[model.Metrics] {
		timeNanos := row["time"].(int64)
		row["source"] = shard.SelectSharedSource(uint64(max(timeNanos-fleet.getOnset(),
			0)/(5*second))*(math.MaxUint64/shardCount+1), shardCount)
	}
	checkCauses(t, fleet.analyzeRows(t, fleet.newRequest("storefront")), "")
}

func TestAnalyzeNeedsASymptomToReportASmallPool(t *testing.T) {
	getGauges := func(service string, _ int, sinceOnset time.Duration, gauges map[string]float64) map[string]float64 {
		gauges["pool_active"] = 2
		if service == "tax" && sinceOnset >= 0 {
			gauges["pool_active"] = 8
		}
		return gauges
	}
	for expected, applyFault := range map[string]faultFunction{
		"": nil, "tax resource map[]": delayWhen(isService("tax")),
	} {
		fleet := testFleet{instrumentation: peerNames, window: testWindow, getGauges: getGauges, applyFault: applyFault}
		checkCauses(t, fleet.analyze(t, fleet.newRequest("storefront")), expected)
	}
}

func TestAnalyzeDoesNotTakeCallsBeforeADependencyFailsForAControlGroup(t *testing.T) {
	fleet := testFleet{
		instrumentation: peerNames, window: testWindow, getVersion: rollOut("tax", hostsPerService, 0),
		applyFault: failWhen(isService("rates-api")),
	}
	request := fleet.newRequest("storefront")
	request.Baseline.End = request.Baseline.End.Add(-10 * time.Second)
	request.Current.Start = request.Baseline.End
	checkCauses(t, fleet.analyze(t, request), "rates-api dependency map[]")
}

func TestAnalyzeNamesTheZoneOfAHostThatIsAloneInIt(t *testing.T) {
	fleet := findScenario("host").fleet
	fleet.instrumentation, fleet.window, fleet.zoneCount = peerNames, testWindow, hostsPerService
	result := fleet.analyze(t, fleet.newRequest("storefront"))
	checkCauses(t, result, "tax host map[host.name:tax-2]")
	checkHasAlternative(t, result, "tax attribute map[cloud.availability_zone:zone-2]")
}

func TestAnalyzeDoesNotTakeMissedPointsOfACounterForASurge(t *testing.T) {
	fleet := testFleet{instrumentation: peerNames, window: testWindow, signals: []model.Signal{model.Metrics}}
	fleet.generateRows()
	missedRange := model.TimeRange{Start: fleet.getOnset() + 5*second, End: fleet.getOnset() + 40*second}
	fleet.rows[model.Metrics] = slices.DeleteFunc(fleet.rows[model.Metrics], func(row blocktest.Row) bool {
		return missedRange.Contains(row["time"].(int64))
	})
	checkCauses(t, fleet.analyzeRows(t, fleet.newRequest("storefront")), "")
}

func TestAnalyzeDoesNotReportTheRolloutOfACallerWhileAllSpansLag(t *testing.T) {
	const start = 2*testWindow - time.Duration(lagNanos)
	fleet := testFleet{
		instrumentation: peerNames, window: 2 * testWindow,
		lagging:    map[model.Signal][]string{model.Traces: testServices},
		getVersion: rollOut("cart", hostsPerService, start),
		applyJob: func(request *testRequest, sinceOnset time.Duration) {
			request.isError = request.service == "inventory" && sinceOnset >= start
		},
	}
	result := fleet.analyze(t, fleet.newRequest("storefront"))
	if checkCauses(t, result, "inventory service map[]"); strings.Contains(result.Summary, "stopped") {
		t.Errorf("summary=%q, expected no claim that the requests stopped", result.Summary)
	}
}
