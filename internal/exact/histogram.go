package exact

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"sync"

	"github.com/epochstore/epochstore/internal/wire"
)

const (
	// binBits is the number of mantissa bits that a bin keeps, so its value is within 2^-(binBits+1) of its members.
	binBits  = 6
	pageSize = 1 << binBits
	binShift = 52 - binBits
	maxBin   = 0x7ff << binBits // The bin of positive infinity.
	nanBin   = maxBin + 1
	// binOffset makes every bin an index.
	binOffset = 0x800 << binBits
	// minCompactionBytes keeps the cost of a compaction per addition small for a histogram of few bins.
	minCompactionBytes = 1024
)

// Bin is the number of a log-linear range of floats. Bins are in the order of their values.
type Bin int32

// GetBin returns the bin of value. A Histogram ignores that of NaN.
func GetBin(value float64) Bin {
	magnitude := math.Abs(value)
	bin := Bin((math.Float64bits(magnitude) + 1<<(binShift-1)) >> binShift)
	switch {
	case magnitude <= math.MaxFloat64:
		bin = min(bin, maxBin-1)
	case math.IsNaN(value):
		return nanBin
	}
	if value < 0 {
		return -bin
	}
	return bin
}

// Histogram counts floats in log-linear bins, for quantiles within 0.8% of the exact value (subnormal values aside).
// Values with at most 7 significant bits are exact. The zero value is empty. It must not be copied.
//
// It is kept in its encoding, so a merge is a copy of about 2 bytes per bin.
type Histogram struct {
	// Each is a positive count, and the difference of its bin from the one before. Bins can repeat.
	pairs          []byte
	totalCount     uint64
	lastBin        Bin
	compactedBytes int32 // The pairs in this prefix have strictly ascending bins.
}

func (h *Histogram) appendPair(bin Bin, count uint64) {
	if delta := bin - h.lastBin; count < 0x80 && uint32(delta) < 0x40 {
		h.pairs = append(h.pairs, byte(count), byte(delta<<1))
	} else {
		h.pairs = binary.AppendVarint(binary.AppendUvarint(h.pairs, count), int64(delta))
	}
	h.lastBin, h.totalCount = bin, h.totalCount+count
}

// readPair returns the first of pairs, which is not empty, and the others. A malformed one has the count 0.
func readPair(pairs []byte) (count uint64, delta Bin, remaining []byte) {
	if len(pairs) >= 2 && pairs[0]|pairs[1] < 0x80 {
		return uint64(pairs[0]), Bin(pairs[1]>>1) ^ -Bin(pairs[1]&1), pairs[2:]
	}
	reader := wire.NewReader(pairs)
	count, delta = reader.ReadUvarint(), Bin(reader.ReadVarint())
	if reader.Err() != nil {
		return 0, 0, nil
	}
	return count, delta, reader.Remaining()
}

// Add counts value, unless it is NaN.
func (h *Histogram) Add(value float64) { h.AddBins([]Bin{GetBin(value)}) }

// AddBins counts a value of each of bins.
func (h *Histogram) AddBins(bins []Bin) {
	const maxAppendedCount = 32
	if len(bins) > maxAppendedCount && len(bins) > len(h.pairs)/8 {
		h.compact(bins)
		return
	}
	for _, bin := range bins {
		if bin != nanBin {
			h.appendPair(bin, 1)
		}
	}
	h.limitSize()
}

func (h *Histogram) limitSize() {
	if len(h.pairs) > 2*int(h.compactedBytes)+minCompactionBytes {
		h.compact(nil)
	}
}

// binCounter has a count for every bin. All are zero in its pool.
type binCounter struct {
	counts     [2 * binOffset]uint64
	isPageUsed [2 * binOffset / pageSize]bool
	usedPages  []uint32
}

var binCounters = sync.Pool{New: func() any { return new(binCounter) }}

func (c *binCounter) addCount(bin Bin, count uint64) {
	index := uint32(bin+binOffset) % uint32(len(c.counts))
	if page := index / pageSize; !c.isPageUsed[page] {
		c.isPageUsed[page], c.usedPages = true, append(c.usedPages, page)
	}
	c.counts[index] += count
}

// countBins returns a counter of pairs and bins, which the caller must release.
func countBins(pairs []byte, bins []Bin) *binCounter {
	c := binCounters.Get().(*binCounter)
	for bin := Bin(0); len(pairs) > 0; {
		count, delta, remaining := readPair(pairs)
		bin, pairs = bin+delta, remaining
		c.addCount(bin, count)
	}
	for _, bin := range bins {
		c.addCount(bin, 1)
	}
	c.counts[nanBin+binOffset] = 0
	slices.Sort(c.usedPages)
	return c
}

