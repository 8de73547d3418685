package catalog

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

const (
	// recoveryEpochGap and recoveryIDGap exceed the epochs, parts and copies of any commands that a recovery has lost.
	recoveryEpochGap = 1 << 20
	recoveryIDGap    = 1 << 32
)

// RecoverCommand fences nodes that the cluster cannot do without, and gives up what only they had. Earlier epochs can
// have rows that no longer exist, so it ends all of them, with their pins, and seals a new one.
type RecoverCommand struct {
	Nodes    []model.NodeID
	WallTime int64
	// IsCatalogRecovered marks the first command after a recovery of the catalog's own group.
	IsCatalogRecovered bool            `cbor:",omitempty"`
	Shards             []ShardRecovery `cbor:",omitempty"`
	// CompactedIndexes has the index through which a replica has discarded the log of a shard, or a payload is lost.
	// Above the shard's FlushedIndex, the catalog has lost the commit of a flush. Up to that, logged flushes lose their log.
	CompactedIndexes map[model.ShardID]uint64 `cbor:",omitempty"`
	// DeletedObjects are those that Nodes have deleted after commands that the catalog has lost.
	DeletedObjects []model.CopyID `cbor:",omitempty"`
	LaterRules     *LaterRules    `cbor:",omitempty"`
}

// ShardRecovery describes the log from which a shard without a majority continues. The indexes are zero if it continues
// from its last flush instead.
type ShardRecovery struct {
	Shard       model.ShardID
	CommitIndex uint64
	LastIndex   uint64
	// DiscardedIndex is the end of a surviving log that is given up for its lost payloads. The shard continues above it, so
	// that no replica takes those entries for flushed. It needs model.Version070.
	DiscardedIndex uint64 `cbor:",omitempty"`
	// Watermarks has, by tenant, the oldest one of the open streams. Their lost batches can have records from then on.
	Watermarks map[string]int64 `cbor:",omitempty"`
}

// discardsLog reports whether r, which can be nil, has a ShardRecovery.DiscardedIndex.
func (r *RecoverCommand) discardsLog() bool {
	return r != nil && slices.ContainsFunc(r.Shards, func(shard ShardRecovery) bool { return shard.DiscardedIndex != 0 })
}

// RecoveryPoint is where the log of a shard continued after its last recovery. The zero value means none.
type RecoveryPoint struct {
	Index     uint64 // Above every earlier cut, and every batch that was kept.
	LeaseTime time.Duration
}

// recovery is the lasting effect of a RecoverCommand.
type recovery struct {
	Epoch          model.EpochNumber
	DiscardedTimes []model.TimeRange // Of the rows that earlier epochs had, and Epoch lacks.
	// Lost commands can have committed the copies in [FirstUnknownCopy, FirstUnknownCopy+recoveryIDGap). Zero for none.
	FirstUnknownCopy model.CopyID
	// Nodes and WallTime are those of the command, since model.Version060.
	Nodes    []model.NodeID `cbor:",omitempty"`
	WallTime int64          `cbor:",omitempty"`
}

// RecoveryEffects is what a RecoverCommand gives up.
type RecoveryEffects struct {
	Losses          []Loss
	LostParts       TierUsage // The live parts without a copy on another node.
	LostRowCount    int64
	LosesBatchIndex bool // See LostIndex.
	// LosesReadableParts also covers the parts that only earlier epochs read.
	LosesReadableParts bool

	discardedTimes []model.TimeRange
	indexedLosses  []Loss  // Those of Losses whose keys can remain. It is empty before model.Version070.
	voidedIndexes  []*Part // See listVoidedIndexes.
}

// PreviewRecovery returns the effects that command would have now. The shards must exist.
func (s *State) PreviewRecovery(command *RecoverCommand) RecoveryEffects {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.previewRecovery(command)
}

