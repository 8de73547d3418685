package shard

import (
	"context"
	"math"
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/shard/batchindex"
)

// The batch index tells whether a batch is stored, unless a key and its rows can have been separated:
//   - It has the key, but retention or a loss has removed rows of the batch's times.
//   - It lacks the key, but a file that would have it is lost.
//
// resend_plan.go then decides about each record from the catalog's time ranges. No stored row is read.

const (
	// resentSessionSuffix ends the session that stores a numbered batch again, since its own has passed that number.
	resentSessionSuffix = "@resent"
	// newBatchIDPrefix starts the ID of a batch whose sender accepts duplicates of the batches of a lost index.
	newBatchIDPrefix = "accept-duplicates-"
	// anyEpoch bounds the rows of a key whose index file is not known.
	anyEpoch = model.EpochNumber(math.MaxUint64)
)

// evidence is the reason to expect an earlier attempt of a batch.
type evidence uint8

const (
	hasKey              evidence = iota + 1 // An index has its key.
	hasUsedSequence                         // Its stream has passed its number.
	hasLostIndex                            // A lost file can have had its key, but it can also be new.
	hasUnindexedRestore                     // A backup without a batch index can have its rows, but it can also be new.
)

// earlierAttempt is a possible earlier attempt of a batch.
type earlierAttempt struct {
	evidence evidence
	// lastEpoch is the last in which its rows can have been committed. Zero means that they were removed with its key.
	lastEpoch   model.EpochNumber
	receiveTime firstReceiveTime
	counts      storedCounts
	// isCurrent means that it was stored under the current catalog.RemovalStamp, so that no later removal affects it.
	isCurrent bool
	// isPartial means that it has omitted rows of an attempt before it, whose flush can be lost although this key
	// remains.
	isPartial bool
}

// resendCheck says why the index alone does not decide about a batch. With the zero value, it does.
type resendCheck struct {
	attempts []earlierAttempt
	// needsRelease means that the key is in memory, which tells neither the epoch nor the fate of its flush.
	needsRelease bool
	// isSkipped means that the stream has skipped the batch's sequence number, so that it is no conflict.
	isSkipped bool
	// A resendPlan is void once version has changed, because another attempt can have been flushed.
	version batchindex.Version
}

func (c *resendCheck) isRequired() bool { return len(c.attempts) > 0 || c.isSkipped || c.needsRelease }

// getRemovalStamp returns that of the times which the rows of any attempt of batch can have.
func (m *Manager) getRemovalStamp(batch *Batch) catalog.RemovalStamp {
	stream, times := &batch.entry.header.Stream, batch.getRowTimes()
	state := m.options.Catalog.State()
	stamp := state.GetRemovalStamp(stream.Tenant, stream.Signal, times)
	if (stamp != 0 || times.Contains(batch.entry.header.ReceiveTime) && state.HasLosses()) && batch.hasUntimedRow() {
		return state.GetRemovalStamp(stream.Tenant, stream.Signal, model.AllTime)
	}
	return stamp
}

