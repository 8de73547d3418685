package query

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/model"
)

// A sum keeps the engine from collapsing the rows with equal values.
func TestCountsOfOneColumnEqualThoseBesideASum(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 200 {
		rows, absentShare := make([]blocktest.Row, 1+random.IntN(60)), pickOne(random, 0, 0.1, 0.9, 1)
		for index := range rows {
			rows[index] = blocktest.Row{"service": pickOne(random, "a", "b"), "host": pickOne(random, "h1", "h2"), "attr.kept": random.IntN(4)}
			if random.Float64() >= absentShare {
				rows[index]["attr.key"] = pickOne(random, "x", "y", "z")
			}
		}
		engines := []*Engine{NewMemoryEngine([]*block.Block{blocktest.Build("tenant", model.Logs, rows...)})}
		request := Request{
			Signal: model.Logs, End: math.MaxInt64, Limit: MaxLimit, Filter: pickOne(random, nil, []Filter{{"attr.kept", OpNotEqual, 0}}),
			GroupBy:    pickOne(random, nil, []string{"attr.key"}, []string{"service", "host"}),
			Aggregates: []Aggregate{{Op: OpCount}, pickOne(random, Aggregate{Op: OpCount, Field: "attr.key"}, Aggregate{Op: OpCount, Filter: []Filter{{"host", OpEqual, "h1"}}})},
		}
		actual := readAllPages(t, engines, random, memorySnapshot, request)
		request.Aggregates = append(request.Aggregates, Aggregate{Op: OpSum, Field: "attr.kept"})
		expected := readAllPages(t, engines, random, memorySnapshot, request)
		if !slices.EqualFunc(actual, expected, func(a, b Row) bool { return slices.Equal(a.Group, b.Group) && slices.Equal(a.Values, b.Values[:2]) }) {
			t.Fatalf("request=%+v: rows=%v, expected the counts of %v", request, actual, expected)
		}
	}
}
