package investigate

import (
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

func TestAnalyzeComparesABriefChangeWithTheTimeAroundAShortBaseline(t *testing.T) {
	const period, jobStart = 100 * time.Second, 10 * time.Second
	for _, testCase := range []struct {
		name          string
		period        time.Duration
		lastRunLength time.Duration
		isError       bool
		expected      string
	}{
		{"periodic job", period, 30 * time.Second, false, ""},
		{"first occurrence", time.Hour, 30 * time.Second, false, "tax service map[]"},
		{"run that does not end", period, time.Minute, false, "tax service map[]"},
		{"periodic failures", period, 30 * time.Second, true, "tax service map[]"},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			t.Parallel()
			fleet := testFleet{instrumentation: peerNames, window: 4 * time.Minute, applyJob: func(request *testRequest, sinceOnset time.Duration) {
				length := 30 * time.Second
				if sinceOnset >= 0 {
					length = testCase.lastRunLength
				}
				if request.service == "tax" && (sinceOnset-jobStart+10*testCase.period)%testCase.period < length {
					request.addedMillis, request.isError = 120, testCase.isError
				}
			}}
			request := fleet.newRequest("storefront")
			request.Baseline.Start, request.Current.End = request.Baseline.End-model.Time(50*second), request.Current.Start+model.Time(minute)
			result := fleet.analyze(t, request)
			checkCauses(t, result, testCase.expected)
			isRuledOut := slices.ContainsFunc(result.RuledOut, func(entry RuledOut) bool { return entry.Service == "tax" })
			if isRuledOut != (testCase.expected == "") {
				t.Errorf("ruled_out=%v, expected tax only without a cause", result.RuledOut)
			}
		})
	}
}

func TestExtendBaselineStaysAwayFromTheCurrentWindow(t *testing.T) {
	getRange := func(startMinute, endMinute int64) model.TimeRange {
		return model.TimeRange{Start: startMinute * minute, End: endMinute * minute}
	}
	for _, testCase := range []struct {
		name              string
		current, expected model.TimeRange
	}{
		{"adjacent", getRange(101, 102), getRange(95, 101)},
		{"short gap", getRange(117, 118), getRange(95, 103)},
		{"long gap", getRange(1000, 1001), getRange(95, 106)},
		{"current before the baseline", getRange(99, 100), getRange(100, 106)},
	} {
		if actual := (windows{getRange(100, 101), testCase.current}).extendBaseline().Baseline; actual != testCase.expected {
			t.Errorf("%s: baseline=%v, expected %v", testCase.name, actual, testCase.expected)
		}
	}
}
