package node

import (
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc/rpctest"
)

func TestRecordsAreAdmittedByTheRetentionThatDeletesThem(t *testing.T) {
	n := &node{control: control.NewClient(control.Options{Transport: rpctest.NewTransport(t, 1)})}
	n.options.Config.Tiers = config.Tiers{Retention: 90 * model.Day}
	state := n.control.State()
	state.Apply(1, catalog.EncodeCommand(catalog.Command{
		Initialize: &catalog.InitializeCommand{Cluster: catalog.Cluster{ID: 1}},
	}))
	for _, period := range []time.Duration{30 * model.Day, 396 * model.Day} {
		state.Apply(state.GetIndex()+1, catalog.EncodeCommand(catalog.Command{
			SetRetention: &catalog.RetentionPolicy{Default: period},
		}))
		if actual := n.getTenant("payments").Retention; actual != period {
			t.Errorf("retention=%s, expected the catalog's %s", actual, period)
		}
	}
}

func TestRestoreDoesNotLiftTheRetentionOfNewRecords(t *testing.T) {
	const period = 30 * model.Day
	n := &node{control: control.NewClient(control.Options{Transport: rpctest.NewTransport(t, 1)})}
	state := n.control.State()
	for _, command := range []catalog.Command{
		{Initialize: &catalog.InitializeCommand{Cluster: catalog.Cluster{ID: 1}, ClusterVersion: model.Version040}},
		{SetRetention: &catalog.RetentionPolicy{Default: period, Grace: time.Hour}},
		{Import: &catalog.ImportCommand{SourceCluster: 2}},
	} {
		if result := state.Apply(state.GetIndex()+1, catalog.EncodeCommand(command)); result.Error != nil {
			t.Fatal(result.Error)
		}
	}
	if actual, kept := n.getTenant("payments").Retention, state.GetRetention().GetPeriod("payments"); actual != period ||
		kept <= period {
		t.Errorf("admitted_age=%s deleted_age=%s, expected %s and more", actual, kept, period)
	}
}
