package catalog

import (
	"cmp"
	"fmt"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/wire"
)

// retainedResultCount bounds the results that are kept to answer retries.
const retainedResultCount = 1 << 14

// State is the catalog. It is safe for concurrent use.
type State struct {
	mutex sync.RWMutex
	contents
	twin    twinState
	maskers maskerCache

	savedVersion model.ClusterVersion // See NewLocalCopy. It is immutable.
}

type contents struct {
	scalars
	nodes        map[model.NodeID]*Node
	retiredNodes map[model.NodeID]RetirementReason
	shards       []*Shard
	epochs       []*Epoch // The readable epochs, ascending.
	pins         map[string]tenantPins
	reservations map[model.CopyID]reservation
	garbage      map[model.CopyID]Garbage
	results      map[uint64]Result
	resultOrder  []uint64 // Request IDs, oldest first.

	parts          partIndex
	pinGroupCounts map[model.EpochNumber]int
	// unpinnedEpochs has the elements of epochs without a pin, so that a seal visits no pinned one.
	unpinnedEpochs map[model.EpochNumber]*Epoch
}

type scalars struct {
	Index            uint64
	Cluster          Cluster
	LeaseTime        time.Duration
	RetentionTime    int64
	NextPartID       model.PartID
	NextCopyID       model.CopyID
	ImportedClusters []uint64
	ClusterVersion   model.ClusterVersion
	Retention        Retention
	// ClockAgreement is the time for which wall time has agreed with RetentionTime, minus that for which it was behind.
	ClockAgreement time.Duration
	// ClockAheadDuration is the time for which wall time has been ahead of RetentionTime without interruption.
	ClockAheadDuration time.Duration `cbor:",omitempty"`
	// RetentionGain is how much RetentionTime has gained on the lease clock toward a wall time that is far ahead.
	// That time can be wrong, so deletion does not count the gain.
	RetentionGain  time.Duration    `cbor:",omitempty"`
	Holds          []hold           `cbor:",omitempty"` // Sorted by epoch, then tenant. An update replaces the slice.
	ExpiredThrough map[string]int64 `cbor:",omitempty"` // See GetExpiredThrough. An update replaces the map.
	UpgradeTime    int64            `cbor:",omitempty"` // See GetUpgradeTime.
	Version040Time int64            `cbor:",omitempty"` // See GetVersion040Time.
	// Version040LeaseTime is the reading of the lease clock at Version040Time.
	Version040LeaseTime time.Duration `cbor:",omitempty"`
	UnleasedSpreadTime  int64         `cbor:",omitempty"` // See GetUnleasedSpreadTime.

	SignalExpiries   map[string]signalExpiry  `cbor:",omitempty"` // An update replaces the map.
	RetentionHistory []formerValue[Retention] `cbor:",omitempty"` // See recordRetention. An update replaces the slice.
	// RetentionChangeCount counts the SetRetention commands from model.Version070. See RemovalStamp.
	RetentionChangeCount uint64 `cbor:",omitempty"`

	SpreadTenants  map[string]spreadTenant `cbor:",omitempty"` // An update replaces the map.
	Losses         []Loss                  `cbor:",omitempty"` // An update replaces the slice.
	Recoveries     []recovery              `cbor:",omitempty"` // An update replaces the slice.
	LostIndexes    []LostIndex             `cbor:",omitempty"` // An update replaces the slice.
	ErasedTimes    ErasedTimes             `cbor:",omitempty"` // An update replaces the map.
	AbsenceChanges []absenceChange         `cbor:",omitempty"`
	RemovedRows    []RemovedRows           `cbor:",omitempty"` // An update replaces the slice.
	StagedImport   *stagedImport           `cbor:",omitempty"`

	Redactions map[string]*Redaction `cbor:",omitempty"` // By tenant. An update replaces the map.

	Backups            BackupState `cbor:",omitzero"`
	FormerShardings    []Sharding  `cbor:",omitempty"` // An update replaces the slice.
	IndexedImportCount int         `cbor:",omitempty"` // Of the ImportedClusters that added no unindexed rows.

	// AddedShardCounts has the count of each AddShardsCommand. An update replaces the slice.
	AddedShardCounts []int   `cbor:",omitempty"`
	Weights          Weights `cbor:",omitzero"`

	RollupManifests []RollupManifest `cbor:",omitempty"` // An update replaces the slice.
	LookupRoots     []LookupRoot     `cbor:",omitempty"` // Sorted by tenant. An update replaces the slice.
	RuleFiles       []RuleFile       `cbor:",omitempty"` // An update replaces the slice.
	RevokedTokens   []RevokedToken   `cbor:",omitempty"` // Sorted by digest. An update replaces the slice.
	RevocationIndex uint64           `cbor:",omitempty"` // Of the last RevokeToken.
	Erasures        []Erasure        `cbor:",omitempty"` // An update replaces the slice.

	Analyses         map[string][]*Analysis `cbor:",omitempty"` // See ListAnalyses. An update replaces the map.
	MinAnalysisEpoch model.EpochNumber      `cbor:",omitempty"` // See invalidateAnalyses.

	RuleRemovalTimes RuleRemovalTimes `cbor:",omitempty"`
}

