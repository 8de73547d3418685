package block

import (
	"bytes"
	"sync"

	"github.com/zeebo/xxh3"
)

const (
	parseCacheShardCount = 64
	// A cached entry is charged parsedSizeFactor times its encoded size, plus parsedEntryOverheadBytes.
	parsedSizeFactor         = 6
	parsedEntryOverheadBytes = 300
)

// ParseCache memoizes a pure function of a byte string within an estimated byte limit. It is safe for concurrent use.
type ParseCache[Parsed any] struct {
	parse                func(encoded []byte) Parsed
	generationLimitBytes int
	shards               [parseCacheShardCount]parseCacheShard[Parsed]
}

// parseCacheShard approximates LRU with two generations: an entry is evicted if it is unused for a whole generation.
type parseCacheShard[Parsed any] struct {
	mutex             sync.RWMutex
	current, previous map[string]Parsed
	currentBytes      int
}

// NewParseCache returns a cache of parse, which can retain its argument.
func NewParseCache[Parsed any](limitBytes int, parse func(encoded []byte) Parsed) *ParseCache[Parsed] {
	return &ParseCache[Parsed]{parse: parse, generationLimitBytes: limitBytes / parseCacheShardCount / 2}
}

// Get returns the result of parse for a copy of encoded.
func (c *ParseCache[Parsed]) Get(encoded []byte) Parsed {
	shard := &c.shards[xxh3.Hash(encoded)%parseCacheShardCount]
	shard.mutex.RLock()
	parsed, found := shard.current[string(encoded)]
	if found {
		shard.mutex.RUnlock()
		return parsed
	}
	parsed, found = shard.previous[string(encoded)]
	shard.mutex.RUnlock()
	if !found {
		parsed = c.parse(bytes.Clone(encoded))
	}
	sizeBytes := len(encoded)*parsedSizeFactor + parsedEntryOverheadBytes
	if sizeBytes > c.generationLimitBytes {
		return parsed
	}
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if shard.current == nil || shard.currentBytes+sizeBytes > c.generationLimitBytes {
		shard.previous, shard.current, shard.currentBytes = shard.current, map[string]Parsed{}, 0
	}
	shard.current[string(encoded)] = parsed
	shard.currentBytes += sizeBytes
	return parsed
}
