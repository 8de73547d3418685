package health

import (
	"slices"
	"testing"
)

func TestAwaitedRestoreAndMissingRestorePointAreProblems(t *testing.T) {
	for kind, failures := range map[string]StorageFailures{
		"awaiting_restore": {AwaitsRestore: true}, "no_restore_point": {LacksRestorePoint: true},
		"backup_failing": {RollbackKey: "key"},
	} {
		if _, _, kinds := assessStorageFailures(failures); !slices.Equal(kinds, []string{kind}) {
			t.Errorf("kinds=%v, expected only %s", kinds, kind)
		}
	}
}
