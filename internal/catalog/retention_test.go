package catalog

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/knownbugtest"
	"github.com/epochstore/epochstore/internal/model"
)

const day = 24 * time.Hour

func (f *fixture) getTrueTime() int64 { return testStartTime + int64(f.state.GetLeaseTime()) }

func (f *fixture) sealWithClockOffset(elapsedTime, offset time.Duration) {
	f.mustApply(Command{
		Seal: &SealCommand{WallTime: f.getTrueTime() + int64(elapsedTime+offset), Elapsed: elapsedTime},
	})
}

// isExpired reports whether a node whose clock is ahead by offset deletes a part of the given age.
func (f *fixture) isExpired(age, offset time.Duration) bool {
	end := f.getTrueTime() - int64(age)
	return f.state.GetExpiry(f.getTrueTime() + int64(offset)).Includes(&Part{
		Kind: Rewritten, Times: model.TimeRange{Start: end - 1, End: end}, CreatedAt: f.state.GetLeaseTime(),
		Segments: []model.Segment{{Tenant: testTenant}},
	})
}

func TestShortenedRetentionDeletesAfterItsGracePeriod(t *testing.T) {
	f := newFixture(t)
	long := RetentionPolicy{Default: 396 * day, Grace: 7 * day}
	short := RetentionPolicy{Default: 396 * day, Grace: 7 * day, Tenants: map[string]time.Duration{testTenant: day}}
	for _, step := range []struct {
		name      string
		policy    RetentionPolicy
		elapsed   time.Duration
		isExpired bool
	}{
		{"long", long, 8 * day, false},
		{"shortened, within the grace period", short, 6 * day, false},
		{"reverted", long, 8 * day, false},
		{"shortened again", short, 6 * day, false},
		{"after the grace period", short, day, true},
	} {
		f.mustApply(Command{SetRetention: &step.policy})
		f.seal(step.elapsed)
		if err := f.state.Restore(f.state.CreateCheckpoint().Encode()); err != nil {
			t.Fatal(err)
		}
		if actual := f.isExpired(30*day, 0); actual != step.isExpired || !f.isExpired(400*day, 0) {
			t.Errorf("%s: is_expired=%t at 30 days, expected %t, and true at 400 days",
				step.name, actual, step.isExpired)
		}
	}
}

func TestImportStartsAGracePeriodAndSkipsItsIDs(t *testing.T) {
	f := newFixture(t)
	f.mustApply(Command{SetRetention: &RetentionPolicy{Default: day, Grace: day}})
	f.seal(2 * day)
	const importedID = 1 << 55
	part := Part{ID: importedID, Kind: Rewritten, Locations: []Location{{Copy: importedID, Tier: model.Cold}}}
	f.mustApply(Command{Import: &ImportCommand{SourceCluster: 2, Parts: []Part{part}}})
	if f.isExpired(30*day, 0) {
		t.Error("a restored part expires without a grace period")
	}
	if flushedPart := f.flushPart(); flushedPart.ID <= importedID || flushedPart.Locations[0].Copy <= importedID {
		t.Errorf("the next part is %+v, expected IDs above %d", flushedPart, importedID)
	}
}

func TestWrongClocksExpireNoRetainedData(t *testing.T) {
	const offset = 500 * day
	type period struct{ duration, offset time.Duration }
	for _, testCase := range []struct {
		name          string
		initialOffset time.Duration
		periods       []period
	}{
		{"one fast clock at creation", offset, []period{{0, 0}, {day, offset}}},
		{"one slow clock at creation", -offset, []period{{0, 0}}},
		{"all clocks fast at creation", offset, []period{{0, offset}, {time.Second, 0},
			{2 * time.Hour, 0}, {day, offset}}},
		{"all clocks slow for a day", 0, []period{{0, 0}, {2 * day, 0}, {day, -offset}}},
	} {
		f := &fixture{reporter: t, state: NewState()}
		f.mustApply(Command{Initialize: &InitializeCommand{
			Cluster: Cluster{ID: 1, ShardCount: 1}, WallTime: testStartTime + int64(testCase.initialOffset),
		}})
		f.mustApply(Command{SetRetention: &RetentionPolicy{Default: 30 * day}})
		f.mustApply(Command{Place: &PlaceCommand{DesiredNodes: map[model.ShardID][]model.NodeID{0: nil}}})
		for index, current := range testCase.periods {
			f.sealWithClockOffset(current.duration, current.offset)
			if f.isExpired(29*day, current.offset) && index > 0 {
				t.Errorf("%s: a retained part expires in period=%d", testCase.name, index)
			}
		}
		f.seal(time.Second)
		if f.isExpired(29*day, 0) || !f.isExpired(32*day, 0) {
			t.Errorf("%s: with correct clocks, expected expiry at an age between 29 and 32 days", testCase.name)
		}
	}
}

