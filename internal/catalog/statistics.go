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
	quorumSize := s.getQuorumSize()
	s.mutex.Unlock()
	for _, pinsOfTenant := range pins {
		statistics.PinCount += pinsOfTenant.Count
	}
	isHealthy := func(id model.NodeID) bool { return observations.IsHealthy(nodes[id]) }
	// Only the parts after the first with both an object and a file need a third file. That excludes a cluster without a
	// bucket, and the parts of earlier releases, which are uploaded from the newest.
	isWriteThrough := false
	for _, part := range parts.Scan {
		isWriteThrough = isWriteThrough || part.HasObject() && len(part.Locations) > 1
		intactPart := omitCopies(part, observations.DamagedCopies)
		needsQuorum := isWriteThrough && !part.HasObject() && !part.IsMerged
		if !isReplicated(intactPart, isHealthy) || needsQuorum && countFiles(intactPart, isHealthy) < quorumSize {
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
		if countNodes(shard.Voters, isHealthy) < shard.GetVoterCount() {
			statistics.UnderReplicated++
		}
	}
	if voters := observations.CatalogVoters; len(voters) > 0 &&
		countNodes(voters, isHealthy) < observations.GetCatalogVoterCount() {
		statistics.UnderReplicated++
	}
	return statistics
}

func (u *TierUsage) add(part *Part) {
	u.Bytes += part.SizeBytes + part.Listed.Bytes
	u.Files += 1 + part.Listed.Files
}

func countFiles(part *Part, isUsable func(model.NodeID) bool) (count int) {
	for _, location := range part.Locations {
		if isUsable(location.Node) {
			count++
		}
	}
	return count
}

func omitCopies(part *Part, copies map[model.CopyID]bool) *Part {
	isOmitted := func(location Location) bool { return copies[location.Copy] }
	if !slices.ContainsFunc(part.Locations, isOmitted) {
		return part
	}
	return &Part{Locations: slices.DeleteFunc(slices.Clone(part.Locations), isOmitted)}
}
