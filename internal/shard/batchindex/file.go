package batchindex

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"sort"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

const (
	indexFileMagic = "ESBI\x01" // The last byte is the format version.
	KeyBytes       = 10
	recordBytes    = 16 // The key and a 48-bit sequence number.
	// MaxSequence is the highest sequence number that the batch index can store.
	MaxSequence = 1<<48 - 1

	// Untimed is the index time of the records that no retry can locate by time. Their files have Times.Start ==
	// Untimed.
	Untimed = 0
	// A flush splits its records at the widest gaps above minFileGap, so that a backfill does not widen the time
	// range of the file that live batches consult.
	minFileGap       = time.Hour
	maxFilesPerFlush = 4
)

// Key is a truncated hash of a batch ID, of a batch ID and its payload, or of a stream key.
type Key [KeyBytes]byte

// Record maps a key to a sequence number.
type Record struct {
	Key      Key
	Sequence uint64
	LogIndex uint64
	// Time is the index time, or for an untimed record the receive time, which decides only when the record expires.
	Time int64
	// NewestRowTime, if it is after Time, extends the range of the file, which must not expire before the rows.
	NewestRowTime int64
	IsUntimed     bool
	IsStream      bool // The key is that of a spilled stream. Such a record is untimed.
	IsID          bool // The key has no payload digest, and is found only within opaqueIDWindow.
	// IsPartial means that the entry at LogIndex lacks rows of the payload, which can be in parts. It is not stored.
	IsPartial bool
}

// indexFile is the content of a batch index file. docs/formats/batch-index.md describes it.
type indexFile []byte

// File is a file and the time range of its manifest entry.
type File struct {
	data  indexFile
	times model.TimeRange
}

func parseIndexFile(data []byte) (indexFile, error) {
	if !bytes.HasPrefix(data, []byte(indexFileMagic)) || (len(data)-len(indexFileMagic))%recordBytes != 0 {
		return nil, model.Errorf(model.CodeCorrupt, "file of size_bytes=%d is not a batch index of format %q",
			len(data), indexFileMagic)
	}
	return data, nil
}

func (f indexFile) countRecords() int { return (len(f) - len(indexFileMagic)) / recordBytes }

func (f indexFile) getRecord(index int) []byte {
	return f[len(indexFileMagic)+index*recordBytes:][:recordBytes]
}

// findSequence returns the highest sequence number of key, or zero.
func (f indexFile) findSequence(key Key) uint64 {
	end := sort.Search(f.countRecords(), func(index int) bool {
		return bytes.Compare(f.getRecord(index)[:KeyBytes], key[:]) > 0
	})
	if end == 0 || !bytes.HasPrefix(f.getRecord(end-1), key[:]) {
		return 0
	}
	return binary.BigEndian.Uint64(f.getRecord(end - 1)[recordBytes-8:]) & MaxSequence
}

func encodeIndexFile(records [][recordBytes]byte) indexFile {
	slices.SortFunc(records, func(a, b [recordBytes]byte) int { return bytes.Compare(a[:], b[:]) })
	file := append(make(indexFile, 0, len(indexFileMagic)+len(records)*recordBytes), indexFileMagic...)
	for index := range records {
		file = append(file, records[index][:]...)
	}
	return file
}

func mergeIndexFiles(files []indexFile) indexFile {
	var records [][recordBytes]byte
	for _, file := range files {
		for index := range file.countRecords() {
			records = append(records, [recordBytes]byte(file.getRecord(index)))
		}
	}
	return encodeIndexFile(records)
}

// buildIndexFiles divides the records of a flush into two untimed files and maxFilesPerFlush timed ones, or fewer.
func buildIndexFiles(records []Record) []File {
	var timedRecords, untimedRecords, streamRecords []Record
	for _, record := range records {
		switch {
		case record.IsStream:
			streamRecords = append(streamRecords, record)
		case record.IsUntimed:
			untimedRecords = append(untimedRecords, record)
		default:
			timedRecords = append(timedRecords, record)
		}
	}
	var files []File
	for _, group := range [][]Record{untimedRecords, streamRecords} {
		if len(group) > 0 {
			files = append(files, buildIndexFile(group))
			files[len(files)-1].times.Start = Untimed
		}
	}
	if len(timedRecords) == 0 {
		return files
	}
	slices.SortFunc(timedRecords, func(a, b Record) int { return cmp.Compare(a.Time, b.Time) })
	getGap := func(index int) int64 { return timedRecords[index].Time - timedRecords[index-1].Time }
	var boundaries []int
	for index := 1; index < len(timedRecords); index++ {
		if getGap(index) > int64(minFileGap) {
			boundaries = append(boundaries, index)
		}
	}
	slices.SortStableFunc(boundaries, func(a, b int) int { return cmp.Compare(getGap(b), getGap(a)) })
	boundaries = append(boundaries[:min(len(boundaries), maxFilesPerFlush-1)], len(timedRecords))
	slices.Sort(boundaries)
	start := 0
	for _, end := range boundaries {
		files, start = append(files, buildIndexFile(timedRecords[start:end])), end
	}
	return files
}

func buildIndexFile(records []Record) File {
	var times model.TimeRange
	encodedBytes := make([][recordBytes]byte, len(records))
	for index, record := range records {
		binary.BigEndian.PutUint64(encodedBytes[index][recordBytes-8:], record.Sequence)
		copy(encodedBytes[index][:], record.Key[:])
		times = times.Union(GetInstant(record.Time)).Union(GetInstant(max(record.Time, record.NewestRowTime)))
	}
	return File{data: encodeIndexFile(encodedBytes), times: times}
}

// GetInstant returns the range that contains only timeNanos, or only its predecessor for the greatest timestamp.
func GetInstant(timeNanos int64) model.TimeRange {
	start := min(timeNanos, model.AllTime.End-1)
	return model.TimeRange{Start: start, End: start + 1}
}
