package metrics

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/semconv"
)

const (
	// exhaustedShare is the share of its limit from which a resource is a symptom even if nothing is degraded yet.
	exhaustedShare = 0.88
	// contendedShare is the share from which a resource explains degradation.
	contendedShare = 0.7
	// minProjectedShare is the share from which continued growth counts as reaching the limit.
	minProjectedShare = 0.4
)

// load is the use of one resource.
type load struct {
	values  changepoint.Series // In the unit of the metric.
	measure detect.Measure
	shares  changepoint.Series // Of the limit, or nil if that is unknown.
	limit   float64            // In the unit of the metric.
	// isOfBusiestInstance is detect.Symptom.IsOfBusiestInstance.
	isOfBusiestInstance bool
}

// instanceSelection says which instance the level of a load is that of.
type instanceSelection uint8

const (
	averageInstance instanceSelection = iota
	extremePoint                      // The worst point of a gauge in each cell. For a counter, averageInstance.
	busiestInstance                   // See buildRecentExtremes.
)

func (d *detector) measureLoad(f *family, selection instanceSelection) load {
	result := load{isOfBusiestInstance: selection == busiestInstance}
	switch {
	case selection == busiestInstance:
		result.values, result.measure = d.buildRecentExtremes(f, f.Measure == semconv.MeasureFree || f.IsUnused)
	case selection == averageInstance || f.Instrument != semconv.Gauge:
		result.values, result.measure = d.buildMeans(f)
	case f.Measure == semconv.MeasureFree || f.IsUnused:
		result.values, result.measure = d.buildMinima(f), detect.MeasureMin
	default:
		result.values, result.measure = d.buildMaxima(f), detect.MeasureMax
	}
	isFree := f.Measure == semconv.MeasureFree
	switch {
	case f.Measure == semconv.MeasureUtilization && (!f.IsUnused || f.Resource == semconv.ResourceCPU):
		const maxFraction = 8 // A process can report its CPU use as a number of cores.
		result.limit, isFree = 1/guessShareScale(findMaxLevel(result.values), maxFraction), f.IsUnused
		if f.Scale != 0 {
			result.limit = 1 / f.Scale
		}
	// Idle connections and threads are not all that remain, because a pool creates them on demand.
	case f.Measure == semconv.MeasureUsage && !f.IsUnused, isFree && !isPool(f):
		result.limit = d.getLimit(f)
	}
	if stated, scale := d.findLimitFamily(f); stated != nil && result.limit > 0 && f.Measure == semconv.MeasureUsage {
		uses := result.values
		if selection == busiestInstance {
			uses = d.buildSeries(func(cell int) (sum, weight float64) { return f.cells[cell].GetMax(), uses[cell].Weight })
		}
		if result.shares = d.buildLimitShares(uses, d.buildLimits(stated, scale), result.limit); selection == busiestInstance {
			result.shares = d.buildRecentMaxima(result.shares) // Each use counts against the limit of its own cell.
		}
	} else if result.limit > 0 {
		result.shares = d.mapLevels(result.values, func(level float64) float64 {
			if isFree {
				return 1 - level/result.limit
			}
			return level / result.limit
		})
	}
	return result
}

func isPool(f *family) bool {
	return f.Resource == semconv.ResourceConnections || f.Resource == semconv.ResourceThreads
}

func (d *detector) getLimit(f *family) float64 {
	if !f.hasFoundLimit {
		f.limit, f.hasFoundLimit = d.findLimit(f), true
	}
	return f.limit
}

