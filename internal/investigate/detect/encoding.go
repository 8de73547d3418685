package detect

import (
	"encoding/binary"
	"math"
	"reflect"
	"sync"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/semconv"
	"github.com/epochstore/epochstore/internal/wire"
)

// keyedFindings is Findings without its methods, which CBOR would otherwise call.
type keyedFindings Findings

var findingsPool = sync.Pool{New: func() any { return new(Findings) }}

func (f *Findings) listFloats() [2 + model.SignalCount]*float64 {
	return [...]*float64{&f.Score, &f.CurrentSpanRate, &f.Rates[0], &f.Rates[1], &f.Rates[2]}
}

// MarshalBinary is Encode.
func (f *Findings) MarshalBinary() ([]byte, error) { return f.Encode(), nil }

// Encode encodes the fields that a healthy service has by position, because a fleet-wide investigation receives
// thousands of those. Any other fields follow as CBOR.
func (f *Findings) Encode() []byte {
	const fixedBytes, peerBytes = 96, 32
	data := make([]byte, 0, fixedBytes+len(f.Service)+peerBytes*len(f.Peers))
	data = wire.AppendBytes(append(data, wire.EncodeFlags(f.HasCalls, f.IsConsumer)), f.Service)
	data = binary.AppendUvarint(data, uint64(len(f.Peers)))
	for _, peer := range f.Peers {
		flags := uint64(peer.Field) << 1
		if peer.IsOverflow {
			flags++
		}
		data = wire.AppendUvarints(wire.AppendBytes(data, peer.Name), uint64(peer.Kind), flags)
	}
	for signal := range model.SignalCount {
		data = wire.AppendUvarints(data, uint64(f.BaselineRecords[signal]), uint64(f.CurrentRecords[signal]))
	}
	data = binary.AppendVarint(binary.AppendVarint(data, f.Extent.Start), f.Extent.End-f.Extent.Start)
	others := findingsPool.Get().(*Findings)
	defer findingsPool.Put(others)
	*others = *f
	for _, field := range others.listFloats() {
		data, *field = binary.LittleEndian.AppendUint64(data, math.Float64bits(*field)), 0
	}
	others.Service, others.Peers, others.Extent = "", nil, model.TimeRange{}
	others.BaselineRecords, others.CurrentRecords = RecordCounts{}, RecordCounts{}
	others.HasCalls, others.IsConsumer = false, false
	if reflect.ValueOf(others).Elem().IsZero() {
		return data
	}
	return append(data, wire.Marshal((*keyedFindings)(others))...)
}

// UnmarshalBinary reverses MarshalBinary.
func (f *Findings) UnmarshalBinary(data []byte) error {
	reader, text := wire.NewReader(data), string(data)
	readString := func() string {
		length := len(reader.ReadBytes())
		return text[len(text)-len(reader.Remaining())-length:][:length]
	}
	*f = Findings{}
	reader.ReadFlags(&f.HasCalls, &f.IsConsumer)
	f.Service = readString()
	if peerCount := reader.ReadCount(); peerCount > 0 {
		f.Peers = make([]summary.Peer, peerCount)
	}
	for index := range f.Peers {
		name, kind, flags := readString(), semconv.PeerKind(reader.ReadUvarint()), reader.ReadUvarint()
		f.Peers[index] = summary.Peer{
			Name: name, Kind: kind, Field: semconv.SpanField(flags >> 1), IsOverflow: flags&1 != 0,
		}
	}
	for signal := range model.SignalCount {
		f.BaselineRecords[signal], f.CurrentRecords[signal] = int64(reader.ReadUvarint()), int64(reader.ReadUvarint())
	}
	f.Extent.Start = reader.ReadVarint()
	f.Extent.End = f.Extent.Start + reader.ReadVarint()
	for _, field := range f.listFloats() {
		*field = math.Float64frombits(reader.ReadUint64())
	}
	if len(reader.Remaining()) == 0 {
		return reader.Err()
	}
	return wire.Unmarshal(reader.Remaining(), (*keyedFindings)(f))
}
