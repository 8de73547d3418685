package block

import (
	"bytes"
	"cmp"
	"slices"
)

// CompareOrigins orders encoded origins by service, then by their bytes.
func CompareOrigins(a, b []byte) int {
	if order := bytes.Compare(GetOriginService(a), GetOriginService(b)); order != 0 {
		return order
	}
	return bytes.Compare(a, b)
}

// Sort returns the rows of b in part order. The result shares the dictionaries of b.
func (b *Block) Sort() *Block { return b.Permute(b.ComputeSortOrder(heapAllocator), heapAllocator) }

// Permute is Take for all rows of b, with the result in memory.
func (b *Block) Permute(order []uint32, memory Allocator) *Block {
	if slices.IsSorted(order) {
		return b
	}
	return b.take(order, memory)
}

// ComputeSortOrder returns the rows of b in part order: by CompareOrigins, encoded series, time, and then row.
func (b *Block) ComputeSortOrder(memory Allocator) []uint32 {
	order := GetRowSequence(b.RowCount) // Shared, and replaced by sortByRank.
	if b.RowCount == 0 {
		return order
	}
	originRanks, originCount := rankValues(b.FindColumn(ColumnOrigin, Bytes), CompareOrigins, memory)
	seriesRanks := originRanks
	if series := b.FindColumn(ColumnSeries, Bytes); series != nil {
		var seriesCount int
		seriesRanks, seriesCount = rankValues(series, bytes.Compare, memory)
		order = sortByRank(order, seriesRanks, seriesCount, memory)
	}
	order = sortByRank(order, originRanks, originCount, memory)

	times := b.GetTimes()
	var keys []timeKey
	for first := 0; first < len(order); {
		originRank, seriesRank := originRanks[order[first]], seriesRanks[order[first]]
		end, isSorted := first+1, true
		for ; end < len(order) && originRanks[order[end]] == originRank &&
			seriesRanks[order[end]] == seriesRank; end++ {
			isSorted = isSorted && times[order[end-1]] <= times[order[end]]
		}
		if !isSorted {
			keys = sortByTime(order[first:end], times, keys[:0])
		}
		first = end
	}
	return order
}

type timeKey struct {
	time int64
	row  uint32
}

// sortByTime sorts rows by time and row. It returns keys, a scratch buffer, for reuse.
func sortByTime(rows []uint32, times []int64, keys []timeKey) []timeKey {
	for _, row := range rows {
		keys = append(keys, timeKey{times[row], row})
	}
	slices.SortFunc(keys, func(a, b timeKey) int {
		if a.time != b.time {
			return cmp.Compare(a.time, b.time)
		}
		return cmp.Compare(a.row, b.row)
	})
	for index, key := range keys {
		rows[index] = key.row
	}
	return keys
}

// rankValues returns the rank of each value of a dictionary column. Equal entries have equal ranks.
func rankValues(column *Column, compare func(a, b []byte) int, memory Allocator) (ranks []uint32, rankCount int) {
	rankOfCode, rankCount := column.Dictionary.RankEntries(compare)
	return gatherInto(memory.Indexes(len(column.Codes)), rankOfCode, column.Codes), rankCount
}

// RankEntries returns the rank of each entry in the order of compare. Equal entries have equal ranks.
func (d *Dictionary) RankEntries(compare func(a, b []byte) int) (ranks []uint32, rankCount int) {
	codes := slices.Clone(GetRowSequence(d.Len()))
	slices.SortFunc(codes, func(a, b uint32) int { return compare(d.Get(a), d.Get(b)) })
	rankOfCode := make([]uint32, len(codes))
	for position, code := range codes {
		if position == 0 || !bytes.Equal(d.Get(codes[position-1]), d.Get(code)) {
			rankCount++
		}
		rankOfCode[code] = uint32(rankCount - 1)
	}
	return rankOfCode, rankCount
}

// sortByRank is a stable counting sort of order, a permutation of all rows.
func sortByRank(order, ranks []uint32, rankCount int, memory Allocator) []uint32 {
	offsets := make([]uint32, rankCount+1)
	for _, rank := range ranks {
		offsets[rank+1]++
	}
	for rank := range rankCount {
		offsets[rank+1] += offsets[rank]
	}
	sortedValues := memory.Indexes(len(order))
	for _, row := range order {
		sortedValues[offsets[ranks[row]]] = row
		offsets[ranks[row]]++
	}
	return sortedValues
}
