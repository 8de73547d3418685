package shard

import (
	"encoding/binary"
	"math"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/progress"
	"github.com/epochstore/epochstore/internal/wire"
)

// Header is the effect of one log entry on the stream Table. Times are Unix nanoseconds.
type Header struct {
	Index uint64 // Of the log entry. It is zero until the entry applies.
	// Command is set in an entry without a batch, which has none of the following fields.
	Command *Command

	Stream   model.StreamKey
	Sequence uint64 // Zero selects the next number of the stream.
	// BaseSequence is the last sequence number of the stream if the table does not contain the stream.
	BaseSequence uint64
	ReceiveTime  int64
	Watermark    int64 // Valid if IsDeclared.
	IsDeclared   bool
	IsClosed     bool
	IsShared     bool // The stream has arbitrary batches of senders that span shards.
	IsLate       bool // LateCount is positive. It is false before cluster version 4.
	// IsAnonymous marks a numbered batch without a stated source. It is false before cluster version 4.
	IsAnonymous bool
	// SkipsSequences lets Sequence leave a gap, whose batches a recovery has lost. It needs model.Version050.
	SkipsSequences bool
	// SetsStartTime makes ReceiveTime the Stream.StartTime if the batch is the first. It needs model.Version060.
	SetsStartTime bool
	// SetsNumbering lets the batch set Stream.IsNumbered or Stream.IsHeaderless. It needs model.Version060.
	SetsNumbering bool
	// SpilledMark is 1 more than the Stream.UnmarkedSequence that the stream had at a spill, or zero. It needs SetsNumbering.
	SpilledMark uint64
	Delivery    progress.Tick

	Times     model.TimeRange // Of the stored records. Empty if there are none.
	IndexTime int64           // The time under which the batch index files the batch, or untimed.
	LateCount uint64
	Services  []string     // Sorted. Set if the batch declares the watermark of its stream.
	Origins   progress.Run // Set otherwise.

	BodyBytes int64 // Of the payload in the log entry. It is not encoded.
}

// getSizeBytes returns the approximate memory of the header and its index records.
func (h *Header) getSizeBytes() int64 {
	const fixedBytes = 400
	sizeBytes := fixedBytes + len(h.Stream.Tenant) + len(h.Stream.Source) + len(h.Stream.Session) + len(h.Origins)
	for _, service := range h.Services {
		sizeBytes += len(service) + serviceOverheadBytes
	}
	if h.Command != nil {
		for _, transfer := range h.Command.Transfers {
			sizeBytes += len(transfer.Origins)
		}
	}
	return int64(sizeBytes)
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

// appendHeader appends every field of header except Index and BodyBytes.
func appendHeader(buffer []byte, header *Header) []byte {
	if header.Command != nil {
		return wire.AppendBytes(buffer, wire.Marshal(header.Command))
	}
	buffer = appendStreamKey(append(buffer, 0), &header.Stream)
	buffer = wire.AppendFlags(buffer, header.IsDeclared, header.IsClosed, header.IsShared, header.IsLate,
		header.IsAnonymous, false, header.SkipsSequences, header.SetsStartTime, header.SetsNumbering, header.SpilledMark != 0)
	if header.SpilledMark != 0 {
		buffer = binary.AppendUvarint(buffer, header.SpilledMark)
	}
	buffer = wire.AppendUvarints(
		buffer,
		header.Sequence,
		header.BaseSequence,
		header.LateCount,
		uint64(header.Delivery),
	)
	buffer = appendTimes(
		buffer,
		header.ReceiveTime,
		header.Times.Start,
		header.Times.End,
		header.IndexTime,
		header.Watermark,
	)
	buffer = binary.AppendUvarint(buffer, uint64(len(header.Services)))
	for _, service := range header.Services {
		buffer = wire.AppendBytes(buffer, service)
	}
	return wire.AppendBytes(buffer, header.Origins)
}

// appendTimes appends the difference of each time from the previous one.
func appendTimes(buffer []byte, times ...int64) []byte {
	var previous int64
	for _, value := range times {
		buffer, previous = binary.AppendVarint(buffer, value-previous), value
	}
	return buffer
}

func readTimes(reader *wire.Reader, times ...*int64) {
	var previous int64
	for _, value := range times {
		previous += reader.ReadVarint()
		*value = previous
	}
}

func readHeader(reader *wire.Reader) *Header {
	if command := reader.ReadBytes(); len(command) > 0 {
		header := &Header{Command: &Command{}}
		if wire.UnmarshalStrictly(command, header.Command) != nil {
			reader.Fail()
		}
		return header
	}
	header, hasServiceHosts := readHeaderPrefix(reader)
	header.Delivery = progress.Tick(reader.ReadUvarint())
	readTimes(reader, &header.ReceiveTime, &header.Times.Start, &header.Times.End, &header.IndexTime, &header.Watermark)
	header.Services = readStrings(reader)
	for index := 0; hasServiceHosts && index < len(header.Services); index++ {
		reader.ReadUvarint() // Only release 0.4.0 wrote these hashes.
	}
	header.Origins = readRun(reader)
	return header
}

// readHeaderWithoutOrigins reads the header of a log entry of version 1, or of a history up to version 2.
func readHeaderWithoutOrigins(reader *wire.Reader) *Header {
	if spillTime := reader.ReadVarint(); spillTime != 0 {
		spill := Spill{BeforeTime: spillTime, BeforeTick: math.MaxInt32, IncludesDeclared: true}
		return &Header{Command: &Command{Spills: []Spill{spill}}}
	}
	header, _ := readHeaderPrefix(reader)
	unusedTime := new(int64)
	readTimes(reader,
		&header.ReceiveTime, &header.Times.Start, &header.Times.End, &header.IndexTime, unusedTime, &header.Watermark)
	header.Services = readStrings(reader)
	if !header.DeclaresStream() && !header.Times.IsEmpty() {
		builder := progress.NewBuilder()
		for _, service := range header.Services {
			builder.Add(
				newSourceOrigin(header.Stream, header.IsShared, service, header.Times.Start, header.getWatermark()),
			)
		}
		header.Origins = builder.Finish()
	}
	return header
}

// readHeaderPrefix reads the fields with which the header of a batch starts in every version.
func readHeaderPrefix(reader *wire.Reader) (header *Header, hasServiceHosts bool) {
	header = &Header{Stream: readStreamKey(reader)}
	var hasSpilledMark bool
	reader.ReadFlags(&header.IsDeclared, &header.IsClosed, &header.IsShared, &header.IsLate, &header.IsAnonymous,
		&hasServiceHosts, &header.SkipsSequences, &header.SetsStartTime, &header.SetsNumbering, &hasSpilledMark)
	if hasSpilledMark {
		header.SpilledMark = reader.ReadUvarint()
	}
	header.Sequence, header.BaseSequence = reader.ReadUvarint(), reader.ReadUvarint()
	header.LateCount = reader.ReadUvarint()
	return header, hasServiceHosts
}

func readStrings(reader *wire.Reader) (values []string) {
	for range reader.ReadCount() {
		values = append(values, reader.ReadString())
	}
	return values
}

// readRun returns a copy, because the input also has a payload or all streams.
func readRun(reader *wire.Reader) progress.Run {
	return append(progress.Run(nil), reader.ReadBytes()...)
}
