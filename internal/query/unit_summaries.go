package query

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/epochstore/epochstore/internal/cache"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query/kernel"
	"github.com/epochstore/epochstore/internal/summary"
	"github.com/epochstore/epochstore/internal/wire"
)

type partSummaryKey struct {
	tenant  string
	service string
	part    model.PartID
}

type logSummaryKey struct {
	tenant string
	log    model.LogRange
}

// readSummaries answers taskReadSummaries with one length-prefixed summary per element of Services.
func (w *worker) readSummaries(ctx context.Context) ([]byte, error) {
	var mutex sync.Mutex
	pieces := make([][]*summary.Summary, len(w.Services))
	err := runInParallel(ctx, len(w.Units), maxOpenUnits, func(ctx context.Context, unitIndex int) error {
		u := &w.Units[unitIndex]
		var requestIndexes []int
		var services []string
		for index, request := range w.Services {
			if request.Times.Overlaps(u.Times) {
				requestIndexes, services = append(requestIndexes, index), append(services, request.Service)
			}
		}
		summaries, err := w.readUnitSummaries(ctx, u, services)
		mutex.Lock()
		defer mutex.Unlock()
		for position, unitSummary := range summaries {
			if index := requestIndexes[position]; !unitSummary.IsEmpty() {
				pieces[index] = append(pieces[index], unitSummary.Slice(w.Services[index].Times))
			}
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	encoded := make([][]byte, len(w.Services))
	err = w.engine.runScheduled(ctx, w.Tenant, len(w.Services), func(index int) error {
		if merged := summary.Merge(pieces[index]...); !merged.IsEmpty() {
			encoded[index] = merged.AppendEncoded(nil)
		}
		return w.memory.reserve(2 * int64(len(encoded[index])))
	})
	var payload []byte
	for _, piece := range encoded {
		payload = wire.AppendBytes(payload, piece)
	}
	return payload, err
}

// readUnitSummaries returns the summary of each of the sorted services in u, or nil for a service without rows.
func (w *worker) readUnitSummaries(ctx context.Context, u *unit, services []string) ([]*summary.Summary, error) {
	if u.isWholePart() {
		return w.readPartSummaries(ctx, u, services)
	}
	all, err := w.getLogSummaries(ctx, u)
	if err != nil {
		return nil, err
	}
	summaries := make([]*summary.Summary, len(services))
	for position, service := range services {
		index, found := slices.BinarySearchFunc(all, service, func(s summary.ServiceSummary, name string) int { return strings.Compare(s.Service, name) })
		if found {
			summaries[position] = all[index].Summary
		}
	}
	return summaries, nil
}

func (w *worker) readPartSummaries(ctx context.Context, u *unit, services []string) ([]*summary.Summary, error) {
	keys := make([]partSummaryKey, len(services))
	for index, service := range services {
		keys[index] = partSummaryKey{w.Tenant, service, u.Part}
	}
	return w.engine.partSummaries.GetOrComputeBatch(ctx, keys, func(ctx context.Context, indexes []int) ([]cache.Sized[*summary.Summary], error) {
		opened, err := w.openUnit(ctx, u)
		if err != nil {
			return nil, err
		}
		missing := pickElements(services, indexes)
		stored, err := opened.reader.ReadSummaries(ctx, w.Tenant, missing)
		if err != nil {
			return nil, err
		}
		results := make([]cache.Sized[*summary.Summary], len(missing))
		return results, w.engine.scheduler.run(ctx, w.Tenant, func() error {
			for index, service := range missing {
				var pieces [][]byte
				for ; len(stored) > 0 && stored[0].Service == service; stored = stored[1:] {
					pieces = append(pieces, stored[0].Data)
				}
				decoded, err := decodeSummaries(pieces)
				if err != nil {
					return err
				}
				if len(decoded) > 0 {
					merged := summary.Merge(decoded...)
					results[index] = cache.Sized[*summary.Summary]{Value: merged, SizeBytes: merged.SizeBytes()}
				}
			}
			return nil
		})
	})
}

// getLogSummaries returns the summaries of all services in a log range or in the prefix of a flushed part.
// Each epoch extends the range, so it summarizes only the entries that follow the longest cached prefix.
func (w *worker) getLogSummaries(ctx context.Context, u *unit) ([]summary.ServiceSummary, error) {
	const maxCheckpointCount = 4
	engine := w.engine
	return engine.logSummaries.GetOrCompute(ctx, logSummaryKey{w.Tenant, u.Log}, func(ctx context.Context) ([]summary.ServiceSummary, int64, error) {
		// The checkpoints are the ends of the newest cached ranges with the same start. They are only a hint.
		checkpointsKey := logSummaryKey{w.Tenant, model.LogRange{Shard: u.Log.Shard, After: u.Log.After}}
		checkpoints, _ := engine.logCheckpoints.Get(checkpointsKey)
		updated := append(slices.Clone(checkpoints), u.Log.Through)
		slices.Sort(updated)
		engine.logCheckpoints.Put(checkpointsKey, updated[max(len(updated)-maxCheckpointCount, 0):], 8*maxCheckpointCount)

		var prefix []summary.ServiceSummary
		suffix := *u
		if index, _ := slices.BinarySearch(checkpoints, u.Log.Through); index > 0 {
			prefixUnit := *u
			prefixUnit.Log.Through, suffix.Log.After = checkpoints[index-1], checkpoints[index-1]
			var err error
			if prefix, err = w.getLogSummaries(ctx, &prefixUnit); err != nil {
				return nil, 0, err
			}
		}
		return w.summarizeRows(ctx, &suffix, prefix)
	})
}

// summarizeRows returns the summaries of the rows of u merged with prefix, and their size.
func (w *worker) summarizeRows(ctx context.Context, u *unit, prefix []summary.ServiceSummary) ([]summary.ServiceSummary, int64, error) {
	var mutex sync.Mutex
	pieces := map[string][]*summary.Summary{}
	addPieces := func(summaries []summary.ServiceSummary) {
		mutex.Lock()
		defer mutex.Unlock()
		for _, piece := range summaries {
			pieces[piece.Service] = append(pieces[piece.Service], piece.Summary)
		}
	}
	addPieces(prefix)
	err := runInParallel(ctx, model.SignalCount, model.SignalCount, func(ctx context.Context, signalIndex int) error {
		allRows, allTimes := &program{shape: shape{Signal: model.Signals[signalIndex]}}, []model.TimeRange{model.AllTime}
		chunks, err := w.listChunks(ctx, u, allRows, allTimes)
		if err != nil {
			return err
		}
		return w.forEachChunk(ctx, chunks, func(ctx context.Context, evaluator *kernel.Evaluator, c *chunk) error {
			if c.memtable != nil {
				addPieces(summary.Build(c.memtable, c.rowRanges[0].first, c.rowRanges[0].end))
				return nil
			}
			columns := summary.ListColumns(allRows.Signal)
			source, rows, err := w.selectRowsWithColumns(ctx, evaluator, c, allRows, allTimes, columns)
			if err == nil && len(rows) > 0 {
				addPieces(summary.Build(source.Take(rows), 0, len(rows)))
			}
			return err
		})
	})
	if err != nil {
		return nil, 0, err
	}
	var merged []summary.ServiceSummary
	var sizeBytes int64
	err = w.engine.scheduler.run(ctx, w.Tenant, func() error {
		for _, service := range slices.Sorted(maps.Keys(pieces)) {
			merged = append(merged, summary.ServiceSummary{Service: service, Summary: summary.Merge(pieces[service]...)})
			sizeBytes += merged[len(merged)-1].Summary.SizeBytes()
		}
		return nil
	})
	return merged, sizeBytes, err
}

// listServices answers taskListServices with length-prefixed names.
func (w *worker) listServices(ctx context.Context) ([]byte, error) {
	var mutex sync.Mutex
	found := map[string]struct{}{}
	undecided := make([][]string, len(w.Units))
	err := runInParallel(ctx, len(w.Units), maxOpenUnits, func(ctx context.Context, unitIndex int) (err error) {
		var present []string
		present, undecided[unitIndex], err = w.listUnitServices(ctx, &w.Units[unitIndex])
		mutex.Lock()
		defer mutex.Unlock()
		for _, service := range present {
			found[service] = struct{}{}
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	err = runInParallel(ctx, len(w.Units), maxOpenUnits, func(ctx context.Context, unitIndex int) error {
		mutex.Lock()
		services := slices.DeleteFunc(undecided[unitIndex], func(service string) bool { _, isFound := found[service]; return isFound })
		mutex.Unlock()
		slices.Sort(services)
		summaries, err := w.readPartSummaries(ctx, &w.Units[unitIndex], services)
		mutex.Lock()
		defer mutex.Unlock()
		for index, unitSummary := range summaries {
			if unitSummary != nil && !unitSummary.Slice(w.Ranges[0]).IsEmpty() {
				found[services[index]] = struct{}{}
			}
		}
		return err
	})
	return encodeServices(slices.Collect(maps.Keys(found))), err
}

// listUnitServices returns the services of u with a row in the task's range, and those with rows both before and after
// it, for which the index of a part cannot tell.
func (w *worker) listUnitServices(ctx context.Context, u *unit) (present, undecided []string, err error) {
	times := w.Ranges[0]
	if !u.isWholePart() {
		summaries, err := w.getLogSummaries(ctx, u)
		for _, candidate := range summaries {
			if !candidate.Summary.Slice(times).IsEmpty() {
				present = append(present, candidate.Service)
			}
		}
		return present, nil, err
	}
	opened, err := w.openUnit(ctx, u)
	if err != nil {
		return nil, nil, err
	}
	blocks := opened.reader.ListBlocks()
	for index := range blocks {
		for _, rows := range blocks[index].Services {
			switch {
			case blocks[index].Tenant != w.Tenant || !rows.Times.Overlaps(times):
			case times.Contains(rows.Times.Start) || times.Contains(rows.Times.End-1):
				present = append(present, rows.Service)
			default:
				undecided = append(undecided, rows.Service)
			}
		}
	}
	return present, undecided, nil
}
