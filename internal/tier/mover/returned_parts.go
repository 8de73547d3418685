package mover

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/tier"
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
	m.pruneRemovedRows()
	defer m.store.TrackRewrite(entry)()
	resent, err := m.store.FindResentRows(ctx, entry, m.removedRows)
	compared := &catalog.ComparedPart{ID: entry.ID, ReturnIndex: entry.Absence.ReturnIndex, ResentRowCount: resent.RowCount}
	if err == nil && resent.RowCount > 0 { // Pins retain the input, so the outputs need no commit epochs.
		compared.Outputs, err = m.runMergeTask(ctx, mergeTask{
			Inputs: []*catalog.Part{entry}, Policy: m.getAgePolicy(), Horizon: math.MaxUint64, omittedRows: resent.IsResent,
		})
	}
	if err == nil {
		m.removedRows = append(m.removedRows, resent.Removed) // A command that fails can have been applied.
		err = m.Catalog.UpdateAbsences(ctx, catalog.AbsenceCommand{Compared: compared})
	}
	if err != nil {
		m.abandonParts(ctx, compared.Outputs)
	}
	return err
}

// pruneRemovedRows drops the results of comparisons that were not committed, and those that no absent part needs.
func (m *Mover) pruneRemovedRows() {
	if len(m.removedRows) == 0 {
		return
	}
	absentParts := m.Catalog.State().ListParts(func(entry *catalog.Part) bool { return entry.IsLive() && entry.IsAbsent() })
	m.removedRows = slices.DeleteFunc(m.removedRows, func(removed *tier.RemovedRows) bool { return !removed.IsNeeded(absentParts) })
}

// listResendEpochs returns the distinct catalog.Absence.ResendEpoch of the live parts, in ascending order.
func (p *pass) listResendEpochs() (epochs []model.EpochNumber) {
	for _, entry := range p.selectLiveParts(func(entry *catalog.Part) bool { return entry.Absence.ResendEpoch != 0 }) {
		epochs = append(epochs, entry.Absence.ResendEpoch)
	}
	slices.Sort(epochs)
	return slices.Compact(epochs)
}
