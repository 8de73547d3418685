package catalog

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

func TestEpochHasBoundedRefusalsUntilSendersHaveRetried(t *testing.T) {
	f, seal := newFixtureAtVersion(t, testShardCount, model.Version030), SealCommand{Elapsed: time.Second}
	for index := range 10 * defaultMaxRefusalKeys {
		seal.Refusals = append(seal.Refusals, RefusalKey{Tenant: fmt.Sprint("tenant-", index), Signal: model.Logs})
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
		if len(epoch.Refusals) > defaultMaxRefusalKeys+1 {
			t.Fatalf("entry_count=%d, expected at most %d", len(epoch.Refusals), defaultMaxRefusalKeys+1)
		}
		f.seal(time.Second)
	}
}

func TestGapBetweenSealsIsAnOutageFromVersion040(t *testing.T) {
	for _, expected := range []bool{false, true} {
		f := newFixtureAtVersion(t, testShardCount, model.Version030)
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

func newRefusalSeal(tenantCount int) *SealCommand {
	seal := &SealCommand{Elapsed: time.Second, MaxRefusalKeys: MaxRefusalKeys}
	for index := range tenantCount {
		seal.Refusals = append(seal.Refusals, RefusalKey{Tenant: fmt.Sprint("tenant-", index), Signal: model.Logs})
	}
	return seal
}

func TestRefusalsCountForOtherTenantsOnlyAboveMaxRefusalKeys(t *testing.T) {
	for _, tenantCount := range []int{defaultMaxRefusalKeys + 1, MaxRefusalKeys, MaxRefusalKeys + 10} {
		f := newFixture(t)
		f.mustApply(Command{RaiseVersion: &RaiseVersionCommand{}})
		f.mustApply(Command{Seal: newRefusalSeal(tenantCount)})
		epoch := f.state.GetNewestEpoch()
		_, hasLast := epoch.FindRefusals(fmt.Sprint("tenant-", tenantCount-1), model.Logs)
		_, hasOther := epoch.FindRefusals("other", model.Logs)
		if !hasLast || hasOther != (tenantCount > MaxRefusalKeys) || len(epoch.Refusals) > MaxRefusalKeys+1 {
			t.Errorf("tenant_count=%d gives entry_count=%d, has_last=%t, has_other=%t",
				tenantCount, len(epoch.Refusals), hasLast, hasOther)
		}
	}
}

func TestOldEpochKeepsOnlyTheRefusalsOfItsPinningTenants(t *testing.T) {
	f := newFixture(t)
	f.mustApply(Command{RaiseVersion: &RaiseVersionCommand{}})
	f.mustApply(Command{Seal: newRefusalSeal(100)})
	original := f.state.GetNewestEpoch()
	f.mustApply(Command{Pin: &PinCommand{Tenant: "tenant-70", Lease: time.Hour, MaxPins: 1}})
	expected, _ := original.FindRefusals("tenant-70", model.Logs)
	for _, expectedCount := range []int{100, 100, 1, 1} {
		f.seal(RecentEpochLifetime / 2)
		epoch := f.state.GetEpoch(original.Number)
		actual, _ := epoch.FindRefusals("tenant-70", model.Logs)
		if len(epoch.Refusals) != expectedCount || actual != expected || len(original.Refusals) != 100 {
			t.Fatalf("entry_count=%d and period=%+v, expected %d and %+v", len(epoch.Refusals), actual, expectedCount, expected)
		}
	}
}

func TestPeriodOfRefusals(t *testing.T) {
	const second, now = time.Second, 1000 * time.Second
	key := RefusalKey{Tenant: "tenant", Signal: model.Logs}
	getPeriod := func(start, end time.Duration) Outage { return Outage{Start: start * second, End: end * second} }
	refusal, age := SealCommand{Refusals: []RefusalKey{key}}, SealCommand{RefusalAges: []RefusalAge{{key, second}}}
	getRetry := func(age time.Duration, maxKeyCount int) SealCommand {
		return SealCommand{Refusals: []RefusalKey{key}, MaxRefusalKeys: maxKeyCount, RefusalAges: []RefusalAge{{key, age}}}
	}
	for name, testCase := range map[string]struct {
		entries          []Refusals
		outage, expected Outage
		seal             SealCommand
	}{
		"an outage extends it":    {[]Refusals{{key, getPeriod(800, 900)}}, getPeriod(910, 990), getPeriod(800, 990), SealCommand{}},
		"it follows an outage":    {nil, getPeriod(910, 990), getPeriod(910, 1000), refusal},
		"the longest backoff":     {[]Refusals{{key, getPeriod(935, 955)}}, Outage{}, getPeriod(935, 1000), refusal},
		"too late for a retry":    {[]Refusals{{key, getPeriod(935, 954)}}, Outage{}, getPeriod(1000, 1000), refusal},
		"an age shortens it":      {[]Refusals{{key, getPeriod(800, 1000)}}, Outage{}, getPeriod(999, 1000), age},
		"only up to its end":      {[]Refusals{{key, getPeriod(800, 980)}}, Outage{}, getPeriod(980, 980), age},
		"not after an outage":     {[]Refusals{{key, getPeriod(800, 1000)}}, getPeriod(910, 990), getPeriod(800, 1000), age},
		"a late retry extends it": {nil, Outage{}, getPeriod(960, 1000), getRetry(40*second, MaxRefusalKeys)},
		"not with an unknown age": {nil, Outage{}, getPeriod(1000, 1000), getRetry(time.Hour, MaxRefusalKeys)},
		"not in a former seal":    {nil, Outage{}, getPeriod(1000, 1000), getRetry(40*second, 0)},
		"that of all tenants is longer": {
			[]Refusals{{key, getPeriod(900, 1000)}, {RefusalKey{Signal: model.Logs}, getPeriod(800, 1000)}},
			Outage{}, getPeriod(800, 1000), SealCommand{},
		},
	} {
		epoch := &Epoch{LeaseTime: now, Outage: testCase.outage}
		epoch.trackRefusals(&Epoch{LeaseTime: now, Refusals: testCase.entries}, &testCase.seal)
		epoch.applyRefusalAges(&testCase.seal)
		actual, _ := epoch.FindRefusals(key.Tenant, key.Signal)
		if actual.StartTime = 0; actual != testCase.expected {
			t.Errorf("%s: period=%+v, expected %+v", name, actual, testCase.expected)
		}
	}
}
