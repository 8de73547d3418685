package detect

import (
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// The greatest severities of the degradation that logs show.
const (
	errorLogSeverity   = 0.7
	warningSeverity    = 0.35
	missingLogSeverity = 0.8
)

// examineLogs scans the rates of errors and warnings, in total and by template, and the informational templates.
func (d *detector) examineLogs() {
	activity := d.Summary.Activity
	d.measureLogExposures()
	d.examineSeverity(summary.SeverityError, ErrorRateTest, errorLogSeverity, func(cell int) int64 {
		return activity[cell].ErrorLogCount
	})
	d.examineSeverity(summary.SeverityWarning, warningTest, warningSeverity, func(cell int) int64 {
		return activity[cell].WarningLogCount
	})
	d.findMissingTemplate()
}

// examineSeverity adds the templates of one severity that have risen or, if only their total has, that.
func (d *detector) examineSeverity(
	severity summary.Severity, test changepoint.Test, maxSeverity float64, getTotal func(cell int) int64,
) {
	symptom := Symptom{
		Kind: ErrorLogs, Signal: model.Logs, Unit: UnitPerSecond, IsWarning: severity == summary.SeverityWarning,
	}
	hasTemplate, templateCount := false, d.countTemplates(severity)
	for _, template := range d.Summary.Templates {
		if template.Severity == severity && !template.IsOverflow {
			shift := d.scanLogRate(test, func(cell int) int64 { return template.Cells[cell] })
			shift.PayForSearch(templateCount)
			own := symptom
			own.Name, own.IsWarning = template.Text, own.IsWarning || shift.Effect >= 1 && d.canBeReworded(&shift, getTotal)
			hasTemplate = d.addSymptom(own, shift, maxSeverity) || hasTemplate
		}
	}
	if !hasTemplate && (severity == summary.SeverityError || d.Summary.Templates == nil) {
		symptom.Name = ""
		d.addSymptom(symptom, d.scanLogRate(test, getTotal), maxSeverity)
	}
}

func (d *detector) countTemplates(severity summary.Severity) (templateCount int) {
	for index := range d.Summary.Templates {
		if d.Summary.Templates[index].Severity == severity {
			templateCount++
		}
	}
	return templateCount
}

// scanLogRate returns the rise of a rate of records, less the part that more requests account for.
func (d *detector) scanLogRate(test changepoint.Test, getCount func(cell int) int64) changepoint.Shift {
	endCell := len(d.series)
	for endCell > 0 && getCount(endCell-1) == 0 && !d.logExposures[endCell-1].isDelivered {
		endCell-- // Late records can hide that the rate goes on.
	}
	shift := d.Timeline.Scan(d.fillSeries(func(cell int) (float64, float64) {
		count, exposure := getCount(cell), &d.logExposures[cell]
		if cell >= endCell || !exposure.isDelivered && d.Summary.Activity[cell].LogCount == 0 {
			return 0, 0
		}
		return float64(count), exposure.seconds
	}), test)
	if shift.Effect > 0 {
		DiscountDemand(&shift, d.measureDemandRatio(&shift))
	}
	return shift
}

// DiscountDemand removes from shift, the rise of a rate of errors, the part that demandRatio times the requests account
// for.
func DiscountDemand(shift *changepoint.Shift, demandRatio float64) {
	expectedRate := shift.Baseline * demandRatio
	shift.Discount(expectedRate)
	if shift.Current < shareRatio*expectedRate { // A few sampled requests give a rough ratio.
		shift.Discount(shift.Current)
	}
}

// measureDemandRatio returns the rate of the requests during shift, relative to its baseline. If spans do not count
// them, or can be late, request counters do, or else the informational records.
func (d *detector) measureDemandRatio(shift *changepoint.Shift) (ratio float64) {
	if hasSpans(d.requests) {
		ratio = d.fillSeries(func(cell int) (float64, float64) {
			return d.requests[cell].GetAdjustedCount(), d.logExposures[cell].seconds
		}).ComputeRatio(shift)
		if shift.Cells.IsEmpty() || d.isDelivered(model.Traces, shift.Cells.End-1) {
			return ratio
		}
	}
	rates := d.GetMetricTraffic()
	if rates == nil {
		rates = d.fillSeries(func(cell int) (float64, float64) {
			activity := &d.Summary.Activity[cell]
			return float64(activity.LogCount - activity.WarningLogCount - activity.ErrorLogCount), d.logExposures[cell].seconds
		})
	}
	return max(ratio, rates.ComputeRatio(shift))
}

// canBeReworded reports whether a version has appeared since the baseline of shift, which is that of a template, and
// the total of its severity has not risen as a new statement would make it.
func (d *detector) canBeReworded(shift *changepoint.Shift, getTotal func(cell int) int64) bool {
	start := d.Timeline.GetTimes(shift.BaselineCells).Start
	if !slices.ContainsFunc(d.findings.Rollouts, func(rollout Rollout) bool { return rollout.Times.Start > start }) {
		return false
	}
	demandRatio := d.measureDemandRatio(shift)
	totals := d.fillSeries(func(cell int) (float64, float64) { return float64(getTotal(cell)), d.logExposures[cell].seconds })
	expectedRate := float64(demandRatio * totals.Sum(shift.BaselineCells).GetLevel())
	return 2*(totals.Sum(shift.Cells).GetLevel()-expectedRate) < shift.Current-shift.Baseline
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
	hasRequests, isQuiet := hasSpans(d.requests), d.logsOnlyProblems()
	for cell := range d.series {
		exposure := logExposure{isDelivered: d.isDelivered(model.Logs, cell)}
		if d.isObserved(cell, isSteady) || isQuiet && d.ObservedTimes.Contains(d.Timeline.Cells[cell].Start) {
			exposure.seconds = d.Timeline.GetSeconds(cell)
		}
		if exposure.isDelivered && hasRequests {
			exposure.requestCount = float64(d.requests[cell].Count)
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
