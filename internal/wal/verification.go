package wal

import (
	"errors"
	"fmt"
	"slices"
)

// CheckSegmentFiles returns ErrCorrupt if the directory lacks a segment. The log can write to a deleted file.
func (l *Log) CheckSegmentFiles() error {
	starts := l.ListSegments()
	names, err := l.options.FileSystem.ListFiles()
	if err != nil {
		return err
	}
	for _, start := range starts {
		if name := formatSegmentName(start); !slices.Contains(names, name) && start >= l.GetStatus().Oldest {
			return fmt.Errorf("%w: segment=%s is missing", ErrCorrupt, name)
		}
	}
	return nil
}

// Verify reads the durable batches that Open would need from the device, and returns ErrCorrupt or ErrUnreadable for a
// damaged one. It calls throttle with the size of each, and stops at its error.
func (l *Log) Verify(throttle func(sizeBytes int) error) error {
	end := l.GetStatus().Durable
	var buffer []byte
	for position := l.GetStatus().Oldest; position < end; {
		l.dropSegmentCache(position)
		var err error
		buffer, err = l.readVerifiedBatch(position, buffer)
		if errors.Is(err, ErrReleased) && position < l.GetStatus().Oldest {
			position = l.GetStatus().Oldest
			continue
		}
		if err == nil {
			err = throttle(len(buffer))
		}
		if err != nil {
			return err
		}
		position += Position(len(buffer))
	}
	return nil
}

// dropSegmentCache does nothing unless a segment starts at position.
func (l *Log) dropSegmentCache(position Position) {
	l.segmentMutex.RLock()
	defer l.segmentMutex.RUnlock()
	if index := slices.IndexFunc(l.segments, func(s segment) bool { return s.start == position }); index >= 0 {
		l.segments[index].file.DropCache()
	}
}

// readVerifiedBatch returns the batch at position, in the memory of buffer if it fits.
func (l *Log) readVerifiedBatch(position Position, buffer []byte) ([]byte, error) {
	buffer = slices.Grow(buffer[:0], batchHeaderBytes)[:batchHeaderBytes]
	if err := l.readSegment(position, buffer); err != nil {
		return nil, err
	}
	if header, isValid := decodeBatchHeader(buffer, position); isValid {
		buffer = slices.Grow(buffer[:0], header.getSizeBytes())[:header.getSizeBytes()]
		if err := l.readSegment(position, buffer); err != nil {
			return nil, err
		}
		if _, records, _ := decodeBatch(buffer, position); records != nil {
			return buffer, nil
		}
	}
	return nil, fmt.Errorf("%w: the batch at position=%d is invalid", ErrCorrupt, position)
}
