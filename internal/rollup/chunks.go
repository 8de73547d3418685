package rollup

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sort"
	"strings"
	"weak"

	"github.com/epochstore/epochstore/internal/cache"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/segment"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// chunkCache holds decoded cells of this node's replicas in aligned chunks, which serve any windows and epochs.
type chunkCache struct {
	decoded *cache.Cache[chunkKey, *chunkSet]
	// requested has the chunks that one read has needed. Only a second read decodes a whole chunk and stores it. A key
	// is charged the mean size of a chunk, so it is forgotten before decoded would have evicted that chunk unused.
	requested *cache.Cache[chunkKey, struct{}]
}

func newChunkCache(limitBytes int64) chunkCache {
	return chunkCache{cache.New[chunkKey, *chunkSet](limitBytes), cache.New[chunkKey, struct{}](limitBytes / 2)}
}

// admitChunk records a read of key, and reports whether another has recently preceded it.
func (c chunkCache) admitChunk(key chunkKey) bool {
	const minChargedBytes = 32 * chunkKeyBytes
	if c.requested.Contains(key) {
		return true
	}
	statistics := c.decoded.GetStatistics()
	c.requested.Put(key, struct{}{}, max(statistics.SizeBytes/int64(statistics.EntryCount+1), minChargedBytes))
	return false
}

func (c chunkCache) clear() {
	c.decoded.Clear()
	c.requested.Clear()
}

type chunkKey struct {
	scope
	tenant string
	tables summary.Tables
	grid   summary.Grid
	rules  pointRules
}

// chunkKeyBytes approximates the memory of the copies of a chunkKey in a cache.
const chunkKeyBytes = 160

// chunkSet is the cells of a chunkKey under one epoch.
type chunkSet struct {
	chunks  []summary.Chunk // Sorted by service.
	replica weak.Pointer[replica]
	epoch   model.EpochNumber

	// changed is the times of the chunk that the epochs in (epoch, checkedEpoch] can have altered. The mutex of
	// replica guards both.
	changed      segment.TimeSet
	checkedEpoch model.EpochNumber
}

// findChunk returns the chunk of service, or nil. c can be nil.
func (c *chunkSet) findChunk(service string) *summary.Chunk {
	if c == nil {
		return nil
	}
	index, exists := sort.Find(len(c.chunks), func(index int) int {
		return strings.Compare(service, c.chunks[index].Service)
	})
	if !exists {
		return nil
	}
	return &c.chunks[index]
}

