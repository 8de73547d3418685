package catalog

import (
	"slices"

	"github.com/epochstore/epochstore/internal/model"
)

// BackupMetadata is what a cluster needs, beside the files of a backup, to recognize its batches and state its gaps.
type BackupMetadata struct {
	// Sharding is that of the cluster that wrote the backup. Its EndTime is RestorePoint.Time.
	Sharding        Sharding
	FormerShardings []Sharding       `cbor:",omitempty"`
	ExpiredThrough  map[string]int64 `cbor:",omitempty"`
	UpgradeTime     int64            `cbor:",omitempty"`
	Version040Time  int64            `cbor:",omitempty"`
	Losses          []Loss           `cbor:",omitempty"`
	LostIndexes     []LostIndex      `cbor:",omitempty"`
	RuleFiles       []RuleFile       `cbor:",omitempty"`
	Erasures        []Erasure        `cbor:",omitempty"` // Those that a restore would interrupt.
	// ExpiredTimes has State.GetExpiredTimes, where that can differ from ExpiredThrough.
	ExpiredTimes map[string]SignalTimes `cbor:",omitempty"`
	// HasUnindexedRows is State.HasUnindexedRows.
	HasUnindexedRows   bool  `cbor:",omitempty"`
	UnleasedSpreadTime int64 `cbor:",omitempty"`

	Redactions map[string]*Redaction `cbor:",omitempty"`

	RevokedTokens []RevokedToken `cbor:",omitempty"` // Empty before model.Version060.

	ErasedTimes    ErasedTimes `cbor:",omitempty"`
	HasErasedTimes bool        `cbor:",omitempty"` // False before model.Version060.

	RuleRemovalTimes RuleRemovalTimes `cbor:",omitempty"`
}

// Sharding is the shard count with which batches were routed until about EndTime, in Unix nanoseconds. That is zero
// if shards were added to reach the count, which then has not named any shared source.
type Sharding struct {
	ShardCount int
	EndTime    int64
}

// getBackupMetadata needs a RestorePoint.
func (s *scalars) getBackupMetadata() BackupMetadata {
	metadata := BackupMetadata{
		Sharding: Sharding{s.Cluster.ShardCount, s.Backups.Point.Time}, FormerShardings: s.FormerShardings,
		ExpiredThrough: s.ExpiredThrough, ExpiredTimes: s.listExpiredTimes(), UpgradeTime: s.UpgradeTime, Version040Time: s.Version040Time,
		HasUnindexedRows: s.hasUnindexedRows(), Losses: s.Losses, UnleasedSpreadTime: s.UnleasedSpreadTime, RuleFiles: s.RuleFiles,
		Erasures: s.listInterruptedErasures(), Redactions: s.Redactions, LostIndexes: s.LostIndexes, RevokedTokens: s.RevokedTokens,
		RuleRemovalTimes: s.RuleRemovalTimes,
	}
	if s.ClusterVersion >= model.Version060 {
		metadata.ErasedTimes, metadata.HasErasedTimes = s.listErasedTimes(), true
	}
	return metadata
}

func (c *contents) getImportTime() int64 {
	if epoch := c.getNewestEpoch(); epoch != nil {
		return max(c.RetentionTime, epoch.SealedAt)
	}
	return c.RetentionTime
}

func (c *contents) importMetadata(metadata *BackupMetadata) {
	c.importRuleFiles(metadata.RuleFiles)
	c.RuleRemovalTimes = c.RuleRemovalTimes.union(metadata.RuleRemovalTimes)
	c.importRedactions(metadata.Redactions)
	c.importRevokedTokens(metadata.RevokedTokens)
	c.Erasures = slices.Concat(metadata.Erasures, c.Erasures)
	importTime := c.getImportTime()
	// Nothing tells when the source cluster ended, or whether its senders will resend all that it has lost.
	lostTimes := model.TimeRange{Start: metadata.Sharding.EndTime, End: importTime}
	c.importLosses(metadata.Losses, lostTimes)
	shardings := slices.Concat(c.FormerShardings, metadata.FormerShardings)
	// A shard that had not reported can have made RestorePoint.Time much older than the batches of the others.
	shardings = append(shardings, Sharding{metadata.Sharding.ShardCount, max(metadata.Sharding.EndTime, importTime)})
	c.FormerShardings = nil
	for _, sharding := range shardings {
		index := slices.IndexFunc(c.FormerShardings, func(other Sharding) bool {
			return other.ShardCount == sharding.ShardCount
		})
		if index >= 0 {
			c.FormerShardings[index].EndTime = max(c.FormerShardings[index].EndTime, sharding.EndTime)
		} else if sharding.ShardCount != c.Cluster.ShardCount {
			c.FormerShardings = append(c.FormerShardings, sharding)
		}
	}
	c.importExpiry(metadata)
	c.importLostIndexes(metadata.LostIndexes)
	c.Backups.RestoredThrough = max(c.Backups.RestoredThrough, metadata.Sharding.EndTime)
	c.UpgradeTime = max(c.UpgradeTime, metadata.UpgradeTime)
	c.Version040Time = max(c.Version040Time, metadata.Version040Time)
	c.UnleasedSpreadTime = max(c.UnleasedSpreadTime, metadata.UnleasedSpreadTime)
}

func (s *scalars) hasUnindexedRows() bool { return len(s.ImportedClusters) > s.IndexedImportCount }

// HasUnindexedRows reports whether the cluster has rows from a backup without batch index files.
func (s *State) HasUnindexedRows() bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.hasUnindexedRows()
}

// GetRestoredThrough returns the latest RestorePoint.Time of an imported backup, or zero.
func (s *State) GetRestoredThrough() int64 { return s.getScalars().Backups.RestoredThrough }

// ListFormerShardings returns the other shard counts of the restored clusters. The result is immutable.
func (s *State) ListFormerShardings() []Sharding {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.FormerShardings
}

// shardKey is a shard of this cluster if shardCount is zero, and else one of a former Sharding.
type shardKey struct {
	shard      model.ShardID
	shardCount int
}

// listOverlappingShards returns shard, and the shards of the former Shardings that had some of its hash range.
func (s *scalars) listOverlappingShards(shard *Shard) []shardKey {
	keys, hashes := []shardKey{{shard: shard.ID}}, s.getHashRange(shard)
	for _, former := range s.FormerShardings {
		count := former.ShardCount
		for index := hashes.Index * count / hashes.Count; index*hashes.Count < (hashes.Index+1)*count; index++ {
			keys = append(keys, shardKey{model.ShardID(index), count})
		}
	}
	return keys
}