func TestReportsFollowTheRetentionOfTheirTenant(t *testing.T) {
	policy := RetentionPolicy{Default: 30 * day, Tenants: map[string]time.Duration{"a": 90 * day, "b/c": day}}
	for tenant, expected := range map[string]time.Duration{
		"\x00investigations/a": 90 * day, "\x00investigations/b/c": day, "\x00investigations/d": 30 * day,
		"investigations/a": 30 * day,
	} {
		if actual := policy.GetPeriod(tenant); actual != expected {
			t.Errorf("GetPeriod(%q) = %s, expected %s", tenant, actual, expected)
		}
	}
}

func TestUpgradeExpiresReportsOnlyAfterAGracePeriod(t *testing.T) {
	f := newFixtureAtVersion(t, testShardCount, model.Version030)
	f.mustApply(Command{SetRetention: &RetentionPolicy{
		Default: 90 * day, Grace: 7 * day, Tenants: map[string]time.Duration{testTenant: day, "long": 200 * day},
	}})
	isReportExpired := func(kind PartKind, tenant string, age time.Duration) bool {
		times := model.TimeRange{Start: f.getTrueTime() - int64(age) - 1, End: f.getTrueTime() - int64(age)}
		return f.state.GetExpiry(f.getTrueTime()).Includes(&Part{
			Kind: kind, Times: times, Segments: []model.Segment{{Tenant: "\x00investigations/" + tenant, Times: times}},
		})
	}
	for _, step := range []struct {
		name                   string
		isFinalized, isExpired bool
		elapsed                time.Duration
	}{
		{"before finalize-upgrade", false, false, 30 * day},
		{"within the grace period", true, false, 6 * day},
		{"after the grace period", true, true, day},
	} {
		if step.isFinalized { // A repetition must not restart the grace period.
			f.mustApply(Command{RaiseVersion: &RaiseVersionCommand{}})
		}
		f.seal(step.elapsed)
		if err := f.state.Restore(f.state.CreateCheckpoint().Encode()); err != nil {
			t.Fatal(err)
		}
		for _, kind := range []PartKind{Flushed, Rewritten} {
			if actual := isReportExpired(kind, testTenant, 30*day); actual != step.isExpired {
				t.Errorf("%s: is_expired=%t for kind=%v at 30 days, expected %t",
					step.name, actual, kind, step.isExpired)
			}
			if !isReportExpired(kind, testTenant, 91*day) || isReportExpired(kind, "long", 199*day) {
				t.Errorf("%s: kind=%v must expire past both periods, and only then", step.name, kind)
			}
		}
		if !f.isExpired(2*day, 0) {
			t.Errorf("%s: the upgrade extends the retention of records", step.name)
		}
	}
}

func TestNewClusterExpiresReportsWithTheirTenant(t *testing.T) {
	f := newFixtureWithClockOffset(t, 0)
	f.state.Retention = Retention{Current: RetentionPolicy{
		Default: 90 * day, Grace: 7 * day, Tenants: map[string]time.Duration{testTenant: day},
	}}
	if period := f.state.GetRetention().GetPeriod("\x00investigations/" + testTenant); period != day {
		t.Errorf("period=%s, expected %s", period, day)
	}
}

func TestUnionRetainsWhatEitherPolicyDoes(t *testing.T) {
	left := RetentionPolicy{Default: 30 * day, Tenants: map[string]time.Duration{"a": day, "b": 90 * day, "c": day}}
	right := RetentionPolicy{Default: 10 * day, Tenants: map[string]time.Duration{"a": 2 * day, "d": day}, Grace: day}
	expected := RetentionPolicy{
		Default: 30 * day, Tenants: map[string]time.Duration{"a": 2 * day, "b": 90 * day, "c": 10 * day}, Grace: day,
	}
	if actual := left.Union(right); !actual.Equal(expected) || !right.Union(left).Equal(expected) {
		t.Errorf("union=%+v, expected %+v", actual, expected)
	}
}

