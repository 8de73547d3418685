package consensus

import (
	"context"
	"slices"

	"github.com/epochstore/epochstore/internal/wal"
)

const (
	// The log is allowed maxSpaceAmplification times the size of its live entries, plus minRetainedSegments.
	maxSpaceAmplification = 3
	minRetainedSegments   = 2
	maxCopiedBytesPerTick = 2 << 20
)

// reclaimSegments releases the segments that hold no live entry. If the log is mostly garbage, it copies the live
// entries of the oldest segment forward, so that a group which never compacts cannot pin the log. So it does during
// PurgeLog.
func (h *Host) reclaimSegments() {
	h.isCopyingForward = false
	segments := h.log.ListSegments()
	if len(segments) == 1 {
		return
	}
	oldestLive, liveBytes := segments[len(segments)-1], wal.Position(0)
	for _, store := range h.stores {
		for _, slot := range store.slots {
			oldestLive = min(oldestLive, slot.location.Position)
			liveBytes += wal.Position(slot.location.SizeBytes)
		}
	}
	nextIndex, _ := slices.BinarySearch(segments, oldestLive+1)
	if nextIndex > 1 {
		segments = segments[nextIndex-1:]
		h.releaseSegments(segments[0])
	}
	if len(segments) > 1 && segments[0] < h.logStatus.PurgeEnd || len(segments) > minRetainedSegments &&
		segments[len(segments)-minRetainedSegments]-segments[0] > maxSpaceAmplification*liveBytes {
		h.isCopyingForward = true
		h.copyEntriesForward(segments[1])
	}
}

func (h *Host) releaseSegments(start wal.Position) {
	for _, store := range h.stores {
		if store.stateLocation.Position < start {
			store.saveState()
		}
	}
	h.saveHostRecord()
	h.log.Release(start)
	h.log.Flush()
}

func (h *Host) copyEntriesForward(before wal.Position) {
	copiedBytes := 0
	for _, store := range h.stores {
		for index, slot := range store.slots {
			if slot.location.Position >= before {
				continue
			}
			record, err := h.log.Read(slot.location)
			if isCorruption(err) {
				store.startRepair(store.firstIndex + uint64(index))
				break
			}
			if err != nil {
				h.fail(err)
				return
			}
			store.appendCopy(store.firstIndex+uint64(index), record, slot.isHeaderOnly)
			h.metrics.copiedBytes.Add(float64(len(record)))
			copiedBytes += len(record)
			if copiedBytes >= maxCopiedBytesPerTick {
				return
			}
		}
	}
}

// GetLogBytes returns a count that grows by the bytes that are appended to the log.
func (h *Host) GetLogBytes() int64 { return int64(h.log.GetStatus().End) }

// PurgeLog returns once no file of the log has an entry that a compaction has discarded before the call.
func (h *Host) PurgeLog(ctx context.Context) error { return h.log.Purge(ctx) }
