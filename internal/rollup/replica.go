package rollup

import (
	"math"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/segment"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// position identifies the rows that a replica accounts for, in its segments or its gaps. It is immutable.
type position struct {
	Epoch         model.EpochNumber `cbor:"1,keyasint"`
	LeaseTime     time.Duration     `cbor:"2,keyasint"`
	Cuts          model.Cuts        `cbor:"3,keyasint"`
	ImportCount   int               `cbor:"4,keyasint"`           // An import adds rows that no log has.
	RecoveryEpoch model.EpochNumber `cbor:"5,keyasint,omitempty"` // See catalog.Epoch.
	MergesServers bool              `cbor:"6,keyasint,omitempty"` // See mergesServers.

	NormalizesPoints bool `cbor:"7,keyasint,omitempty"` // See normalizesPoints.
}

func newPosition(epoch *catalog.Epoch, importCount int) *position {
	return &position{
		epoch.Number, epoch.LeaseTime, epoch.Cuts, importCount, epoch.RecoveryEpoch, mergesServers(epoch),
		normalizesPoints(epoch),
	}
}

// canReach reports whether next is at most maxLag newer than p, and adds only rows that the logs have had.
func (p *position) canReach(next *position, maxLag time.Duration) bool {
	return p.Epoch >= max(next.RecoveryEpoch, 1) && p.ImportCount == next.ImportCount &&
		next.LeaseTime-p.LeaseTime <= maxLag
}

// canLackRows reports whether part can have rows that p does not account for.
func (p *position) canLackRows(part *catalog.Part) bool {
	return p.Epoch == 0 || part.AllRowsEpoch > p.Epoch || part.Kind == catalog.Manifest && part.CreatedAt >= p.LeaseTime
}

// view is the cells of a partition from one epoch until that of the next view. It is immutable.
type view struct {
	replica  *replica
	epoch    model.EpochNumber
	segments segment.List
	gaps     segment.Regions // The cells in which segments can differ from the rows.

	addedAt    time.Time
	addedBytes int64 // Of the delta that the epoch added.
}

// change states that an epoch, and no later one unless another change says so, can have altered the cells in Times.
type change struct {
	Epoch model.EpochNumber `cbor:"1,keyasint"`
	Times segment.TimeSet   `cbor:"2,keyasint"`
}

// replica is this node's rollups of one partition.
type replica struct {
	partition Partition
	counters  counterState
	// advanceMutex is held while counters is ahead of position.
	advanceMutex sync.Mutex
	// attachedEpoch is that of the last attachment. Another replica knows the changes before it more exactly.
	attachedEpoch atomic.Uint64
	downloadState atomic.Int32
	// exhaustedManifests has the keys of the uploaded manifests that have no cell of any of its gaps.
	exhaustedManifests sync.Map
	unchecked          atomic.Pointer[uncheckedTimes] // Written under mutex.

	mutex      sync.Mutex
	position   *position
	isCurrent  bool                // Whether the replica follows the logs. Only then is it read.
	detachedAt time.Time           // When isCurrent last became false.
	views      []view              // Ascending, and never empty.
	changes    map[string][]change // By tenant, ascending. They let a view serve the epochs before it.
	firstEpoch model.EpochNumber   // The changes up to this epoch are forgotten.
	// placeholder is the empty segment that the result of a running rebuild replaces. No merge includes it.
	placeholder *segment.Segment
	laterGaps   segment.Regions // The gaps that were added after placeholder.
}

func newReplica(partition Partition) *replica {
	r := &replica{partition: partition, position: &position{}, changes: map[string][]change{}, detachedAt: time.Now()}
	r.views = []view{{replica: r}}
	r.unchecked.Store(new(uncheckedTimes))
	return r
}

func (r *replica) getNewestLocked() *view { return &r.views[len(r.views)-1] }

func (r *replica) getNewestView() view {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return *r.getNewestLocked()
}

// getGapsAt returns the gaps of the view that was the newest at moment, or else of the oldest one.
func (r *replica) getGapsAt(moment time.Time) segment.Regions {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	count := sort.Search(len(r.views), func(index int) bool { return r.views[index].addedAt.After(moment) })
	return r.views[max(count-1, 0)].gaps
}

func (r *replica) getPosition() (current *position, isCurrent bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.position, r.isCurrent
}

func (r *replica) getLag(newest *catalog.Epoch) time.Duration {
	current, _ := r.getPosition()
	return newest.LeaseTime - current.LeaseTime
}

func (r *replica) setCurrent(isCurrent bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isCurrent = isCurrent
	if !isCurrent {
		r.detachedAt = time.Now()
	}
}

// isAttaching reports whether the replica is expected to become current soon.
func (r *replica) isAttaching() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return !r.isCurrent && time.Since(r.detachedAt) < maxFollowLag
}

