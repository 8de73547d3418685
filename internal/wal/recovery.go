package wal

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"syscall"
)

// ReplayFunc receives a record during Open. It must not retain record.
type ReplayFunc func(location Location, record []byte) error

// Open calls replay for every record of the segments that are not released, in order, and starts the writer.
// It discards a torn last batch. Any other damage is ErrCorrupt.
func Open(options Options, replay ReplayFunc) (*Log, error) {
	options.SegmentBytes = cmp.Or(options.SegmentBytes, defaultSegmentBytes)
	options.Logger = cmp.Or(options.Logger, slog.Default())
	l := &Log{options: options, flushRequested: make(chan struct{}, 1), closing: make(chan struct{})}
	if err := l.recoverSegments(replay); err != nil {
		return nil, errors.Join(err, l.closeSegments())
	}
	l.writer.Go(l.runWriter)
	return l, nil
}

func (l *Log) recoverSegments(replay ReplayFunc) error {
	names, err := l.options.FileSystem.ListFiles()
	if err != nil {
		return err
	}
	var starts []Position
	for _, name := range names {
		if start, isSegment := parseSegmentName(name); isSegment {
			starts = append(starts, start)
		}
	}
	if slices.Sort(starts); len(starts) == 0 {
		starts = []Position{0}
	}
	for _, start := range starts {
		if err := l.openSegment(start); err != nil {
			return err
		}
	}
	starts = l.ListSegments()
	if err := l.recoverTail(); err != nil {
		return err
	}
	if !slices.Contains(starts, l.oldest) {
		return fmt.Errorf("%w: segment=%s is missing", ErrCorrupt, formatSegmentName(l.oldest))
	}
	for index := slices.Index(starts, l.oldest); index < len(starts); index++ {
		end := l.durable
		if index+1 < len(starts) {
			end = starts[index+1]
		}
		if err := replaySegment(l.segments[index], end, replay); err != nil {
			return err
		}
	}
	l.retireSegments(l.oldest)
	return wrapSyncError(l.options.FileSystem.SyncDirectory())
}

// openSegment appends a file to the segments, or removes it if the log has continued in the previous segment. Release
// 0.3.0 did that after it had failed to open a renamed spare.
func (l *Log) openSegment(start Position) error {
	name := formatSegmentName(start)
	file, err := l.options.FileSystem.OpenFile(name)
	if err != nil {
		return err
	}
	header := make([]byte, batchHeaderBytes)
	if err := readFull(file, header, 0); err == nil || errors.Is(err, ErrCorrupt) {
		if _, hasBatch := decodeBatchHeader(header, start); !hasBatch {
			if _, err := l.readVerifiedBatch(start, nil); err == nil {
				return errors.Join(file.Close(), l.options.FileSystem.Remove(name))
			}
		}
	}
	l.segments = append(l.segments, segment{start: start, file: file})
	return nil
}

// recoverTail sets the log ID and the positions from the last valid batch.
func (l *Log) recoverTail() error {
	tail := l.segments[len(l.segments)-1]
	data, err := ReadFile(tail.file)
	if err != nil {
		return err
	}
	last, validBytes, err := findLastBatch(data, tail.start)
	if err != nil {
		return err
	}
	if validBytes > 0 {
		// After a failed fsync, the page cache can hold a batch that is marked clean and is not on disk.
		offset := int(last.position - tail.start)
		if _, err := tail.file.WriteAt(data[offset:validBytes], int64(offset)); err != nil {
			return err
		}
		if err := wrapSyncError(tail.file.Sync()); err != nil {
			return err
		}
	} else if len(l.segments) > 1 {
		previous := l.segments[len(l.segments)-2]
		previousData, err := readSegmentPrefix(previous, tail.start)
		if err != nil {
			return err
		}
		last, _, err = findLastBatch(previousData, previous.start)
		if err != nil {
			return err
		}
	}
	for offset := validBytes + batchAlignment; offset < len(data); offset += batchAlignment {
		header, isValid := decodeBatchHeader(data[offset:], tail.start+Position(offset))
		if isValid && (last.logID == 0 || header.logID == last.logID) {
			return fmt.Errorf("%w: the batch at position=%d is invalid and precedes a batch at position=%d",
				ErrCorrupt, tail.start+Position(validBytes), header.position)
		}
	}
	l.logID = cmp.Or(last.logID, rand.Uint64()|1)
	l.oldest, l.durable = last.oldest, tail.start+Position(validBytes)
	l.pending.position = l.durable
	return nil
}

