package investigate

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/coverage"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// callerScenario has a gateway that calls 10 hosts of tax twice a second, of which tax-0 stops delivering.
type callerScenario struct {
	hasSuccessor    bool
	isStalled       bool // tax-0 still gets requests.
	isCallerStalled bool // So does the instance of the gateway that calls tax-0.
	hasOtherClient  bool // An untraced one adds as many requests as tax-0 had, from its stop.
}

func (s callerScenario) analyze(t *testing.T, seed uint64) string {
	t.Helper()
	const hostCount, stopSeconds = 10, -280
	data := newSeededTelemetry(seed)
	for seconds := range data.generateTimes(-1500, 0, 2) {
		hop := data.drawHop("tax", selectValue(seconds > stopSeconds && s.hasSuccessor, hostCount+1, hostCount), 0)
		for seconds > stopSeconds && !s.isStalled && hop.index == 0 {
			hop.index = data.IntN(selectValue(s.hasSuccessor, hostCount+1, hostCount))
		}
		if seconds < stopSeconds || hop.index != 0 || !s.isCallerStalled {
			data.addRequest(seconds, data.drawHop("gateway", 1, 0), hop)
		}
	}
	for seconds := range data.generateTimes(-1500, 0, 0.2) {
		for range selectValue(seconds > stopSeconds, 2, 1) {
			if s.hasOtherClient {
				data.addRequest(seconds, testHop{testInstance: testInstance{service: "tax", index: 1}})
			}
		}
	}
	data.addRequest(stopSeconds-0.5, data.drawHop("gateway", 1, 0), data.drawHop("tax", 1, 0))
	data.rows[model.Traces] = slices.DeleteFunc(data.rows[model.Traces], func(row blocktest.Row) bool {
		return row["host"] == "tax-0" && row["time"].(int64) > convertSeconds(stopSeconds)
	})
	engine, stopTime := data.newEngine(), convertSeconds(stopSeconds-0.5)
	engine.GetCoverage = func(_ context.Context, _ catalog.Snapshot, _ []string, window model.TimeRange) ([]coverage.Coverage, error) {
		caller := coverage.Coverage{Service: "gateway", Signal: model.Traces, Complete: true}
		callee := coverage.Coverage{Service: "tax", Signal: model.Traces, Complete: true}
		stopTimes := model.TimeRange{Start: stopTime, End: stopTime + 1}
		if s.isCallerStalled {
			caller.ReplacedTimes = stopTimes
		}
		if s.hasSuccessor {
			callee.ReplacedTimes = stopTimes
			return []coverage.Coverage{caller, callee}, nil
		}
		callee.Complete, callee.Status, callee.SilentCount, callee.LastSilentTime = false, coverage.StatusSilent, 1, stopTime
		callee.Silent = []coverage.SourceProgress{{Source: "tax-0", Host: "tax-0", Watermark: stopTime}}
		callee.CoveredThrough, callee.DeliveredThrough = stopTime, stopTime
		callee.CoveredWithoutSilent, callee.DeliveredWithoutSilent = window.End, window.End
		return []coverage.Coverage{caller, callee}, nil
	}
	result, err := engine.Analyze(t.Context(), getTelemetrySnapshot(), Request{Service: "gateway"})
	if err != nil {
		t.Fatal(err)
	}
	return result.Verdict
}

func TestCallsOfCallersTellAnEndFromAStall(t *testing.T) {
	for name, testCase := range map[string]struct {
		scenario callerScenario
		expected string
	}{
		"scale-down":                      {callerScenario{}, report.VerdictNoAnomaly},
		"stall":                           {callerScenario{isStalled: true}, report.VerdictInconclusive},
		"stall together with a caller":    {callerScenario{isStalled: true, isCallerStalled: true}, report.VerdictInconclusive},
		"stall as another client doubles": {callerScenario{isStalled: true, hasOtherClient: true}, report.VerdictInconclusive},
		"replacement":                     {callerScenario{hasSuccessor: true}, report.VerdictNoAnomaly},
		"stall during a scale-out":        {callerScenario{hasSuccessor: true, isStalled: true}, report.VerdictInconclusive},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(3) {
				if verdict := testCase.scenario.analyze(t, seed); verdict != testCase.expected {
					t.Errorf("seed=%d has verdict=%s, expected %s", seed, verdict, testCase.expected)
				}
			}
		})
	}
}

