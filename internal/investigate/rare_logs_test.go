package investigate

import (
	"math"
	"slices"
	"testing"

	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/model"
)

func TestAGapInTheHistoryMakesNoSteadyMessageRare(t *testing.T) {
	const newBody = "upstream is unreachable"
	history := model.TimeRange{Start: testStart, End: testStart + 27*minute}
	near := model.TimeRange{Start: history.End, End: history.End + 4*minute}
	for name, testCase := range map[string]struct {
		gap            model.TimeRange
		expectedBodies []string
	}{
		"no gap":     {model.TimeRange{}, []string{newBody}},
		"first":      {model.TimeRange{Start: history.Start, End: history.End - 2*minute}, []string{newBody}},
		"middle":     {model.TimeRange{Start: history.Start + minute, End: history.End - minute}, []string{newBody}},
		"last":       {model.TimeRange{Start: history.Start + 2*minute, End: history.End}, []string{newBody}},
		"no history": {history, []string{"cache is warm", newBody}},
	} {
		fleet := testFleet{instrumentation: peerNames, window: testWindow, signals: []model.Signal{model.Traces}}
		fleet.generateRows()
		addLine := func(timeNanos int64, body string) {
			fleet.addRow(model.Logs, fleet.describeHost("tax", 0, timeNanos), timeNanos, blocktest.Row{"body": body})
		}
		for timeNanos := history.Start; timeNanos < near.End; timeNanos += second {
			if timeNanos < testCase.gap.Start || timeNanos >= testCase.gap.End {
				addLine(timeNanos, "cache is warm")
			}
		}
		addLine(near.Start+minute, newBody)
		r := reader{fleet.newEngine(math.MaxInt32), fleet.getSnapshot()}
		messages, err := r.findRareMessages(t.Context(), "tax", nil, history, near)
		var bodies []string
		for _, message := range messages {
			bodies = append(bodies, message.Text)
		}
		if err != nil || !slices.Equal(bodies, testCase.expectedBodies) {
			t.Errorf("case=%q has bodies=%q and err=%v, expected %q", name, bodies, err, testCase.expectedBodies)
		}
	}
}
