package scan

import (
	"cmp"
	"context"
	"encoding/binary"
	"sync"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/query/dispatch"
	"github.com/epochstore/epochstore/internal/query/kernel"
	"github.com/epochstore/epochstore/internal/wire"
)

// MaxResponseBytes is the size at which a node stops reading further blocks and returns them as unread.
const MaxResponseBytes = 16 << 20

// scanProgress decides which chunks a scan task reads. It reads a log range whole or not at all, because its chunks
// differ between replicas.
type scanProgress struct {
	mutex        sync.Mutex
	isStarted    []bool  // By unit.
	unreadBlocks [][]int // By unit.
	blocks       [][]byte
	sizeBytes    int
	limitBytes   int
}

func (p *scanProgress) claimChunk(c *chunk, isLogRange bool) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.sizeBytes >= p.limitBytes && !c.isStarted && (!isLogRange || !p.isStarted[c.unitIndex]) {
		p.unreadBlocks[c.unitIndex] = append(p.unreadBlocks[c.unitIndex], c.blockIndex)
		return false
	}
	p.isStarted[c.unitIndex] = true
	return true
}

func (p *scanProgress) addBlock(data []byte) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.blocks, p.sizeBytes = append(p.blocks, data), p.sizeBytes+len(data)
}

// scan answers KindScan with the unread blocks of each unit, and then the selected rows of the others.
func (w *worker) scan(ctx context.Context) ([]byte, error) {
	chunks, err := w.listAllChunks(ctx)
	if err != nil {
		return nil, err
	}
	progress := scanProgress{
		isStarted: make([]bool, len(w.Units)), unreadBlocks: make([][]int, len(w.Units)),
		limitBytes: int(min(cmp.Or(w.ResponseBytes, MaxResponseBytes), MaxResponseBytes)),
	}
	addResult := func(data []byte, err error) error {
		if err != nil || len(data) == 0 {
			return err
		}
		if narrow := w.program.selector.Narrow; narrow != nil {
			data = narrow(data)
		}
		if err := w.memory.Reserve(2 * int64(len(data))); err != nil {
			return err
		}
		progress.addBlock(data)
		return nil
	}
	scanChunk := w.scanChunk
	if w.program.selector.Runs != nil {
		runs := &runScan{worker: w, RunSelector: w.program.selector.Runs}
		chunks, err = runs.scanIndexes(ctx, chunks, addResult)
		if err != nil {
			return nil, err
		}
		scanChunk = runs.scanChunk
	}
	uncachedChunks := chunks[:0]
	for index := range chunks { // A cached result costs less than starting a goroutine.
		c := &chunks[index]
		if data, isCached := w.findScanResult(c); !isCached {
			uncachedChunks = append(uncachedChunks, *c)
		} else if progress.claimChunk(c, w.Units[c.unitIndex].Part == 0) {
			if err := addResult(data, nil); err != nil {
				return nil, err
			}
		}
	}
	err = w.forEachChunk(ctx, uncachedChunks, func(ctx context.Context, evaluator *kernel.Evaluator, c *chunk) error {
		if !progress.claimChunk(c, w.Units[c.unitIndex].Part == 0) {
			return nil
		}
		return addResult(scanChunk(ctx, evaluator, c))
	})
	if err != nil {
		return nil, err
	}
	prefixBytes := binary.MaxVarintLen32 * (len(w.Units) + len(chunks))
	payload := make([]byte, 0, progress.sizeBytes+prefixBytes+dispatch.TrailerBytes)
	for _, blockIndexes := range progress.unreadBlocks {
		payload = binary.AppendUvarint(payload, uint64(len(blockIndexes)))
		for _, blockIndex := range blockIndexes {
			payload = binary.AppendUvarint(payload, uint64(blockIndex))
		}
	}
	for _, data := range progress.blocks {
		payload = wire.AppendBytes(payload, data)
	}
	return payload, nil
}

func (w *worker) getScanKey(c *chunk) cacheKey {
	return cacheKey{
		kind: entryScanResult, tenant: w.Tenant, part: c.id, blockIndex: c.blockIndex, mask: c.mask,
		computation: w.program.hash, times: w.Ranges[0].Intersect(c.times),
	}
}

func (w *worker) findScanResult(c *chunk) (data []byte, isCached bool) {
	if c.memtable == nil {
		data, isCached = w.findCached(w.getScanKey(c)).([]byte)
	}
	return data, isCached
}

// getScanResult caches the result of compute for a part, because a few seconds of rows cost as much to decode as their
// whole block.
func (w *worker) getScanResult(
	ctx context.Context, c *chunk, compute func(context.Context) ([]byte, error),
) ([]byte, error) {
	if c.memtable != nil {
		return compute(ctx)
	}
	return w.getOrComputeBytes(ctx, w.getScanKey(c), compute)
}

func (w *worker) scanChunk(ctx context.Context, evaluator *kernel.Evaluator, c *chunk) ([]byte, error) {
	return w.getScanResult(ctx, c, func(ctx context.Context) ([]byte, error) {
		return w.reduceChunk(ctx, evaluator, c)
	})
}

func (w *worker) reduceChunk(ctx context.Context, evaluator *kernel.Evaluator, c *chunk) ([]byte, error) {
	source, rows, err := w.selectRowsWithColumns(ctx, evaluator, c, w.program, w.Ranges, w.program.Columns)
	if err != nil || len(rows) == 0 {
		return nil, err
	}
	source = source.Project(func(name string) bool {
		return name != block.ColumnLogIndex && name != block.ColumnCommitEpoch &&
			matchColumnName(w.program.Columns, name)
	})
	if subset := w.program.Subset; subset != nil {
		if rows = subset.filterRows(source, rows); len(rows) == 0 {
			return nil, nil
		}
	}
	if len(rows) < source.RowCount {
		source = source.Take(rows)
	}
	if reduce := w.program.selector.Reduce; reduce != nil {
		return reduce(ctx, source)
	}
	return source.AppendEncoded(nil), nil
}
