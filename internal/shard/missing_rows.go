package shard

import (
	"context"
	"math"
	"slices"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/shard/batchindex"
)

// The batch index tells whether a batch is stored, unless its answer is in doubt:
//   - It has the key, but rows of the batch's times can be removed or damaged.
//   - It lacks the key, but a file that would have it is lost, or a backup can have the rows under another identity.
//
// The stored rows then decide. The batch is a duplicate if all are found, and is otherwise stored without those.

const (
	// resentSessionSuffix ends the session that stores a numbered batch again, since its own has passed that number.
	resentSessionSuffix = "@resent"
	// anyEpoch bounds the rows of a key whose index file is not known.
	anyEpoch = model.EpochNumber(math.MaxUint64)
)

// evidence is the reason to expect stored rows of a batch.
type evidence uint8

const (
	hasKey          evidence = iota + 1 // An index has its key.
	hasUsedSequence                     // Its stream has passed its number.
	hasLostIndex                        // A lost file can have had its key, but it can also be new.
	hasRestoredTime                     // A backup has rows of its times, but it can also be new.
)

// earlierAttempt is a possible earlier attempt of a batch, whose rows must be searched for.
type earlierAttempt struct {
	evidence    evidence
	source      string            // The origin of each row includes it.
	lastEpoch   model.EpochNumber // Equal rows of a later epoch are those of another batch.
	receiveTime firstReceiveTime
	counts      storedCounts
}

// rowDoubt says why the index does not decide about a batch. With the zero value, it does.
type rowDoubt struct {
	attempts []earlierAttempt
	// needsFlush means that the rows of one attempt are divided between the log and the parts.
	needsFlush bool
	// isSkipped means that the stream has skipped the batch's sequence number, so that it is no conflict.
	isSkipped bool
	// A rowComparison is void once these have changed, because another attempt can have been stored.
	version  batchindex.Version
	logIndex uint64
	term     uint64 // FlushResends awaits only the attempts of the current leader.
}

func (d *rowDoubt) exists() bool { return len(d.attempts) > 0 || d.isSkipped }

// findDoubtLocked checks outcome, which must not wait. Like findLocked, it can add unanswered queries.
func (a *attempt) findDoubtLocked(outcome decision) rowDoubt {
	doubt := rowDoubt{version: a.getIndexVersionLocked(), term: a.leader.term}
	earlier := earlierAttempt{source: a.header.Stream.Source}
	contentKey, isConflict := a.batch.entry.contentKey, model.HasCode(outcome.err, model.CodeConflict)
	if contentKey == (batchindex.Key{}) || outcome.err != nil && !isConflict {
		return doubt
	}
	// Its stream takes the batch for the next, but a recovery or a lost index file can have set the stream back.
	isRepeatable := outcome == decision{} && a.header.Sequence != 0 && (a.canPrecedeRecoveryLocked() || a.canPrecedeLostSpillLocked())
	if isRepeatable {
		if a.findContentLocked(contentKey); len(a.unanswered) > 0 {
			return doubt
		}
	}
	search := a.combineSearches(contentKey)
	_, isInMemory := a.leader.sequences[contentKey]
	_, isIDInMemory := a.leader.sequences[a.batch.entry.idKey]
	switch {
	case isInMemory || search.Sequence != 0:
		earlier.evidence, earlier.lastEpoch = hasKey, max(search.KeyEpoch, search.LostEpoch)
		if a.batch.hasUntimedRow() {
			earlier.receiveTime = a.findFirstReceiveTimeLocked()
			if !isInMemory && search.LostEpoch >= search.KeyEpoch { // The lost file can have had a later attempt.
				earlier.receiveTime = firstReceiveTime{}
			}
		}
		if !isRepeatable && a.manager.getAttemptPresence(a.batch, earlier.receiveTime) == catalog.RowsHaveFiles {
			return doubt
		}
		if isInMemory {
			record := a.findRecordLocked(contentKey)
			isFlushed := record.LogIndex <= getFlushedIndex(a.manager.options.Catalog, a.shard)
			if !isFlushed && !record.IsPartial && !isRepeatable {
				return doubt
			}
			earlier.lastEpoch, doubt.logIndex, doubt.needsFlush = anyEpoch, record.LogIndex, !isFlushed
		}
		earlier.counts = a.findStoredCountsLocked()
	case outcome.duplicateSequence != 0, isConflict && isIDInMemory:
		return doubt
	case a.isResent: // Only its own session has shown the reason.
		doubt.attempts, doubt.isSkipped = a.comparison.attempts, a.comparison.isSkipped
		return doubt
	case isConflict && a.table.Streams[a.header.Stream].hasSkipped(a.header.Sequence):
		if doubt.isSkipped = true; a.manager.canBeInLostIndex(a.batch, search.LostEpoch, search.HasLostObject) {
			earlier.evidence, earlier.lastEpoch = hasLostIndex, search.LostEpoch
		}
	case isConflict && (search.LostEpoch != 0 || a.canLackBatch()):
		earlier.evidence, earlier.lastEpoch = hasUsedSequence, search.LostEpoch
	case isConflict:
		return doubt
	case a.manager.canBeInLostIndex(a.batch, search.LostEpoch, search.HasLostObject):
		earlier.evidence, earlier.lastEpoch = hasLostIndex, search.LostEpoch
	case a.canBeRestoredLocked():
		earlier.evidence = hasRestoredTime
	}
	if doubt.attempts = a.batch.formerAttempts; earlier.evidence != 0 {
		doubt.attempts = append(slices.Clip(doubt.attempts), earlier)
	}
	return doubt
}

