package shard

import (
	"cmp"

	"github.com/epochstore/epochstore/internal/shard/batchindex"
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

// setStored replaces the counts of a retry with those of the first attempt, if that had rejected records.
func (c *Counts) setStored(counts storedCounts) {
	if counts[0] != 0 && counts != c.getStored() {
		c.RejectedCount, c.SampleCount = int64(counts[0]), int64(counts[1])
		c.HistogramCount, c.ExemplarCount = int64(counts[2]), int64(counts[3])
		c.RejectedMessage = earlierRejectionMessage
	}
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