// checkResendLocked checks outcome, which must not wait. Like findLocked, it can add unanswered queries.
func (a *attempt) checkResendLocked(outcome decision) resendCheck {
	contentKey, isConflict := a.batch.entry.contentKey, model.HasCode(outcome.err, model.CodeConflict)
	if contentKey == (batchindex.Key{}) || outcome.err != nil && !isConflict {
		return resendCheck{}
	}
	check := resendCheck{version: a.getIndexVersionLocked()}
	isNextSequence := outcome == decision{} && a.header.Sequence != 0
	// A recovery or a lost index file can have set the stream back, so that it expects a sequence that it has stored.
	isRepeatable := isNextSequence && (a.canPrecedeRecoveryLocked() || a.canPrecedeLostSpillLocked())
	if isRepeatable {
		if a.findContentLocked(contentKey); len(a.unanswered) > 0 {
			return check
		}
	}
	search := a.combineSearches(contentKey)
	_, isInMemory := a.leader.sequences[contentKey]
	_, isIDInMemory := a.leader.sequences[a.batch.entry.idKey]
	canBeInLostIndex := func() bool {
		return a.manager.canBeInLostIndex(a.batch, search.LostEpoch, search.HasLostObject)
	}
	earlier := earlierAttempt{lastEpoch: max(search.KeyEpoch, search.LostEpoch)}
	switch {
	case isInMemory:
		check.needsRelease = isRepeatable || !a.isDecidedInMemoryLocked()
		return check
	case search.Sequence != 0:
		if a.batch.hasUntimedRow() && search.LostEpoch < search.KeyEpoch { // A lost file can have had a later attempt.
			earlier.receiveTime = a.findFirstReceiveTimeLocked()
		}
		if !isRepeatable && a.manager.hasOnlyFiles(a.batch, earlier.receiveTime) {
			return check
		}
		earlier.evidence, earlier.counts = hasKey, a.findStoredCountsLocked()
		earlier.isCurrent = a.isStampCurrentLocked()
		earlier.isPartial = a.findContentLocked(hashCountKey(contentKey, partialPosition)) != 0
	case outcome.duplicateSequence != 0, isConflict && isIDInMemory:
		return check
	case a.isResent: // The evidence is in the original session, which moveToResentSession has left.
		check.attempts, check.isSkipped = a.plan.attempts, a.plan.isSkipped
		return check
	case isConflict && a.table.Streams[a.header.Stream].hasSkipped(a.header.Sequence):
		if check.isSkipped = true; canBeInLostIndex() {
			earlier.evidence = hasLostIndex
		}
	case isConflict && (search.LostEpoch != 0 || a.canLackBatch()):
		earlier.evidence = hasUsedSequence
	case isConflict:
		return check
	case (isRepeatable || !isNextSequence) && canBeInLostIndex():
		earlier.evidence = hasLostIndex
	case a.manager.options.Catalog.State().HasUnindexedRows() && a.batch.hasTimedRow() && !a.batch.acceptsDuplicates():
		earlier.evidence, earlier.lastEpoch = hasUnindexedRestore, anyEpoch
	}
	if check.attempts = a.batch.formerAttempts; earlier.evidence != 0 {
		check.attempts = append(slices.Clip(check.attempts), earlier)
	}
	return check
}

// isDecidedInMemoryLocked reports whether the rows of the last attempt, whose key is in memory, are known to exist.
func (a *attempt) isDecidedInMemoryLocked() bool {
	contentKey := a.batch.entry.contentKey
	if !a.isFlushedLocked(contentKey) && !a.findRecordLocked(contentKey).IsPartial {
		return true
	}
	if a.batch.getRowTimes().IsEmpty() && a.batch.Counts.RejectedCount > 0 { // The stored times are unknown.
		return !a.manager.options.Catalog.State().HasLosses()
	}
	var receiveTime firstReceiveTime
	if a.batch.hasUntimedRow() {
		receiveTime = a.findFirstReceiveTimeLocked()
	}
	return a.manager.hasOnlyFiles(a.batch, receiveTime)
}

// isStampCurrentLocked reports whether an attempt was stored under the current stamp. It can add unanswered queries.
func (a *attempt) isStampCurrentLocked() bool {
	logEntry := &a.batch.entry
	return logEntry.removalStamp != 0 && a.findContentLocked(hashStampKey(logEntry)) != 0
}

// canPrecedeLostSpillLocked reports whether a lost object can have had a sequence of the stream that includes the
// batch. It can add an unanswered query.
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

// isFlushedLocked reports whether the entry of key, which must be in memory, is in a committed flush.
func (r *replica) isFlushedLocked(key batchindex.Key) bool {
	return r.findRecordLocked(key).LogIndex <= getFlushedIndex(r.manager.options.Catalog, r.shard)
}

// hasOnlyFiles is catalog.State.HasOnlyFiles for an attempt of batch that was stored at receiveTime.
func (m *Manager) hasOnlyFiles(batch *Batch, receiveTime firstReceiveTime) bool {
	state := m.options.Catalog.State()
	return state.HasOnlyFiles(batch.selectRows(batch.getRowTimes())) &&
		(!batch.hasUntimedRow() || state.HasOnlyFiles(batch.selectRows(receiveTime.getRange())))
}

func (b *Batch) acceptsDuplicates() bool { return strings.HasPrefix(b.batchID, newBatchIDPrefix) }

// canBeInLostIndex reports whether a live part can have rows of batch whose index file of lostEpoch is lost. One row
// from a fast clock in that file must not make every current batch a possible retry.
func (m *Manager) canBeInLostIndex(batch *Batch, lostEpoch model.EpochNumber, hasLostObject bool) bool {
	if lostEpoch == 0 || batch.acceptsDuplicates() {
		return false
	}
	if hasLostObject && batch.hasUntimedRow() { // An absent part of any time can have that row, and can return.
		return true
	}
	return batch.hasTimedRow() && slices.ContainsFunc(
		m.options.Catalog.State().ListLiveParts(batch.selectRows(batch.getRowTimes())),
		func(entry *catalog.Part) bool { return entry.CanHaveRowsThrough(lostEpoch) })
}

