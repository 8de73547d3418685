package investigate

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/epochstore/epochstore/internal/coverage"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/knownbugtest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// stopScenario has 10 hosts for 20 minutes, and then 5 minutes without the records of one.
type stopScenario struct {
	rate                       float64 // Requests per second at the stop.
	earlierGrowth, laterGrowth float64 // The factors by which the demand changes in 5 minutes.
	hasSuccessor               bool
	isStalled                  bool // The host still gets requests.
}

const stopTrialCount = 400

// countSelected returns the number of trials in which the host is retired, or with a successor is found to be stalled.
func (s stopScenario) countSelected() int { return s.countSelectedWithRemovals(0) }

// countSelectedWithRemovals is countSelected if removedCount further hosts are removed at the stop.
func (s stopScenario) countSelectedWithRemovals(removedCount int) (count int) {
	const stopCell, cellCount = 120, 151
	random, times := rand.New(rand.NewPCG(1, 2)), model.TimeRange{End: cellCount * summary.BucketNanos}
	for range stopTrialCount {
		instances := make([]summary.Instance, selectValue(s.hasSuccessor, 11, 10))
		laterHostCount := float64(len(instances) - removedCount - selectValue(s.isStalled, 0, 1))
		for host := range instances {
			instance := &instances[host]
			instance.Host, instance.Cells = fmt.Sprint(host), make([]summary.InstanceCell, cellCount)
			for cell := selectValue(host == 10, stopCell+1, 0); cell < selectValue(host <= removedCount, stopCell+1, cellCount); cell++ {
				growth := selectValue(cell > stopCell, s.laterGrowth, s.earlierGrowth)
				mean := 10 * s.rate * math.Pow(growth, float64(cell-stopCell)/30) / selectValue(cell > stopCell, laterHostCount, 10)
				for total := random.ExpFloat64(); total < mean; total += random.ExpFloat64() {
					instance.FirstCell, instance.EndCell = selectValue(instance.EndCell == 0, cell, instance.FirstCell), cell+1
					instance.Cells[cell].RequestCount++
				}
			}
		}
		stopTime := int64(instances[0].EndCell-1) * summary.BucketNanos
		stops := instanceStops{
			Times: model.TimeRange{Start: stopTime, End: stopTime + 1}, EndTime: times.End, Hosts: []string{"0"},
			IsStrict: true, HasSuccessors: s.hasSuccessor, HasUnlistedHosts: s.hasSuccessor || removedCount > 0,
		}
		if selectValue(s.hasSuccessor, stops.hasLostTraffic, stops.hasShiftedTraffic)(instances, times, summary.BucketNanos) {
			count++
		}
	}
	return count
}

func TestRatesTellAnEndFromAStall(t *testing.T) {
	testCases := map[string]struct {
		scenario               stopScenario
		minPercent, maxPercent int
	}{
		"scale-down under falling demand":     {stopScenario{30, 0.94, 0.94, false, false}, 80, 100},
		"stall under falling demand":          {stopScenario{30, 0.94, 0.94, false, true}, 0, 2},
		"scale-down as the demand turns":      {stopScenario{100, 1, 0.9, false, false}, 80, 100},
		"stall as the demand stops falling":   {stopScenario{100, 0.88, 1, false, true}, 0, 2},
		"stall as the demand starts to rise":  {stopScenario{100, 1, 1.15, false, true}, 0, 2},
		"stall during a scale-out":            {stopScenario{100, 1, 1, true, true}, 95, 100},
		"replacement":                         {stopScenario{100, 1, 1, true, false}, 0, 1},
		"replacement as the demand turns":     {stopScenario{100, 1, 0.9, true, false}, 0, 2},
		"replacement among thinly used hosts": {stopScenario{0.5, 1, 1, true, false}, 0, 2},
	}
	for name, testCase := range testCases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			percent := 100 * testCase.scenario.countSelected() / stopTrialCount
			if percent < testCase.minPercent || percent > testCase.maxPercent {
				t.Errorf("selected_percent=%d, expected %d to %d", percent, testCase.minPercent, testCase.maxPercent)
			}
		})
	}
}

// The service has no traced callers, as in the next test.
func TestScaleDownOfAThinlyUsedServiceIsRetired(t *testing.T) {
	var violation error
	if count := (stopScenario{2, 1, 1, false, false}).countSelected(); count < stopTrialCount/2 {
		violation = fmt.Errorf("retired_count=%d of %d removed hosts", count, stopTrialCount)
	}
	knownbugtest.ExpectFailure(t, "scale_down_at_low_rate_is_inconclusive", violation)
}

func TestStallOfAThinlyUsedInstanceDuringAScaleOutIsFound(t *testing.T) {
	var violation error
	if count := (stopScenario{5, 1, 1, true, true}).countSelected(); count < stopTrialCount/2 {
		violation = fmt.Errorf("found_count=%d of %d stalls", count, stopTrialCount)
	}
	knownbugtest.ExpectFailure(t, "small_stall_during_scale_out_is_missed", violation)
}

