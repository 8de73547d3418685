package catalog

import (
	"maps"
	"slices"

	"github.com/epochstore/epochstore/internal/model"
)

// TierUsage counts one copy of each part.
type TierUsage struct {
	Bytes int64 `json:"bytes"`
	Files int   `json:"files"`
}

// Statistics summarizes the manifest.
type Statistics struct {
	Tiers           [model.TierCount]TierUsage // The live parts with rows.
	BatchIndexes    TierUsage
	Objects         TierUsage // The live parts of any kind and tier that have an object.
	AwaitingUpload  TierUsage // See Part.AwaitsUpload.
	PinnedOnlyBytes int64     // Stream histories and expired parts that a pinned epoch needs.
	SupersededBytes int64     // All superseded parts that are not yet garbage.
	PinCount        int
	UnderReplicated int // Groups and parts with too few replicas or copies on healthy nodes.
}

// ComputeStatistics is ComputeObservedStatistics without observations.
func (s *State) ComputeStatistics() Statistics { return s.ComputeObservedStatistics(Observations{}) }

// ComputeObservedStatistics scans a copy of the manifest.
func (s *State) ComputeObservedStatistics(observations Observations) Statistics {
	s.mutex.Lock()
	var statistics Statistics
	pins, pinnedEpochs := clonePins(s.pins), s.listPinnedEpochs()
	parts, nodes, shards := s.parts.byID.Copy(), maps.Clone(s.nodes), slices.Clone(s.shards)
	check := s.newCopyCheck(observations, s.getQuorumSize())
	s.mutex.Unlock()
	for _, pinsOfTenant := range pins {
		statistics.PinCount += pinsOfTenant.Count
	}
	isHealthy := func(id model.NodeID) bool { return observations.IsHealthy(nodes[id]) }
	for _, part := range parts.Scan {
		if check.lacksCopy(part, isHealthy) {
			statistics.UnderReplicated++
		}
		if part.AwaitsUpload() {
			statistics.AwaitingUpload.add(part)
		} else if part.IsLive() && part.HasObject() {
			statistics.Objects.add(part)
		}
		switch {
		case part.Kind == BatchIndex:
			statistics.BatchIndexes.add(part)
		case part.IsLive():
			statistics.Tiers[part.GetTier()].add(part)
		default:
			statistics.SupersededBytes += part.SizeBytes
			if isNeededByPins(pins, pinnedEpochs, part) {
				statistics.PinnedOnlyBytes += part.SizeBytes
			}
		}
	}
	for _, shard := range shards {
		if observations.CountShardVoters(shard, nodes) < observations.GetShardVoterCount(shard) {
			statistics.UnderReplicated++
		}
	}
	if len(observations.CatalogVoters) > 0 &&
		observations.CountCatalogVoters(nodes) < observations.GetCatalogVoterCount() {
		statistics.UnderReplicated++
	}
	return statistics
}

func (u *TierUsage) add(part *Part) {
	u.Bytes += part.SizeBytes + part.Listed.Bytes
	u.Files += 1 + part.Listed.Files
}

// copyCheck finds the parts with too few copies. It must see them in the order of their IDs.
type copyCheck struct {
	observations Observations
	quorumSize   int
	// hasUploads means that flushes get quorumSize files.
	hasUploads bool
	// Of the merged parts, only those after the first with both an object and a file need quorumSize files. That excludes
	// the parts of earlier releases, which are uploaded from the newest.
	isWriteThrough bool
}

func (c *contents) newCopyCheck(observations Observations, quorumSize int) copyCheck {
	hasUploads := observations.HasBucket && c.ClusterVersion >= model.Version050
	return copyCheck{observations: observations, quorumSize: quorumSize, hasUploads: hasUploads}
}

func (c *copyCheck) lacksCopy(part *Part, isCounted func(model.NodeID) bool) bool {
	c.isWriteThrough = c.isWriteThrough || part.HasObject() && len(part.Locations) > 1
	isOfFlush := part.Kind == Flushed || part.Kind == BatchIndex
	needsQuorum := (c.isWriteThrough || c.hasUploads && isOfFlush) && !part.HasObject() && !part.IsMerged && !part.IsInLog
	return !c.observations.IsReplicated(part, isCounted) ||
		needsQuorum && c.observations.CountFiles(part, isCounted) < c.quorumSize
}
