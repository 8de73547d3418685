package block

import (
	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/wire"
)

// HashResource returns a hash of an OTLP Resource message that does not depend on the order of its attributes, which
// some senders change in each export.
func HashResource(resource []byte) uint64 { return hashUnorderedFields(resource, 0) }

// HashStreamOrigin returns what an encoded Origin contributes to the identity of a metric stream: its resource and its
// scope, in any order of their attributes. It omits the source, because one process can send through several gateways.
func HashStreamOrigin(origin []byte) uint64 {
	return HashResource(GetOriginResource(origin)) + hashUnorderedFields(GetOriginScope(origin), 1)
}

func hashUnorderedFields(data []byte, seed uint64) (sum uint64) {
	for message := wire.NewMessage(data); message.Next(); {
		sum += xxh3.HashSeed(message.Raw(), seed)
	}
	return sum
}
