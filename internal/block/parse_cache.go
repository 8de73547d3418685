package block

import (
	"bytes"
	"cmp"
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
	initialSlotCount   = 4096
)

// ParseCache memoizes a pure function of a byte string within an estimated byte limit. It is safe for concurrent use.
//
// A hit writes nothing, because every goroutine of a scan asks for the same few entries, and even a read lock would
// make them contend. The cache therefore knows no recency, and evicts in hash order.
type ParseCache[Parsed any] struct {
	parse      func(data []byte) Parsed
	limitBytes int
	table      atomic.Pointer[slotTable[Parsed]] // It grows, because the first use of each page of a large one is slow.

	mutex        sync.Mutex // Guards writes to table and its slots, and the following fields.
	sizeBytes    int
	addedCount   int
	evictedIndex int
}

type slotTable[Parsed any] []atomic.Pointer[parsedEntry[Parsed]]

// find returns the entry of data, or else the slot to store it in. Each probe of another entry is a CPU cache miss, so
// hash also selects the first way to probe, and an entry is stored in the first free one.
func (t slotTable[Parsed]) find(hash uint64, data []byte) (*parsedEntry[Parsed], *atomic.Pointer[parsedEntry[Parsed]]) {
	ways := t[hash*parseCacheWayCount&uint64(len(t)-1):][:parseCacheWayCount]
	var freeSlot *atomic.Pointer[parsedEntry[Parsed]]
	firstWay := hash >> 32
	for offset := range uint64(parseCacheWayCount) {
		slot := &ways[(firstWay+offset)%parseCacheWayCount]
		if entry := slot.Load(); entry == nil {
			freeSlot = cmp.Or(freeSlot, slot)
		} else if entry.hash == hash && bytes.Equal(entry.encoded, data) {
			return entry, nil
		}
	}
	return nil, cmp.Or(freeSlot, &ways[firstWay%parseCacheWayCount])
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

// The sum of the limits of all ParseCaches, and the argument of LimitParseCaches or 0.
var totalParseCacheBytes, parseCacheBudgetBytes atomic.Int64

// LimitParseCaches lowers the limits of all ParseCaches in proportion, so that their sum is at most budgetBytes.
func LimitParseCaches(budgetBytes int64) { parseCacheBudgetBytes.Store(budgetBytes) }

func (c *ParseCache[Parsed]) getLimitBytes() int {
	totalBytes := totalParseCacheBytes.Load()
	return int(int64(c.limitBytes) * min(cmp.Or(parseCacheBudgetBytes.Load(), totalBytes), totalBytes) / totalBytes)
}

// NewParseCache returns a cache of parse, which can retain but not modify its argument.
func NewParseCache[Parsed any](limitBytes int, parse func(data []byte) Parsed) *ParseCache[Parsed] {
	c := &ParseCache[Parsed]{parse: parse, limitBytes: limitBytes}
	totalParseCacheBytes.Add(int64(limitBytes))
	c.table.Store(new(make(slotTable[Parsed], min(initialSlotCount, c.getMaxSlotCount()))))
	return c
}

func (c *ParseCache[Parsed]) getMaxSlotCount() int {
	return parseCacheWayCount << bits.Len(uint(c.limitBytes/parsedEntryOverheadBytes/parseCacheWayCount/2))
}

// Get returns the result of parse for a copy of data.
func (c *ParseCache[Parsed]) Get(data []byte) Parsed {
	hash := xxh3.Hash(data)
	if entry, _ := c.table.Load().find(hash, data); entry != nil {
		return entry.parsed
	}
	addedEntry := &parsedEntry[Parsed]{hash: hash, encoded: bytes.Clone(data)}
	addedEntry.parsed = c.parse(addedEntry.encoded)
	limitBytes := c.getLimitBytes()
	if addedEntry.getSizeBytes() > limitBytes/8 {
		return addedEntry.parsed
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	table := *c.table.Load()
	c.addedCount++
	if 4*c.addedCount > len(table) && len(table) < c.getMaxSlotCount() {
		table = c.growLocked(table)
	}
	existing, destination := table.find(hash, data)
	if existing != nil { // Another goroutine has parsed it meanwhile.
		return existing.parsed
	}
	c.sizeBytes += addedEntry.getSizeBytes() - destination.Swap(addedEntry).getSizeBytes()
	for c.sizeBytes > limitBytes {
		c.evictedIndex = (c.evictedIndex + 1) % len(table)
		c.sizeBytes -= table[c.evictedIndex].Swap(nil).getSizeBytes()
	}
	return addedEntry.parsed
}

// growLocked doubles the table. That splits each set of ways in two, so every entry finds a free slot.
func (c *ParseCache[Parsed]) growLocked(table slotTable[Parsed]) slotTable[Parsed] {
	grown := make(slotTable[Parsed], 2*len(table))
	for index := range table {
		if entry := table[index].Load(); entry != nil {
			_, destination := grown.find(entry.hash, entry.encoded)
			destination.Store(entry)
		}
	}
	c.table.Store(&grown)
	return grown
}
