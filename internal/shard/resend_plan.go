package shard

import (
	"context"
	"slices"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/shard/batchindex"
	"github.com/epochstore/epochstore/internal/tier"
)

const uncertainRowsMessage = "after a loss or an expiry, the store cannot tell whether it still has these records " +
	"from an earlier attempt; if duplicates are acceptable, send them without X-Batch-Sequence, and with an " +
	"X-Batch-Id that starts with " + newBatchIDPrefix

// rowState is what the catalog tells about one row of an earlier attempt. Of several attempts, the highest counts.
type rowState uint8

const (
	rowIsMissing   rowState = iota // No surviving part can have it, so it is stored again.
	rowIsUncertain                 // It is reported as rejected.
	rowIsStored                    // The index has the key, and no removed part can have had the row.
)

// resendPlan says which rows of a batch are stored again.
type resendPlan struct {
	resendCheck
	rowCount       int
	omittedRows    []uint32 // The stored and the uncertain ones, ascending.
	uncertainCount int
	isComplete     bool          // No row is missing.
	firstCounts    *storedCounts // Nil without a key.
	reportedCounts *storedCounts // See addRemovedRejections.
	// The decoding without omittedRows, if those are neither none nor all.
	remainingRecords *otlp.Batch
	remainingPayload Payload
}

// planResend fails while a part that can have a row is unreadable, but can return. It makes the absence of the lost
// parts that can have the missing rows final, because their return would double those.
func (m *Manager) planResend(ctx context.Context, batch *Batch, check resendCheck) (*resendPlan, error) {
	states := make([]rowState, len(batch.listRowTimes()))
	plan := &resendPlan{resendCheck: check, rowCount: len(states)}
	inventories := make([]attemptInventory, len(check.attempts))
	for index, earlier := range check.attempts {
		if earlier.evidence == hasKey {
			plan.firstCounts = &earlier.counts
		}
		var err error
		if inventories[index], err = m.loadInventory(ctx, batch, earlier); err != nil {
			return nil, wrapResendError(err)
		}
		inventories[index].raiseRowStates(states)
	}
	if m.getRemovalStamp(batch) != batch.entry.removalStamp { // A key of check can have been deleted.
		return nil, model.Errorf(model.CodeUnavailable, "a loss of records of the batch's times has just been stated")
	}
	for row, state := range states {
		if state != rowIsMissing {
			plan.omittedRows = append(plan.omittedRows, uint32(row))
		}
		if state == rowIsUncertain {
			plan.uncertainCount++
		}
	}
	// A skipped sequence without rows is stored too, because it has no attempt.
	plan.isComplete = len(plan.omittedRows) == plan.rowCount && (plan.rowCount > 0 || !check.isSkipped)
	var err error
	if plan.reportedCounts, err = m.addRemovedRejections(ctx, batch, plan.firstCounts); err != nil {
		return nil, err
	}
	if plan.isComplete || batch.RefusalIfNew != nil {
		return plan, nil
	}
	for _, inventory := range inventories {
		if parts := inventory.listAbsentParts(states); len(parts) > 0 {
			if err := m.options.Store.FinalizeAbsences(ctx, parts); err != nil {
				return nil, wrapResendError(err)
			}
		}
	}
	if len(plan.omittedRows) == 0 {
		return plan, nil
	}
	return plan, plan.decodeRemainingRows(ctx, batch.sentPayload)
}

// wrapResendError makes err retryable, because it is not the sender's fault.
func wrapResendError(err error) error {
	return model.Errorf(model.CodeUnavailable, "check an earlier attempt of the batch: %v", err)
}

// attemptInventory has the parts that can have, or can have had, the rows of one earlier attempt of batch.
type attemptInventory struct {
	catalog.RowInventory
	earlierAttempt
	batch *Batch
}

// getRowRange returns the times that the attempt can have given a row that has rowTime now.
func (i *attemptInventory) getRowRange(rowTime int64) model.TimeRange {
	if rowTime == i.batch.entry.header.ReceiveTime {
		return i.receiveTime.getRange()
	}
	return batchindex.GetInstant(rowTime)
}

func (m *Manager) loadInventory(ctx context.Context, batch *Batch, earlier earlierAttempt) (attemptInventory, error) {
	inventory := attemptInventory{earlierAttempt: earlier, batch: batch}
	query := tier.PartQuery{Rows: batch.selectRows(model.TimeRange{}), Services: batch.listServices()}
	for _, rowTime := range batch.listRowTimes() {
		times := inventory.getRowRange(rowTime)
		if query.Rows.Times = query.Rows.Times.Union(times); times.End-times.Start == 1 {
			query.Times = append(query.Times, times.Start)
		}
	}
	slices.Sort(query.Times)
	// The attempt has rejected records that are valid now, and their sender can have sent those in a later batch.
	if query.LastEpoch = earlier.lastEpoch; int64(earlier.counts[0]) > batch.Counts.RejectedCount {
		query.LastEpoch = anyEpoch
	}
	if query.LastEpoch == 0 || query.Rows.Times.IsEmpty() {
		return inventory, nil
	}
	if earlier.evidence != hasUnindexedRestore { // Such a batch is usually new, and must not depend on the bucket.
		if err := m.options.Store.CheckParts(ctx, query); err != nil {
			return inventory, err
		}
	}
	inventory.RowInventory = m.options.Catalog.State().BuildRowInventory(query.Rows, query.LastEpoch)
	if earlier.isPartial {
		inventory.AddLossesWithoutKeys()
	}
	if earlier.evidence == hasUnindexedRestore {
		inventory.KeepRestoredParts()
	}
	return inventory, nil
}

