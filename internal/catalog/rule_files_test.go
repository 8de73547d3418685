package catalog

import (
	"fmt"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/epochstore/epochstore/internal/model"
)

func TestRuleFilesAreLimited(t *testing.T) {
	f := newFixture(t)
	newCommand := func(tenant, name string, sizeBytes int) Command {
		return Command{SetRuleFile: &RuleFile{Tenant: tenant, Name: name, Content: make([]byte, sizeBytes)}}
	}
	const largeBytes = maxTenantRuleBytes - 100
	f.expectError(newCommand("0", "a", 0), model.CodeNotFound)
	f.mustApply(newCommand("0", "a", largeBytes))
	f.expectError(newCommand("0", "b", 100), model.CodeTooLarge)
	const tenantCount = maxClusterRuleBytes / maxTenantRuleBytes
	for index := range tenantCount { // The first replaces its file.
		f.mustApply(newCommand(fmt.Sprint(index), "a", largeBytes))
	}
	f.expectError(newCommand("other", "a", largeBytes), model.CodeTooLarge)
	f.mustApply(newCommand("0", "a", 0))
	f.mustApply(newCommand("other", "a", largeBytes))
	if actual := len(f.state.ListRuleFiles()); actual != tenantCount {
		t.Errorf("file_count=%d, expected %d", actual, tenantCount)
	}
	newFixtureAtVersion(t, 1, model.Version040).expectError(newCommand("0", "a", 1), model.CodeInvalidArgument)
}

func TestRestoreKeepsNewerRuleFiles(t *testing.T) {
	f := newFixture(t)
	newer, restored := RuleFile{Name: "b", Content: []byte("new")}, RuleFile{Name: "a", Content: []byte("old")}
	f.mustApply(Command{SetRuleFile: &newer})
	f.state.importMetadata(&BackupMetadata{RuleFiles: []RuleFile{restored, {Name: "b", Content: []byte("old")}}})
	if difference := cmp.Diff([]RuleFile{restored, newer}, f.state.ListRuleFiles()); difference != "" {
		t.Error(difference)
	}
}
