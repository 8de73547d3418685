package catalog

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/tidwall/btree"

	"github.com/epochstore/epochstore/internal/model"
)

const (
	// MaxSmallPartBytes is the size from which a rewritten part is merged again only by series.
	MaxSmallPartBytes = 32 << 20

	timeBucketNanos = int64(10 * time.Minute)
	dayNanos        = int64(24 * time.Hour)
)

// partTree is ordered by ID. Its Copy takes constant time and needs exclusive access; the copy can then be scanned
// without a lock, so that a scan of a large manifest delays no command.
type partTree = btree.Map[model.PartID, *Part]

// partIndex holds the parts and the structures that are derived from them.
type partIndex struct {
	byID         *partTree
	ended        map[model.PartID]*Part
	mergeable    *partTree // See ListMergeCandidates.
	twin         *twinState
	copies       copySet
	byDay        map[int64]*dayBucket // Parts with rows, by the time of their oldest record.
	flushed      map[model.ShardID]partList
	batchIndexes map[shardKey]partList
	histories    map[model.ShardID]partList
}

type dayBucket struct {
	times   model.TimeRange // Contains the times of all parts.
	buckets map[int64]*timeBucket
}

type timeBucket struct {
	times model.TimeRange // Contains the times of all parts.
	parts partList
}

// partList is sorted by a partOrder.
type partList []*Part

type partOrder func(a, b *Part) int

// compareIDs is the order of the commits.
func compareIDs(a, b *Part) int { return cmp.Compare(a.ID, b.ID) }

// compareLogs orders the flushes or the stream histories of one shard, which need not commit in that order.
func compareLogs(a, b *Part) int { return cmp.Compare(a.Log.After, b.Log.After) }

func (l partList) put(part *Part, order partOrder) partList {
	index, exists := slices.BinarySearchFunc(l, part, order)
	if !exists {
		return slices.Insert(l, index, part)
	}
	l[index] = part
	return l
}

func (l partList) remove(part *Part, order partOrder) partList {
	index, _ := slices.BinarySearchFunc(l, part, order)
	return slices.Delete(l, index, index+1)
}

func newPartIndex(twin *twinState) partIndex {
	return partIndex{
		byID: &partTree{}, mergeable: &partTree{}, twin: twin,
		ended: map[model.PartID]*Part{}, copies: copySet{},
		byDay: map[int64]*dayBucket{}, flushed: map[model.ShardID]partList{},
		batchIndexes: map[shardKey]partList{},
		histories:    map[model.ShardID]partList{},
	}
}

// get returns the part with the given ID, or nil.
func (x *partIndex) get(id model.PartID) *Part {
	part, _ := x.byID.Get(id)
	return part
}

// isLocal is false if p has exactly one copy, in the cold tier.
func (p *Part) isLocal() bool { return len(p.Locations) != 1 || p.Locations[0].Tier != model.Cold }

// scanLocal iterates over the parts that pass isLocal. Nearly all others are archived, so they need no index.
func (x *partIndex) scanLocal(yield func(model.PartID, *Part) bool) {
	x.byID.Scan(func(id model.PartID, part *Part) bool { return !part.isLocal() || yield(id, part) })
}

// selectByTime iterates over the parts with rows that overlap times, and over some others.
func (x *partIndex) selectByTime(times model.TimeRange) iter.Seq[*Part] {
	return func(yield func(*Part) bool) {
		for _, day := range x.byDay {
			if !day.times.Overlaps(times) {
				continue
			}
			for _, bucket := range day.buckets {
				if bucket.times.Overlaps(times) &&
					slices.ContainsFunc(bucket.parts, func(part *Part) bool { return !yield(part) }) {
					return
				}
			}
		}
	}
}

// replace inserts part, or replaces the entry with the same ID, kind and times.
func (x *partIndex) replace(part *Part) {
	part = x.twin.findEqualPart(part)
	if previous, exists := x.byID.Set(part.ID, part); exists {
		x.unindexEntry(previous)
	}
	if !part.IsLive() {
		x.ended[part.ID] = part
	} else if part.Kind == Flushed ||
		part.Kind == Rewritten && part.SizeBytes < MaxSmallPartBytes && part.Level < HourLevel {
		x.mergeable.Set(part.ID, part)
	}
	for _, location := range part.Locations {
		x.copies.add(location.Copy)
	}
	x.updateLists(part, partList.put)
}

func (x *partIndex) remove(part *Part) {
	if previous, exists := x.byID.Delete(part.ID); exists {
		x.unindexEntry(previous)
	}
	delete(x.ended, part.ID)
	x.updateLists(part, partList.remove)
}

func (x *partIndex) unindexEntry(part *Part) {
	x.mergeable.Delete(part.ID)
	for _, location := range part.Locations {
		x.copies.remove(location.Copy)
	}
}

func (x *partIndex) updateLists(part *Part, update func(partList, *Part, partOrder) partList) {
	if part.Kind == BatchIndex {
		key := shardKey{part.Log.Shard, part.ShardCount}
		x.batchIndexes[key] = update(x.batchIndexes[key], part, compareIDs)
		return
	}
	if part.Kind == StreamHistory {
		x.histories[part.Log.Shard] = update(x.histories[part.Log.Shard], part, compareLogs)
		return
	}
	if part.IsOwnFlush() {
		x.flushed[part.Log.Shard] = update(x.flushed[part.Log.Shard], part, compareLogs)
	}
	dayKey, key := part.Times.Start/dayNanos, part.Times.Start/timeBucketNanos
	day := x.byDay[dayKey]
	if day == nil {
		day = &dayBucket{buckets: map[int64]*timeBucket{}}
		x.byDay[dayKey] = day
	}
	bucket := day.buckets[key]
	if bucket == nil {
		bucket = &timeBucket{}
		day.buckets[key] = bucket
	}
	day.times, bucket.times, bucket.parts = day.times.Union(part.Times), bucket.times.Union(part.Times),
		update(bucket.parts, part, compareIDs)
	if len(bucket.parts) == 0 {
		delete(day.buckets, key)
	}
	if len(day.buckets) == 0 {
		delete(x.byDay, dayKey)
	}
}