// raiseRowStates raises each of states, which has one for each row of the batch, to what the attempt shows.
func (i *attemptInventory) raiseRowStates(states []rowState) {
	// A row without a time can be in any part. If the batch can be new, it therefore follows the other rows.
	followsTimedRows, timedState := i.evidence >= hasLostIndex, rowIsMissing
	var untimedRows []int
	for row, rowTime := range i.batch.listRowTimes() {
		if followsTimedRows && rowTime == i.batch.entry.header.ReceiveTime {
			untimedRows = append(untimedRows, row)
			continue
		}
		state := i.classifyRow(i.getRowRange(rowTime))
		states[row], timedState = max(states[row], state), max(timedState, state)
	}
	for _, row := range untimedRows {
		states[row] = max(states[row], timedState)
	}
}

func (i *attemptInventory) classifyRow(times model.TimeRange) rowState {
	switch {
	case i.evidence == hasKey && (i.isCurrent || !i.CanBeRemoved(times)):
		return rowIsStored
	case i.CanSurvive(times):
		return rowIsUncertain
	default:
		return rowIsMissing
	}
}

// listAbsentParts returns those that can have a row whose state is rowIsMissing.
func (i *attemptInventory) listAbsentParts(states []rowState) (parts []*catalog.Part) {
	for _, entry := range i.AbsentParts {
		for row, rowTime := range i.batch.listRowTimes() {
			if rows := i.batch.selectRows(i.getRowRange(rowTime)); states[row] == rowIsMissing && rows.Matches(entry) {
				parts = append(parts, entry)
				break
			}
		}
	}
	return parts
}

// decodeRemainingRows lists p.omittedRows in the payload as refused. They do not count as rejected in Batch.Counts.
func (p *resendPlan) decodeRemainingRows(ctx context.Context, payload Payload) error {
	earlierRows, earlierCount := payload.Options.RefusedRows, 0
	refusedRows := slices.Clone(earlierRows)
	for _, row := range p.omittedRows { // RefusedRows numbers the rows before any removal.
		for earlierCount < len(earlierRows) && earlierRows[earlierCount] <= row+uint32(earlierCount) {
			earlierCount++
		}
		refusedRows = append(refusedRows, row+uint32(earlierCount))
	}
	slices.Sort(refusedRows)
	payload.Options.RefusedRows, payload.Options.Reserve = refusedRows, nil // The memory is already reserved.
	p.remainingPayload = payload
	return admission.Run(ctx, func(context.Context) (err error) {
		p.remainingRecords, err = payload.decode()
		return err
	})
}

// removeOmittedRows leaves b with the rows that are to be stored, and with the rejections that each retry repeats.
func (p *resendPlan) removeOmittedRows(b *Batch) {
	if first := p.reportedCounts; first != nil && int64(first[0]) > b.Counts.RejectedCount && len(p.omittedRows) > 0 {
		maxRejectedCount := b.Counts.RejectedCount + int64(len(p.omittedRows)-p.uncertainCount)
		b.Counts.replaceStored(*first)
		b.Counts.RejectedCount = min(b.Counts.RejectedCount, maxRejectedCount)
	}
	b.Counts.rejectUncertainRows(int64(p.uncertainCount))
	if records := p.remainingRecords; records != nil {
		b.records.Release()
		b.records, b.entry.payload, b.entry.header.Times = records, p.remainingPayload, records.Times
		b.sizeBytes, b.Counts.RecordCount = int64(records.Records.SizeBytes()), int64(records.Records.RowCount())
	} else if p.isComplete {
		b.removeAllRows()
	}
}

// explainRefusal replaces the refusal of a partly stored batch, whose sender would otherwise divide it and send it all.
func (p *resendPlan) explainRefusal(refusal error) error {
	if len(p.omittedRows) == 0 {
		return refusal
	}
	return model.Errorf(model.CodeConflict, "stored_count=%d of the batch's record_count=%d can already be stored; "+
		"send only the others, because the batch is refused: %v", len(p.omittedRows), p.rowCount, refusal)
}

func (c *Counts) rejectUncertainRows(rowCount int64) {
	if rowCount > 0 {
		c.RejectedCount, c.RejectedMessage = c.RejectedCount+rowCount, uncertainRowsMessage
	}
}
