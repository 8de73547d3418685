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
