package shard

import (
	"cmp"
	"context"
	"math"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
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

// setFirstCounts replaces the counts of a duplicate with those of its first attempt, if that is known.
func (m *Manager) setFirstCounts(ctx context.Context, batch *Batch) error {
	counts, first := &batch.Counts, batch.firstCounts
	switch {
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

// reduceRejections gives a duplicate the counts of a first attempt whose limits admitted more records, unless a record
// is gone that this attempt cannot store.
func (m *Manager) reduceRejections(ctx context.Context, batch *Batch, first storedCounts) error {
	payload := batch.sentPayload
	payload.Options.MinTime, payload.Options.MaxTime, payload.Options.RefusedRows = 0, 0, nil
	payload.Options.Limits = otlp.Limits{MaxAttributeCount: math.MaxInt32, MaxNestingDepth: math.MaxInt32}
	var counts Counts
	var times model.TimeRange
	err := admission.Run(ctx, func(context.Context) (err error) {
		counts, err = payload.decodeInChunks(func(chunk *block.Records) { times = times.Union(getTimeRange(chunk.Times)) })
		return err
	})
	if err != nil {
		return err
	}
	if presence := m.getRowPresence(batch, times); presence != catalog.RowsHaveFiles {
		admittedCount := max(int64(first[0])-counts.RejectedCount, 0) // Only the first attempt has rejected these.
		query := tier.RowQuery{
			ChecksOnlyDamage: presence == catalog.RowsCanBeDamaged, AcceptsPartialGroups: admittedCount > 0,
		}
		storedRows, err := searchChunks(payload, func(rows *block.Block) ([]uint32, error) {
			return m.options.Store.FindStoredRows(ctx, rows, query)
		})
		if err != nil || int64(len(storedRows)) < counts.RecordCount-admittedCount {
			return wrapSearchError(err)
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
