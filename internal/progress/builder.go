package progress

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/wire"
)

// Builder joins the progress of equal origins, and encodes the result.
type Builder struct {
	table    block.InternTable
	keys     block.Dictionary // Each is a service, the host length and an instance.
	progress []Progress       // By key.

	key, instance, group, encoded []byte
	order                         []uint32
}

var builders = sync.Pool{New: func() any { return new(Builder) }}

// NewBuilder returns an empty Builder.
func NewBuilder() *Builder {
	b := builders.Get().(*Builder)
	b.table.Reset(1)
	b.keys, b.progress = block.Dictionary{Data: b.keys.Data[:0], Ends: b.keys.Ends[:0]}, b.progress[:0]
	return b
}

// findProgress returns the progress of an origin, which is zero if the origin is new. It is valid until the next call.
func (b *Builder) findProgress(service, instance []byte, hostLength int) *Progress {
	b.key = append(binary.AppendUvarint(wire.AppendBytes(b.key[:0], service), uint64(hostLength)), instance...)
	code := b.table.Intern(&b.keys, b.key)
	if int(code) == len(b.progress) {
		b.progress = append(b.progress, Progress{})
	}
	return &b.progress[code]
}

// Add joins origin with the equal one in b. It retains none of its names.
func (b *Builder) Add(origin *Origin) {
	b.findProgress(origin.Service, origin.Instance, origin.HostLength).Join(&origin.Progress)
}

// AddRun adds each origin of run.
func (b *Builder) AddRun(run Run) {
	for origin := range run.Origins() {
		b.Add(&origin)
	}
}

func (b *Builder) getOrigin(code uint32) Origin {
	key := wire.NewReader(b.keys.Get(code))
	return Origin{
		Service: key.ReadBytes(), HostLength: int(key.ReadUvarint()), Instance: key.Remaining(), Progress: b.progress[code],
	}
}

// Finish returns a run with each origin once, or nil without any. b cannot be used afterwards.
func (b *Builder) Finish() Run {
	defer builders.Put(b)
	b.order, b.encoded = b.order[:0], b.encoded[:0]
	for code := range b.progress {
		b.order = append(b.order, uint32(code))
	}
	slices.SortFunc(b.order, func(left, right uint32) int { return bytes.Compare(b.keys.Get(left), b.keys.Get(right)) })
	for codes := b.order; len(codes) > 0; {
		first := b.getOrigin(codes[0])
		b.group = binary.LittleEndian.AppendUint64(b.group[:0], uint64(first.NewestTime))
		b.group = binary.AppendUvarint(b.group, uint64(first.LastDelivery))
		for ; len(codes) > 0; codes = codes[1:] {
			origin := b.getOrigin(codes[0])
			if !bytes.Equal(origin.Service, first.Service) {
				break
			}
			b.group = origin.appendEncoded(b.group, first.NewestTime, first.LastDelivery)
		}
		b.encoded = wire.AppendBytes(wire.AppendBytes(b.encoded, first.Service), b.group)
	}
	return append(Run(nil), b.encoded...)
}
