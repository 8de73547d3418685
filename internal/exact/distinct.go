package exact

import (
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/epochstore/epochstore/internal/wire"
)

// MaxExactDistinctCount is the number of values up to which a Distinct stores the hash of each.
const MaxExactDistinctCount = 10_000

const (
	registerBits  = 14 // For a standard error of 0.8%.
	registerCount = 1 << registerBits
	maxRank       = 64 - registerBits + 1
)

// Distinct counts distinct 64-bit hashes: a set up to MaxExactDistinctCount, and a HyperLogLog sketch beyond it. Its
// count is a function of the hashes alone, in any order of additions and merges. The zero value is empty.
type Distinct struct {
	hashes    map[uint64]struct{}
	registers *[registerCount]byte // If not nil, hashes is.
}

// AddHash adds the value with the given hash.
func (d *Distinct) AddHash(hash uint64) {
	if d.registers != nil {
		register := &d.registers[hash>>(64-registerBits)]
		*register = max(*register, byte(min(bits.LeadingZeros64(hash<<registerBits)+1, maxRank)))
		return
	}
	if d.hashes == nil {
		d.hashes = map[uint64]struct{}{}
	}
	if d.hashes[hash] = struct{}{}; len(d.hashes) > MaxExactDistinctCount {
		d.convertToSketch()
	}
}

func (d *Distinct) convertToSketch() {
	if d.registers != nil {
		return
	}
	d.registers = new([registerCount]byte)
	for hash := range d.hashes {
		d.AddHash(hash)
	}
	d.hashes = nil
}

// GetCount returns the number of distinct hashes. The estimator of a sketch is that of Ertl, "New cardinality
// estimation algorithms for HyperLogLog sketches" (2017), without its correction for counts near 2^64.
func (d *Distinct) GetCount() int64 {
	if d.registers == nil {
		return int64(len(d.hashes))
	}
	var countsByRank [maxRank + 1]float64
	for _, rank := range d.registers {
		countsByRank[min(rank, maxRank)]++
	}
	sum := 0.0
	for rank := maxRank; rank > 0; rank-- {
		sum = (sum + countsByRank[rank]) / 2
	}
	emptyShare := min(countsByRank[0], registerCount-1) / registerCount
	sum += countsByRank[0]
	for weight := float64(registerCount); emptyShare > 0; weight *= 2 {
		emptyShare *= emptyShare
		sum += float64(weight * emptyShare)
	}
	return max(int64(math.Round(registerCount*registerCount/(2*math.Ln2)/sum)), MaxExactDistinctCount+1)
}

// GetSizeBytes returns the approximate memory that d refers to.
func (d *Distinct) GetSizeBytes() int64 {
	const mapBytes, entryBytes = 184, 30
	if d.registers != nil {
		return registerCount
	}
	return int64(min(len(d.hashes), 1)*mapBytes + len(d.hashes)*entryBytes)
}

// AppendEncoded appends the number of hashes and those in any order, or MaxExactDistinctCount+1 and the registers.
func (d *Distinct) AppendEncoded(buffer []byte) []byte {
	if d.registers != nil {
		return append(binary.AppendUvarint(buffer, MaxExactDistinctCount+1), d.registers[:]...)
	}
	buffer = binary.AppendUvarint(buffer, uint64(len(d.hashes)))
	for hash := range d.hashes {
		buffer = binary.LittleEndian.AppendUint64(buffer, hash)
	}
	return buffer
}

// MergeEncoded adds the values of a result of AppendEncoded.
func (d *Distinct) MergeEncoded(reader *wire.Reader) {
	if hashCount := reader.ReadUvarint(); hashCount <= MaxExactDistinctCount {
		for range hashCount {
			d.AddHash(reader.ReadUint64())
		}
		return
	}
	d.convertToSketch()
	for index, rank := range reader.ReadFixed(registerCount) {
		d.registers[index] = max(d.registers[index], rank)
	}
}
