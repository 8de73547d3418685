package admission

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

func TestOnlyAnOutlierHasFasterNodes(t *testing.T) {
	for _, testCase := range []struct {
		name        string
		delayMillis []time.Duration // By node ID. The first is this node's.
		expected    []model.NodeID
	}{
		{"healthy", []time.Duration{3, 0, 0, 0}, nil},
		{"one slow node", []time.Duration{50, 0, 1, 2, 9}, []model.NodeID{1, 2, 3}},
		{"all are slow", []time.Duration{20, 15, 18, 12}, nil},
		{"half are slow", []time.Duration{20, 20, 1, 1}, []model.NodeID{2, 3}},
		{"one node", []time.Duration{50}, nil},
	} {
		controller, loads := NewController(Options{ProcessorCount: 4}), map[model.NodeID]Load{}
		for index, millis := range testCase.delayMillis {
			var filter loadFilter
			sample := loadSample{elapsedTime: maxSampleInterval}
			sample.values[SchedulerDelay] = (millis * time.Millisecond).Seconds()
			for range time.Minute / sample.elapsedTime {
				loads[model.NodeID(index)] = filter.addSample(sample)
			}
		}
		controller.SetLoad(loads[0])
		controller.SetPeerLoads(EncodeLoads(loads))
		if actual := slices.Sorted(slices.Values(controller.ListFasterNodes())); !slices.Equal(actual, testCase.expected) {
			t.Errorf("%s: faster_nodes=%v, expected %v", testCase.name, actual, testCase.expected)
		}
	}
}

func TestReadLoadRisesWithAnOutlyingWakeupDelay(t *testing.T) {
	controller, loads := NewController(Options{ProcessorCount: 4}), map[model.NodeID]Load{}
	for index, millis := range []time.Duration{0, 1, 2, 3, 14, 55} {
		loads[model.NodeID(index)] = Load{WakeupDelay: millis * time.Millisecond}
	}
	controller.SetPeerLoads(EncodeLoads(loads))
	expected := map[model.NodeID]float64{0: 0, 1: 0, 2: 0, 3: 0, 4: 0.5, 5: 1}
	if actual := controller.ListReadLoads(); !maps.Equal(actual, expected) {
		t.Errorf("read_loads=%v, expected %v", actual, expected)
	}
}
