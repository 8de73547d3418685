package catalog

import (
	"cmp"
	"slices"

	"github.com/epochstore/epochstore/internal/model"
)

// errUnsupportedCommand is the result both of a build that lacks a command and of one that may not use it yet, so
// that their states stay equal.
var errUnsupportedCommand = model.Errorf(model.CodeInvalidArgument,
	"the catalog command is unknown at the cluster's version; "+
		"upgrade all nodes and run `epochstore admin finalize-upgrade`")

// RaiseVersionCommand raises the cluster version to the highest that all members support.
type RaiseVersionCommand struct{}

// getRequiredVersion returns the lowest cluster version that has every field that c sets.
func (c *Command) getRequiredVersion() model.ClusterVersion {
	if c.Version == 1 {
		return 0
	}
	if c.PublishAnalysis != nil || c.Unarchive != nil || c.Recover.discardsLog() || c.Flush.needsVersion070() {
		return model.Version070
	}
	if c.SetRuleFile != nil && hasCopyingSignals(*c.SetRuleFile) || c.Import != nil && c.Import.Metadata != nil &&
		(len(c.Import.Metadata.RuleRemovalTimes) > 0 ||
			slices.ContainsFunc(c.Import.Metadata.RuleFiles, hasCopyingSignals)) {
		return model.Version070
	}
	if e := c.Erasure; e != nil && (e.Progress != nil && len(e.Progress.LabelMatches.Rules) > 0 ||
		e.Begin != nil && len(e.Begin.LabelMatches.Rules) > 0) {
		return model.Version070
	}
	if c.LateBatches != nil || c.Recover != nil && c.Recover.LaterRules != nil || c.Erasure.needsVersion060() ||
		c.Seal != nil && slices.ContainsFunc(c.Seal.Shards, func(report ShardReport) bool { return report.Term != 0 }) {
		return model.Version060
	}
	if c.UnverifiedLoss != nil {
		return model.Version060
	}
	if c.Absence != nil || c.Import != nil && slices.ContainsFunc(c.Import.Parts, func(part Part) bool { return part.IsAbsent() }) {
		return model.Version060
	}
	if c.RevokeToken != nil || c.SetRedaction != nil && c.SetRedaction.ExpectedRevision != nil {
		return model.Version060
	}
	if c.RestorePoint.needsVersion060() || c.Import != nil && len(c.Import.Erasures)+len(c.Import.IssuedCopies) > 0 {
		return model.Version060
	}
	if c.Import != nil && c.Import.Metadata != nil && (len(c.Import.Metadata.LostIndexes) > 0 || c.Import.Metadata.HasErasedTimes) {
		return model.Version060
	}
	if c.SetRuleFile != nil && hasGroupCreationTimes(*c.SetRuleFile) ||
		c.Import != nil && c.Import.Metadata != nil && slices.ContainsFunc(c.Import.Metadata.RuleFiles, hasGroupCreationTimes) {
		return model.Version060
	}
	if c.Pin != nil && len(c.Pin.Creators) > 0 || c.Recover != nil || c.Rollups != nil || c.Degrade != nil || c.SetLookupRoot != nil {
		return model.Version050
	}
	if c.SplitManifest != nil || c.SetRetention != nil && len(c.SetRetention.ShorterPeriods) > 0 {
		return model.Version050
	}
	if c.AddShards != nil || c.FinishSplit != nil || c.SetWeights != nil || c.SetRedaction != nil || c.Erasure != nil {
		return model.Version050
	}
	if c.RestorePoint != nil || c.SetRuleFile != nil || c.ExtendPin != nil ||
		c.Import != nil && (c.Import.Metadata != nil || c.Import.File != nil || c.Import.LostSince != 0) {
		return model.Version050
	}
	if c.Seal != nil && slices.ContainsFunc(c.Seal.Refusals, func(key RefusalKey) bool { return key.IsRare }) {
		return model.Version050
	}
	if c.Seal != nil &&
		slices.ContainsFunc(c.Seal.Shards, func(report ShardReport) bool { return len(report.TenantHashes) > 0 }) {
		return model.Version050
	}
	if c.CopyIDGap != 0 || c.Seal != nil && c.Seal.hasVersion040ReportFields() ||
		c.Import != nil && c.Import.StagingID != 0 || c.Rewrite != nil && len(c.Rewrite.ExpiredTenants) > 0 {
		return model.Version040
	}
	return model.Version030
}

