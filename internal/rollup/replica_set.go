package rollup

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/cache"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/segment"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// replicaSet is the replicas of one node, which the components of its Store share.
type replicaSet struct {
	options   Options
	self      model.Peer
	metrics   metrics
	placement *placement
	directory *segment.Directory
	replicas  [PartitionCount]atomic.Pointer[replica]
	floors    atomic.Pointer[layerFloors] // Those of the disk limit.

	// attachCount rises before and after replicas become current with new gaps.
	attachCount    atomic.Uint64
	repairRequests chan struct{} // Has a buffer of one.

	dividedFlushes *cache.Cache[model.PartID, *catalog.Part] // See listLaterParts.
	slowHolders    sync.Map                                  // By model.NodeID, when another node last answered for it. See slowHolderMemory.
}

func (s *replicaSet) requestRepair() {
	s.attachCount.Add(1)
	wakeTask(s.repairRequests)
}

// isLagAbove reports whether a replica is more than maxLag behind the newest epoch.
func (s *replicaSet) isLagAbove(maxLag time.Duration) bool {
	newest := s.options.Catalog.State().GetNewestEpoch()
	return slices.ContainsFunc(s.listReplicas(), func(r *replica) bool { return r.getLag(newest) > maxLag })
}

func (s *replicaSet) getMemoryShare(percent int64) int64 {
	return s.options.MemoryBytes / 100 * percent
}

func (s *replicaSet) listReplicas() (replicas []*replica) {
	for partition := range s.replicas {
		if r := s.replicas[partition].Load(); r != nil {
			replicas = append(replicas, r)
		}
	}
	return replicas
}

func (s *replicaSet) listCurrentReplicas() []*replica {
	return slices.DeleteFunc(s.listReplicas(), func(r *replica) bool {
		_, isCurrent := r.getPosition()
		return !isCurrent
	})
}

// getNewestPosition returns the position of the newest epoch, or nil before the first.
func (s *replicaSet) getNewestPosition() *position {
	state := s.options.Catalog.State()
	epoch := state.GetNewestEpoch()
	if epoch == nil {
		return nil
	}
	return newPosition(epoch, state.CountImports()) // The count includes each import that epoch includes.
}

type segmentUsage struct{ memoryBytes, diskBytes int64 }

func (s *replicaSet) measureSegments() (usage segmentUsage) {
	for _, r := range s.listReplicas() {
		for _, storedSegment := range r.getNewestView().segments {
			if storedSegment.IsFile() {
				usage.diskBytes += storedSegment.SizeBytes
			} else {
				usage.memoryBytes += storedSegment.SizeBytes
			}
		}
	}
	return usage
}

// getFloors returns the floors below which no cell of tenant is kept.
func (s *replicaSet) getFloors(tenant string) layerFloors { return s.getReadFloors(tenant, allSignals) }

// getReadFloors returns the floors of the disk limit and of the retention of tenant. Retention removes whole parts, and
// a pinned epoch still has them, so no replica knows the rows before its floor. summary.Activity has separate fields
// for each signal, and so outlasts the omittedSignals.
func (s *replicaSet) getReadFloors(tenant string, omittedSignals signalSet) layerFloors {
	floors, state := *s.floors.Load(), s.options.Catalog.State()
	if isInternalTenant(tenant) {
		for layer := range floors {
			floors[layer] = summary.ValidTimes.End
		}
		return floors
	}
	expiredThrough, expiredTimes := state.GetExpiredThrough(tenant), state.GetExpiredTimes(tenant)
	for layer := range segment.Layer(segment.LayerCount) {
		table, floor := layer.GetTable(), expiredThrough
		for _, signal := range model.Signals {
			if table&summary.GetSignalTables(signal) != 0 && (table != summary.Activity || !omittedSignals.contains(signal)) {
				floor = max(floor, expiredTimes[signal])
			}
		}
		if table&summary.MetricTables != 0 {
			floor += summary.LookbackNanos
		}
		floors[layer] = max(floors[layer], floor)
	}
	return floors
}

// getRetainedFrom returns the time from which retention has changed no cell of tenant, apart from the lookback of metrics.
func (s *replicaSet) getRetainedFrom(tenant string) int64 {
	return s.options.Catalog.State().GetExpiredTimes(tenant).GetLatest()
}

func (s *replicaSet) dropDamagedFile(r *replica, damage *segment.DamageError) {
	s.options.Logger.Warn("a rollup file will be rebuilt", "partition", r.partition, "error", damage)
	r.dropSegment(damage.Segment)
}