// isEmpty reports whether the replica knows that tenant has no cell above the floors under epoch. Epochs only add rows.
func (r *replica) isEmpty(tenant string, epoch model.EpochNumber) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	newest := r.getNewestLocked()
	return r.isCurrent && epoch <= r.position.Epoch && len(newest.gaps.SelectTenant(tenant)) == 0 &&
		!newest.segments.Overlaps(tenant, model.AllTime)
}

// listViews returns views whose cells outside their gaps are those of tenant under epoch, from the best to the worst.
// It adds their files to references.
func (r *replica) listViews(tenant string, epoch model.EpochNumber, references *segment.References) (views []view) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.isCurrent || epoch > r.position.Epoch || epoch < r.firstEpoch {
		return nil
	}
	count := sort.Search(len(r.views), func(index int) bool { return r.views[index].epoch > epoch })
	if count > 0 {
		views = append(views, r.views[count-1])
		references.Add(views[0].segments)
	}
	if count == len(r.views) {
		return views
	}
	var changedRanges []model.TimeRange
	for _, later := range slices.Backward(r.changes[tenant]) {
		if later.Epoch <= epoch {
			break
		}
		changedRanges = append(changedRanges, later.Times...)
	}
	newest := *r.getNewestLocked()
	newest.gaps = newest.gaps.SelectTenant(tenant).Add(
		&segment.Region{Tenant: tenant, Layers: segment.StoredLayers, Times: segment.NewTimeSet(changedRanges...)})
	references.Add(newest.segments)
	return append(views, newest)
}

// addEpoch moves the replica to next. delta is nil if that adds no row.
func (r *replica) addEpoch(next *position, delta *segment.Segment, gaps []*segment.Region) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	isUpgrade := next.MergesServers && !r.position.MergesServers ||
		next.NormalizesPoints && !r.position.NormalizesPoints
	if isUpgrade {
		r.markAllUncheckedLocked()
	}
	addedView := *r.getNewestLocked()
	addedView.epoch, addedView.addedAt, addedView.addedBytes = next.Epoch, time.Now(), 0
	if delta != nil {
		addedView.segments, addedView.addedBytes = append(slices.Clip(addedView.segments), delta), delta.SizeBytes
		for tenant, times := range delta.Extents {
			r.addChangeLocked(tenant, change{next.Epoch, times})
		}
	}
	if next.Epoch > r.position.Epoch+1 {
		r.views = nil // They would also serve the skipped epochs.
	}
	// A rebuild fills the gaps of the newest view with the rows of next, so that view must not serve earlier epochs.
	if delta != nil || len(gaps) > 0 || len(r.views) == 0 || isUpgrade {
		r.views = append(r.views, addedView)
	}
	r.position = next
	r.addGapsLocked(gaps...)
	for _, gap := range gaps {
		r.addChangeLocked(gap.Tenant, change{next.Epoch, gap.Times})
	}
}

func (r *replica) addGapsLocked(gaps ...*segment.Region) {
	newest := r.getNewestLocked()
	newest.gaps = newest.gaps.AddSuperset(gaps...)
	if slices.ContainsFunc(gaps, func(gap *segment.Region) bool { return gap.Service == segment.AllServices }) {
		r.exhaustedManifests.Clear()
		r.downloadState.Store(downloadPending)
	}
	if r.placeholder != nil {
		r.laterGaps = r.laterGaps.AddSuperset(gaps...)
	}
}

// markChanged keeps reads under earlier epochs from using the cells of tenant in times.
func (r *replica) markChanged(tenant string, times segment.TimeSet) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.addChangeLocked(tenant, change{r.position.Epoch, times})
}

func (r *replica) addChangeLocked(tenant string, addedChange change) {
	// The tenants of a partition share totalChangeCount, so that their number does not multiply the memory.
	const totalChangeCount, minChangeCount = 2048, 16
	maxChangeCount := max(totalChangeCount/max(len(r.changes), 1), minChangeCount)
	changes := r.changes[tenant]
	for len(changes) > 0 && len(changes[len(changes)-1].Times.Subtract(addedChange.Times)) == 0 {
		changes = changes[:len(changes)-1]
	}
	if len(changes) >= maxChangeCount {
		changes = halveChanges(changes)
	}
	r.changes[tenant] = append(changes, addedChange)
}

