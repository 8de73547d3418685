package catalog

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/redact"
)

func newRedactionCommand(tenant string, rules ...redact.Rule) Command {
	return Command{SetRedaction: &SetRedactionCommand{Tenant: tenant, Rules: rules, Key: redact.NewKey()}}
}

func TestMasksOutlastChangesCheckpointsAndRestores(t *testing.T) {
	f, rule := newFixture(t), redact.Rule{Pattern: "secret"}
	f.mustApply(newRedactionCommand("a", rule))
	expected := f.state.GetMasker("a").MaskIdentifier("secret")
	f.mustApply(newRedactionCommand("a"))
	if maskers, _ := f.state.GetMaskers("a"); maskers.Current != nil || maskers.Former.MaskIdentifier("secret") != expected {
		t.Errorf("after the removal, maskers=%+v, expected only a former one", maskers)
	}
	f.mustApply(newRedactionCommand("a", rule))
	f.mustApply(newRedactionCommand("b", rule))
	loaded, restored := NewState(), newFixture(t)
	if err := loaded.Restore(f.state.CreateCheckpoint().Encode()); err != nil {
		t.Fatal(err)
	}
	restored.mustApply(newRedactionCommand("b", redact.Rule{Luhn: true}))
	restored.state.importMetadata(&BackupMetadata{Redactions: f.state.Redactions})
	for index, state := range []*State{f.state, loaded, restored.state} {
		if actual := state.GetMasker("a").MaskIdentifier("secret"); actual != expected || actual == "secret" {
			t.Errorf("state=%d masks the value as %s, expected %s", index, actual, expected)
		}
	}
	if rules := restored.state.GetRedaction("b").Rules; !rules[0].Luhn {
		t.Errorf("rules=%+v, expected those that are newer than the backup", rules)
	}
}

func TestRedactionRulesAreLimited(t *testing.T) {
	newFixtureAtVersion(t, 1, model.Version040).expectError(newRedactionCommand("a", redact.Rule{Luhn: true}), model.CodeInvalidArgument)
	f, rules := newFixture(t), slices.Repeat([]redact.Rule{{Pattern: strings.Repeat("x", maxClusterRedactionBytes/7)}}, 2)
	for index := range 3 {
		f.mustApply(newRedactionCommand(fmt.Sprint(index), rules...))
	}
	f.expectError(newRedactionCommand("other", rules...), model.CodeTooLarge)
}
