package detect

import (
	"math"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/semconv"
)

// The greatest severities of the harm that logs show.
const (
	errorLogSeverity   = 0.7
	warningSeverity    = 0.35
	missingLogSeverity = 0.8
)

// The rates are per second.
var (
	errorLogTest   = changepoint.Test{Distribution: changepoint.Poisson, MinRatio: 3, MinDifference: 0.03, MinZ: 4.5}
	warningTest    = changepoint.Test{Distribution: changepoint.Poisson, MinRatio: 4, MinDifference: 0.3, MinZ: 6}
	missingLogTest = changepoint.Test{Distribution: changepoint.Poisson, IsDecrease: true, MinRatio: 3}
)

// examineLogs tests the rates of errors and warnings, in total and by template, and searches for templates that
// stopped.
func (d *detector) examineLogs() {
	activity := d.Summary.Activity
	d.measureLogExposures()
	d.examineSeverity(summary.SeverityError, errorLogTest, errorLogSeverity, func(cell int) int64 {
		return activity[cell].ErrorLogCount
	})
	d.examineSeverity(summary.SeverityWarning, warningTest, warningSeverity, func(cell int) int64 {
		return activity[cell].WarningLogCount
	})
	if d.Summary.Templates != nil {
		d.findMissingTemplate()
		return
	}
	// Without templates, fewer records for each request are the only sign of one that stopped.
	test := changepoint.Test{Distribution: changepoint.Poisson, IsDecrease: true, MinRatio: 1.05}
	shift := d.Timeline.FindShift(d.fillSeries(func(cell int) (float64, float64) {
		return float64(activity[cell].LogCount), d.logExposures[cell].requestCount
	}), test)
	d.findings.Score = max(d.findings.Score, min(shift.Strength, math.Nextafter(1, 0)))
}

// logExposure is what the log records of one cell are divided by.
type logExposure struct {
	seconds float64 // Zero unless isObserved.
	// requestCount is that of the log records for a service without spans, and zero unless isDelivered.
	requestCount float64
	isDelivered  bool
}

func (d *detector) measureLogExposures() {
	const minSteadyRate = 1
	isSteady := slices.Max(d.findings.BaselineRecords[:]) >= 100 && slices.Max(d.findings.Rates[:]) >= minSteadyRate
	hasRequests, isQuiet := hasSpans(d.Summary.Requests), d.logsOnlyProblems()
	for cell := range d.series {
		exposure := logExposure{isDelivered: d.isDelivered(model.Logs, cell)}
		if d.isObserved(cell, isSteady) || isQuiet && d.ObservedTimes.Contains(d.Timeline.Cells[cell].Start) {
			exposure.seconds = d.Timeline.GetSeconds(cell)
		}
		if exposure.isDelivered && hasRequests {
			exposure.requestCount = float64(d.Summary.Requests[cell].Count)
		} else if exposure.isDelivered {
			exposure.requestCount = float64(d.Summary.Activity[cell].LogCount)
		}
		d.logExposures = append(d.logExposures, exposure)
	}
}

// logsOnlyProblems reports whether the service sends little but warnings and errors, so that silence is its healthy
// state.
func (d *detector) logsOnlyProblems() bool {
	var total summary.ActivityCell
	for cell := range d.Summary.Activity {
		total.Add(&d.Summary.Activity[cell])
	}
	return total.SpanCount+total.PointCount == 0 && 10*(total.WarningLogCount+total.ErrorLogCount) >= 9*total.LogCount
}

// examineSeverity adds the templates of one severity that have risen or, if only their total has, that.
func (d *detector) examineSeverity(
	severity summary.Severity, test changepoint.Test, maxSeverity float64, getTotal func(cell int) int64,
) {
	symptom := Symptom{
		Kind: ErrorLogs, Signal: model.Logs, Unit: UnitPerSecond, IsWarning: severity == summary.SeverityWarning,
	}
	hasTemplate := false
	for _, template := range d.Summary.Templates {
		if template.Severity == severity && !template.IsOverflow {
			symptom.Name = template.Text
			getCount := func(cell int) int64 { return template.Cells[cell] }
			hasTemplate = d.examineLogRate(symptom, test, maxSeverity, getCount) || hasTemplate
		}
	}
	if !hasTemplate && (severity == summary.SeverityError || d.Summary.Templates == nil) {
		symptom.Name = ""
		d.examineLogRate(symptom, test, maxSeverity, getTotal)
	}
}

