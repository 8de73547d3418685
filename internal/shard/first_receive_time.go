package shard

import (
	"encoding/binary"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/shard/batchindex"
)

// A record without a time is stored at the receive time of its batch, which a retry does not repeat. Such a batch has
// two more index records, with the halves of that time, so that a retry can tell whether retention has deleted its rows.

const (
	// The positions of these records follow those of storedCounts. The values affect the keys stored on disk.
	receiveTimeHighPosition = 4
	receiveTimeLowPosition  = 5
	receiveTimeLowBits      = 32
)

// addReceiveTimeRecordsLocked files the receive time of logEntry like record, which has its content key.
func (r *replica) addReceiveTimeRecordsLocked(logEntry *entry, record batchindex.Record) {
	header := logEntry.header
	if !header.Times.Contains(header.ReceiveTime) { // A follower cannot look at the rows.
		return
	}
	// Each half is raised by 1, because a sequence of zero means that a key is absent.
	record.Key = hashCountKey(logEntry.contentKey, receiveTimeHighPosition)
	record.Sequence = uint64(header.ReceiveTime)>>receiveTimeLowBits + 1
	r.addRecordLocked(record)
	record.Key = hashLowHalfKey(logEntry.contentKey, record.Sequence)
	record.Sequence = uint64(uint32(header.ReceiveTime)) + 1
	r.addRecordLocked(record)
}

// hashLowHalfKey includes the record of the high half, so that the halves of two attempts are not combined.
func hashLowHalfKey(contentKey batchindex.Key, highSequence uint64) batchindex.Key {
	identity := append([]byte{domainCount, receiveTimeLowPosition}, contentKey[:]...)
	return hashRecordKey(binary.AppendUvarint(identity, highSequence))
}

// firstReceiveTime is when an earlier attempt of a batch was received, in Unix nanoseconds.
type firstReceiveTime struct {
	exact      int64 // Zero if the index that had it is lost, or from a release before 0.5.0.
	lowerBound int64
}

// findFirstReceiveTimeLocked looks up the last flushed attempt of a duplicate, like findLocked.
func (a *attempt) findFirstReceiveTimeLocked() firstReceiveTime {
	contentKey := a.batch.entry.contentKey
	return boundReceiveTime(a.combineSearches(contentKey).KeyFileEndTime).refine(findReceiveTime(contentKey, a.findContentLocked))
}

// findReceiveTime combines the records of contentKey, whose sequence numbers findSequence returns. It is zero without them.
func findReceiveTime(contentKey batchindex.Key, findSequence func(batchindex.Key) uint64) int64 {
	if high := findSequence(hashCountKey(contentKey, receiveTimeHighPosition)); high != 0 {
		if low := findSequence(hashLowHalfKey(contentKey, high)); low != 0 {
			return int64((high-1)<<receiveTimeLowBits | (low - 1))
		}
	}
	return 0
}

// refine returns t if exactTime is zero.
func (t firstReceiveTime) refine(exactTime int64) firstReceiveTime {
	if exactTime == 0 {
		return t
	}
	return firstReceiveTime{exact: exactTime, lowerBound: exactTime}
}

// boundReceiveTime returns the firstReceiveTime of a key in an index file whose range ends at fileEndTime.
func boundReceiveTime(fileEndTime int64) firstReceiveTime {
	return firstReceiveTime{lowerBound: batchindex.BoundReceiveTime(fileEndTime)}
}

// getRange returns the times that the records without one can have.
func (t firstReceiveTime) getRange() model.TimeRange {
	if t.exact != 0 {
		return batchindex.GetInstant(t.exact)
	}
	return model.TimeRange{Start: t.lowerBound, End: model.AllTime.End}
}
