package investigate

import (
	"context"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/coverage"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
)

// addSparseCounter adds a point every interval seconds in [start, end). getRate returns the increase per second.
func (d *testTelemetry) addSparseCounter(
	instance testInstance, labels blocktest.Row, start, end, interval float64, getRate func(seconds float64) float64,
) {
	for total, seconds := 0.0, start; seconds < end; seconds += interval {
		point := blocktest.Row{"kind": block.Sum, "temporality": block.Cumulative, "monotonic": true, "value": total}
		maps.Copy(point, labels)
		d.addRow(model.Metrics, instance, seconds, point)
		for offset := range int(interval) {
			for range d.generateTimes(0, 1, getRate(seconds+float64(offset))) {
				total++
			}
		}
	}
}

func TestAnalyzeNamesACounterWhoseStartTimeChangesWithEachExport(t *testing.T) {
	t.Parallel()
	for startStep, expected := range map[int]string{0: "no_anomaly", 1: "inconclusive"} {
		data := newTelemetry()
		for export := range 40 {
			point := blocktest.Row{
				"kind": block.Sum, "temporality": block.Cumulative, "monotonic": true, "value": 600 * export,
				"start_time": 1 + export*startStep,
			}
			maps.Copy(point, requestCounter)
			data.addRow(model.Metrics, testInstance{service: "payments"}, float64(60*export-2350), point)
		}
		result := data.analyze(t, Request{})
		if result.Verdict != expected || strings.Contains(result.Summary, "start time") != (startStep > 0) {
			t.Errorf("start_step=%d: verdict=%s summary=%q, expected %s",
				startStep, result.Verdict, result.Summary, expected)
		}
	}
}

// The last point of payments-0 is 55 s old, and the other hosts have had one since.
func TestAnalyzeEndsTheFailuresOfOneProcessOnlyAfterItsNextPoint(t *testing.T) {
	t.Parallel()
	for end, expected := range map[float64]string{0: "payments host map[host.name:payments-0]", -130: ""} {
		data := newTelemetry()
		for index, phase := range []float64{5, 25, 55} {
			for _, status := range []string{"200", "500"} {
				data.addSparseCounter(testInstance{service: "payments", index: index},
					blocktest.Row{"name": "http_requests_total", "attr.code": status}, phase-3000, 0, 60,
					func(seconds float64) float64 {
						isFailing := index == 0 && -600 < seconds && seconds < end
						return selectValue(isFailing == (status == "500"), 2, 1e-9)
					})
			}
		}
		checkCauses(t, data.analyze(t, Request{}), expected)
	}
}

func newNamedCounterRequest() (request Request) {
	request.Service, request.Symptom.Metric = "payments", "orders_settled"
	return request
}

func TestAnalyzeFindsTheFallOfANamedCounterWithUnevenPhases(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for index, phase := range []float64{5, 15, 16, 17} {
		data.addSparseCounter(testInstance{service: "payments", index: index}, blocktest.Row{"name": "orders_settled"},
			phase-3000, 0, 60, func(seconds float64) float64 { return selectValue(seconds > -300, 4.0, 10) })
	}
	checkCauses(t, data.analyze(t, newNamedCounterRequest()), paymentsCause)
}

func TestAnalyzeBlamesAReleaseThatLowersANamedCounter(t *testing.T) {
	t.Parallel()
	data, labels := newTelemetry(), blocktest.Row{"name": "orders_settled"}
	for index := range 4 {
		start := -300 + 5*float64(index)
		data.addSparseCounter(testInstance{service: "payments", index: index}, labels, float64(index)-3000, start, 5,
			func(float64) float64 { return 10 })
		data.addSparseCounter(testInstance{service: "payments", index: 4 + index, version: "v2"}, labels, start, 0, 5,
			func(float64) float64 { return 4 })
	}
	checkCauses(t, data.analyze(t, newNamedCounterRequest()), "payments release map[service.version:v2]")
}

func TestAnalyzeReportsASingleRestartOnlyInTheCurrentWindow(t *testing.T) {
	t.Parallel()
	for restartSeconds, expected := range map[float64]string{-2500: "", -120: paymentsCause} {
		data, instance := newTelemetry(), testInstance{service: "payments"}
		data.addCounter(instance, -9000, requestCounter, func(float64) float64 { return 100 })
		data.addCounter(instance, -9000, blocktest.Row{"name": "kube_pod_container_status_restarts_total"},
			func(seconds float64) float64 { return selectValue(seconds == restartSeconds-1, 1.0, 0) })
		checkCauses(t, data.analyze(t, Request{}), expected)
	}
}

