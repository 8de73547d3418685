package block

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// buildMixedPoints returns rows that have an Int value, a Float value, a count or none of them.
func buildMixedPoints(rowCount int) (source *Block, isPoint []bool) {
	columns := []Column{{Name: ColumnValue, Type: Int}, {Name: ColumnValue, Type: Float}, {Name: ColumnCount, Type: Int}}
	random := rand.New(rand.NewPCG(1, 1))
	for row := range rowCount {
		index := random.IntN(len(columns) + 1)
		if isPoint = append(isPoint, index < len(columns)); isPoint[row] {
			columns[index].Rows, columns[index].Ints = append(columns[index].Rows, uint32(row)), append(columns[index].Ints, 1)
		}
	}
	source = &Block{RowCount: rowCount, Columns: columns}
	source.SortColumns()
	return source, isPoint
}

func TestPointFinderAcceptsRowsInAnyOrder(t *testing.T) {
	const rowCount = 500
	source, expected := buildMixedPoints(rowCount)
	finder, shuffledRows := NewPointFinder(source), rand.New(rand.NewPCG(2, 2)).Perm(rowCount)
	for _, row := range slices.Concat(slices.Sorted(slices.Values(shuffledRows)), shuffledRows) {
		if actual := finder.IsPoint(row); actual != expected[row] {
			t.Fatalf("IsPoint(%d) = %t, expected %t", row, actual, expected[row])
		}
	}
}

func BenchmarkPointFinder(b *testing.B) {
	source, _ := buildMixedPoints(20_000)
	for b.Loop() {
		finder := NewPointFinder(source)
		for row := range source.RowCount {
			finder.IsPoint(row)
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*source.RowCount), "ns/row")
}
