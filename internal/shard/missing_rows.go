package shard

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/shard/batchindex"
)

// The batch index tells whether a batch is stored, except in two cases: a file of the index is lost, or retention has
// deleted rows of the batch's time and was raised since. The rows in the parts then decide.

const (
	// resentSessionSuffix ends the session that stores a numbered batch again, since its own has passed that number.
	resentSessionSuffix = "@resent"

	expiredRowsFormat = "an earlier attempt of this batch was stored, but retention has since deleted records whose " +
		"time, or else whose arrival, precedes time=%s; send those in a new batch"
)

// storedRowCount is the result of FileStore.CountStoredRows for a batch. It is void after another flush.
type storedRowCount struct {
	version      batchindex.Version
	count        int
	ignoresFiles bool // No row is stored, so the batch is new whatever the index files say.
	receiveTime  firstReceiveTime
}

// canCountRows is false if the rows of an earlier attempt can have other times.
func (a *attempt) canCountRows() bool { return !a.batch.HasRecordAtReceiveTime() }

func (a *attempt) ignoresFilesLocked() bool {
	return a.rowCount.ignoresFiles && a.rowCount.version == a.getIndexVersionLocked()
}

// needsRowCountLocked reports whether outcome depends on a lost file, or on records whose rows can have expired.
func (a *attempt) needsRowCountLocked(outcome decision) bool {
	if len(a.searches) == 0 || outcome.mustWait || a.ignoresFilesLocked() {
		return false
	}
	isDuplicate, isConflict := outcome.duplicateSequence != 0, model.HasCode(outcome.err, model.CodeConflict)
	if _, isUnflushed := a.leader.sequences[a.batch.entry.getIdentityKey()]; isUnflushed {
		return false
	}
	for _, search := range a.searches {
		if search.HasLostFile && !isDuplicate {
			return true
		}
	}
	if isDuplicate && !a.canCountRows() && a.batch.entry.contentKey != (batchindex.Key{}) {
		a.rowCount.receiveTime = a.findFirstReceiveTimeLocked()
		if a.manager.canHaveExpired(a.header.Stream, batchindex.GetInstant(a.rowCount.receiveTime.lowerBound)) {
			return true
		}
	}
	return (isDuplicate || isConflict && a.canCountRows()) && a.manager.canHaveExpired(a.header.Stream, a.header.Times)
}

// canHaveExpired reports whether retention can have deleted rows of stream within times.
func (m *Manager) canHaveExpired(stream model.StreamKey, times model.TimeRange) bool {
	return !times.IsEmpty() && times.Start < m.getExpiredThrough(stream)
}

func (m *Manager) getExpiredThrough(stream model.StreamKey) int64 {
	return m.options.Catalog.State().GetExpiredTimes(stream.Tenant)[stream.Signal]
}

// findLastEpoch returns the epoch by which the earlier attempts of the batch were committed, or zero if that is unknown.
// Equal rows of a later epoch are those of another batch.
func (a *attempt) findLastEpoch() (epoch model.EpochNumber) {
	for query, search := range a.searches {
		if search.HasLostFile {
			return 0
		}
		if query.Key == a.batch.entry.contentKey {
			epoch = max(epoch, search.KeyEpoch)
		}
	}
	return epoch
}

// hasNoStoredRow reports whether the batch can be stored again. That must not store a record that the response to its
// first attempt, which had counts, listed as rejected.
func (a *attempt) hasNoStoredRow(counts storedCounts) bool {
	return a.rowCount.count == 0 && (a.canCountRows() || a.rowCount.receiveTime.exact != 0) &&
		int64(counts[0]) <= a.batch.Counts.RejectedCount
}

func (a *attempt) countStoredRowsLocked(ctx context.Context) (err error) {
	a.rowCount = storedRowCount{version: a.getIndexVersionLocked(), receiveTime: a.rowCount.receiveTime}
	earlier := earlierAttempt{a.header.Stream.Source, a.findLastEpoch(), a.rowCount.receiveTime}
	a.runWait(func() { a.rowCount.count, err = a.manager.countStoredRows(ctx, a.batch, earlier) })
	return err
}

