package query

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/part"
	"github.com/epochstore/epochstore/internal/query/scan"
)

// countRunRows returns the rows of each metric name. Only the metric "points" needs its points. Each result that has
// points is followed by paddingBytes zeros.
func countRunRows(t *testing.T, c *testCluster, snapshot catalog.Snapshot, paddingBytes int) map[string]int {
	selector := &RunSelector{
		GetDetail: func([]byte) part.Detail {
			return part.DetailSeries
		}, FilterRuns: func(context.Context, *block.RunTable) {},
		ListColumns: func(series []byte) ([]string, bool) {
			return nil, string(block.GetSeriesName(series)) == "points"
		},
		Reduce: func(table *block.RunTable, points *block.Block) (data []byte) {
			for _, run := range table.Runs {
				data = append(data,
					strings.Repeat(string(block.GetSeriesName(table.Series.Get(run.Series)))+" ", int(run.RowCount))...)
			}
			return append(data, make([]byte, min(points.RowCount, 1)*paddingBytes)...)
		},
	}
	for _, node := range c.nodes {
		node.engine.RegisterSelector("names", func([]byte) (Selector, error) { return Selector{Runs: selector}, nil })
	}
	counts := map[string]int{}
	err := c.nodes[0].engine.ScanReduced(newSerialContext(t), snapshot,
		ScanRequest{Signal: model.Metrics, Times: model.AllTime, Selector: "names"}, func(partial []byte) error {
			names, _, _ := bytes.Cut(partial, []byte{0})
			for name := range strings.FieldsSeq(string(names)) {
				counts[name]++
			}
			return nil
		})
	if err != nil {
		t.Fatal(err)
	}
	return counts
}

func TestRunScanReturnsEachRunOnceAcrossFullResponses(t *testing.T) {
	const serviceCount, pointCount = 3, 8192 // Each service fills a block.
	c := newTestCluster(t, rand.New(rand.NewPCG(1, 2)), Options{})
	var rows []blocktest.Row
	for number := range serviceCount * pointCount {
		for _, name := range []string{"keys", "points"} {
			rows = append(rows, blocktest.Row{"time": number, "service": fmt.Sprint(number % serviceCount),
				"name": name})
		}
	}
	c.appendBatch(0, blocktest.Build("tenant", model.Metrics, rows...))
	c.flush(0)
	expected := map[string]int{"keys": len(rows) / 2, "points": len(rows) / 2}
	if actual := countRunRows(t, c, c.seal(), scan.MaxResponseBytes); !maps.Equal(actual, expected) {
		t.Errorf("row_counts=%v, expected %v", actual, expected)
	}
}

func TestTenantsOfOnePartDoNotShareIndexResults(t *testing.T) {
	c, tenants := newTestCluster(t, rand.New(rand.NewPCG(1, 2)), Options{}), []string{"first", "second"}
	const batchCount = 20 // A flush takes a random number of them.
	for _, tenant := range slices.Repeat(tenants, batchCount) {
		c.appendBatch(0, blocktest.Build(tenant, model.Metrics, blocktest.Row{"time": 1, "name": tenant}))
	}
	c.flushAll()
	snapshot := c.seal()
	for _, snapshot.Tenant = range tenants {
		if actual := countRunRows(t, c, snapshot, 0); !maps.Equal(actual, map[string]int{snapshot.Tenant: batchCount}) {
			t.Errorf("tenant=%s has row_counts=%v, expected only the rows of its own metric", snapshot.Tenant, actual)
		}
	}
}
