package shard

import (
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/shard/batchindex"
)

// leaderState is what a leader needs, beyond the replicated state, to deduplicate in one term. replica.mutex guards it.
type leaderState struct {
	term       uint64
	leadership control.Leadership
	sequences  map[batchindex.Key]uint64 // Of replica.records.
	// maxIndexTimes has, by source key, the highest index time of any batch. A batch above it is new.
	maxIndexTimes map[model.StreamKey]int64
	streamCounts  map[string]int                      // By tenant.
	pending       map[model.StreamKey]*pendingBatches // By source key.
	claimCounts   map[batchindex.Key]int              // By content key. See appendUnlessAtFormerRoute.
	meters        sourceMeters
	gapStartTimes map[model.StreamKey]time.Time // See measureGap.
}

// pendingBatches is the batches of one source and signal that are proposed but not applied, and those waiting to be.
type pendingBatches struct {
	inFlight []*Batch
	waiting  []*Batch
	changed  chan struct{} // If not nil, closes when inFlight changes.
}

func newLeaderState(term uint64, table *Table, records []batchindex.Record) *leaderState {
	leader := &leaderState{
		term: term, pending: map[model.StreamKey]*pendingBatches{}, claimCounts: map[batchindex.Key]int{},
	}
	leader.leadership = control.Leadership{StartedAt: time.Now(), FirstIndex: table.Index}
	leader.indexStreams(table)
	leader.indexRecords(records)
	return leader
}

func (l *leaderState) indexStreams(table *Table) {
	l.maxIndexTimes, l.streamCounts = map[model.StreamKey]int64{}, map[string]int{}
	for _, stream := range table.Streams {
		l.addStream(stream, true)
	}
}

func (l *leaderState) addStream(stream *Stream, isNew bool) {
	source := getSourceKey(stream.Key)
	l.maxIndexTimes[source] = max(l.maxIndexTimes[source], stream.maxIndexTime)
	if isNew {
		l.streamCounts[source.Tenant]++
		delete(l.gapStartTimes, stream.Key)
	}
}

func (l *leaderState) indexRecords(records []batchindex.Record) {
	l.sequences = make(map[batchindex.Key]uint64, len(records))
	for _, record := range records {
		l.sequences[record.Key] = record.Sequence
	}
}

func (l *leaderState) listInFlight(batch *Batch) []*Batch {
	if pending := l.pending[getSourceKey(batch.entry.header.Stream)]; pending != nil {
		return pending.inFlight
	}
	return nil
}

func (l *leaderState) listWaiting(batch *Batch) []*Batch {
	if pending := l.pending[getSourceKey(batch.entry.header.Stream)]; pending != nil {
		return pending.waiting
	}
	return nil
}

// updatePending calls update with the pending batches of the source of batch, which exist only while they are used.
func (l *leaderState) updatePending(batch *Batch, update func(*pendingBatches)) {
	source := getSourceKey(batch.entry.header.Stream)
	pending := l.pending[source]
	if pending == nil {
		pending = &pendingBatches{}
		l.pending[source] = pending
	}
	if update(pending); len(pending.inFlight) == 0 && len(pending.waiting) == 0 {
		delete(l.pending, source)
	}
}

func (l *leaderState) addInFlight(batch *Batch) {
	l.updatePending(batch, func(pending *pendingBatches) {
		pending.inFlight = append(pending.inFlight, batch)
		notifyWaiters(&pending.changed)
	})
}

func (l *leaderState) removeInFlight(batch *Batch) {
	l.updatePending(batch, func(pending *pendingBatches) {
		pending.inFlight = slices.DeleteFunc(pending.inFlight, func(other *Batch) bool { return other == batch })
		notifyWaiters(&pending.changed)
	})
}

// resign wakes every waiting batch.
func (l *leaderState) resign() {
	for _, pending := range l.pending {
		notifyWaiters(&pending.changed)
	}
}
