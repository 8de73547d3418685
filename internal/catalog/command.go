package catalog

import (
	"math/rand/v2"
	"time"

	"github.com/epochstore/epochstore/internal/auth"
	"github.com/epochstore/epochstore/internal/model"
)

// FormatVersion is the version of the encoding of Command. Version 1 is read. A new operation or field does not change
// it, but needs a cluster version in getRequiredVersion.
const FormatVersion = 2

// Command is one entry of the catalog log. Exactly one of the pointer fields is set.
// A command that fails leaves the state unchanged.
type Command struct {
	Version uint32
	// RequestID, if nonzero, makes a retry return the first result instead of applying the command again.
	RequestID uint64 `cbor:",omitempty"`
	// CopyIDGap is the number of copy IDs to skip once the command has succeeded. See AddCopyIDGap.
	CopyIDGap uint64 `cbor:",omitempty"`

	Barrier        *struct{}              `cbor:",omitempty"` // Commits without effect.
	RaiseVersion   *RaiseVersionCommand   `cbor:",omitempty"`
	SplitManifest  *SplitManifestCommand  `cbor:",omitempty"`
	SetRetention   *RetentionPolicy       `cbor:",omitempty"`
	DeclareLost    *DeclareLostCommand    `cbor:",omitempty"`
	Recover        *RecoverCommand        `cbor:",omitempty"`
	LateBatches    *LateBatchesCommand    `cbor:",omitempty"`
	UnverifiedLoss *model.TimeRange       `cbor:",omitempty"` // It is stated for all tenants.
	Initialize     *InitializeCommand     `cbor:",omitempty"`
	SetInitialSize *SetInitialSizeCommand `cbor:",omitempty"`
	RegisterNode   *Node                  `cbor:",omitempty"`
	DrainNode      *DrainNodeCommand      `cbor:",omitempty"`
	RemoveNode     *RemoveNodeCommand     `cbor:",omitempty"`
	Place          *PlaceCommand          `cbor:",omitempty"`
	AddShards      *AddShardsCommand      `cbor:",omitempty"`
	FinishSplit    *FinishSplitCommand    `cbor:",omitempty"`
	SetWeights     *Weights               `cbor:",omitempty"`
	Degrade        *DegradeCommand        `cbor:",omitempty"`
	Seal           *SealCommand           `cbor:",omitempty"`
	Reserve        *ReserveCommand        `cbor:",omitempty"`
	Abandon        *AbandonCommand        `cbor:",omitempty"`
	Flush          *FlushCommand          `cbor:",omitempty"`
	Rewrite        *RewriteCommand        `cbor:",omitempty"`
	Relocate       *RelocateCommand       `cbor:",omitempty"`
	Absence        *AbsenceCommand        `cbor:",omitempty"`
	Archive        *ArchiveCommand        `cbor:",omitempty"`
	Unarchive      *ArchiveCommand        `cbor:",omitempty"` // Undoes that command.
	Import         *ImportCommand         `cbor:",omitempty"`
	RestorePoint   *RestorePointCommand   `cbor:",omitempty"`
	Rollups        *RollupsCommand        `cbor:",omitempty"`
	SetLookupRoot  *LookupRootCommand     `cbor:",omitempty"`
	SetRuleFile    *RuleFile              `cbor:",omitempty"`
	RevokeToken    *RevokedToken          `cbor:",omitempty"`
	Erasure        *ErasureCommand        `cbor:",omitempty"`
	SetRedaction   *SetRedactionCommand   `cbor:",omitempty"`
	ConfirmDeleted *ConfirmDeletedCommand `cbor:",omitempty"`
	Pin            *PinCommand            `cbor:",omitempty"`
	ExtendPin      *ExtendPinCommand      `cbor:",omitempty"`
	Release        *ReleaseCommand        `cbor:",omitempty"`
	Hold           *Layout                `cbor:",omitempty"` // Retains its files for another RecentEpochLifetime.

	PublishAnalysis *PublishAnalysisCommand `cbor:",omitempty"`
}

// AddCopyIDGap gives a random gap to the commands after which two catalogs can have the same next copy ID: an import,
// a registration from a copied data directory, and an upgrade after such a copy was taken. Copy IDs are object keys, so
// one catalog would overwrite the other's objects.
func (c *Command) AddCopyIDGap(version model.ClusterVersion) {
	const maxCopyIDGap = 1 << 40
	if version >= model.Version040 && (c.Import != nil || c.RegisterNode != nil || c.RaiseVersion != nil) {
		c.CopyIDGap = rand.Uint64N(maxCopyIDGap)
	}
}

