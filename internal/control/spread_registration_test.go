package control

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

// spreadFixture is the leader of a shard whose last heartbeat, with applied index 5, has just been answered.
type spreadFixture struct {
	*reporter
	t *testing.T
}

func newSpreadFixture(t *testing.T, registeredTenants ...string) spreadFixture {
	f := spreadFixture{&reporter{catalogAccess: newCatalogAccess(Options{})}, t}
	f.apply(catalog.Command{Initialize: &catalog.InitializeCommand{Cluster: catalog.Cluster{ID: 1, ShardCount: 1}}})
	f.apply(catalog.Command{RegisterNode: &catalog.Node{Peer: model.Peer{ID: 1}, Name: "a", MaxVersion: model.MaxClusterVersion}})
	f.apply(catalog.Command{Place: &catalog.PlaceCommand{DesiredNodes: map[model.ShardID][]model.NodeID{0: {1}}}})
	f.apply(catalog.Command{Seal: &catalog.SealCommand{}})
	f.apply(catalog.Command{Seal: &catalog.SealCommand{SpreadTenants: registeredTenants}})
	for range 2 {
		f.exchangeHeartbeat(f.state.GetIndex(), nil)
	}
	return f
}

func (f spreadFixture) apply(command catalog.Command) {
	if result := f.state.Apply(f.state.GetIndex()+1, catalog.EncodeCommand(command)); result.Error != nil {
		f.t.Error(result.Error)
	}
	f.changed.notify()
}

func (f spreadFixture) exchangeHeartbeat(leaderIndex uint64, err error) {
	message := heartbeat{CatalogIndex: f.state.GetIndex()}
	f.fence.prepareHeartbeat(&message, func() []ShardReport { return []ShardReport{{AppliedIndex: 5}} })
	f.fence.finishHeartbeat(&message, leaseGrant{Index: leaderIndex}, err)
}

func (f spreadFixture) requireOutcome(name, tenant string, leadership Leadership, expectsAcknowledgement bool) {
	for step, err := range []error{
		f.CheckSpread(tenant, 0, leadership),
		f.WaitForReport(f.t.Context(), tenant, true, model.LogPosition{Index: 6}, leadership),
	} {
		if (err == nil) != expectsAcknowledgement || err != nil && !model.HasCode(err, model.CodeUnavailable) {
			f.t.Errorf("%s, step=%d: error=%v, expected acknowledged=%t", name, step, err, expectsAcknowledgement)
		}
	}
}

func TestCutOffLeaderAcknowledgesSpreadBatchesOnlyOfHeldTenants(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSpreadFixture(t, "active")
		f.exchangeHeartbeat(0, context.DeadlineExceeded)
		f.requireOutcome("registered", "active", Leadership{}, true)
		f.requireOutcome("elected at the start of the outage", "active", Leadership{StartedAt: time.Now()}, true)
		f.requireOutcome("first spread batch", "quiet", Leadership{}, false)
		time.Sleep(time.Hour)
		f.requireOutcome("an hour later", "active", Leadership{}, true)
		// Its predecessor can have reported until the registration ended.
		f.requireOutcome("elected an hour later", "active", Leadership{StartedAt: time.Now()}, false)
	})
}

func TestOutdatedRegistrationDoesNotHoldATenant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSpreadFixture(t, "active")
		for range 5 { // The heartbeats are answered, but the entries do not arrive.
			time.Sleep(time.Minute)
			f.exchangeHeartbeat(f.state.GetIndex()+1, nil)
		}
		f.exchangeHeartbeat(0, context.DeadlineExceeded)
		f.requireOutcome("outdated state", "active", Leadership{}, false)
	})
}

func TestReportedFirstSpreadBatchWaitsForItsSeal(t *testing.T) {
	for _, isSealed := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			f := newSpreadFixture(t)
			if isSealed {
				time.AfterFunc(sealInterval, func() {
					f.apply(catalog.Command{Seal: &catalog.SealCommand{Shards: []ShardReport{{AppliedIndex: 5}}}})
				})
			}
			err := f.WaitForReport(t.Context(), "quiet", true, model.LogPosition{Index: 5}, Leadership{})
			if (err == nil) != isSealed {
				t.Errorf("is_sealed=%t: error=%v", isSealed, err)
			}
		})
	}
}