// findLastBatch returns the last of the consecutive valid batches at the start of a segment, and their total size.
func findLastBatch(data []byte, start Position) (last batchHeader, validBytes int, err error) {
	for {
		header, records, err := decodeBatch(data[validBytes:], start+Position(validBytes))
		if err != nil || records == nil || (validBytes > 0 && header.logID != last.logID) {
			return last, validBytes, err
		}
		last, validBytes = header, validBytes+header.getSizeBytes()
	}
}

// decodeBatch returns the records of the batch at the start of data. They are nil if the batch is invalid.
func decodeBatch(data []byte, position Position) (batchHeader, []Location, error) {
	header, records, err := splitBatch(data, position)
	if slices.ContainsFunc(records, func(record Location) bool { return getRecordSize(data[record.Position-position:]) == 0 }) {
		records = nil
	}
	return header, records, err
}

// splitBatch is decodeBatch, except that it does not compare the contents of the records with their checksums.
func splitBatch(data []byte, position Position) (batchHeader, []Location, error) {
	header, isValid := decodeBatchHeader(data, position)
	if isValid && header.version != formatVersion {
		return header, nil, fmt.Errorf("write-ahead log has format_version=%d, expected %d",
			header.version, formatVersion)
	}
	if !isValid || header.getSizeBytes() > len(data) {
		return header, nil, nil
	}
	records, checksum := []Location{}, uint32(0)
	for offset, end := batchHeaderBytes, batchHeaderBytes+int(header.bodyBytes); offset < end; {
		sizeBytes := readRecordSize(data[offset:end])
		if sizeBytes == 0 {
			return header, nil, nil
		}
		records = append(records, Location{Position: position + Position(offset), SizeBytes: uint32(sizeBytes)})
		checksum = updateBodyChecksum(checksum, data[offset:])
		offset += sizeBytes
	}
	if checksum != header.bodyChecksum {
		return header, nil, nil
	}
	return header, records, nil
}

func replaySegment(s segment, end Position, replay ReplayFunc) error {
	data, err := readSegmentPrefix(s, end)
	if err != nil {
		return err
	}
	for position := s.start; position < end; {
		header, records, err := decodeBatch(data[position-s.start:], position)
		if err != nil {
			return err
		}
		if records == nil {
			return fmt.Errorf("%w: the batch at position=%d of segment=%s is invalid",
				ErrCorrupt, position, formatSegmentName(s.start))
		}
		for _, location := range records {
			err := replay(location, data[location.Position-s.start+recordHeaderBytes:location.End()-s.start])
			if err != nil {
				return err
			}
		}
		position += Position(header.getSizeBytes())
	}
	return nil
}

// readSegmentPrefix returns the bytes of a segment before end, or fewer if the file is shorter.
func readSegmentPrefix(s segment, end Position) ([]byte, error) {
	data, err := ReadFile(s.file)
	return data[:min(Position(len(data)), end-s.start)], err
}

// ReadFile returns the contents of file.
func ReadFile(file File) ([]byte, error) {
	sizeBytes, err := file.GetSize()
	if err != nil {
		return nil, err
	}
	data := make([]byte, sizeBytes)
	return data, readFull(file, data, 0)
}

func readFull(file File, buffer []byte, offset int64) error {
	byteCount, err := file.ReadAt(buffer, offset)
	switch {
	case byteCount == len(buffer):
		return nil
	case errors.Is(err, io.EOF):
		return fmt.Errorf("%w: a file ends before offset=%d", ErrCorrupt, offset+int64(len(buffer)))
	case errors.Is(err, syscall.EIO), errors.Is(err, syscall.EBADMSG):
		return fmt.Errorf("%w: %w", ErrUnreadable, err)
	}
	return err
}
