package progress

import (
	"encoding/binary"
	"iter"
	"math"

	"github.com/epochstore/epochstore/internal/wire"
)

// Run is the encoded progress of some origins of one tenant and signal, as a sequence of groups that have one service
// each. An origin can occur more than once, so a concatenation of runs is a run. docs/formats/coverage.md describes it.
type Run []byte

// ForgottenInstance names the closed origin that replaces the open origins of a service and signal that a shard has
// removed.
const ForgottenInstance = "@forgotten"

// Origin is an element of a Run. Its names alias the run.
type Origin struct {
	Service    []byte
	Instance   []byte
	HostLength int // The host is this prefix of Instance.
	Progress
}

const (
	flagStale = 1 << iota
	flagClosed
	flagDeliveries // The origin has deliveries other than that of its group.
	flagSender     // Its sender is not that of the preceding origin of its group, or zero for the first.
	flagBitCount   = iota
)

// These flags follow the length of the instance after its host. They occur only from cluster version 4.
const (
	flagLate = 1 << (iota + 21)
	flagSeries
	flagUp
	_                // Release 0.4.0 marked the scrapes that arrived by OTLP.
	flagSenderFilter // Only release 0.4.0 wrote it.
	flagNamespace    // From cluster version 6.
)

// With flagSeries, an origin has two sketches of sets of series, of which only these values still have a meaning.
const (
	sketchOfAllSeries  = 0
	sketchOfSomeSeries = 1
	sketchOfNoSeries   = math.MaxUint64
)

// Groups iterates over the services and their groups.
func (r Run) Groups() iter.Seq2[[]byte, Run] {
	return func(yield func([]byte, Run) bool) {
		for rest := r; len(rest) > 0; {
			reader := wire.NewReader(rest)
			service, _ := reader.ReadBytes(), reader.ReadBytes()
			if reader.Err() != nil || !yield(service, rest[:len(rest)-len(reader.Remaining())]) {
				return
			}
			rest = reader.Remaining()
		}
	}
}

// Origins iterates over the origins, up to the first malformed one.
func (r Run) Origins() iter.Seq[Origin] {
	return func(yield func(Origin) bool) {
		for groups := wire.NewReader(r); len(groups.Remaining()) > 0; {
			origin := Origin{Service: groups.ReadBytes()}
			reader := wire.NewReader(groups.ReadBytes())
			baseTime, baseTick := int64(reader.ReadUint64()), Tick(reader.ReadUvarint())
			for len(reader.Remaining()) > 0 {
				origin.read(&reader, baseTime, baseTick)
				if reader.Err() != nil || !yield(origin) {
					return
				}
			}
		}
	}
}

func (o *Origin) read(reader *wire.Reader, baseTime int64, baseTick Tick) {
	o.Instance = reader.ReadBytes()
	flags := reader.ReadUvarint()
	o.HostLength = len(o.Instance) - int(min(flags%flagLate>>flagBitCount, uint64(len(o.Instance))))
	sender := o.Sender
	if flags&flagSender != 0 {
		sender = Sender(reader.ReadUint64())
	}
	o.Progress = New(baseTime+reader.ReadVarint(), 0, baseTick)
	o.Sender = sender
	o.firstReceiveSecond = o.firstSecond + uint32(reader.ReadVarint())
	o.firstSecond -= uint32(reader.ReadUvarint())
	o.slots |= reader.ReadUvarint()
	o.seconds |= reader.ReadUvarint()
	o.IsStale, o.IsClosed = flags&flagStale != 0, flags&flagClosed != 0
	if flags&flagLate != 0 {
		o.LateDelivery = baseTick + Tick(reader.ReadVarint())
	}
	if flags&flagSeries != 0 {
		samples, _ := reader.ReadUint64(), reader.ReadVarint()
		o.hasOnlySeriesMarkers = o.IsStale && reader.ReadUint64() != sketchOfAllSeries && samples != sketchOfNoSeries
	}
	if flags&flagUp != 0 {
		o.up = newUpRecord(o.NewestTime, false) - upRecord(reader.ReadUvarint())
	}
	if flags&flagSenderFilter != 0 && o.Sender == 0 {
		reader.ReadUvarint()
	}
	if flags&flagNamespace != 0 {
		o.Namespace = Namespace(reader.ReadUvarint())
	}
	if flags&flagDeliveries == 0 {
		return
	}
	o.LastDelivery += Tick(reader.ReadVarint())
	o.FirstDelivery = o.LastDelivery - Tick(reader.ReadUvarint())
	for index := range o.earlierSeconds {
		if distance := uint32(reader.ReadUvarint()); distance != 0 {
			o.earlierSeconds[index] = toSecond(o.NewestTime) + 1 - distance
		}
	}
}

func (o *Origin) appendEncoded(buffer []byte, baseTime int64, baseTick Tick, previousSender Sender) []byte {
	flags := uint64(len(o.Instance)-o.HostLength) << flagBitCount
	if o.IsStale {
		flags |= flagStale
	}
	if o.IsClosed {
		flags |= flagClosed
	}
	if o.FirstDelivery != baseTick || o.LastDelivery != baseTick {
		flags |= flagDeliveries
	}
	if o.Sender != previousSender {
		flags |= flagSender
	}
	if o.LateDelivery != 0 {
		flags |= flagLate
	}
	if o.hasOnlySeriesMarkers {
		flags |= flagSeries
	}
	if o.up != 0 {
		flags |= flagUp
	}
	if o.Namespace != 0 {
		flags |= flagNamespace
	}
	newestSecond := toSecond(o.NewestTime)
	buffer = binary.AppendUvarint(wire.AppendBytes(buffer, o.Instance), flags)
	if flags&flagSender != 0 {
		buffer = binary.LittleEndian.AppendUint64(buffer, uint64(o.Sender))
	}
	buffer = binary.AppendVarint(buffer, o.NewestTime-baseTime)
	buffer = binary.AppendVarint(buffer, int64(o.firstReceiveSecond)-int64(newestSecond))
	buffer = wire.AppendUvarints(buffer, uint64(newestSecond-o.firstSecond), o.slots, o.seconds)
	if flags&flagLate != 0 {
		buffer = binary.AppendVarint(buffer, int64(o.LateDelivery-baseTick))
	}
	if flags&flagSeries != 0 {
		buffer = binary.AppendVarint(binary.LittleEndian.AppendUint64(buffer, sketchOfAllSeries), 0)
		buffer = binary.LittleEndian.AppendUint64(buffer, sketchOfSomeSeries)
	}
	if flags&flagUp != 0 {
		buffer = binary.AppendUvarint(buffer, uint64(newUpRecord(o.NewestTime, false)-o.up))
	}
	if flags&flagNamespace != 0 {
		buffer = binary.AppendUvarint(buffer, uint64(o.Namespace))
	}
	if flags&flagDeliveries == 0 {
		return buffer
	}
	buffer = binary.AppendVarint(buffer, int64(o.LastDelivery-baseTick))
	buffer = binary.AppendUvarint(buffer, uint64(o.LastDelivery-o.FirstDelivery))
	for _, second := range o.earlierSeconds {
		if second != 0 {
			second = newestSecond + 1 - second
		}
		buffer = binary.AppendUvarint(buffer, uint64(second))
	}
	return buffer
}
