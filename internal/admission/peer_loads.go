package admission

import (
	"context"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/wire"
)

const (
	// maxPeerLoadAge outlasts an election of the catalog's leader, which distributes the loads.
	maxPeerLoadAge = 5 * time.Second
	// encodedFractionUnit is the resolution of the fractional fields of an encoded Load.
	encodedFractionUnit = 0.01
	encodedDelayUnit    = time.Millisecond
)

type receivedLoads struct {
	loads      map[model.NodeID]Load
	receivedAt time.Time
}

// EncodeLoads returns about 16 bytes for each node, because every response to a heartbeat has all of them.
func EncodeLoads(loads map[model.NodeID]Load) (buffer []byte) {
	countUnits := func(value float64) uint64 { return uint64(math.Round(value / encodedFractionUnit)) }
	for id, load := range loads {
		buffer = wire.AppendFlags(binary.LittleEndian.AppendUint64(buffer, uint64(id)), load.WasBehind)
		buffer = wire.AppendUvarints(buffer, uint64(load.Cause), countUnits(load.Busy), countUnits(load.WaitingCount),
			uint64(load.WakeupDelay/encodedDelayUnit), uint64(load.SenderLag/encodedDelayUnit))
	}
	return buffer
}

// SetPeerLoads replaces the results of GetPeerLoad by a result of EncodeLoads. It ignores a malformed one.
func (c *Controller) SetPeerLoads(encodedLoads []byte) {
	if c == nil {
		return
	}
	loads, reader := map[model.NodeID]Load{}, wire.NewReader(encodedLoads)
	for len(reader.Remaining()) > 0 {
		var load Load
		id := model.NodeID(reader.ReadUint64())
		reader.ReadFlags(&load.WasBehind)
		load.Cause = Cause(reader.ReadUvarint())
		load.Busy = float64(reader.ReadUvarint()) * encodedFractionUnit
		load.WaitingCount = float64(reader.ReadUvarint()) * encodedFractionUnit
		load.WakeupDelay = time.Duration(reader.ReadUvarint()) * encodedDelayUnit
		load.SenderLag = time.Duration(reader.ReadUvarint()) * encodedDelayUnit
		loads[id] = load
	}
	if reader.Err() == nil {
		c.loads.peers.Store(&receivedLoads{loads, time.Now()})
	}
}

// ListPeerLoads returns the Load in the last heartbeat of each node. The caller must not modify the result.
func (c *Controller) ListPeerLoads() map[model.NodeID]Load {
	if c == nil {
		return nil
	}
	if peers := c.loads.peers.Load(); peers != nil && time.Since(peers.receivedAt) < maxPeerLoadAge {
		return peers.loads
	}
	return nil
}

// ListReadLoads returns a number for each node by which reads choose among replicas: Load.Busy, and more if it is behind
// or its Load.WakeupDelay is an outlier.
func (c *Controller) ListReadLoads() map[model.NodeID]float64 {
	const behindLoad, delayPerLoad = 0.35, 20 * time.Millisecond
	peerLoads, loads := c.ListPeerLoads(), map[model.NodeID]float64{}
	_, outlierDelay := rankWakeupDelays(peerLoads)
	for id, load := range peerLoads {
		loads[id] = load.Busy + min(float64(max(load.WakeupDelay-outlierDelay, 0))/float64(delayPerLoad), 1)
		if load.IsBehind() {
			loads[id] += behindLoad
		}
	}
	return loads
}

// rankWakeupDelays returns the median Load.WakeupDelay of loads, and the delay from which a node is an outlier.
func rankWakeupDelays(loads map[model.NodeID]Load) (medianDelay, outlierDelay time.Duration) {
	// Healthy four-core machines have up to 3 ms at the full load. See journal/forwarding-from-slow-nodes.md.
	const minOutlierDelay, minDelayRatio = 4 * time.Millisecond, 2
	delays := make([]time.Duration, 0, len(loads))
	for _, load := range loads {
		delays = append(delays, load.WakeupDelay)
	}
	if slices.Sort(delays); len(delays) > 0 {
		medianDelay = delays[(len(delays)-1)/2]
	}
	return medianDelay, max(minOutlierDelay, minDelayRatio*medianDelay)
}

// ListFasterNodes returns the nodes that would finish a request of this node sooner, including the round trip to them.
// They are the faster half of the cluster, so that the forwarded requests overload none.
func (c *Controller) ListFasterNodes() (ids []model.NodeID) {
	loads := c.ListPeerLoads()
	medianDelay, outlierDelay := rankWakeupDelays(loads)
	if c.GetLoad().WakeupDelay < outlierDelay {
		return nil
	}
	for id, load := range loads {
		if load.WakeupDelay <= medianDelay && !load.HasBacklog() && !load.IsBehind() {
			ids = append(ids, id)
		}
	}
	return ids
}

// GetPeerLoad returns the element of ListPeerLoads for any node, or the zero value.
func (c *Controller) GetPeerLoad(id model.NodeID) Load { return c.ListPeerLoads()[id] }

// GetPeerLoad is Controller.GetPeerLoad with the Controller of ctx.
func GetPeerLoad(ctx context.Context, id model.NodeID) Load {
	return getScope(ctx).request.controller.GetPeerLoad(id)
}
