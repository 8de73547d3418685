package shard

import (
	"cmp"
	"encoding/binary"
	"math"
	"sort"

	"github.com/klauspost/compress/s2"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/progress"
	"github.com/epochstore/epochstore/internal/wire"
)

// CoverageSection is the name of the section of a flushed part that holds an encoded History.
const CoverageSection = "coverage"

const (
	historyFormatVersion = 3 // Versions 1 and 2 had no origins.
	// historyVersionWithRouting is used only if the base table has a Routing.
	historyVersionWithRouting = 4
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

// ListHeaders returns the headers with an index in (after, through].
func (h History) ListHeaders(after, through uint64) []*Header {
	return selectHeaders(h.Headers, after, through)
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
	version := byte(historyFormatVersion)
	if h.Base != nil && h.Base.hasRouting() {
		version, body = historyVersionWithRouting, wire.AppendBytes(body, wire.Marshal(h.Base.Routing))
	}
	return append([]byte{version}, s2.Encode(nil, body)...)
}

// DecodeHistory is the inverse of History.Encode. The container of data supplies the checksum.
func DecodeHistory(data []byte) (History, error) {
	if len(data) == 0 || data[0] < 1 || data[0] > historyVersionWithRouting {
		return History{}, model.Errorf(model.CodeCorrupt,
			"stream history does not have a format version from 1 to %d", historyVersionWithRouting)
	}
	body, err := s2.Decode(nil, data[1:])
	if err != nil {
		return History{}, model.Errorf(model.CodeCorrupt, "decompress stream history: %v", err)
	}
	var history History
	reader := wire.NewReader(body)
	if reader.ReadUvarint() != 0 {
		history.Base = readTable(&reader, data[0])
	}
	read := readHeader
	if data[0] < historyFormatVersion {
		read = readHeaderWithoutOrigins
	}
	var index uint64
	for range reader.ReadCount() {
		index += reader.ReadUvarint()
		header := read(&reader)
		header.Index = index
		history.Headers = append(history.Headers, header)
	}
	if data[0] == historyVersionWithRouting &&
		(history.Base == nil || wire.Unmarshal(reader.ReadBytes(), &history.Base.Routing) != nil) {
		reader.Fail()
	}
	return history, reader.Err()
}

func appendTable(buffer []byte, table *Table) []byte {
	buffer = binary.AppendVarint(wire.AppendUvarints(buffer, table.Index, table.SpillIndex), table.spilledIndexTime)
	buffer = binary.AppendUvarint(buffer, uint64(len(table.Streams)))
	for _, stream := range table.Streams {
		buffer = appendStream(buffer, stream)
	}
	buffer = wire.AppendUvarints(buffer, table.transferredIndex, uint64(len(table.Transferred)))
	for key, origins := range table.Transferred {
		buffer = appendRunList(appendStreamKey(buffer, &key), origins)
	}
	return buffer
}

func readTable(reader *wire.Reader, version byte) *Table {
	table := NewTable()
	table.Index, table.SpillIndex = reader.ReadUvarint(), reader.ReadUvarint()
	table.spilledIndexTime = reader.ReadVarint()
	streamCount := reader.ReadCount()
	table.Streams = make(map[model.StreamKey]*Stream, streamCount)
	for range streamCount {
		stream := readStream(reader, version)
		table.Streams[stream.Key] = stream
	}
	if version < historyFormatVersion {
		return table
	}
	table.transferredIndex = reader.ReadUvarint()
	for range reader.ReadCount() {
		key := readStreamKey(reader)
		if origins := readRunList(reader); origins != nil {
			table.Transferred[key] = origins
		}
	}
	return table
}

func appendRunList(buffer []byte, list *RunList) []byte {
	for ; list != nil; list = list.next {
		buffer = wire.AppendBytes(binary.AppendUvarint(buffer, list.index), list.run)
	}
	return append(buffer, 0)
}

func readRunList(reader *wire.Reader) (list *RunList) {
	tail := &list
	for index := reader.ReadUvarint(); index != 0; index = reader.ReadUvarint() {
		*tail = &RunList{index: index, run: readRun(reader)}
		tail = &(*tail).next
	}
	return list
}

func appendStream(buffer []byte, stream *Stream) []byte {
	buffer = appendStreamKey(buffer, &stream.Key)
	hasLifetime := stream.StartTime != 0 || stream.EndTime != 0
	buffer = wire.AppendFlags(buffer, stream.IsDeclared, stream.IsClosed, stream.IsShared, stream.IsDelayed,
		stream.LateDelivery != 0, stream.IsAnonymous, false, len(stream.skippedSequences) > 0, hasLifetime,
		stream.IsNumbered, stream.IsHeaderless, stream.IsWatermarkDelayed, stream.UnmarkedSequence != 0)
	buffer = wire.AppendUvarints(buffer,
		stream.FirstIndex, stream.Sequence, stream.LateCount, stream.LastIndex, uint64(stream.Delivery),
		uint64(stream.ClosedDelivery))
	if stream.LateDelivery != 0 {
		buffer = binary.AppendUvarint(buffer, uint64(stream.LateDelivery))
	}
	buffer = appendTimes(buffer, stream.Watermark, stream.NewestRecordTime, stream.maxIndexTime, stream.ReceiveTime)
	buffer = binary.AppendUvarint(buffer, uint64(len(stream.Services)))
	for _, service := range stream.Services {
		buffer = binary.AppendVarint(wire.AppendBytes(buffer, service.Name), service.FirstTime)
	}
	if len(stream.skippedSequences) > 0 {
		buffer = binary.AppendUvarint(buffer, uint64(len(stream.skippedSequences)))
		for _, skipped := range stream.skippedSequences {
			buffer = wire.AppendUvarints(buffer, skipped.first, skipped.last)
		}
	}
	if hasLifetime {
		buffer = wire.AppendUvarints(buffer, uint64(stream.StartTime), uint64(stream.EndTime), uint64(stream.ResumeTime))
	}
	if stream.UnmarkedSequence != 0 {
		buffer = binary.AppendUvarint(buffer, stream.UnmarkedSequence)
	}
	return appendRunList(buffer, stream.Origins)
}

func readStream(reader *wire.Reader, version byte) *Stream {
	stream := &Stream{Key: readStreamKey(reader)}
	var hasLateDelivery, hasFirstHosts, hasSkippedSequences, hasLifetime, hasUnmarkedSequence bool
	reader.ReadFlags(&stream.IsDeclared, &stream.IsClosed, &stream.IsShared, &stream.IsDelayed, &hasLateDelivery,
		&stream.IsAnonymous, &hasFirstHosts, &hasSkippedSequences, &hasLifetime,
		&stream.IsNumbered, &stream.IsHeaderless, &stream.IsWatermarkDelayed, &hasUnmarkedSequence)
	stream.FirstIndex, stream.Sequence = reader.ReadUvarint(), reader.ReadUvarint()
	stream.LateCount = reader.ReadUvarint()
	if version < historyFormatVersion {
		stream.readWithoutOrigins(reader, version)
		return stream
	}
	stream.LastIndex, stream.Delivery = reader.ReadUvarint(), progress.Tick(reader.ReadUvarint())
	stream.ClosedDelivery = progress.Tick(reader.ReadUvarint())
	if hasLateDelivery {
		stream.LateDelivery = progress.Tick(reader.ReadUvarint())
	}
	readTimes(reader, &stream.Watermark, &stream.NewestRecordTime, &stream.maxIndexTime, &stream.ReceiveTime)
	for range reader.ReadCount() {
		service := ServiceProgress{Name: reader.ReadString(), FirstTime: reader.ReadVarint()}
		if hasFirstHosts {
			reader.ReadUvarint() // Only release 0.4.0 wrote this hash.
		}
		stream.Services = append(stream.Services, service)
	}
	if hasSkippedSequences {
		for range reader.ReadCount() {
			stream.skippedSequences = append(stream.skippedSequences, sequenceRange{reader.ReadUvarint(), reader.ReadUvarint()})
		}
	}
	if hasLifetime {
		stream.StartTime, stream.EndTime = int64(reader.ReadUvarint()), int64(reader.ReadUvarint())
		stream.ResumeTime = int64(reader.ReadUvarint())
	}
	if hasUnmarkedSequence {
		stream.UnmarkedSequence = reader.ReadUvarint()
	}
	stream.Origins = readRunList(reader)
	return stream
}

// readWithoutOrigins reads the remaining fields of version 1 or 2, and derives one origin for each service.
func (s *Stream) readWithoutOrigins(reader *wire.Reader, version byte) {
	s.LastIndex, s.Watermark, s.NewestRecordTime = s.FirstIndex, reader.ReadVarint(), reader.ReadVarint()
	s.ReceiveTime, s.maxIndexTime = reader.ReadVarint(), reader.ReadVarint()
	unusedFieldCounts := [...]int{1: 16, 2: 17}
	for range unusedFieldCounts[version] {
		reader.ReadUvarint()
	}
	builder := progress.NewBuilder()
	for range reader.ReadCount() {
		service, watermark := ServiceProgress{Name: reader.ReadString(), FirstTime: reader.ReadVarint()}, reader.ReadVarint()
		s.Services = append(s.Services, service)
		if !s.IsShared {
			watermark = s.Watermark
		}
		if !s.IsDeclared {
			builder.Add(newSourceOrigin(s.Key, s.IsShared, service.Name, service.FirstTime, watermark))
		}
	}
	s.Origins = newRunList(s.LastIndex, builder.Finish())
	if s.IsClosed {
		s.closeOrigins(true)
	}
}

// TrimThrough returns the history for a receiver that has the table at index. It is h if that precedes h.Base.
func (h History) TrimThrough(index uint64) History {
	if index < h.Base.Index {
		return h
	}
	return History{Headers: selectHeaders(h.Headers, index, math.MaxUint64)}
}
