package catalog

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

const (
	// FlushUploadDelay is the time after RestorePoint.DueAt from which its flushed parts get objects instead of
	// awaiting a merge.
	FlushUploadDelay = 90 * time.Second
	// RestorePointTimeout is the time after RestorePoint.DueAt at which the lack of its backup is an error, because the
	// previous one is then almost 5 minutes old.
	RestorePointTimeout = 3 * time.Minute
	// restorePointPeriod is the time from a RestorePoint with a backup until the next is due.
	restorePointPeriod = 100 * time.Second
)

// RestorePoint is an epoch whose rows and batch index records are kept in other parts than later ones, so that a backup
// can list exactly them. The catalog has at most one. It is immutable, and its methods accept nil.
type RestorePoint struct {
	Epoch model.EpochNumber // It has a prefix of each spread sender too.
	Cuts  model.Cuts        // No flush crosses them.
	// Time is that of the oldest shard report in the epoch, which has every batch that was acknowledged earlier.
	Time      int64
	LeaseTime time.Duration
	IsUrgent  bool `cbor:",omitempty"` // Its flushes and uploads start at once.
	// DueAt is the lease time from which its delays count. It precedes LeaseTime if a fault has delayed or replaced it.
	DueAt      time.Duration
	IsBackedUp bool `cbor:",omitempty"`
}

// RestorePointCommand changes the state of backups. Any of its fields can be set.
type RestorePointCommand struct {
	// Begins replaces the RestorePoint at the next seal whose epoch has a prefix of all senders.
	Begins bool `cbor:",omitempty"`
	// IsUrgent applies to the RestorePoint that is about to begin, or else to the current one.
	IsUrgent bool `cbor:",omitempty"`
	// ConfirmsBackup precedes the first backup of a RestorePoint. See BackupState.RequiresPoint.
	ConfirmsBackup bool `cbor:",omitempty"`
	// BackedUpEpoch is that of a RestorePoint whose backup is written.
	BackedUpEpoch model.EpochNumber `cbor:",omitempty"`
	// FinishedImportKey clears the BackupState.UnfinishedImport with that key. The newest epoch must have its streams.
	FinishedImportKey string `cbor:",omitempty"`
	// AcceptsWrites clears BackupState.AwaitsRestore.
	AcceptsWrites bool `cbor:",omitempty"`
	// ProtectingKeys replaces those of the BackupState.
	ProtectingKeys *ProtectingKeys `cbor:",omitempty"`
	Rollback       *Rollback       `cbor:",omitempty"`
}

// Rollback is the discovery that the data directories are older than a backup of their cluster.
type Rollback struct {
	Key       string // Of the copy of that backup.
	LostSince int64  // Unix nanoseconds.
}

func (c *RestorePointCommand) needsVersion060() bool {
	return c != nil && (c.AcceptsWrites || c.ProtectingKeys != nil || c.Rollback != nil)
}

// ProtectingKeys has keys of the bucket whose existence forbids the deletion of objects. A value is the lease time
// since which listings have lacked the key, or zero. It is immutable.
type ProtectingKeys map[string]time.Duration

// BackupState is what the writers of backups share.
type BackupState struct {
	Point     *RestorePoint        `cbor:",omitempty"`
	Requested *RestorePointCommand `cbor:",omitempty"` // The RestorePoint that is about to begin.
	// NextDueAt is the latest DueAt of the next RestorePoint, or zero before the first backup.
	NextDueAt time.Duration `cbor:",omitempty"`
	// RequiresPoint forbids a backup of just the parts that have an object, which would replace one of a RestorePoint.
	RequiresPoint bool `cbor:",omitempty"`
	// RestoredThrough is the latest RestorePoint.Time of an imported backup.
	RestoredThrough int64 `cbor:",omitempty"`
	// UnfinishedImport is the imported backup whose streams some shards can still lack, or nil.
	UnfinishedImport *BackupFile `cbor:",omitempty"`
	// AwaitsRestore is set from the creation of a cluster whose bucket can have a backup. It is never set again, so an
	// outdated State errs toward refusals. See CheckRestore.
	AwaitsRestore bool `cbor:",omitempty"`

	// FenceIndex is that of the seal since which the requested RestorePoint has waited for the registration of a spread
	// sender, or zero. See State.FencesAllTenants.
	FenceIndex uint64 `cbor:",omitempty"`
	// RollbackKey is the Rollback.Key of the last one.
	RollbackKey string `cbor:",omitempty"`

	ProtectingKeys ProtectingKeys `cbor:",omitempty"`
	IssuedCopies   IssuedCopies   `cbor:",omitzero"`
}

