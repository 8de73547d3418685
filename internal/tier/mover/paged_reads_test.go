package mover

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/objsim"
	"github.com/epochstore/epochstore/internal/part"
	"github.com/epochstore/epochstore/internal/tier"
)

func TestAdjacentBlocksOfADayShareTheirObjectRequests(t *testing.T) {
	c := newTestCluster(t, Options{}, nodeConfig{roles: hotAndWarm})
	c.nodes[0].stopMover()
	c.simulator.SetFaults(objsim.Faults{})
	source := blocktest.Build("a", model.Metrics, blocktest.Row{"name": "metric", "value": 0})
	source = source.Take(make([]uint32, 2<<20))
	values := source.FindColumn(block.ColumnValue, block.Int).Ints
	for row := range values {
		source.GetTimes()[row], values[row] = int64(row), rand.Int64N(1<<12)
	}
	file, err := part.Encode([]*block.Block{source}, part.Options{})
	requireSuccess(t, err)
	entry, err := c.nodes[0].store.PutPart(t.Context(), file, model.Cold)
	requireSuccess(t, err)
	entry.Level = catalog.DayLevel
	rangeReads := c.objects.Requests.WithLabelValues("get", "206")
	initialCount := testutil.ToFloat64(rangeReads)
	reader, err := c.nodes[0].store.OpenPart(t.Context(), &entry)
	requireSuccess(t, err)
	var actual []int64
	for index := range reader.ListBlocks() {
		decodedBlock, err := reader.ReadBlock(t.Context(), index, nil)
		requireSuccess(t, err)
		actual = append(actual, decodedBlock.FindColumn(block.ColumnValue, block.Int).Ints...)
	}
	if !slices.Equal(actual, values) {
		t.Errorf("value_count=%d differ from the %d expected", len(actual), len(values))
	}
	// A slow request is hedged.
	requestCount, pageCount := int(testutil.ToFloat64(rangeReads)-initialCount),
		int(entry.SizeBytes/tier.WholePartBytes)+1
	if pageCount < 3 || requestCount >= len(reader.ListBlocks())/2 {
		t.Errorf("request_count=%d for block_count=%d, expected about page_count=%d, and at least 3 pages",
			requestCount, len(reader.ListBlocks()), pageCount)
	}
}
