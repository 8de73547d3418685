package scan

import (
	"context"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/block"
)

// RowSubset selects the rows of a scan whose hash ends with BitCount bits of Value. The hash is of a row's content,
// because its position differs between a log entry and the part that can replace it during the scan.
type RowSubset struct{ BitCount, Value uint64 }

// Split returns the two halves of s.
func (s RowSubset) Split() [2]RowSubset {
	return [2]RowSubset{{s.BitCount + 1, s.Value}, {s.BitCount + 1, s.Value | 1<<s.BitCount}}
}

func (s RowSubset) excludes(hash uint64) bool { return hash&(1<<s.BitCount-1) != s.Value }

// filterRows returns those of rows that s selects by all columns of source.
func (s RowSubset) filterRows(source *block.Block, rows []uint32) []uint32 {
	var text []byte
	return slices.DeleteFunc(slices.Clone(rows), func(row uint32) bool {
		var hash uint64
		for index := range source.Columns {
			if valueIndex, exists := source.Columns[index].FindValueIndex(int(row)); exists {
				value := source.Columns[index].GetValue(valueIndex)
				text = binary.AppendVarint(append(text[:0], value.Bytes...), value.Int)
				hash = xxh3.HashSeed(text, hash)
			}
		}
		return s.excludes(hash)
	})
}

// restrictRuns returns a selector of the runs that s selects by their resource and, if they have only one, series.
func (s RowSubset) restrictRuns(selector *RunSelector) *RunSelector {
	restricted := *selector
	restricted.ReduceKeys = nil
	restricted.FilterRuns = func(ctx context.Context, table *block.RunTable) {
		table.Runs = slices.DeleteFunc(table.Runs, func(run block.SeriesRun) bool {
			hash := xxh3.Hash(table.Resources.Get(run.Resource))
			if selector.SelectsSeries {
				hash = xxh3.HashSeed(table.Series.Get(run.Series), hash)
			}
			return s.excludes(hash)
		})
		selector.FilterRuns(ctx, table)
	}
	return &restricted
}