// Each of 30 hosts has 4 calls in a cell. The first stoppedCount stop delivering, and host-0 can still get its share.
func TestCallsShowTheStallOfOneInstance(t *testing.T) {
	const hostCount, cellCount, stopCell = 30, 140, 120
	for name, testCase := range map[string]struct {
		stoppedCount, addedCount, earlyCellCount int
		laterCount                               int64 // Of the calls to a host in a cell after the stop.
	}{
		"the demand falls":           {stoppedCount: 1, laterCount: 1},
		"others are scaled down":     {stoppedCount: 7, laterCount: 5},
		"those follow 2 minutes on":  {stoppedCount: 7, laterCount: 5, earlyCellCount: 12},
		"the demand falls with them": {stoppedCount: 10, laterCount: 4},
		"others are replaced":        {stoppedCount: 4, addedCount: 4, laterCount: 4},
	} {
		for _, isStalled := range []bool{false, true} {
			times := model.TimeRange{End: cellCount * summary.BucketNanos}
			stops := instanceStops{
				Times: model.TimeRange{
					Start: int64(stopCell-testCase.earlyCellCount)*summary.BucketNanos - 1, End: stopCell * summary.BucketNanos,
				},
				EndTime: times.End, IsStrict: true, HasUnlistedHosts: true, HasSuccessors: testCase.addedCount > 0,
				CallCounts: make([]int64, cellCount),
			}
			var instances []summary.Instance
			for index := range hostCount + testCase.addedCount {
				instance := summary.Instance{
					Host: fmt.Sprint("host-", index), Cells: make([]summary.InstanceCell, cellCount),
					FirstCell: selectValue(index < hostCount, 0, stopCell),
					EndCell:   selectValue(index < testCase.stoppedCount, stopCell, cellCount),
				}
				instance.EndCell -= selectValue(index == 0, testCase.earlyCellCount, 0)
				for cell := instance.FirstCell; cell < selectValue(isStalled && index == 0, cellCount, instance.EndCell); cell++ {
					count := selectValue(cell < stopCell, 4, testCase.laterCount)
					stops.CallCounts[cell] += count
					instance.Cells[cell].RequestCount = selectValue(cell < instance.EndCell, count, 0)
				}
				instances = append(instances, instance)
			}
			hasEnded := stops.hasShiftedTraffic(instances, times, summary.BucketNanos)
			if stops.HasSuccessors {
				hasEnded = !stops.hasLostTraffic(instances, times, summary.BucketNanos)
			}
			if hasEnded == isStalled {
				t.Errorf("%s: is_stalled=%t has has_ended=%t", name, isStalled, hasEnded)
			}
		}
	}
}

// One of 30 hosts is replaced every 10 s, and exits without the spans of its last 5 s.
func TestUnexportedSpansOfARolloutAreNoStall(t *testing.T) {
	const hostCount, cellCount, firstStopCell, requestCount = 30, 160, 120, 20
	times := model.TimeRange{End: cellCount * summary.BucketNanos}
	stops := instanceStops{
		Times:   model.TimeRange{Start: firstStopCell * summary.BucketNanos, End: (firstStopCell + hostCount) * summary.BucketNanos},
		EndTime: times.End, HasUnlistedHosts: true, HasSuccessors: true, CallCounts: make([]int64, cellCount),
	}
	var instances []summary.Instance
	for index := range hostCount {
		stopCell := firstStopCell + index
		for _, cells := range []cellRange{{0, stopCell + 1}, {stopCell + 1, cellCount}} {
			instance := summary.Instance{
				Host: fmt.Sprint(len(instances)), Cells: make([]summary.InstanceCell, cellCount), FirstCell: cells.start, EndCell: cells.end,
			}
			count := selectValue[int64](index == 0, requestCount/2, requestCount)
			for cell := cells.start; cell < cells.end; cell++ {
				stops.CallCounts[cell] += count
				instance.Cells[cell].RequestCount = selectValue(cell == stopCell, count/2, count)
			}
			instances = append(instances, instance)
		}
	}
	if stops.hasLostTraffic(instances, times, summary.BucketNanos) {
		t.Error("hasLostTraffic() = true, expected false")
	}
}