// examineLogRate reports whether a rate of records is harm. A burst, as from a process that starts or stops, is none.
func (d *detector) examineLogRate(
	symptom Symptom, test changepoint.Test, maxSeverity float64, getCount func(cell int) int64,
) bool {
	endCell := len(d.series)
	for endCell > 0 && getCount(endCell-1) == 0 && !d.logExposures[endCell-1].isDelivered {
		endCell-- // Late records can hide that the rate goes on.
	}
	series := d.fillSeries(func(cell int) (float64, float64) {
		count, exposure := getCount(cell), &d.logExposures[cell]
		if cell >= endCell || !exposure.isDelivered && d.Summary.Activity[cell].LogCount == 0 {
			return 0, 0
		}
		return float64(count), exposure.seconds
	})
	shift, activeSeconds := d.Timeline.FindShift(series, test), 0.0
	for cell := shift.Cells.First; cell < shift.Cells.End; cell++ {
		if series[cell].GetLevel() > 2*shift.Baseline {
			activeSeconds += d.Timeline.GetSeconds(cell)
		}
	}
	if shift.Strength > 0 && d.followsRequests(&shift) {
		return false
	}
	symptom.LikelyEnd = d.Timeline.FindLikelyEnd(series, test, &shift)
	// A flood that is still going on needs less time.
	const floodEffect = 20
	minActiveSeconds := 40.0
	if shift.IsOngoing && shift.Effect >= floodEffect {
		minActiveSeconds = min(30, d.Timeline.LimitDuration(time.Minute).Seconds()*3/4)
	}
	if activeSeconds < min(minActiveSeconds, d.Timeline.GetDuration(d.Timeline.GetCurrent()).Seconds()/2) {
		isGoingOn := shift.ShiftedCellCount > 1 && series[len(series)-1].GetLevel() >= shift.Current/2
		if symptom.IsWarning || !isGoingOn {
			return false
		}
		symptom.IsProvisional, symptom.IsTooRecent = true, true
	}
	return d.addSymptom(symptom, shift, maxSeverity) && !symptom.IsProvisional
}

// followsRequests reports whether the rate of requests has risen nearly as much as the rate of log records in shift.
func (d *detector) followsRequests(shift *changepoint.Shift) bool {
	const minRatioPerRequest = 1.5
	var rates [2]changepoint.Sample
	for window, cells := range [...]changepoint.Interval{shift.BaselineCells, shift.Cells} {
		for cell := cells.First; cell < cells.End; cell++ {
			rates[window].Sum += d.Summary.Requests[cell].GetAdjustedCount()
			rates[window].Weight += d.logExposures[cell].seconds
		}
	}
	return rates[0].Sum > 0 &&
		shift.Current*rates[0].GetLevel() < minRatioPerRequest*shift.Baseline*rates[1].GetLevel()
}

// isObserved reports whether the service was sending throughout cell, so that its count gives a rate. Only a service
// that sends rarely can be running without a record.
func (d *detector) isObserved(cell int, isSteady bool) bool {
	times := d.Timeline.Cells[cell]
	if isSteady {
		// A long cell in which the records begin can be mostly empty.
		return d.isActive(cell) && (cell == 0 || d.isActive(cell-1) || times.End-times.Start == summary.BucketNanos)
	}
	return d.findings.Extent.Overlaps(times) && (cell == 0 || times.Start > d.findings.Extent.Start)
}

// fillPerRequest returns log records for each request or, for a service without spans, for each log record.
func (d *detector) fillPerRequest(counts []int64) changepoint.Series {
	exposures := d.logExposures
	return d.fillSeries(func(cell int) (float64, float64) {
		return float64(counts[cell]), exposures[cell].requestCount
	})
}