// canPrecedeLostSpillLocked reports whether a lost object can have had a sequence of the stream that includes the batch.
// It can add an unanswered query.
func (a *attempt) canPrecedeLostSpillLocked() bool {
	if !a.batch.hasTimedRow() || !a.canBeSpilledLocked() {
		return false
	}
	key := hashStreamKey(a.header.Stream)
	a.findSpilledLocked(key)
	return a.combineSearches(key).HasLostObject
}

// combineSearches returns what all searches for key have found.
func (a *attempt) combineSearches(key batchindex.Key) (combined batchindex.Search) {
	for query, search := range a.searches {
		if query.Key == key {
			combined.Combine(&search)
		}
	}
	return combined
}

// findRecordLocked returns the last of r.records with key, which must exist.
func (r *replica) findRecordLocked(key batchindex.Key) *batchindex.Record {
	index := len(r.records) - 1
	for r.records[index].Key != key {
		index--
	}
	return &r.records[index]
}

func (m *Manager) getRowPresence(batch *Batch, times model.TimeRange) catalog.RowPresence {
	stream := &batch.entry.header.Stream
	return m.options.Catalog.State().GetRowPresence(stream.Tenant, stream.Signal, times)
}

func (m *Manager) canHaveLostParts(batch *Batch) bool {
	stream := &batch.entry.header.Stream
	return m.options.Catalog.State().CanHaveLostParts(stream.Tenant, stream.Signal, batch.getRowTimes())
}

// getAttemptPresence returns that of the rows of an attempt of batch that was stored at receiveTime.
func (m *Manager) getAttemptPresence(batch *Batch, receiveTime firstReceiveTime) catalog.RowPresence {
	presence := m.getRowPresence(batch, batch.getRowTimes())
	if batch.hasUntimedRow() {
		return max(presence, m.getRowPresence(batch, receiveTime.getRange()))
	}
	return presence
}

// canBeInLostIndex reports whether a surviving part can have rows of batch whose index file of lostEpoch is lost. One
// row from a fast clock in that file must not make every current batch a possible retry.
func (m *Manager) canBeInLostIndex(batch *Batch, lostEpoch model.EpochNumber, hasLostObject bool) bool {
	if hasLostObject && batch.hasUntimedRow() { // See recordUntimedRows.
		return true
	}
	if lostEpoch == 0 || !batch.hasTimedRow() {
		return false
	}
	stream := &batch.entry.header.Stream
	selector := catalog.Selector{Tenant: stream.Tenant, Signals: []model.Signal{stream.Signal}, Times: batch.getRowTimes()}
	return slices.ContainsFunc(m.options.Catalog.State().ListLiveParts(selector),
		func(entry *catalog.Part) bool { return entry.CanHaveRowsThrough(lostEpoch) })
}

