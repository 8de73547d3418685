package investigate

import (
	"context"
	"math"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/summary"
)

// metricScreening is what the metrics of one service show. It is immutable.
type metricScreening struct {
	pointCounts       [2]int64 // By window.
	baselineExtent    model.TimeRange
	hasStopped        bool
	isTruncated       bool
	hasKnownIncreases bool // Set only from summaries.
	peers             []string
	rollouts          []rollout
	anomalies         []anomaly
}

func (m *metricSet) screen(trafficRatio float64) *metricScreening {
	return &metricScreening{
		pointCounts: m.pointCounts, baselineExtent: m.findBaselineExtent(m.exposure), hasStopped: m.hasStopped(), isTruncated: m.isTruncated, peers: m.listPeers(),
		rollouts: m.findRollouts(m.appearances), anomalies: m.detectAnomalies(trafficRatio),
	}
}

// metricTask is the cache key of a metricScreening from summaries, which many requests have in common.
type metricTask struct {
	service string
	whole   windows // The whole minutes of the windows.
	// isStartPartial tells, by window, that the summaries start one minute before whole.
	isStartPartial [2]bool
	pointCounts    [2]int64 // By window, in the summaries.
	trafficStep    int      // The logarithm of the traffic ratio, in quarters of an octave.
}

func countPoints(minutes []*summary.Summary) (pointCount int64) {
	for _, stored := range minutes {
		pointCount += stored.CountRecords().PointCount
	}
	return pointCount
}

// screenMetrics reads the raw points if they are few or the windows are short, and uses the summaries otherwise.
func (r reader) screenMetrics(
	ctx context.Context, task screenTask, minutes [2][]*summary.Summary, trafficRatio float64,
) (screened *metricScreening, err error) {
	service, compared := task.service, task.compared
	pointCount := countPoints(minutes[baseline]) + countPoints(minutes[current])
	limit := task.size.divide(maxRawPointsPerLong)
	if compared.getShorterLength() < shortWindowNanos {
		limit = task.size.divide(maxRawPointsPerShort)
	}
	hasWholeMinutes := compared.shrink(minute).getShorterLength() >= 2*minute
	if pointCount == 0 || (pointCount > limit && (hasWholeMinutes || task.size.isLarge())) {
		if screened, err = r.screenMetricSummaries(ctx, service, compared, minutes, trafficRatio); err != nil || screened.hasKnownIncreases || task.size.isLarge() {
			return screened, err
		}
		// Processes start and stop too often, so the end of each window is read instead.
		totalNanos := float64(getLength(compared.Baseline) + getLength(compared.Current))
		lengthNanos := max(ceilTime(int64(totalNanos*maxRawPointsPerShort/2/float64(pointCount)), minute), minute)
		for _, times := range []*model.TimeRange{&compared.Baseline, &compared.Current} {
			times.Start = max(times.Start, times.End-lengthNanos)
		}
	}
	release, err := r.acquireRawRead(ctx)
	if err != nil {
		return nil, err
	}
	defer release()
	raw, err := r.scanPoints(ctx, compared, filterEqual("service", service))
	if err == nil {
		err = r.runScheduled(ctx, func() { screened = raw.aggregate().screen(trafficRatio) })
	}
	return screened, err
}

func (r reader) screenMetricSummaries(
	ctx context.Context, service string, compared windows, minutes [2][]*summary.Summary, trafficRatio float64,
) (*metricScreening, error) {
	const ratioStepsPerOctave, screeningBytes = 4, 1024
	task := metricTask{service: service, whole: compared.shrink(minute), trafficStep: int(math.Round(ratioStepsPerOctave * math.Log2(min(trafficRatio, math.MaxFloat32))))}
	for window, times := range compared.list() {
		// The minute before whole supplies the previous value of each counter. The one after it is not part of the key.
		if task.isStartPartial[window] = times.Start%minute != 0; times.End%minute != 0 {
			minutes[window] = minutes[window][:max(len(minutes[window])-1, 0)]
		}
		task.pointCounts[window] = countPoints(minutes[window])
	}
	t := newTimeline(task.whole, minute)
	return getCachedIfKeyed(ctx, r, task.whole.getShorterLength() > 0, task, func(ctx context.Context) (screened *metricScreening, sizeBytes int64, err error) {
		var described [2]*windowMetrics
		for window, whole := range task.whole.list() {
			key := windowMetricsTask{service, whole, t.stepNanos, task.isStartPartial[window], task.pointCounts[window]}
			described[window], err = getCachedIfKeyed(ctx, r, !whole.IsEmpty(), key, func(ctx context.Context) (result *windowMetrics, sizeBytes int64, err error) {
				err = r.runWithWorkspace(ctx, func(buffers *workspace) {
					result = describeWindow(whole, t.stepNanos, minutes[window], buffers)
					sizeBytes = result.getSizeBytes()
				})
				return result, sizeBytes, err
			})
			if err != nil {
				return nil, 0, err
			}
		}
		err = r.runWithWorkspace(ctx, func(buffers *workspace) {
			screened = compareWindows(t, described, buffers).screen(math.Exp2(float64(task.trafficStep) / ratioStepsPerOctave))
			screened.hasKnownIncreases = described[baseline].hasKnownIncreases && described[current].hasKnownIncreases
		})
		return screened, screeningBytes, err
	})
}

// windowMetricsTask is the cache key of a windowMetrics. Its fields are those of metricTask, for one window.
type windowMetricsTask struct {
	service        string
	whole          model.TimeRange
	stepNanos      int64
	isStartPartial bool
	pointCount     int64
}

// getCachedIfKeyed is getCachedAcrossEpochs if isKeyed, and otherwise computes. An empty range does not identify its minutes.
func getCachedIfKeyed[Value any](ctx context.Context, r reader, isKeyed bool, task any, compute func(context.Context) (Value, int64, error)) (Value, error) {
	if isKeyed {
		return getCachedAcrossEpochs(ctx, r, task, compute)
	}
	value, _, err := compute(ctx)
	return value, err
}

// runWithWorkspace is runScheduled with a workspace, which compute must not retain.
func (r reader) runWithWorkspace(ctx context.Context, compute func(*workspace)) error {
	return r.runScheduled(ctx, func() {
		buffers := acquireWorkspace()
		defer buffers.release()
		compute(buffers)
	})
}
