package shard

import (
	"cmp"
	"context"
	"encoding/binary"
	"math"
	"slices"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/shard/batchindex"
	"github.com/epochstore/epochstore/internal/tier"
)

// Limits and clocks can change between two attempts of a batch, so the decoding of a retry does not tell what the first
// attempt stored. A batch with rejected records therefore has one more index record for each of its counts.

// storedCounts is the numbers of rejected records, and of stored samples, histograms and exemplars. It is zero if no
// record was rejected, and in the entries before cluster version 4.
type storedCounts [4]uint64

const earlierRejectionMessage = "an earlier attempt of this batch was stored without it; send it in a new batch"

func (c *Counts) getStored() storedCounts {
	if c.RejectedCount == 0 {
		return storedCounts{}
	}
	return storedCounts{
		uint64(c.RejectedCount), uint64(c.SampleCount), uint64(c.HistogramCount), uint64(c.ExemplarCount),
	}
}

// setDuplicateCounts gives a duplicate the rejections of its first attempt, and adds its uncertain rows.
func (m *Manager) setDuplicateCounts(ctx context.Context, batch *Batch) error {
	sentCount := batch.Counts.RecordCount + batch.Counts.RejectedCount
	first, err := m.addRemovedRejections(ctx, batch, batch.firstCounts)
	if err == nil {
		err = m.setFirstCounts(ctx, batch, first)
	}
	batch.Counts.rejectUncertainRows(int64(batch.uncertainRowCount))
	batch.Counts.RejectedCount = min(batch.Counts.RejectedCount, sentCount) // A record can have been counted twice.
	return err
}

// setFirstCounts replaces the counts of a duplicate with those of its first attempt, if that is known.
func (m *Manager) setFirstCounts(ctx context.Context, batch *Batch, first *storedCounts) error {
	switch counts := &batch.Counts; {
	case first == nil || *first == counts.getStored():
	case first[0] != 0 && int64(first[0]) >= counts.RejectedCount:
		counts.replaceStored(*first)
	case first[0] != 0 || !m.canPrecedeStoredCounts(batch):
		return m.reduceRejections(ctx, batch, *first)
	}
	return nil
}

func (c *Counts) replaceStored(first storedCounts) {
	c.RejectedCount, c.SampleCount = int64(first[0]), int64(first[1])
	c.HistogramCount, c.ExemplarCount = int64(first[2]), int64(first[3])
	c.RejectedMessage = earlierRejectionMessage
}

// decodeWithoutLimits returns the counts and the rows that batch has without limits. With keepsTimeBounds, it
// still rejects the records outside the range of valid times.
func (b *Batch) decodeWithoutLimits(
	ctx context.Context, keepsTimeBounds bool,
) (counts Counts, query tier.PartQuery, err error) {
	payload := b.sentPayload
	if payload.Options.RefusedRows = nil; !keepsTimeBounds {
		payload.Options.MinTime, payload.Options.MaxTime = 0, 0
	}
	payload.Options.Limits = otlp.Limits{MaxAttributeCount: math.MaxInt32, MaxNestingDepth: math.MaxInt32}
	err = admission.Run(ctx, func(context.Context) (err error) {
		counts, err = payload.decodeInChunks(func(chunk *block.Records) {
			query.Times = append(query.Times, chunk.Times...)
		})
		return err
	})
	slices.Sort(query.Times)
	query.Rows, query.LastEpoch = b.selectRows(getTimeRange(query.Times)), anyEpoch
	return counts, query, err
}

// addRemovedRejections returns first with the records that only the current limits reject, if those can have been
// removed. For example, the first attempt has rejected record A and stored B, which is now lost and exceeds a limit.
func (m *Manager) addRemovedRejections(ctx context.Context, batch *Batch, first *storedCounts) (*storedCounts, error) {
	state := m.options.Catalog.State()
	if first == nil || first[0] == 0 || batch.Counts.RejectedCount == 0 ||
		batch.entry.removalStamp == 0 && !state.HasLosses() {
		return first, nil
	}
	counts, query, err := batch.decodeWithoutLimits(ctx, true)
	total := *first
	if inventory := state.BuildRowInventory(query.Rows, anyEpoch); inventory.CanBeRemoved(query.Rows.Times) {
		total[0] += uint64(max(batch.Counts.RejectedCount-counts.RejectedCount, 0))
	}
	return &total, err
}

