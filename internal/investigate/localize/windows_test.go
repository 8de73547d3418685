package localize

import (
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/model"
)

const minute = int64(time.Minute)

// newWindowScope returns a scope with cells of 10 s, and a symptom that lasts from onsetNanos to the end of current.
func newWindowScope(baseline, current model.TimeRange, onsetNanos int64) (*Scope, *detect.Symptom) {
	timeline := &changepoint.Timeline{}
	for _, times := range [...]model.TimeRange{baseline, current} {
		timeline.CurrentStart = len(timeline.Cells)
		for start := times.Start; start < times.End; start += minute / 6 {
			timeline.Cells = append(timeline.Cells, model.TimeRange{Start: start, End: start + minute/6})
		}
	}
	cells := timeline.GetCurrent()
	cells.First = timeline.FindCell(cells, onsetNanos)
	scope := &Scope{Timeline: timeline, Services: map[string]*detect.Findings{"": {}}}
	return scope, &detect.Symptom{Shift: changepoint.Shift{
		Cells: cells, BaselineCells: changepoint.Interval{End: timeline.CurrentStart},
		Z: 20, IsOngoing: true, HasOnset: onsetNanos > current.Start,
	}}
}

func TestSelectWindowsStaysInsideOverlappingRequestsAndRepeats(t *testing.T) {
	const maxDistinctCount = 4
	for _, rate := range []float64{0, 1, 10, 1000} {
		distinct := map[model.TimeRange]bool{}
		for start := 100 * minute; start < 110*minute; start += minute / 6 {
			baseline := model.TimeRange{Start: start, End: start + 6*minute}
			current := model.TimeRange{Start: start + 1000*minute, End: 1116 * minute}
			scope, symptom := newWindowScope(baseline, current, 0)
			windows := scope.SelectWindows(symptom, rate, 4000)
			if windows.Baseline.IsEmpty() || windows.Baseline.Intersect(baseline) != windows.Baseline ||
				windows.Current.IsEmpty() || windows.Current.Intersect(current) != windows.Current {
				t.Fatalf("rate=%v: windows=%v, expected inside %v and %v", rate, windows, baseline, current)
			}
			distinct[windows.Baseline] = true
		}
		if rate == 1000 && len(distinct) > maxDistinctCount {
			t.Errorf("60 requests read %d baselines, expected at most %d", len(distinct), maxDistinctCount)
		}
	}
}

func TestSelectSampleWindows(t *testing.T) {
	toTimes := func(start, end int64) model.TimeRange {
		return model.TimeRange{Start: start * minute, End: end * minute}
	}
	for _, testCase := range []struct {
		name                          string
		onsetMinute                   int64
		beforeOnset, expectedBaseline model.TimeRange
	}{
		{"onset inside the current window", 1005, model.TimeRange{}, toTimes(1003, 1004)},
		{"onset too near its start", 1001, model.TimeRange{}, toTimes(104, 105)},
		{"known onset before it", 990, toTimes(970, 990), toTimes(988, 989)},
		{"unknown onset", 990, model.TimeRange{}, toTimes(104, 105)},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			scope, symptom := newWindowScope(toTimes(100, 110), toTimes(1000, 1010), testCase.onsetMinute*minute)
			symptom.BeforeOnset = testCase.beforeOnset
			if actual := scope.SelectSampleWindows(symptom, 1000, 4000).Baseline; actual != testCase.expectedBaseline {
				t.Errorf("baseline=%v, expected %v", actual, testCase.expectedBaseline)
			}
		})
	}
}

func TestSelectSampleWindowsEndsTheBaselineBeforeARollout(t *testing.T) {
	for _, isOpen := range []bool{false, true} {
		baseline := model.TimeRange{Start: 100 * minute, End: 110 * minute}
		scope, symptom := newWindowScope(baseline, model.TimeRange{Start: baseline.End, End: 115 * minute}, 0)
		rollout := detect.Rollout{Times: model.TimeRange{Start: baseline.End - minute/2}, HasOnset: true}
		scope.Timeline.IsOpen, scope.Services["cart"] = isOpen, &detect.Findings{Rollouts: []detect.Rollout{rollout}}
		actual := scope.SelectSampleWindows(symptom, 1000, 4000, "cart").Baseline
		if actual.IsEmpty() || actual.End > rollout.Times.Start {
			t.Errorf("is_open=%t: baseline=%v, expected an end before %d", isOpen, actual, rollout.Times.Start)
		}
	}
}