func (c *binCounter) getPage(page uint32) (firstBin Bin, counts []uint64) {
	return Bin(page*pageSize) - binOffset, c.counts[page*pageSize:][:pageSize]
}

func (c *binCounter) release() {
	for _, page := range c.usedPages {
		_, counts := c.getPage(page)
		clear(counts)
		c.isPageUsed[page] = false
	}
	c.usedPages = c.usedPages[:0]
	binCounters.Put(c)
}

// compact adds bins, and leaves one pair for each bin.
func (h *Histogram) compact(bins []Bin) {
	c := countBins(h.pairs, bins)
	expectedBytes := min(len(h.pairs)+2*len(bins), 2*pageSize*len(c.usedPages)) + binary.MaxVarintLen64
	*h = Histogram{pairs: slices.Grow(h.pairs[:0], expectedBytes)}
	for _, page := range c.usedPages {
		firstBin, counts := c.getPage(page)
		var isUsed uint64 // A branch for each bin would be mispredicted often.
		for offset, count := range counts {
			isUsed |= (count | -count) >> 63 << (offset & 63)
		}
		for ; isUsed != 0; isUsed &= isUsed - 1 {
			offset := bits.TrailingZeros64(isUsed)
			h.appendPair(firstBin+Bin(offset), counts[offset])
		}
	}
	h.compactedBytes = int32(len(h.pairs))
	c.release()
}

// Reset empties the histogram and keeps its memory.
func (h *Histogram) Reset() { *h = Histogram{pairs: h.pairs[:0]} }

// Merge adds the counts of other, which it does not modify or retain.
func (h *Histogram) Merge(other *Histogram) {
	if len(other.pairs) == 0 {
		return
	}
	if len(h.pairs) == 0 {
		h.compactedBytes = other.compactedBytes
	}
	count, bin, remaining := readPair(other.pairs)
	h.pairs = slices.Grow(h.pairs, len(other.pairs)+binary.MaxVarintLen32)
	h.appendPair(bin, count)
	h.pairs = append(h.pairs, remaining...)
	h.lastBin, h.totalCount = other.lastBin, h.totalCount+other.totalCount-count
	h.limitSize()
}

// GetSizeBytes returns the memory that the histogram uses.
func (h *Histogram) GetSizeBytes() int64 { return int64(len(h.pairs)) }

// GetQuantile returns the value of the bin of the ceil(q*n)-th smallest of the n values, or NaN if there are none.
// It can modify the representation.
func (h *Histogram) GetQuantile(q float64) float64 {
	if int(h.compactedBytes) < len(h.pairs) {
		h.compact(nil)
	}
	// The factor keeps a product such as 0.07*100 = 7.000000000000001 from selecting the next rank.
	rank := min(max(uint64(math.Ceil(q*float64(h.totalCount)*(1-1e-15))), 1), h.totalCount)
	for bin, pairs := Bin(0), h.pairs; len(pairs) > 0; {
		var count uint64
		var delta Bin
		if len(pairs) >= 2 && pairs[0]|pairs[1] < 0x80 && pairs[1]&1 == 0 { // readPair, inlined.
			count, delta, pairs = uint64(pairs[0]), Bin(pairs[1]>>1), pairs[2:]
		} else {
			count, delta, pairs = readPair(pairs)
		}
		bin += delta
		if count >= rank {
			return math.Copysign(math.Float64frombits(uint64(max(bin, -bin))<<binShift), float64(bin))
		}
		rank -= count
	}
	return math.NaN()
}

// AppendEncoded appends the form that MergeEncoded reads.
func (h *Histogram) AppendEncoded(buffer []byte) []byte {
	buffer = binary.AppendVarint(wire.AppendBytes(buffer, h.pairs), int64(h.lastBin))
	return binary.AppendUvarint(binary.AppendUvarint(buffer, h.totalCount), uint64(h.compactedBytes))
}

// MergeEncoded adds the counts of the encoded histogram that reader is positioned at.
func (h *Histogram) MergeEncoded(reader *wire.Reader) {
	h.Merge(&Histogram{
		pairs: reader.ReadBytes(), lastBin: Bin(reader.ReadVarint()), totalCount: reader.ReadUvarint(),
		compactedBytes: int32(reader.ReadUvarint()),
	})
}
