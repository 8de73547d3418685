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
	// MinSaturatedLoad is the Load.Write from which a node is about to refuse batches.
	MinSaturatedLoad = 0.7
	// A node is overloaded once its Load.Write reaches both minOverload and overloadRatio times the median.
	minOverload, overloadRatio = 0.45, 1.6
	// A node has a backlog while minBacklogCount investigations wait for a slot, averaged over backlogAveragingTime.
	minBacklogCount, backlogAveragingTime = 2.5, 2 * time.Second
)

// Load is the recent number of held CPU slots for each processor. It counts wall time, so it also rises if the
// processors are slow, or shared with other processes or virtual machines. It is sent between nodes.
type Load struct {
	Write         float64 `cbor:"1,keyasint,omitempty"` // Of Ingest and Flush.
	Investigation float64 `cbor:"2,keyasint,omitempty"`
	// WaitingCount is the recent number of investigations that wait for a slot.
	WaitingCount float64 `cbor:"3,keyasint,omitempty"`
}

// HasBacklog reports whether investigations delay each other on the node.
func (l Load) HasBacklog() bool { return l.WaitingCount >= minBacklogCount }

// GetTotal returns the sum of the fields.
func (l Load) GetTotal() float64 { return l.Write + l.Investigation }

// IsHigh reports whether further work would mostly wait for a processor.
func (l Load) IsHigh() bool { return l.GetTotal() >= MinHighLoad }

// movingAverage is an exponential moving average.
type movingAverage struct {
	updatedAt time.Duration
	value     float64
}

// addSample applies sample to the time since the last one, and returns the average.
func (a *movingAverage) addSample(now, averagingTime time.Duration, sample float64) float64 {
	if now > a.updatedAt {
		a.value += (sample - a.value) * -math.Expm1(-(now-a.updatedAt).Seconds()/averagingTime.Seconds())
		a.updatedAt = now
	}
	return a.value
}

// loadAverage is the movingAverage of the slots of one class.
type loadAverage struct {
	movingAverage
	busyTime time.Duration
}

func (a *loadAverage) updateSlotCount(now, busyTime time.Duration) float64 {
	if now > a.updatedAt {
		a.addSample(now, loadAveragingTime, (busyTime-a.busyTime).Seconds()/(now-a.updatedAt).Seconds())
		a.busyTime = busyTime
	}
	return a.value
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
	waitingCount := float64(s.classes[Investigation].countWaitingRequests())
	return Load{
		Write: measureClass(Ingest) + measureClass(Flush), Investigation: measureClass(Investigation),
		WaitingCount: s.waitingInvestigations.addSample(s.getTime(), backlogAveragingTime, waitingCount),
	}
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