// reduceRejections gives a duplicate the counts of a first attempt whose limits admitted more records, unless a record
// can have been removed that this attempt cannot store.
func (m *Manager) reduceRejections(ctx context.Context, batch *Batch, first storedCounts) error {
	counts, query, err := batch.decodeWithoutLimits(ctx, false)
	if err != nil {
		return err
	}
	if state := m.options.Catalog.State(); !state.HasOnlyFiles(query.Rows) {
		if err := m.options.Store.CheckParts(ctx, query); err != nil {
			return wrapResendError(err)
		}
		if inventory := state.BuildRowInventory(query.Rows, anyEpoch); inventory.CanBeRemoved(query.Rows.Times) {
			return nil
		}
	}
	if first[0] == 0 {
		batch.Counts = counts
	} else {
		batch.Counts.replaceStored(first)
	}
	return nil
}

// canPrecedeStoredCounts reports whether a release without storedCounts can have stored batch.
func (m *Manager) canPrecedeStoredCounts(batch *Batch) bool {
	upgradeTime := m.options.Catalog.State().GetVersion040Time()
	return upgradeTime != 0 && batch.GetOldestTime() <= upgradeTime+int64(maxIndexTimeLead)
}

// getIdentityKey returns the key by which a retry finds the entry, or zero.
func (e *entry) getIdentityKey() batchindex.Key { return cmp.Or(e.contentKey, e.idKey) }

func hashCountKey(identityKey batchindex.Key, countIndex int) batchindex.Key {
	return hashRecordKey(append([]byte{domainCount, byte(countIndex)}, identityKey[:]...))
}

// These positions follow receiveTimeLowPosition. The values affect the keys stored on disk.
const (
	stampPosition   = 6
	partialPosition = 7 // See earlierAttempt.isPartial.
)

func hashStampKey(logEntry *entry) batchindex.Key {
	identity := append([]byte{domainCount, stampPosition}, logEntry.contentKey[:]...)
	return hashRecordKey(binary.LittleEndian.AppendUint64(identity, uint64(logEntry.removalStamp)))
}

// addStampRecordLocked files the removal stamp of logEntry like record, which has its content key.
func (r *replica) addStampRecordLocked(logEntry *entry, record batchindex.Record) {
	if logEntry.hasStamp {
		record.Key = hashStampKey(logEntry)
		r.addRecordLocked(record)
	}
	if logEntry.hasStamp && record.IsPartial {
		record.Key = hashCountKey(logEntry.contentKey, partialPosition)
		r.addRecordLocked(record)
	}
}

// addCountRecordsLocked files the counts of logEntry like record, which has its identity key.
func (r *replica) addCountRecordsLocked(logEntry *entry, record batchindex.Record) {
	for index, count := range logEntry.counts {
		if count != 0 {
			record.Key, record.Sequence = hashCountKey(logEntry.getIdentityKey(), index), count
			r.addRecordLocked(record)
		}
	}
}

// findFirstCountsLocked is findStoredCountsLocked, but nil for a duplicate whose key has expired.
func (a *attempt) findFirstCountsLocked() *storedCounts {
	counts := a.findStoredCountsLocked()
	if a.batch.precedesRetention() && a.findContentLocked(a.batch.entry.contentKey) == 0 {
		return nil
	}
	return &counts
}

// findStoredCountsLocked returns the counts of the first attempt of a duplicate, like findLocked.
func (a *attempt) findStoredCountsLocked() (counts storedCounts) {
	logEntry := &a.batch.entry
	_, isUnflushed := a.leader.sequences[logEntry.getIdentityKey()]
	for index := range counts {
		switch key := hashCountKey(logEntry.getIdentityKey(), index); {
		case isUnflushed:
			counts[index] = a.leader.sequences[key]
		case logEntry.contentKey == batchindex.Key{}:
			counts[index] = a.findLocked(key, batchindex.RecentlyFlushed)
		default:
			counts[index] = a.findContentLocked(key)
		}
		if counts[0] == 0 {
			break
		}
	}
	return counts
}
