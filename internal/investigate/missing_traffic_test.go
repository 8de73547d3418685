package investigate

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/coverage"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/semconv"
)

// newStoppedCoverage returns the coverage of the traces of a service whose hosts have been unaccounted since stopTime.
func newStoppedCoverage(service string, window model.TimeRange, stopTime int64, hosts ...string) coverage.Coverage {
	entry := coverage.Coverage{
		Service: service, Signal: model.Traces, Status: coverage.StatusUnaccounted, TimelyCount: 1, UnaccountedCount: len(hosts),
		CoveredThrough: stopTime, DeliveredThrough: stopTime, LastStopTime: stopTime,
		CoveredWithoutStops: window.End, DeliveredWithoutStops: window.End, MeasurableThrough: window.End,
		Stops:       []coverage.Stop{{Times: model.TimeRange{Start: stopTime, End: stopTime + 1}, Hosts: hosts}},
		Assumptions: coverage.Assumptions{IsEstimated: true},
	}
	if window.End-stopTime < int64(coverage.LatenessBound) {
		entry.CoveredWithoutStops, entry.DeliveredWithoutStops, entry.Stops[0].IsRecent = stopTime, stopTime, true
	}
	for _, host := range hosts {
		entry.Unaccounted = append(entry.Unaccounted, coverage.SourceProgress{Source: host, Host: host, Watermark: stopTime})
	}
	return entry
}

// analyzeWithCoverage investigates with the coverage that listEntries returns for the current window.
func (d *testTelemetry) analyzeWithCoverage(
	t *testing.T, request Request, listEntries func(model.TimeRange) []coverage.Coverage,
) *report.Result {
	t.Helper()
	engine := d.newEngine()
	engine.GetCoverage = func(_ context.Context, _ catalog.Snapshot, _ []string, window model.TimeRange) ([]coverage.Coverage, error) {
		return listEntries(window), nil
	}
	result, err := engine.Analyze(t.Context(), getTelemetrySnapshot(), request)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

// Requests go to the hosts in turn. Host 0 stops delivering, and laterHosts then get the requests.
func TestResultBoundsTheTrafficOfAnUnaccountedInstance(t *testing.T) {
	for name, testCase := range map[string]struct {
		hostCount, firstLaterHost, laterHostCount int
		rate, stopSeconds, expectedShare          float64
		expectedVerdict                           string
	}{
		"scale-down":                     {4, 1, 3, 5, -240, 0, report.VerdictNoAnomaly},
		"scale-down at a low rate":       {4, 1, 3, 0.5, -240, 0, report.VerdictNoAnomaly},
		"replacement":                    {1, 1, 1, 5, -240, 0, report.VerdictNoAnomaly},
		"stall":                          {4, 0, 4, 5, -240, 0.25, report.VerdictInconclusive},
		"stall during a scale-out":       {4, 0, 5, 5, -240, 0.2, report.VerdictInconclusive},
		"long stall during a scale-out":  {4, 0, 5, 5, -1200, 0.2, report.VerdictInconclusive},
		"small stall during a scale-out": {15, 0, 16, 5, -240, 0.0625, report.VerdictNoAnomaly},
		"stall after the covered time":   {4, 0, 4, 5, -60, 0, report.VerdictNoAnomaly},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			data, stopTime := newTelemetry(), convertSeconds(testCase.stopSeconds)
			for number := range int(1800 * testCase.rate) {
				seconds, hop := float64(number)/testCase.rate-1800, data.drawHop("tax", 1, 0)
				if hop.index = number % testCase.hostCount; seconds > testCase.stopSeconds {
					hop.index = testCase.firstLaterHost + number%testCase.laterHostCount
				}
				if hop.index > 0 || seconds <= testCase.stopSeconds {
					data.addRequest(seconds, hop)
				}
			}
			result := data.analyzeWithCoverage(t, Request{Service: "tax"}, func(window model.TimeRange) []coverage.Coverage {
				return []coverage.Coverage{newStoppedCoverage("tax", window, stopTime, "tax-0")}
			})
			if result.Verdict != testCase.expectedVerdict || math.Abs(result.MissingShare-testCase.expectedShare) > 0.01 ||
				len(result.Services) != 1 || !slices.Equal(result.Services[0].Unaccounted, []string{"tax-0"}) {
				t.Fatalf("result=%+v, expected %+v and the instance tax-0", result, testCase)
			}
			if gaps := strings.Join(result.Gaps, " "); !strings.Contains(gaps, "tax-0 of tax can have ended or be late") {
				t.Errorf("gaps=%q, expected both explanations of the silence", gaps)
			}
			firstSentence, _, _ := strings.Cut(result.Summary, ". ")
			if result.Verdict == report.VerdictNoAnomaly &&
				(!strings.Contains(firstSentence, "% of a service's traffic can be missing") || result.Completeness != client.CompletenessEstimated) {
				t.Errorf("summary=%q completeness=%s, expected the bound and an estimate", result.Summary, result.Completeness)
			}
			if testCase.stopSeconds > -120 && result.Current.End.UnixNano() != stopTime {
				t.Errorf("current=%v, expected it to end at the stop", result.Current)
			}
		})
	}
}