func TestRatesShowOneStallDuringAScaleDown(t *testing.T) {
	t.Parallel()
	for _, isStalled := range []bool{false, true} {
		count := stopScenario{30, 1, 1, false, isStalled}.countSelectedWithRemovals(4)
		if wrongCount := selectValue(isStalled, count, stopTrialCount-count); wrongCount > stopTrialCount/50 {
			t.Errorf("is_stalled=%t has retired_count=%d of %d", isStalled, count, stopTrialCount)
		}
	}
}

func TestStallOfAThinlyUsedInstanceDuringAScaleDownIsFound(t *testing.T) {
	var violation error
	if count := (stopScenario{3, 1, 1, false, true}).countSelectedWithRemovals(4); count > stopTrialCount/10 {
		violation = fmt.Errorf("retired_count=%d of %d stalled hosts", count, stopTrialCount)
	}
	knownbugtest.ExpectFailure(t, "stall_among_other_stops_is_missed", violation)
}

// Tail sampling holds the spans of the last 30 s, except those of one host.
func TestUndeliveredSpansAfterARolloutAreNoStall(t *testing.T) {
	t.Parallel()
	const stopSeconds, deliveredSeconds = -35, -30
	data := newTelemetry()
	for seconds := range data.generateTimes(-1200, 0, 20) {
		hop := data.drawHop("tax", 4, 0)
		if hop.index == 0 && seconds > stopSeconds {
			hop.index = 4
		}
		if seconds < deliveredSeconds || hop.index == 1 {
			data.addRequest(seconds, hop)
		}
	}
	entry := coverage.Coverage{
		Service: "tax", Signal: model.Traces, Status: coverage.StatusNotYetDue, CoveredThrough: convertSeconds(-90),
		DeliveredThrough: convertSeconds(deliveredSeconds), DeliveredWithoutSilent: convertSeconds(deliveredSeconds),
	}
	entry.ReplacedTimes = model.TimeRange{Start: convertSeconds(stopSeconds - 1), End: convertSeconds(stopSeconds)}
	if verdict := data.analyzeWithCoverage(t, entry); verdict != report.VerdictNoAnomaly {
		t.Errorf("verdict=%s, expected %s", verdict, report.VerdictNoAnomaly)
	}
}

func TestStallOfAnUnhealthyInstanceDuringAScaleOutIsNoRecovery(t *testing.T) {
	const hostCount, stopSeconds = 8, -400
	testCases := map[string]struct {
		rate              float64
		isStalled, isSlow bool
		expected          string
	}{
		"failing host stalls":      {4, true, false, report.VerdictInconclusive},
		"slow host stalls":         {4, true, true, report.VerdictInconclusive},
		"failing host is replaced": {40, false, false, report.VerdictNoAnomaly},
	}
	for name, testCase := range testCases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			data := newTelemetry()
			for seconds := range data.generateTimes(-1200, 0, testCase.rate) {
				hop := data.drawHop("tax", selectValue(seconds > stopSeconds && testCase.isStalled, hostCount+1, hostCount), 0)
				switch {
				case hop.index != 0 || seconds < stopSeconds-180:
				case seconds > stopSeconds && testCase.isStalled:
					continue
				case seconds > stopSeconds:
					hop.index = hostCount
				case testCase.isSlow:
					hop.ownMillis += 500
				default:
					hop.status = 500
				}
				data.addRequest(seconds, hop)
			}
			entry := coverage.Coverage{Service: "tax", Signal: model.Traces, Complete: true}
			entry.ReplacedTimes = model.TimeRange{Start: convertSeconds(stopSeconds - 10), End: convertSeconds(stopSeconds)}
			if verdict := data.analyzeWithCoverage(t, entry); verdict != testCase.expected {
				t.Errorf("verdict=%s, expected %s", verdict, testCase.expected)
			}
		})
	}
}

// One of 15 hosts is cut off as evenly spaced requests become a tenth more frequent.
func TestStepInRegularDemandHidesNoLoss(t *testing.T) {
	const requestsPerCell, hostCount = 30, 15
	for phase := range 10 * hostCount {
		before, after := slices.Repeat([]float64{requestsPerCell}, 30), make([]float64, 7)
		for request := range 33 * len(after) {
			if (request+phase)%hostCount != 0 {
				after[request/33]++
			}
		}
		after[phase/hostCount%len(after)]-- // A request that falls into the next cell.
		change := compareRates(before, before, after)
		change.share = requestsPerCell / hostCount
		isRiseEvident := change.after-change.before >= change.share/3
		if isRiseEvident && change.excludesLoss() {
			t.Fatalf("counts=%v after %d in each cell exclude a loss", after, requestsPerCell)
		}
	}
}
