package investigate

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/coverage"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

func TestHasShiftedTraffic(t *testing.T) {
	newInstance := func(host string, requestCounts ...int64) summary.Instance {
		instance := summary.Instance{Host: host, EndCell: len(requestCounts)}
		for _, count := range requestCounts {
			instance.Cells = append(instance.Cells, summary.InstanceCell{RequestCount: count})
		}
		return instance
	}
	stoppedInstance := newInstance("stopped", 100, 100, 100, 100, 100, 50)
	loadedInstance := newInstance("peer", 100, 100, 100, 100, 100, 150, 200, 200, 200, 200)
	steady := newInstance("peer", 100, 100, 100, 100, 100, 100, 100, 100, 100, 100)
	noisy := newInstance("peer", 5000, 5400, 4600, 5200, 4800, 5000, 5300, 4700, 5200, 4800)
	lucky := newInstance("peer", 5000, 5400, 4600, 5200, 4800, 5000, 5400, 4800, 5300, 4900)
	rising := newInstance("peer", 1400, 1400, 1400, 1400, 1400, 1400, 1540, 1540, 1540, 1540)
	released := newInstance("stopped", 0, 0, 0, 0, 0, 50, 100, 100, 100, 100)
	released.Version, released.FirstCell = "2", 5
	testCases := []struct {
		name, silentHost string
		peer             summary.Instance
		endTime          int64
		expected         bool
	}{
		{"scale-down", "stopped", loadedInstance, 10 * minute, true},
		{"host cut off", "stopped", steady, 10 * minute, false},
		{"host cut off for hours", "stopped", steady, 5 * hour, false},
		{"recent fall within the noise", "stopped", noisy, 10 * minute, false},
		{"old fall within the noise", "stopped", noisy, 5 * hour, true},
		{"chance makes up for the share", "stopped", lucky, 10 * minute, false},
		{"a rise of the demand makes up for the share", "stopped", rising, 10 * minute, false},
		{"old rise of the demand", "stopped", rising, 5 * hour, true},
		{"the host has a new version", "stopped", released, 10 * minute, false},
		{"one signal of a running host is silent", "peer", loadedInstance, 10 * minute, false},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			stops := instanceStops{Hosts: []string{testCase.silentHost}, EndTime: testCase.endTime}
			instances := []summary.Instance{stoppedInstance, testCase.peer}
			actual := stops.hasShiftedTraffic(instances, model.TimeRange{End: 10 * minute}, minute)
			if actual != testCase.expected {
				t.Errorf("hasShiftedTraffic() = %t, expected %t", actual, testCase.expected)
			}
			stops.IsStrict = true
			actual = stops.hasShiftedTraffic(instances, model.TimeRange{End: 10 * minute}, minute)
			if expected := testCase.expected && testCase.endTime < longSilenceNanos; actual != expected {
				t.Errorf("hasShiftedTraffic() = %t with IsStrict, expected %t", actual, expected)
			}
		})
	}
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
			return []coverage.Coverage{{
				Service: "tax", Signal: model.Traces, Status: coverage.StatusSilent, OmittedCount: omittedCount,
				CoveredThrough: stopTime, DeliveredThrough: stopTime, LastSilentTime: stopTime, SilentCount: 1,
				CoveredWithoutSilent: window.End, DeliveredWithoutSilent: window.End,
				Silent: []coverage.SourceProgress{{Source: "tax-3", Host: "tax-3", Watermark: stopTime}},
			}}, nil
		}
		request := fleet.newRequest("tax")
		request.Baseline = report.NewWindow(model.TimeRange{Start: fleet.getOnset() - 3*minute, End: fleet.getOnset()})
		result, err := engine.Analyze(t.Context(), fleet.getSnapshot(), request)
		if err != nil || len(result.Causes) == 0 || result.Causes[0].Service != "tax" {
			t.Errorf("omitted_count=%d has result=%+v and error=%v, expected a cause in tax", omittedCount, result, err)
		}
	}
}

func TestStallDuringAScaleOutIsNoReplacement(t *testing.T) {
	for expected, isStalled := range map[string]bool{report.VerdictNoAnomaly: false, report.VerdictInconclusive: true} {
		fleet := testFleet{window: 6 * time.Minute, instrumentation: serverSpans, signals: []model.Signal{model.Traces}}
		fleet.applyFault = func(request *testRequest, random *rand.Rand) {
			if request.service == "tax" && isStalled {
				request.host = fmt.Sprint("tax-", random.IntN(hostsPerService+1))
			}
			if request.service == "tax" && !isStalled && request.host < "tax-2" {
				request.host += "-new"
			}
		}
		fleet.generateRows()
		fleet.rows[model.Traces] = slices.DeleteFunc(fleet.rows[model.Traces], func(row blocktest.Row) bool {
			isOldHost := row["host"] == "tax-0" || row["host"] == "tax-1"
			return row["service"] != "tax" || isOldHost && row["time"].(int64) >= fleet.getOnset()
		})
		engine := fleet.newEngine(math.MaxInt32)
		engine.GetCoverage = func(context.Context, catalog.Snapshot, []string, model.TimeRange) ([]coverage.Coverage, error) {
			entry := coverage.Coverage{Service: "tax", Signal: model.Traces, Complete: true}
			entry.ReplacedTimes = model.TimeRange{Start: fleet.getOnset() - second, End: fleet.getOnset()}
			return []coverage.Coverage{entry}, nil
		}
		result, err := engine.Analyze(t.Context(), fleet.getSnapshot(), fleet.newRequest("tax"))
		if err != nil || result.Verdict != expected {
			t.Errorf("is_stalled=%t has result=%+v and error=%v, expected verdict=%s", isStalled, result, err, expected)
		}
	}
}

// Each instance has only the cells up to its end, so a read of the later cells of all instances for each stop panics.
func TestStallCheckAddsABoundedNumberOfCellsForEachInstance(t *testing.T) {
	const instanceCount, cellCount, maxCellsPerInstance = 2000, 150, 64
	instances := make([]summary.Instance, instanceCount)
	for index := range instances {
		firstCell := index * (cellCount - 10) / instanceCount
		instances[index] = summary.Instance{
			Host: fmt.Sprint(index), Cells: make([]summary.InstanceCell, firstCell+10), FirstCell: firstCell, EndCell: firstCell + 10,
		}
		for cell := firstCell; cell < firstCell+10; cell++ {
			instances[index].Cells[cell].RequestCount = 5
		}
	}
	times := model.TimeRange{End: cellCount * summary.BucketNanos}
	stops := instanceStops{
		Times: model.TimeRange{Start: times.End / 5, End: times.End * 4 / 5}, EndTime: times.End,
		HasUnlistedHosts: true, HasSuccessors: true,
	}
	changes, _ := stops.listRateChanges(instances, times, summary.BucketNanos)
	if len(changes) == 0 || stops.addedCellCount == 0 || stops.addedCellCount > maxCellsPerInstance*instanceCount {
		t.Errorf("change_count=%d added_cell_count=%d, expected some changes and at most %d cells",
			len(changes), stops.addedCellCount, maxCellsPerInstance*instanceCount)
	}
}
