package investigate

import (
	"context"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/investigate/attribution"
	"github.com/epochstore/epochstore/internal/investigate/breakdown"
	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
)

// maxOutcomeCount limits the services whose outcomes are searched in rows, and half of the symptoms that are broken down.
const maxOutcomeCount = 4

// examineOutcomes finds business failures, which leave the status of a request successful, and the segments that have
// them. A rise is harmless as far as a new mix of segments accounts for it, and a diluted one needs a segment.
func (a *outcomeStage) examineOutcomes(ctx context.Context) error {
	if err := a.discoverOutcomes(ctx); err != nil {
		return err
	}
	symptoms := a.listOutcomes()
	results := make([]breakdownResult, min(len(symptoms), 2*maxOutcomeCount))
	err := admission.ForEach(ctx, len(results), readConcurrency, func(ctx context.Context, index int) (err error) {
		results[index], err = a.breakDownOutcome(ctx, symptoms[index])
		return err
	})
	for index, result := range results {
		symptom := symptoms[index]
		symptom.Segments, symptom.Evidence = result.Segments, max(symptom.Evidence, min(result.Evidence, symptom.MaxEvidence))
	}
	for _, symptom := range symptoms {
		var mixShare float64
		for index, result := range results {
			if symptoms[index].Service == symptom.Service && localize.Coincide(symptoms[index], symptom) {
				mixShare = max(mixShare, result.MixShare)
			}
		}
		if symptom.Segments == nil && !symptom.IsRequested() {
			symptom.Discount(symptom.Baseline + float64(mixShare*(symptom.Current-symptom.Baseline)))
			symptom.IsDiluted = symptom.IsDiluted || mixShare > 0 && symptom.Effect < 1
		}
	}
	for service := range a.scope.IterateNotable() {
		service.Symptoms = slices.DeleteFunc(service.Symptoms, func(symptom detect.Symptom) bool {
			return symptom.IsDiluted && symptom.Segments == nil
		})
	}
	return err
}

// listOutcomes omits the counters of failures that the status of spans shows too.
func (a *outcomeStage) listOutcomes() []*detect.Symptom {
	return slices.DeleteFunc(a.scope.ListSymptoms(), func(symptom *detect.Symptom) bool {
		return !symptom.IsOutcome() || slices.ContainsFunc(a.scope.Services[symptom.Service].Symptoms, func(other detect.Symptom) bool {
			return other.IsTraceable() && other.Kind == symptom.Kind && !other.IsProvisional && localize.Coincide(&other, symptom)
		})
	})
}

func (a *outcomeStage) breakDownOutcome(ctx context.Context, symptom *detect.Symptom) (breakdownResult, error) {
	if symptom.Signal == model.Metrics {
		return a.breakDownCounter(ctx, symptom)
	}
	rate := symptom.BadRate / symptom.Current
	return a.breakDown(ctx, &attribution.RecordGroup{
		Service: symptom.Service, Signal: symptom.Signal, Filters: report.FilterPopulation(symptom),
		Windows: a.scope.SelectWindows(symptom, rate, breakdownSampleSize),
	}, rate, breakdownTask{Question: questionSegments, BadValues: symptom.BadValues})
}

// breakDownCounter compares the labels of the streams of symptom.
func (a *outcomeStage) breakDownCounter(ctx context.Context, symptom *detect.Symptom) (breakdownResult, error) {
	queries := report.PlanMetricQueries(a.scope, symptom)
	if queries[0].Times.IsEmpty() {
		return breakdownResult{}, nil
	}
	requests := []query.Request{queries[0].BuildCountRequest(), queries[1].BuildCountRequest()}
	requests[0].Limit, requests[1].Limit = 5*breakdownSampleSize, 5*breakdownSampleSize
	rows, err := a.queryOwner(ctx, symptom.Service, requests...)
	var windows breakdown.Windows
	var exposures [2]float64
	for window := range rows {
		windows[window] = queries[window].ListRecords(rows[window])
		if times := queries[window].Times; symptom.Measure == detect.MeasureRate {
			exposures[window] = time.Duration(times.End - times.Start).Seconds()
		}
	}
	return findSegments(windows, exposures), err
}

// findSegments returns the segments whose own rise would be a symptom or, without any, the share of the mix.
func findSegments(windows breakdown.Windows, exposures [2]float64) (result breakdownResult) {
	isShare := exposures[0] == 0
	for _, segment := range windows.FindSegments(exposures) {
		counts := windows.CountRecords(segment)
		if !isShare || detect.RejectionTest.ComputeEffect(counts[0].GetLevel(), counts[1].GetLevel()) >= 1 {
			result.Segments = append(result.Segments, segment)
		}
		if isShare { // The share of one segment can be clear although that of all is not.
			separator := attribution.Separator{Deviance: changepoint.ComputeBinomialDeviance(counts[0], counts[1])}
			result.Evidence = max(result.Evidence, separator.GetEvidence())
		}
	}
	if isShare && result.Segments == nil {
		result.MixShare = windows.ComputeMixShare()
	}
	return result
}
