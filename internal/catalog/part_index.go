package catalog

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

const timeBucketNanos = int64(10 * time.Minute)

// partIndex holds the parts and the structures that are derived from them.
type partIndex struct {
	byID         map[model.PartID]*Part
	ended        map[model.PartID]*Part
	local        map[model.PartID]*Part // Parts that do not have exactly one copy, in the cold tier.
	copies       map[model.CopyID]struct{}
	byTime       map[int64]*timeBucket // Parts with rows, by the bucket of their oldest record.
	flushed      map[model.ShardID]partList
	batchIndexes map[model.ShardID]partList
}

type timeBucket struct {
	times model.TimeRange // Contains the times of all parts.
	parts partList
}

// partList is sorted by ID, which is commit order.
type partList []*Part

func (l partList) search(id model.PartID) (int, bool) {
	return slices.BinarySearchFunc(l, id, func(part *Part, id model.PartID) int { return cmp.Compare(part.ID, id) })
}

func (l partList) put(part *Part) partList {
	index, found := l.search(part.ID)
	if !found {
		return slices.Insert(l, index, part)
	}
	l[index] = part
	return l
}

func (l partList) remove(part *Part) partList {
	index, _ := l.search(part.ID)
	return slices.Delete(l, index, index+1)
}

func newPartIndex() partIndex {
	return partIndex{
		byID: map[model.PartID]*Part{}, local: map[model.PartID]*Part{},
		ended: map[model.PartID]*Part{}, copies: map[model.CopyID]struct{}{},
		byTime: map[int64]*timeBucket{}, flushed: map[model.ShardID]partList{}, batchIndexes: map[model.ShardID]partList{},
	}
}

// replace inserts part, or replaces the entry with the same ID, kind and times.
func (x *partIndex) replace(part *Part) {
	x.forgetCopies(part.ID)
	x.byID[part.ID] = part
	if !part.IsLive() {
		x.ended[part.ID] = part
	}
	if len(part.Locations) != 1 || part.Locations[0].Tier != model.Cold {
		x.local[part.ID] = part
	}
	for _, location := range part.Locations {
		x.copies[location.Copy] = struct{}{}
	}
	x.updateLists(part, partList.put)
}

func (x *partIndex) remove(part *Part) {
	x.forgetCopies(part.ID)
	delete(x.byID, part.ID)
	delete(x.ended, part.ID)
	x.updateLists(part, partList.remove)
}

func (x *partIndex) forgetCopies(id model.PartID) {
	delete(x.local, id)
	if part := x.byID[id]; part != nil {
		for _, location := range part.Locations {
			delete(x.copies, location.Copy)
		}
	}
}

func (x *partIndex) updateLists(part *Part, update func(partList, *Part) partList) {
	if part.Kind == BatchIndex {
		x.batchIndexes[part.Log.Shard] = update(x.batchIndexes[part.Log.Shard], part)
		return
	}
	if part.Kind == Flushed {
		x.flushed[part.Log.Shard] = update(x.flushed[part.Log.Shard], part)
	}
	key := part.Times.Start / timeBucketNanos
	bucket := x.byTime[key]
	if bucket == nil {
		bucket = &timeBucket{}
		x.byTime[key] = bucket
	}
	bucket.times, bucket.parts = bucket.times.Union(part.Times), update(bucket.parts, part)
	if len(bucket.parts) == 0 {
		delete(x.byTime, key)
	}
}