func TestResultForAllServicesHasAVerdictForEach(t *testing.T) {
	t.Parallel()
	const serviceCount, slowedCount = 50, 10
	data := newTelemetry()
	for index := range serviceCount {
		for seconds := -900.0; seconds < 0; seconds += selectValue(index < slowedCount && seconds > -400, 6.0, 5) {
			data.addRequest(seconds, data.drawHop(fmt.Sprint("service-", index), 1, 0))
		}
	}
	for _, testCase := range []struct {
		root, expectedVerdict string
		laggingCount          int
	}{{"", report.VerdictNoAnomaly, 1}, {"", report.VerdictInconclusive, 2}, {"service-0", report.VerdictInconclusive, 1}} {
		result := data.analyzeWithCoverage(t, Request{Service: testCase.root}, func(model.TimeRange) (entries []coverage.Coverage) {
			for index := range testCase.laggingCount {
				entries = append(entries, coverage.Coverage{
					Service: fmt.Sprint("service-", index), Signal: model.Logs, Status: coverage.StatusLagging,
					Lagging: []coverage.SourceProgress{{Source: "pod"}}, LaggingCount: 1, TimelyCount: 1000,
				})
			}
			return entries
		})
		if result.Verdict != testCase.expectedVerdict || !strings.Contains(result.Summary, "service-0 waits for pod") ||
			len(result.Services) != testCase.laggingCount || result.Services[0].Verdict != report.VerdictInconclusive ||
			len(result.Coverage) != testCase.laggingCount || result.Completeness != client.CompletenessIncomplete {
			t.Errorf("result=%+v, expected %+v, and that the lagging services are inconclusive", result, testCase)
		}
	}
	result := data.analyzeWithCoverage(t, Request{}, func(window model.TimeRange) (entries []coverage.Coverage) {
		for index := range slowedCount {
			entries = append(entries, newStoppedCoverage(fmt.Sprint("service-", index), window, convertSeconds(-400), "pod"))
		}
		return entries
	})
	if result.Verdict != report.VerdictNoAnomaly || len(result.Coverage) != slowedCount {
		t.Errorf("result=%+v, expected no_anomaly beside %d services whose fall is within the noise", result, slowedCount)
	}
}

func TestOnlyAnOpenEndedWindowEndsWithItsCoverage(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := range data.generateTimes(-1500, 0, 1) {
		data.addRequest(seconds, data.drawHop("tax", 1, 0))
	}
	for isOpenEnded, expected := range map[bool]string{false: report.VerdictInconclusive, true: report.VerdictNoAnomaly} {
		request := Request{Service: "tax", Current: newTestWindow(-300, 0), IsOpenEnded: isOpenEnded}
		result := data.analyzeWithCoverage(t, request, func(window model.TimeRange) []coverage.Coverage {
			return []coverage.Coverage{{Service: "tax", Status: coverage.StatusNotYetDue, CoveredThrough: window.End - 2*minute}}
		})
		if result.Verdict != expected || isOpenEnded != (result.Current.End.UnixNano() == convertSeconds(-120)) {
			t.Errorf("open_ended=%t has verdict=%s and current=%v, expected %s", isOpenEnded, result.Verdict, result.Current, expected)
		}
	}
}

// One of 15 instances of ledger fails all requests, and stops delivering. Only server spans exist.
func TestAcceptedStopOfACalleeBlamesNoCaller(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := range data.generateTimes(-900, 0, 20) {
		gateway, ledger := data.drawHop("gateway", 1, 0), data.drawHop("ledger", 15, 0)
		isHidden := ledger.index == 0 && seconds > -200
		request := newHTTPSpan("POST /pay", semconv.KindServer, selectValue(isHidden, 500, 200))
		if parent := data.addSpan(gateway.testInstance, nil, request, seconds, seconds+0.03); !isHidden {
			data.addSpan(ledger.testInstance, parent, newHTTPSpan("POST /book", semconv.KindServer, 200), seconds+0.01, seconds+0.02)
		}
	}
	checkInconclusive(t, data.analyzeWithCoverage(t, Request{Service: "gateway"}, func(window model.TimeRange) []coverage.Coverage {
		return []coverage.Coverage{newStoppedCoverage("ledger", window, convertSeconds(-200), "ledger-0")}
	}))
}

