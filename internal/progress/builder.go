package progress

import (
	"encoding/binary"
	"iter"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/wire"
)

// Builder joins the progress of equal origins, and encodes the result.
type Builder struct {
	serviceTable, originTable block.InternTable
	services                  block.Dictionary
	keys                      block.Dictionary // Each is the host length, the code of a service and an instance.
	lastOrigins               []int32          // By service.
	origins                   []builtOrigin    // By key.

	key, instance, group, encoded []byte
}

type builtOrigin struct {
	progress Progress
	previous int32 // The preceding origin of its service, or -1.
}

const keyPrefixBytes = 8

// maxPooledOriginCount keeps the merge of one large table from occupying the pool.
const maxPooledOriginCount = 32 << 10

var builders = sync.Pool{New: func() any { return new(Builder) }}

// NewBuilder returns an empty Builder.
func NewBuilder() *Builder {
	b := builders.Get().(*Builder)
	const usualOriginCount = 16
	b.serviceTable.Reset(usualOriginCount)
	b.originTable.Reset(usualOriginCount)
	b.services = block.Dictionary{Data: b.services.Data[:0], Ends: b.services.Ends[:0]}
	b.keys = block.Dictionary{Data: b.keys.Data[:0], Ends: b.keys.Ends[:0]}
	b.lastOrigins, b.origins = b.lastOrigins[:0], b.origins[:0]
	return b
}

// findProgress returns the progress of an origin, which is zero if the origin is new. It is valid until the next call.
func (b *Builder) findProgress(service, instance []byte, hostLength int) *Progress {
	serviceCode := b.serviceTable.Intern(&b.services, service)
	if int(serviceCode) == len(b.lastOrigins) {
		b.lastOrigins = append(b.lastOrigins, -1)
	}
	b.key = binary.LittleEndian.AppendUint64(b.key[:0], uint64(serviceCode)<<32|uint64(hostLength))
	b.key = append(b.key, instance...)
	code := b.originTable.Intern(&b.keys, b.key)
	if int(code) == len(b.origins) {
		b.origins = append(b.origins, builtOrigin{previous: b.lastOrigins[serviceCode]})
		b.lastOrigins[serviceCode] = int32(code)
	}
	return &b.origins[code].progress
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

// Finish returns a run with each origin once, or nil without any. b cannot be used afterwards.
func (b *Builder) Finish() Run {
	if len(b.origins) <= maxPooledOriginCount {
		defer builders.Put(b)
	}
	b.encoded = b.encoded[:0]
	for serviceCode, code := range b.lastOrigins {
		base := &b.origins[code].progress
		b.group = binary.LittleEndian.AppendUint64(b.group[:0], uint64(base.NewestTime))
		b.group = binary.AppendUvarint(b.group, uint64(base.LastDelivery))
		for sender := Sender(0); code >= 0; code = b.origins[code].previous {
			key := b.keys.Get(uint32(code))
			origin := Origin{Instance: key[keyPrefixBytes:], Progress: b.origins[code].progress}
			origin.HostLength = int(binary.LittleEndian.Uint32(key))
			b.group, sender = origin.appendEncoded(b.group, base.NewestTime, base.LastDelivery, sender), origin.Sender
		}
		b.encoded = wire.AppendBytes(wire.AppendBytes(b.encoded, b.services.Get(uint32(serviceCode))), b.group)
	}
	return append(Run(nil), b.encoded...)
}

// JoinRuns iterates over runs that together have each origin of runs once. A Builder takes over 10 times the encoded
// size of its origins, so a large input is joined in several passes, each of which selects origins by their hash.
func JoinRuns(runs iter.Seq[Run]) iter.Seq[Run] {
	const bytesPerPass, maxPassCount = 1 << 20, 16
	return func(yield func(Run) bool) {
		sizeBytes := 0
		for run := range runs {
			sizeBytes += len(run)
		}
		passCount := uint64(min(1+sizeBytes/bytesPerPass, maxPassCount))
		for pass := range passCount {
			builder := NewBuilder()
			for run := range runs {
				for origin := range run.Origins() {
					if passCount == 1 || xxh3.HashSeed(origin.Instance, xxh3.Hash(origin.Service))%passCount == pass {
						builder.Add(&origin)
					}
				}
			}
			if !yield(builder.Finish()) {
				return
			}
		}
	}
}
