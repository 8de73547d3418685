package mover

import (
	"context"
	"slices"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/tier/bucket"
)

// Release 0.6.0 gave an absent part a catalog.Absence.ResendEpoch, and removed the resent rows at its return. Such a
// part gets a ReturnIndex instead of returning, and is then treated like one with a final absence.

func (m *Mover) listReturningParts() []*catalog.Part {
	return m.Catalog.State().ListParts(func(entry *catalog.Part) bool {
		return entry.IsLive() && entry.GetAbsence().ReturnIndex != 0
	})
}

// resolveReturningParts returns parts with all their rows if the operator accepts duplicates, and otherwise omits them.
func (m *Mover) resolveReturningParts(ctx context.Context, parts []*catalog.Part) error {
	if len(parts) == 0 {
		return nil
	}
	isAccepted, err := m.bucket.HasClusterKey(ctx, bucket.AcceptDuplicatesKeyFormat)
	for index := 0; index < len(parts) && err == nil; index++ {
		entry := parts[index]
		command := catalog.AbsenceCommand{Lost: []model.PartID{entry.ID}, IsFinal: true}
		if isAccepted {
			compared := &catalog.ComparedPart{ID: entry.ID, ReturnIndex: entry.GetAbsence().ReturnIndex}
			command = catalog.AbsenceCommand{Compared: compared}
		}
		err = m.Catalog.UpdateAbsences(ctx, command)
	}
	return err
}

// deleteRemovedRows deletes the catalog.RemovedRows once no node can run release 0.6.0, which alone reads them.
func (m *Mover) deleteRemovedRows(ctx context.Context) error {
	var command catalog.AbsenceCommand
	for _, removed := range m.Catalog.State().ListRemovedRows() {
		command.UnneededRemovals = append(command.UnneededRemovals, removed.Object.Copy)
	}
	if len(command.UnneededRemovals) == 0 || m.Catalog.State().GetClusterVersion() < model.Version070 {
		return nil
	}
	return m.Catalog.UpdateAbsences(ctx, command)
}

// listAbsenceEpochs returns the distinct catalog.Absence.FirstEpoch of the final absences, in ascending order.
func (p *pass) listAbsenceEpochs() (epochs []model.EpochNumber) {
	for _, entry := range p.selectLiveParts(func(entry *catalog.Part) bool { return entry.GetAbsence().IsFinal }) {
		epochs = append(epochs, entry.GetAbsence().FirstEpoch)
	}
	slices.Sort(epochs)
	return slices.Compact(epochs)
}
