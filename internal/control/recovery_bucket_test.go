package control

import (
	"context"
	"slices"
	"testing"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

// fakeRecoveryBucket has a later backup once FenceNodes has been called backupFenceCount times.
type fakeRecoveryBucket struct {
	backupFenceCount int
	fenceArguments   []bool // The hasLaterBackup of each call of FenceNodes.
}

func (b *fakeRecoveryBucket) FindLaterBackup(context.Context, *catalog.State, []model.NodeID) (later *LaterBackup, _ error) {
	if len(b.fenceArguments) >= b.backupFenceCount {
		later = &LaterBackup{Rules: &catalog.LaterRules{}}
	}
	return later, nil
}

func (b *fakeRecoveryBucket) FenceNodes(_ context.Context, _ uint64, _ []model.NodeID, hasLaterBackup bool) error {
	b.fenceArguments = append(b.fenceArguments, hasLaterBackup)
	return nil
}

func TestRecoveryFindsABackupThatAppearsDuringItsFence(t *testing.T) {
	for name, testCase := range map[string]struct {
		backupFenceCount  int
		expectedArguments []bool
	}{
		"before the fence": {0, []bool{true}},
		"during the fence": {1, []bool{false, true}},
		"no later backup":  {9, []bool{false}},
	} {
		t.Run(name, func(t *testing.T) {
			bucket := &fakeRecoveryBucket{backupFenceCount: testCase.backupFenceCount}
			plan := &recoveryPlan{catalog: &groupRecovery{}, state: catalog.NewState()}
			findings, err := (&recoverer{bucket: bucket}).prepareBucket(t.Context(), plan, true)
			expectsBackup := slices.Contains(testCase.expectedArguments, true)
			if err != nil || findings.HasLaterBackup != expectsBackup || (plan.command.LaterRules != nil) != expectsBackup {
				t.Errorf("findings=%+v later_rules=%v error=%v, expected has_later_backup=%t",
					findings, plan.command.LaterRules, err, expectsBackup)
			}
			if !slices.Equal(bucket.fenceArguments, testCase.expectedArguments) {
				t.Errorf("fence_arguments=%v, expected %v", bucket.fenceArguments, testCase.expectedArguments)
			}
		})
	}
}