func TestExpiryCopiesTheTenantsOncePerCommand(t *testing.T) {
	const tenantCount = 2000
	f := newFixture(t)
	var parts []Part
	var ids []model.PartID
	for id := model.PartID(1); id <= tenantCount; id++ {
		times := model.TimeRange{Start: 1, End: 2}
		ids, parts = append(ids, id), append(parts, Part{
			ID: id, Kind: Rewritten, Times: times, Segments: []model.Segment{{Tenant: fmt.Sprint(id), Times: times}},
			Locations: []Location{{Copy: model.CopyID(id), Tier: model.Cold}},
		})
	}
	f.mustApply(Command{Import: &ImportCommand{SourceCluster: 2, Parts: parts}})
	checkpoint := f.state.CreateCheckpoint()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	f.mustApply(Command{Rewrite: &RewriteCommand{Inputs: ids}})
	runtime.ReadMemStats(&after)
	// A copy for each part allocates about 100 KB per part.
	if bytesPerPart := (after.TotalAlloc - before.TotalAlloc) / tenantCount; bytesPerPart > 8<<10 {
		t.Errorf("the expiry allocated bytes_per_part=%d", bytesPerPart)
	}
	if through := f.state.GetExpiredThrough("1"); through != 2 || len(checkpoint.Scalars.ExpiredThrough) > 0 {
		t.Errorf("expired_through=%d, expected 2, and no change of an earlier checkpoint", through)
	}
}

// newFixtureWithClockOffset returns a cluster with a retention of 30 days, whose first 5 s had wrong clocks.
func newFixtureWithClockOffset(t *testing.T, offset time.Duration) *fixture {
	f := &fixture{reporter: t, state: NewState()}
	f.mustApply(Command{Initialize: &InitializeCommand{
		Cluster: Cluster{ID: 1, ShardCount: 1}, WallTime: testStartTime + int64(offset), ClusterVersion: model.Version040,
	}})
	f.mustApply(Command{SetRetention: &RetentionPolicy{Default: 30 * day}})
	f.mustApply(Command{Place: &PlaceCommand{DesiredNodes: map[model.ShardID][]model.NodeID{0: nil}}})
	f.sealWithClockOffset(0, offset)
	f.sealWithClockOffset(5*time.Second, offset)
	return f
}

func (f *fixture) importCurrentPart() *Part {
	times := model.TimeRange{Start: f.getTrueTime() - 1, End: f.getTrueTime()}
	f.mustApply(Command{Import: &ImportCommand{SourceCluster: 2, Parts: []Part{{
		ID: 1, Kind: Rewritten, Times: times, Segments: []model.Segment{{Tenant: testTenant, Times: times}},
		Locations: []Location{{Copy: 1, Tier: model.Cold}},
	}}}})
	return f.state.GetPart(1)
}

func TestClocksThatWereAheadAtTheCreationExpireNothingWhenTheyRecur(t *testing.T) {
	const offset = 500 * day
	f := newFixtureWithClockOffset(t, offset)
	f.importCurrentPart()
	f.seal(20 * time.Second)
	f.sealWithClockOffset(8*time.Second, offset)
	if f.isExpired(0, offset) {
		t.Error("a current part expires")
	}
}

func TestClocksThatWereBehindAtTheCreationDoNotStopRetention(t *testing.T) {
	f := newFixtureWithClockOffset(t, -400*day)
	f.seal(time.Second)
	part := f.importCurrentPart()
	f.seal(2 * time.Hour)
	if actual := f.state.GetRetentionTime(); actual != f.getTrueTime() {
		t.Errorf("the retention clock is behind by %s", time.Duration(f.getTrueTime()-actual))
	}
	f.state.RetentionTime -= int64(400 * day)
	f.state.ClusterVersion = model.Version030 // It has no forward step.
	for _, isExpected := range []bool{false, true} {
		f.seal(16 * day)
		if actual := f.state.GetExpiry(f.getTrueTime()).Includes(part); actual != isExpected {
			t.Errorf("is_expired=%t at age=%s", actual, f.state.GetLeaseTime())
		}
	}
}