func (c *contents) previewRecovery(command *RecoverCommand) (effects RecoveryEffects) {
	var discarded []Loss
	lostParts, indexesByShard := c.listLostParts(command), c.groupIndexesByShard()
	for _, part := range lostParts {
		effects.LosesReadableParts = effects.LosesReadableParts || !part.IsMerged
		if !part.IsLive() {
			continue
		}
		effects.LostParts.add(part)
		files, isVoided := c.listVoidedIndexes(part, indexesByShard[part.Log.Shard], command.WallTime)
		effects.voidedIndexes = append(effects.voidedIndexes, files...)
		for _, segment := range part.Segments {
			if !isVoided && c.ClusterVersion >= model.Version070 {
				effects.indexedLosses = append(effects.indexedLosses,
					Loss{Tenant: segment.Tenant, Times: segment.Times})
			}
			effects.LostRowCount += segment.RowCount
			effects.Losses = append(effects.Losses, Loss{Tenant: segment.Tenant, Times: segment.Times})
			discarded = append(discarded, Loss{Times: segment.Times})
		}
	}
	effects.LosesBatchIndex = slices.ContainsFunc(lostParts, func(part *Part) bool {
		return part.Kind == BatchIndex && part.IsLive() && !slices.Contains(effects.voidedIndexes, part)
	})
	epoch := c.getNewestEpoch()
	end := max(command.WallTime, epoch.SealedAt+1)
	addLogLoss := func(shard model.ShardID, lacksSealedEntries bool) {
		// A pending shard has no batches, unless the catalog has lost the end of its split.
		if int(shard) >= len(epoch.Cuts) || c.shards[shard].IsPending() && !command.IsCatalogRecovered {
			return
		}
		start := cmp.Or(epoch.ReportedAt[shard], epoch.SealedAt-int64(epoch.LeaseTime))
		// After a recovery the oldest time is unknown, but that recovery has stated the loss.
		if oldest := epoch.OldestUnflushed[shard]; lacksSealedEntries && oldest != math.MinInt64 {
			start = min(start, oldest)
			discarded = append(discarded, Loss{Times: model.TimeRange{Start: oldest, End: math.MaxInt64}})
		}
		effects.Losses = append(effects.Losses, Loss{Times: model.TimeRange{Start: start, End: end}})
	}
	for _, shard := range command.Shards {
		addLogLoss(shard.Shard, shard.CommitIndex < epoch.Cuts.GetIndex(shard.Shard))
		for tenant, watermark := range shard.Watermarks {
			effects.Losses = append(effects.Losses, Loss{Tenant: tenant, Times: model.TimeRange{Start: watermark, End: end}})
		}
	}
	for shard, index := range command.CompactedIndexes {
		if index > c.shards[shard].FlushedIndex {
			addLogLoss(shard, true)
		}
	}
	for _, loss := range mergeLosses(discarded) {
		effects.discardedTimes = append(effects.discardedTimes, loss.Times)
	}
	effects.Losses = mergeLosses(effects.Losses)
	return effects
}

// newLossFilter returns a function that reports whether r gives up a copy.
func (r *RecoverCommand) newLossFilter() func(Location) bool {
	deletedIDs := slices.Sorted(slices.Values(r.DeletedObjects))
	return func(location Location) bool {
		_, isDeleted := slices.BinarySearch(deletedIDs, location.Copy)
		return isDeleted || slices.Contains(r.Nodes, location.Node)
	}
}

// listLostParts returns the parts of which command leaves no copy.
func (c *contents) listLostParts(command *RecoverCommand) []*Part {
	isLost := command.newLossFilter()
	return selectParts(c.parts.byID, func(part *Part) bool {
		return !command.keepsLog(part) &&
			!slices.ContainsFunc(part.Locations, func(location Location) bool { return !isLost(location) })
	})
}

// removeDeletedObjects lets the mover upload the files of such a part again.
func (c *contents) removeDeletedObjects(command *RecoverCommand) {
	isLost := command.newLossFilter()
	for _, part := range selectParts(c.parts.byID, func(part *Part) bool {
		return slices.ContainsFunc(part.Locations, isLost)
	}) {
		updatedPart := *part
		updatedPart.Locations = slices.DeleteFunc(slices.Clone(part.Locations), isLost)
		c.parts.replace(&updatedPart)
	}
}

// ListFencedNodes returns the nodes that recoveries have given up.
func (s *State) ListFencedNodes() (ids []model.NodeID) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for id, reason := range s.retiredNodes {
		if reason == Fenced {
			ids = append(ids, id)
		}
	}
	return ids
}

func (c *contents) validateRecovery(command *RecoverCommand) error {
	if c.getNewestEpoch() == nil {
		return errNoEpoch
	}
	for _, id := range command.Nodes {
		if node := c.nodes[id]; node != nil && node.Up && !command.IsCatalogRecovered {
			return NewRunningNodeError(node)
		}
	}
	return nil
}