// halveChanges joins the pairs of changes, which it overwrites. A change can always be attributed to a later epoch.
func halveChanges(changes []change) []change {
	for index := range len(changes) / 2 {
		older, newer := changes[2*index], changes[2*index+1]
		changes[index] = change{newer.Epoch, older.Times.Union(newer.Times).Simplify()}
	}
	return slices.Concat(changes[:len(changes)/2], changes[len(changes)/2*2:])
}

// forgetViews drops the views that were superseded before deadline, and returns the size of the deltas of the others.
func (r *replica) forgetViews(deadline time.Time) (retainedBytes int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	count := 0
	for count+1 < len(r.views) && r.views[count+1].addedAt.Before(deadline) {
		count++
	}
	r.views = slices.Delete(r.views, 0, count)
	for _, retainedView := range r.views[1:] {
		retainedBytes += retainedView.addedBytes
	}
	return retainedBytes
}

// listViewedFiles returns the IDs of the files of all views, with repetitions.
func (r *replica) listViewedFiles() (fileIDs []uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var previous segment.List
	for _, next := range r.views {
		for index, storedSegment := range next.segments {
			if (index >= len(previous) || previous[index] != storedSegment) && storedSegment.IsFile() {
				fileIDs = append(fileIDs, storedSegment.FileID)
			}
		}
		previous = next.segments
	}
	return fileIDs
}

// replaceSegments substitutes outputs for inputs, if the newest view still has those.
func (r *replica) replaceSegments(inputs segment.List, outputs ...*segment.Segment) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.replaceSegmentsLocked(inputs, outputs...)
}

func (r *replica) replaceSegmentsLocked(inputs segment.List, outputs ...*segment.Segment) bool {
	newest := r.getNewestLocked()
	newSegments, hasInputs := newest.segments.Replace(inputs, outputs)
	newest.segments = newSegments
	return hasInputs
}

// dropSegment turns the cells of a segment into gaps. Afterwards no view has the segment.
func (r *replica) dropSegment(droppedSegment *segment.Segment) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.views = slices.Delete(r.views, 0, len(r.views)-1)
	if r.replaceSegmentsLocked(segment.List{droppedSegment}) {
		for tenant, times := range droppedSegment.Extents {
			gap := newGap(tenant, segment.AllServices, summary.AllTables, times)
			gap.Layers = droppedSegment.Layers
			r.addGapsLocked(gap)
		}
	}
}

func newGap(tenant, service string, tables summary.Tables, times segment.TimeSet) *segment.Region {
	return &segment.Region{
		Tenant: tenant, Service: service, Layers: segment.GetLayers(tables) & segment.StoredLayers,
		Times: times.Align(summary.MinuteNanos),
	}
}

func isPlaceholder(s *segment.Segment) bool { return s.Extents == nil }

// beginRebuild reports whether the replica is at epoch, and then marks that as the position of the next finishRebuild.
func (r *replica) beginRebuild(epoch model.EpochNumber) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.isCurrent || r.position.Epoch != epoch {
		return false
	}
	newest := r.getNewestLocked()
	r.placeholder = new(segment.Segment)
	newest.segments = append(slices.Clip(newest.segments), r.placeholder)
	return true
}

// finishRebuild makes rebuilt the only source of its erasures up to the position of beginRebuild. Nil cancels.
func (r *replica) finishRebuild(rebuilt *segment.Segment) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var outputs segment.List
	if newest := r.getNewestLocked(); rebuilt != nil {
		for _, erasure := range rebuilt.Erasures {
			newest.gaps = newest.gaps.Remove(erasure)
			if rebuilt.SizeBytes > 0 || newest.segments.Overlaps(erasure.Tenant, erasure.Times.GetBounds()) {
				outputs = segment.List{rebuilt}
			}
		}
		newest.gaps = newest.gaps.Add(r.laterGaps...)
	}
	r.replaceSegmentsLocked(segment.List{r.placeholder}, outputs...)
	r.placeholder, r.laterGaps = nil, nil
}

// getTimesBefore returns the timestamps before endNanos.
func getTimesBefore(endNanos int64) segment.TimeSet {
	if endNanos <= summary.ValidTimes.Start {
		return nil
	}
	return segment.TimeSet{{Start: math.MinInt64, End: endNanos}}
}
