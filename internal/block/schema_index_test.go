package block_test

import (
	"fmt"
	"testing"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/model"
)

func TestSchemaIndexServesEarlierAndLaterSnapshots(t *testing.T) {
	builder := block.NewBuilder("tenant", model.Metrics)
	appendRows := func(rows ...blocktest.Row) *block.Block {
		builder.AppendBlock(blocktest.Build("tenant", model.Metrics, rows...))
		return builder.Snapshot()
	}
	earlier := appendRows(blocktest.Row{"name": "a", "attr.key": 1}, blocktest.Row{"name": "a", "attr.key": 2},
		blocktest.Row{"name": "a", "attr.key": ""})
	later := appendRows(blocktest.Row{"name": "a", "attr.key": 3},
		blocktest.Row{"name": "a", "attr.key": 1, "host": "other"}, blocktest.Row{"name": "b"})
	var index block.SchemaIndex
	for _, testCase := range []struct {
		snapshot *block.Block
		expected string
	}{
		{earlier, "[{0 [{0 2 0}]} {2 [{2 3 0}]}]"},
		{later, "[{0 [{0 2 0} {3 4 0} {4 5 1}]} {2 [{2 3 0}]} {4 [{5 6 0}]}]"},
		{earlier, "[{0 [{0 2 0} {3 4 0} {4 5 1}]} {2 [{2 3 0}]}]"},
	} {
		if actual := fmt.Sprint(index.ListSchemas(testCase.snapshot)); actual != testCase.expected {
			t.Errorf("with row_count=%d, schemas=%s, expected %s",
				testCase.snapshot.RowCount, actual, testCase.expected)
		}
	}
}
