package shard

import (
	"encoding/binary"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/wire"
)

// Header is the effect of one log entry on the stream Table. Times are Unix nanoseconds.
type Header struct {
	Index uint64 // Of the log entry. It is zero until the entry applies.
	// SpillBefore, if nonzero, removes the streams whose last batch was received earlier. No other field is set.
	SpillBefore int64

	Stream   model.StreamKey
	Sequence uint64 // Zero selects the next number of the stream.
	// BaseSequence is the last sequence number of the stream if the table does not contain the stream.
	BaseSequence uint64
	ReceiveTime  int64
	Watermark    int64 // Valid if IsDeclared.
	IsDeclared   bool
	IsClosed     bool
	IsShared     bool // The source is one of the tenant's fixed sources for batches that mix hosts.

	Times model.TimeRange // Of the stored records. Empty if there are none.
	// PrecedingTime is the newest record time that is at least minRecordInterval before the newest one, or zero.
	PrecedingTime int64
	IndexTime     int64 // The time under which the batch index files the batch, or untimed.
	LateCount     uint64
	Services      []string // Sorted.
}

// encodeFlags returns a byte whose bit i is flags[i].
func encodeFlags(flags ...bool) (encoded byte) {
	for index, isSet := range flags {
		if isSet {
			encoded |= 1 << index
		}
	}
	return encoded
}

func readFlags(reader *wire.Reader, flags ...*bool) {
	encoded := reader.ReadUvarint()
	for index, flag := range flags {
		*flag = encoded&(1<<index) != 0
	}
}

func appendStreamKey(buffer []byte, key *model.StreamKey) []byte {
	buffer = wire.AppendBytes(buffer, key.Tenant)
	buffer = wire.AppendBytes(buffer, key.Source)
	buffer = wire.AppendBytes(buffer, key.Session)
	return append(buffer, byte(key.Signal))
}

func readStreamKey(reader *wire.Reader) model.StreamKey {
	key := model.StreamKey{Tenant: reader.ReadString(), Source: reader.ReadString(), Session: reader.ReadString()}
	if signal := reader.ReadUvarint(); signal < model.SignalCount {
		key.Signal = model.Signal(signal)
	} else {
		reader.Fail()
	}
	return key
}

// appendHeader appends every field of header except Index.
func appendHeader(buffer []byte, header *Header) []byte {
	buffer = binary.AppendVarint(buffer, header.SpillBefore)
	if header.SpillBefore != 0 {
		return buffer
	}
	buffer = appendStreamKey(buffer, &header.Stream)
	buffer = append(buffer, encodeFlags(header.IsDeclared, header.IsClosed, header.IsShared))
	buffer = wire.AppendUvarints(buffer, header.Sequence, header.BaseSequence, header.LateCount)
	// The times are close to each other, so their differences are short.
	var previous int64
	for _, value := range header.listTimes() {
		buffer, previous = binary.AppendVarint(buffer, *value-previous), *value
	}
	buffer = binary.AppendUvarint(buffer, uint64(len(header.Services)))
	for _, service := range header.Services {
		buffer = wire.AppendBytes(buffer, service)
	}
	return buffer
}

func readHeader(reader *wire.Reader) *Header {
	header := &Header{SpillBefore: reader.ReadVarint()}
	if header.SpillBefore != 0 {
		return header
	}
	header.Stream = readStreamKey(reader)
	readFlags(reader, &header.IsDeclared, &header.IsClosed, &header.IsShared)
	header.Sequence, header.BaseSequence, header.LateCount = reader.ReadUvarint(), reader.ReadUvarint(), reader.ReadUvarint()
	var previous int64
	for _, value := range header.listTimes() {
		previous += reader.ReadVarint()
		*value = previous
	}
	for range reader.ReadCount() {
		header.Services = append(header.Services, reader.ReadString())
	}
	return header
}

// listTimes returns the time fields in encoding order.
func (h *Header) listTimes() [6]*int64 {
	return [...]*int64{&h.ReceiveTime, &h.Times.Start, &h.Times.End, &h.IndexTime, &h.PrecedingTime, &h.Watermark}
}