// hasCells reports whether the cells of c in times, which key.grid contains, are also those under epoch.
func (c *chunkSet) hasCells(key *chunkKey, times model.TimeRange, epoch model.EpochNumber) bool {
	if epoch == c.epoch {
		return true
	}
	r := c.replica.Value()
	if r == nil {
		return false
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.isCurrent || epoch > r.position.Epoch || min(epoch, c.checkedEpoch) < r.firstEpoch {
		return false
	}
	if epoch < c.epoch {
		return len(r.findChangesLocked(key.tenant, times, epoch)) == 0
	}
	c.changed = c.changed.Union(r.findChangesLocked(key.tenant, key.grid.GetTimes(), c.checkedEpoch))
	c.checkedEpoch = r.position.Epoch
	return !c.changed.Overlaps(times)
}

// findChangesLocked returns the part of times that the epochs after epoch can have altered.
func (r *replica) findChangesLocked(tenant string, times model.TimeRange, epoch model.EpochNumber) segment.TimeSet {
	var changedTimes segment.TimeSet
	for _, later := range slices.Backward(r.changes[tenant]) {
		if later.Epoch <= epoch {
			break
		}
		if later.Times.Overlaps(times) {
			changedTimes = changedTimes.Union(later.Times.Intersect(segment.TimeSet{times}))
		}
	}
	return changedTimes
}

// divideGrids returns the same cells in grids that each lie in one chunk, and those chunks.
func divideGrids(grids summary.Grids, isPartition bool) (dividedGrids, chunkGrids summary.Grids) {
	for _, grid := range grids {
		chunkNanos := grid.StepNanos * segment.GetChunkCellCount(grid.StepNanos)
		if isPartition && grid.StepNanos == summary.BucketNanos {
			chunkNanos = summary.MinuteNanos // These cells are mostly the edges of a window, and the newest change.
		}
		for remaining := grid.GetTimes(); !remaining.IsEmpty(); {
			start := model.FloorTime(remaining.Start, chunkNanos)
			chunkTimes := model.TimeRange{Start: start, End: start + min(chunkNanos, math.MaxInt64-max(start, 0))}
			dividedGrids = append(dividedGrids, summary.NewGrid(remaining.Intersect(chunkTimes), grid.StepNanos))
			chunkGrids, remaining.Start = append(chunkGrids,
				summary.NewGrid(chunkTimes, grid.StepNanos)), chunkTimes.End
		}
	}
	return dividedGrids, chunkGrids
}

// readWithChunks is pieceRead.readReplica, but takes the grids that it can from chunks.
func (r *summaryRead) readWithChunks(ctx context.Context, tools *workspace, selectedScope scope) (bool, error) {
	sets, uncachedRead := make([]*chunkSet, len(r.chunkGrids)), r.pieces
	uncachedRead.ranges = slices.Clone(uncachedRead.ranges)
	var services []string // Those in sets that are not visited yet.
	for index := range sets {
		set, err := r.loadChunkSet(ctx, tools, selectedScope, index)
		if err != nil {
			return false, err
		} else if set == nil {
			continue
		}
		sets[index], uncachedRead.ranges[index].Layers = set, 0
		services = set.addServices(services)
	}
	chunks := make([]*summary.Chunk, len(sets))
	visit := func(foundPieces servicePieces) error {
		for index, set := range sets {
			chunks[index] = set.findChunk(foundPieces.Service)
		}
		return r.visitService(tools, foundPieces, chunks)
	}
	if slices.Contains(sets, nil) || len(sets) == 0 {
		uncachedRead.visit = func(_ *workspace, foundPieces servicePieces) error {
			if index, isListed := slices.BinarySearch(services, foundPieces.Service); isListed {
				services = slices.Delete(services, index, index+1)
			}
			return visit(foundPieces)
		}
		if isRead, err := uncachedRead.readReplica(ctx, tools, selectedScope); err != nil || !isRead {
			return false, err
		}
	}
	for index, service := range services {
		if err := cmp.Or(yieldAfterFirst(ctx, index), visit(servicePieces{Service: service})); err != nil {
			return false, err
		}
	}
	return true, nil
}

// addServices returns the sorted union of services, whose memory it reuses, and those of c.
func (c *chunkSet) addServices(services []string) []string {
	isEqual := len(services) == len(c.chunks)
	for index := 0; index < len(services) && isEqual; index++ {
		isEqual = services[index] == c.chunks[index].Service
	}
	if isEqual {
		return services
	}
	services = slices.Grow(services, len(c.chunks))
	for index := range c.chunks {
		services = append(services, c.chunks[index].Service)
	}
	slices.Sort(services)
	return slices.Compact(services)
}

// errIncompleteChunk states that this node's replica lacks a cell of a chunk.
var errIncompleteChunk = errors.New("a chunk of the rollups has a gap")

// loadChunkSet returns the chunks of selectedScope that contain one grid, or nil if that is to be read from pieces.
func (r *summaryRead) loadChunkSet(
	ctx context.Context, tools *workspace, selectedScope scope, gridIndex int,
) (*chunkSet, error) {
	store, snapshot, times := r.pieces.store, r.pieces.snapshot, r.request.Grids[gridIndex].GetTimes()
	key := chunkKey{selectedScope, snapshot.Tenant, r.request.Tables, r.chunkGrids[gridIndex], getRules(snapshot.Epoch)}
	if key.grid.StartNanos < r.retainedFromNanos {
		return nil, nil
	}
	set, exists := store.chunks.decoded.Get(key)
	if !exists {
		if !store.chunks.admitChunk(key) {
			return nil, nil
		}
		var err error
		set, err = store.chunks.decoded.GetOrCompute(ctx, key, func(ctx context.Context) (*chunkSet, int64, error) {
			return r.decodeChunkSet(ctx, tools, key)
		})
		if errors.Is(err, errIncompleteChunk) {
			return nil, nil
		} else if err != nil {
			return nil, err
		}
	}
	if set.hasCells(&key, times, snapshot.Epoch.Number) {
		return set, nil
	}
	if snapshot.Epoch.Number > set.epoch {
		store.chunks.decoded.Remove(key)
	}
	return nil, nil
}

func (r *summaryRead) decodeChunkSet(ctx context.Context, tools *workspace, key chunkKey) (*chunkSet, int64, error) {
	read, epoch, sizeBytes := r.pieces, r.pieces.snapshot.Epoch.Number, int64(2*chunkKeyBytes)
	set := &chunkSet{replica: weak.Make(read.store.replicas[key.Partition].Load()), epoch: epoch, checkedEpoch: epoch}
	request := Request{Grids: summary.Grids{key.grid}, Tables: key.tables}
	read.ranges = request.listRanges()
	read.visit = func(tools *workspace, foundPieces servicePieces) error {
		tools.decoder.Grids, tools.decoder.Reserve = request.Grids, tools.reserveBuffers
		chunk, err := tools.decoder.DecodeChunk(foundPieces.Service, foundPieces.Pieces[0])
		set.chunks, sizeBytes = append(set.chunks, chunk), sizeBytes+chunk.GetSizeBytes()
		return err
	}
	isRead, err := read.readReplica(ctx, tools, key.scope)
	if err == nil && !isRead {
		err = errIncompleteChunk
	}
	slices.SortFunc(set.chunks, func(left, right summary.Chunk) int {
		return strings.Compare(left.Service, right.Service)
	})
	return set, sizeBytes, err
}
