package query

import (
	"encoding/binary"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/part"
)

// packedCuts is the cuts of an epoch as 8 little-endian bytes for each shard, so that a cache key can contain them.
type packedCuts string

func packCuts(cuts []uint64) packedCuts {
	var packed []byte
	for _, cut := range cuts {
		packed = binary.LittleEndian.AppendUint64(packed, cut)
	}
	return packedCuts(packed)
}

func (c packedCuts) includes(position model.LogPosition) bool {
	return position.Index <= binary.LittleEndian.Uint64([]byte(c[8*position.Shard:][:8]))
}

// rowMask selects rows of a part by their block.ColumnLogIndex. The zero value selects all.
type rowMask struct {
	log  model.LogRange // For a flushed part: the selected entries.
	cuts packedCuts     // For a merged part: the last selected entries. A row without a position is selected.
}

func (m rowMask) selectsAll() bool { return m == rowMask{} }

// filterRows removes the rows of source that m excludes from rows.
func (m rowMask) filterRows(source *block.Block, rows []uint32) []uint32 {
	if m.selectsAll() {
		return rows
	}
	positions := source.FindColumn(block.ColumnLogIndex, block.Int).ExpandInts(0, source.RowCount)
	if m.cuts == "" {
		return filterRanges(positions, rows, []model.TimeRange{{Start: int64(m.log.After) + 1, End: int64(m.log.Through) + 1}})
	}
	keptCount := 0
	for _, row := range rows {
		rows[keptCount] = row
		if m.cuts.includes(part.SplitPosition(positions[row])) {
			keptCount++
		}
	}
	return rows[:keptCount]
}
