package shard

import (
	"context"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/progress"
	"github.com/epochstore/epochstore/internal/rpc"
)

func TestSpillKeepsAwaitedStreams(t *testing.T) {
	newKey := func(source, session string) model.StreamKey { return model.StreamKey{Source: source, Session: session} }
	headers := []*Header{
		{Stream: newKey("idle", "")},
		{Stream: newKey("slow-leader-clock", ""), Delivery: 100},
		{Stream: newKey("before-upgrade", ""), ReceiveTime: 100},
		{Stream: newKey("declaring", ""), IsDeclared: true},
		{Stream: newKey("retired", ""), IsDeclared: true},
		{Stream: newKey("restarted", "1"), IsDeclared: true},
		{Stream: newKey("restarted", "2"), IsDeclared: true},
		{Command: &Command{RetiredSource: "retired"}},
		{Command: &Command{RetiredSource: "declaring", Tenant: "other"}},
		{Command: &Command{Spills: []Spill{
			{
				BeforeTime: 100,
				BeforeTick: 100,
			},
			{Tenant: "other", BeforeTime: 200, BeforeTick: 200, IncludesDeclared: true},
		}}},
	}
	for position, header := range headers {
		header.Index = uint64(position + 1)
	}
	var names []string
	for key := range NewTable().Advance(headers, uint64(len(headers))).Streams {
		names = append(names, key.Source+key.Session)
	}
	slices.Sort(names)
	if actual, expected := strings.Join(
		names,
		" ",
	), "before-upgrade declaring restarted2 slow-leader-clock"; actual != expected {
		t.Errorf("the table has streams=%q, expected %q", actual, expected)
	}
}

func TestLargeFleetKeepsASilentStream(t *testing.T) {
	const age = 2 * time.Hour
	for _, silentCount := range []int{1, largeEntryCount + 1} {
		table := NewTable()
		for index := range 2 * largeEntryCount {
			stream := &Stream{Key: model.StreamKey{Tenant: testTenant, Source: strconv.Itoa(index)}}
			if index >= silentCount {
				stream.Delivery = progress.ToTick(age)
			}
			table.Streams[stream.Key] = stream
		}
		command := planSpill(table, int64(age), progress.ToTick(age), 100*largeEntryCount)
		if expected := silentCount > largeEntryCount; (command != nil) != expected {
			t.Errorf("silent_count=%d has command=%+v, expected a spill: %t", silentCount, command, expected)
		}
	}
}

func TestDeliveryClockContinuesWithoutTheCatalog(t *testing.T) {
	var clock deliveryClock
	start := time.Now()
	for _, step := range []struct{ elapsed, leaseTime, expected time.Duration }{
		{0, time.Hour, time.Hour},
		{time.Minute, time.Hour, time.Hour + time.Minute},
		{time.Hour, time.Hour, time.Hour + maxExtrapolation},
		{time.Hour, time.Hour + time.Second, time.Hour + time.Second},
	} {
		clock.update(start.Add(step.elapsed), step.leaseTime)
		if actual := clock.getTick().Sub(0); actual != step.expected {
			t.Errorf("step=%+v: the clock has time=%s", step, actual)
		}
	}
}

