package admission

import (
	"testing"

	"github.com/epochstore/epochstore/internal/model"
)

func TestClusterLoadNeedsHalfOfTheNodes(t *testing.T) {
	type outcome struct{ isOverloaded, isCongested, isStarved bool }
	backlog, behind := Load{WaitingCount: minBacklogCount}, Load{Cause: IngestDelay}
	for name, testCase := range map[string]struct {
		loads    map[model.NodeID]Load
		expected outcome
	}{
		"idle":           {map[model.NodeID]Load{1: {}, 2: {}, 3: {}}, outcome{}},
		"one slow node":  {map[model.NodeID]Load{1: backlog, 2: behind, 3: {}}, outcome{isOverloaded: true}},
		"two backlogs":   {map[model.NodeID]Load{1: backlog, 2: backlog, 3: {}}, outcome{isOverloaded: true, isCongested: true}},
		"two are behind": {map[model.NodeID]Load{1: behind, 2: behind, 3: {}}, outcome{isOverloaded: true, isStarved: true}},
		"no heartbeat":   {nil, outcome{isOverloaded: true, isStarved: true}},
	} {
		controller := NewController(Options{})
		controller.SetLoad(behind)
		controller.SetPeerLoads(EncodeLoads(testCase.loads))
		load := controller.GetClusterLoad()
		if actual := (outcome{load.IsOverloaded(), load.IsCongested(), load.IsStarved()}); actual != testCase.expected {
			t.Errorf("%s: outcome=%+v, expected %+v", name, actual, testCase.expected)
		}
	}
}