// BackupFile is a backup in the object store.
type BackupFile struct {
	Key       string
	SizeBytes int64
	Checksum  uint64
}

// Includes reports whether part has only rows, or batch index records, up to the cuts of p. Any other part has only
// later ones.
func (p *RestorePoint) Includes(part *Part) bool {
	switch {
	case p == nil:
		return false
	case part.Kind == BatchIndex:
		return part.Log.Through == 0 || part.Log.Through <= p.Cuts.GetIndex(part.Log.Shard) // Zero after an import.
	default:
		return part.AllRowsEpoch <= p.Epoch
	}
}

func (p *RestorePoint) isListed(part *Part) bool {
	return part.IsLive() && p.Includes(part) && (part.Kind == BatchIndex || len(part.Segments) > 0)
}

// AwaitsObject reports whether the backup of p lists part, which has files but no object yet.
func (p *RestorePoint) AwaitsObject(part *Part) bool {
	return p.isListed(part) && len(part.Locations) > 0 && !part.HasObject()
}

// GetCut returns the log index of shard at which a flush must end, or zero.
func (p *RestorePoint) GetCut(shard model.ShardID) uint64 {
	if p == nil {
		return 0
	}
	return p.Cuts.GetIndex(shard)
}

// IsCrossedBy reports whether log has entries on both sides of its shard's cut.
func (p *RestorePoint) IsCrossedBy(log model.LogRange) bool {
	return log.After < p.GetCut(log.Shard) && p.GetCut(log.Shard) < log.Through
}

// HasWaited reports whether p is urgent, or has been due for delay at leaseTime.
func (p *RestorePoint) HasWaited(delay, leaseTime time.Duration) bool {
	return p != nil && (p.IsUrgent || leaseTime-p.DueAt >= delay)
}

// IsInOverduePoint reports whether the backup that will list part is so late that no merge should replace part by one
// without an object. The backup needs a moment without any such part, which a series of merges can postpone
// indefinitely.
func (s *State) IsInOverduePoint(part *Part) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	point := s.Backups.Point
	return point.Includes(part) && point.IsOverdue(s.LeaseTime)
}

// IsOverdue reports whether p lacks its backup, and is urgent or has been due for FlushUploadDelay at leaseTime.
func (p *RestorePoint) IsOverdue(leaseTime time.Duration) bool {
	return p.HasWaited(FlushUploadDelay, leaseTime) && !p.IsBackedUp
}

// IsFlushed reports whether shards are flushed through the cuts of p.
func (p *RestorePoint) IsFlushed(shards []*Shard) bool {
	return !slices.ContainsFunc(shards, p.awaitsFlush)
}

func (p *RestorePoint) awaitsFlush(shard *Shard) bool { return shard.FlushedIndex < p.GetCut(shard.ID) }