// findLimit returns the limit of the resource that f measures at its last point, in the unit of f, or 0. If the instances have
// different limits, it returns the one that gives the lowest share. See PairLimits.
func (d *detector) findLimit(f *family) (limit float64) {
	if stated, scale := d.findLimitFamily(f); stated != nil && f.Measure == semconv.MeasureFree {
		return scale * d.buildMinima(stated).Sum(d.timeline.GetCurrent()).GetLevel()
	} else if stated != nil {
		lastCell := len(f.cells) - 1
		for lastCell > 0 && f.cells[lastCell].Count == 0 {
			lastCell--
		}
		return d.buildLimits(stated, scale)[lastCell].Sum
	}
	for _, other := range d.families {
		switch scale := getRelativeScale(f, other); {
		case scale == 0 || f.Measure != semconv.MeasureUsage || f.Instrument != semconv.Gauge || isPool(f):
		// The free part of a runtime's heap is not a limit, because the heap grows.
		case other.Measure == semconv.MeasureFree && (f.Pool == "" || f.IsHost || f.Resource == semconv.ResourceDisk),
			other.IsUnused && other.name == f.name && f.Resource == semconv.ResourceDisk:
			usedSeries, free := d.buildMaxima(f), d.buildMaxima(other)
			limit = max(limit, findMaxLevel(d.buildSeries(func(cell int) (sum, weight float64) {
				// A container without a limit reports that nothing is available.
				return usedSeries[cell].Sum + float64(scale*free[cell].Sum), min(usedSeries[cell].Weight, free[cell].Sum)
			})))
		}
	}
	return limit
}

// getShareTest returns the test of the share of its limit that the resource of f uses.
func getShareTest(f *family) changepoint.Test {
	if f.Resource == semconv.ResourceCPU || isPool(f) {
		return changepoint.Test{MinDifference: 0.25}
	}
	return changepoint.Test{MinDifference: 0.08}
}

// getWaitTest returns the test of a metric with semconv.MeasureSaturation. The level of a counter of time or of
// throttled periods is a share of the time, as is that of a CPU gauge; that of another gauge is a number of waiters.
func getWaitTest(f *family) changepoint.Test {
	const minTimeShare, periodsPerSecond, minWaitSeconds = 0.25, 10, 0.02
	test := changepoint.Test{MinRatio: 3, MinDifference: minTimeShare}
	switch {
	case f.Instrument == semconv.Distribution && f.IsTime:
		test.MinDifference = minWaitSeconds / f.Scale
	case f.Instrument == semconv.Distribution:
		test.MinRatio, test.MinDifference = 10, 1000*minWaitSeconds
	case f.IsTime:
		test.MinDifference /= f.Scale
	case f.Resource == semconv.ResourceCPU && f.Instrument == semconv.Counter:
		test.MinDifference *= periodsPerSecond
	case f.Resource != semconv.ResourceCPU && f.Instrument == semconv.Gauge:
		test.MinDifference = 2
	}
	return test
}

// detectSaturation tests whether a resource has reached a known limit, or work has begun to wait for it.
func (d *detector) detectSaturation(f *family) {
	if f.Measure == semconv.MeasureLimit || f.Measure == semconv.MeasureOther {
		return
	}
	if f.Measure == semconv.MeasureUsage && d.getLimit(f) == 0 {
		d.detectUnreportedLimit(f, averageInstance)
		d.detectUnreportedLimit(f, busiestInstance)
		return
	}
	// One instance that is briefly busy, as each is when it starts, is not a symptom.
	selection, minShare := extremePoint, minProjectedShare
	if f.Resource == semconv.ResourceCPU || isPool(f) {
		selection, minShare = averageInstance, exhaustedShare
	}
	if d.staysBelowShare(f, minShare) {
		return
	}
	// One of several heaps is always about to be collected, so their maximum hardly rises when all stay full.
	if hasShift := d.detectExhaustion(f, selection); !hasShift && f.Resource == semconv.ResourceMemory && f.Pool != "" {
		d.detectFullHeaps(f)
	}
	if f.Instrument != semconv.Distribution {
		d.detectExhaustion(f, busiestInstance)
	}
}

// staysBelowShare reports whether f is a gauge whose points are all below share of its limit, as most are.
func (d *detector) staysBelowShare(f *family, share float64) bool {
	const truncationFactor = 1.001 // Of summary.FindMax.
	switch {
	case f.Instrument != semconv.Gauge:
		return false
	case f.Measure == semconv.MeasureUtilization && !f.IsUnused:
		return truncationFactor*summary.FindMax(f.cells)*cmp.Or(f.Scale, 1) < share
	default:
		return f.Measure == semconv.MeasureUsage && truncationFactor*summary.FindMax(f.cells) < share*d.getLimit(f)
	}
}

