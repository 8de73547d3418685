package query

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query/kernel"
	"github.com/epochstore/epochstore/internal/summary"
)

// logSummaryKey identifies the summaries of all services in a log range, for one signal.
type logSummaryKey struct {
	tenant     string
	log        model.LogRange
	signal     model.Signal
	metricsEnd int64 // See summary.BuildWithMetricsBefore.
}

// visitLogSummaries calls visit, concurrently, with the summaries of each signal in a log range or in the prefix of a
// flushed part. Their Metrics tables end at metricsEndNanos.
func (w *worker) visitLogSummaries(ctx context.Context, u *unit, metricsEndNanos int64, visit func([]summary.ServiceSummary)) error {
	return admission.ForEach(ctx, model.SignalCount, model.SignalCount, func(ctx context.Context, signalIndex int) error {
		key := logSummaryKey{w.Tenant, u.Log, model.Signals[signalIndex], math.MinInt64}
		if key.signal == model.Metrics && metricsEndNanos > u.Times.Start {
			key.metricsEnd = metricsEndNanos
		}
		if u.LastEpoch != 0 {
			summaries, _, err := w.summarizeRows(ctx, u, key, nil)
			visit(summaries)
			return err
		}
		summaries, err := w.getLogSummaries(ctx, *u, key)
		visit(summaries)
		return err
	})
}

// getLogSummaries returns the summaries of key.log, which lies within u. Each epoch extends the range, so it summarizes
// only the entries that follow the longest cached prefix.
func (w *worker) getLogSummaries(ctx context.Context, u unit, key logSummaryKey) ([]summary.ServiceSummary, error) {
	const maxCheckpointCount = 8
	engine := w.engine
	return engine.logSummaries.GetOrCompute(ctx, key, func(ctx context.Context) ([]summary.ServiceSummary, int64, error) {
		// The checkpoints are the ends of the newest cached ranges with the same start. They are only a hint.
		checkpointsKey := key
		checkpointsKey.log.Through = 0
		checkpoints, _ := engine.logCheckpoints.Get(checkpointsKey)
		updated := append(slices.Clone(checkpoints), key.log.Through)
		slices.Sort(updated)
		engine.logCheckpoints.Put(checkpointsKey, updated[max(len(updated)-maxCheckpointCount, 0):], 8*maxCheckpointCount)

		var prefix []summary.ServiceSummary
		u.Log = key.log
		if index, _ := slices.BinarySearch(checkpoints, key.log.Through); index > 0 {
			prefixKey := key
			prefixKey.log.Through, u.Log.After = checkpoints[index-1], checkpoints[index-1]
			var err error
			if prefix, err = w.getLogSummaries(ctx, u, prefixKey); err != nil {
				return nil, 0, err
			}
		}
		return w.summarizeRows(ctx, &u, key, prefix)
	})
}

// summarizeRows returns the summaries of the rows of u merged with prefix, and their size.
func (w *worker) summarizeRows(ctx context.Context, u *unit, key logSummaryKey, prefix []summary.ServiceSummary) ([]summary.ServiceSummary, int64, error) {
	var mutex sync.Mutex
	pieces := make(map[string][]*summary.Summary, len(prefix))
	addPieces := func(summaries []summary.ServiceSummary) {
		mutex.Lock()
		defer mutex.Unlock()
		for _, piece := range summaries {
			pieces[piece.Service] = append(pieces[piece.Service], piece.Summary)
		}
	}
	addPieces(prefix)
	allRows, allTimes := &program{shape: shape{Signal: key.signal}}, []model.TimeRange{model.AllTime}
	if u.LastEpoch != 0 { // The result is not cached, so it needs only the rows of the task.
		allTimes[0] = model.TimeRange{}
		for _, request := range w.Services {
			allRows.services, allTimes[0] = append(allRows.services, request.Service), allTimes[0].Union(request.Times)
		}
	}
	chunks, err := w.listChunks(ctx, u, allRows, allTimes)
	if err != nil {
		return nil, 0, err
	}
	err = w.forEachChunk(ctx, chunks, func(ctx context.Context, evaluator *kernel.Evaluator, c *chunk) error {
		if c.memtable != nil {
			addPieces(summary.BuildWithMetricsBefore(c.memtable, c.rowRanges[0].first, c.rowRanges[0].end, key.metricsEnd))
			return nil
		}
		columns := summary.ListColumns(key.signal)
		if key.signal == model.Metrics && c.times.Start >= key.metricsEnd {
			columns = []string{block.ColumnTime, block.ColumnOrigin}
		}
		source, rows, err := w.selectRowsWithColumns(ctx, evaluator, c, allRows, allTimes, columns)
		if err == nil && len(rows) > 0 {
			addPieces(summary.BuildWithMetricsBefore(source.Take(rows), 0, len(rows), key.metricsEnd))
		}
		return err
	})
	if err != nil {
		return nil, 0, err
	}
	merged := make([]summary.ServiceSummary, 0, len(pieces))
	var sizeBytes int64
	err = admission.Run(ctx, func(context.Context) error {
		for _, service := range slices.Sorted(maps.Keys(pieces)) {
			merged = append(merged, summary.ServiceSummary{Service: service, Summary: summary.Merge(pieces[service]...)})
			sizeBytes += merged[len(merged)-1].Summary.GetBuiltSizeBytes()
		}
		return nil
	})
	return merged, sizeBytes, err
}
