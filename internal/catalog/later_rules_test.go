package catalog

import (
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/redact"
)

func TestRecoveryTakesOnlyTheLaterRulesOfABackup(t *testing.T) {
	for _, isLater := range []bool{true, false} {
		f := newFixtureAtVersion(t, 1, model.Version060)
		f.mustApply(Command{SetRedaction: &SetRedactionCommand{Tenant: "a", Rules: []redact.Rule{{Pattern: "own"}}}})
		f.mustApply(Command{SetRuleFile: &RuleFile{Tenant: "a", Name: "own", Content: []byte("rules")}})
		metadata := BackupMetadata{
			Sharding: Sharding{EndTime: testStartTime - 1}, RuleFiles: []RuleFile{{Tenant: "a", Name: "backup"}},
			Redactions: map[string]*Redaction{"a": {Rules: []redact.Rule{{Pattern: "backup"}}, Revision: 1}},
		}
		expected := "own"
		if isLater {
			metadata.Sharding.EndTime, metadata.Redactions["a"].Revision = testStartTime+int64(time.Hour), 1000
			expected = "backup"
		}
		f.mustApply(Command{Recover: &RecoverCommand{
			Nodes: []model.NodeID{1, 2}, IsCatalogRecovered: true, LaterRules: f.state.FindLaterRules(&metadata),
		}})
		rules, files := f.state.GetRedaction("a").Rules, f.state.ListRuleFiles()
		if !slices.Equal(rules, []redact.Rule{{Pattern: expected}}) || len(files) != 1 || files[0].Name != expected {
			t.Errorf("is_later=%t: rules=%v and files=%v, expected name=%s", isLater, rules, files, expected)
		}
	}
}
