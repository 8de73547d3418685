package dispatch

import (
	"context"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc"
	"github.com/epochstore/epochstore/internal/wire"
)

// ProbeMethod takes the model.CopyID of an object, and succeeds if the node can read it.
const ProbeMethod = "query.probe_object.v1"

const (
	probeInterval = time.Second
	// probeLifetime is the timeout of a probe, and how long its success counts. It exceeds one node's wait for the
	// bucket but not that of two, so that a success from before an outage prolongs no read of a bucket that hangs.
	probeLifetime = 6 * time.Second
)

// probeNodes asks the nodes without a known outage, in the background, whether they can read an object of units. A
// read has time for few nodes that wait for the bucket, so it cannot find the others by trying each in turn.
func (d *Dispatcher) probeNodes(units []Unit) {
	for _, u := range units {
		entry := u.FindEntry(d.options.Catalog.State())
		if entry == nil {
			continue
		}
		if index := slices.IndexFunc(entry.Locations, IsCold); index >= 0 {
			d.probeLimiter.Do(func() {
				for _, node := range d.placement.listCandidates(nil) {
					if !node.hasOutage {
						go d.probeNode(node.Peer, entry.Locations[index].Copy)
					}
				}
			})
			return
		}
	}
}

// probeNode outlasts the read that has started it, because other reads use its result too.
func (d *Dispatcher) probeNode(node model.Peer, object model.CopyID) {
	ctx, cancel := context.WithTimeout(context.Background(), probeLifetime)
	defer cancel()
	if _, err := d.options.Transport.Call(ctx, node, rpc.Bulk, ProbeMethod, wire.Marshal(object)); err == nil {
		d.placement.reportAccess(node.ID)
	}
}