func (d *detector) fillLogRatio(getCount, getExposure func(cell int) int64) changepoint.Series {
	return d.fillSeries(func(cell int) (float64, float64) {
		if !d.isDelivered(model.Logs, cell) {
			return 0, 0
		}
		return float64(getCount(cell)), float64(getExposure(cell))
	})
}

// findMissingTemplate adds the clearest informational template that has stopped while the requests that logged it go
// on. Those requests are counted by the operation, or the remaining template, that the template follows most closely.
func (d *detector) findMissingTemplate() {
	const minCandidateStrength, minCorrelation, minRequestShare = 0.4, 0.9, 0.02
	var candidates []Symptom
	var candidateCounts, references [][]int64
	var reducedReferences [][]int64 // Templates that have fallen, but not to a third.
	isPartial := map[string]bool{}
	for _, template := range d.Summary.Templates {
		if template.Severity != summary.SeverityInfo || template.IsOverflow {
			continue
		}
		shift := d.Timeline.FindShift(d.fillPerRequest(template.Cells), missingLogTest)
		maxRateShare := 0.5
		if shift.Effect < 1 {
			shift, maxRateShare = d.findPartialDrop(template.Cells), 0.75
			isPartial[template.Text] = true
			if shift.Effect >= 1 && shift.Strength >= minCandidateStrength {
				reducedReferences = append(reducedReferences, template.Cells)
			}
		}
		if shift.Effect < 1 || shift.Strength < minCandidateStrength {
			references = append(references, template.Cells)
		} else if d.Timeline.IsLasting(&shift) && shift.Baseline >= minRequestShare &&
			d.Timeline.GetDuration(shift.Cells) >= minAbsence &&
			isRegular(template.Cells[shift.BaselineCells.First:shift.BaselineCells.End]) && !d.hasNewTemplate(&shift) &&
			d.getRate(template.Cells, shift.Cells) < maxRateShare*d.getRate(template.Cells, shift.BaselineCells) {
			candidates = append(candidates, Symptom{Shift: shift, Name: template.Text})
			candidateCounts = append(candidateCounts, template.Cells)
		}
	}
	steadyTemplates := slices.Clone(references)
	if references = append(references, reducedReferences...); len(candidates) == 0 || len(references) == 0 {
		return // If all templates have stopped, the log level or the collection has changed.
	}
	for _, operation := range d.Summary.Operations {
		if operation.Role == semconv.RoleEntry {
			counts := make([]int64, len(operation.Cells))
			for cell := range counts {
				counts[cell] = operation.Cells[cell].Count
			}
			references = append(references, counts)
		}
	}
	var clearest Symptom
	for index, candidate := range candidates {
		counts := candidateCounts[index]
		equalCells := d.selectEqualCells(candidate.BaselineCells)
		reference, correlation := findCorrelatedSeries(counts, references, equalCells)
		if isPartial[candidate.Name] {
			// Sampling, or the log level of some hosts, reduces all statements of a request alike.
			reference, correlation = findCorrelatedSeries(counts, steadyTemplates, equalCells)
			if correlation < minCorrelation {
				continue
			}
		}
		switch {
		case correlation >= minCorrelation:
			// Each record of the reference is a trial, which the template follows or not.
			test := missingLogTest
			test.Distribution = changepoint.Binomial
			shares := d.fillLogRatio(
				func(cell int) int64 { return min(counts[cell], reference[cell]) },
				func(cell int) int64 { return reference[cell] },
			)
			const minUnconditionalShare = 0.95 // A statement that every request reached is missed from a third on.
			isUnconditional := shares.Sum(candidate.BaselineCells).GetLevel() >= minUnconditionalShare
			shift := d.Timeline.MeasureShift(shares, test, &candidate.Shift)
			if test.MinRatio = partialDropTest.MinRatio; shift.Effect < 1 && isUnconditional {
				shift = d.Timeline.MeasureShift(shares, test, &candidate.Shift)
				shift.Effect = min(shift.Effect, 1) // Its severity is on the scale of any other absence.
			}
			candidate.Shift = shift
		case missingLogTest.MinRatio*candidate.Current > candidate.Baseline,
			missingLogTest.MinRatio*d.getRate(counts, candidate.Cells) > d.getRate(counts, candidate.BaselineCells):
			continue // A template that is not known to follow the requests must fall to a third, also per second.
		default:
			candidate.Z = min(candidate.Z, d.computeBurstyZ(counts, &candidate.Shift))
		}
		// searchDeviance corrects for selecting the most significant of Summary.Templates, as the scope does for
		// its services.
		searchDeviance := 2 * math.Log(float64(len(d.Summary.Templates)))
		candidate.Z = math.Sqrt(max(0, candidate.Z*candidate.Z-searchDeviance))
		if candidate.Effect >= 1 && candidate.Z > clearest.Z && candidate.Z >= changepoint.DefaultMinZ {
			clearest = candidate
		}
	}
	clearest.Kind, clearest.Signal, clearest.Unit = MissingLogs, model.Logs, UnitPerRequest
	d.addSymptom(clearest, clearest.Shift, missingLogSeverity)
}

