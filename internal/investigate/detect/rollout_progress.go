package detect

import (
	"math"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// matchAbsencesToRollouts sets the GradualVersion of lost requests and log statements. A missing record has no version
// to compare, but the loss that a version causes grows with each instance that gets it.
func (d *detector) matchAbsencesToRollouts() {
	for index := range d.findings.Symptoms {
		symptom := &d.findings.Symptoms[index]
		for _, rollout := range d.findings.Rollouts {
			if series := d.fillAbsenceSeries(symptom); series != nil && d.followsRollout(series, &rollout) {
				symptom.GradualVersion, symptom.NeedsOnset, symptom.HasOnset = rollout.Version, false, true
			}
		}
	}
}

// fillAbsenceSeries returns the series in which symptom is a fall, or nil if it is no absence.
func (d *detector) fillAbsenceSeries(symptom *Symptom) changepoint.Series {
	switch {
	case symptom.Kind == MissingLogs:
		index := slices.IndexFunc(d.Summary.Templates, func(template summary.Template) bool {
			return template.Text == symptom.Name && template.Severity == summary.SeverityInfo
		})
		return d.fillPerRequest(d.Summary.Templates[index].Cells)
	case symptom.Kind != Throughput || symptom.IsSilence() ||
		symptom.IsPartialLoss() && symptom.NeedsOnset: // Demand falls as gradually.
		return nil
	case symptom.Signal == model.Metrics:
		return d.GetMetricTraffic()
	default:
		return d.fillRequestRates()
	}
}

// followsRollout reports whether the share of the instances with rollout.Version explains the fall of series around
// the rollout, and better than a step at any one time does.
func (d *detector) followsRollout(series changepoint.Series, rollout *Rollout) bool {
	const margin, maxResidualShare, maxStepResidualShare = int64(2 * time.Minute), 0.4, 0.9
	all := changepoint.Interval{End: len(series)}
	cells := changepoint.Interval{
		First: d.Timeline.FindCell(all, rollout.Times.Start-margin), End: d.Timeline.FindCell(all, rollout.OthersEnd+margin),
	}
	if !rollout.HasOnset || cells.First >= cells.End {
		return false
	}
	shares := d.computeVersionShares(rollout.Version)
	slope, residualShare := fitLine(series, cells, func(cell int) float64 { return shares[cell].GetLevel() })
	stepResidualShare := math.Inf(1)
	for step := cells.First + 1; step < cells.End; step++ {
		_, share := fitLine(series, cells, func(cell int) float64 { return float64(min(max(cell-step+1, 0), 1)) })
		stepResidualShare = min(stepResidualShare, share)
	}
	return slope < 0 && residualShare < min(maxResidualShare, maxStepResidualShare*stepResidualShare)
}

// computeVersionShares returns the share of the running instances that have version.
func (d *detector) computeVersionShares(version string) changepoint.Series {
	shares := make(changepoint.Series, len(d.series))
	for _, instance := range d.Summary.Instances {
		for cell := instance.FirstCell; cell < instance.EndCell; cell++ {
			if shares[cell].Weight++; instance.Version == version {
				shares[cell].Sum++
			}
		}
	}
	return shares
}

// fitLine regresses the levels of cells on getPredictor, by weighted least squares. residualShare is the share of
// their variance that remains.
func fitLine(
	series changepoint.Series, cells changepoint.Interval, getPredictor func(cell int) float64,
) (slope, residualShare float64) {
	total, meanX := series.Sum(cells), 0.0
	for cell := cells.First; cell < cells.End; cell++ {
		meanX += getPredictor(cell) * series[cell].Weight / total.Weight
	}
	var sumXX, sumYY, sumXY float64
	for cell := cells.First; cell < cells.End; cell++ {
		x, y, weight := getPredictor(cell)-meanX, series[cell].GetLevel()-total.GetLevel(), series[cell].Weight
		sumXX, sumYY, sumXY = sumXX+float64(weight*x*x), sumYY+float64(weight*y*y), sumXY+float64(weight*x*y)
	}
	if !(sumXX*sumYY > 0) {
		return 0, 1
	}
	return sumXY / sumXX, 1 - sumXY*sumXY/(sumXX*sumYY)
}