func TestScaleDownHidesNoLaterHarm(t *testing.T) {
	const stopLead = 6 * time.Minute
	fleet := testFleet{window: 3 * time.Minute, baselineGap: 9 * time.Minute, instrumentation: peerNames}
	fleet.signals = []model.Signal{model.Traces}
	fleet.applyJob = func(request *testRequest, sinceOnset time.Duration) {
		if request.host == "tax-3" && sinceOnset >= -stopLead {
			request.host = "tax-0"
		}
	}
	fleet.generateRows()
	fleet.rows[model.Traces] = slices.DeleteFunc(fleet.rows[model.Traces], func(row blocktest.Row) bool {
		return row["service"] != "tax" || row["time"].(int64) >= fleet.getOnset() && fleet.random.IntN(10) > 0
	})
	stopTime := fleet.getOnset() - int64(stopLead)
	for _, omittedCount := range []int{0, 1} { // With omissions, the coverage of the examined services is read again.
		engine := fleet.newEngine(math.MaxInt32)
		engine.GetCoverage = func(
			_ context.Context, _ catalog.Snapshot, _ []string, window model.TimeRange,
		) ([]coverage.Coverage, error) {
			entry := newStoppedCoverage("tax", window, stopTime, "tax-3")
			entry.OmittedCount = omittedCount
			return []coverage.Coverage{entry}, nil
		}
		request := fleet.newRequest("tax")
		request.Baseline = report.NewWindow(model.TimeRange{Start: fleet.getOnset() - 3*minute, End: fleet.getOnset()})
		result, err := engine.Analyze(t.Context(), fleet.getSnapshot(), request)
		if err != nil || len(result.Causes) == 0 || result.Causes[0].Service != "tax" {
			t.Errorf("omitted_count=%d has result=%+v and error=%v, expected a cause in tax", omittedCount, result, err)
		}
	}
}

// After the stop of the only host, its replacement has the given share of the earlier rate.
func TestFallWithinTheNoiseEndsTheWindowAtTheStop(t *testing.T) {
	t.Parallel()
	const stopSeconds = -150
	for share, expected := range map[float64]string{0.86: report.VerdictNoAnomaly, 0.5: report.VerdictInconclusive} {
		data, stopTime := newTelemetry(), convertSeconds(stopSeconds)
		for seconds := -900.0; seconds < 0; seconds += selectValue(seconds < stopSeconds, 0.5, 0.5/share) {
			data.addRequest(seconds, testHop{testInstance: testInstance{service: "tax", index: selectValue(seconds > stopSeconds, 1, 0)}})
		}
		result := data.analyzeWithCoverage(t, Request{Service: "tax"}, func(window model.TimeRange) []coverage.Coverage {
			return []coverage.Coverage{newStoppedCoverage("tax", window, stopTime, "tax-0")}
		})
		if result.Verdict != expected || expected == report.VerdictNoAnomaly && result.Current.End.UnixNano() != stopTime {
			t.Errorf("share=%g has result=%+v, expected verdict=%s up to the stop", share, result, expected)
		}
	}
}

// Host 0 stalls 240 s ago. At about that time, 15 of the 20 hosts end, which raises its share to 20%.
func TestBoundFollowsAShareThatRisesAroundTheStop(t *testing.T) {
	t.Parallel()
	for _, scaleDownSeconds := range []float64{-260, -220} {
		data := newTelemetry()
		for number := range 4500 {
			seconds := float64(number)/5 - 900
			if index := number % selectValue(seconds < scaleDownSeconds, 20, 5); index > 0 || seconds <= -240 {
				data.addRequest(seconds, testHop{testInstance: testInstance{service: "tax", index: index}})
			}
		}
		result := data.analyzeWithCoverage(t, Request{Service: "tax"}, func(window model.TimeRange) []coverage.Coverage {
			return []coverage.Coverage{newStoppedCoverage("tax", window, convertSeconds(-240), "tax-0")}
		})
		if result.Verdict != report.VerdictInconclusive || result.MissingShare < 0.18 {
			t.Errorf("scale_down_seconds=%g has result=%+v, expected a missing share of about 0.2", scaleDownSeconds, result)
		}
	}
}

func TestWindowsShareTheRatesOfAStop(t *testing.T) {
	t.Parallel()
	const stopSeconds = -600
	data := newTelemetry()
	for number := range 1800 {
		seconds, hop := float64(number-1800), data.drawHop("tax", 1, 0)
		if hop.index = min(number%4, 1); hop.index > 0 || seconds <= stopSeconds {
			data.addRequest(seconds, hop)
		}
	}
	sharedEngine := data.newEngine()
	for _, testCase := range []struct {
		host                     string
		startSeconds, endSeconds float64
		expectedEntryCount       int
	}{{"tax-0", -900, 0, 1}, {"tax-0", -800, 0, 1}, {"tax-1", -900, 0, 2}, {"tax-0", -900, -300, 3}} {
		window := model.TimeRange{Start: convertSeconds(testCase.startSeconds), End: convertSeconds(testCase.endSeconds)}
		measureBound := func(engine *Engine) coverage.TrafficBound {
			entries := []coverage.Coverage{newStoppedCoverage("tax", window, convertSeconds(stopSeconds), testCase.host)}
			if err := (reader{engine, getTelemetrySnapshot()}).setStopBounds(t.Context(), entries, window); err != nil {
				t.Fatal(err)
			}
			return entries[0].Stops[0].Bound
		}
		actual, expected := measureBound(sharedEngine), measureBound(data.newEngine())
		if entryCount := sharedEngine.rateChanges.GetStatistics().EntryCount; actual != expected || entryCount != testCase.expectedEntryCount {
			t.Errorf("case=%+v has bound=%+v and entry_count=%d, expected bound=%+v", testCase, actual, entryCount, expected)
		}
	}
}
