package mover

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/tier"
	"github.com/epochstore/epochstore/internal/tier/bucket"
)

const flushResendsTimeout = time.Minute

func (m *Mover) listReturningParts() []*catalog.Part {
	return m.Catalog.State().ListParts(func(entry *catalog.Part) bool { return entry.IsLive() && entry.Absence.ReturnIndex != 0 })
}

// compareReturnedParts brings back the parts of listReturningParts, without their resent rows.
func (m *Mover) compareReturnedParts(ctx context.Context, parts []*catalog.Part) (err error) {
	if len(parts) == 0 {
		return nil
	}
	flushContext, cancel := context.WithTimeout(ctx, flushResendsTimeout)
	defer cancel()
	if err := m.options.FlushResends(flushContext); err != nil {
		return err
	}
	for _, entry := range parts { // One at a time, because a part can have the resends of another.
		if compareError := m.compareReturnedPart(ctx, entry); compareError != nil {
			err = cmp.Or(err, fmt.Errorf("compare the returned part=%d with its resends: %w", entry.ID, compareError))
		}
	}
	return err
}

func (m *Mover) compareReturnedPart(ctx context.Context, entry *catalog.Part) error {
	if entry.Kind == catalog.Manifest {
		return m.store.UnarchiveAbsentParts(ctx, entry)
	}
	ctx, request := admission.Start(ctx, admission.Merge, "")
	defer request.Finish()
	if entry.Absence.HasUntimedResend {
		if canHaveResends, err := m.store.CanHaveUntimedResends(ctx, entry); err != nil {
			return err
		} else if canHaveResends {
			return m.Catalog.UpdateAbsences(ctx, catalog.AbsenceCommand{Lost: []model.PartID{entry.ID}, IsFinal: true})
		}
	}
	defer m.store.TrackRewrite(entry)()
	removals, compared := m.store.ListSharingRemovals(entry), &catalog.ComparedPart{ID: entry.ID, ReturnIndex: entry.Absence.ReturnIndex}
	for _, removed := range removals {
		compared.KnownRemovals = append(compared.KnownRemovals, removed.Object.Copy)
	}
	resent, err := m.store.FindResentRows(ctx, entry, removals)
	if errors.Is(err, tier.ErrRemovedRowsLost) { // Any removal can lose a row, so the part returns only with all.
		var isAccepted bool
		if isAccepted, err = m.bucket.HasClusterKey(ctx, bucket.AcceptDuplicatesKeyFormat); err == nil && !isAccepted {
			return m.Catalog.UpdateAbsences(ctx, catalog.AbsenceCommand{Lost: []model.PartID{entry.ID}, IsFinal: true})
		}
	}
	if compared.ResentRowCount = resent.RowCount; err == nil && resent.RowCount > 0 {
		compared.Outputs, err = m.runMergeTask(ctx, mergeTask{ // Pins retain the input, so the outputs need no commit epochs.
			Inputs: []*catalog.Part{entry}, Policy: m.getAgePolicy(), Horizon: math.MaxUint64, omittedRows: resent.IsResent,
		})
		if err == nil {
			compared.Removed, err = m.store.WriteRemovedRows(ctx, entry, resent)
		}
	}
	if err == nil {
		err = m.Catalog.UpdateAbsences(ctx, catalog.AbsenceCommand{Compared: compared})
	}
	if err != nil {
		m.abandonParts(ctx, compared.Outputs)
		if compared.Removed != nil {
			m.store.Abandon(ctx, []catalog.Location{compared.Removed.Object})
		}
	}
	return err
}

// pruneRemovedRows deletes the catalog.RemovedRows that no absent part needs.
func (m *Mover) pruneRemovedRows(ctx context.Context) error {
	var command catalog.AbsenceCommand
	removals := m.Catalog.State().ListRemovedRows()
	if len(removals) == 0 {
		return nil
	}
	absentParts := m.store.ListAbsentParts()
	for _, removed := range removals {
		if !slices.ContainsFunc(absentParts, removed.CanShareResends) {
			command.UnneededRemovals = append(command.UnneededRemovals, removed.Object.Copy)
		}
	}
	if len(command.UnneededRemovals) == 0 {
		return nil
	}
	return m.Catalog.UpdateAbsences(ctx, command)
}

// listResendEpochs returns the distinct catalog.Absence.ResendEpoch of the live parts, in ascending order.
func (p *pass) listResendEpochs() (epochs []model.EpochNumber) {
	for _, entry := range p.selectLiveParts(func(entry *catalog.Part) bool { return entry.Absence.ResendEpoch != 0 }) {
		epochs = append(epochs, entry.Absence.ResendEpoch)
	}
	slices.Sort(epochs)
	return slices.Compact(epochs)
}