// Result is the outcome of a Command.
type Result struct {
	Index     uint64       // Index of the entry that applied the command.
	Error     *model.Error `cbor:",omitempty"`
	Locations []Location   `cbor:",omitempty"` // Reserve: the locations with their copy IDs.
	PinCount  int          `cbor:",omitempty"` // Pin: the number of pins created.
	// PinEpoch and PinDelay are the Snapshot.Epoch and Snapshot.Delay of those, from model.Version070 on.
	PinEpoch model.EpochNumber `cbor:",omitempty"`
	PinDelay time.Duration     `cbor:",omitempty"`
}

// Cluster holds the settings that are fixed once the shards exist.
type Cluster struct {
	ID               uint64
	Secret           []byte // Authenticates snapshot IDs.
	ShardCount       int    // Without those that were added later.
	InitialNodeCount int    // Shards are created once this many nodes have registered.
}

// InitializeCommand creates the cluster.
type InitializeCommand struct {
	Cluster  Cluster
	WallTime int64
	// FirstID is the first part and copy ID. It is random, so that clusters on one bucket use different object names.
	// Zero selects WallTime in microseconds.
	FirstID        uint64               `cbor:",omitempty"`
	ClusterVersion model.ClusterVersion `cbor:",omitempty"`
	AwaitsRestore  bool                 `cbor:",omitempty"` // See BackupState. It needs model.Version060.
}

// SetInitialSizeCommand replaces the counts of the InitializeCommand. It fails once the shards exist.
type SetInitialSizeCommand struct {
	ShardCount int
	NodeCount  int
}

// DeclareLostCommand retires a node whose disk an operator has given up.
type DeclareLostCommand struct {
	Node model.NodeID
}

// DrainNodeCommand starts or cancels the draining of a node.
type DrainNodeCommand struct {
	Name     string
	Draining bool
}

// RemoveNodeCommand removes a node that holds no shard replica and no part's only copy.
type RemoveNodeCommand struct {
	Name string
}

// PlaceCommand sets the desired nodes of shards. One that lists a shard that does not exist yet must list, and creates,
// all of those up to State.GetTargetShardCount.
type PlaceCommand struct {
	DesiredNodes map[model.ShardID][]model.NodeID
}

// ShardReport is the progress of a shard, as its leader saw it.
type ShardReport struct {
	Shard            model.ShardID
	AppliedIndex     uint64
	OldestUnflushed  int64        // See Epoch.OldestUnflushed.
	UnflushedTenants TenantFilter `cbor:",omitempty"` // See Epoch.UnflushedTenants.
	TenantHashes     TenantHashes `cbor:",omitempty"` // See Shard.TenantHashes.
	// The heartbeat sets the remaining fields.
	ReportedAt int64
	Leader     model.NodeID
	Voters     []model.NodeID
	Term       uint64 `cbor:",omitempty"` // See Shard.ReportedTerm.
}

// NodeStatus is the liveness and disk usage of a node.
type NodeStatus struct {
	ID   model.NodeID
	Up   bool
	Lost bool
	Disk DiskUsage
}

// SealCommand seals the next epoch and advances the replicated clocks.
type SealCommand struct {
	WallTime int64         // The median of the nodes' clocks.
	Elapsed  time.Duration // Monotonic time since the same leader proposed the previous seal.
	Shards   []ShardReport
	Nodes    []NodeStatus
	// Refusals names the batches of which a node has refused one since about the previous seal.
	Refusals []RefusalKey `cbor:",omitempty"`
	// MaxRefusalKeys bounds the keys that Refusals can bring the epoch to. Zero selects defaultMaxRefusalKeys.
	MaxRefusalKeys int `cbor:",omitempty"`
	// RefusalAges moves the starts of periods of refusals.
	RefusalAges []RefusalAge `cbor:",omitempty"`
	// LacksReports means that a shard can have acknowledged a spread batch beyond its cut.
	LacksReports bool `cbor:",omitempty"`
	// SpreadTenants have sent a spread batch since the previous seal.
	SpreadTenants []string `cbor:",omitempty"`
	// ReportedIndex is a catalog index that the leader of every shard had applied before its last report.
	ReportedIndex uint64 `cbor:",omitempty"`
}