// canLackBatch reports whether the key of a used sequence number can have been removed together with its rows.
func (a *attempt) canLackBatch() bool {
	state, stream, times := a.manager.options.Catalog.State(), &a.header.Stream, a.batch.getRowTimes()
	if times.IsEmpty() || a.batch.hasUntimedRow() {
		return state.CanHaveDiscardedFlush(stream.Tenant, model.AllTime)
	}
	return times.Start < state.GetExpiredTimes(stream.Tenant)[stream.Signal] ||
		state.CanHaveDiscardedFlush(stream.Tenant, times)
}

// releaseFlushed moves the keys of the flushed entries from memory to the batch index.
func (r *replica) releaseFlushed(ctx context.Context) error {
	flushedIndex := getFlushedIndex(r.manager.options.Catalog, r.shard)
	err := r.waitForApply(ctx, flushedIndex)
	if err == nil {
		r.release(flushedIndex)
	}
	return err
}

// releaseEarlierAttempt moves the key of the batch from memory to the batch index.
func (a *attempt) releaseEarlierAttempt(ctx context.Context, isFlushed bool) (err error) {
	if !isFlushed {
		err = a.flush(ctx)
	}
	if err == nil {
		err = a.releaseFlushed(ctx)
	}
	if err != nil {
		return model.Errorf(model.CodeUnavailable, "flush an earlier attempt of the batch: %v", err)
	}
	return nil
}

// continueResendLocked takes the next step for a batch that requires check. It returns isDone with the result of
// append.
func (a *attempt) continueResendLocked(
	ctx context.Context, outcome decision, check resendCheck,
) (_ Receipt, isDone bool, err error) {
	plan := a.plan
	switch {
	case check.needsRelease:
		isFlushed := a.isFlushedLocked(a.batch.entry.contentKey)
		a.runWait(func() { err = a.releaseEarlierAttempt(ctx, isFlushed) })
		return Receipt{}, false, err
	case plan == nil || plan.version != check.version:
		a.runWait(func() { a.plan, err = a.manager.planResend(ctx, a.batch, check) })
		return Receipt{}, false, err
	}
	isNew := outcome == decision{} && !a.isResent
	advancesStream := isNew && a.header.Sequence != 0 && len(a.batch.formerAttempts) == 0 && a.batch.RefusalIfNew == nil
	switch {
	case !plan.isComplete && a.batch.RefusalIfNew != nil:
		return Receipt{}, true, plan.explainRefusal(a.batch.RefusalIfNew)
	case plan.isComplete && !advancesStream:
		a.batch.firstCounts, a.batch.uncertainRowCount = plan.firstCounts, plan.uncertainCount
		return a.newDuplicateReceiptLocked(max(outcome.duplicateSequence, a.header.Sequence)), true, nil
	case !isNew && a.header.Sequence != 0:
		a.moveToResentSession()
		return Receipt{}, false, nil
	case a.batch.hasProvisionalKey && len(plan.omittedRows) == 0 && plan.firstCounts == nil:
		a.batch.dropProvisionalKey()
		return Receipt{}, false, nil
	}
	plan.removeOmittedRows(a.batch) // A complete batch is committed without rows, to advance its stream.
	if plan.isComplete && plan.firstCounts != nil {
		a.batch.entry.contentKey = batchindex.Key{} // The only key stays in the flush that has the rows.
	}
	a.batch.entry.hasStamp = a.manager.options.Catalog.State().GetClusterVersion() >= model.Version070 &&
		(a.batch.entry.removalStamp != 0 || len(plan.omittedRows) > 0)
	a.encodeBody()
	receipt, err := a.commitLocked()
	receipt.IsDuplicate = plan.isComplete
	return receipt, true, err
}

// moveToResentSession removes the number and the claims of the batch. A retry finds it by its content key.
func (a *attempt) moveToResentSession() {
	a.isResent, a.header.SetsNumbering = true, false
	a.header.Stream.Session += resentSessionSuffix
	a.header.Sequence, a.header.BaseSequence, a.header.Services = 0, 0, nil
	a.header.IsDeclared, a.header.IsClosed = false, false
}
