package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"strconv"
	"strings"
)

const (
	formatVersion     = 1
	batchHeaderBytes  = 40
	recordHeaderBytes = 8
	// batchAlignment is the sector size. No sector holds two batches, so a torn write cannot damage a durable batch.
	batchAlignment = 512
	segmentSuffix  = ".wal"
)

// ErrCorrupt means that data which was durable is damaged or missing.
var ErrCorrupt = errors.New("the write-ahead log is corrupt")

// ErrUnreadable means that the device failed a read, as it does for a bad sector.
var ErrUnreadable = errors.New("the write-ahead log is unreadable")

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// Position is a byte offset in the concatenation of all segments that the log has ever had.
type Position uint64

// Location identifies a record.
type Location struct {
	Position  Position
	SizeBytes uint32 // Including the record header.
}

// End returns the position after the record. The record is durable once the durable position reaches it.
func (l Location) End() Position { return l.Position + Position(l.SizeBytes) }

type batchHeader struct {
	version      uint32
	logID        uint64 // Random, so that the payload of a record cannot imitate a header.
	position     Position
	oldest       Position // Start of the oldest segment that replay needs.
	bodyBytes    uint32
	bodyChecksum uint32 // Of the record checksums.
}

func (h batchHeader) encode(destination []byte) {
	binary.LittleEndian.PutUint32(destination[4:], h.version)
	binary.LittleEndian.PutUint64(destination[8:], h.logID)
	binary.LittleEndian.PutUint64(destination[16:], uint64(h.position))
	binary.LittleEndian.PutUint64(destination[24:], uint64(h.oldest))
	binary.LittleEndian.PutUint32(destination[32:], h.bodyBytes)
	binary.LittleEndian.PutUint32(destination[36:], h.bodyChecksum)
	binary.LittleEndian.PutUint32(destination, crc32.Checksum(destination[4:batchHeaderBytes], castagnoliTable))
}

// decodeBatchHeader reports whether data starts with a header that was written at position. That excludes the
// previous contents of a recycled segment.
func decodeBatchHeader(data []byte, position Position) (batchHeader, bool) {
	if len(data) < batchHeaderBytes || Position(binary.LittleEndian.Uint64(data[16:])) != position {
		return batchHeader{}, false
	}
	return batchHeader{
		version:      binary.LittleEndian.Uint32(data[4:]),
		logID:        binary.LittleEndian.Uint64(data[8:]),
		position:     position,
		oldest:       Position(binary.LittleEndian.Uint64(data[24:])),
		bodyBytes:    binary.LittleEndian.Uint32(data[32:]),
		bodyChecksum: binary.LittleEndian.Uint32(data[36:]),
	}, binary.LittleEndian.Uint32(data) == crc32.Checksum(data[4:batchHeaderBytes], castagnoliTable)
}

func (h batchHeader) getSizeBytes() int { return alignBatchSize(batchHeaderBytes + int(h.bodyBytes)) }

func alignBatchSize(sizeBytes int) int {
	return (sizeBytes + batchAlignment - 1) / batchAlignment * batchAlignment
}

func appendRecord(buffer []byte, segments [][]byte) []byte {
	start := len(buffer)
	buffer = binary.LittleEndian.AppendUint64(buffer, 0) // Checksum and size.
	for _, segment := range segments {
		buffer = append(buffer, segment...)
	}
	binary.LittleEndian.PutUint32(buffer[start+4:], uint32(len(buffer)-start))
	binary.LittleEndian.PutUint32(buffer[start:], crc32.Checksum(buffer[start+4:], castagnoliTable))
	return buffer
}

// getRecordSize returns the size of the record at the start of data, or zero if it is invalid.
func getRecordSize(data []byte) int {
	sizeBytes := readRecordSize(data)
	if sizeBytes == 0 || binary.LittleEndian.Uint32(data) != crc32.Checksum(data[4:sizeBytes], castagnoliTable) {
		return 0
	}
	return sizeBytes
}

// readRecordSize is getRecordSize without the checksum.
func readRecordSize(data []byte) int {
	if len(data) < recordHeaderBytes {
		return 0
	}
	sizeBytes := int(binary.LittleEndian.Uint32(data[4:]))
	if sizeBytes < recordHeaderBytes || sizeBytes > len(data) {
		return 0
	}
	return sizeBytes
}

func updateBodyChecksum(checksum uint32, record []byte) uint32 {
	return crc32.Update(checksum, castagnoliTable, record[:4])
}

func formatSegmentName(start Position) string { return fmt.Sprintf("%016x%s", start, segmentSuffix) }

func parseSegmentName(name string) (Position, bool) {
	start, err := strconv.ParseUint(strings.TrimSuffix(name, segmentSuffix), 16, 64)
	return Position(start), err == nil && name == formatSegmentName(Position(start))
}