func (a *attempt) canLackBatch() bool {
	stream := &a.header.Stream
	return !a.batch.hasUntimedRow() &&
		a.manager.options.Catalog.State().CanLackBatch(stream.Tenant, stream.Signal, a.batch.getRowTimes())
}

// canBeRestoredLocked reports whether a batch whose identity is new can have rows in a restored backup.
func (a *attempt) canBeRestoredLocked() bool {
	state, header := a.manager.options.Catalog.State(), a.header
	if state.CountImports() == 0 || a.batch.RefusalIfNew != nil ||
		!a.manager.options.Store.CanHaveRestoredRows(header.Stream.Tenant, header.Stream.Signal, header.Times) {
		return false
	}
	// The backup has a prefix of a numbered stream. One without records can be in the middle of a resend.
	stream := a.table.Streams[header.Stream]
	if header.Sequence != 0 && stream != nil && stream.isRestored() && stream.NewestRecordTime != 0 {
		return false
	}
	if through := state.GetRestoredThrough(); through == 0 || header.Times.Start < through || state.HasUnindexedRows() {
		return true
	}
	// Later rows are restored too, but one from a fast clock must not make every current batch a possible resend.
	if header.IsShared {
		return a.batch.batchID != "" && header.IndexTime <= a.table.spilledIndexTime
	}
	maxIndexTime, isKnown := a.leader.maxIndexTimes[getSourceKey(header.Stream)]
	return !isKnown || header.IndexTime <= maxIndexTime || a.canBeSpilledLocked()
}

// isRestored reports whether the session began in the cluster of a backup.
func (s *Stream) isRestored() bool { return s.FirstIndex <= newestSessionIndex }

// resolveDoubtLocked takes the next step for a batch in doubt. It returns isDone with the result of append.
func (a *attempt) resolveDoubtLocked(
	ctx context.Context, outcome decision, doubt rowDoubt,
) (_ Receipt, isDone bool, err error) {
	comparison := a.comparison
	switch {
	case doubt.needsFlush:
		a.runWait(func() { err = a.flush(ctx) })
		if err != nil {
			err = model.Errorf(model.CodeUnavailable, "flush an earlier attempt of the batch: %v", err)
		}
		return Receipt{}, false, err
	case comparison == nil || comparison.version != doubt.version || comparison.logIndex != doubt.logIndex ||
		comparison.term != doubt.term:
		a.trackComparisonLocked()
		a.runWait(func() { a.comparison, err = a.manager.compareRows(ctx, a.batch, doubt) })
		return Receipt{}, false, err
	}
	isNew := outcome == decision{} && !a.isResent
	switch {
	case !comparison.isComplete:
		if a.batch.RefusalIfNew != nil {
			return Receipt{}, true, comparison.explainRefusal(a.batch.RefusalIfNew)
		}
	case !isNew || len(a.batch.formerAttempts) > 0 || a.batch.RefusalIfNew != nil:
		a.batch.firstCounts, a.batch.unknownRowCount = comparison.firstCounts, comparison.unknownRowCount
		return a.newDuplicateReceiptLocked(max(outcome.duplicateSequence, a.header.Sequence)), true, nil
	}
	if !isNew && a.header.Sequence != 0 {
		a.moveToResentSession()
		return Receipt{}, false, nil
	}
	if a.batch.hasProvisionalKey && len(comparison.storedRows) == 0 && comparison.firstCounts == nil {
		a.batch.dropProvisionalKey()
		return Receipt{}, false, nil
	}
	// A complete batch with a new identity is committed without rows, so that it advances its stream.
	comparison.removeStoredRows(a.batch)
	first := comparison.firstCounts
	if comparison.isComplete && first != nil && int64(first[0]) > a.batch.Counts.RejectedCount {
		a.batch.Counts.replaceStored(*first)
	}
	a.encodeBody()
	receipt, err := a.commitLocked()
	receipt.IsDuplicate = comparison.isComplete
	return receipt, true, err
}

// moveToResentSession removes the number and the claims of the batch. A retry finds it by its content key.
func (a *attempt) moveToResentSession() {
	a.isResent, a.header.SetsNumbering = true, false
	a.header.Stream.Session += resentSessionSuffix
	a.header.Sequence, a.header.BaseSequence, a.header.Services = 0, 0, nil
	a.header.IsDeclared, a.header.IsClosed = false, false
}
