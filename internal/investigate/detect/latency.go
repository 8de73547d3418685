package detect

import (
	"math"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/portable"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// levelsPerLog converts a natural logarithm to the unit of summary.GetLevel.
const levelsPerLog = summary.LevelsPerOctave / math.Ln2

func getLevelMillis(level float64) float64 { return portable.Exp(level/levelsPerLog) / 1000 }

// getDegradedMillis returns the typical duration from which a rise is degradation, whatever accounts for it.
func getDegradedMillis(baselineMillis float64) float64 {
	return min(float64(latencyRatio*baselineMillis)+degradedMillis, float64(degradedRatio*baselineMillis)+latencyFloorMillis)
}

// examineLatency scans the geometric mean of the durations and, if that has not shifted, the share of slow spans.
func (d *detector) examineLatency(spans *stratum) {
	spans.Kind = Latency
	if shift := d.scanDurations(spans, latencyFloorMillis, LatencyDrift); shift.Effect > 0 {
		symptom := spans.Symptom
		symptom.Kind, symptom.Unit, symptom.BadRate = Latency, UnitMillis, d.getSpanRate(spans.cells, &shift)/3
		d.examineEscalation(symptom, d.series, &shift,
			newDurationSearch(EstimateLevelVariance(spans.cells[:d.Timeline.CurrentStart])))
		symptom.CanBeNewMix = d.canBeNewMix(spans, &shift)
		symptom.IsProvisional = shift.Current < getDegradedMillis(shift.Baseline)
		if d.addSymptom(symptom, shift, requestSeverity) && !symptom.IsProvisional && shift.Evidence >= ClearEvidence {
			return
		}
	}
	d.examineSlowShare(spans)
}

// scanDurations returns the rise of the typical duration of spans to latencyRatio times its baseline plus floorMillis,
// if its logarithm usually varies by drift. It leaves the scanned levels in d.series.
func (d *detector) scanDurations(spans *stratum, floorMillis, drift float64) changepoint.Shift {
	test := d.limitSearch(newDurationTest(EstimateLevelVariance(spans.cells[:d.Timeline.CurrentStart]), latencyRatio),
		spans.peerCount)
	test.SlowDeviation = drift * levelsPerLog
	shift := d.Timeline.Scan(d.fillMeans(spans.cells, getLevelSum), test)
	if shift.Cells.IsEmpty() {
		return shift
	}
	successShares := make(changepoint.Series, len(spans.cells))
	for cell := range successShares {
		own, requests := &spans.cells[cell], &d.requests[cell]
		// A request also gets faster if it tolerates a call that fails fast.
		failedCallCount := own.Count * min(d.Summary.Calls[cell].FailureCount, requests.Count) / max(requests.Count, 1)
		successCount := own.Count - max(own.FailureCount+own.RejectionCount, failedCallCount)
		successShares[cell] = changepoint.Sample{Sum: float64(successCount), Weight: float64(own.Count)}
	}
	if HasFewerFastFailures(successShares, &shift) {
		meanMicros := d.fillMeans(spans.cells, getDurationMicros).Sum(shift.Cells).GetLevel()
		shift = d.Timeline.Scan(d.fillSeries(func(cell int) (float64, float64) {
			count := successShares[cell].Sum
			return count * levelsPerLog * portable.Log(1+float64(spans.cells[cell].DurationMicros)/count), count
		}), test)
		// The current failures need not be fast.
		shift.Effect = min(shift.Effect, test.ComputeEffect(shift.Baseline, float64(levelsPerLog*portable.Log(1+meanMicros))))
	}
	shift.Discount(shift.Baseline + d.estimateMixRise(spans, &shift, getLevelSum))
	shift.PayForSearch(spans.peerCount)
	return convertToMillis(shift, latencyRatio, floorMillis)
}

// HasFewerFastFailures reports whether more requests succeed during shift than in its baseline. Failures can be fast,
// so the rise of a latency then counts only if the time of all requests for each successful one has risen too.
func HasFewerFastFailures(successShares changepoint.Series, shift *changepoint.Shift) bool {
	return successShares.Sum(shift.Cells).GetLevel()-successShares.Sum(shift.BaselineCells).GetLevel() > rejectionFloor
}

// newDurationTest returns the test of a series of summary.GetLevel, with the given variance for each span.
func newDurationTest(variance, ratio float64) changepoint.Test {
	// A small baseline can understate the standard deviation, which is rarely below 0.4 in the natural logarithm.
	const minDeviation = 0.4 * levelsPerLog
	return changepoint.Test{
		UnitVariance: max(variance, minDeviation*minDeviation), MinDifference: levelsPerLog * portable.Log(ratio),
		SlowDeviation: LatencyDrift * levelsPerLog,
		TailRate:      changepoint.TailIndex / levelsPerLog, // A few spans can all have taken a rare path.
	}
}

// convertToMillis turns the levels of shift into geometric means, and adds floorMillis to its margin.
func convertToMillis(shift changepoint.Shift, ratio, floorMillis float64) changepoint.Shift {
	shift.Baseline, shift.Current = getLevelMillis(shift.Baseline), getLevelMillis(shift.Current)
	shift.Effect *= portable.Log(ratio) / portable.Log(ratio+floorMillis/shift.Baseline)
	return shift
}

// FindDurationShift scans a series of summary.GetLevel, with the given variance for each span, for a rise to ratio
// times the baseline plus floorMillis. The levels of the result are geometric means in milliseconds.
func FindDurationShift(
	timeline *changepoint.Timeline, levels changepoint.Series, variance, ratio, floorMillis float64,
) changepoint.Shift {
	return convertToMillis(timeline.Scan(levels, newDurationTest(variance, ratio)), ratio, floorMillis)
}

// EstimateLevelVariance returns the variance of summary.GetLevel within each of cells.
func EstimateLevelVariance(cells []summary.SpanCell) float64 {
	// A few spans can all have taken the same path, so the estimate starts from a deviation of a factor of e.
	const priorSpanCount = 3
	squares := changepoint.Sample{Sum: priorSpanCount * levelsPerLog * levelsPerLog, Weight: priorSpanCount}
	for cell := range cells {
		if spans := &cells[cell]; spans.Count > 1 {
			sum, count := float64(spans.LevelSum), float64(spans.Count)
			squares.Sum, squares.Weight = squares.Sum+float64(spans.SquaredLevelSum)-sum*sum/count, squares.Weight+count-1
		}
	}
	return squares.GetLevel()
}

// examineSlowShare adds a slow minority of spans, with their mean duration as its levels. It is provisional unless it
// doubles that mean, or is a twentieth of the spans and degradedRatio times as slow.
func (d *detector) examineSlowShare(spans *stratum) {
	shift := d.scanSlowShares(spans)
	if shift.Effect < 1 {
		d.findings.Score = max(d.findings.Score, shift.GetStrength())
		return
	}
	symptom, slowShare, means := spans.Symptom, shift.Current-shift.Baseline, d.fillMeans(spans.cells, getDurationMicros)
	symptom.Kind, symptom.Unit, symptom.BadRate = Latency, UnitMillis, slowShare*d.getSpanRate(spans.cells, &shift)/2
	shift.Baseline, shift.Current = means.Sum(shift.BaselineCells).GetLevel()/1000, means.Sum(shift.Cells).GetLevel()/1000
	riseMillis := shift.Current - shift.Baseline - d.estimateMixRise(spans, &shift, getDurationMicros)/1000
	if riseMillis < slowShare*(float64((latencyRatio-1)*shift.Baseline)+latencyFloorMillis) {
		return // The spans have only just crossed the power of two.
	}
	shift.Effect = max(riseMillis/(shift.Baseline+degradedMillis), 1)
	symptom.IsProvisional = shift.Effect == 1 &&
		(slowShare < outageShare/2 || riseMillis/slowShare < float64(degradedRatio*shift.Baseline)+degradedMillis)
	symptom.CanBeNewMix = d.canBeNewMix(spans, &shift)
	const minBroadShare = 2 * outageShare // A pause of one process delays fewer spans.
	shift.CanBeBurst = shift.CanBeBurst && slowShare >= minBroadShare
	// The onset can be late in the first cell, which then halves the share of a brief shift.
	isDiluted := d.Timeline.GetDuration(shift.Cells) <= 2*time.Duration(summary.BucketNanos)
	if symptom.Shift = shift; slowShare < minBroadShare/2 || slowShare < minBroadShare && !isDiluted {
		shift.YoungEvidence = 0
	} else if symptom.canBeYoung() && isGrossDelay(shift.Baseline, shift.Baseline+riseMillis/slowShare) {
		symptom.countAsYoung(shift.YoungEvidence)
		shift = symptom.Shift
	}
	// The typical duration of the same spans can have a weaker symptom.
	last := len(d.findings.Symptoms) - 1
	if last >= 0 && d.findings.Symptoms[last].HasSameSeries(&symptom) && !d.findings.Symptoms[last].IsProvisional {
		typical := &d.findings.Symptoms[last]
		if typical.IsSignificant() && (symptom.IsProvisional || typical.Evidence >= shift.Evidence) {
			return
		}
	}
	d.addSymptom(symptom, shift, requestSeverity)
}

// scanSlowShares returns the clearest rise in the share of spans above any power of two, from 8 ms. The spans that
// fail and are not slow are left out.
func (d *detector) scanSlowShares(spans *stratum) (clearest changepoint.Shift) {
	const minSlowCount = 5
	current := sumCells(spans.cells, d.Timeline.GetCurrent())
	var slowCount, scannedCount int64
	scanCount, addedOctave, test := 0, summary.SlowOctaveCount, d.limitSearch(slowShareTest, spans.peerCount)
	clear(d.series)
	for octave := summary.SlowOctaveCount - 1; octave >= 0 && 2*scannedCount <= current.Count; octave-- {
		if slowCount += current.SlowCounts[octave]; slowCount < scannedCount+minSlowCount {
			continue
		}
		getSlowCount := func(cell *summary.SpanCell) (total int64) {
			for _, count := range cell.SlowCounts[octave:] {
				total += count
			}
			return total
		}
		for cell := range d.series {
			all, count := &spans.cells[cell], int64(d.series[cell].Sum)
			for _, octaveCount := range all.SlowCounts[octave:addedOctave] {
				count += octaveCount
			}
			d.series[cell] = changepoint.Sample{
				Sum: float64(count), Weight: float64(max(all.Count-all.FailureCount-all.RejectionCount, count)),
			}
		}
		addedOctave = octave
		shift := d.Timeline.Scan(d.series, test)
		if scannedCount, scanCount = slowCount, scanCount+1; shift.IsClearerThan(&clearest) {
			shift.Discount(shift.Baseline + d.estimateMixRise(spans, &shift, getSlowCount))
		}
		if shift.IsClearerThan(&clearest) {
			clearest = shift
		}
	}
	if clearest.Effect >= 1 {
		d.weighDrift(spans, &clearest)
	}
	clearest.PayForSearch(scanCount * max(spans.peerCount, 1))
	return clearest
}

// weighDrift limits the evidence of shift, which is that of a share of slow spans. A drift of all durations also moves
// more of them over a threshold, and that part has only the evidence of the typical duration.
func (d *detector) weighDrift(spans *stratum, shift *changepoint.Shift) {
	const oddsPerDeviation = 2.5 // The slope of the log odds in the tail of a normal distribution.
	variance := max(EstimateLevelVariance(spans.cells[shift.BaselineCells.First:shift.BaselineCells.End]), 1)
	if EstimateLevelVariance(spans.cells[shift.Cells.First:shift.Cells.End]) > 2*variance {
		return // A drift does not widen the distribution.
	}
	levels := d.fillMeans(spans.cells, getLevelSum)
	typical, remainder := d.Timeline.Compare(levels, newDurationTest(variance, latencyRatio), shift), *shift
	usual := max(shift.Baseline, 1/levels.Sum(shift.BaselineCells).Weight)
	inverseOdds := (1/usual - 1) * portable.Exp(oddsPerDeviation*(typical.Baseline-typical.Current)/math.Sqrt(variance))
	remainder.Discount(1 / (1 + float64(inverseOdds)))
	shift.Evidence = min(shift.Evidence, max(remainder.Evidence, typical.Evidence))
	shift.YoungEvidence = remainder.YoungEvidence
	shift.Effect = min(shift.Effect, max(remainder.Effect, typical.Effect))
}
