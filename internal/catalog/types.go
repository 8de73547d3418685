// Package catalog is the replicated state machine of nodes, shard placement, epochs, parts and pins.
// It performs no I/O and reads no clock.
//
// Invariants:
//   - A sealed Epoch never changes, and cuts never decrease from one epoch to the next.
//   - Under any readable epoch, each row belongs to exactly one entry of the Plan.
//   - A copy becomes garbage only when no plan of a readable epoch needs its part, or when the part has other copies.
//   - Every *Node, *Shard, *Epoch and *Part that the package returns is immutable; an update replaces it.
package catalog

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

// Node is a member of the cluster.
type Node struct {
	model.Peer
	Name     string // A node that registers with the same name replaces this one, once it is down.
	URL      string
	Zone     string
	Roles    Roles
	Draining bool // Its replicas and copies are being moved to other nodes.
	Up       bool // It sent a heartbeat recently.
	// Lost is true once it has been down or failing for the replacement delay. Its replicas and copies are then replaced.
	Lost        bool
	Disk        DiskUsage
	Degradation Degradation `cbor:",omitzero"`
	// MaxVersion is the highest cluster version that the node's build supports.
	MaxVersion model.ClusterVersion `cbor:"MaxSemanticsVersion"`
}

// IsEligible reports whether the node may receive new replicas or copies for role.
func (n *Node) IsEligible(role Roles) bool {
	return n.Up && !n.Lost && !n.Draining && n.Roles&role != 0
}

// DiskUsage is the capacity and occupancy of a node's data directory.
type DiskUsage struct {
	CapacityBytes int64
	UsedBytes     int64
	// Pressure is true while eviction cannot keep the disk below 85% of its capacity.
	Pressure bool
}

// GetReserveBytes returns the space that flushes and rewrites need to free the log: a twentieth of the disk, at most
// 512 MiB.
func (d DiskUsage) GetReserveBytes() int64 { return min(d.CapacityBytes/20, 512<<20) }

// IsFull reports whether less than the reserve is free. The node then accepts no batches as a leader.
func (d DiskUsage) IsFull() bool {
	const capacityWithoutSpace = 1 // Of a disk that has neither parts nor room for any. Zero is unknown.
	return d.CapacityBytes == capacityWithoutSpace ||
		(d.CapacityBytes > 0 && d.CapacityBytes-d.UsedBytes < d.GetReserveBytes())
}

// Shard is the placement and flush progress of one shard.
type Shard struct {
	ID             model.ShardID
	InitialMembers []model.Peer // The membership with which the Raft group is created.
	// The membership toward which the leader reconfigures. The first campaigns first in a new group.
	DesiredNodes []model.NodeID
	Voters       []model.NodeID // As last reported by the leader.
	Leader       model.NodeID   // As last reported; a hint.
	// ReportedTerm is at least that of the entry at the last reported index. It is zero if unknown.
	ReportedTerm uint64        `cbor:",omitempty"`
	FlushedIndex uint64        // The entries up to this index are in committed parts.
	Recovery     RecoveryPoint `cbor:",omitzero"`
	// FlushedTerm is the FlushCommand.Term of FlushedIndex, or zero.
	FlushedTerm uint64 `cbor:",omitempty"`
	// TenantHashes has the tenants of the unflushed entries up to TenantHashesIndex.
	TenantHashes      TenantHashes `cbor:",omitempty"`
	TenantHashesIndex uint64       `cbor:",omitempty"`
	// Range has the routing hashes of its batches. It is zero for an initial shard that was never split.
	Range model.HashRange `cbor:",omitzero"`
	// TargetRange is the Range after its current split, or zero without one.
	TargetRange model.HashRange `cbor:",omitzero"`
	Lineage     Lineage         `cbor:",omitzero"`
}

// LacksDiskSpace reports whether full disks leave a shard without a majority of voters that have room for its log.
// A leader must then refuse batches: if their logs filled those disks, nothing could free the space.
func (s *Shard) LacksDiskSpace(getNode func(model.NodeID) *Node) bool {
	fullCount, usableCount := 0, 0
	for _, id := range s.Voters {
		switch node := getNode(id); {
		case node == nil || !node.Up:
		case node.Disk.IsFull():
			fullCount++
		default:
			usableCount++
		}
	}
	return fullCount > 0 && 2*usableCount <= len(s.Voters)
}