// detectFullHeaps tests the mean of the heaps. It must stay high, and not have risen because instances have stopped.
func (d *detector) detectFullHeaps(f *family) {
	const minPointShare = 0.9
	symptomCount := len(d.symptoms)
	if d.detectExhaustion(f, averageInstance); len(d.symptoms) == symptomCount {
		return
	}
	means, _ := d.buildMeans(f)
	measurePointRate := func(cells changepoint.Interval) float64 {
		return means.Sum(cells).Weight / d.timeline.GetDuration(cells).Seconds()
	}
	if symptom := &d.symptoms[symptomCount]; symptom.Current < exhaustedShare*symptom.Limit ||
		measurePointRate(symptom.Cells) < minPointShare*measurePointRate(symptom.BaselineCells) {
		d.symptoms = d.symptoms[:symptomCount]
	}
}

// detectExhaustion is detectSaturation for one selection. It reports whether that has a shift, up to its limit or not.
func (d *detector) detectExhaustion(f *family, selection instanceSelection) (hasShift bool) {
	current := d.measureLoad(f, selection)
	if f.Measure == semconv.MeasureSaturation {
		shift := d.scanLoad(f, &current, current.values, getWaitTest(f))
		if shift.IsSignificant() {
			d.addLoad(f, detect.Saturation, shift, &current)
		}
		return shift.IsSignificant()
	} else if findMaxLevel(current.shares) < minProjectedShare {
		return false
	}
	// Near the limit, the loss of half of the headroom matters.
	margin := getShareTest(f).MinDifference
	test := changepoint.Test{IsDecrease: true, MinRatio: 2, MinDifference: margin / 4, MaxDifference: margin}
	// A process that fills its memory is killed, however often that has happened.
	isFatal := f.Resource == semconv.ResourceMemory && f.Pool == "" &&
		findMaxLevel(current.shares[d.timeline.CurrentStart:]) >= 1-margin/2
	shift := d.scanLoad(f, &current, d.mapLevels(current.shares, func(share float64) float64 { return 1 - share }), test)
	if selection == extremePoint && shift.Effect > 0 && !d.hasRecentExtremeRisen(f, &shift, test.MinDifference) {
		return false
	}
	if isFatal && shift.CanBeChronic {
		shift.SetEvidence(detect.ClearEvidence)
	} else if shift.Effect >= 1 && shift.Evidence < detect.ClearEvidence && shift.MaxEvidence >= detect.ClearEvidence &&
		getFinalLevel(current.shares, shift.Cells) > findMaxLevel(current.shares[:shift.BaselineCells.End])+margin {
		shift.SetEvidence(detect.ClearEvidence) // Restarts vary the level widely, but not beyond its earlier range.
	}
	shift.Baseline, shift.Current = 1-shift.Baseline, 1-shift.Current
	if shift.IsSignificant() && d.projectShare(f, current.shares, &shift) >= exhaustedShare &&
		(isFatal || !d.isUsualMemory(f, current.shares, &shift)) {
		d.addLoad(f, detect.Saturation, shift, &current)
	}
	return shift.IsSignificant()
}

// hasRecentExtremeRisen reports whether the share of the busiest instance of the gauge f has risen by minDifference in
// shift. The extreme of a short cell also depends on which instances have a point in it.
func (d *detector) hasRecentExtremeRisen(f *family, shift *changepoint.Shift, minDifference float64) bool {
	if f.Instrument != semconv.Gauge {
		return true
	}
	shares := d.measureLoad(f, busiestInstance).shares
	baseline := shares.Sum(shift.BaselineCells)
	return baseline.Weight == 0 || shares.Sum(shift.Cells).GetLevel()-baseline.GetLevel() >= minDifference
}

// scanLoad returns the shift of series, which derives from current, if it is going on or has lasted.
func (d *detector) scanLoad(f *family, current *load, series changepoint.Series, test changepoint.Test) changepoint.Shift {
	if current.isOfBusiestInstance {
		test.BurstFactor = detect.WarmUpFactor
	}
	if shift := d.scan(f, series, test); d.timeline.IsLasting(&shift) {
		shift.CanBeBurst = false // A resource that is briefly busy is no reason for doubt.
		return shift
	}
	return changepoint.Shift{}
}