// NewState returns the state before the first command.
func NewState() *State {
	s := &State{}
	s.contents = newContents(&s.twin)
	return s
}

// NewLocalCopy returns the empty State of a node that has seen savedVersion in an earlier run. That is its cluster
// version until it has loaded the catalog, because a cluster version never falls.
func NewLocalCopy(savedVersion model.ClusterVersion) *State {
	s := NewState()
	if savedVersion > model.MinClusterVersion { // A node saves the minimum for a lower version too.
		s.savedVersion = savedVersion
	}
	return s
}

func newContents(twin *twinState) contents {
	return contents{
		nodes:          map[model.NodeID]*Node{},
		retiredNodes:   map[model.NodeID]RetirementReason{},
		pins:           map[string]tenantPins{},
		reservations:   map[model.CopyID]reservation{},
		garbage:        map[model.CopyID]Garbage{},
		results:        map[uint64]Result{},
		parts:          newPartIndex(twin),
		pinGroupCounts: map[model.EpochNumber]int{},
		unpinnedEpochs: map[model.EpochNumber]*Epoch{},
	}
}

// EncodeCommand returns the log entry of command.
func EncodeCommand(command Command) []byte {
	command.Version = FormatVersion
	return wire.Marshal(command)
}

// decodeCommand returns errUnsupportedCommand if entry has a version, an operation or a field that this build lacks.
func decodeCommand(entry []byte) (command Command, err error) {
	if wire.UnmarshalStrictly(entry, &command) == nil && command.Version == FormatVersion {
		return command, nil
	}
	command = Command{}
	if wire.Unmarshal(entry, &command) == nil && command.Version == 1 {
		return command, nil
	}
	return Command{}, errUnsupportedCommand
}

// Apply applies the log entry at index. An empty entry only advances the index.
// It panics if the cluster version is above model.MaxClusterVersion, because the state would diverge from the others.
func (s *State) Apply(index uint64, entry []byte) Result {
	command, err := decodeCommand(entry)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.ClusterVersion > model.MaxClusterVersion {
		panic(fmt.Errorf("catalog entry index=%d: %w", index, s.ClusterVersion.CheckSupported()))
	}
	s.Index = index
	if len(entry) == 0 {
		return Result{Index: index}
	}
	if command.Version == FormatVersion { // The upgrade to 0.3.0 stops all nodes, so it needs no RaiseVersionCommand.
		s.upgradeToVersion030()
	}
	if err != nil || command.getRequiredVersion() > s.ClusterVersion {
		return Result{Index: index, Error: model.AsError(errUnsupportedCommand)}
	}
	if previous, exists := s.results[command.RequestID]; exists {
		return previous
	}
	result := Result{Index: index}
	if err := s.applyCommand(&command, &result); err != nil {
		result.Error = model.AsError(err)
	} else {
		s.NextCopyID += model.CopyID(command.CopyIDGap)
	}
	if command.RequestID != 0 {
		s.retainResult(command.RequestID, result)
	}
	return result
}

