package kernel

import (
	"bytes"
	"math"
	"math/big"
	"slices"
)

// rankedGroup is a group and its position in a result that is ordered by a measure.
type rankedGroup struct {
	group uint32
	key   []byte
}

// listRankedGroups is listPageGroups for a page with a RankMeasure. Groups without a value come last, and equal ones
// in the order of their keys.
func (t *Table) listRankedGroups(page Page) (groups []uint32, nextKey []byte) {
	measureIndex := page.RankMeasure - 1
	state := &t.accumulators[t.aggregation.stateIndexes[measureIndex]]
	first := NewSelection(page.Limit+1, func(a, b rankedGroup) int { return bytes.Compare(a.key, b.key) })
	for group := range uint32(t.groups.keys.Len()) {
		groupKey := t.groups.keys.Get(group)
		if isResult, _ := t.classifyGroup(groupKey); !isResult {
			continue
		}
		value := state.getResult(group, t.aggregation.Measures[measureIndex].Quantile)
		var residue []byte
		if state.Op == OpSum && math.Abs(value.toFloat()) >= 1<<63 {
			value = newFloatNumber(value.toFloat())
			residue = encodeResidue(state.sums[group].GetBigInt(), value.toFloat())
		}
		t.key = append(encodeRank(t.key, value, residue, page.Descending), groupKey...)
		bound, hasBound := first.GetBound()
		if bytes.Compare(t.key, page.AfterKey) > 0 && (!hasBound || bytes.Compare(t.key, bound.key) < 0) {
			first.Add(rankedGroup{group, slices.Clone(t.key)})
		}
	}
	ranked := first.ListSorted()
	if len(ranked) > page.Limit {
		ranked, nextKey = ranked[:page.Limit], ranked[page.Limit-1].key
	}
	for _, entry := range ranked {
		groups = append(groups, entry.group)
	}
	return groups, nextKey
}

// encodeResidue returns bytes of a fixed length that ascend with sum - roundedSum. sum is nil if it is no integer.
func encodeResidue(sum *big.Int, roundedSum float64) []byte {
	const sizeBytes = 10 // The rounding error of an integer of 128 bits is below 2^75.
	residue := new(big.Int).Lsh(big.NewInt(1), 8*sizeBytes-1)
	if sum != nil {
		rounded, _ := big.NewFloat(roundedSum).Int(nil)
		residue.Add(residue, sum).Sub(residue, rounded)
	}
	return residue.FillBytes(make([]byte, sizeBytes))
}

// encodeRank overwrites buffer with bytes that ascend in the order of the result.
func encodeRank(buffer []byte, value number, residue []byte, isDescending bool) []byte {
	if value.isNaN() {
		return append(buffer[:0], 1)
	}
	buffer = append(appendKeyNumber(append(buffer[:0], 0), value), residue...)
	for index := 1; isDescending && index < len(buffer); index++ {
		buffer[index] = ^buffer[index]
	}
	return buffer
}
