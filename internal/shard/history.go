package shard

import (
	"cmp"
	"encoding/binary"
	"math"
	"sort"

	"github.com/klauspost/compress/s2"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/wire"
)

// CoverageSection is the name of the section of a flushed part that holds an encoded History.
const CoverageSection = "coverage"

const (
	historyFormatVersion = 2
	// minHistoryFormatVersion lacks Stream.FirstReceiveTime.
	minHistoryFormatVersion = 1
)

// History yields the stream table at each index of a log range. docs/formats/coverage.md describes its encoding.
type History struct {
	Base    *Table    // Nil if the receiver already has the table that precedes Headers.
	Headers []*Header // Of the entries that changed the table, in log order.
}

// selectHeaders returns the headers with an index in (after, through].
func selectHeaders(headers []*Header, after, through uint64) []*Header {
	headers = headers[:sort.Search(len(headers), func(index int) bool { return headers[index].Index > through })]
	return headers[sort.Search(len(headers), func(index int) bool { return headers[index].Index > after }):]
}

// CompareStreams orders streams by tenant, source, session and signal.
func CompareStreams(a, b *Stream) int { return CompareStreamKeys(a.Key, b.Key) }

// CompareStreamKeys orders keys by tenant, source, session and signal.
func CompareStreamKeys(a, b model.StreamKey) int {
	return cmp.Or(cmp.Compare(a.Tenant, b.Tenant), cmp.Compare(a.Source, b.Source),
		cmp.Compare(a.Session, b.Session), cmp.Compare(a.Signal, b.Signal))
}

// Encode returns the encoding of the history.
func (h History) Encode() []byte {
	var body []byte
	if h.Base == nil {
		body = append(body, 0)
	} else {
		body = appendTable(append(body, 1), h.Base)
	}
	body = binary.AppendUvarint(body, uint64(len(h.Headers)))
	var previousIndex uint64
	for _, header := range h.Headers {
		body = appendHeader(binary.AppendUvarint(body, header.Index-previousIndex), header)
		previousIndex = header.Index
	}
	return append([]byte{historyFormatVersion}, s2.Encode(nil, body)...)
}

// DecodeHistory is the inverse of History.Encode. The container of encoded supplies the checksum.
func DecodeHistory(encoded []byte) (History, error) {
	if len(encoded) == 0 || encoded[0] < minHistoryFormatVersion || encoded[0] > historyFormatVersion {
		return History{}, model.Errorf(model.CodeCorrupt, "stream history does not have a format version from %d to %d", minHistoryFormatVersion, historyFormatVersion)
	}
	body, err := s2.Decode(nil, encoded[1:])
	if err != nil {
		return History{}, model.Errorf(model.CodeCorrupt, "decompress stream history: %v", err)
	}
	var history History
	reader := wire.NewReader(body)
	if reader.ReadUvarint() != 0 {
		history.Base = readTable(&reader, encoded[0])
	}
	var index uint64
	for range reader.ReadCount() {
		index += reader.ReadUvarint()
		header := readHeader(&reader)
		header.Index = index
		history.Headers = append(history.Headers, header)
	}
	return history, reader.Err()
}

func appendTable(buffer []byte, table *Table) []byte {
	buffer = binary.AppendUvarint(buffer, table.Index)
	buffer = binary.AppendUvarint(buffer, table.spillIndex)
	buffer = binary.AppendVarint(buffer, table.spilledIndexTime)
	buffer = binary.AppendUvarint(buffer, uint64(len(table.Streams)))
	for _, stream := range table.Streams {
		buffer = appendStream(buffer, stream)
	}
	return buffer
}

func readTable(reader *wire.Reader, version byte) *Table {
	table := &Table{Index: reader.ReadUvarint(), spillIndex: reader.ReadUvarint(), spilledIndexTime: reader.ReadVarint()}
	streamCount := reader.ReadCount()
	table.Streams = make(map[model.StreamKey]*Stream, streamCount)
	for range streamCount {
		stream := readStream(reader, version)
		table.Streams[stream.Key] = stream
	}
	return table
}

func appendStream(buffer []byte, stream *Stream) []byte {
	buffer = appendStreamKey(buffer, &stream.Key)
	buffer = append(buffer, encodeFlags(stream.IsDeclared, stream.IsClosed, stream.IsShared))
	buffer = wire.AppendUvarints(buffer, stream.FirstIndex, stream.Sequence, stream.LateCount)
	for _, value := range [...]int64{stream.Watermark, stream.NewestRecordTime, stream.ReceiveTime, stream.maxIndexTime, stream.ReceiveTime - stream.FirstReceiveTime} {
		buffer = binary.AppendVarint(buffer, value)
	}
	for index := range len(intervals{}) {
		buffer = binary.AppendUvarint(buffer, uint64(stream.recordIntervals[index]))
		buffer = binary.AppendUvarint(buffer, uint64(stream.receiveIntervals[index]))
	}
	buffer = binary.AppendUvarint(buffer, uint64(len(stream.Services)))
	for _, service := range stream.Services {
		buffer = wire.AppendBytes(buffer, service.Name)
		buffer = binary.AppendVarint(binary.AppendVarint(buffer, service.FirstTime), service.Watermark)
	}
	return buffer
}

func readStream(reader *wire.Reader, version byte) *Stream {
	stream := &Stream{Key: readStreamKey(reader)}
	readFlags(reader, &stream.IsDeclared, &stream.IsClosed, &stream.IsShared)
	stream.FirstIndex, stream.Sequence, stream.LateCount = reader.ReadUvarint(), reader.ReadUvarint(), reader.ReadUvarint()
	stream.Watermark, stream.NewestRecordTime = reader.ReadVarint(), reader.ReadVarint()
	stream.ReceiveTime, stream.maxIndexTime = reader.ReadVarint(), reader.ReadVarint()
	if stream.FirstReceiveTime = stream.ReceiveTime; version > minHistoryFormatVersion {
		stream.FirstReceiveTime -= reader.ReadVarint()
	}
	for index := range len(intervals{}) {
		stream.recordIntervals[index], stream.receiveIntervals[index] = uint32(reader.ReadUvarint()), uint32(reader.ReadUvarint())
	}
	for range reader.ReadCount() {
		stream.Services = append(stream.Services,
			ServiceProgress{Name: reader.ReadString(), FirstTime: reader.ReadVarint(), Watermark: reader.ReadVarint()})
	}
	return stream
}

// TrimThrough returns the history for a receiver that has the table at index. It is h if that precedes h.Base.
func (h History) TrimThrough(index uint64) History {
	if index < h.Base.Index {
		return h
	}
	return History{Headers: selectHeaders(h.Headers, index, math.MaxUint64)}
}
