package shard

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/knownbugtest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/progress"
	"github.com/epochstore/epochstore/internal/rpc"
)

const spillLeaseTime = 2 * longIdleTime

// buildCheckoutOrigins returns origins that have been idle for age at spillLeaseTime.
func buildCheckoutOrigins(now time.Time, age time.Duration, instances ...string) progress.Run {
	builder, recordTime := progress.NewBuilder(), now.Add(-age).UnixNano()
	for _, instance := range instances {
		builder.Add(&progress.Origin{
			Service: []byte("checkout"), Instance: []byte(instance),
			Progress: progress.New(recordTime, recordTime, progress.ToTick(spillLeaseTime-age)),
		})
	}
	return builder.Finish()
}

// newIdleOriginsFixture returns a leader whose transferred origins "a" and "b" are due for a spill.
func newIdleOriginsFixture(t *testing.T, now time.Time) *spreadFixture {
	f := newSpreadFixture(t)
	transfer := Transfer{testTenant, model.Logs, buildCheckoutOrigins(now, longIdleTime+time.Hour, "a", "b")}
	if _, err := f.leader.replica.commitCommand(t.Context(), &Command{Transfers: []Transfer{transfer}}); err != nil {
		t.Fatal(err)
	}
	f.applyCommand(catalog.Command{Seal: &catalog.SealCommand{WallTime: now.UnixNano(), Elapsed: spillLeaseTime}})
	f.leader.followCatalog()
	f.manager.clock.update(now, spillLeaseTime)
	return f
}

func (f *spreadFixture) listTransferredInstances() (instances []string) {
	leader := f.leader.replica
	table := leader.base.Advance(leader.headers, leader.table.Index)
	for run := range table.Transferred[model.StreamKey{Tenant: testTenant, Signal: model.Logs}].RunsAfter(0) {
		for origin := range run.Origins() {
			instances = append(instances, string(origin.Instance))
		}
	}
	slices.Sort(instances)
	return instances
}

func TestOriginThatIsNoLongerSpreadIsNotForgotten(t *testing.T) {
	marker, both := []string{progress.ForgottenInstance}, []string{"a", "b"}
	for _, testCase := range []struct {
		name                string
		stream              model.StreamKey
		age                 time.Duration
		instances, expected []string
	}{
		{"both have moved", testStream, 0, both, nil},
		{"only a has moved", testStream, 0, []string{"a"}, marker},
		{"only b has moved", testStream, 0, []string{"b"}, marker},
		{"the newer copies are spilled too", testStream, longIdleTime + time.Minute, both, marker},
		{"equal copies", testStream, longIdleTime + time.Hour, both, marker},
		{"another tenant", model.StreamKey{Tenant: "other", Signal: model.Logs}, 0, both, marker},
		{"another signal", model.StreamKey{Tenant: testTenant, Signal: model.Traces}, 0, both, marker},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			now := time.Now()
			f := newIdleOriginsFixture(t, now)
			rpc.Register(f.transport, newerOriginsMethod, f.manager.handleNewerOrigins)
			f.leader.replica.base.Streams[testCase.stream] = &Stream{
				Key: testCase.stream, Origins: newRunList(1, buildCheckoutOrigins(now, testCase.age, testCase.instances...)),
			}
			err := f.leader.replica.spill(t.Context())
			if actual := f.listTransferredInstances(); err != nil || !slices.Equal(actual, testCase.expected) {
				t.Errorf("instances=%q error=%v, expected %q", actual, err, testCase.expected)
			}
		})
	}
}

func TestUnreachableShardPostponesASpillUnlessTheTableIsNearItsLimit(t *testing.T) {
	for maxStreamCount, expected := range map[int][]string{1000: {"a", "b"}, 2: {progress.ForgottenInstance}} {
		f := newIdleOriginsFixture(t, time.Now())
		f.manager.options.MaxStreamsPerTenant = maxStreamCount
		rpc.Register(f.transport, newerOriginsMethod, func(context.Context, newerOriginsRequest) (originTimes, error) {
			return nil, model.Errorf(codeFenced, "an error that CallLeader does not retry")
		})
		err := f.leader.replica.spill(t.Context())
		if actual := f.listTransferredInstances(); !slices.Equal(actual, expected) {
			t.Errorf("max_stream_count=%d: instances=%q error=%v, expected %q", maxStreamCount, actual, err, expected)
		}
	}
}

func TestMovedOriginIsNotForgottenBesideAnUnreachableShard(t *testing.T) {
	now := time.Now()
	f := newIdleOriginsFixture(t, now)
	f.manager.options.MaxStreamsPerTenant = 2
	f.leader.replica.base.Streams[testStream] = &Stream{Key: testStream, Origins: newRunList(1, buildCheckoutOrigins(now, 0, "a", "b"))}
	rpc.Register(f.transport, newerOriginsMethod, func(context.Context, newerOriginsRequest) (originTimes, error) {
		return nil, model.Errorf(codeFenced, "an error that CallLeader does not retry")
	})
	if err := f.leader.replica.spill(t.Context()); err != nil {
		t.Fatal(err)
	}
	var violation error
	if instances := f.listTransferredInstances(); slices.Contains(instances, progress.ForgottenInstance) {
		violation = fmt.Errorf("instances=%q, although both origins have newer copies", instances)
	}
	knownbugtest.ExpectFailure(t, "moved_origin_is_reported_as_untracked", violation)
}