func TestClocksThatAreAheadForDaysExpireNothingEarly(t *testing.T) {
	const offset = 500 * day
	f := newFixtureWithClockOffset(t, 0)
	part := f.importCurrentPart()
	for range 6 * 24 {
		f.sealWithClockOffset(time.Hour, offset)
	}
	if f.isExpired(30*day-time.Hour, offset) || f.state.GetExpiry(f.getTrueTime()+int64(offset)).Includes(part) {
		t.Errorf("a retained part expires; the retention clock is ahead by %s",
			time.Duration(f.state.GetRetentionTime()-f.getTrueTime()))
	}
}

func TestClusterWithoutRecordsAdoptsTheCorrectedClocks(t *testing.T) {
	f := newFixtureWithClockOffset(t, 500*day)
	for _, isExpected := range []bool{false, true} {
		f.seal(3 * time.Second)
		if isAdopted := f.state.GetRetentionTime() == f.getTrueTime(); isAdopted != isExpected {
			t.Errorf("is_adopted=%t at age=%s, after 5 s with other clocks", isAdopted, f.state.GetLeaseTime())
		}
	}
}

func TestRetentionClockFollowsAnEarlyCorrectionAtOnce(t *testing.T) {
	f := newFixtureWithClockOffset(t, -400*day)
	f.seal(time.Minute)
	var violation error
	if delay := time.Duration(f.getTrueTime() - f.state.GetRetentionTime()); delay > clockTolerance {
		violation = fmt.Errorf("ingest accepts records that are past retention by up to %s", delay)
	}
	knownbugtest.ExpectFailure(t, "slow_clocks_at_creation_admit_old_records", violation)
}

func TestEarlyClockJumpIsReportedUntilTheRetentionClockFollows(t *testing.T) {
	f := newFixtureWithClockOffset(t, -400*day)
	f.seal(time.Minute)
	if jump := f.state.GetEarlyClockJump(); jump.Round(day) != 400*day {
		t.Errorf("jump=%s, expected 400 days", jump)
	}
	f.seal(2 * time.Hour)
	if jump := f.state.GetEarlyClockJump(); jump != 0 {
		t.Errorf("jump=%s after the retention clock has followed, expected 0", jump)
	}
}

func TestFlushedPartsThatExpireBeforeASealKeepEarlierEpochsReadable(t *testing.T) {
	f := newFixture(t)
	f.seal(time.Second, ShardReport{AppliedIndex: 5})
	snapshot := f.pin(time.Hour)
	var ids []model.PartID
	for _, log := range []model.LogRange{{Through: 10}, {After: 10, Through: 20}} {
		f.mustApply(Command{Flush: &FlushCommand{Log: log, Part: new(f.reservePart(10, model.Hot))}})
		ids = append(ids, f.state.FindCoveragePart(0, log.After).ID)
	}
	f.mustApply(Command{Rewrite: &RewriteCommand{Inputs: ids}})
	selector := Selector{Tenant: testTenant, Times: model.AllTime}
	for range 2 * collectionPeriod {
		plan, err := f.state.BuildPlan(snapshot.Epoch, selector)
		if err != nil || len(plan.Parts) != 1 || plan.Parts[0].ID != ids[0] || !plan.Parts[0].IsPartial ||
			f.state.FindHistoryPart(0, 5) == nil {
			t.Fatalf("plan=%+v, error=%v, expected the rows and history of part=%d up to the cut", plan, err, ids[0])
		}
		f.seal(time.Minute, ShardReport{AppliedIndex: 15}) // The report predates the second flush.
		plan, err = f.state.BuildPlan(f.state.GetNewestEpoch(), selector)
		if err != nil || len(plan.Parts)+len(plan.LogRanges) > 0 {
			t.Fatalf("the newest epoch has plan=%+v, error=%v, expected no rows", plan, err)
		}
	}
	if f.state.GetPart(ids[1]) != nil {
		t.Errorf("part=%d is retained, but no epoch reads it", ids[1])
	}
}