// isUsualMemory reports whether f is memory that grows back, after a restart or a collection, to a level that it has had.
func (d *detector) isUsualMemory(f *family, series changepoint.Series, shift *changepoint.Shift) bool {
	const tolerance = 1.02
	return f.Resource == semconv.ResourceMemory && d.timeline.IsOpen && shift.IsGradual &&
		findMaxLevel(series[shift.Cells.First:]) <= tolerance*findMaxLevel(series[:shift.OnsetCells.First])
}

// projectShare returns the final share of shift. For memory or disk space that is still growing at its end, it returns
// the share after the same time again, or after minHorizon.
// A runtime's heap is excluded, because it grows until each collection.
func (d *detector) projectShare(f *family, shares changepoint.Series, shift *changepoint.Shift) float64 {
	const minHorizon = 2 * time.Minute
	final := getFinalLevel(shares, shift.Cells)
	const minDiskShare = 0.8 // Below it, the download of an image or a compaction looks like a leak.
	canLeak := f.Resource == semconv.ResourceDisk && final >= minDiskShare ||
		f.Resource == semconv.ResourceDescriptors ||
		f.Resource == semconv.ResourceMemory && f.Pool == ""
	if growth := final - shift.Baseline; canLeak && isGrowing(shares, shift) {
		return final + float64(growth*max(1, minHorizon.Seconds()/d.timeline.GetDuration(shift.Cells).Seconds()))
	}
	return final
}

// isGrowing reports whether series still rises at the end of shift, unlike after a step.
func isGrowing(series changepoint.Series, shift *changepoint.Shift) bool {
	final := getFinalLevel(series, shift.Cells)
	firstHalf := changepoint.Interval{First: shift.Cells.First, End: (shift.Cells.First + shift.Cells.End) / 2}
	if series.CountCells(firstHalf) < 2 {
		return hasFinalRises(series[:shift.Cells.End], (final-shift.Baseline)/10)
	}
	return final-findMaxLevel(series[firstHalf.First:firstHalf.End]) > (final-shift.Baseline)/4
}

// hasFinalRises reports whether the last cell with data exceeds the one before it by minRise, and the next by twice that.
func hasFinalRises(series changepoint.Series, minRise float64) bool {
	var levels []float64
	for cell := len(series) - 1; cell >= 0 && len(levels) < 3; cell-- {
		if series[cell].Weight > 0 {
			levels = append(levels, series[cell].GetLevel())
		}
	}
	return len(levels) == 3 && min(levels[0]-levels[1], (levels[0]-levels[2])/2) > minRise
}

// getFinalLevel returns the level of the last two of cells that have data. Of only two, the first can contain the
// onset, so it is left out.
func getFinalLevel(series changepoint.Series, cells changepoint.Interval) float64 {
	final := changepoint.Interval{First: cells.End, End: cells.End}
	for final.First > cells.First && series.CountCells(final) < min(2, max(series.CountCells(cells)-1, 1)) {
		final.First--
	}
	return series.Sum(final).GetLevel()
}

func (d *detector) addLoad(f *family, kind detect.Kind, shift changepoint.Shift, current *load) *detect.Symptom {
	symptom := d.addSymptom(f, kind, shift, current.measure, current.values)
	symptom.Resource, symptom.Limit, symptom.LoweredLimit = f.Resource, current.limit, d.findLoweredLimit(f, &symptom.Shift)
	if current.isOfBusiestInstance {
		symptom.IsOfBusiestInstance, symptom.IsProvisional = true, true
	}
	return symptom
}

// FindMechanisms returns the resources whose use rose during degradation, strongest first. One with the Kind
// detect.Saturation can explain the degradation, and one with detect.Usage is only an observation.
func FindMechanisms(
	timeline *changepoint.Timeline, service string, series []summary.Metric, degradation *detect.Symptom,
) []detect.Symptom {
	d := acquireDetector(timeline, service, series)
	defer d.release()
	hasLimit := map[semconv.ResourceKind]bool{}
	var withoutLimit []*family
	for _, f := range d.families {
		if f.Class != semconv.ClassResource || f.Measure == semconv.MeasureLimit {
			continue
		}
		if !d.addContention(f, degradation) {
			withoutLimit = append(withoutLimit, f)
		} else if !f.IsHost && f.Measure != semconv.MeasureSaturation {
			hasLimit[f.Resource] = true
		}
	}
	for _, f := range withoutLimit {
		d.addCorrelatedUsage(f, degradation, hasLimit[f.Resource])
	}
	return d.sortSymptoms()
}

