// Package wal is the write-ahead log that all Raft groups of a node share: segmented and checksummed, with one
// fsync for each batch of records.
//
// Invariants:
//   - A batch is written only after the previous batch is durable, so only the last batch can be torn.
//   - A failed write is retried until it succeeds. A failed fsync is never retried and ends the log.
//   - A segment is reused or removed only after a durable batch has recorded its release.
//
// docs/formats/wal.md describes the format.
package wal

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"
)

const defaultSegmentBytes = 64 << 20

// ErrReleased means that a Location is before the position given to Release.
var ErrReleased = errors.New("the record was released")

// Options configures a Log.
type Options struct {
	FileSystem FileSystem
	// SegmentBytes is the size after which a new segment starts. Default 64 MiB.
	SegmentBytes int64
	// OnBatchDurable is called by the writer after the durable position advances. The next write waits for it.
	OnBatchDurable func(sizeBytes int, elapsedTime time.Duration)
	// OnSpareChange receives the size of the released files that the log will overwrite before it grows. Optional.
	OnSpareChange func(sizeBytes int64)
	// OnFailure is called once, after a failed fsync. Nothing becomes durable afterwards.
	OnFailure func(error)
	Logger    *slog.Logger
}

// Status describes the progress of a Log.
type Status struct {
	Oldest     Position // Start of the oldest segment that is not released.
	Durable    Position
	End        Position // After the last appended record.
	PurgeEnd   Position // A segment starts here, and Purge waits for the release of the earlier ones. Zero before a Purge.
	WriteError error    // Non-nil while a write is retried, for example on a full disk.
}

type segment struct {
	start Position
	file  File
}

// batch is the records of one write. data begins with space for the header.
type batch struct {
	position Position
	data     []byte
	checksum uint32
	isPurged bool // The next batch starts a new file. See Purge.
}

func (b *batch) getEnd() Position { return b.position + Position(len(b.data)) }

// Log is an open write-ahead log. Its methods are safe for concurrent use.
type Log struct {
	options        Options
	logID          uint64
	flushRequested chan struct{}
	closing        chan struct{}
	writer         sync.WaitGroup
	spareNames     []string // Released segments that await reuse. Owned by the writer.
	// hasRenamedSpare is true while a file has the name of the next segment and is not open. Owned by the writer.
	hasRenamedSpare bool
	allocatedBytes  int64 // A lower bound on the size of the newest segment. Owned by the writer.

	// segmentMutex is held for reading during a read, so that its segment is not reused.
	segmentMutex sync.RWMutex
	segments     []segment // Ascending. Only the writer changes it.

	mutex      sync.Mutex
	pending    batch // Accepts records.
	writing    batch // Precedes pending. Its data is empty while the writer is idle.
	oldest     Position
	durable    Position
	purgeEnd   Position // Only the writer changes it.
	writeError error
}

// Append buffers the concatenation of segments as one record, until Flush. The caller limits the buffer by
// comparing Status.End with Status.Durable; it must stay below 4 GiB.
func (l *Log) Append(segments ...[]byte) Location {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.reserveHeaderLocked()
	start := len(l.pending.data)
	l.pending.data = appendRecord(l.pending.data, segments)
	l.pending.checksum = updateBodyChecksum(l.pending.checksum, l.pending.data[start:])
	return Location{Position: l.pending.position + Position(start), SizeBytes: uint32(len(l.pending.data) - start)}
}

func (l *Log) reserveHeaderLocked() {
	if len(l.pending.data) == 0 {
		l.pending.data = append(l.pending.data, make([]byte, batchHeaderBytes)...)
	}
}

// Flush starts writing the appended records and does not wait.
func (l *Log) Flush() {
	select {
	case l.flushRequested <- struct{}{}:
	default:
	}
}

// Release discards the segments before start, which is an element of ListSegments, once every record appended so far
// is durable. The caller first appends copies of the records that it still needs.
func (l *Log) Release(start Position) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.reserveHeaderLocked()
	l.oldest = max(l.oldest, start)
}

// GetStatus returns the current positions.
func (l *Log) GetStatus() Status {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return Status{Oldest: l.oldest, Durable: l.durable, End: l.pending.getEnd(), PurgeEnd: l.purgeEnd, WriteError: l.writeError}
}

// ListSegments returns the start of each segment that is not released, in ascending order.
func (l *Log) ListSegments() []Position {
	oldest := l.GetStatus().Oldest
	l.segmentMutex.RLock()
	defer l.segmentMutex.RUnlock()
	var starts []Position
	for _, segment := range l.segments {
		if segment.start >= oldest {
			starts = append(starts, segment.start)
		}
	}
	return starts
}

// Read returns a copy of a record, durable or not. The error wraps ErrReleased, ErrCorrupt or an I/O error.
func (l *Log) Read(location Location) ([]byte, error) {
	record := make([]byte, location.SizeBytes)
	if !l.readBuffered(location.Position, record) {
		if err := l.readSegment(location.Position, record); err != nil {
			return nil, err
		}
	}
	if getRecordSize(record) != len(record) {
		return nil, fmt.Errorf("%w: invalid checksum of the record at position=%d", ErrCorrupt, location.Position)
	}
	return record[recordHeaderBytes:], nil
}

func (l *Log) readBuffered(position Position, record []byte) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, bufferedBatch := range []*batch{&l.writing, &l.pending} {
		if bufferedBatch.position <= position && position < bufferedBatch.getEnd() {
			copy(record, bufferedBatch.data[position-bufferedBatch.position:])
			return true
		}
	}
	return false
}

func (l *Log) readSegment(position Position, record []byte) error {
	l.segmentMutex.RLock()
	defer l.segmentMutex.RUnlock()
	nextIndex, _ := slices.BinarySearchFunc(l.segments, position+1, func(s segment, target Position) int {
		return cmp.Compare(s.start, target)
	})
	if nextIndex == 0 {
		return fmt.Errorf("%w: position=%d", ErrReleased, position)
	}
	segment := l.segments[nextIndex-1]
	return readFull(segment.file, record, int64(position-segment.start))
}

// Close stops the writer and closes the files. Records that are not yet durable may be lost.
func (l *Log) Close() error {
	close(l.closing)
	l.writer.Wait()
	return l.closeSegments()
}

func (l *Log) closeSegments() error {
	l.segmentMutex.Lock()
	defer l.segmentMutex.Unlock()
	var err error
	for _, segment := range l.segments {
		err = errors.Join(err, segment.file.Close())
	}
	l.segments = nil
	return err
}
