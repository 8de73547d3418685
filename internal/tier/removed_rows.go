package tier

import (
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/catalog"
)

// One resent row replaces only one lost row, although several blocks and parts can have its equal. A comparison therefore
// also searches for the equal rows that earlier comparisons have removed, and removes only the matches beyond those.

// RemovedRows has the rows that the comparison of a returned part has removed.
type RemovedRows struct {
	entry *catalog.Part
	// blockHashes has, for each block with such rows, their results of hashComparedRows in ascending order.
	blockHashes [][]uint64
}

// IsNeeded reports whether the part of r is no longer among absentParts, and can share resends with one of them.
func (r *RemovedRows) IsNeeded(absentParts []*catalog.Part) bool {
	return len(r.blockHashes) > 0 && slices.ContainsFunc(absentParts, r.canShareResends) &&
		!slices.ContainsFunc(absentParts, func(other *catalog.Part) bool { return other.ID == r.entry.ID })
}

// canShareResends reports whether one resent row can equal a row of r and a different record of the absent part other.
// If either part can have the resends of the other, their equal rows are one record.
func (r *RemovedRows) canShareResends(other *catalog.Part) bool {
	return r.entry.Times.Overlaps(other.Times) &&
		r.entry.AllRowsEpoch < other.Absence.ResendEpoch && other.AllRowsEpoch < r.entry.Absence.ResendEpoch
}

// hashComparedRows includes the tenant and signal, because the hashes are compared across blocks.
func hashComparedRows(rows *block.Block, returnedPart *catalog.Part) []uint64 {
	hashes, blockHash := make([]uint64, rows.RowCount), xxh3.HashStringSeed(rows.Tenant, uint64(rows.Signal))
	for row, hash := range (&rowSearch{RowQuery: RowQuery{returnedPart: returnedPart}}).hashRows(rows) {
		hashes[row] = hash.Lo ^ blockHash
	}
	return hashes
}

// countRemovedRows returns how often each of hashes is in blockHashes. It omits those that are not.
func countRemovedRows(hashes []uint64, blockHashes [][]uint64) map[uint64]int {
	hashes = slices.Compact(slices.Sorted(slices.Values(hashes)))
	counts := map[uint64]int{}
	for _, removedHashes := range blockHashes {
		index := 0
		for _, hash := range removedHashes {
			for index < len(hashes) && hashes[index] < hash {
				index++
			}
			if index < len(hashes) && hashes[index] == hash {
				counts[hash]++
			}
		}
	}
	return counts
}

// appendRemovedRows returns rows followed by removedCounts[hash] copies of a row with each hash, and the hashes of all.
func appendRemovedRows(rows *block.Block, hashes []uint64, removedCounts map[uint64]int) (*block.Block, []uint64) {
	if len(removedCounts) == 0 {
		return rows, hashes
	}
	blocks, allHashes, isAppended := []*block.Block{rows}, slices.Clone(hashes), map[uint64]bool{}
	for row, hash := range hashes {
		if count := removedCounts[hash]; count > 0 && !isAppended[hash] {
			isAppended[hash] = true
			blocks = append(blocks, slices.Repeat([]*block.Block{rows.Take([]uint32{uint32(row)})}, count)...)
			allHashes = append(allHashes, slices.Repeat([]uint64{hash}, count)...)
		}
	}
	return block.Concatenate(blocks...), allHashes
}

// selectUnusedMatches returns a row of hashes for each of matchedHashes beyond the first removedCounts of its hash.
func selectUnusedMatches(hashes, matchedHashes []uint64, removedCounts map[uint64]int) (selectedRows []uint32) {
	matchCounts := map[uint64]int{}
	for _, hash := range matchedHashes {
		matchCounts[hash]++
	}
	for row, hash := range hashes {
		if matchCounts[hash] > removedCounts[hash] {
			matchCounts[hash]--
			selectedRows = append(selectedRows, uint32(row))
		}
	}
	return selectedRows
}