func (c *contents) applyRecovery(command *RecoverCommand) error {
	if err := c.validateRecovery(command); err != nil {
		return err
	}
	effects := c.previewRecovery(command)
	c.addLosses(effects.Losses...)
	c.appendLosses(effects.indexedLosses, Loss{})
	for _, file := range effects.voidedIndexes {
		c.deletePart(file)
	}
	for _, id := range command.Nodes {
		c.retireNode(id, Fenced)
	}
	c.removeDeletedObjects(command)
	c.releaseLostLogs(command)
	c.applyLaterRules(command.LaterRules)
	for _, part := range c.listLostParts(command) {
		c.addLostIndex(part)
		c.deletePart(part)
	}
	epoch := c.recoverShards(command)
	if len(command.Shards) > 0 {
		c.UnleasedSpreadTime = max(c.UnleasedSpreadTime, command.WallTime)
	}
	record := recovery{Epoch: epoch.Number, DiscardedTimes: effects.discardedTimes}
	if command.IsCatalogRecovered {
		record.FirstUnknownCopy = c.NextCopyID
		c.NextCopyID, c.NextPartID = c.NextCopyID+recoveryIDGap, c.NextPartID+recoveryIDGap
	}
	if c.ClusterVersion >= model.Version060 {
		record.Nodes, record.WallTime = command.Nodes, command.WallTime
	}
	c.Recoveries = append(slices.Clip(c.Recoveries), record)
	c.replaceEpochs(epoch)
	c.cancelRestorePoint()
	return nil
}

// recoverShards returns the first epoch after the recovery.
func (c *contents) recoverShards(command *RecoverCommand) *Epoch {
	previous := c.getNewestEpoch()
	for id, index := range command.CompactedIndexes {
		if shard := *c.shards[id]; index > shard.FlushedIndex {
			shard.FlushedIndex, shard.FlushedTerm, c.shards[id] = index, 0, &shard
		}
	}
	for _, log := range command.Shards {
		shard := *c.shards[log.Shard]
		shard.Recovery = RecoveryPoint{
			Index:     max(log.LastIndex, log.DiscardedIndex, shard.FlushedIndex, previous.Cuts.GetIndex(shard.ID)) + 1,
			LeaseTime: c.LeaseTime,
		}
		if log.LastIndex == 0 {
			shard.FlushedIndex, shard.FlushedTerm = shard.Recovery.Index, 0
		}
		c.shards[log.Shard] = &shard
	}
	// The copy keeps the state of outages and refusals.
	epoch, next := *previous, c.newEpoch(previous.SealedAt)
	epoch.Number, epoch.CatalogIndex = previous.Number+recoveryEpochGap, c.Index
	epoch.RecoveryEpoch = epoch.Number
	epoch.Cuts, epoch.OldestUnflushed, epoch.UnflushedTenants = next.Cuts, next.OldestUnflushed, next.UnflushedTenants
	epoch.ReportedAt = slices.Concat(previous.ReportedAt, next.ReportedAt[len(previous.ReportedAt):])
	clear(epoch.UnflushedTenants)
	for _, log := range command.Shards {
		if log.LastIndex != 0 {
			epoch.Cuts[log.Shard], epoch.OldestUnflushed[log.Shard] = c.shards[log.Shard].Recovery.Index, math.MinInt64
		}
	}
	return &epoch
}

// replaceEpochs makes epoch the only readable one.
func (c *contents) replaceEpochs(epoch *Epoch) {
	c.epochs, c.unpinnedEpochs = []*Epoch{epoch}, map[model.EpochNumber]*Epoch{epoch.Number: epoch}
	c.pins, c.pinGroupCounts, c.Holds = map[string]tenantPins{}, map[model.EpochNumber]int{}, nil
	c.Analyses, c.SpreadTenants = nil, maps.Clone(c.SpreadTenants)
	for name, tenant := range c.SpreadTenants {
		tenant.HeldEpoch = 0
		c.SpreadTenants[name] = tenant
	}
}

// ListDiscardedTimes returns the times of the rows that an epoch had, and that later recoveries have given up.
func (s *State) ListDiscardedTimes(epoch model.EpochNumber) (periods []model.TimeRange) {
	for _, record := range s.getScalars().Recoveries {
		switch {
		case epoch >= record.Epoch:
		case epoch > record.Epoch-recoveryEpochGap: // The catalog has lost the seal of that epoch.
			return []model.TimeRange{model.AllTime}
		default:
			periods = append(periods, record.DiscardedTimes...)
		}
	}
	return periods
}

// IsCopyOfLostCommand is isCopyOfLostCommand. No part of this catalog has such a copy.
func (s *State) IsCopyOfLostCommand(id model.CopyID) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.isCopyOfLostCommand(id)
}

// isCopyOfLostCommand reports whether a command that a recovery of the catalog has lost can have committed a copy. Its
// file can have rows that no other has.
func (c *contents) isCopyOfLostCommand(id model.CopyID) bool {
	return slices.ContainsFunc(c.Recoveries, func(record recovery) bool {
		return record.FirstUnknownCopy != 0 && id >= record.FirstUnknownCopy && id-record.FirstUnknownCopy < recoveryIDGap
	})
}