// findPartialDrop returns the fall by a third of counts for each request or, without spans, for each other log record.
func (d *detector) findPartialDrop(counts []int64) changepoint.Shift {
	series := d.fillPerRequest(counts)
	if !hasSpans(d.Summary.Requests) {
		series = d.fillSeries(func(cell int) (float64, float64) {
			return float64(counts[cell]), d.logExposures[cell].requestCount - float64(counts[cell])
		})
	}
	return d.Timeline.FindShift(series, partialDropTest)
}

// computeBurstyZ returns the z-score of shift for a template that can be that of a background task. Its bursts span
// several cells, and its earlier pauses are no incidents, so all of them count toward its variance.
func (d *detector) computeBurstyZ(counts []int64, shift *changepoint.Shift) float64 {
	// An estimate from a few blocks can be chanceDispersion without bursts, or a third of the true value with them.
	const chanceDispersion, safetyFactor = 1.5, 3
	series, duration := d.fillPerRequest(counts), d.Timeline.GetDuration(shift.Cells)
	baseline := changepoint.Interval{End: d.Timeline.CurrentStart}
	if d.Timeline.IsOpen {
		baseline.End = shift.Cells.First
		start := d.Timeline.GetTimes(shift.Cells).Start - int64(max(time.Hour, 2*duration))
		baseline.First = d.Timeline.FindCell(baseline, start)
	}
	computeZ := func(baseline, cells changepoint.Interval) float64 {
		dispersion := max(d.Timeline.EstimateDispersion(series, baseline, duration),
			d.Timeline.EstimateDispersion(series, changepoint.Interval{First: cells.First + 1, End: cells.End}, duration))
		z := changepoint.CompareSamples(series.Sum(baseline), series.Sum(cells), missingLogTest).Z
		return z / math.Sqrt(max(1, safetyFactor*(dispersion-chanceDispersion)))
	}
	// A gradual change, as during a rollout, is no burst. It lies on both sides of the onset.
	const maxRampDuration, minBaselineDuration = 5 * time.Minute, 5 * time.Minute
	onset, earlier, later := d.Timeline.GetTimes(shift.Cells).Start, baseline, shift.Cells
	earlier.End = d.Timeline.FindCell(baseline, onset-int64(min(duration, maxRampDuration)))
	later.First = d.Timeline.FindCell(later, onset+int64(min(duration/2, maxRampDuration)))
	if earlier.First == earlier.End || d.Timeline.GetDuration(earlier) < minBaselineDuration ||
		series.Sum(earlier).Weight < series.Sum(baseline).Weight/2 {
		earlier = baseline
	}
	z := computeZ(baseline, shift.Cells)
	const maxRemainingShare = 0.1 // Only a template that has nearly stopped gets the more lenient estimates.
	if series.Sum(later).GetLevel() > maxRemainingShare*shift.Baseline {
		return z
	}
	z = max(z, computeZ(earlier, later))
	// The only absence of an otherwise steady template is an earlier incident, or the time before its introduction.
	const minSteadySeconds = 600
	series = changepoint.RemoveWorstInterval(series, missingLogTest, baseline)
	var steadySeconds float64
	for cell := baseline.First; cell < baseline.End; cell++ {
		if series[cell].Weight > 0 {
			steadySeconds += d.Timeline.GetSeconds(cell)
		}
	}
	if steadySeconds >= minSteadySeconds && d.Timeline.EstimateDispersion(series, baseline, duration) <= chanceDispersion {
		z = max(z, computeZ(baseline, shift.Cells))
	}
	return z
}