// earlierAttempt is what the batch index tells about the stored attempts of a batch.
type earlierAttempt struct {
	source      string            // The origin of each row includes it.
	lastEpoch   model.EpochNumber // See findLastEpoch.
	receiveTime firstReceiveTime
}

// countStoredRows cannot search for the records without a time unless earlier has their exact time. They then count as
// stored if they cannot have expired.
func (m *Manager) countStoredRows(ctx context.Context, batch *Batch, earlier earlierAttempt) (int, error) {
	header := batch.entry.header
	storedBatch, err := batch.decodeAsAttempt(ctx, earlier.source, cmp.Or(earlier.receiveTime.exact, header.ReceiveTime))
	if err != nil {
		return 0, err
	}
	defer storedBatch.Discard()
	storedCount := 0
	areAllStored, err := storedBatch.searchDecodings(ctx, func(rows *block.Block, _ bool) (bool, error) {
		searchedRows := rows
		if earlier.receiveTime.exact == 0 {
			searchedRows = removeRowsAtTime(rows, header.ReceiveTime)
		}
		count, err := m.options.Store.CountStoredRows(ctx, searchedRows, earlier.lastEpoch)
		if !m.canHaveExpired(header.Stream, batchindex.GetInstant(earlier.receiveTime.lowerBound)) {
			count += rows.RowCount - searchedRows.RowCount
		}
		storedCount = max(storedCount, count)
		return count == rows.RowCount, err
	})
	if err != nil {
		return 0, model.Errorf(model.CodeUnavailable, "search the stored records of the batch: %v", err)
	}
	if areAllStored {
		return int(batch.Counts.RecordCount), nil
	}
	return storedCount, nil
}

func removeRowsAtTime(rows *block.Block, timeNanos int64) *block.Block {
	if !slices.Contains(rows.GetTimes(), timeNanos) {
		return rows
	}
	keptRows := make([]uint32, 0, rows.RowCount)
	for row, rowTime := range rows.GetTimes() {
		if rowTime != timeNanos {
			keptRows = append(keptRows, uint32(row))
		}
	}
	return rows.Take(keptRows)
}

// appendAsResentLocked stores a numbered batch without its number and its claims. A retry finds it by its content key.
func (a *attempt) appendAsResentLocked(ctx context.Context) (receipt Receipt, err error) {
	sequence := a.header.Sequence
	a.header.Stream.Session += resentSessionSuffix
	a.header.Sequence, a.header.BaseSequence, a.header.Services = 0, 0, nil
	a.header.IsDeclared, a.header.IsClosed = false, false
	a.runUnlocked(func() { receipt, err = a.append(ctx, a.batch) })
	receipt.Sequence = sequence
	return receipt, err
}

func (a *attempt) newUnknownBatchError() error {
	return model.Errorf(model.CodeConflict, "stored_count=%d of the batch's record_count=%d are already stored, and "+
		"the batch index that would show whether it is a retry is lost or has expired; send only the others",
		a.rowCount.count, a.batch.Counts.RecordCount)
}

// rejectExpiredRows reports the valid records of a duplicate that can have expired, unless all are stored. Those are
// all of an expired time: once some rows of the batch are gone, an equal row that remains can be another batch's.
// decoded is the Counts of this attempt.
func (m *Manager) rejectExpiredRows(batch *Batch, decoded Counts, storedCount int) {
	if int64(storedCount) >= decoded.RecordCount {
		return
	}
	expiredThrough, laterCount := m.getExpiredThrough(batch.entry.header.Stream), 0
	for _, recordTime := range batch.records.Records.Times {
		if recordTime >= expiredThrough {
			laterCount++
		}
	}
	counts, retainedCount := &batch.Counts, int64(min(storedCount, laterCount))
	if rejectedCount := decoded.RejectedCount + decoded.RecordCount - retainedCount; rejectedCount > counts.RejectedCount {
		counts.RejectedCount, counts.RejectedMessage = rejectedCount, fmt.Sprintf(expiredRowsFormat, model.Time(expiredThrough))
		counts.SampleCount, counts.HistogramCount = min(counts.SampleCount, retainedCount), min(counts.HistogramCount, retainedCount)
	}
}
