package investigate

import (
	"cmp"
	"context"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/investigate/attribution"
	"github.com/epochstore/epochstore/internal/investigate/breakdown"
	"github.com/epochstore/epochstore/internal/investigate/callgraph"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/detect/metrics"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/rollup"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/semconv"
	"github.com/epochstore/epochstore/internal/wire"
)

const (
	// The rollups lack most outcomes, so outcomeProbeSize recent records of each signal show which services have any.
	// That is enough for maxProbedServices.
	outcomeProbeSize, maxProbedServices = 1500, 128
	// maxOutcomeRecords is about the most records that one query for outcomes scans.
	maxOutcomeRecords = 200_000
	// probeAgeNanos is the age of the first baseline with which the outcomes of a request without one are compared.
	probeAgeNanos = 30 * minute
)

// discoverOutcomes adds the rises of bad outcomes in attributes and in counters of unknown meaning. It searches the
// services whose rollups have a sign of those or else, unless requests are degraded, the scope in a small tenant.
func (a *outcomeStage) discoverOutcomes(ctx context.Context) error {
	var services []string
	isDegraded := !a.request.Symptom.IsZero()
	for _, symptom := range a.scope.ListSymptoms() {
		isDegraded = isDegraded || symptom.IsTraceable() && symptom.IsOngoing && !symptom.IsProvisional && a.scope.IsClear(symptom)
	}
	for _, symptom := range a.listOutcomes() {
		if len(services) < maxOutcomeCount && (!isDegraded || symptom.Kind == detect.Rejections) {
			services = append(services, symptom.Service)
		}
	}
	signals := []model.Signal{model.Traces, model.Logs}
	for _, name := range a.scope.ListExamined() {
		if len(services) < maxOutcomeCount && !isDegraded && a.scope.Services[name].HasDeclineLogs {
			services = append(services, name)
		}
	}
	if len(services) == 0 && !isDegraded {
		if !a.canProbeScope() {
			return nil
		}
		services, signals = a.scope.ListServices(), model.Signals[:]
	}
	services = slices.Compact(slices.Sorted(slices.Values(services)))
	symptoms := make([][]detect.Symptom, len(signals))
	hasOutcomes := make([]bool, len(signals))
	err := admission.ForEach(ctx, len(signals), len(signals), func(ctx context.Context, index int) (err error) {
		switch signal := signals[index]; {
		case a.scope.SumRates(signal, services...) == 0:
		case signal == model.Metrics:
			symptoms[index], hasOutcomes[index], err = a.discoverCounterOutcomes(ctx, services)
		default:
			symptoms[index], hasOutcomes[index], err = a.discoverRecordOutcomes(ctx, signal, services)
		}
		return err
	})
	a.hasUnreadHistory = a.hasUnreadHistory || a.scope.Timeline.IsOpen &&
		slices.Contains(hasOutcomes, true) && a.hasRecordsBefore(a.windows.current.End-2*probeAgeNanos)
	for _, symptom := range slices.Concat(symptoms...) {
		a.scope.AddSymptom(symptom)
	}
	return err
}

// canProbeScope is false in a large tenant, where each read of rows involves many nodes. A healthy investigation there
// reads only rollups.
func (a *outcomeStage) canProbeScope() bool {
	// The margin allows for the error of the estimate.
	return len(a.scope.Services) <= maxProbedServices && (a.isFleetWide || a.tenantSize <= 2*maxProbedServices)
}

// selectProbeWindows returns the last whole minutes of the current window, and as many from the given baseline or
// from ageNanos earlier. Each has about recordCount records of a source with rate.
func (a *outcomeStage) selectProbeWindows(rate, recordCount float64, ageNanos int64) callgraph.Windows {
	const maxMinutes = 4
	length := int64(min(localize.RoundToPowerOfTwo(recordCount/rate/60), maxMinutes) * float64(minute))
	end := model.FloorTime(a.windows.current.End, minute)
	start := max(end-ageNanos-length, a.observedFromNanos)
	if baseline := a.windows.baseline; !baseline.IsEmpty() {
		start = max(baseline.Start, model.FloorTime(baseline.End, minute)-length)
	}
	current := model.TimeRange{Start: max(end-length, min(a.windows.current.Start, end-minute)), End: end}
	return callgraph.Windows{Baseline: model.TimeRange{Start: start, End: min(start+length, current.Start)}, Current: current}
}

type outcomeProbeTask struct {
	Signal   model.Signal    `cbor:"1,keyasint"`
	Services []string        `cbor:"2,keyasint"`
	Times    model.TimeRange `cbor:"3,keyasint"`
}

var outcomeProbeRead = ownedRead[outcomeProbeTask, []string]{"investigate.outcome_probe.1", reader.probeOutcomes}

// probeOutcomes returns the few services that have the most bad outcomes in the first records of task.
func (r reader) probeOutcomes(ctx context.Context, task outcomeProbeTask) (cbor.RawMessage, error) {
	id, err := r.identifyRows(ctx, task.Signal, task.Services, task.Times)
	if err != nil {
		return nil, err
	}
	key := readKey{xxh3.Hash128(wire.Marshal(task)), [2]rowsID{id}}
	return r.getEncodedResult(ctx, key, func(ctx context.Context) (any, error) {
		rows, err := r.scanFirstRows(ctx, query.ScanRequest{
			Signal: task.Signal, Times: task.Times, Filter: []query.Filter{report.FilterIn("service", task.Services)},
			Limit: outcomeProbeSize,
		}, false)
		recordsByService, badCounts := map[string][]breakdown.Record{}, map[string]float64{}
		err = cmp.Or(err, admission.Run(ctx, func(context.Context) error {
			for index, record := range convertRows(rows) {
				row := rows[index]
				origin := row.source.FindColumn(block.ColumnOrigin, block.Bytes).GetRowBytes(row.index)
				service := string(block.GetOriginService(origin))
				recordsByService[service] = append(recordsByService[service], record)
			}
			for service, records := range recordsByService {
				if count := breakdown.CountBadOutcomes(records); count > 0 {
					badCounts[service] = count
				}
			}
			return nil
		}))
		services := slices.SortedFunc(maps.Keys(badCounts), func(left, right string) int {
			return cmp.Or(cmp.Compare(badCounts[right], badCounts[left]), cmp.Compare(left, right))
		})
		return services[:min(len(services), maxOutcomeCount)], err
	})
}