// getRate returns counts per second in the active ones of cells. More requests of another kind do not lower it.
func (d *detector) getRate(counts []int64, cells changepoint.Interval) float64 {
	var total changepoint.Sample
	for cell := cells.First; cell < cells.End; cell++ {
		if d.isActive(cell) {
			total.Sum, total.Weight = total.Sum+float64(counts[cell]), total.Weight+d.Timeline.GetSeconds(cell)
		}
	}
	return total.GetLevel()
}

// isRegular reports whether counts are those of a recurring statement, unlike the lines of a process that starts.
func isRegular(counts []int64) bool {
	const minRecordCount, minCellCount = 12, 6
	var recordCount int64
	cellCount := 0
	for _, count := range counts {
		recordCount, cellCount = recordCount+count, cellCount+int(min(count, 1))
	}
	return recordCount >= minRecordCount && cellCount >= min(minCellCount, len(counts)-1)
}

// hasNewTemplate reports whether a template appears during shift at about the rate of the one that stopped, as when a
// release rewords a message.
func (d *detector) hasNewTemplate(shift *changepoint.Shift) bool {
	for _, template := range d.Summary.Templates {
		series := d.fillPerRequest(template.Cells)
		before, after := series.Sum(shift.BaselineCells).GetLevel(), series.Sum(shift.Cells).GetLevel()
		if template.Severity == summary.SeverityInfo && before < after/10 && after > (shift.Baseline-shift.Current)/2 {
			return true
		}
	}
	return false
}

// selectEqualCells returns the last of cells that have one length, or none if they are too few for a correlation.
func (d *detector) selectEqualCells(cells changepoint.Interval) changepoint.Interval {
	const minCellCount = 18
	first := cells.End
	for first > cells.First && d.Timeline.GetSeconds(first-1) == d.Timeline.GetSeconds(cells.End-1) &&
		d.hasNearbyRecords(first-1) {
		first--
	}
	if cells.End-first < minCellCount {
		return changepoint.Interval{}
	}
	return changepoint.Interval{First: first, End: cells.End}
}

// hasNearbyRecords reports whether the service has a record in cell or in the few cells before it.
func (d *detector) hasNearbyRecords(cell int) bool {
	const maxIdleCells = 6
	for earlier := cell; earlier >= max(cell-maxIdleCells, 0); earlier-- {
		if d.isActive(earlier) {
			return true
		}
	}
	return false
}

// findCorrelatedSeries returns the one of references whose cells have the greatest Pearson correlation with counts.
func findCorrelatedSeries(
	counts []int64, references [][]int64, cells changepoint.Interval,
) (best []int64, bestCorrelation float64) {
	cellCount := float64(cells.End - cells.First)
	for _, reference := range references {
		var sumX, sumY, sumXX, sumYY, sumXY float64
		for cell := cells.First; cell < cells.End; cell++ {
			x, y := float64(counts[cell]), float64(reference[cell])
			sumX, sumY, sumXX, sumYY, sumXY = sumX+x, sumY+y, sumXX+x*x, sumYY+y*y, sumXY+x*y
		}
		scale := math.Sqrt((cellCount*sumXX - sumX*sumX) * (cellCount*sumYY - sumY*sumY))
		if correlation := (cellCount*sumXY - sumX*sumY) / scale; scale > 0 && correlation > bestCorrelation {
			best, bestCorrelation = reference, correlation
		}
	}
	return best, bestCorrelation
}