// ReserveCommand assigns copy IDs to locations that are about to be written.
type ReserveCommand struct {
	Locations []Location
}

// AbandonCommand turns reserved copies into garbage. It ignores copies that are already committed.
type AbandonCommand struct {
	Copies []model.CopyID
}

// FlushCommand commits the part that holds a log range. Every location must be reserved.
type FlushCommand struct {
	Log          model.LogRange
	Part         *Part
	BatchIndexes []Part
	// Replaces is an earlier part of Log with Part.IsInLog, or zero. It needs model.Version070.
	Replaces model.PartID `cbor:",omitempty"`
	// Term is that of a leader that has Log as committed, or zero. It lets a recovery keep the entries of logged flushes,
	// and needs model.Version070.
	Term uint64 `cbor:",omitempty"`
}

// needsVersion070 can be called on nil.
func (f *FlushCommand) needsVersion070() bool {
	return f != nil && (f.Replaces != 0 || f.Term != 0 || f.Part != nil && f.Part.IsInLog)
}

// RewriteCommand replaces live parts from the next epoch on. Without outputs, it deletes their rows.
type RewriteCommand struct {
	Inputs  []model.PartID
	Outputs []Part
	// Horizon is that of the MergePlan with which Outputs were written. Pinned epochs then read Outputs in place of
	// Inputs. If it is zero, they retain Inputs.
	Horizon model.EpochNumber `cbor:",omitempty"`
	// Histories has a StreamHistory part, with the same Log, for each part of MergePlan.Histories.
	Histories []Part `cbor:",omitempty"`
	// ExpiredTenants are the tenants whose rows Outputs lack. Horizon must then be zero, so that pins retain those rows.
	ExpiredTenants []string `cbor:",omitempty"`
}

// RelocateCommand adds reserved copies to a part and removes others.
type RelocateCommand struct {
	Part   model.PartID
	Add    []Location
	Remove []model.CopyID
}

// ArchiveCommand replaces the entries of cold parts by the entry of a manifest file that lists them.
type ArchiveCommand struct {
	Inputs   []Part // As listed in the file.
	Manifest Part
}

// ImportCommand adds the parts of a backup, which keep their part IDs and their objects.
type ImportCommand struct {
	// SourceCluster is imported at most once, because a repeat after a merge would duplicate rows.
	SourceCluster uint64
	Parts         []Part
	// Metadata and File are set in the last command for the backup of a RestorePoint. File has its streams.
	Metadata *BackupMetadata `cbor:",omitempty"`
	File     *BackupFile     `cbor:",omitempty"`
	// LostSince is set in the last command for any other backup: the record time from which that can lack rows.
	LostSince int64 `cbor:",omitempty"`
	// Erasures is set in the last command. It has those that have begun after the backup.
	Erasures []Erasure `cbor:",omitempty"`
	// IssuedCopies is set in the last command. See IssuedCopies.ListForBackup.
	IssuedCopies []CopyRange `cbor:",omitempty"`
	// The remaining fields are those of SplitImport. A ChunkIndex of zero discards the chunks of any earlier import.
	StagingID  uint64 `cbor:",omitempty"`
	ChunkIndex int    `cbor:",omitempty"`
	IsPartial  bool   `cbor:",omitempty"` // More chunks follow.
}

// ConfirmDeletedCommand removes deleted copies from the garbage list. For a manifest file, it confirms the
// deletion of the listed parts, and the file itself becomes ordinary garbage.
type ConfirmDeletedCommand struct {
	Copies []model.CopyID
}

// PinCommand pins the newest epoch. The index of its entry and an ordinal below Count identify each pin.
type PinCommand struct {
	Tenant   string
	WallTime int64
	Lease    time.Duration
	MaxPins  int
	Count    int `cbor:",omitempty"` // At most MaxPinBatchSize. Zero selects 1.
	// Creators has the API key of each pin, or is empty.
	Creators []auth.KeyID `cbor:",omitempty"`
}

// ReleaseCommand releases a pin.
type ReleaseCommand struct {
	Pin     uint64
	Ordinal uint8 `cbor:",omitempty"`
}
