package query

import (
	"slices"
	"testing"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query/scan/scantest"
)

func TestAggregatesCountReplicasOnce(t *testing.T) {
	buildScrapes := func(replica, region string, value, startSeconds, endSeconds int) *block.Block {
		var rows []blocktest.Row
		for seconds := startSeconds; seconds < endSeconds; seconds += 15 {
			rows = append(rows, blocktest.Row{
				"time": seconds * 1e9, "name": "m", "value": value, "remote_write": region != "stop",
				"attr.__replica__": replica, "attr.region": region,
			})
		}
		return blocktest.Build("tenant", model.Metrics, rows...)
	}
	blocks := []*block.Block{
		buildScrapes("a", "steady", 1, 1, 600), buildScrapes("b", "steady", 2, 8, 600),
		buildScrapes("a", "gap", 1, 1, 150), buildScrapes("a", "gap", 1, 301, 600), buildScrapes("b", "gap", 2, 8, 600),
		buildScrapes("b", "only second", 2, 8, 600),
		buildScrapes("c", "stop", 1, 1, 300), buildScrapes("d", "stop", 2, 8, 600),
	}
	store := scantest.NewStore(nil)
	if err := store.AddPart(false, blocks...); err != nil {
		t.Fatal(err)
	}
	partEngine := NewEngine(Options{Transport: store, Catalog: store, Logs: store, Parts: store})
	for _, engine := range []*Engine{newMemoryEngine(blocks), partEngine} {
		for members, expected := range map[string][]float64{
			`"group_by":["attr.region"]`:                       {40, 40, 40, 40},
			`"filter":[{"field":"name","op":"=","value":"m"}]`: {160},
			`"filter":[{"field":"value","op":"=","value":2}]`:  {10 + 40 + 20},
			`"end":"1970-01-01T00:02:30Z"`:                     {40},
			`"group_by":["attr.__replica__"]`:                  {70, 120, 20, 40},
		} {
			result, err := executeJSON(t, engine, `{"signal":"metrics","aggregates":[{"op":"count"}],`+members+`}`)
			if err != nil {
				t.Fatal(err)
			}
			var counts []float64
			for _, row := range result.Rows {
				counts = append(counts, row.Values[0])
			}
			if !slices.Equal(counts, expected) {
				t.Errorf("%s: counts=%v, expected %v", members, counts, expected)
			}
		}
	}
}

func TestDistinctReplicasAreCounted(t *testing.T) {
	var rows []blocktest.Row
	for index := range 40 {
		rows = append(rows, blocktest.Row{
			"time": (1 + index/2*15) * 1e9, "name": "m", "value": 1, "attr.__replica__": index % 2,
		})
	}
	engine := newMemoryEngine([]*block.Block{blocktest.Build("tenant", model.Metrics, rows...)})
	result, err := executeJSON(t, engine,
		`{"signal":"metrics","aggregates":[{"op":"count_distinct","field":"attr.__replica__"}]}`)
	if err != nil || result.Rows[0].Values[0] != 2 {
		t.Errorf("result=%+v err=%v, expected 2 replicas", result, err)
	}
}

func TestReplicasCountOnceInAnyOrderOfResourceAttributes(t *testing.T) {
	var rows []blocktest.Row
	for index := range 40 {
		keys, replica := []string{"service.name", "team", "tier"}, index%2
		var resource []byte
		for position := range keys {
			resource = block.AppendKeyValue(resource, 1, keys[(position+replica)%len(keys)], block.NewString("db"))
		}
		if replica == 1 || index < 10 || index >= 20 { // The other server fills a gap of the preferred one.
			rows = append(rows, blocktest.Row{
				"origin": block.AppendOriginScope(block.AppendOriginResource(nil, "", resource, nil), nil, nil),
				"time":   (1 + index/2*15 + replica) * 1e9, "name": "m", "value": 1, "attr.__replica__": replica,
			})
		}
	}
	engine := newMemoryEngine([]*block.Block{blocktest.Build("tenant", model.Metrics, rows...)})
	result, err := executeJSON(t, engine, `{"signal":"metrics","aggregates":[{"op":"count"}]}`)
	if err != nil || result.Rows[0].Values[0] != 20 {
		t.Errorf("result=%+v err=%v, expected count=20", result, err)
	}
}
