package investigate

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/rollup"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// Signals expire at different ages, and one part at a time. A timeline across such a boundary would show traffic that
// starts or stops. So each signal is either retained throughout the timeline, or has no record on it.

// expiry is what retention has changed about the windows of a request.
type expiry struct {
	// omission names the expired signals, if a window has any.
	omission string
	// hasNoWindow means that too little of the current window has a constant set of signals.
	hasNoWindow bool
	// baselineSignals are those whose expiry has discarded a given baseline that still has another signal.
	baselineSignals signalSet
}

// signalSet is indexed by model.Signal.
type signalSet [model.SignalCount]bool

// restrictRequest removes the tables of the signals of s from request, which then needs none of their expired cells.
func (s signalSet) restrictRequest(request *rollup.Request) {
	for _, signal := range model.Signals {
		if s[signal] {
			request.Tables &^= summary.GetSignalTables(signal) &^ summary.Activity
		} else if s != (signalSet{}) {
			request.Signals = append(request.Signals, signal)
		}
	}
}

// hideRecords returns rollups, a result of restrictRequest, with empty cells for the signals of s.
func (s signalSet) hideRecords(rollups *summary.Summary) *summary.Summary {
	if s == (signalSet{}) {
		return rollups
	}
	rollups = new(*rollups)
	rollups.Activity = slices.Clone(rollups.Activity)
	if cellCount := len(rollups.Activity); s[model.Traces] {
		rollups.Requests, rollups.Calls = make([]summary.SpanCell, cellCount), make([]summary.SpanCell, cellCount)
	}
	for index := range rollups.Activity {
		cell := &rollups.Activity[index]
		if s[model.Traces] {
			cell.SpanCount, cell.ErrorStatusCount = 0, 0
		}
		if s[model.Logs] {
			cell.LogCount, cell.WarningLogCount, cell.ErrorLogCount = 0, 0, 0
		}
		if s[model.Metrics] {
			cell.PointCount = 0
		}
	}
	return rollups
}

// excludeExpiredTimes returns the part of windows that can be examined.
func (r reader) excludeExpiredTimes(ctx context.Context, windows windowPair) (_ windowPair, found expiry, _ error) {
	bounds := windows.current.Union(windows.baseline)
	var expiredSignals []string
	var baselineLimit int64
	for _, signal := range model.Signals {
		retainedFrom := r.snapshot.RetainedFrom[signal]
		if retainedFrom > getHistoryLimit(windows.current.Start) || retainedFrom > bounds.Start {
			expiredSignals = append(expiredSignals, r.snapshot.FormatExpiredRange(signal))
		}
		if retainedFrom > bounds.Start {
			times := model.TimeRange{Start: max(bounds.Start-weekResolution.ageNanos-day, 0), End: bounds.End + hour}
			request := query.Request{Signal: signal, Fields: []string{"service"}, Order: query.OrderDescending, Limit: 1}
			if rows, err := r.queryRows(ctx, request, times); err != nil {
				return windows, found, err
			} else if len(rows) == 0 {
				continue
			}
		}
		if windows.retainedFrom = max(windows.retainedFrom, retainedFrom); !windows.hiddenSignals[signal] {
			baselineLimit = max(baselineLimit, retainedFrom)
		}
	}
	if len(expiredSignals) == 0 {
		return windows, found, nil
	}
	found.omission = "The " + strings.Join(expiredSignals, " and the ") + " have expired"
	if windows.hiddenSignals != (signalSet{}) {
		found.omission += ", so only the other signals were compared"
	}
	if !windows.baseline.IsEmpty() && windows.baseline.Start < baselineLimit {
		windows.baseline.Start = ceilTime(baselineLimit, minute)
		if windows.baseline.End-windows.baseline.Start >= minute {
			found.omission += ", so the baseline was shortened"
		} else {
			for _, signal := range model.Signals {
				found.baselineSignals[signal] = ceilTime(r.snapshot.RetainedFrom[signal], minute) > windows.baseline.End-minute
			}
			if !slices.Contains(found.baselineSignals[:], false) {
				found.baselineSignals = signalSet{}
			}
			windows.baseline, found.omission = model.TimeRange{}, found.omission+", so the baseline was not used"
		}
	}
	if windows.retainedFrom > getHistoryLimit(windows.current.Start) {
		start := ceilTime(windows.retainedFrom, minute)
		length := windows.current.End - start
		if found.hasNoWindow = length < 2*minute; !found.hasNoWindow {
			windows.current.Start = max(windows.current.Start, start+model.FloorTime(min(max(length/8, minute), defaultBaselineNanos), minute))
			found.omission += fmt.Sprintf(", and only the time from %s was examined", model.Time(windows.current.Start))
		}
	}
	found.omission += "."
	return windows, found, nil
}

// describeExpiry returns a sentence for each signal that has expired at startNanos.
func (r reader) describeExpiry(startNanos int64) string {
	var sentences []string
	for _, signal := range model.Signals {
		if r.snapshot.HasExpired(signal, startNanos) {
			sentences = append(sentences, r.snapshot.DescribeExpiry(signal, startNanos))
		}
	}
	return strings.Join(sentences, " ")
}

// getHistoryLimit returns the latest windowPair.retainedFrom that leaves a cell before a window that starts at startNanos.
func getHistoryLimit(startNanos int64) int64 { return model.FloorTime(startNanos, minute) - minute }

// noteExpiredHistory states that the usual levels rest on less than a day.
func (a *screenStage) noteExpiredHistory() {
	if a.expiry.omission != "" || !a.windows.baseline.IsEmpty() || a.windows.retainedFrom <= a.windows.current.Start-day {
		return
	}
	if signal := slices.Index(a.snapshot.RetainedFrom[:], a.windows.retainedFrom); a.windows.retainedFrom > 0 {
		a.notes = append(a.notes,
			"The "+a.snapshot.FormatExpiredRange(model.Signal(signal))+" have expired, so no earlier time was compared.")
	}
}

// buildExpiredResult returns the result of a request with expiry.hasNoWindow.
func (a *screenStage) buildExpiredResult() (*report.Result, error) {
	current := a.windows.current
	return (&report.Analysis{
		SnapshotID: a.snapshot.ID, Scope: &localize.Scope{Root: a.request.Service}, Expiry: a.expiry.omission,
		Current: current, Baseline: model.TimeRange{Start: current.Start - defaultBaselineNanos, End: current.Start},
	}).BuildResult()
}

// removeExpiredCells returns the cells of ascending grids that start at retainedFrom or later.
func removeExpiredCells(grids summary.Grids, retainedFrom int64) summary.Grids {
	for len(grids) > 0 && retainedFrom > 0 && grids[0].StartNanos < retainedFrom {
		times := grids[0].GetTimes()
		if times.Start = ceilTime(retainedFrom, grids[0].StepNanos); times.IsEmpty() {
			grids = grids[1:]
		} else {
			grids[0] = summary.NewGrid(times, grids[0].StepNanos)
		}
	}
	return grids
}
