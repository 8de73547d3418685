package catalog

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

const (
	testTenant     = "tenant"
	testShardCount = 2
	testStartTime  = int64(1_800_000_000 * time.Second)
)

type failureReporter interface {
	Fatalf(format string, arguments ...any)
}

// fixture is a catalog with three nodes and one sealed epoch.
type fixture struct {
	reporter failureReporter
	state    *State
}

func newFixture(reporter failureReporter) *fixture {
	return newFixtureWithShards(reporter, testShardCount)
}

func newFixtureWithShards(reporter failureReporter, shardCount int) *fixture {
	return newFixtureAtVersion(reporter, shardCount, model.MaxClusterVersion)
}

func newFixtureAtVersion(reporter failureReporter, shardCount int, version model.ClusterVersion) *fixture {
	f := &fixture{reporter: reporter, state: NewState()}
	f.mustApply(Command{Initialize: &InitializeCommand{
		Cluster: Cluster{ID: 1, Secret: []byte("secret"), ShardCount: shardCount}, WallTime: testStartTime,
		ClusterVersion: version,
	}})
	for id := model.NodeID(1); id <= 3; id++ {
		f.mustApply(Command{RegisterNode: newTestNode(id, fmt.Sprint("node-", uint64(id)))})
	}
	place := PlaceCommand{DesiredNodes: map[model.ShardID][]model.NodeID{}}
	for shard := range model.ShardID(shardCount) {
		place.DesiredNodes[shard] = []model.NodeID{1, 2, 3}
	}
	f.mustApply(Command{Place: &place})
	f.seal(0)
	return f
}

func newTestNode(id model.NodeID, name string) *Node {
	return &Node{Peer: model.Peer{ID: id, Address: name}, Name: name, MaxVersion: model.MaxClusterVersion}
}

func (f *fixture) apply(command Command) Result {
	return f.state.Apply(f.state.GetIndex()+1, EncodeCommand(command))
}

func (f *fixture) mustApply(command Command) Result {
	result := f.apply(command)
	if result.Error != nil {
		f.reporter.Fatalf("command %+v failed: %v", command, result.Error)
	}
	return result
}

func (f *fixture) expectError(command Command, expected model.Code) {
	if result := f.apply(command); result.Error == nil || result.Error.Code != expected {
		f.reporter.Fatalf("command %+v returned error=%v, expected code=%s", command, result.Error, expected)
	}
}

func (f *fixture) seal(elapsedTime time.Duration, reports ...ShardReport) {
	f.mustApply(Command{Seal: &SealCommand{
		WallTime: testStartTime + int64(f.state.GetLeaseTime()+elapsedTime), Elapsed: elapsedTime, Shards: reports,
	}})
}

func (f *fixture) pin(lease time.Duration) Snapshot {
	result := f.mustApply(Command{Pin: &PinCommand{Tenant: testTenant, Lease: lease, MaxPins: 1 << 20}})
	snapshot, err := f.state.GetSnapshot(testTenant, SnapshotReference{CatalogIndex: result.Index})
	if err != nil {
		f.reporter.Fatalf("GetSnapshot: %v", err)
	}
	return snapshot
}

func (f *fixture) parseID(id string) SnapshotReference {
	reference, err := f.state.ParseSnapshotID(testTenant, id)
	if err != nil {
		f.reporter.Fatalf("ParseSnapshotID: %v", err)
	}
	return reference
}

func (f *fixture) reservePart(rowCount int, tier model.Tier) Part {
	locations := []Location{{Tier: model.Cold}}
	if tier != model.Cold {
		locations = []Location{{Tier: tier, Node: 1}, {Tier: tier, Node: 2}}
	}
	return Part{
		SizeBytes: 100, Locations: f.mustApply(Command{Reserve: &ReserveCommand{Locations: locations}}).Locations,
		Segments: []model.Segment{
			{Tenant: testTenant, Times: model.TimeRange{End: 10}, FirstService: "b", LastService: "d",
				RowCount: int64(rowCount)},
		},
	}
}

func (f *fixture) flushPart() *Part {
	after := f.state.GetShard(0).FlushedIndex
	f.mustApply(Command{Flush: &FlushCommand{
		Log: model.LogRange{After: after, Through: after + 1}, Part: new(f.reservePart(1, model.Hot)),
	}})
	return f.state.FindCoveragePart(0, after)
}

func TestRetryReturnsTheFirstResult(t *testing.T) {
	f := newFixture(t)
	command := Command{RequestID: 7, Pin: &PinCommand{Tenant: testTenant, Lease: time.Hour, MaxPins: 1}}
	if first, second := f.mustApply(command), f.mustApply(command); first.Index != second.Index {
		t.Errorf("the retry has index=%d, expected %d", second.Index, first.Index)
	}
	command.RequestID = 8
	f.expectError(command, model.CodeRateLimited)
}

