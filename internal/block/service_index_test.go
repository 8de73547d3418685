package block_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/model"
)

func TestServiceIndexFindsRowsOfOldAndNewSnapshots(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	builder := block.NewBuilder("tenant", model.Logs)
	var index block.ServiceIndex
	var snapshots []*block.Block
	var rowServices []string
	for range 40 {
		var rows []blocktest.Row
		for range 1 + random.IntN(3) {
			service := string(rune('a' + random.IntN(4)))
			for range []int{1, 7, 5000}[random.IntN(3)] {
				rows, rowServices = append(rows, blocktest.Row{"time": random.Int64N(1000), "service": service}),
					append(rowServices, service)
			}
		}
		builder.AppendBlock(blocktest.Build("tenant", model.Logs, rows...))
		snapshots = append(snapshots, builder.Snapshot())
		snapshot := snapshots[random.IntN(len(snapshots))]
		services := [][]string{nil, {"b"}, {"absent"}, {"a", "c"}}[random.IntN(4)]
		var expected, actual []uint32
		for row, service := range rowServices[:snapshot.RowCount] {
			if len(services) == 0 || slices.Contains(services, service) {
				expected = append(expected, uint32(row))
			}
		}
		for _, run := range index.ListRuns(snapshot, services) {
			for row := run.FirstRow; row < min(run.EndRow, uint32(snapshot.RowCount)); row++ {
				actual = append(actual, row)
				if !run.Times.Contains(snapshot.GetTimes()[row]) {
					t.Fatalf("run=%+v does not contain the time of row=%d", run, row)
				}
			}
		}
		if !slices.Equal(actual, expected) {
			t.Fatalf("services=%q: row_count=%d, expected %d", services, len(actual), len(expected))
		}
	}
}
