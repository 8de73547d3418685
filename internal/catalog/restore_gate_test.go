package catalog

import (
	"testing"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/redact"
)

func TestClusterThatAwaitsARestoreChangesNoTenantState(t *testing.T) {
	state := NewState()
	apply := func(command Command) *model.Error {
		return state.Apply(state.GetIndex()+1, EncodeCommand(command)).Error
	}
	_ = apply(Command{Initialize: &InitializeCommand{
		Cluster: Cluster{ID: 1}, ClusterVersion: model.Version060, AwaitsRestore: true,
	}})
	if err := state.Restore(state.CreateCheckpoint().Encode()); err != nil {
		t.Fatal(err)
	}
	for _, isAwaiting := range []bool{true, false} {
		for _, command := range []Command{
			{SetRedaction: &SetRedactionCommand{Tenant: "payments", Rules: []redact.Rule{{Luhn: true}}}},
			{SetRuleFile: &RuleFile{Tenant: "payments", Name: "alerts", Content: []byte{1}}},
			{Erasure: &ErasureCommand{Begin: &Erasure{ID: 1}}},
		} {
			if err := apply(command); (err != nil) != isAwaiting {
				t.Errorf("is_awaiting=%t: command=%+v has error=%v", isAwaiting, command, err)
			}
		}
		if err := state.CheckRestore(); (err != nil) != isAwaiting {
			t.Errorf("is_awaiting=%t: CheckRestore returned error=%v", isAwaiting, err)
		}
		_ = apply(Command{RestorePoint: &RestorePointCommand{AcceptsWrites: true}})
	}
}
