package catalog

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

const (
	// RecentEpochLifetime is how long an epoch stays readable without a pin.
	RecentEpochLifetime = 2 * time.Minute
	// ReservationLifetime is how long a reserved copy can be committed.
	ReservationLifetime = 10 * time.Minute
	// collectionPeriod is the number of epochs between scans for parts that no epoch sees.
	collectionPeriod = 4
)

func (c *contents) sealEpoch(command *SealCommand) {
	elapsedTime := max(command.Elapsed, 0)
	c.LeaseTime += elapsedTime
	c.advanceRetention(command.WallTime, elapsedTime)
	for _, status := range command.Nodes {
		if node := c.nodes[status.ID]; node != nil {
			updatedNode := *node
			updatedNode.Up, updatedNode.Lost, updatedNode.Disk = status.Up, status.Lost, status.Disk
			c.nodes[status.ID] = &updatedNode
		}
	}
	if len(c.shards) == 0 {
		return
	}
	epoch := c.newEpoch(command.WallTime)
	oldestReportTime := slices.Min(epoch.ReportedAt)
	for _, report := range command.Shards {
		// An AppliedIndex below epoch.Cuts comes from a deposed leader or predates a flush.
		if int(report.Shard) < len(c.shards) && report.AppliedIndex >= epoch.Cuts[report.Shard] {
			c.applyShardReport(epoch, report)
		}
	}
	epoch.trackOutage(c.getNewestEpoch(), slices.Min(epoch.ReportedAt) != oldestReportTime)
	epoch.trackNodeOutage(c.getNewestEpoch(), c.nodes)
	epoch.trackRefusals(c.getNewestEpoch(), command)
	epoch.applyRefusalAges(command)
	c.epochs, c.unpinnedEpochs[epoch.Number] = append(c.epochs, epoch), epoch
	c.revokePins()
	c.expirePins()
	c.updateHeldEpochs(command, c.getEpoch(epoch.Number-1))
	c.beginRestorePoint(epoch, command)
	c.expireHolds()
	c.trimRefusals(c.getEpoch(epoch.Number - 1))
	c.expireEpochs()
	c.expireAnalyses()
	if epoch.Number%collectionPeriod == 0 {
		c.collectGarbage()
	}
}

// isRecent reports whether every tenant can read epoch, and its layout is retained.
func (c *contents) isRecent(epoch *Epoch) bool {
	return c.LeaseTime-epoch.LeaseTime <= RecentEpochLifetime
}

func (c *contents) expireEpochs() {
	for number, epoch := range c.unpinnedEpochs {
		holdsEpoch := func(entry hold) bool { return entry.Layout.Epoch == number }
		if !c.isRecent(epoch) && !slices.ContainsFunc(c.Holds, holdsEpoch) {
			index, _ := c.searchEpochs(number)
			c.epochs = slices.Delete(c.epochs, index, index+1)
			delete(c.unpinnedEpochs, number)
		}
	}
}

// newEpoch returns the successor of the newest epoch, with each cut raised to the flushed index.
func (c *contents) newEpoch(wallTime int64) *Epoch {
	shardCount := len(c.shards)
	epoch := &Epoch{
		Number: c.getNextEpochNumber(), CatalogIndex: c.Index, SealedAt: wallTime, LeaseTime: c.LeaseTime,
		Cuts: make([]uint64, shardCount), ReportedAt: make([]int64, shardCount),
		OldestUnflushed: make([]int64, shardCount),
		ClusterVersion:  c.ClusterVersion,
	}
	if c.ClusterVersion >= model.Version040 {
		epoch.UnflushedTenants = make([]TenantFilter, shardCount)
	}
	if previous := c.getNewestEpoch(); previous != nil {
		copy(epoch.UnflushedTenants, previous.UnflushedTenants)
		copy(epoch.Cuts, previous.Cuts)
		copy(epoch.ReportedAt, previous.ReportedAt)
		copy(epoch.OldestUnflushed, previous.OldestUnflushed)
		epoch.keepReportAges(previous)
		epoch.RecoveryEpoch = previous.RecoveryEpoch
	}
	for index, shard := range c.shards {
		if shard.IsPending() { // It has acknowledged no batch, so its silence delays nothing.
			epoch.ReportedAt[index] = wallTime
		}
		if shard.FlushedIndex >= epoch.Cuts[index] {
			epoch.Cuts[index], epoch.OldestUnflushed[index] = shard.FlushedIndex, math.MaxInt64
		}
	}
	return epoch
}

// keepReportAges moves the report times that e has from previous along with a backward step of the cluster time, which
// would otherwise make an unreachable shard look current.
func (e *Epoch) keepReportAges(previous *Epoch) {
	step := time.Duration(e.SealedAt-previous.SealedAt) - (e.LeaseTime - previous.LeaseTime)
	if step >= -model.MaxClockOffset || e.ClusterVersion < model.Version030 {
		return
	}
	for index, reportedAt := range e.ReportedAt {
		e.ReportedAt[index] = max(reportedAt+int64(step), 0)
	}
}

func (c *contents) applyShardReport(epoch *Epoch, report ShardReport) {
	c.applyTenantHashes(&report)
	epoch.Cuts[report.Shard] = report.AppliedIndex
	epoch.ReportedAt[report.Shard] = report.ReportedAt
	epoch.OldestUnflushed[report.Shard] = report.OldestUnflushed
	if epoch.UnflushedTenants != nil {
		epoch.UnflushedTenants[report.Shard] = report.UnflushedTenants
	}
	if shard := c.shards[report.Shard]; shard.Leader != report.Leader || shard.ReportedTerm != report.Term ||
		!slices.Equal(shard.Voters, report.Voters) {
		updatedShard := *shard
		updatedShard.ReportedTerm = report.Term
		updatedShard.Leader, updatedShard.Voters = report.Leader, report.Voters
		c.shards[report.Shard] = &updatedShard
	}
}

func (c *contents) getNewestEpoch() *Epoch {
	if len(c.epochs) == 0 {
		return nil
	}
	return c.epochs[len(c.epochs)-1]
}

func (c *contents) getNextEpochNumber() model.EpochNumber {
	if newest := c.getNewestEpoch(); newest != nil {
		return newest.Number + 1
	}
	return 1
}

func (c *contents) searchEpochs(number model.EpochNumber) (int, bool) {
	return slices.BinarySearchFunc(c.epochs, number, func(epoch *Epoch, number model.EpochNumber) int {
		return cmp.Compare(epoch.Number, number)
	})
}

func (c *contents) getEpoch(number model.EpochNumber) *Epoch {
	if index, exists := c.searchEpochs(number); exists {
		return c.epochs[index]
	}
	return nil
}

// getTenantEpoch returns the epoch with the given number if it is recent or tenant has pinned it, and else nil.
func (c *contents) getTenantEpoch(tenant string, number model.EpochNumber) *Epoch {
	if epoch := c.getEpoch(number); epoch != nil && (c.isRecent(epoch) || c.isPinned(tenant, number)) {
		return epoch
	}
	return nil
}

// GetNewestEpoch returns the newest sealed epoch, or nil before the first.
func (s *State) GetNewestEpoch() *Epoch {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.getNewestEpoch()
}

// GetEpoch returns the epoch with the given number, or nil if no tenant can read it.
func (s *State) GetEpoch(number model.EpochNumber) *Epoch {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.getEpoch(number)
}

// GetOldestEpoch returns the oldest readable epoch, or nil before the first.
func (s *State) GetOldestEpoch() *Epoch {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if len(s.epochs) == 0 {
		return nil
	}
	return s.epochs[0]
}
