package suite

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/bench/accuracy/score"
	"github.com/epochstore/epochstore/bench/accuracy/simulation"
	"github.com/epochstore/epochstore/bench/accuracy/store"
	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/loadgen"
	"github.com/epochstore/epochstore/internal/model"
)

// listLoadScenarios has the incidents of the load generator, whose answers the benchmarks require to be right.
// With a lag, one signal of half or all of the services lacks that much time, which can hold all of the fault.
func (o Options) listLoadScenarios(scenarios []loadgen.Scenario, lag time.Duration) (cases []Case) {
	for _, scenario := range scenarios {
		for seed := o.FirstSeed; seed < o.FirstSeed+o.SeedCount; seed++ {
			cases = append(cases, Case{Family: string(scenario), ID: fmt.Sprint(seed), Load: func() (*store.Input, score.Label, error) {
				return generateLoad(scenario, simulation.NewRandom(seed, xxh3.HashString(string(scenario))), o.getEndTime(seed), lag)
			}})
		}
	}
	return cases
}

func generateLoad(
	scenario loadgen.Scenario, random *simulation.Random, now time.Time, lag time.Duration,
) (_ *store.Input, label score.Label, _ error) {
	const flushDelay = 10 * time.Second
	serviceCount := simulation.DrawElement(random, 6, 8, 12)
	recordRate := float64(serviceCount * simulation.DrawElement(random, 20, 40))
	fleet, err := loadgen.NewFleet(loadgen.Config{
		Seed: random.Uint64(), ServiceCount: serviceCount, HostCount: 6 * serviceCount, SeriesPerHost: 60,
		SpansPerSecond: recordRate, LogsPerSecond: recordRate,
	})
	if err != nil {
		return nil, label, err
	}
	length, end := simulation.DrawElement(random, 3*time.Minute, 5*time.Minute), now.Add(-flushDelay).Truncate(time.Second)
	start := end.Add(-length)
	options := loadgen.IncidentOptions{
		Scenario: scenario, Seed: random.Uint64(), Onset: model.Time(start.UnixNano() + random.Int64N(int64(length/3))),
	}
	lateSignal, lateDivisor := simulation.DrawElement(random, model.Signals[:]...), simulation.DrawElement[uint64](random, 1, 2)
	if label.IsLate = lag > 0; label.IsLate && random.DrawBool(0.5) && scenario != loadgen.ScenarioMemoryLeak {
		options.Onset = model.Time(end.Add(-lag).UnixNano() + random.Int64N(int64(flushDelay)))
	}
	incident, err := fleet.PlanIncident(options)
	if err != nil {
		return nil, label, err
	}
	for _, cause := range incident.Causes {
		label.Causes = append(label.Causes, score.Expected{
			Locations: []string{cause.Service}, Kinds: []string{cause.Kind}, Values: slices.Sorted(maps.Values(cause.Attributes)),
		})
	}
	if scenario == loadgen.ScenarioCrossServiceZone {
		label.Causes = []score.Expected{{Locations: label.Causes[0].Values}}
	}
	input := &store.Input{Now: now, Watermarks: map[store.Stream]time.Time{}, Request: client.InvestigationRequest{
		Service: simulation.DrawElement(random, "", incident.SymptomService),
		Current: client.Window{Start: start, End: end}, Baseline: client.Window{Start: start.Add(-length), End: start},
	}}
	times := model.TimeRange{Start: start.Add(-length - flushDelay).UnixNano(), End: now.UnixNano()}
	generation := loadgen.GenerateOptions{Times: times, Incidents: []*loadgen.Incident{incident}}
	return input, label, generateBatches(fleet, generation, input, func(batch *loadgen.Batch) bool {
		return !label.IsLate || batch.Signal != lateSignal || batch.Watermark <= now.Add(-lag).UnixNano() ||
			xxh3.HashString(batch.Service)%lateDivisor != 0 && batch.Service != incident.SymptomService
	})
}

// generateBatches adds to input the batches of options for which hasArrived is true.
func generateBatches(
	fleet *loadgen.Fleet, options loadgen.GenerateOptions, input *store.Input, hasArrived func(*loadgen.Batch) bool,
) error {
	const maxBatchBytes = 1 << 20
	lastIndexes := map[store.Stream]int{}
	options.WorkerCount = 1
	_, err := fleet.Generate(context.Background(), options, func(batch *loadgen.Batch) error {
		if !hasArrived(batch) {
			return nil
		}
		stream := store.Stream{Service: batch.Service, Signal: batch.Signal}
		input.Watermarks[stream] = time.Unix(0, batch.Watermark)
		// Concatenated OTLP requests are one request, which saves round trips to a cluster.
		index, exists := lastIndexes[stream]
		if !exists || len(input.Batches[index].Payload) > maxBatchBytes {
			index, input.Batches = len(input.Batches), append(input.Batches, store.Batch{Stream: stream})
			lastIndexes[stream] = index
		}
		input.Batches[index].Payload = append(input.Batches[index].Payload, batch.Payload...)
		return nil
	})
	return err
}
