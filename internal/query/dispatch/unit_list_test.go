package dispatch

import (
	"reflect"
	"slices"
	"testing"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/wire"
)

var testUnits = UnitList{
	{Part: 1 << 52, LastEpoch: 7, Times: model.TimeRange{Start: 1.8e18, End: 1.9e18}},
	{Log: model.LogRange{Shard: 95, After: 3, Through: 1 << 40}, Times: model.AllTime},
	{Part: 2, Blocks: []int{0, 300}, Archived: &catalog.Part{ID: 2, SizeBytes: 5}},
}

func TestTaskKeepsItsUnits(t *testing.T) {
	var actual Task
	err := wire.Unmarshal(wire.Marshal(&Task{Units: testUnits}), &actual)
	if err != nil || !reflect.DeepEqual(actual.Units, testUnits) {
		t.Errorf("units=%+v err=%v, expected %+v", actual.Units, err, testUnits)
	}
}

func BenchmarkTaskEncoding(b *testing.B) {
	work := Task{Units: slices.Repeat(testUnits[:2], 20)}
	for b.Loop() {
		if err := wire.Unmarshal(wire.Marshal(&work), new(Task)); err != nil {
			b.Fatal(err)
		}
	}
}