func (s *SealCommand) hasVersion040ReportFields() bool {
	return s.ReportedIndex != 0 || len(s.Refusals) > 0 || s.MaxRefusalKeys != 0 || len(s.RefusalAges) > 0 ||
		slices.ContainsFunc(s.Shards, func(report ShardReport) bool { return report.UnflushedTenants != 0 })
}

// RemoveReportFieldsAfter clears the fields about the reports that version lacks.
func (s *SealCommand) RemoveReportFieldsAfter(version model.ClusterVersion) {
	if version < model.Version060 {
		for index := range s.Shards {
			s.Shards[index].Term = 0
		}
	}
	if version < model.Version050 {
		for index := range s.Shards {
			s.Shards[index].TenantHashes = nil
		}
	}
	if version < model.Version040 {
		s.ReportedIndex, s.Refusals, s.MaxRefusalKeys, s.RefusalAges = 0, nil, 0, nil
		for index := range s.Shards {
			s.Shards[index].UnflushedTenants = 0
		}
	}
}

func (c *contents) raiseVersion() error {
	target := c.ClusterVersion
	for _, node := range c.nodes {
		target = max(target, node.MaxVersion)
	}
	for _, node := range c.listNodes() {
		switch {
		case node.MaxVersion < target:
			return model.Errorf(model.CodeConflict,
				"node name=%q supports max_version=%d, below version=%d; upgrade it",
				node.Name, node.MaxVersion, target)
		case !node.Up && target > c.ClusterVersion:
			return model.Errorf(model.CodeConflict,
				"node name=%q is down, and may have been rolled back; start or remove it", node.Name)
		}
	}
	if epoch := c.getNewestEpoch(); epoch != nil && c.ClusterVersion < model.Version040 && target >= model.Version040 {
		c.Version040Time, c.Version040LeaseTime = max(c.RetentionTime, epoch.SealedAt), c.LeaseTime
	}
	if epoch := c.getNewestEpoch(); epoch != nil && c.ClusterVersion < model.Version050 && target >= model.Version050 {
		c.UnleasedSpreadTime = max(c.RetentionTime, epoch.SealedAt)
	}
	if c.ClusterVersion < model.Version060 && target >= model.Version060 {
		c.raiseDeletionBarriers()
	}
	c.ClusterVersion = target
	return nil
}

// checkEpochVersion returns CodeGone if this build lacks the query rules of epoch, and so could return other bytes.
func checkEpochVersion(epoch *Epoch) error {
	if epoch.ClusterVersion < model.MinClusterVersion {
		return model.Errorf(model.CodeGone, "the snapshot predates an upgrade that changed query results "+
			"(it has cluster_version=%d, and this release reads %d or later); create a new snapshot",
			epoch.ClusterVersion, model.MinClusterVersion)
	}
	return nil
}

// GetClusterVersion returns the version whose commands, messages and formats every member can read.
func (s *State) GetClusterVersion() model.ClusterVersion {
	return cmp.Or(s.getScalars().ClusterVersion, s.savedVersion)
}

func (c *contents) upgradeToVersion030() {
	if epoch := c.getNewestEpoch(); epoch != nil && c.ClusterVersion < model.Version030 {
		c.UpgradeTime = max(c.RetentionTime, epoch.SealedAt, slices.Max(epoch.ReportedAt))
	}
	c.ClusterVersion = max(c.ClusterVersion, model.Version030)
}

// GetUpgradeTime returns the highest clock reading in the last epoch before the upgrade to 0.3.0, in Unix nanoseconds.
// It is zero if the cluster never ran an earlier release.
func (s *State) GetUpgradeTime() int64 { return s.getScalars().UpgradeTime }

// GetVersion040Time returns when an upgrade reached model.Version040, in Unix nanoseconds. It is zero before that, and
// in a cluster that started at that version or a later one.
func (s *State) GetVersion040Time() int64 { return s.getScalars().Version040Time }
