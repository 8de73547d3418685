package query

import (
	"testing"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
)

func BenchmarkFilterPositions(b *testing.B) {
	source := blocktest.AddLogIndex(&block.Block{RowCount: 1 << 16}, 7)
	mask, rows := rowMask{cuts: packCuts([]uint64{7, 1})}, make([]uint32, source.RowCount)
	copy(rows, block.GetRowSequence(source.RowCount))
	for b.Loop() {
		mask.filterRows(source, rows)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(rows)), "ns/row")
}
