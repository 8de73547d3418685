package investigate

import (
	"context"
	"math/bits"
	"slices"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/cache"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/summary"
	"github.com/epochstore/epochstore/internal/wire"
)

// Windows are normally narrowed to whole summary buckets and metrics to whole minutes. These limits select the
// cases in which that would lose too much and raw records are cheap enough to read.
const (
	shortWindowNanos     = 5 * minute
	longWindowNanos      = 9 * minute
	maxTrimmedRecords    = 200_000
	maxRawPointsPerShort = 400_000
	maxRawPointsPerLong  = 120_000
)

// fleetSize is the number of services of a tenant in units of 32, rounded up to a power of two. It divides the limits on
// raw records, so that their total does not grow with the fleet.
type fleetSize int64

func getFleetSize(serviceCount int) fleetSize {
	const unitCount = 32
	return 1 << bits.Len(uint(max(serviceCount-1, 0)/unitCount))
}

// isLarge reports whether the limits apply without exception, even where summaries leave little of a window.
func (f fleetSize) isLarge() bool { return f > 4 }

func (f fleetSize) divide(limit int64) int64 { return limit / int64(f) }

// screening is what the summaries of one service show. It is small, so that it can cross the network.
type screening struct {
	_ struct{} `cbor:",toarray"`

	Service string
	Records [2]recordCounts // By window.
	// BaselineExtents has, for each signal, the part of the baseline from its first record to its last.
	BaselineExtents [model.SignalCount]model.TimeRange
	Spans           spanProfile
	// Anomalies has the strongest anomalies of logs and metrics, for each type and peer.
	Anomalies   []anomaly
	MetricPeers []string // The peers that metric labels name.
	Rollouts    []rollout
	// SilentHosts stopped handling requests during the current window, while other hosts continued.
	SilentHosts []string
	// HasMetricsStopped reports that the last third of the current window has no metric points, unlike the baseline.
	HasMetricsStopped bool
	// HasSkippedMetrics reports that the service has more than maxGroups metric series.
	HasSkippedMetrics bool
}

// screenTask is the cache key of a screening.
type screenTask struct {
	service  string
	compared windows
	size     fleetSize
}

func (w windows) isLong() bool { return w.getShorterLength() >= longWindowNanos }

// screenServices compares the windows for each service, and returns the encoded screenings. Long windows are narrowed
// to whole buckets and their baseline to whole minutes, so that concurrent investigations share the results.
func (r reader) screenServices(ctx context.Context, task servicesTask) ([][]byte, error) {
	compared := task.Windows
	if compared.isLong() {
		compared = windows{Baseline: shrinkRange(compared.Baseline, minute), Current: shrinkRange(compared.Current, summary.BucketNanos)}
	} else if task.FleetSize.isLarge() && compared.getShorterLength() >= minute {
		compared = compared.shrink(summary.BucketNanos)
	}
	keys := make([]resultKey, len(task.Services))
	for index, service := range task.Services {
		keys[index] = r.newResultKey(screenTask{service, compared, task.FleetSize})
	}
	cached, err := r.results.GetOrComputeBatch(ctx, keys, func(ctx context.Context, indexes []int) ([]cache.Sized[any], error) {
		services := make([]string, len(indexes))
		for position, index := range indexes {
			services[position] = task.Services[index]
		}
		return r.computeScreenings(ctx, services, compared, task.FleetSize)
	})
	screenings := make([][]byte, len(cached))
	for index, value := range cached {
		screenings[index], _ = value.([]byte)
	}
	return screenings, err
}

func (r reader) computeScreenings(ctx context.Context, services []string, compared windows, size fleetSize) ([]cache.Sized[any], error) {
	var summaries [2][][]*summary.Summary
	err := runConcurrently(ctx, len(summaries), func(ctx context.Context, window int) (err error) {
		summaries[window], err = r.queries.ReadSummaries(ctx, r.snapshot, services, compared.list()[window])
		return err
	})
	if err != nil {
		return nil, err
	}
	screenings := make([]cache.Sized[any], len(services))
	return screenings, runConcurrently(ctx, len(services), func(ctx context.Context, index int) error {
		minutes := [2][]*summary.Summary{summaries[baseline][index], summaries[current][index]}
		screened, err := r.screenService(ctx, screenTask{services[index], compared, size}, minutes)
		encoded := wire.Marshal(&screened)
		screenings[index] = cache.Sized[any]{Value: encoded, SizeBytes: resultEntryBytes + int64(cap(encoded))}
		return err
	})
}

// screenOnHomeNodes returns the screening of each service.
func (r reader) screenOnHomeNodes(ctx context.Context, services []string, compared windows, size fleetSize) ([]screening, error) {
	encoded, err := runOnHomeNodes(ctx, r, screenStep, servicesTask{Services: services, Windows: compared, FleetSize: size})
	if err != nil {
		return nil, err
	}
	screenings := make([]screening, len(services))
	const batchSize = 256
	return screenings, runConcurrently(ctx, (len(services)+batchSize-1)/batchSize, func(_ context.Context, batch int) (err error) {
		for index := batch * batchSize; err == nil && index < min((batch+1)*batchSize, len(services)); index++ {
			err = wire.Unmarshal(encoded[index], &screenings[index])
		}
		return err
	})
}