func (c *contents) updateRestorePoint(command *RestorePointCommand) {
	backups := &c.Backups
	backups.RequiresPoint = backups.RequiresPoint || command.ConfirmsBackup
	backups.AwaitsRestore = backups.AwaitsRestore && !command.AcceptsWrites
	if rollback := command.Rollback; rollback != nil && rollback.Key != backups.RollbackKey {
		backups.RollbackKey = rollback.Key
		c.addLosses(Loss{Times: model.TimeRange{Start: rollback.LostSince, End: c.getImportTime()}})
	}
	if command.ProtectingKeys != nil {
		backups.ProtectingKeys = nil // An empty map would not survive a checkpoint.
		if len(*command.ProtectingKeys) > 0 {
			backups.ProtectingKeys = *command.ProtectingKeys
		}
	}
	if file := backups.UnfinishedImport; file != nil && file.Key == command.FinishedImportKey {
		backups.UnfinishedImport = nil
		c.cancelRestorePoint() // One that began since the import can lack its streams.
	}
	if backups.Point != nil && backups.Point.Epoch == command.BackedUpEpoch {
		point := *backups.Point
		point.IsBackedUp, backups.Point, backups.NextDueAt = true, &point, point.LeaseTime+restorePointPeriod
	}
	switch {
	case command.Begins || backups.Requested != nil:
		isUrgent := command.IsUrgent || backups.Requested != nil && backups.Requested.IsUrgent
		backups.Requested = &RestorePointCommand{Begins: true, IsUrgent: isUrgent}
	case command.IsUrgent && backups.Point != nil:
		point := *backups.Point
		point.IsUrgent, backups.Point = true, &point
	}
}

// beginRestorePoint must follow updateHeldEpochs. The cuts of epoch are not below any flushed index.
func (c *contents) beginRestorePoint(epoch *Epoch, seal *SealCommand) {
	if c.Backups.Requested == nil || !c.hasPrefixOfAllSenders(seal) {
		return
	}
	point := &RestorePoint{
		Epoch: epoch.Number, Cuts: epoch.Cuts, Time: epoch.SealedAt, LeaseTime: epoch.LeaseTime,
		IsUrgent: c.Backups.Requested.IsUrgent, DueAt: min(cmp.Or(c.Backups.NextDueAt, epoch.LeaseTime), epoch.LeaseTime),
	}
	if c.Backups.Point != nil && c.Backups.NextDueAt == 0 && c.ClusterVersion >= model.Version060 {
		point.DueAt = c.Backups.Point.DueAt // Otherwise each replacement would postpone the first backup.
	}
	for _, reportedAt := range epoch.ReportedAt {
		if reportedAt != 0 {
			point.Time = min(point.Time, reportedAt)
		}
	}
	c.Backups.Point, c.Backups.Requested, c.Backups.FenceIndex = point, nil, 0
}

// hasPrefixOfAllSenders reports that of the epoch of seal, and updates BackupState.FenceIndex. Each registration of a
// spread sender holds an epoch, so with many tenants no seal is free of holds. All tenants then count as registered at
// FenceIndex.
func (c *contents) hasPrefixOfAllSenders(seal *SealCommand) bool {
	backups := &c.Backups
	switch {
	case !c.hasHeldEpochs():
		return true
	case seal.LacksReports || c.ClusterVersion < model.Version060:
		backups.FenceIndex = 0 // The fence would delay acknowledgements throughout an outage.
	case backups.FenceIndex == 0:
		backups.FenceIndex = c.Index
	default:
		return seal.ReportedIndex >= backups.FenceIndex
	}
	return false
}

// FencesAllTenants reports whether the batches of every tenant must be ordered as if it had a spread sender.
func (s *State) FencesAllTenants() bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.Backups.FenceIndex != 0
}

// cancelRestorePoint follows a command after which the parts that the RestorePoint includes are no longer its epoch.
func (c *contents) cancelRestorePoint() { c.Backups.Point = nil }

// checkRestorePoint refuses a flush or a manifest file with rows from both sides of the RestorePoint.
func (c *contents) checkRestorePoint(command *Command) error {
	point := c.Backups.Point
	isLater := func(part Part) bool { return !point.Includes(&part) }
	if command.Flush != nil && int(command.Flush.Log.Shard) < len(c.shards) && point.IsCrossedBy(command.Flush.Log) ||
		command.Archive != nil && point != nil && slices.ContainsFunc(command.Archive.Inputs, isLater) {
		return model.Errorf(model.CodeConflict, "the new part would cross the restore point at epoch=%d", point.Epoch)
	}
	return nil
}