// Epoch is a sealed cut of all shard logs. Slices are indexed by shard, and lack the shards that were added later.
type Epoch struct {
	Number       model.EpochNumber
	CatalogIndex uint64 // Index of the command that sealed it.
	SealedAt     int64  // Wall time, Unix nanoseconds.
	Cuts         model.Cuts
	ReportedAt   []int64 // Wall time of the shard's last report, Unix nanoseconds.
	// OldestUnflushed is a lower bound of the record times in the shard's unflushed entries up to the cut,
	// or math.MaxInt64 if they have no records.
	OldestUnflushed []int64
	// UnflushedTenants has the tenants of those records. It is nil before cluster version 4.
	UnflushedTenants []TenantFilter `cbor:",omitempty"`
	LeaseTime        time.Duration  // Reading of the lease clock at the seal.
	Outage           Outage
	Refusals         []Refusals `cbor:",omitempty"`
	// NodeOutage is the period in which some node has been down, until senders have retried, or nil. See HasNodeOutage.
	NodeOutage *Outage `cbor:",omitempty"`
	// RecoveryEpoch is the number of the last RecoverCommand's epoch, or zero. Epochs before that one can have rows and
	// streams that this one lacks, so no result may be derived from theirs.
	RecoveryEpoch model.EpochNumber `cbor:",omitempty"`
	// ClusterVersion selects the query rules of every read under the epoch.
	ClusterVersion model.ClusterVersion `cbor:"SemanticsVersion"`
}

// PartKind determines when a part is visible. The values are stored on disk.
type PartKind uint8

// The part kinds.
const (
	// Flushed holds the rows of Part.Log and the shard's coverage section. Rows carry their log index.
	Flushed PartKind = iota
	// Rewritten holds rows of one tenant from any shards.
	Rewritten
	// BatchIndex holds batch digests of shard Part.Log.Shard. It belongs to no epoch and is deleted when it ends.
	BatchIndex
	// Manifest lists cold Rewritten parts of one tenant and day, which have no entry of their own in the State.
	Manifest
	// StreamHistory holds the coverage section of the merged flush of Part.Log. It ends with the last epoch whose cut
	// is below Log.Through, so it is never live.
	StreamHistory
)

// Visibility tells which readable epochs include the rows of a part. Merges preserve it.
// Under the zero value, all epochs include all rows.
type Visibility struct {
	FirstRowEpoch model.EpochNumber `cbor:",omitempty"` // No earlier epoch includes a row.
	AllRowsEpoch  model.EpochNumber `cbor:",omitempty"` // This and all later epochs include every row. See getWholeEpoch.
	// HasCommitEpochs is true if each row that a pinned epoch excludes has a commit epoch or a log index.
	HasCommitEpochs bool `cbor:",omitempty"`
	// FirstCommitEpoch is zero unless rows were committed before FirstRowEpoch. See GetFirstCommitEpoch.
	FirstCommitEpoch model.EpochNumber `cbor:",omitempty"`
}

// getWholeEpoch returns the first epoch that reads every row from the part. It follows AllRowsEpoch after a MaskCommand,
// because earlier epochs read the rows from that command's input.
func (v Visibility) getWholeEpoch() model.EpochNumber { return max(v.FirstRowEpoch, v.AllRowsEpoch) }

// GetFirstCommitEpoch returns an epoch before which no row was committed. It precedes FirstRowEpoch after a rewrite with
// ExpiredTenants, because earlier epochs read the same rows from that rewrite's input.
func (v Visibility) GetFirstCommitEpoch() model.EpochNumber {
	return cmp.Or(v.FirstCommitEpoch, v.FirstRowEpoch)
}

// Location is one stored copy of a part.
type Location struct {
	Copy model.CopyID
	Tier model.Tier
	Node model.NodeID // Zero in the cold tier.
}

// Part is a manifest entry. Parts are most of the catalog's memory, so the small fields are adjacent.
type Part struct {
	ID       model.PartID // Assigned by the command that commits the part.
	Kind     PartKind
	Level    uint8 // 0 for a flush; the mover defines higher levels.
	IsMerged bool  `cbor:",omitempty"` // The part has ended, and pinned epochs find its rows in other parts.
	// IsInLog marks a flush whose entries the shard keeps in place of a third file. It ends with that file, an object
	// or the merge, and needs model.Version070.
	IsInLog bool `cbor:",omitempty"`

	Log       model.LogRange // Flushed: the source entries. BatchIndex: the shard and the newest entry covered.
	Times     model.TimeRange
	Segments  []model.Segment
	SizeBytes int64
	TailBytes int64  // Length of the suffix that a reader fetches to open the file with one request.
	Checksum  uint64 // XXH3 of the file.
	Locations []Location
	Listed    TierUsage `cbor:",omitzero"` // Manifest: the totals of the listed parts.
	// ShardCount is that of the restored cluster that wrote a BatchIndex, unless this cluster has the same.
	ShardCount int `cbor:",omitempty"`

	BeginEpoch model.EpochNumber // Assigned at commit.
	EndEpoch   model.EpochNumber // Exclusive. Zero while the part is live.
	CreatedAt  time.Duration     // Reading of the lease clock at commit.
	Visibility

	// LastAbsence is nil for nearly all parts, which saves them its memory. It is immutable. See GetAbsence.
	LastAbsence *Absence `cbor:"Absence,omitempty"`
}