func (r reader) screenService(ctx context.Context, task screenTask, minutes [2][]*summary.Summary) (screening, error) {
	result, err := r.getSpansAndLogs(ctx, task, minutes)
	if err != nil {
		return result, err
	}
	metrics, err := r.screenMetrics(ctx, task, minutes, result.Spans.getTrafficRatio())
	if err != nil {
		return result, err
	}
	for window, pointCount := range metrics.pointCounts {
		result.Records[window][model.Metrics] = pointCount
	}
	// A service that logs only problems has no instances in a healthy baseline.
	if result.Records[baseline][model.Traces] == 0 && len(result.Rollouts) == 0 {
		result.Rollouts = metrics.rollouts
	}
	result.BaselineExtents[model.Metrics] = metrics.baselineExtent
	result.HasMetricsStopped, result.HasSkippedMetrics, result.MetricPeers = metrics.hasStopped, metrics.isTruncated, metrics.peers
	result.Anomalies = slices.Concat(result.Anomalies, metrics.anomalies)
	return result, nil
}

// bucketsTask is the cache key of the part of a screening that spans and logs in whole buckets show.
type bucketsTask struct {
	service      string
	narrowed     windows
	recordCounts [2]int64 // By window.
}

// getSpansAndLogs returns a screening without metrics. Its slices are shared.
func (r reader) getSpansAndLogs(ctx context.Context, task screenTask, minutes [2][]*summary.Summary) (result screening, err error) {
	result.Service = task.service
	if (task.compared.getShorterLength() < minute && !task.size.isLarge()) || hasAtMostRecords(minutes, task.size.divide(maxTrimmedRecords)) {
		release, err := r.acquireRawRead(ctx)
		if err != nil {
			return result, err
		}
		defer release()
		for window, times := range task.compared.list() {
			if minutes[window], err = r.trimSummaries(ctx, task.service, minutes[window], times); err != nil {
				return result, err
			}
		}
		err = r.runScheduled(ctx, func() { result.screenSpansAndLogs(task.compared, minutes, true) })
		return result, err
	}
	shared := bucketsTask{service: task.service, narrowed: task.compared.shrink(summary.BucketNanos)}
	for window, times := range shared.narrowed.list() {
		shared.recordCounts[window] = countSpansAndLogs(minutes[window], times)
	}
	return getCachedAcrossEpochs(ctx, r, shared, func(ctx context.Context) (screening, int64, error) {
		const screeningBytes, callBytes = 1024, 512
		err := r.runScheduled(ctx, func() { result.screenSpansAndLogs(shared.narrowed, minutes, false) })
		return result, screeningBytes + callBytes*int64(cap(result.Spans.Calls)), err
	})
}

// countSpansAndLogs counts the records of minutes in times, which consists of whole buckets.
func countSpansAndLogs(minutes []*summary.Summary, times model.TimeRange) (recordCount int64) {
	for _, stored := range minutes {
		if stored.IsEmpty() {
			continue
		}
		for bucket, count := range stored.CountRecords().Buckets {
			if times.Contains(int64(stored.Instances[0].Minute)*minute + int64(bucket)*summary.BucketNanos) {
				recordCount += count
			}
		}
	}
	return recordCount
}

// runScheduled calls compute within the CPU limit of queries. compute must not query.
func (r reader) runScheduled(ctx context.Context, compute func()) error {
	return admission.Run(ctx, func(context.Context) error {
		compute()
		return nil
	})
}

func (s *screening) screenSpansAndLogs(narrowed windows, trimmed [2][]*summary.Summary, isTrimmed bool) {
	t := newTimeline(narrowed, summary.BucketNanos)
	t.workspace = acquireWorkspace()
	defer t.workspace.release()
	instances := collectInstances(&t, trimmed)
	operations := collectOperations(&t, trimmed, isTrimmed)
	s.Spans = t.profileSpans(operations, instances)
	s.SilentHosts = t.findSilentHosts(instances)
	s.Rollouts = t.findRollouts(t.findAppearances(instances))
	for index := range operations {
		for window, total := range operations[index].totals {
			s.Records[window][model.Traces] += int64(total.Count)
		}
	}
	templates := collectTemplates(&t, trimmed)
	for window, total := range templates.totals {
		s.Records[window][model.Logs] = int64(total)
	}
	templates.addRequests(operations)
	s.Anomalies = t.detectLogAnomalies(templates, s.Spans.getTrafficRatio(), s.Rollouts)
	s.BaselineExtents[model.Traces] = t.findBaselineExtent(t.countSpans(operations))
	s.BaselineExtents[model.Logs] = t.findBaselineExtent(templates.counts)
}