func (c *contents) applyCommand(command *Command, result *Result) (err error) {
	if err := cmp.Or(c.checkRestorePoint(command), c.checkAwaitedRestore(command)); err != nil {
		return err
	}
	switch {
	case command.Barrier != nil:
	case command.Initialize != nil:
		err = c.initialize(command.Initialize)
	case c.Cluster.ID == 0:
		err = model.Errorf(model.CodeUnavailable, "the cluster is not initialized")
	case command.SetInitialSize != nil:
		err = c.setInitialSize(command.SetInitialSize)
	case command.RaiseVersion != nil:
		err = c.raiseVersion()
	case command.SetRetention != nil:
		c.setRetention(*command.SetRetention)
	case command.DeclareLost != nil:
		err = c.declareLost(command.DeclareLost.Node)
	case command.Recover != nil:
		err = c.applyRecovery(command.Recover)
	case command.UnverifiedLoss != nil:
		c.addLosses(Loss{Times: *command.UnverifiedLoss})
	case command.LateBatches != nil:
		err = c.addLateBatches(command.LateBatches)
	case command.RegisterNode != nil:
		err = c.registerNode(*command.RegisterNode)
	case command.DrainNode != nil:
		err = c.drainNode(command.DrainNode)
	case command.RemoveNode != nil:
		err = c.removeNode(command.RemoveNode)
	case command.Place != nil:
		err = c.placeShards(command.Place)
	case command.AddShards != nil:
		err = c.addShards(command.AddShards)
	case command.FinishSplit != nil:
		err = c.finishSplit(command.FinishSplit)
	case command.SetWeights != nil:
		c.Weights = *command.SetWeights
	case command.Degrade != nil:
		c.degradeNodes(command.Degrade)
	case command.Seal != nil:
		c.sealEpoch(command.Seal)
	case command.Reserve != nil:
		result.Locations, err = c.reserveCopies(command.Reserve)
	case command.Abandon != nil:
		for _, id := range command.Abandon.Copies {
			c.abandonCopy(id)
		}
	case command.Flush != nil:
		err = c.commitFlush(command.Flush)
	case command.Rewrite != nil:
		err = c.commitRewrite(command.Rewrite)
	case command.Relocate != nil:
		err = c.relocatePart(command.Relocate)
	case command.Absence != nil:
		err = c.updateAbsences(command.Absence)
	case command.Archive != nil:
		err = c.archiveParts(command.Archive)
	case command.Unarchive != nil:
		err = c.unarchiveParts(command.Unarchive)
	case command.SplitManifest != nil:
		err = c.splitManifest(command.SplitManifest)
	case command.Import != nil:
		err = c.importParts(command.Import)
	case command.SetLookupRoot != nil:
		err = c.setLookupRoot(command.SetLookupRoot)
	case command.SetRuleFile != nil:
		err = c.setRuleFile(command.SetRuleFile)
	case command.RevokeToken != nil:
		err = c.revokeToken(*command.RevokeToken)
	case command.Erasure != nil:
		err = c.updateErasure(command.Erasure)
	case command.SetRedaction != nil:
		err = c.setRedaction(command.SetRedaction)
	case command.Rollups != nil:
		c.updateRollups(command.Rollups)
	case command.RestorePoint != nil:
		c.updateRestorePoint(command.RestorePoint)
	case command.ConfirmDeleted != nil:
		c.confirmDeleted(command.ConfirmDeleted.Copies)
	case command.PublishAnalysis != nil:
		err = c.publishAnalysis(command.PublishAnalysis)
	case command.Pin != nil:
		err = c.pinEpoch(command.Pin, result)
	case command.ExtendPin != nil:
		err = c.extendPin(command.ExtendPin)
	case command.Release != nil:
		err = c.releasePin(command.Release)
	case command.Hold != nil:
		c.holdLayout(*command.Hold)
	default:
		err = errUnsupportedCommand
	}
	return err
}

func (c *contents) initialize(command *InitializeCommand) error {
	if c.Cluster.ID != 0 {
		return model.Errorf(model.CodeConflict, "cluster id=%016x is already initialized", c.Cluster.ID)
	}
	c.Cluster, c.RetentionTime = command.Cluster, command.WallTime
	c.ClusterVersion = max(c.ClusterVersion, command.ClusterVersion)
	c.Backups.AwaitsRestore = command.AwaitsRestore
	firstID := cmp.Or(command.FirstID, uint64(max(1, command.WallTime/int64(time.Microsecond))))
	c.NextPartID, c.NextCopyID = model.PartID(firstID), model.CopyID(firstID)
	return nil
}

func (c *contents) setInitialSize(command *SetInitialSizeCommand) error {
	if len(c.shards) > 0 {
		return model.Errorf(model.CodeConflict, "cluster id=%016x already has shard_count=%d",
			c.Cluster.ID, len(c.shards))
	}
	c.Cluster.ShardCount, c.Cluster.InitialNodeCount = command.ShardCount, command.NodeCount
	return nil
}

func (c *contents) retainResult(requestID uint64, result Result) {
	c.results[requestID] = result
	c.resultOrder = append(c.resultOrder, requestID)
	if len(c.resultOrder) > retainedResultCount {
		delete(c.results, c.resultOrder[0])
		c.resultOrder = c.resultOrder[1:]
	}
}

func (s *State) getScalars() scalars {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.scalars
}

// GetIndex returns the index of the last applied entry.
func (s *State) GetIndex() uint64 { return s.getScalars().Index }

// GetCluster returns the cluster settings. Their ID is zero before initialization.
func (s *State) GetCluster() Cluster { return s.getScalars().Cluster }

// GetLeaseTime returns the lease clock: the monotonic time for which the catalog has had a leader.
func (s *State) GetLeaseTime() time.Duration { return s.getScalars().LeaseTime }
