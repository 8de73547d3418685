package admission

import (
	"context"
	"encoding/binary"
	"math"
	"time"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/wire"
)

const (
	// maxPeerLoadAge outlasts an election of the catalog's leader, which distributes the loads.
	maxPeerLoadAge = 5 * time.Second
	// encodedFractionUnit is the resolution of the fractional fields of an encoded Load.
	encodedFractionUnit = 0.01
)

type receivedLoads struct {
	loads      map[model.NodeID]Load
	receivedAt time.Time
}

// EncodeLoads returns about 13 bytes for each node, because every response to a heartbeat has all of them.
func EncodeLoads(loads map[model.NodeID]Load) (buffer []byte) {
	countUnits := func(value float64) uint64 { return uint64(math.Round(value / encodedFractionUnit)) }
	for id, load := range loads {
		buffer = wire.AppendFlags(binary.LittleEndian.AppendUint64(buffer, uint64(id)), load.WasBehind)
		buffer = wire.AppendUvarints(buffer, uint64(load.Cause), countUnits(load.Busy), countUnits(load.WaitingCount))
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

// ListReadLoads returns a number for each node by which reads choose among replicas: Load.Busy, and more if it is behind.
func (c *Controller) ListReadLoads() map[model.NodeID]float64 {
	const behindLoad = 0.35
	loads := map[model.NodeID]float64{}
	for id, load := range c.ListPeerLoads() {
		if loads[id] = load.Busy; load.IsBehind() {
			loads[id] += behindLoad
		}
	}
	return loads
}

// GetPeerLoad returns the element of ListPeerLoads for any node, or the zero value.
func (c *Controller) GetPeerLoad(id model.NodeID) Load { return c.ListPeerLoads()[id] }

// GetPeerLoad is Controller.GetPeerLoad with the Controller of ctx.
func GetPeerLoad(ctx context.Context, id model.NodeID) Load {
	return getScope(ctx).request.controller.GetPeerLoad(id)
}