// FinalLevel is the Level of a part that is never merged: no merge can combine it with others within its memory, or the
// cluster that wrote its object may still list that.
const FinalLevel = math.MaxUint8

// HourLevel and DayLevel are those of metrics that have been merged by series. Other merges stay below them.
const HourLevel, DayLevel = FinalLevel - 2, FinalLevel - 1

// HasOnlyMergedMetrics reports whether p is Rewritten, and has metrics.
func (p *Part) HasOnlyMergedMetrics() bool {
	return p.Kind == Rewritten && len(p.Segments) > 0 && p.Segments[0].Signal == model.Metrics
}

// IsOwnFlush reports whether p holds a range of this cluster's logs. An imported flush has an empty Log, and is visible
// like a rewritten part.
func (p *Part) IsOwnFlush() bool { return p.Kind == Flushed && p.Log.Through != 0 }

func (p *Part) hasHistory() bool { return p.IsOwnFlush() || p.Kind == StreamHistory }

// CanIndex reports whether other can have rows of the batches in the batch index file p. No such row is newer than the
// file's range or was committed after the file, but it can be of any age.
func (p *Part) CanIndex(other *Part) bool {
	return len(other.Segments) > 0 && other.GetFirstCommitEpoch() <= p.BeginEpoch && other.Times.Start < p.Times.End
}

// IsLive reports whether the next epoch will include the part.
func (p *Part) IsLive() bool { return p.EndEpoch == 0 }

// GetTier returns the lowest tier that has a copy, or the hot tier if no copy remains.
func (p *Part) GetTier() model.Tier {
	if len(p.Locations) == 0 {
		return model.Hot
	}
	return slices.MinFunc(p.Locations, func(a, b Location) int { return cmp.Compare(a.Tier, b.Tier) }).Tier
}

// Snapshot is a readable epoch of one tenant.
type Snapshot struct {
	ID        string
	Tenant    string
	Epoch     *Epoch
	ExpiresAt int64 // Wall time, Unix nanoseconds.
	// Delay is the age of Epoch at the pin or at GetNewestSnapshot. It is zero unless the epoch was held or the seals had paused.
	Delay time.Duration
	// RetainedFrom has, for each signal, the time before which Epoch can lack rows because of retention, or zero.
	RetainedFrom SignalTimes
	// Analysis is the last publication of Epoch. It is nil without one, or if that exceeds MaxSnapshotAnalysisAge.
	Analysis *Analysis

	foreignIssuer model.ClusterVersion // See SnapshotReference.
}

// Selector restricts a Plan to the parts that can hold matching rows.
type Selector struct {
	Tenant   string
	Signals  []model.Signal // Empty selects all.
	Times    model.TimeRange
	Services []string // Sorted. Empty selects all.
	// A selected row has one of TraceIDs, if there are any, and a body with all of Substrings. Only a lookup index uses them.
	TraceIDs, Substrings [][]byte
	Values               []model.ValueSearch `cbor:"-"` // It also satisfies all of these.
	Limit                PlanLimit           `cbor:"-"` // Only a plan uses it.
}

// PlannedPart is a part, and the rows of it that an epoch includes.
type PlannedPart struct {
	*Part
	// IsPartial is true if the rows with a log index above the cut, or with a later commit epoch, are excluded.
	IsPartial bool
}

// Plan lists where the rows of an epoch are. The same epoch yields the same rows, but not always the same Plan:
// a log range becomes flushed parts, those become merged parts, and locations change.
type Plan struct {
	Parts     []PlannedPart // Sorted by ID.
	LogRanges []model.LogRange
	Manifests []*Part // Manifest files that list further parts. Empty once they have been expanded into Parts.
	// Layout has these files. While the epoch is pinned, they exist for at least MinPlanLifetime, and then
	// for as long as Command.Hold renews the layout.
	Layout Layout
	// RemainingTimes are those of the selector that its Limit has excluded.
	RemainingTimes model.TimeRange
}

// Garbage is a copy that no reader can need.
type Garbage struct {
	Location
	ObsoleteAt time.Duration `cbor:"CondemnedAt"` // Reading of the lease clock. The key is in released checkpoints.
	// Manifest is set if the copy is an expired manifest file, whose listed parts must be deleted before it.
	Manifest *Part
}
