package shard

import (
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/progress"
)

// newOriginRun returns one origin of each of services, which was delivered at the first tick.
func newOriginRun(recordTime int64, services ...string) progress.Run {
	builder := progress.NewBuilder()
	for _, service := range services {
		builder.Add(&progress.Origin{
			Service: []byte(service), Instance: []byte("pod"), Progress: progress.New(recordTime, recordTime, 1),
		})
	}
	return builder.Finish()
}

// The origins are in a log entry that is not flushed.
func TestSpillMarksTheServicesOfOpenOrigins(t *testing.T) {
	cluster := newTestCluster(t)
	cluster.elect(cluster.nodes[2], 0) // The last node has the RPC handlers, which the search for moved origins calls.
	leader, expected := cluster.leader.replica, []string{"ledger@forgotten", "tax@forgotten"}
	transfer := Transfer{testTenant, model.Logs, newOriginRun(1, "ledger", "tax")}
	if _, err := leader.commitCommand(t.Context(), &Command{Transfers: []Transfer{transfer}}); err != nil {
		t.Fatal(err)
	}
	cluster.applyCommand(catalog.Command{
		Seal: &catalog.SealCommand{WallTime: time.Now().UnixNano(), Elapsed: 2 * longIdleTime},
	})
	cluster.leader.followCatalog()
	leader.manager.clock.update(time.Now(), 2*longIdleTime)
	if err := leader.spill(t.Context()); err != nil {
		t.Fatal(err)
	}
	leader.mutex.Lock()
	defer leader.mutex.Unlock()
	var actual []string
	table := leader.base.Advance(leader.headers, leader.table.Index)
	for run := range table.Transferred[model.StreamKey{Tenant: testTenant, Signal: model.Logs}].RunsAfter(0) {
		for origin := range run.Origins() {
			actual = append(actual, string(origin.Service)+string(origin.Instance))
		}
	}
	if slices.Sort(actual); !slices.Equal(actual, expected) {
		t.Errorf("origins=%q, expected %q", actual, expected)
	}
}

func TestOriginWithAFutureTimeIsForgottenFromVersion040(t *testing.T) {
	const age = 2 * longIdleTime
	transfer := Transfer{testTenant, model.Logs, newOriginRun(int64(100*age), "ledger")}
	table := NewTable().Advance([]*Header{{Index: 1, Command: &Command{Transfers: []Transfer{transfer}}}}, 1)
	if command := planSpill(table, int64(age), progress.ToTick(time.Hour), 100); command != nil {
		t.Errorf("command=%+v an hour after the delivery, expected none", command)
	}
	if command := planSpill(table, int64(age), progress.ToTick(age), 100); command == nil ||
		len(command.Transfers) != 1 {
		t.Errorf("command=%+v, expected a spill with a marker", command)
	}
}
