package lookup

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/model"
)

const postingBytes = 8

// runBuilder collects postings, and writes a run for each window when they fill its memory. It is safe for concurrent use.
type runBuilder struct {
	objects         *objectStore
	maxPostingCount int

	turn         *admission.Semaphore // Guards the following fields.
	windows      map[runGroup]*pendingRun
	postingCount int
	runs         []run
	err          error // Of a lost run, whose postings can belong to any part.
}

type pendingRun struct {
	postings []int64
	minutes  model.TimeRange
	signal   model.Signal
}

func newRunBuilder(objects *objectStore, memoryBytes int64) *runBuilder {
	return &runBuilder{
		objects: objects, maxPostingCount: int(memoryBytes / postingBytes), windows: map[runGroup]*pendingRun{},
		turn: admission.NewSemaphore(admission.SemaphoreOptions{Capacity: 1}),
	}
}

func (b *runBuilder) addHashes(ctx context.Context, hashes []int64, minute int64, signal model.Signal) error {
	if len(hashes) == 0 {
		return nil
	}
	if err := b.turn.Acquire(ctx, "", 1); err != nil {
		return err
	}
	defer b.turn.Release("", 1)
	if b.postingCount+len(hashes) > b.maxPostingCount {
		b.writeRuns(ctx)
	}
	group := runGroup{minute >> minuteBitCount, signal}
	pending := b.windows[group]
	if pending == nil {
		pending = &pendingRun{signal: signal}
		b.windows[group] = pending
	}
	for _, hash := range hashes {
		pending.postings = append(pending.postings, hash|minute&minuteMask)
	}
	pending.minutes = pending.minutes.Union(model.TimeRange{Start: minute, End: minute + 1})
	b.postingCount += len(hashes)
	return b.err
}

// writeRuns empties b.windows. The caller holds b.turn, or is the only user of b.
func (b *runBuilder) writeRuns(ctx context.Context) {
	pending := slices.Collect(maps.Values(b.windows))
	if b.windows, b.postingCount = map[runGroup]*pendingRun{}, 0; b.err != nil {
		return
	}
	runs := make([]run, len(pending))
	b.err = admission.ForEach(ctx, len(pending), writeConcurrency, func(ctx context.Context, index int) (err error) {
		runs[index], err = b.writeRun(ctx, pending[index].postings, pending[index].minutes)
		runs[index].Signal = pending[index].signal
		return err
	})
	b.runs = append(b.runs, runs...)
}

func (b *runBuilder) writeRun(ctx context.Context, postings []int64, minutes model.TimeRange) (run, error) {
	err := admission.Run(ctx, func(ctx context.Context) error {
		err := sortPostings(ctx, postings)
		postings = slices.Compact(postings)
		return err
	})
	if err != nil {
		return run{}, err
	}
	next := b.objects.newRun(minutes, int64(len(postings)))
	var sizeBytes atomic.Int64
	err = admission.ForEach(ctx, next.countObjects(), writeConcurrency, func(ctx context.Context, objectIndex int) error {
		objectBytes, err := b.objects.writeObject(ctx, &next, objectIndex, postings)
		sizeBytes.Add(objectBytes)
		return err
	})
	next.PostingCount, next.SizeBytes = int64(len(postings)), sizeBytes.Load()
	return next, err
}

// sortPostings partitions by the highest byte in place, so that it can yield between the sorts of the partitions.
func sortPostings(ctx context.Context, postings []int64) error {
	getPartition := func(posting int64) uint8 { return uint8(posting>>56) ^ 0x80 }
	var next, ends [256]int
	for _, posting := range postings {
		ends[getPartition(posting)]++
	}
	for partition := 1; partition < len(ends); partition++ {
		next[partition], ends[partition] = ends[partition-1], ends[partition-1]+ends[partition]
	}
	start := 0
	for partition, end := range ends {
		for next[partition] < end {
			position := next[partition]
			destination := &next[getPartition(postings[position])]
			postings[position], postings[*destination] = postings[*destination], postings[position]
			*destination++
		}
		slices.Sort(postings[start:end])
		if err := admission.Yield(ctx); err != nil {
			return err
		}
		start = end
	}
	return nil
}
