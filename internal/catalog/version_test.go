package catalog

import (
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/wire"
)

func TestUnknownCommandFailsWithoutEffect(t *testing.T) {
	type fields = map[string]any
	drain := fields{"Name": "node-1", "Draining": true}
	drainRole := fields{"Name": "node-1", "Draining": true, "Role": 1}
	for name, command := range map[string]any{
		"operation":    fields{"Version": FormatVersion, "SplitShard": fields{}},
		"no operation": fields{"Version": FormatVersion},
		"field":        fields{"Version": FormatVersion, "DrainNode": drainRole},
		"version":      fields{"Version": FormatVersion + 1, "DrainNode": drain},
		"type":         "text",
	} {
		f := newFixture(t)
		result := f.state.Apply(f.state.GetIndex()+1, wire.Marshal(command))
		if result.Error == nil || result.Error.Code != model.CodeInvalidArgument || f.state.GetNode(1).Draining {
			t.Errorf("%s: error=%v, expected a refusal without effect", name, result.Error)
		}
	}
}

func TestVersionRisesOnlyWhenEveryMemberRunsIt(t *testing.T) {
	f := newFixture(t)
	register := func(id model.NodeID, version model.ClusterVersion) {
		node := *f.state.GetNode(id)
		node.MaxVersion = version
		f.mustApply(Command{RegisterNode: &node})
	}
	raise, next := Command{RaiseVersion: &RaiseVersionCommand{}}, model.MaxClusterVersion+1
	for id := model.NodeID(1); id <= 3; id++ {
		register(id, next)
	}
	register(2, model.MaxClusterVersion)
	f.expectError(raise, model.CodeConflict)
	register(2, next)
	f.mustApply(Command{Seal: &SealCommand{Nodes: []NodeStatus{{ID: 3}}}})
	f.expectError(raise, model.CodeConflict)
	register(3, next)
	f.mustApply(raise)
	if actual := f.state.GetClusterVersion(); actual != next {
		t.Errorf("cluster_version=%d, expected %d", actual, next)
	}
}

func TestSnapshotWithOlderQueryRulesIsRefused(t *testing.T) {
	f := newFixture(t)
	snapshot := f.pin(time.Hour)
	snapshot.Epoch.ClusterVersion = model.MinClusterVersion - 1
	if _, err := f.state.GetSnapshot(testTenant, f.parseID(snapshot.ID)); !model.HasCode(err, model.CodeGone) {
		t.Errorf("error=%v, expected code=%s", err, model.CodeGone)
	}
}
