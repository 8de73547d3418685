package kernel

import (
	"bytes"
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
		t.key = append(encodeRank(t.key, value, page.Descending), groupKey...)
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

// encodeRank overwrites buffer with bytes that ascend in the order of the result.
func encodeRank(buffer []byte, value number, isDescending bool) []byte {
	if value.isNaN() {
		return append(buffer[:0], 1)
	}
	buffer = appendKeyNumber(append(buffer[:0], 0), value)
	for index := 1; isDescending && index < len(buffer); index++ {
		buffer[index] = ^buffer[index]
	}
	return buffer
}