// The last point of payments-1 is before the onset, or just after it.
func TestAnalyzeBlamesTheHostThatStopsANamedCounterWithoutASuccessor(t *testing.T) {
	t.Parallel()
	for _, interval := range []float64{5, 15, 60} {
		for _, end := range []float64{-305, -298, -293, -280} {
			data := newTelemetry()
			for index := range 3 {
				data.addSparseCounter(testInstance{service: "payments", index: index}, blocktest.Row{"name": "orders_settled"},
					float64(index)-3000, selectValue(index == 1, end, 0), interval, func(float64) float64 { return 10 })
			}
			checkCauses(t, data.analyze(t, newNamedCounterRequest()), "payments host map[host.name:payments-1]")
		}
	}
}

func TestAnalyzeTakesNoUnknownIncreasesOfARolloutForAFall(t *testing.T) {
	t.Parallel()
	for interval, rolloutSeconds := range map[float64]float64{30: -70, 60: -100} {
		data, labels := newTelemetry(), blocktest.Row{"name": "orders_settled"}
		for index := range 4 {
			end, getRate := rolloutSeconds+5*float64(index), func(float64) float64 { return 10 }
			data.addSparseCounter(testInstance{service: "payments", index: index}, labels, data.Float64()*interval-2400, end,
				interval, getRate)
			data.addSparseCounter(testInstance{service: "payments", index: 4 + index, version: "v2"}, labels,
				end+data.Float64()*interval, 0, interval, getRate)
		}
		checkCauses(t, data.analyze(t, newNamedCounterRequest()), "")
	}
}

func TestAnalyzeFindsTheFailureCounterOfOneProcess(t *testing.T) {
	const hostCause = "payments host map[host.name:payments-0]"
	for name, test := range map[string]struct {
		interval, start, duration float64
		hostCount                 int // Each starts to fail a minute after the preceding one.
		expected                  string
	}{
		"points every 30 s": {30, -400, 500, 1, hostCause},
		"points every 60 s": {60, -400, 500, 1, hostCause},
		"ended":             {60, -600, 470, 1, ""},
		"burst on each":     {60, -250, 8, 4, ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			data := newTelemetry()
			for index, phase := range []float64{5, 17, 28, 51} {
				data.addSparseCounter(testInstance{service: "payments", index: index},
					blocktest.Row{"name": "payment_errors_total"}, phase-3000, 0, test.interval, func(seconds float64) float64 {
						age := seconds - test.start - 60*float64(index)
						return selectValue(index < test.hostCount && 0 < age && age < test.duration, 2, 0.02)
					})
			}
			checkCauses(t, data.analyze(t, Request{}), test.expected)
		})
	}
}

// The only point of the new series in the baseline is its first, whose increase is unknown.
func TestAnalyzeFindsANewSeriesOfANamedCounter(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for _, start := range []float64{-2400, -300} {
		labels := blocktest.Row{"name": "orders_settled", "attr.method": selectValue(start < -300, "card", "fallback")}
		data.addSparseCounter(testInstance{service: "payments"}, labels, start, 0, 15,
			func(float64) float64 { return selectValue(start < -300, 20.0, 1) })
	}
	checkCauses(t, data.analyze(t, newNamedCounterRequest()), paymentsCause)
}

func TestAnalyzeFindsLostRequestsWithUnevenPhases(t *testing.T) {
	t.Parallel()
	for _, share := range []float64{0.5, 0.2} {
		data := newTelemetry()
		for index, phase := range []float64{5, 15, 16} {
			data.addSparseCounter(testInstance{service: "payments", index: index}, requestCounter, phase-2400, 0, 60,
				func(seconds float64) float64 { return 10 * selectValue(seconds > -236, share, 1) })
		}
		checkCauses(t, data.analyze(t, Request{}), "payments traffic map[]")
	}
}

// The 70 s from the first lower point to the request contain two increases of 60 s each.
func TestAnalyzeMeasuresTheRateOfACounterOverWholeIntervals(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for index := range 3 {
		data.addSparseCounter(testInstance{service: "payments", index: index}, blocktest.Row{"name": "orders_settled"},
			float64(index)-2405, 0, 60, func(seconds float64) float64 { return selectValue(seconds > -126, 4.0, 10) })
	}
	result := data.analyze(t, newNamedCounterRequest())
	var baseline, current float64
	_, err := fmt.Sscanf(result.Summary, "The rate of payments orders_settled fell from %g/s to %g/s", &baseline, &current)
	if err != nil || math.Abs(baseline-30) > 1 || math.Abs(current-12) > 1 {
		t.Errorf("summary=%q, expected a fall from 30/s to 12/s", result.Summary)
	}
}