func TestTransferMovesOriginsAfterAnEpochHasTheCopy(t *testing.T) {
	cluster := newTestCluster(t)
	leader := cluster.leader.replica
	rpc.Register(cluster.transport, commandMethod, leader.manager.handleCommand)
	cut := cluster.mustSend(t, newTestBatch(Metadata{IsShared: true}, "a", 0)).Position.Index
	sealEpoch := func(index uint64) {
		cluster.applyCommand(
			catalog.Command{Seal: &catalog.SealCommand{Shards: []catalog.ShardReport{{AppliedIndex: index}}}},
		)
		cluster.leader.followCatalog()
	}
	countOrigins := func() (sharedCount, transferredCount int) {
		leader.mutex.Lock()
		defer leader.mutex.Unlock()
		table := leader.base.Advance(leader.headers, leader.table.Index)
		return len(formatOrigins(table.Streams[testStream].Origins)),
			len(formatOrigins(table.Transferred[model.StreamKey{Tenant: testTenant, Signal: model.Logs}]))
	}
	sealEpoch(cut)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	err := leader.transferOrigins(ctx, cut)
	if sharedCount, _ := countOrigins(); err == nil || sharedCount != 1 {
		t.Fatalf("before the seal, error=%v and shared_count=%d, expected a timeout and 1", err, sharedCount)
	}
	sealEpoch(cut + 2)
	err = leader.transferOrigins(t.Context(), cut)
	if sharedCount, transferredCount := countOrigins(); err != nil || sharedCount != 0 || transferredCount != 1 {
		t.Errorf(
			"error=%v shared_count=%d transferred_count=%d, expected nil, 0 and 1",
			err,
			sharedCount,
			transferredCount,
		)
	}
}

func TestRestartedLeaderDeliversAtTheCatalogsTime(t *testing.T) {
	cluster := newTestCluster(t)
	cluster.applyCommand(catalog.Command{Seal: &catalog.SealCommand{Elapsed: time.Hour}})
	cluster.mustSend(t, newTestBatch(Metadata{}, "a", 0))
	if actual := cluster.leader.replica.headers[0].Delivery.Sub(0); actual != time.Hour {
		t.Errorf("the batch has delivery=%s, expected %s", actual, time.Hour)
	}
}

func TestSpillMarksTheServicesOfForgottenOrigins(t *testing.T) {
	builder := progress.NewBuilder()
	for _, service := range []string{"silent", "closed", "stale"} {
		origin := progress.Origin{Service: []byte(service), Instance: []byte("pod"), Progress: progress.New(0, 0, 0)}
		origin.IsClosed, origin.IsStale = service == "closed", service == "stale"
		builder.Add(&origin)
	}
	table := NewTable().Advance([]*Header{
		{Index: 1, Stream: model.StreamKey{Source: "gateway"}, Origins: builder.Finish()},
		{
			Index: 2, Stream: model.StreamKey{Source: "agent"}, IsDeclared: true,
			Services: []string{"declaring"}, Times: model.TimeRange{End: 1},
		},
	}, 2)
	markers := []string{"declaring@forgotten", "silent@forgotten"}
	for _, step := range []struct {
		age      time.Duration
		expected []string
	}{{2 * longIdleTime, markers}, {4 * longIdleTime, markers}, {maxForgottenAge, nil}} {
		header := &Header{
			Index: table.Index + 1, Command: planSpill(table, int64(step.age), progress.ToTick(step.age), 4),
		}
		table = table.Advance([]*Header{header}, header.Index)
		var actual []string
		for run := range table.Transferred[model.StreamKey{}].RunsAfter(0) {
			for origin := range run.Origins() {
				actual = append(actual, string(origin.Service)+string(origin.Instance))
			}
		}
		slices.Sort(actual)
		if !slices.Equal(actual, step.expected) || len(table.Streams) > 0 {
			t.Errorf("age=%s has origins=%q stream_count=%d, expected %q and 0",
				step.age, actual, len(table.Streams), step.expected)
		}
	}
}

func TestSpillAwaitsEachSignalOfASource(t *testing.T) {
	var headers []*Header
	for index, signal := range model.Signals {
		headers = append(headers, &Header{
			Index: uint64(index + 1), Stream: model.StreamKey{Source: "agent", Session: signal.String(), Signal: signal},
			IsDeclared: true, Services: []string{"ledger"}, Times: model.TimeRange{End: 1},
		})
	}
	const age = 2 * longIdleTime
	table := NewTable().Advance(headers, model.SignalCount)
	if command := planSpill(table, int64(age), progress.ToTick(age), 100); command != nil {
		t.Errorf("command=%+v, expected no spill", command)
	}
}
