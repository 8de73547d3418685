package detect

import (
	"math"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/portable"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// fallenTemplate is an informational template with fewer records for each request.
type fallenTemplate struct {
	summary.Template
	changepoint.Shift
}

// findMissingTemplate adds the clearest informational template that has fallen while the requests that logged it go on.
func (d *detector) findMissingTemplate() {
	var fallen []fallenTemplate
	var steadyCounts, reducedCounts [][]int64
	var requestCount float64
	for _, exposure := range d.logExposures {
		requestCount += exposure.requestCount
	}
	for _, template := range d.Summary.Templates {
		if template.Severity != summary.SeverityInfo || template.IsOverflow {
			continue
		}
		// Most statements are too rare for minSkippedShare, even if they have been missing for most of the time.
		if 4*sumCounts(template.Cells) < minSkippedShare*requestCount {
			continue
		}
		if !d.canHaveFallen(template.Cells) {
			steadyCounts = append(steadyCounts, template.Cells)
			continue
		}
		shift := d.scanSinceIntroduction(d.fillPerRequest(template.Cells), missingLogTest)
		if shift.Effect < 1 {
			steadyCounts = append(steadyCounts, template.Cells)
			continue
		} else if !isMostlyLost(&shift) {
			reducedCounts = append(reducedCounts, template.Cells)
		}
		fallen = append(fallen, fallenTemplate{template, shift})
	}
	if len(fallen) == 0 || len(steadyCounts)+len(reducedCounts) == 0 {
		return // If all templates have stopped, the log level or the collection has changed.
	}
	references := slices.Concat(steadyCounts, reducedCounts)
	for _, operation := range d.operations {
		references = append(references, listSpanCounts(operation.Cells))
	}
	totalCounts := make([]int64, len(d.series)) // A statement can belong to several operations.
	for _, counts := range steadyCounts {
		for cell, count := range counts {
			totalCounts[cell] += count
		}
	}
	references = append(references, totalCounts)
	clearest := Symptom{Kind: MissingLogs, Signal: model.Logs, Unit: UnitPerRequest}
	for _, template := range fallen {
		// Sampling, or the log level of some hosts, reduces all statements of a request alike.
		referenceCount := len(steadyCounts)
		if isMostlyLost(&template.Shift) {
			referenceCount = len(references)
		}
		shift, linkEvidence := d.weighFallenTemplate(&template, references[:referenceCount])
		shift.PayForSearch(d.countTemplates(summary.SeverityInfo))
		evidenceIfTraced := shift.Evidence
		if shift.LimitEvidence(linkEvidence); evidenceIfTraced >= changepoint.MinEvidence && shift.IsClearerThan(&clearest.Shift) {
			clearest.Name, clearest.Shift, clearest.EvidenceIfTraced = template.Text, shift, evidenceIfTraced
		}
	}
	// A new cache also halves a statement, and for good.
	clearest.IsWarning = !isMostlyLost(&clearest.Shift) && d.Timeline.GetDuration(clearest.Cells) > 10*time.Minute && d.Timeline.IsOpen
	clearest.CanBeBurst = false // A recent pause of a statement is no reason for doubt.
	d.addSymptom(clearest, clearest.Shift, missingLogSeverity)
}

func sumCounts(counts []int64) float64 {
	var total int64
	for _, count := range counts {
		total += count
	}
	return float64(total)
}

// canHaveFallen reports whether any run of cells that reaches into the current window lacks a good part of its records,
// by a cumulative sum. It costs a tenth of a scan.
func (d *detector) canHaveFallen(counts []int64) bool {
	// A record counts as the log likelihood ratio of half of the usual level. More records, and more services, have more
	// runs. In a small scope, a reference can confirm the absence of a few records.
	minLogRatio := portable.Log(1+sumCounts(counts)/10) + max(4*(d.minTraceableEvidence-2), 0)
	var usual changepoint.Sample
	var logRatio float64
	for cell, count := range counts {
		requestCount, isCurrent := d.logExposures[cell].requestCount, cell >= d.Timeline.CurrentStart
		if requestCount == 0 || usual.Sum == 0 && count == 0 {
			continue
		}
		if usual.Sum > 0 && (isCurrent || d.Timeline.IsOpen) {
			minUsualLevel := (usual.Sum - math.Sqrt(usual.Sum)) / usual.Weight
			if logRatio += minUsualLevel*requestCount/2 - float64(math.Ln2*float64(count)); logRatio < 0 {
				logRatio = 0
			} else if logRatio >= minLogRatio && isCurrent {
				return true
			}
		}
		if !isCurrent || usual.Sum == 0 {
			usual.Sum, usual.Weight = usual.Sum+float64(count), usual.Weight+requestCount
		}
	}
	return false
}

func listSpanCounts(cells []summary.SpanCell) []int64 {
	counts := make([]int64, len(cells))
	for cell := range counts {
		counts[cell] = cells[cell].Count
	}
	return counts
}

// weighFallenTemplate returns the shift of template unless a branch that only some requests take has become rarer, or
// a release has reworded the message. linkEvidence is that over the pause of a background task.
func (d *detector) weighFallenTemplate(template *fallenTemplate, references [][]int64) (_ changepoint.Shift, linkEvidence float64) {
	const minCorrelation, minUnconditionalShare = 0.9, 0.95
	counts, shift, isUnconditional := template.Template.Cells, template.Shift, false
	if shift.Baseline < minSkippedShare {
		return changepoint.Shift{}, 0
	} else if !shift.IsSignificant() || !isMostlyLost(&shift) { // Only a reference with about the same records can help.
		baseline := shift.BaselineCells
		total := sumCounts(counts[baseline.First:baseline.End])
		references = slices.DeleteFunc(slices.Clone(references), func(reference []int64) bool {
			return math.Abs(sumCounts(reference[baseline.First:baseline.End])-total) > total/4
		})
	}
	link := d.findLink(counts, references, shift.BaselineCells)
	if link.correlation >= minCorrelation {
		// Each record of the reference is a trial, which the template follows or not.
		test := missingLogTest
		test.Distribution, test.BurstFactor = changepoint.Binomial, 0.5
		shift = d.scanSinceIntroduction(d.fillSeries(func(cell int) (float64, float64) {
			if !d.logExposures[cell].isDelivered {
				return 0, 0
			}
			return float64(min(counts[cell], link.reference[cell])), float64(link.reference[cell])
		}), test)
		// A few cells can correlate by chance, and the records are then independent.
		shift.LimitEvidence(template.Evidence + link.evidence)
		isUnconditional = shift.Baseline >= minUnconditionalShare
	} else if RateRatio*d.getRate(counts, shift.Cells) > d.getRate(counts, shift.BaselineCells) {
		return changepoint.Shift{}, 0 // Other requests have become more frequent.
	} else if ratio := d.findLowestOperationRatio(counts, &shift); shareRatio*ratio < 1 { // Some operation falls by less.
		shift.Discount(shift.Baseline * ratio)
	}
	if !isUnconditional && !isMostlyLost(&shift) || !shift.IsSignificant() ||
		!d.Timeline.IsLasting(&shift) || d.hasNewTemplate(&template.Shift) {
		return changepoint.Shift{}, 0
	}
	if 20*shift.Current > shift.Baseline {
		return shift, link.evidence // A background task can have become slower.
	}
	// The runs of background tasks have a Pareto distribution, whose scale is a minute.
	return shift, link.evidence + float64(changepoint.MinEvidence*portable.Log(1+min(d.Timeline.GetDuration(shift.BaselineCells).Minutes(), 6)))
}

// findLowestOperationRatio returns the lowest rate during shift, relative to its baseline, of an operation that can have
// logged counts: it has enough requests, or some in nearly all cells with such records. One request can log many.
func (d *detector) findLowestOperationRatio(counts []int64, shift *changepoint.Shift) float64 {
	const minSharedShare = 0.9
	lowestRatio, baseline := 1.0, shift.BaselineCells
	for _, operation := range d.operations {
		var sharedCount int64
		for cell, count := range counts {
			sharedCount += count * min(operation.Cells[cell].Count, 1)
		}
		usual := sumField(operation.Cells, baseline, getExtraWeight)
		if usual.Weight > 0 && (float64(sharedCount) >= minSharedShare*sumCounts(counts) ||
			2*(usual.Weight+usual.Sum/summary.WeightScale) >= sumCounts(counts[baseline.First:baseline.End])) {
			requestCounts := listSpanCounts(operation.Cells)
			lowestRatio = min(lowestRatio, d.getRate(requestCounts, shift.Cells)/d.getRate(requestCounts, baseline))
		}
	}
	return lowestRatio
}

// link is the series of counts that another one follows most closely.
type link struct {
	reference   []int64
	correlation float64
	evidence    float64 // The log Bayes factor of the correlation, or 0.
}

// findLink correlates the changes between adjacent cells, which two independent bursty series do not share. It uses the
// cells of at most a minute.
func (d *detector) findLink(counts []int64, references [][]int64, cells changepoint.Interval) (best link) {
	const maxSquaredCorrelation = 0.99
	for _, reference := range references {
		var sumXX, sumYY, sumXY, pairCount float64
		for cell := cells.First + 2; cell < cells.End; cell++ { // The first cell can be partial.
			seconds := d.Timeline.GetSeconds(cell)
			if seconds != d.Timeline.GetSeconds(cell-1) || seconds > time.Minute.Seconds() ||
				counts[cell]+counts[cell-1] == 0 {
				continue
			}
			x, y := float64(counts[cell]-counts[cell-1]), float64(reference[cell]-reference[cell-1])
			sumXX, sumYY, sumXY = sumXX+x*x/seconds, sumYY+y*y/seconds, sumXY+x*y/seconds
			pairCount += min(math.Abs(x), 1)
		}
		if sumXY <= 0 {
			continue
		}
		correlation := sumXY / math.Sqrt(sumXX*sumYY)
		// Adjacent pairs share a cell, so two of three are independent.
		evidence := float64(-pairCount/3*portable.Log(1-min(correlation*correlation, maxSquaredCorrelation))) -
			portable.Log(float64(len(references))*math.Sqrt(pairCount))
		if evidence > best.evidence {
			best = link{reference, correlation, evidence}
		}
	}
	return best
}

// fillPerRequest returns log records for each request or, for a service without spans, for each other log record.
func (d *detector) fillPerRequest(counts []int64) changepoint.Series {
	exposures, hasRequests := d.logExposures, hasSpans(d.requests)
	return d.fillSeries(func(cell int) (float64, float64) {
		if hasRequests {
			return float64(counts[cell]), exposures[cell].requestCount
		}
		return float64(counts[cell]), exposures[cell].requestCount - float64(counts[cell])
	})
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

// scanSinceIntroduction scans series from its first record. The statement can be younger than the service.
func (d *detector) scanSinceIntroduction(series changepoint.Series, test changepoint.Test) changepoint.Shift {
	clear(series[:max(0, slices.IndexFunc(series, func(sample changepoint.Sample) bool { return sample.Sum > 0 }))])
	return d.Timeline.Scan(series, test)
}
