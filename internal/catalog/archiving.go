package catalog

import (
	"slices"
	"sort"

	"github.com/epochstore/epochstore/internal/model"
)

// An epoch reads all rows of a manifest file or none. So its parts lie between the same two pins of their tenant, and
// the move changes no epoch's rows.

// ArchiveGroup is equal for the parts of one tenant that can share a manifest file. It is the newest pinned epoch that
// reads none of their rows, or zero.
type ArchiveGroup model.EpochNumber

// FindArchiveGroup reports whether part can move into a manifest file, and with which others.
func (s *State) FindArchiveGroup(part *Part) (_ ArchiveGroup, isArchivable bool) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.findArchiveGroup(part)
}

func (c *contents) findArchiveGroup(part *Part) (_ ArchiveGroup, isArchivable bool) {
	if part.Kind != Rewritten || !part.IsLive() || part.GetTier() != model.Cold || len(c.epochs) == 0 ||
		!part.GetAbsence().precedes(c.epochs[0].Number) {
		return 0, false
	}
	// An unarchived part has no BeginEpoch, although a pin can exclude its rows.
	isExcluded := c.ClusterVersion >= model.Version070 && part.getWholeEpoch() > c.epochs[0].Number
	if part.BeginEpoch <= c.epochs[0].Number && !isExcluded {
		return 0, true
	}
	if c.ClusterVersion < model.Version060 || len(part.Segments) == 0 || part.BeginEpoch > c.findOldestLayoutEpoch() {
		return 0, false
	}
	pins := c.pins[part.Segments[0].Tenant]
	count := sort.Search(len(pins.Groups), func(index int) bool { return pins.Groups[index].Epoch >= part.getWholeEpoch() })
	if count == 0 {
		return 0, true
	}
	epoch := pins.Groups[count-1].Epoch
	return ArchiveGroup(epoch), epoch < part.FirstRowEpoch
}

// findOldestLayoutEpoch returns the oldest epoch whose own files a plan can have. An older one reads those of a later one.
func (c *contents) findOldestLayoutEpoch() model.EpochNumber {
	index := sort.Search(len(c.epochs)-1, func(index int) bool { return c.isRecent(c.epochs[index]) })
	if len(c.Holds) > 0 {
		return min(c.epochs[index].Number, c.Holds[0].Layout.Epoch)
	}
	return c.epochs[index].Number
}

func (c *contents) archiveParts(command *ArchiveCommand) error {
	ids := make([]model.PartID, len(command.Inputs))
	for index, input := range command.Inputs {
		ids[index] = input.ID
	}
	inputs, err := c.getLiveParts(ids)
	if err != nil {
		return err
	}
	manifest := command.Manifest
	firstGroup, _ := c.findArchiveGroup(&inputs[0])
	for index, input := range inputs {
		if group, isArchivable := c.findArchiveGroup(&input); !isArchivable || group != firstGroup ||
			!slices.Equal(input.Locations, command.Inputs[index].Locations) {
			return model.Errorf(model.CodeConflict, "part=%d has changed or cannot be archived", input.ID)
		}
		if firstGroup != 0 {
			manifest.FirstRowEpoch = max(manifest.FirstRowEpoch, input.getWholeEpoch())
			manifest.AllRowsEpoch = max(manifest.AllRowsEpoch, input.AllRowsEpoch)
		}
	}
	if err := c.validateOutputs(manifest); err != nil {
		return err
	}
	manifest.inheritFirstCommitEpoch(inputs)
	for _, input := range inputs {
		c.parts.remove(&input)
	}
	c.addPart(manifest, Manifest, 0)
	return nil
}
