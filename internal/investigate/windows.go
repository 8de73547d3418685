package investigate

import (
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// Durations in nanoseconds.
const (
	second = int64(time.Second)
	minute = 60 * second
	hour   = 60 * minute
	day    = 24 * hour
)

const (
	defaultCurrentNanos  = 5 * minute
	defaultBaselineNanos = 20 * minute
	// exportDelayNanos is the time for which SDKs batch their records.
	exportDelayNanos = 5 * second
	// maxWindowNanos bounds the rollups that one investigation reads. Only the end of a longer window is compared.
	maxWindowNanos = 7 * day
)

// windowPair is the windows of a request.
type windowPair struct {
	current  model.TimeRange
	baseline model.TimeRange // Empty if the request names none.
	// searchEnd, if later than current, is the end of the cells.
	searchEnd int64
	// retainedFrom, if not zero, bounds the cells before current. See excludeExpiredTimes.
	retainedFrom int64
	// hiddenSignals have expired in baseline, and are left out of both windows.
	hiddenSignals signalSet
	// explainedTimes are those of wide faults that have ended. They apply only without a baseline.
	explainedTimes []model.TimeRange
}

// getDefaultEnd returns the end of the current window of a request that names none.
func getDefaultEnd(sealedAt int64) int64 {
	return model.FloorTime(sealedAt-exportDelayNanos, summary.BucketNanos)
}

// resolveWindows returns the windows of a valid request, and a sentence for each that it shortened.
func resolveWindows(request Request, defaultCurrent model.TimeRange) (windows windowPair, notes []string, _ error) {
	windows.current = defaultCurrent
	if !request.Current.IsZero() {
		windows.current = report.GetTimes(request.Current)
	}
	if offset, _ := parseDuration("", request.BaselineOffset); offset > 0 {
		if int64(offset) >= windows.current.Start {
			return windows, nil, model.Errorf(model.CodeInvalidArgument,
				"baseline_offset=%q moves the baseline before 1970",
				request.BaselineOffset)
		}
		windows.baseline = model.TimeRange{
			Start: windows.current.Start - int64(offset), End: windows.current.End - int64(offset),
		}
	} else if !request.Baseline.IsZero() {
		windows.baseline = report.GetTimes(request.Baseline)
	}
	for index, times := range [...]*model.TimeRange{&windows.baseline, &windows.current} {
		if times.End-times.Start > maxWindowNanos {
			times.Start = times.End - maxWindowNanos
			name := [...]string{"baseline", "current"}[index]
			notes = append(notes, "Only the last 7 days of the "+name+" window were compared.")
		}
	}
	if windows.baseline.Overlaps(windows.current) && windows.baseline.Start < windows.current.Start {
		windows.baseline.End = windows.current.Start
		notes = append(notes, "The baseline was ended where the current window starts.")
	}
	return windows, notes, nil
}

// extendToMinute starts a long current window at a whole minute, which replaces up to five cells by one.
func (w windowPair) extendToMinute() windowPair {
	extendedRange := model.TimeRange{Start: model.FloorTime(w.current.Start, minute), End: w.current.End}
	if w.current.End-w.current.Start > 3*minute && !w.baseline.Overlaps(extendedRange) {
		w.current = extendedRange
	}
	return w
}

// cellLayout is a changepoint.Timeline in the form of grids.
type cellLayout struct {
	Grids        summary.Grids `cbor:"1,keyasint"`
	CurrentStart int           `cbor:"2,keyasint"`
	IsOpen       bool          `cbor:"3,keyasint"`
	// HiddenSignals are not read, and have no record in any cell.
	HiddenSignals signalSet `cbor:"4,keyasint,omitzero"`
	// MaskedTimes ascend. See changepoint.Timeline.MaskedCells.
	MaskedTimes []model.TimeRange `cbor:"5,keyasint,omitempty"`
}

func (l cellLayout) buildTimeline() *changepoint.Timeline {
	timeline := &changepoint.Timeline{
		Cells: make([]model.TimeRange, l.Grids.CountCells()), CurrentStart: l.CurrentStart, IsOpen: l.IsOpen,
	}
	for cell := range timeline.Cells {
		timeline.Cells[cell] = l.Grids.GetCellTimes(cell)
	}
	for _, times := range l.MaskedTimes {
		timeline.MaskTimes(times)
	}
	return timeline
}

// divideCells returns l with shorter cells in times, which are whole cells before the current window of an open layout.
func (l cellLayout) divideCells(times model.TimeRange) cellLayout {
	var grids summary.Grids
	appendPart := func(part model.TimeRange, grid summary.Grid) {
		if part = part.Intersect(grid.GetTimes()); !part.IsEmpty() {
			grids = append(grids, summary.NewGrid(part, grid.StepNanos))
		}
	}
	for _, grid := range l.Grids {
		appendPart(model.TimeRange{Start: summary.ValidTimes.Start, End: times.Start}, grid)
	}
	grids = append(grids, zoomPrecision.divideWindow(times)...)
	for _, grid := range l.Grids {
		appendPart(model.TimeRange{Start: times.End, End: summary.ValidTimes.End}, grid)
	}
	l.Grids, l.CurrentStart = grids, l.CurrentStart+grids.CountCells()-l.Grids.CountCells()
	return l
}

// getBounds returns the time from the earliest cell to the end of the latest.
func (l cellLayout) getBounds() (bounds model.TimeRange) {
	for _, grid := range l.Grids {
		bounds = bounds.Union(grid.GetTimes())
	}
	return bounds
}

// getWindows returns the times of the cells of each window.
func (l cellLayout) getWindows() (windows windowPair) {
	getTimes := func(first, end int) model.TimeRange {
		return model.TimeRange{Start: l.Grids.GetCellTimes(first).Start, End: l.Grids.GetCellTimes(end - 1).End}
	}
	if windows.current = getTimes(l.CurrentStart, l.Grids.CountCells()); !l.IsOpen && l.CurrentStart > 0 {
		windows.baseline = getTimes(0, l.CurrentStart)
	}
	return windows
}

// resolution is a cell length, and the age before which the cells of an open timeline are no longer than that.
type resolution struct{ stepNanos, ageNanos int64 }

// precision is the cells with which a step reads rollups. Their number grows with the logarithm of the time covered.
type precision struct {
	cellsPerWindow int64
	lookback       []resolution
	// omitsEdges drops the partial minutes of a long baseline, each of which costs up to five cells.
	omitsEdges bool
}

var (
	healthPrecision = precision{12, []resolution{
		{10 * second, 30 * second}, {minute, 8 * minute}, {5 * minute, 25 * minute}, {hour, 3 * hour},
		{6 * hour, 38 * hour}, // Two cells precede that of an onset 26 hours ago.
	}, true}
	detailPrecision = precision{100, []resolution{
		{10 * second, 10 * minute}, {minute, 30 * minute}, {5 * minute, recurrenceLookbackNanos},
	}, false}
	earlierDayPrecision = precision{20, []resolution{{5 * minute, recurrenceLookbackNanos}, {hour, 6 * hour}}, false}
	weekResolution      = resolution{day, 8 * day}
	// weekPrecision extends healthPrecision for an investigation of one service.
	weekPrecision = precision{12, append(slices.Clip(healthPrecision.lookback), weekResolution), true}
)

// extendTo returns p with a lookback of at least ageNanos.
func (p precision) extendTo(ageNanos int64) precision {
	for _, next := range [...]resolution{
		{hour, 26 * hour}, {6 * hour, 3 * day}, weekResolution,
	} {
		if age := p.lookback[len(p.lookback)-1].ageNanos; age < ageNanos && age < next.ageNanos {
			p.lookback = append(slices.Clip(p.lookback), next)
		}
	}
	return p
}

// layOutCells divides windows into cells. Their edges are rounded to 10 s.
func (p precision) layOutCells(windows windowPair) cellLayout {
	round := func(timeNanos int64) int64 {
		return model.FloorTime(timeNanos+summary.BucketNanos/2, summary.BucketNanos)
	}
	current := model.TimeRange{Start: model.FloorTime(windows.current.Start, summary.BucketNanos)}
	current.End = max(round(windows.current.End), current.Start+summary.BucketNanos, windows.searchEnd)
	layout := cellLayout{IsOpen: windows.baseline.IsEmpty(), HiddenSignals: windows.hiddenSignals}
	if layout.IsOpen {
		layout.Grids = removeExpiredCells(p.layOutLookback(current), windows.retainedFrom)
		layout.MaskedTimes = windows.explainedTimes
	} else {
		baseline := model.TimeRange{
			Start: round(windows.baseline.Start), End: model.FloorTime(windows.baseline.End, summary.BucketNanos),
		}
		if p.omitsEdges && min(baseline.End-baseline.Start, current.End-current.Start) >= defaultCurrentNanos {
			baseline.Start = model.FloorTime(baseline.Start+minute-1, minute)
			baseline.End = model.FloorTime(baseline.End, minute)
		}
		layout.Grids = p.divideWindow(baseline)
	}
	layout.CurrentStart = layout.Grids.CountCells()
	layout.Grids = append(layout.Grids, divideRange(current, min(p.selectLevel(current), maxCurrentLevel))...)
	return layout
}

var cellSteps = []int64{10 * second, minute, 5 * minute, hour, 6 * hour, day}

// maxCurrentLevel selects cells of 5 minutes from cellSteps. Longer ones would dilute an outage in a long current
// window.
const maxCurrentLevel = 2

// divideWindow covers times with about cellsPerWindow cells at most, and with shorter ones at its edges.
func (p precision) divideWindow(times model.TimeRange) summary.Grids {
	return divideRange(times, p.selectLevel(times))
}

func (p precision) selectLevel(times model.TimeRange) (level int) {
	for level < len(cellSteps)-1 &&
		times.End-times.Start > max(p.cellsPerWindow*cellSteps[level], 3*cellSteps[level+1]) {
		level++
	}
	return level
}

func divideRange(times model.TimeRange, level int) summary.Grids {
	if times.IsEmpty() {
		return nil
	}
	step := cellSteps[level]
	interior := model.TimeRange{Start: model.FloorTime(times.Start+step-1, step), End: model.FloorTime(times.End, step)}
	if interior.IsEmpty() {
		return divideRange(times, level-1)
	}
	return slices.Concat(divideRange(model.TimeRange{Start: times.Start, End: interior.Start}, level-1),
		summary.Grids{summary.NewGrid(interior, step)},
		divideRange(model.TimeRange{Start: interior.End, End: times.End}, level-1))
}

// layOutLookback returns the cells before current, which grow with their age.
func (p precision) layOutLookback(current model.TimeRange) (grids summary.Grids) {
	end, reference := current.Start, min(current.End, current.Start+defaultCurrentNanos)
	for index, rung := range p.lookback {
		alignment := p.lookback[min(index+1, len(p.lookback)-1)].stepNanos
		start := model.FloorTime(min(end, reference-rung.ageNanos), alignment)
		if start < end {
			grids, end = append(grids, summary.NewGrid(model.TimeRange{Start: start, End: end}, rung.stepNanos)), start
		}
	}
	slices.Reverse(grids)
	return grids
}

// roundPastEnd rounds endNanos up to a minute or half of one, if the records until then have usually arrived.
func roundPastEnd(endNanos, sealedAt int64) int64 {
	const usualDelayNanos = 4 * exportDelayNanos
	for _, stepNanos := range [...]int64{minute, minute / 2} {
		if roundedEnd := ceilTime(endNanos, stepNanos); roundedEnd <= sealedAt-usualDelayNanos {
			return roundedEnd
		}
	}
	return endNanos
}

func ceilTime(timeNanos, stepNanos int64) int64 { return -model.FloorTime(-timeNanos, stepNanos) }