func TestALossAfterAnOutageOfTheScraperHasItsOwnRate(t *testing.T) {
	t.Parallel()
	for _, gapStart := range []float64{-1000, -1500, -2400} {
		for laterRate, expected := range map[float64]string{4: paymentsLoss, 32: ""} {
			data := newTelemetry()
			data.addCounter(testInstance{service: "payments"}, -3600, blocktest.Row{"name": "http_requests_total"}, newStep(-300, 400, 10*laterRate))
			data.rows[model.Metrics] = slices.DeleteFunc(data.rows[model.Metrics], func(row blocktest.Row) bool {
				return convertSeconds(gapStart) < row["time"].(int64) && row["time"].(int64) < convertSeconds(-200)
			})
			result := data.analyzeAt(t, 0, Request{})
			if checkCauses(t, result, expected); expected == "" {
				continue
			}
			match := regexp.MustCompile(`40/s to 4/s.* between (\S+ (\S+)) UTC and (\S+) UTC`).FindStringSubmatch(result.Summary)
			if onset := time.Unix(0, convertSeconds(-300)).UTC().Format(time.TimeOnly); match == nil || match[2] > onset || match[3] < onset {
				t.Errorf("gap_start=%g: summary=%q, expected both rates and an interval around %s", gapStart, result.Summary, onset)
			}
		}
	}
}

func TestScrapePhasesOfUnequalHostsAreNoChange(t *testing.T) {
	t.Parallel()
	for name, values := range map[string][2]float64{
		"kafka_consumergroup_lag": {5, 4000}, "db.client.connection.pending_requests": {0, 30}, "system.filesystem.utilization": {0.2, 0.95},
		"process.cpu.utilization": {0.1, 0.97}, "hikaricp_connections_active": {2, 49},
	} {
		for _, interval := range []float64{15, 60, 120} {
			for phase := 1.0; phase < interval; phase += interval / 4 {
				data := newTelemetry()
				for index, value := range values {
					instance := testInstance{service: "payments", index: index}
					for seconds := -3600 + phase + float64(index)*interval/2; seconds < 0; seconds += interval {
						data.addRow(model.Metrics, instance, seconds, blocktest.Row{"name": name, "value": value * (1 + 0.01*data.Float64())})
						data.addRow(model.Metrics, instance, seconds, blocktest.Row{"name": "hikaricp_connections_max", "value": 50.0})
					}
				}
				if result := data.analyzeAt(t, 0, Request{}); result.Verdict != report.VerdictNoAnomaly {
					t.Errorf("name=%s interval=%g phase=%g: summary=%q, expected no_anomaly", name, interval, phase, result.Summary)
				}
			}
		}
	}
}

func TestALossInTheFirstPointsAfterAnOutageOfTheScraperForbidsNoAnomaly(t *testing.T) {
	t.Parallel()
	for _, gapEnd := range []float64{-20, -45, -55, -65, -80} {
		for _, laterRate := range []float64{1, 10} {
			data := newTelemetry()
			for index := range 4 {
				for total, seconds := 0.0, -3600+7*float64(index); seconds < 0; seconds += 30 {
					if total += 30 * newStep(gapEnd, 10, laterRate)(seconds); seconds <= -900 || seconds >= gapEnd {
						data.addRow(model.Metrics, testInstance{service: "payments", index: index}, seconds, blocktest.Row{
							"name": "http_requests_total", "kind": block.Sum, "temporality": block.Cumulative, "monotonic": true, "value": total,
						})
					}
				}
			}
			engine := data.newEngine()
			engine.GetCoverage = func(context.Context, catalog.Snapshot, []string, model.TimeRange) ([]coverage.Coverage, error) {
				return []coverage.Coverage{{
					Service: "payments", Signal: model.Metrics, Status: coverage.StatusNotYetDue, TimelyCount: 4,
					CoveredThrough: convertSeconds(-115), DeliveredThrough: convertSeconds(-30),
				}}, nil
			}
			result, err := engine.Analyze(t.Context(), getTelemetrySnapshot(), Request{})
			if err != nil {
				t.Fatal(err)
			} else if (result.Verdict == report.VerdictNoAnomaly) != (laterRate == 10 && gapEnd < -30) {
				t.Errorf("gap_end=%g later_rate=%g: verdict=%s summary=%q, expected no_anomaly only for a known, usual rate",
					gapEnd, laterRate, result.Verdict, result.Summary)
			}
		}
	}
}
