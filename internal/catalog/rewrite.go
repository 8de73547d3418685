package catalog

import (
	"slices"
	"sort"

	"github.com/epochstore/epochstore/internal/model"
)

// MergePlan is what a merge must preserve so that pinned epochs can read its outputs in place of its inputs.
// It stays sufficient however late the merge commits, because only the newest or a pinned epoch can be pinned.
type MergePlan struct {
	// Horizon is the oldest epoch that a tenant of the inputs has pinned or can still pin.
	Horizon model.EpochNumber
	// Histories are the flushed inputs whose stream history a pinned epoch reads.
	Histories []*Part
	// CommitEpochs has, for each flushed input, the cuts that pins of its tenants can have.
	CommitEpochs map[model.PartID]model.CommitEpochs
}

// KeepsCommitEpochs reports whether a merge with the given MergePlan.Horizon keeps those of the rows of p.
func (p *Part) KeepsCommitEpochs(horizon model.EpochNumber) bool { return p.getWholeEpoch() > horizon }

// PlanMerge returns the MergePlan of live parts with rows.
func (s *State) PlanMerge(inputs []*Part) MergePlan {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.planMerge(inputs)
}

func (c *contents) planMerge(inputs []*Part) MergePlan {
	plan := MergePlan{Horizon: c.getNextEpochNumber() - 1, CommitEpochs: map[model.PartID]model.CommitEpochs{}}
	for _, input := range inputs {
		for _, segment := range input.Segments {
			if groups := c.pins[segment.Tenant].Groups; len(groups) > 0 {
				plan.Horizon = min(plan.Horizon, groups[0].Epoch)
			}
		}
		if !input.IsOwnFlush() {
			continue
		}
		epochs := c.listPinnableEpochs(input.Log)
		if len(epochs) > 0 {
			plan.Histories = append(plan.Histories, input)
		}
		plan.CommitEpochs[input.ID] = c.selectCommitEpochs(input, epochs)
	}
	return plan
}

// searchCuts returns the index in c.epochs of the first epoch whose cut of shard is at least logIndex.
func (c *contents) searchCuts(shard model.ShardID, logIndex uint64) int {
	return sort.Search(len(c.epochs), func(index int) bool { return c.epochs[index].Cuts.GetIndex(shard) >= logIndex })
}

// findFirstEpoch returns the first epoch that includes a flushed log entry, among the readable and future ones and that
// of the RestorePoint.
func (c *contents) findFirstEpoch(shard model.ShardID, logIndex uint64) model.EpochNumber {
	epoch := c.getNextEpochNumber()
	if index := c.searchCuts(shard, logIndex); index < len(c.epochs) {
		epoch = c.epochs[index].Number
	}
	if point := c.Backups.Point; point != nil && logIndex <= point.GetCut(shard) {
		return min(epoch, point.Epoch)
	}
	return epoch
}

// listPinnableEpochs returns the pinned epochs, and the newest one, whose cut is in [log.After, log.Through).
func (c *contents) listPinnableEpochs(log model.LogRange) []*Epoch {
	epochs := c.epochs[c.searchCuts(log.Shard, log.After):c.searchCuts(log.Shard, log.Through)]
	return slices.DeleteFunc(slices.Clone(epochs), func(epoch *Epoch) bool {
		return c.pinGroupCounts[epoch.Number] == 0 && epoch != c.getNewestEpoch()
	})
}

// selectCommitEpochs omits the epochs of other tenants, because each distinct value makes the merged column larger.
func (c *contents) selectCommitEpochs(flushedPart *Part, pinnable []*Epoch) (selectedEpochs model.CommitEpochs) {
	for _, epoch := range pinnable {
		if epoch == c.getNewestEpoch() || hasPinIn(c.pins, flushedPart, epoch.Number, epoch.Number+1) {
			selectedEpochs = append(selectedEpochs,
				model.EpochCut{Epoch: epoch.Number, Cut: epoch.Cuts.GetIndex(flushedPart.Log.Shard)})
		}
	}
	return append(selectedEpochs, model.EpochCut{Epoch: flushedPart.AllRowsEpoch, Cut: flushedPart.Log.Through})
}

// IsMergeable is false for a part that was imported or masked after a pin of its tenant. Without commit epochs, that pin
// could not exclude the rows from a merged part. The same holds for a pin during an Absence.
func (s *State) IsMergeable(part *Part) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if part.GetAbsence().FirstEpoch != 0 && !part.GetAbsence().precedes(s.planMerge([]*Part{part}).Horizon) {
		return false
	}
	return part.HasCommitEpochs ||
		(part.getWholeEpoch() < s.getNextEpochNumber() && !hasPinIn(s.pins, part, 0, part.getWholeEpoch()))
}

func countRows(parts ...Part) (rowCount int64) {
	for _, part := range parts {
		for _, segment := range part.Segments {
			rowCount += segment.RowCount
		}
	}
	return rowCount
}

