package exact

import (
	"cmp"
	"encoding/binary"
	"iter"
	"math"
	"slices"

	"github.com/epochstore/epochstore/internal/wire"
)

const (
	// binBits is the number of mantissa bits that a bin keeps, so its value is within 2^-(binBits+1) of its members.
	binBits   = 6
	pageSize  = 1 << binBits
	binShift  = 52 - binBits
	maxBin    = 0x7ff << binBits // The bin of positive infinity.
	maxListed = 64
)

// Histogram counts floats in log-linear bins, for quantiles within 0.8% of the exact value (subnormal values aside).
// Values with at most 7 significant bits are exact. The zero value is empty. It must not be copied.
type Histogram struct {
	listed []int32 // The bins of the first few values, so that a small histogram needs no page.
	pages  []page  // Sorted by number.
}

// page counts the bins [number*pageSize, (number+1)*pageSize).
type page struct {
	number int32
	counts *[pageSize]uint64
}

// Add counts value, unless it is NaN.
func (h *Histogram) Add(value float64) {
	if math.IsNaN(value) {
		return
	}
	magnitude := math.Abs(value)
	bin := int32((math.Float64bits(magnitude) + 1<<(binShift-1)) >> binShift)
	if bin == maxBin && magnitude <= math.MaxFloat64 {
		bin--
	}
	if value < 0 {
		bin = -bin
	}
	h.addToBin(bin, 1)
}

// AddInts counts values.
func (h *Histogram) AddInts(values []int64) {
	if len(values) <= maxListed {
		for _, value := range values {
			h.Add(float64(value))
		}
		return
	}
	var pages [64]*[pageSize]uint64 // By exponent. Those of the positive integers are 64 consecutive ones.
	for _, value := range values {
		if value <= 0 {
			h.Add(float64(value))
			continue
		}
		bin := (math.Float64bits(float64(value)) + 1<<(binShift-1)) >> binShift
		counts := &pages[bin>>binBits%uint64(len(pages))]
		if *counts == nil {
			index := h.findOrInsertPage(int32(bin >> binBits))
			*counts = h.pages[index].counts
		}
		(*counts)[bin%pageSize]++
	}
}

// Reset empties the histogram.
func (h *Histogram) Reset() { h.listed, h.pages = h.listed[:0], nil }

func (h *Histogram) addToBin(bin int32, count uint64) {
	if count == 1 && h.pages == nil && len(h.listed) < maxListed {
		h.listed = append(h.listed, bin)
		return
	}
	number := bin >> binBits
	// Pages are usually consecutive, which makes the offset from the first page the index.
	var index int
	if len(h.pages) > 0 {
		index = int(number - h.pages[0].number)
	}
	if uint(index) >= uint(len(h.pages)) || h.pages[index].number != number {
		index = h.findOrInsertPage(number)
	}
	h.pages[index].counts[bin&(pageSize-1)] += count
}

func (h *Histogram) findOrInsertPage(number int32) int {
	index, isFound := slices.BinarySearchFunc(h.pages, number, func(p page, number int32) int {
		return cmp.Compare(p.number, number)
	})
	if !isFound {
		h.pages = slices.Insert(h.pages, index, page{number, new([pageSize]uint64)})
	}
	return index
}

// iterateBins yields bins with their counts. A bin can repeat.
func (h *Histogram) iterateBins() iter.Seq2[int32, uint64] {
	return func(yield func(int32, uint64) bool) {
		for _, bin := range h.listed {
			if !yield(bin, 1) {
				return
			}
		}
		for _, p := range h.pages {
			for offset, count := range p.counts {
				if count > 0 && !yield(p.number<<binBits+int32(offset), count) {
					return
				}
			}
		}
	}
}

// Merge adds the counts of other, which it does not modify or retain.
func (h *Histogram) Merge(other *Histogram) {
	for bin, count := range other.iterateBins() {
		h.addToBin(bin, count)
	}
}

// GetSizeBytes returns the approximate heap memory of the histogram.
func (h *Histogram) GetSizeBytes() int64 {
	return int64(4*cap(h.listed) + (8*pageSize+16)*len(h.pages))
}

// GetQuantile returns the value of the bin of the ceil(q*n)-th smallest of the n values, or NaN if there are none.
func (h *Histogram) GetQuantile(q float64) float64 {
	type binCount struct {
		bin   int32
		count uint64
	}
	var bins []binCount
	var totalCount uint64
	for bin, count := range h.iterateBins() {
		bins, totalCount = append(bins, binCount{bin, count}), totalCount+count
	}
	slices.SortFunc(bins, func(a, b binCount) int { return cmp.Compare(a.bin, b.bin) })
	// The factor keeps a product such as 0.07*100 = 7.000000000000001 from selecting the next rank.
	rank := min(max(uint64(math.Ceil(q*float64(totalCount)*(1-1e-15))), 1), totalCount)
	for _, entry := range bins {
		if entry.count >= rank {
			return math.Copysign(math.Float64frombits(uint64(max(entry.bin, -entry.bin))<<binShift), float64(entry.bin))
		}
		rank -= entry.count
	}
	return math.NaN()
}

// AppendEncoded appends the form that MergeEncoded reads: (count, bin delta) pairs, ended by a zero count.
func (h *Histogram) AppendEncoded(buffer []byte) []byte {
	var previousBin int32
	for bin, count := range h.iterateBins() {
		buffer = binary.AppendVarint(binary.AppendUvarint(buffer, count), int64(bin-previousBin))
		previousBin = bin
	}
	return append(buffer, 0)
}

// MergeEncoded adds the counts of the encoded histogram that reader is positioned at.
func (h *Histogram) MergeEncoded(reader *wire.Reader) {
	var bin int64
	for count := reader.ReadUvarint(); count > 0; count = reader.ReadUvarint() {
		bin += reader.ReadVarint()
		if bin < -maxBin || bin > maxBin {
			reader.Fail()
			return
		}
		h.addToBin(int32(bin), count)
	}
}
