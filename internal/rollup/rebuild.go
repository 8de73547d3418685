package rollup

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/segment"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// rebuildJob replaces cells of this node's replicas.
type rebuildJob struct {
	rebuildSource
	scopes []scope
	times  segment.TimeSet // Whole cells.
}

// rebuildSource is what the scopes of a rebuildJob share.
type rebuildSource struct {
	tenant      string
	layers      segment.Layers // At most one of each table.
	isPartition bool
	usesRows    bool
	isUnchecked bool       // The cells of node are copied without a check, and are unchecked afterwards.
	node        model.Peer // Has the cells. If zero, they are derived from finer layers or from rows.
}

// The limits of one step of a rebuildJob.
const (
	maxRebuildCells = 360
	maxCopiedCells  = 1000 // Of all scopes together.
	maxRebuildRows  = 20_000_000
)

func (j *rebuildJob) getStepNanos() int64 {
	stepNanos := summary.MinuteNanos
	for layer := range j.layers.All() {
		stepNanos = max(stepNanos, layer.GetStepNanos())
	}
	return stepNanos
}

// selectNewestTimes returns the times of the next step of j.
func (b *rebuilder) selectNewestTimes(ctx context.Context, j *rebuildJob) (model.TimeRange, error) {
	times, stepNanos := j.times[len(j.times)-1], j.getStepNanos()
	cellCount := int64(min(uint64(times.End-times.Start)/uint64(stepNanos), maxRebuildCells))
	if j.node.ID != 0 {
		cellCount = min(cellCount, int64(maxCopiedCells/len(j.scopes)+1))
	}
	times.Start = times.End - cellCount*stepNanos
	var plan catalog.Plan
	var err error
	if j.usesRows {
		selector := catalog.Selector{Tenant: j.tenant, Times: times}
		plan, err = b.options.Catalog.BuildPlan(ctx, b.options.Catalog.State().GetNewestEpoch(), selector)
	}
	share := float64(min(len(j.scopes), len(b.listReplicas()))) / PartitionCount
	for ; cellCount > 1 && share*estimateRows(plan, j.tenant, times) > maxRebuildRows; cellCount /= 2 {
		times.Start = times.End - cellCount/2*stepNanos
	}
	return times, err
}

func estimateRows(plan catalog.Plan, tenant string, times model.TimeRange) (rowCount float64) {
	for _, part := range plan.Parts {
		for _, rows := range part.Segments {
			if sharedRange := rows.Times.Intersect(times); rows.Tenant == tenant && !sharedRange.IsEmpty() {
				share := float64(sharedRange.End-sharedRange.Start) / float64(uint64(rows.Times.End-rows.Times.Start))
				rowCount += share * float64(rows.RowCount)
			}
		}
	}
	return rowCount
}

// beginRebuilds returns an epoch, and the replicas of scopes that are at that epoch, each with a placeholder.
func (b *rebuilder) beginRebuilds(scopes []scope) (epoch *catalog.Epoch, replicas map[Partition]*replica) {
	replicas = map[Partition]*replica{}
	for _, selectedScope := range scopes {
		r := b.replicas[selectedScope.Partition].Load()
		if r == nil || replicas[r.partition] != nil {
			continue
		}
		current, isCurrent := r.getPosition()
		if isCurrent && epoch == nil {
			epoch = b.options.Catalog.State().GetEpoch(current.Epoch)
		}
		if epoch != nil && r.beginRebuild(epoch.Number) {
			replicas[r.partition] = r
		}
	}
	return epoch, replicas
}

// rebuildNewestCells is rebuildCells for the newest half of times, repeatedly, while the step exceeds the memory of a
// request. A single cell is divided by scope instead. It returns the times of the last attempt.
func (b *rebuilder) rebuildNewestCells(ctx context.Context, j *rebuildJob, times model.TimeRange) (model.TimeRange, error) {
	err := b.rebuildCells(ctx, j, times)
	if !admission.IsOverRequestLimit(err) {
		return times, err
	}
	if cellCount := (times.End - times.Start) / j.getStepNanos(); cellCount > 1 {
		times.Start = times.End - cellCount/2*j.getStepNanos()
		return b.rebuildNewestCells(ctx, j, times)
	}
	if half := len(j.scopes) / 2; half > 0 {
		_, firstErr := b.rebuildNewestCells(ctx, &rebuildJob{j.rebuildSource, j.scopes[:half], j.times}, times)
		_, err = b.rebuildNewestCells(ctx, &rebuildJob{j.rebuildSource, j.scopes[half:], j.times}, times)
		err = cmp.Or(firstErr, err)
	}
	return times, err
}

// rebuildCells runs one step of j. It skips the scopes that j.node cannot provide.
func (b *rebuilder) rebuildCells(ctx context.Context, j *rebuildJob, times model.TimeRange) (err error) {
	epoch, replicas := b.beginRebuilds(j.scopes)
	rebuilt := map[Partition]*segment.Segment{}
	defer func() {
		for partition, r := range replicas {
			r.finishRebuild(rebuilt[partition])
		}
	}()
	scopes := slices.DeleteFunc(slices.Clone(j.scopes), func(selectedScope scope) bool {
		return replicas[selectedScope.Partition] == nil
	})
	if len(scopes) == 0 {
		return nil
	}
	// A snapshot of an earlier cluster version must not see cells that follow the present rule.
	changesRule := j.layers&segment.GetLayers(pointTables) != 0 &&
		getRules(epoch) != getRules(b.options.Catalog.State().GetOldestEpoch())
	for _, r := range replicas {
		if changesRule {
			r.markChanged(j.tenant, segment.TimeSet{times})
		}
		if j.isUnchecked {
			r.markUnchecked(j.tenant, segment.TimeSet{times})
		}
	}
	var mutex sync.Mutex
	var builders [PartitionCount]segment.Builder
	read := pieceRead{
		Reader: b.reader, snapshot: catalog.Snapshot{Tenant: j.tenant, Epoch: epoch}, isRebuild: true,
		ranges: []layerRange{{j.layers, times}}, copiesUnchecked: j.isUnchecked,
	}
	memory := admission.NewAccount(ctx)
	defer memory.Close()
	read.visit = func(tools *workspace, foundPieces servicePieces) (err error) {
		var builder segment.Builder
		for layer := range j.layers.All() {
			pieces := appendSelectedPieces(nil, foundPieces.Pieces[0], layer.GetTable(), times)
			if err := builder.AddLayer(&tools.merger, j.tenant, foundPieces.Service, layer, pieces); err != nil {
				return err
			}
		}
		mutex.Lock()
		defer mutex.Unlock()
		builders[GetPartition(j.tenant, foundPieces.Service)].AddBuilder(&builder)
		return memory.Reserve(builder.GetSizeBytes())
	}
	var unread []scope
	if j.node.ID == 0 {
		err = read.readWithRows(ctx, scopes)
	} else {
		unread, err = read.readFromNode(ctx, j.node, scopes, false)
	}
	if err != nil {
		return err
	}
	erasures := map[Partition]segment.Regions{}
	for _, selectedScope := range scopes {
		if !slices.Contains(unread, selectedScope) {
			erasures[selectedScope.Partition] = erasures[selectedScope.Partition].Add(&segment.Region{
				Tenant: j.tenant, Service: selectedScope.Service, Layers: j.layers, Times: segment.TimeSet{times},
			})
		}
	}
	for partition, erasedRegions := range erasures {
		rebuilt[partition] = builders[partition].Build(erasedRegions)
		b.metrics.rebuiltBytes.Add(float64(rebuilt[partition].SizeBytes))
	}
	return nil
}
