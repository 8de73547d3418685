package part

import (
	"context"
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
)

// MergeInput is a part to merge.
type MergeInput struct {
	*Reader
	// KeepsCommitEpochs is false if the outputs have no block.ColumnCommitEpoch for the rows of this part.
	KeepsCommitEpochs bool
	// CommitEpochs converts the log indexes of a flushed part. It is empty for a merged part.
	CommitEpochs model.CommitEpochs
	// HasSeriesLayout is true for an output of SeriesLayout. It saves a read of its keys.
	HasSeriesLayout bool
}

// positionColumns place a row in commit order. A part has at most one of them.
var positionColumns = []string{block.ColumnCommitEpoch, block.ColumnLogIndex}

func isPositionColumn(column ColumnInfo) bool { return slices.Contains(positionColumns, column.Name) }

// convertLogIndexes replaces the log indexes of decoded rows of the input by commit epochs.
func (input *MergeInput) convertLogIndexes(decodedBlock *block.Block) {
	column := decodedBlock.FindColumn(block.ColumnLogIndex, block.Int)
	if column == nil {
		return
	}
	previousIndex, epoch := int64(-1), int64(0)
	for row, logIndex := range column.Ints {
		if logIndex != previousIndex {
			previousIndex, epoch = logIndex, int64(input.CommitEpochs.FindEpoch(uint64(logIndex)))
		}
		column.Ints[row] = epoch
	}
	column.Name = block.ColumnCommitEpoch
	decodedBlock.SortColumns()
}

// ExtractSections returns a part without rows that has the Options.Sections of r.
func (r *Reader) ExtractSections(ctx context.Context) (File, error) {
	sections := map[string][]byte{}
	for _, info := range r.sections {
		if strings.HasPrefix(info.name, seriesIndexPrefix) {
			continue
		}
		value, err := r.ReadSection(ctx, info.name)
		if err != nil {
			return File{}, err
		}
		sections[info.name] = value
	}
	return Encode(nil, Options{Sections: sections})
}