// selectTenants returns parts with only the segments of tenants.
func selectTenants(parts []Part, tenants []string) (selectedParts []Part) {
	if len(tenants) == 0 {
		return nil
	}
	for _, part := range parts {
		part.Segments = slices.DeleteFunc(slices.Clone(part.Segments), func(segment model.Segment) bool {
			return !slices.Contains(tenants, segment.Tenant)
		})
		selectedParts = append(selectedParts, part)
	}
	return selectedParts
}

func (c *contents) validateRewrite(command *RewriteCommand, inputs []Part) error {
	if err := c.validateOutputs(slices.Concat(command.Outputs, command.Histories)...); err != nil {
		return err
	}
	if err := checkAbsentInputs(inputs, command.Horizon); err != nil && len(command.Outputs) > 0 {
		return err
	}
	if len(command.ExpiredTenants) > 0 && command.Horizon != 0 {
		return model.Errorf(model.CodeInvalidArgument, "a rewrite with horizon=%d cannot expire rows", command.Horizon)
	}
	inputRows := countRows(inputs...) - countRows(selectTenants(inputs, command.ExpiredTenants)...)
	outputRows := countRows(command.Outputs...)
	if (len(command.Outputs) > 0 || command.Horizon != 0) && inputRows != outputRows {
		return model.Errorf(model.CodeInvalidArgument, "the rewrite has %d input rows and %d output rows",
			inputRows, outputRows)
	}
	for index := 0; command.Horizon != 0 && index < len(inputs); index++ {
		input := &inputs[index]
		requiredPlan := c.planMerge([]*Part{input})
		hasHistory := slices.ContainsFunc(command.Histories, func(history Part) bool {
			return history.Log == input.Log
		})
		if command.Horizon > requiredPlan.Horizon ||
			(input.KeepsCommitEpochs(command.Horizon) && !input.HasCommitEpochs) ||
			(len(requiredPlan.Histories) > 0 && !hasHistory) {
			return model.Errorf(model.CodeConflict, "the merge with horizon=%d lacks commit epochs or the history of "+
				"part=%d, which pinned epochs from epoch=%d read", command.Horizon, input.ID, requiredPlan.Horizon)
		}
	}
	return nil
}

func (c *contents) commitRewrite(command *RewriteCommand) error {
	inputs, err := c.getLiveParts(command.Inputs)
	if err == nil {
		err = c.validateRewrite(command, inputs)
	}
	if err != nil {
		return err
	}
	outputKind, nextEpoch := Rewritten, c.getNextEpochNumber()
	visibility := Visibility{FirstRowEpoch: nextEpoch, AllRowsEpoch: nextEpoch}
	if command.Horizon != 0 {
		visibility = mergeVisibility(inputs, command.Horizon)
	}
	if command.Horizon != 0 || len(command.ExpiredTenants) > 0 {
		visibility.inheritFirstCommitEpoch(inputs)
	}
	if len(command.Outputs) == 0 {
		c.recordExpiry(inputs)
	}
	c.recordExpiry(selectTenants(inputs, command.ExpiredTenants))
	hasRestorePointInput := false
	for _, input := range inputs {
		hasRestorePointInput = hasRestorePointInput || c.Backups.Point.Includes(&input)
		if input.Kind == BatchIndex {
			outputKind = BatchIndex
			c.deletePart(&input)
			continue
		}
		input.EndEpoch, input.IsMerged = nextEpoch, command.Horizon != 0
		input.IsInLog = input.IsInLog && !input.IsMerged
		c.parts.replace(&input)
	}
	for _, output := range command.Outputs {
		output.Kind, output.Visibility = outputKind, visibility
		if hasRestorePointInput && !c.Backups.Point.Includes(&output) {
			c.cancelRestorePoint()
		}
		c.addPart(output, outputKind, nextEpoch)
	}
	for _, history := range command.Histories {
		c.addPart(history, StreamHistory, nextEpoch)
	}
	return nil
}

func mergeVisibility(inputs []Part, horizon model.EpochNumber) Visibility {
	mergedVisibility := Visibility{FirstRowEpoch: inputs[0].FirstRowEpoch}
	for _, input := range inputs {
		mergedVisibility.FirstRowEpoch = min(mergedVisibility.FirstRowEpoch, input.FirstRowEpoch)
		mergedVisibility.AllRowsEpoch = max(mergedVisibility.AllRowsEpoch, input.AllRowsEpoch)
	}
	mergedVisibility.HasCommitEpochs = mergedVisibility.AllRowsEpoch > horizon
	return mergedVisibility
}

// inheritFirstCommitEpoch sets FirstCommitEpoch if inputs can have rows that were committed before FirstRowEpoch.
func (v *Visibility) inheritFirstCommitEpoch(inputs []Part) {
	for _, input := range inputs {
		if epoch := max(input.GetFirstCommitEpoch(), 1); epoch < v.GetFirstCommitEpoch() { // Epochs start at 1.
			v.FirstCommitEpoch = epoch
		}
	}
}

// CountImports returns the number of backups that have been imported.
func (s *State) CountImports() int { return len(s.getScalars().ImportedClusters) }

// ListImportedClusters returns the IDs of the clusters whose backups have been imported. The result is immutable.
func (s *State) ListImportedClusters() []uint64 { return s.getScalars().ImportedClusters }