// addContention adds f if it is near its limit or has waiters during degradation. It reports whether f can tell.
func (d *detector) addContention(f *family, degradation *detect.Symptom) bool {
	for _, selection := range [...]instanceSelection{averageInstance, extremePoint} {
		current := d.measureLoad(f, selection)
		series, test := current.shares, getShareTest(f)
		if f.Measure == semconv.MeasureSaturation {
			series, test = current.values, getWaitTest(f)
		} else if series == nil {
			return false
		}
		shift := d.timeline.Compare(series, test, &degradation.Shift)
		share := max(shift.Current, d.projectShare(f, series, &shift))
		// Disk space and descriptors slow nothing until they run out.
		isContended := share >= exhaustedShare || share >= contendedShare && f.Resource != semconv.ResourceDisk &&
			f.Resource != semconv.ResourceDescriptors
		if shift.IsSignificant() && (current.shares == nil || isContended) {
			d.addLoad(f, detect.Saturation, shift, &current).Severity += maxObservationSeverity
			break
		}
	}
	return true
}

// addCorrelatedUsage adds f if it has grown during degradation by more than the traffic has. That explains the degradation only if
// the limit of the resource is unknown. Slow requests hold more connections and threads whatever their cause, so a pool
// must also have stopped at a plateau.
func (d *detector) addCorrelatedUsage(f *family, degradation *detect.Symptom, hasLimit bool) {
	isPause := f.Resource == semconv.ResourceGarbageCollection && f.IsTime && f.Instrument == semconv.Counter &&
		f.Statistic != semconv.StatisticCount
	if f.IsUnused || f.Measure != semconv.MeasureUsage && !isPause {
		return
	}
	current, test := d.measureLoad(f, averageInstance), changepoint.Test{MinRatio: 2}
	switch {
	case isPause:
		const minPausedShare = 0.05
		test.MinDifference = minPausedShare / f.Scale
	case f.Resource == semconv.ResourceMemory:
		test.MinRatio = 1.5
	case f.Resource == semconv.ResourceCPU && f.Instrument == semconv.Counter:
		const minAddedCores = 0.1
		test.MinDifference = minAddedCores
	case isPool(f):
		test.MinDifference = 2
	}
	test.MinRatio *= d.getTrafficGrowth(&degradation.Shift)
	shift := d.timeline.Compare(current.values, test, &degradation.Shift)
	if !shift.IsSignificant() {
		return
	}
	kind, severity := detect.Saturation, detect.ComputeSeverity(&shift, maxObservationSeverity)
	if hasLimit || f.IsHost || isPool(f) && !hasPlateau(d.buildMaxima(f)[shift.Cells.First:shift.Cells.End]) {
		kind, severity = detect.Usage, severity/4
	}
	d.addLoad(f, kind, shift, &current).Severity = severity
}

// getTrafficGrowth returns the factor by which the requests have risen during shift, and otherwise 1.
func (d *detector) getTrafficGrowth(shift *changepoint.Shift) float64 {
	if d.traffic == nil || d.traffic.Sum(shift.BaselineCells).Sum == 0 {
		return 1
	}
	return max(1, d.traffic.Sum(shift.Cells).GetLevel()/d.traffic.Sum(shift.BaselineCells).GetLevel())
}

// hasPlateau reports whether most cells with data have the greatest level of series.
func hasPlateau(series changepoint.Series) bool {
	maxLevel := findMaxLevel(series)
	others := slices.DeleteFunc(slices.Clone(series), func(sample changepoint.Sample) bool {
		return sample.Weight == 0 || sample.GetLevel() == maxLevel
	})
	return 3*len(others) <= series.CountCells(changepoint.Interval{End: len(series)})
}
