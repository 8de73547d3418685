package pack

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/epochstore/epochstore/internal/wire"
)

// drawIndexes returns ascending indexes below count, in runs and scattered.
func drawIndexes(t *rapid.T, count int) (indexes []uint32) {
	for index, isSelected := range drawRuns(t, rapid.Bool()) {
		if isSelected && index < count {
			indexes = append(indexes, uint32(index))
		}
	}
	return indexes
}

func TestGatherHybridReturnsTheSelectedValues(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		codeCount := rapid.SampledFrom([]int{1, 2, 4, 9, 256, 257, 1 << 17}).Draw(t, "code_count")
		values, width := drawRuns(t, rapid.Uint32Max(uint32(codeCount-1))), GetCodeWidth(codeCount)
		indexes := drawIndexes(t, len(values))
		var expected []uint32
		for _, index := range indexes {
			expected = append(expected, values[index])
		}
		reader, actual := wire.NewReader(AppendHybrid(nil, values, width)), make([]uint32, len(indexes))
		GatherHybrid(&reader, actual, indexes, width, codeCount)
		checkDecoded(t, "GatherHybrid", expected, actual, reader.Err())
	})
}

func TestLocatePresenceFindsTheSelectedRows(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rowCount := rapid.IntRange(1, 2000).Draw(t, "row_count")
		present, selectedRows := append([]uint32{}, drawIndexes(t, rowCount)...), drawIndexes(t, rowCount)
		var expectedIndexes, expectedPositions []uint32
		for position, row := range selectedRows {
			if valueIndex, exists := slices.BinarySearch(present, row); exists {
				expectedIndexes, expectedPositions = append(expectedIndexes,
					uint32(valueIndex)), append(expectedPositions, uint32(position))
			}
		}
		reader := wire.NewReader(AppendPresence(nil, present, rowCount))
		valueIndexes, positions := LocatePresence(&reader, len(present), selectedRows, nil, nil)
		checkDecoded(t, "LocatePresence", slices.Concat(expectedIndexes, expectedPositions),
			slices.Concat(valueIndexes, positions), reader.Err())
	})
}
