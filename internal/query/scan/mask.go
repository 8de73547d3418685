package scan

import (
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/part"
	"github.com/epochstore/epochstore/internal/query/dispatch"
)

// rowMask selects rows of a part by their position in commit order. The zero value selects all.
type rowMask struct {
	log       model.LogRange    // For a flushed part: the selected entries.
	lastEpoch model.EpochNumber // For a merged part: the last selected commit epoch.
}

func (m rowMask) selectsAll() bool { return m == rowMask{} }

// getColumnName returns the column that filterRows reads.
func (m rowMask) getColumnName() string {
	if m.lastEpoch != 0 {
		return block.ColumnCommitEpoch
	}
	return block.ColumnLogIndex
}

// restrictToBlock returns the zero mask if the column statistics of a block show that m selects all of its rows.
// maySelect is false if they show that it selects none.
func (m rowMask) restrictToBlock(info *part.BlockInfo) (blockMask rowMask, maySelect bool) {
	if m.lastEpoch == 0 {
		return m, true
	}
	columns := info.FindColumns(block.ColumnCommitEpoch)
	if len(columns) == 0 || columns[0].Max <= int64(m.lastEpoch) {
		return rowMask{}, true
	}
	return m, columns[0].Min <= int64(m.lastEpoch) || columns[0].ValueCount < info.RowCount
}

// filterRows removes the rows of source that m excludes from rows.
func (m rowMask) filterRows(source *block.Block, rows []uint32) []uint32 {
	if m.selectsAll() {
		return rows
	}
	positionRange := model.TimeRange{Start: int64(m.log.After) + 1, End: int64(m.log.Through) + 1}
	if m.lastEpoch != 0 { // A row without a commit epoch expands to 0.
		positionRange = model.TimeRange{End: int64(m.lastEpoch) + 1}
	}
	positions := source.FindColumn(m.getColumnName(), block.Int).ExpandInts(0, source.RowCount)
	return filterRanges(positions, rows, []model.TimeRange{positionRange})
}

func getMask(u *dispatch.Unit) rowMask { return rowMask{u.Log, u.LastEpoch} }
