package catalog

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

func TestEpochHasBoundedRefusalsUntilSendersHaveRetried(t *testing.T) {
	f, seal := newFixture(t), SealCommand{Elapsed: time.Second}
	for index := range 10 * maxRefusedTenants {
		seal.Refusals = append(seal.Refusals, RefusalKey{fmt.Sprint("tenant-", index), model.Logs})
	}
	f.expectError(Command{Seal: &seal}, model.CodeInvalidArgument)
	f.mustApply(Command{RaiseVersion: &RaiseVersionCommand{}})
	f.mustApply(Command{Seal: &seal})
	for age := time.Duration(0); age <= OutageRecoveryTime+time.Second; age += time.Second {
		epoch := f.state.GetNewestEpoch()
		for _, key := range seal.Refusals {
			if _, exists := epoch.FindRefusals(key.Tenant, key.Signal); exists != (age <= OutageRecoveryTime) {
				t.Fatalf("age=%s: FindRefusals(%+v) has exists=%t", age, key, exists)
			}
		}
		if len(epoch.Refusals) > maxRefusedTenants+1 {
			t.Fatalf("entry_count=%d, expected at most %d", len(epoch.Refusals), maxRefusedTenants+1)
		}
		f.seal(time.Second)
	}
}

func TestGapBetweenSealsIsAnOutageFromVersion040(t *testing.T) {
	for _, expected := range []bool{false, true} {
		f := newFixture(t)
		if expected {
			f.mustApply(Command{RaiseVersion: &RaiseVersionCommand{}})
		}
		for _, elapsedTime := range []time.Duration{time.Second, time.Minute} {
			var reports []ShardReport
			for id := range model.ShardID(testShardCount) {
				reports = append(reports, ShardReport{Shard: id, ReportedAt: f.getTrueTime() + int64(elapsedTime)})
			}
			f.seal(elapsedTime, reports...)
		}
		if epoch := f.state.GetNewestEpoch(); epoch.IsRecovering() != expected {
			t.Errorf("cluster_version=%d has outage=%+v, expected one: %t", epoch.ClusterVersion, epoch.Outage, expected)
		}
	}
}
