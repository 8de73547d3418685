package investigate

import (
	"context"
	"fmt"
	"slices"

	"github.com/epochstore/epochstore/internal/coverage"
	"github.com/epochstore/epochstore/internal/investigate/callgraph"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
)

// confirmStoppedConsumers takes the silence of a consumer for an outage if its traces are complete, and its messages
// are still sent. While they are incomplete, a crash and late records give the same data.
func (a *coverageStage) confirmStoppedConsumers(ctx context.Context) error {
	silences := slices.DeleteFunc(a.scope.ListSymptoms(), func(symptom *detect.Symptom) bool {
		return !symptom.IsSilence() || symptom.Signal != model.Traces || !symptom.IsOngoing ||
			!a.scope.Services[symptom.Service].IsConsumer || a.scope.Timeline.GetDuration(symptom.Cells).Minutes() < 1
	})
	for _, silence := range silences[:min(len(silences), minConsumerCount)] {
		coverages, err := a.getServiceCoverage(ctx, []string{silence.Service})
		if err != nil {
			return err
		}
		if slices.ContainsFunc(coverages, func(entry coverage.Coverage) bool {
			return entry.Service == silence.Service && entry.Signal == model.Traces && !entry.Complete
		}) {
			continue
		}
		if hasBacklog, err := a.hasUnprocessedMessages(ctx, silence); err != nil {
			return err
		} else if hasBacklog {
			localize.ConfirmOutage(silence)
		}
	}
	return nil
}

// hasUnprocessedMessages reports whether the producer of the consumer of silence goes on, and no service has taken over.
func (a *coverageStage) hasUnprocessedMessages(ctx context.Context, silence *detect.Symptom) (bool, error) {
	windows := callgraph.Windows{
		Baseline: a.scope.GetBaselineTimes(silence), Current: a.scope.Timeline.GetTimes(silence.Cells),
	}
	windows.Baseline.Start = max(windows.Baseline.Start, windows.Baseline.End-defaultCurrentNanos)
	windows.Current.Start = max(windows.Current.Start, windows.Current.End-minute)
	isSmall := a.isSmallTenant()
	result, err := a.readDeliveries(ctx, silence.Service, windows, isSmall)
	if err != nil || localize.CanHaveBacklog(result.Deliveries[0]) { // Messages usually wait for a scheduled consumer.
		return false, err
	}
	countByService := func(filters ...query.Filter) (rates [2]map[string]float64, _ error) {
		for index, times := range [...]model.TimeRange{windows.Baseline, windows.Current} {
			rows, err := a.queryRows(ctx, query.Request{
				Signal: model.Traces, Filter: filters, GroupBy: []string{"service"}, Limit: query.MaxLimit,
				Aggregates: []query.Aggregate{{Op: query.OpCount}},
			}, times)
			if err != nil {
				return rates, err
			}
			rates[index] = map[string]float64{}
			for _, row := range rows {
				rates[index][fmt.Sprint(row.Group[0])] = row.Values[0] * float64(second) / float64(times.End-times.Start)
			}
		}
		return rates, nil
	}
	producer := result.Deliveries[0][len(result.Deliveries[0])/2].Producer
	sendRates, err := countByService(report.FilterEqual("service", producer.Service),
		report.FilterEqual("kind", "producer"), report.FilterEqual("name", producer.Name))
	// The span name can cover other queues, so it must have lost less than half of the consumer's rate.
	before, after := sendRates[0][producer.Service], sendRates[1][producer.Service]
	if err != nil || before-after >= min(before, silence.Baseline)/2 {
		return false, err
	}
	consumerRates, err := countByService(report.FilterEqual("kind", "consumer"))
	for service, rate := range consumerRates[1] {
		if rate-consumerRates[0][service] > max(silence.Baseline, consumerRates[0][service])/2 {
			return false, err
		}
	}
	return true, err
}
