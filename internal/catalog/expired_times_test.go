package catalog

import (
	"math"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

var testPeriods = SignalPeriods{model.Metrics: 396 * day, model.Traces: 7 * day, model.Logs: 30 * day}

func TestPolicyResolvesAndCombinesThePeriodsOfSignals(t *testing.T) {
	uniform := SignalPeriods{90 * day, 90 * day, 90 * day}
	policy := NewRetentionPolicy(map[string]SignalPeriods{"": testPeriods, "audit": uniform, "same": testPeriods}, day)
	other := RetentionPolicy{Default: 10 * day}
	for _, testCase := range []struct {
		name     string
		actual   SignalPeriods
		expected SignalPeriods
	}{
		{"unnamed tenant", policy.GetPeriods("other"), testPeriods},
		{"named tenant", policy.GetPeriods("audit"), uniform},
		{"reports", policy.GetPeriods("\x00reports/other"), SignalPeriods{396 * day, 396 * day, 396 * day}},
		{"union", policy.Union(other).GetPeriods("same"), SignalPeriods{396 * day, 10 * day, 30 * day}},
		{"union for a named tenant", other.Union(policy).GetPeriods("audit"), uniform},
		{"union with no limit", policy.Union(RetentionPolicy{}).GetPeriods(""), SignalPeriods{math.MaxInt64, math.MaxInt64, math.MaxInt64}},
		{"release 0.4.0", policy.RestrictToVersion(model.Version040).GetPeriods(""), SignalPeriods{396 * day, 396 * day, 396 * day}},
	} {
		if testCase.actual != testCase.expected {
			t.Errorf("%s: periods=%v, expected %v", testCase.name, testCase.actual, testCase.expected)
		}
	}
	if !policy.Union(policy).Equal(policy) {
		t.Errorf("union=%+v, expected %+v", policy.Union(policy), policy)
	}
	newFixtureAtVersion(t, 1, model.Version040).expectError(Command{SetRetention: &policy}, model.CodeInvalidArgument)
}

// importSignalPart adds a part that ends age ago.
func (f *fixture) importSignalPart(signal model.Signal, age time.Duration) *Part {
	part, end := f.reservePart(1, model.Cold), f.getTrueTime()-int64(age)
	part.Segments[0].Signal, part.Segments[0].Times = signal, model.TimeRange{Start: end - 1, End: end}
	f.mustApply(Command{Rewrite: &RewriteCommand{Inputs: []model.PartID{f.flushPart().ID}, Outputs: []Part{part}}})
	parts := f.state.ListParts((*Part).IsLive)
	return parts[len(parts)-1]
}

func TestSignalsExpireSeparatelyAndSnapshotsKeepTheirExpiredTimes(t *testing.T) {
	f := newFixture(t)
	f.mustApply(Command{SetRetention: &RetentionPolicy{Default: 396 * day}})
	spans, logs := f.importSignalPart(model.Traces, 10*day), f.importSignalPart(model.Logs, 10*day)
	var snapshots []Snapshot
	pinAfter := func(elapsedTime time.Duration) SignalTimes {
		f.seal(elapsedTime)
		snapshots = append(snapshots, f.pin(100*day))
		return snapshots[len(snapshots)-1].RetainedFrom
	}
	pinAfter(time.Second)
	f.mustApply(Command{SetRetention: new(NewRetentionPolicy(map[string]SignalPeriods{"": testPeriods}, day))})
	if times := pinAfter(time.Hour); times != (SignalTimes{}) || f.state.GetExpiry(f.getTrueTime()).Includes(spans) {
		t.Errorf("retained_from=%v within the grace period, expected no expiry", times)
	}
	if times := pinAfter(day); times != (SignalTimes{0, f.getTrueTime() - int64(7*day), f.getTrueTime() - int64(30*day)}) {
		t.Errorf("retained_from=%v, expected the shorter periods", times)
	}
	if expiry := f.state.GetExpiry(f.getTrueTime()); !expiry.Includes(spans) || expiry.Includes(logs) {
		t.Error("expected the expiry of only the spans")
	}
	f.mustApply(Command{Rewrite: &RewriteCommand{Inputs: []model.PartID{spans.ID}}})
	if times := f.state.GetExpiredTimes(testTenant); times != (SignalTimes{math.MinInt64, spans.Times.End, math.MinInt64}) ||
		!f.state.GetReacceptedTimes().IsEmpty() {
		t.Errorf("expired_times=%v, expected only the end of the spans, and no reaccepted times", times)
	}
	f.mustApply(Command{SetRetention: &RetentionPolicy{Default: 396 * day}})
	if times := pinAfter(time.Hour); times != (SignalTimes{model.Traces: spans.Times.End}) || f.state.GetReacceptedTimes().End != spans.Times.End {
		t.Errorf("retained_from=%v after a raise, expected the end of the removed spans, which are reaccepted", times)
	}
	f.mustApply(Command{Rewrite: &RewriteCommand{Inputs: []model.PartID{logs.ID}}})
	pinAfter(time.Hour)
	if err := f.state.Restore(f.state.CreateCheckpoint().Encode()); err != nil {
		t.Fatal(err)
	}
	for index, expected := range snapshots {
		if actual, err := f.state.GetSnapshot(testTenant, f.parseID(expected.ID)); err != nil || actual.RetainedFrom != expected.RetainedFrom {
			t.Errorf("snapshot %d has retained_from=%v and err=%v, expected %v", index, actual.RetainedFrom, err, expected.RetainedFrom)
		}
	}
}

func TestHistoryOfExpiryHasOnlyReadableEpochs(t *testing.T) {
	f := newFixture(t)
	for range 20 {
		f.mustApply(Command{Rewrite: &RewriteCommand{Inputs: []model.PartID{f.importSignalPart(model.Logs, day).ID}}})
		f.seal(2 * RecentEpochLifetime)
	}
	if history := f.state.SignalExpiries[testTenant].History; len(history) != 1 {
		t.Errorf("history=%v, expected one value", history)
	}
}

func TestRestoreKeepsTheExpiredTimesOfEachSignal(t *testing.T) {
	source, restored := newFixture(t), newFixture(t)
	logs := source.importSignalPart(model.Logs, 40*day)
	source.mustApply(Command{Rewrite: &RewriteCommand{Inputs: []model.PartID{logs.ID}}})
	source.state.Backups.Point = &RestorePoint{Time: testStartTime}
	earlier := restored.pin(day)
	restored.mustApply(Command{Import: &ImportCommand{SourceCluster: 2, Metadata: new(source.state.getBackupMetadata())}})
	restored.seal(time.Second)
	if times := restored.pin(day).RetainedFrom; times != (SignalTimes{model.Logs: logs.Times.End}) {
		t.Errorf("retained_from=%v, expected only the end of the removed logs", times)
	}
	if times := restored.state.getRetainedFrom(earlier.Epoch, testTenant); times != (SignalTimes{}) {
		t.Errorf("an earlier snapshot has retained_from=%v, expected none", times)
	}
}
