package query

import (
	"context"
	"encoding/binary"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/part"
	"github.com/epochstore/epochstore/internal/query/kernel"
	"github.com/epochstore/epochstore/internal/summary"
	"github.com/epochstore/epochstore/internal/wire"
)

type logSummaryKey struct {
	tenant string
	log    model.LogRange
}

// readSummaries answers taskReadSummaries with encoded summaries, each after its index into Services. Those of a part
// are sent as stored, because the coordinator has to decode and merge them anyway.
func (w *worker) readSummaries(ctx context.Context) ([]byte, error) {
	var mutex sync.Mutex
	var indexes []int
	var pieces [][]byte
	addPiece := func(index int, encoded []byte) error {
		mutex.Lock()
		defer mutex.Unlock()
		indexes, pieces = append(indexes, index), append(pieces, encoded)
		return w.memory.reserve(2 * int64(len(encoded)))
	}
	logPieces := make([][]*summary.Summary, len(w.Services))
	err := runInParallel(ctx, len(w.Units), maxOpenUnits, func(ctx context.Context, unitIndex int) error {
		u := &w.Units[unitIndex]
		if u.isWholePart() {
			return w.readPartSummaries(ctx, u, w.Services, addPiece)
		}
		all, err := w.getLogSummaries(ctx, u)
		mutex.Lock()
		defer mutex.Unlock()
		for _, piece := range all {
			if index, found := findService(w.Services, piece.Service); found {
				logPieces[index] = append(logPieces[index], piece.Summary.Slice(w.Services[index].Times))
			}
		}
		return err
	})
	if err == nil && slices.ContainsFunc(logPieces, func(pieces []*summary.Summary) bool { return len(pieces) > 0 }) {
		err = w.engine.runEachScheduled(ctx, w.Tenant, len(w.Services), func(index int) error {
			if merged := summary.Merge(logPieces[index]...); !merged.IsEmpty() {
				return addPiece(index, merged.AppendEncoded(nil))
			}
			return nil
		})
	}
	if err != nil {
		return nil, err
	}
	sizeBytes := 8 * int(counterCount)
	for _, piece := range pieces {
		sizeBytes += 2*binary.MaxVarintLen32 + len(piece)
	}
	payload := make([]byte, 0, sizeBytes)
	for position, piece := range pieces {
		payload = wire.AppendBytes(binary.AppendUvarint(payload, uint64(indexes[position])), piece)
	}
	return payload, nil
}

func findService(requests []serviceTimes, service string) (index int, found bool) {
	return slices.BinarySearchFunc(requests, service, func(request serviceTimes, name string) int { return strings.Compare(request.Service, name) })
}

// readPartSummaries calls visit with each stored summary that can have rows for one of the sorted requests.
func (w *worker) readPartSummaries(ctx context.Context, u *unit, requests []serviceTimes, visit func(requestIndex int, encoded []byte) error) error {
	var services []string
	for _, request := range requests {
		if request.Times.Overlaps(u.Times) {
			services = append(services, request.Service)
		}
	}
	if len(services) == 0 {
		return nil
	}
	opened, err := w.openUnit(ctx, u)
	if err != nil {
		return err
	}
	stored, err := w.readStoredSummaries(ctx, opened, services)
	for _, piece := range stored {
		if index, _ := findService(requests, piece.Service); err == nil {
			err = visit(index, piece.Data)
		}
	}
	return err
}

type partKey struct {
	tenant string
	part   model.PartID
}

// readStoredSummaries returns the summaries of the sorted services in a part. From an object it reads and caches those of
// all services with one request, because each home node asks for a different, scattered subset.
func (w *worker) readStoredSummaries(ctx context.Context, opened *openedPart, services []string) ([]part.EncodedSummary, error) {
	read := func(ctx context.Context, services []string) (stored []part.EncodedSummary, err error) {
		err = w.engine.summaryScheduler.run(ctx, w.Tenant, func() (err error) {
			stored, err = opened.reader.ReadSummaries(ctx, w.Tenant, services)
			return err
		})
		return stored, err
	}
	if !slices.ContainsFunc(services, func(service string) bool { return opened.reader.HasService(w.Tenant, service) }) {
		return nil, nil
	}
	if !opened.isCold {
		return read(ctx, services)
	}
	all, err := w.engine.coldSummaries.GetOrCompute(ctx, partKey{w.Tenant, opened.id}, func(ctx context.Context) ([]part.EncodedSummary, int64, error) {
		const entryBytes = 64
		all, err := read(ctx, nil)
		var sizeBytes int64
		for _, piece := range all {
			sizeBytes += entryBytes + int64(cap(piece.Data))
		}
		return all, sizeBytes, err
	})
	var selected []part.EncodedSummary
	for _, piece := range all {
		if _, found := slices.BinarySearch(services, piece.Service); found {
			selected = append(selected, piece)
		}
	}
	return selected, err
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
			sizeBytes += merged[len(merged)-1].Summary.GetBuiltSizeBytes()
		}
		return nil
	})
	return merged, sizeBytes, err
}