// findBadValues returns the outcomes of service whose share has risen. With followUp.readsHistory, it tries baselines
// of growing ages.
func (a *outcomeStage) findBadValues(
	ctx context.Context, signal model.Signal, service string,
) ([]breakdown.Condition, error) {
	const ageFactor = 3
	rate := a.scope.SumRates(signal, service)
	for ageNanos := probeAgeNanos; ; ageNanos = min(ageFactor*ageNanos, day) {
		group := &attribution.RecordGroup{
			Service: service, Signal: signal, Filters: report.ListPopulationFilters(service, nil),
			Windows: a.selectProbeWindows(max(rate, 1), 2*breakdownSampleSize, ageNanos),
		}
		_, err := a.breakDown(ctx, group, rate, breakdownTask{Question: questionBadValues})
		if err != nil || group.Segment != nil || !a.followUp.readsHistory || ageNanos == day ||
			!a.scope.Timeline.IsOpen || group.Windows.Baseline.Start <= a.observedFromNanos {
			return group.Segment, err
		}
	}
}

// discoverRecordOutcomes also reports whether any of services has bad outcomes.
func (a *outcomeStage) discoverRecordOutcomes(
	ctx context.Context, signal model.Signal, services []string,
) (symptoms []detect.Symptom, hasOutcomes bool, err error) {
	times := a.selectProbeWindows(a.scope.SumRates(signal, services...), outcomeProbeSize, probeAgeNanos).Current
	services, err = outcomeProbeRead.runOnOwner(ctx, a.reader, services[0], outcomeProbeTask{signal, services, times})
	symptoms = make([]detect.Symptom, len(services))
	err = cmp.Or(err, admission.ForEach(ctx, len(services), readConcurrency, func(ctx context.Context, index int) error {
		service := services[index]
		badValues, err := a.findBadValues(ctx, signal, service)
		if err != nil || badValues == nil || !a.canReadTimeline(a.scope.SumRates(signal, service)) {
			return err
		}
		filter := []query.Filter{breakdown.FilterAny(badValues...)}
		series, err := a.readShares(ctx, signal, []string{service}, filter, badValues[0].FilterKey())
		if err != nil {
			return err
		}
		symptom := detect.FindNamedShare(a.scope.Timeline, series[service][0], series[service][1])
		symptom.Service, symptom.Signal, symptom.Filter = service, signal, filter
		symptom.SetBadValues(badValues)
		symptoms[index] = symptom
		return nil
	}))
	return slices.DeleteFunc(symptoms, func(symptom detect.Symptom) bool {
		return !detect.NeedsBreakdown(&symptom.Shift)
	}), len(services) > 0, err
}

// canReadTimeline reports whether a source of rate records a second has few enough in the cells that readShares reads.
func (a *outcomeStage) canReadTimeline(rate float64) bool {
	timeline, nanos := a.scope.Timeline, namedLookbackNanos
	if !timeline.IsOpen {
		nanos = a.windows.baseline.End - a.windows.baseline.Start
	}
	return rate*(time.Duration(nanos)+timeline.GetDuration(timeline.GetCurrent())).Seconds() <= maxRawRecordCount
}

var outcomePattern = regexp.MustCompile("(?i)" + strings.Join(slices.Concat(semconv.DeclineWords, semconv.DecisionWords), "|"))

// discoverCounterOutcomes also reports whether any of services has a counter of outcomes.
func (a *outcomeStage) discoverCounterOutcomes(
	ctx context.Context, services []string,
) (symptoms []detect.Symptom, hasOutcomes bool, _ error) {
	times := a.selectProbeWindows(1, 120, probeAgeNanos).Current
	if a.scope.SumRates(model.Metrics, services...)*time.Duration(times.End-times.Start).Seconds() > maxOutcomeRecords {
		return nil, false, nil
	}
	counters, err := a.discoverMetrics(ctx, services, outcomePattern, times, metrics.HasUnknownOutcome)
	// The table Metrics is derived from rows, so only the recent grids are read at first.
	layout, skippedCount := a.layout, 0
	for layout.IsOpen && !a.followUp.readsHistory &&
		layout.Grids[0].GetTimes().End < a.windows.current.Start-namedLookbackNanos {
		skippedCount, layout.Grids = skippedCount+layout.Grids[0].CellCount, layout.Grids[1:]
	}
	for _, counter := range counters {
		if !a.canReadTimeline(a.scope.SumRates(model.Metrics, counter.Service)) {
			continue
		}
		rollups, err := a.Rollups.Read(ctx, a.snapshot, rollup.Request{
			Services: []string{counter.Service}, Grids: layout.Grids, Tables: summary.Health | summary.Metrics,
			MetricName: counter.Name,
		})
		if err != nil {
			return nil, false, err
		}
		layout.CurrentStart = a.layout.CurrentStart - skippedCount
		for _, symptom := range metrics.FindUnknownOutcomes(layout.buildTimeline(), rollups[0]) {
			symptom.MoveCells(skippedCount)
			symptoms = append(symptoms, symptom)
		}
	}
	return symptoms, len(counters) > 0, err
}
