package wal

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

const (
	writeRetryInterval     = 100 * time.Millisecond
	maxSpareSegments       = 32
	maxRetainedBufferBytes = 32 << 20

	minBatchesPerPreallocation = 8
)

var zeros [512 << 10]byte

var (
	errSyncFailed = errors.New("fsync of the write-ahead log failed")
	errClosed     = errors.New("the write-ahead log is closed")
)

func (l *Log) runWriter() {
	for {
		select {
		case <-l.closing:
			return
		case <-l.flushRequested:
		}
		if err := l.writePendingBatch(); err != nil {
			if !errors.Is(err, errClosed) {
				l.options.OnFailure(err)
			}
			return
		}
	}
}

// sealPendingBatch moves the pending batch to l.writing and returns its header. It reports false if there is none.
func (l *Log) sealPendingBatch() (batchHeader, bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	sealedBatch := l.pending
	if len(sealedBatch.data) == 0 {
		return batchHeader{}, false
	}
	header := batchHeader{
		version: formatVersion, logID: l.logID, position: sealedBatch.position, oldest: l.oldest,
		bodyBytes: uint32(len(sealedBatch.data) - batchHeaderBytes), bodyChecksum: sealedBatch.checksum,
	}
	header.encode(sealedBatch.data)
	sealedBatch.data = append(sealedBatch.data, make([]byte, header.getSizeBytes()-len(sealedBatch.data))...)
	l.writing, l.pending = sealedBatch, batch{position: sealedBatch.getEnd(), data: l.writing.data}
	return header, true
}

func (l *Log) writePendingBatch() error {
	header, exists := l.sealPendingBatch()
	if !exists {
		return nil
	}
	startTime := time.Now()
	if err := l.writeWithRetry(l.writing); err != nil {
		return err
	}
	l.mutex.Lock()
	l.durable, l.writeError = l.writing.getEnd(), nil
	if l.writing.isPurged {
		l.purgeEnd = l.durable
		l.reserveHeaderLocked() // This batch starts the new segment.
		l.Flush()
	}
	l.writing.data = l.writing.data[:0]
	if cap(l.writing.data) > maxRetainedBufferBytes {
		l.writing.data = nil
	}
	l.mutex.Unlock()
	l.options.OnBatchDurable(header.getSizeBytes(), time.Since(startTime))
	l.retireSegments(header.oldest)
	return nil
}

func (l *Log) writeWithRetry(sealedBatch batch) error {
	for isRetry := false; ; isRetry = true {
		err := l.writeBatch(sealedBatch, isRetry)
		if err == nil || errors.Is(err, errSyncFailed) {
			return err
		}
		if !isRetry {
			l.options.Logger.Error("write to the write-ahead log failed; retrying until it succeeds", "error", err)
		}
		l.mutex.Lock()
		l.writeError = err
		l.mutex.Unlock()
		select {
		case <-l.closing:
			return errClosed
		case <-time.After(writeRetryInterval):
		}
	}
}

func (l *Log) writeBatch(sealedBatch batch, isRetry bool) error {
	current := l.segments[len(l.segments)-1]
	offset := int64(sealedBatch.position - current.start)
	// A segment in spareNames needs no allocation, so it accepts writes on a full disk.
	// Once it has been renamed, recovery takes it for the newest, so no batch may go to the current one.
	if offset >= l.options.SegmentBytes || current.start < l.purgeEnd || l.hasRenamedSpare ||
		(isRetry && offset > 0 && len(l.spareNames) > 0) {
		if err := l.startSegment(sealedBatch.position); err != nil {
			return err
		}
		current, offset = l.segments[len(l.segments)-1], 0
	}
	if _, err := current.file.WriteAt(sealedBatch.data, offset); err != nil {
		return err
	}
	l.preallocate(current.file, offset+int64(len(sealedBatch.data)), len(sealedBatch.data))
	return wrapSyncError(current.file.Sync())
}

// preallocate writes zeros after a small batch that extended the file, so that the next batches are overwrites, whose
// fdatasync writes no metadata. A large batch would save less than the zeros cost. See journal/write-ahead-log.md.
func (l *Log) preallocate(file File, endOffset int64, batchBytes int) {
	if endOffset <= l.allocatedBytes {
		return
	}
	l.allocatedBytes, _ = file.GetSize()
	if endOffset >= l.allocatedBytes && endOffset < l.options.SegmentBytes &&
		batchBytes <= len(zeros)/minBatchesPerPreallocation {
		// Preallocation is optional, so the error of WriteAt is ignored.
		byteCount, _ := file.WriteAt(zeros[:min(int64(len(zeros)), l.options.SegmentBytes-endOffset)], endOffset)
		l.allocatedBytes = endOffset + int64(byteCount)
	}
}

func wrapSyncError(err error) error {
	if err != nil {
		return fmt.Errorf("%w: %w", errSyncFailed, err)
	}
	return nil
}

// startSegment reuses a spare file if there is one, because fdatasync of an overwrite writes no metadata.
func (l *Log) startSegment(start Position) error {
	fileSystem, name := l.options.FileSystem, formatSegmentName(start)
	if len(l.spareNames) > 0 && !l.hasRenamedSpare {
		spareName := l.spareNames[0]
		l.spareNames = l.spareNames[1:]
		l.reportSpares()
		if err := fileSystem.Rename(spareName, name); err != nil {
			return err
		}
		l.hasRenamedSpare = true
	}
	file, err := fileSystem.OpenFile(name)
	if err != nil {
		return err
	}
	l.segmentMutex.Lock()
	l.segments = append(l.segments, segment{start: start, file: file})
	l.segmentMutex.Unlock()
	l.allocatedBytes, l.hasRenamedSpare = 0, false
	return wrapSyncError(fileSystem.SyncDirectory())
}

func (l *Log) reportSpares() {
	if l.options.OnSpareChange != nil {
		l.options.OnSpareChange(int64(len(l.spareNames)) * l.options.SegmentBytes)
	}
}

func (l *Log) retireSegments(oldest Position) {
	defer l.reportSpares()
	for l.segments[0].start < oldest {
		retiredSegment := l.segments[0]
		l.segmentMutex.Lock()
		l.segments = slices.Delete(l.segments, 0, 1)
		l.segmentMutex.Unlock()
		_ = retiredSegment.file.Close() // Its contents are no longer needed.
		l.spareNames = append(l.spareNames, formatSegmentName(retiredSegment.start))
	}
	for len(l.spareNames) > min(maxSpareSegments, len(l.segments)) ||
		len(l.spareNames) > 0 && isSegmentBefore(l.spareNames[0], l.purgeEnd) {
		name := l.spareNames[0]
		l.spareNames = l.spareNames[1:]
		// Unlinking a large file takes milliseconds, which must not delay the next batch.
		l.writer.Go(func() {
			if err := l.options.FileSystem.Remove(name); err != nil {
				l.options.Logger.Warn("remove released segment", "name", name, "error", err)
			}
		})
	}
}
