package block

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/epochstore/epochstore/internal/model"
)

// CompareOrigins orders encoded origins by service, then by their bytes.
func CompareOrigins(a, b []byte) int {
	if order := bytes.Compare(GetOriginService(a), GetOriginService(b)); order != 0 {
		return order
	}
	return bytes.Compare(a, b)
}

// Sort returns the rows of b in part order. The result shares the dictionaries of b.
func (b *Block) Sort() *Block {
	order, _ := b.ComputeSortOrder(heapAllocator)
	return b.Permute(order, heapAllocator)
}

// Permute is Take for all rows of b, with the result in memory.
func (b *Block) Permute(order []uint32, memory Allocator) *Block {
	if slices.IsSorted(order) {
		return b
	}
	return b.take(order, memory)
}

// ComputeSortOrder returns the rows of b in part order: by CompareOrigins, encoded series, time, and then row.
// hasDistinctSeries reports that the dictionary of the series repeats no entry.
func (b *Block) ComputeSortOrder(memory Allocator) (order []uint32, hasDistinctSeries bool) {
	order = GetRowSequence(b.RowCount) // Shared, and replaced by sortByRank.
	if b.RowCount == 0 {
		return order, hasDistinctSeries
	}
	origins := b.FindColumn(ColumnOrigin, Bytes)
	originRanks, originCount := origins.Dictionary.rankOrigins()
	originRanks = gatherInto(memory.Indexes(b.RowCount), originRanks, origins.Codes)
	seriesRanks := originRanks
	if series := b.FindColumn(ColumnSeries, Bytes); series != nil {
		ranks, seriesCount := series.Dictionary.RankEntries()
		seriesRanks, hasDistinctSeries = gatherInto(memory.Indexes(b.RowCount), ranks, series.Codes), seriesCount == len(ranks)
		order = sortByRank(order, seriesRanks, seriesCount, memory)
	}
	order = sortByRank(order, originRanks, originCount, memory)

	times := b.GetTimes()
	var keys []timeKey
	var sorter runSorter
	for first := 0; first < len(order); {
		originRank, seriesRank := originRanks[order[first]], seriesRanks[order[first]]
		end, isSorted := first+1, true
		for ; end < len(order) && originRanks[order[end]] == originRank &&
			seriesRanks[order[end]] == seriesRank; end++ {
			isSorted = isSorted && times[order[end-1]] <= times[order[end]]
		}
		if !isSorted && (b.Signal != model.Metrics || !sorter.sortDisjointRuns(order[first:end], times)) {
			keys = sortByTime(order[first:end], times, keys[:0])
		}
		first = end
	}
	return order, hasDistinctSeries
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

// runSorter sorts the samples of a series that a merge has appended as one run from each input. The zero value is
// ready, and reuses its buffer.
type runSorter struct{ runs []rowRun }

// rowRun is the consecutive rows [first, last], whose times ascend.
type rowRun struct{ first, last uint32 }

// sortDisjointRuns is sortByTime if the times of the runs in rows do not overlap. Otherwise it returns false, and
// leaves rows unchanged.
func (s *runSorter) sortDisjointRuns(rows []uint32, times []int64) bool {
	s.runs = s.runs[:0]
	for index, row := range rows {
		if index > 0 && row == rows[index-1]+1 && times[row-1] <= times[row] {
			s.runs[len(s.runs)-1].last = row
		} else {
			s.runs = append(s.runs, rowRun{row, row})
		}
	}
	slices.SortFunc(s.runs, func(a, b rowRun) int { return cmp.Compare(times[a.first], times[b.first]) })
	for index, run := range s.runs[1:] {
		if times[s.runs[index].last] >= times[run.first] {
			return false
		}
	}
	rows = rows[:0]
	for _, run := range s.runs {
		for row := run.first; row <= run.last; row++ {
			rows = append(rows, row)
		}
	}
	return true
}

// RankEntries returns the rank of each entry in byte order. Equal entries have equal ranks.
func (d *Dictionary) RankEntries() (ranks []uint32, rankCount int) {
	keys := d.listCodes()
	d.sortEntries(keys, 0)
	return d.rankSorted(keys)
}

// rankOrigins is RankEntries in the order of CompareOrigins.
func (d *Dictionary) rankOrigins() (ranks []uint32, rankCount int) {
	keys := d.listCodes()
	slices.SortFunc(keys, func(a, b uint64) int { return CompareOrigins(d.Get(uint32(a)), d.Get(uint32(b))) })
	return d.rankSorted(keys)
}

func (d *Dictionary) listCodes() []uint64 {
	codes := make([]uint64, d.Len())
	for code := range codes {
		codes[code] = uint64(code)
	}
	return codes
}

// sortEntries sorts keys, whose low halves are the codes of entries that agree in their first depth bytes. Series have
// long common prefixes, so it sorts by the next 4 bytes that differ, as integers, and then each group of ties.
func (d *Dictionary) sortEntries(keys []uint64, depth int) {
	const prefixBytes, maxDepth = 4, 1 << 10
	if len(keys) < 2 {
		return
	}
	common, maxLength := d.Get(uint32(keys[0]))[depth:], 0
	for _, key := range keys {
		suffix := d.Get(uint32(key))[depth:]
		if !bytes.HasPrefix(suffix, common) {
			length := 0
			for length < len(suffix) && suffix[length] == common[length] {
				length++
			}
			common = common[:length]
		}
		maxLength = max(maxLength, len(suffix))
	}
	if maxLength == len(common) {
		return
	}
	depth += len(common)
	for index, key := range keys {
		var prefix [prefixBytes]byte
		copy(prefix[:], d.Get(uint32(key))[depth:])
		keys[index] = uint64(binary.BigEndian.Uint32(prefix[:]))<<32 | uint64(uint32(key))
	}
	slices.Sort(keys)
	isShort := func(key uint64) bool { return len(d.Get(uint32(key))) < depth+prefixBytes }
	for len(keys) > 0 {
		count := 1
		for count < len(keys) && keys[count]>>32 == keys[0]>>32 {
			count++
		}
		ties := keys[:count]
		switch keys = keys[count:]; {
		case count == 1:
		case depth > maxDepth || slices.ContainsFunc(ties, isShort): // Its padding can equal the bytes of another.
			slices.SortFunc(ties, func(a, b uint64) int { return bytes.Compare(d.Get(uint32(a)), d.Get(uint32(b))) })
		default:
			d.sortEntries(ties, depth+prefixBytes)
		}
	}
}

// rankSorted returns the ranks of the entries whose codes are, in ascending order of entries, the low halves of keys.
func (d *Dictionary) rankSorted(keys []uint64) (ranks []uint32, rankCount int) {
	ranks = make([]uint32, len(keys))
	for position, key := range keys {
		if position == 0 || !bytes.Equal(d.Get(uint32(keys[position-1])), d.Get(uint32(key))) {
			rankCount++
		}
		ranks[uint32(key)] = uint32(rankCount - 1)
	}
	return ranks, rankCount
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