func TestSnapshotIDIsUnknownToOtherTenantsAndGoneAfterExpiry(t *testing.T) {
	f := newFixture(t)
	id := f.pin(time.Hour).ID
	for _, invalid := range [][2]string{
		{"other", id}, {testTenant, ""}, {testTenant, id[:len(id)-2]}, {testTenant, id + "00"},
		{testTenant, "01" + id[2:]},
	} {
		if _, err := f.state.ParseSnapshotID(invalid[0], invalid[1]); !model.HasCode(err, model.CodeNotFound) {
			t.Errorf("ParseSnapshotID(%q) returned error=%v, expected not_found", invalid, err)
		}
	}
	reference := f.parseID(" " + strings.ToUpper(id) + "\n")
	f.seal(30 * time.Minute) // This time elapsed before the pin.
	f.seal(time.Hour - time.Second)
	if _, err := f.state.GetSnapshot(testTenant, reference); err != nil {
		t.Fatalf("the lease ended early: %v", err)
	}
	f.seal(time.Second)
	if _, err := f.state.GetSnapshot(testTenant, reference); !model.HasCode(err, model.CodeGone) {
		t.Errorf("GetSnapshot returned error=%v after the lease, expected gone", err)
	}
}

func TestWallClockJumpDoesNotExpireLeasesOrData(t *testing.T) {
	f := newFixture(t)
	reference := f.parseID(f.pin(time.Hour).ID)
	for range 10 {
		f.mustApply(Command{
			Seal: &SealCommand{WallTime: testStartTime + int64(10_000*time.Hour), Elapsed: time.Second},
		})
	}
	if advance := time.Duration(f.state.GetRetentionTime() - testStartTime); advance != 10100*time.Millisecond {
		t.Errorf("the retention clock advanced by %s, expected 10.1s", advance)
	}
	if _, err := f.state.GetSnapshot(testTenant, reference); err != nil {
		t.Error(err)
	}
}

func TestInvalidOutputsAreRefused(t *testing.T) {
	f := newFixture(t)
	input := f.flushPart()
	rewrite := func(output Part) Command {
		return Command{Rewrite: &RewriteCommand{Inputs: []model.PartID{input.ID}, Outputs: []Part{output}}}
	}
	f.expectError(rewrite(f.reservePart(2, model.Hot)), model.CodeInvalidArgument)
	singleCopy := f.reservePart(1, model.Hot)
	singleCopy.Locations = singleCopy.Locations[:1]
	f.expectError(rewrite(singleCopy), model.CodeConflict)
	stalledPart := f.reservePart(1, model.Hot)
	for range collectionPeriod {
		f.seal(ReservationLifetime + time.Second)
	}
	f.expectError(rewrite(stalledPart), model.CodeConflict)
	f.expectError(Command{Relocate: &RelocateCommand{
		Part: input.ID, Remove: []model.CopyID{input.Locations[0].Copy, input.Locations[1].Copy},
	}}, model.CodeConflict)
}

func TestReplacementTakesOverTheNameAndDropsCopies(t *testing.T) {
	f := newFixtureAtVersion(t, testShardCount, model.Version030)
	part := f.flushPart()
	duplicateNode := newTestNode(9, "node-1")
	duplicateNode.Address = "elsewhere"
	f.expectError(Command{RegisterNode: duplicateNode}, model.CodeUnavailable)
	f.mustApply(Command{RegisterNode: newTestNode(4, "node-1")})
	locations := f.state.GetPart(part.ID).Locations
	if !slices.Equal(locations, part.Locations[1:]) || f.state.GetRetirementReason(1) != Replaced {
		t.Errorf("locations=%v, expected only the copy on node 2", locations)
	}
	f.expectError(Command{RegisterNode: newTestNode(1, "node-1")}, model.CodeGone)
	f.expectError(Command{RemoveNode: &RemoveNodeCommand{Name: "node-2"}}, model.CodeConflict)
	f.expectError(Command{RegisterNode: &Node{Peer: model.Peer{ID: 5}, Name: "old-release"}}, model.CodeInvalidArgument)
}

func TestSelectorMatches(t *testing.T) {
	part := newFixture(t).flushPart()
	testCases := []struct {
		name     string
		selector Selector
		expected bool
	}{
		{"last service", Selector{Tenant: testTenant, Times: model.AllTime, Services: []string{"a", "d"}}, true},
		{"services around the range",
			Selector{Tenant: testTenant, Times: model.AllTime, Services: []string{"a", "e"}}, false},
		{"other tenant", Selector{Tenant: "other", Times: model.AllTime}, false},
		{"other signal", Selector{Tenant: testTenant, Times: model.AllTime, Signals: []model.Signal{model.Logs}},
			false},
		{"adjacent time", Selector{Tenant: testTenant, Times: model.TimeRange{Start: 10, End: 20}}, false},
	}
	for _, testCase := range testCases {
		if actual := testCase.selector.Matches(part); actual != testCase.expected {
			t.Errorf("%s: Matches = %t, expected %t", testCase.name, actual, testCase.expected)
		}
	}
}