// BackupListing is the parts of a backup at one catalog index.
type BackupListing struct {
	BackupState
	Index            uint64
	ImportedClusters []uint64
	Metadata         BackupMetadata
	Retention        RetentionPolicy // The current one.
	ErasureIDs       []uint64        // Of all erasures, also the ended ones.
	// Parts are the live parts that Point includes. A lost one stays, so that its reads fail after a restore too.
	Parts []*Part
	// UnflushedShards and PendingPartCount, of the Parts that await an object, are what keeps Point from a backup.
	UnflushedShards  []model.ShardID
	PendingPartCount int
}

// IsComplete reports whether the objects of l.Parts have all that remains of the epoch of l.Point.
func (l *BackupListing) IsComplete() bool {
	return l.Point != nil && len(l.UnflushedShards) == 0 && l.PendingPartCount == 0
}

// ListBackup returns the BackupListing of the current RestorePoint.
func (s *State) ListBackup() BackupListing {
	s.mutex.Lock()
	parts, shards, current := s.parts.byID.Copy(), slices.Clone(s.shards), s.scalars
	s.mutex.Unlock()
	listing := BackupListing{
		BackupState: current.Backups, Index: current.Index, ImportedClusters: current.ImportedClusters,
	}
	if listing.Point == nil {
		return listing
	}
	listing.Metadata, listing.Retention = current.getBackupMetadata(), current.Retention.Current
	for index := range current.Erasures {
		listing.ErasureIDs = append(listing.ErasureIDs, current.Erasures[index].ID)
	}
	for _, shard := range shards {
		if listing.Point.awaitsFlush(shard) {
			listing.UnflushedShards = append(listing.UnflushedShards, shard.ID)
		}
	}
	for _, part := range parts.Scan {
		if listing.Point.isListed(part) {
			listing.Parts = append(listing.Parts, part)
			if listing.Point.AwaitsObject(part) {
				listing.PendingPartCount++
			}
		}
	}
	listing.labelIndexesByRange(&current, shards)
	return listing
}

// GetBackupState returns the current BackupState.
func (s *State) GetBackupState() BackupState { return s.getScalars().Backups }

// GetRestorePoint returns the current RestorePoint, or nil.
func (s *State) GetRestorePoint() *RestorePoint {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.Backups.Point
}

// HasRecords reports whether the cluster has a part, or records in the logs of its newest epoch.
func (s *State) HasRecords() bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return len(s.epochs) > 0 && s.hasRecords()
}

// HasRules reports whether the cluster has a rule file or redaction rules, which need a backup even without records.
func (s *State) HasRules() bool {
	current := s.getScalars()
	return len(current.RuleFiles) > 0 || len(current.Redactions) > 0
}

// LacksRestorePoint reports whether no RestorePoint has had a backup, although some records are too old for that.
func (s *State) LacksRestorePoint() bool {
	current := s.getScalars()
	if current.Backups.RequiresPoint || !s.HasRecords() {
		return false
	}
	isOld := func(part *Part) bool { // An idle shard has parts without records.
		return len(part.Segments) > 0 && part.CreatedAt < current.LeaseTime-RestorePointTimeout
	}
	return current.ClusterVersion < model.Version050 || len(s.ListParts(isOld)) > 0
}

// GetRollbackKey returns BackupState.RollbackKey until the operator has deleted that key, and else "".
func (s *State) GetRollbackKey() string {
	backups := s.GetBackupState()
	if missedAt, isKnown := backups.ProtectingKeys[backups.RollbackKey]; !isKnown || missedAt != 0 {
		return ""
	}
	return backups.RollbackKey
}
