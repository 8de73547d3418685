package catalog

import (
	"testing"
	"time"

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
		Kind: Rewritten, Times: model.TimeRange{Start: end - 1, End: end},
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
