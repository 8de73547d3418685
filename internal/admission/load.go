package admission

import (
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

const (
	// loadAveragingTime spans the flushes of several shards.
	loadAveragingTime = 8 * time.Second
	// MinHighLoad is the Load.GetTotal of a node with little spare capacity. Replication, merges and the network take the
	// rest of its processors.
	MinHighLoad = 0.35
	// A node is overloaded once its Load.Write reaches both minOverload and overloadRatio times the median.
	minOverload, overloadRatio = 0.45, 1.6
)

// Load is the recent number of held CPU slots for each processor. It counts wall time, so it also rises if the
// processors are slow, or shared with other processes or virtual machines. It is sent between nodes.
type Load struct {
	Write         float64 `cbor:"1,keyasint,omitempty"` // Of Ingest and Flush.
	Investigation float64 `cbor:"2,keyasint,omitempty"`
}

// GetTotal returns the sum of the fields.
func (l Load) GetTotal() float64 { return l.Write + l.Investigation }

// IsHigh reports whether further work would mostly wait for a processor.
func (l Load) IsHigh() bool { return l.GetTotal() >= MinHighLoad }

// loadAverage is the exponential moving average of the slots of one class.
type loadAverage struct {
	updatedAt, busyTime time.Duration
	slotCount           float64
}

func (a *loadAverage) updateSlotCount(now, busyTime time.Duration) float64 {
	if elapsedSeconds := (now - a.updatedAt).Seconds(); elapsedSeconds > 0 {
		slotCount := (busyTime - a.busyTime).Seconds() / elapsedSeconds
		a.slotCount += (slotCount - a.slotCount) * -math.Expm1(-elapsedSeconds/loadAveragingTime.Seconds())
		a.updatedAt, a.busyTime = now, busyTime
	}
	return a.slotCount
}

// GetLoad returns the Load of the node of ctx.
func GetLoad(ctx context.Context) Load { return getScope(ctx).request.controller.GetLoad() }

// GetLoad returns the Load of the node.
func (c *Controller) GetLoad() Load {
	if c == nil {
		return Load{}
	}
	s := c.scheduler
	s.mutex.Lock()
	defer s.mutex.Unlock()
	measureClass := func(class Class) float64 {
		queue := &s.classes[class]
		return queue.load.updateSlotCount(s.getTime(), queue.busyTime) / float64(s.processorCount)
	}
	return Load{Write: measureClass(Ingest) + measureClass(Flush), Investigation: measureClass(Investigation)}
}

// ComputeOverloads returns each Load.Write of writeLoads as a multiple of the one from which a node should leave work to
// the others. Fewer than half of the nodes reach 1.
func ComputeOverloads(writeLoads map[model.NodeID]float64) map[model.NodeID]float64 {
	overloads, sortedLoads := map[model.NodeID]float64{}, slices.Sorted(maps.Values(writeLoads))
	for id, load := range writeLoads {
		overloads[id] = load / max(minOverload, overloadRatio*sortedLoads[len(sortedLoads)/2])
	}
	return overloads
}
