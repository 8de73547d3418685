package disk

import (
	"sync"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

// ChunkBytes limits one transfer, so that a large file does not delay the queries that share its connection.
const ChunkBytes = 1 << 20

// Identity is a copy and its expected contents.
type Identity struct {
	Copy      model.CopyID
	SizeBytes int64
	Checksum  uint64
}

// IdentifyCopy returns the identity of the copy of entry at location.
func IdentifyCopy(entry *catalog.Part, location catalog.Location) Identity {
	return Identity{Copy: location.Copy, SizeBytes: entry.SizeBytes, Checksum: entry.Checksum}
}

// CountChunkWork returns the bytes that the write of a chunk transfers. The last one syncs and verifies the whole copy.
func (c Identity) CountChunkWork(offset int64, length int) int64 {
	if offset+int64(length) < c.SizeBytes {
		return int64(length)
	}
	return c.SizeBytes
}

// ChunkHeaderBytes is the size of the header that precedes a chunk in a request.
const ChunkHeaderBytes = 32

// ChunkBuffer holds a chunk and its header.
type ChunkBuffer [ChunkHeaderBytes + ChunkBytes]byte

// ChunkBuffers has *ChunkBuffer.
var ChunkBuffers = sync.Pool{New: func() any { return new(ChunkBuffer) }}
