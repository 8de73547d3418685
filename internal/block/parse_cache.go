package block

import (
	"bytes"
	"math/bits"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"
)

const (
	// A cached entry is charged parsedSizeFactor times its encoded size, plus parsedEntryOverheadBytes.
	parsedSizeFactor         = 6
	parsedEntryOverheadBytes = 300
	// An entry is in one of parseCacheWayCount adjacent slots.
	parseCacheWayCount = 8
)

// ParseCache memoizes a pure function of a byte string within an estimated byte limit. It is safe for concurrent use.
//
// A hit writes nothing, because every goroutine of a scan asks for the same few entries, and even a read lock would make
// them contend. The cache therefore knows no recency, and evicts in hash order.
type ParseCache[Parsed any] struct {
	parse      func(encoded []byte) Parsed
	limitBytes int
	slots      []atomic.Pointer[parsedEntry[Parsed]]

	mutex        sync.Mutex // Guards writes to slots, and the following fields.
	sizeBytes    int
	evictedIndex int
}

type parsedEntry[Parsed any] struct {
	hash    uint64
	encoded []byte
	parsed  Parsed
}

func (e *parsedEntry[Parsed]) getSizeBytes() int {
	if e == nil {
		return 0
	}
	return len(e.encoded)*parsedSizeFactor + parsedEntryOverheadBytes
}

// NewParseCache returns a cache of parse, which can retain but not modify its argument.
func NewParseCache[Parsed any](limitBytes int, parse func(encoded []byte) Parsed) *ParseCache[Parsed] {
	slotCount := parseCacheWayCount << bits.Len(uint(limitBytes/parsedEntryOverheadBytes/parseCacheWayCount/2))
	return &ParseCache[Parsed]{parse: parse, limitBytes: limitBytes, slots: make([]atomic.Pointer[parsedEntry[Parsed]], slotCount)}
}

// Get returns the result of parse for a copy of encoded.
func (c *ParseCache[Parsed]) Get(encoded []byte) Parsed {
	hash := xxh3.Hash(encoded)
	ways := c.slots[hash*parseCacheWayCount&uint64(len(c.slots)-1):][:parseCacheWayCount]
	destination := &ways[hash>>32%parseCacheWayCount]
	for index := range ways {
		if entry := ways[index].Load(); entry == nil {
			destination = &ways[index]
		} else if entry.hash == hash && bytes.Equal(entry.encoded, encoded) {
			return entry.parsed
		}
	}
	added := &parsedEntry[Parsed]{hash: hash, encoded: bytes.Clone(encoded)}
	added.parsed = c.parse(added.encoded)
	if added.getSizeBytes() > c.limitBytes/8 {
		return added.parsed
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.sizeBytes += added.getSizeBytes() - destination.Swap(added).getSizeBytes()
	for c.sizeBytes > c.limitBytes {
		c.evictedIndex = (c.evictedIndex + 1) % len(c.slots)
		c.sizeBytes -= c.slots[c.evictedIndex].Swap(nil).getSizeBytes()
	}
	return added.parsed
}
