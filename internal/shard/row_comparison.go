package shard

import (
	"context"
	"slices"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/tier"
)

const (
	// minDistinctValueCount is the number of bodies or series from which one sender does not repeat a batch by chance.
	minDistinctValueCount = 4

	unknownRowsMessage = "an earlier attempt of this batch can have stored records that the store cannot identify, " +
		"because they have no time, are masked or are repeated; if they are missing, send them in a new batch"
)

// rowComparison is the result of the search for the rows of a batch in doubt.
type rowComparison struct {
	rowDoubt
	rowCount   int
	storedRows []uint32 // Ascending. The batch must not store them again.
	// isComplete means that no row is to be stored. The first attempt has rejected any that storedRows lacks.
	isComplete bool
	// unknownRowCount counts those of storedRows that could not be identified, and that can be missing.
	unknownRowCount int
	firstCounts     *storedCounts
	// The decoding without storedRows, if those are neither none nor all.
	remainingRecords *otlp.Batch
	remainingPayload Payload
}

// compareRows searches for the rows of each attempt of doubt.
func (m *Manager) compareRows(ctx context.Context, batch *Batch, doubt rowDoubt) (*rowComparison, error) {
	c := &rowComparison{rowDoubt: doubt, rowCount: int(batch.Counts.RecordCount)}
	// admittedCount is the least number of rows that the first attempt has rejected, and that are valid now.
	admittedCount := 0
	for _, earlier := range doubt.attempts {
		if earlier.evidence == hasKey {
			c.firstCounts = &earlier.counts
			admittedCount = max(admittedCount, int(int64(earlier.counts[0])-batch.Counts.RejectedCount))
		}
	}
	// A partial group can be the batch's own if its other rows were rejected, or if no two records are equal.
	query := tier.RowQuery{AcceptsPartialGroups: admittedCount > 0 ||
		batch.entry.header.Stream.Signal != model.Logs && batch.records.IsUnique(batch.sentPayload.Options.Format)}
	for _, earlier := range doubt.attempts {
		if query.LastEpoch = earlier.lastEpoch; len(c.storedRows) < c.rowCount {
			if err := m.addStoredRows(ctx, c, batch, earlier, query); err != nil {
				return nil, err
			}
		}
	}
	c.isComplete = (!doubt.isSkipped || len(c.storedRows) > 0) && c.rowCount-len(c.storedRows) <= admittedCount
	if !c.isComplete && admittedCount > 0 { // The sender can have sent the rejected records in a later batch.
		own := doubt.attempts[len(doubt.attempts)-1]
		own.source, query.LastEpoch = batch.entry.header.Stream.Source, 0
		if err := m.addStoredRows(ctx, c, batch, own, query); err != nil {
			return nil, err
		}
		c.isComplete = len(c.storedRows) == c.rowCount
	}
	if c.isComplete || batch.RefusalIfNew != nil {
		return c, nil
	}
	if err := m.recordUntimedRows(ctx, c, batch); err != nil || len(c.storedRows) == 0 {
		return c, wrapSearchError(err)
	}
	return c, c.decodeRemainingRows(ctx, batch.sentPayload)
}

// attemptRows is the result of the search for the rows of one earlier attempt.
type attemptRows struct {
	rows            []uint32 // Ascending. It includes the skipped ones.
	foundCount      int
	skippedRows     []uint32 // Those without a time. For an oversized batch, only its length is valid.
	unverifiedCount int      // See tier.RowQuery.AddUnverifiedRows.
}

// addStoredRows adds the rows of one earlier attempt to c.
func (m *Manager) addStoredRows(
	ctx context.Context, c *rowComparison, batch *Batch, earlier earlierAttempt, query tier.RowQuery,
) error {
	query.IsRestored = earlier.evidence == hasRestoredTime
	if query.IsRestored && !batch.canIdentifyRows(earlier.evidence, listRowIndexes(c.rowCount)) {
		return nil
	}
	query.ChecksOnlyDamage = earlier.evidence == hasKey &&
		m.getAttemptPresence(batch, earlier.receiveTime) != catalog.RowsCanBeRemoved
	payload := batch.sentPayload
	payload.Options.Source = earlier.source
	// Rows without a time can be searched for only at that of their attempt. An agent repeats it.
	skipsUntimedRows := !query.IsRestored && batch.hasUntimedRow()
	if exactTime := earlier.receiveTime.exact; exactTime > payload.Options.MinTime {
		payload.Options.ReceiveTime, skipsUntimedRows = exactTime, false
	}
	result, err := m.searchAttempt(ctx, batch, payload, query, skipsUntimedRows)
	if err == nil && query.IsRestored && len(result.rows) < c.rowCount && batch.hasUntimedRow() && batch.hasTimedRow() {
		result, err = m.searchAttempt(ctx, batch, payload, query, true)
	}
	if err != nil {
		return wrapSearchError(err)
	}
	unknownCount := result.unverifiedCount
	if len(result.skippedRows) > 0 {
		presence := m.getRowPresence(batch, earlier.receiveTime.getRange())
		hasNoIndex := earlier.receiveTime == firstReceiveTime{}
		if presence == catalog.RowsCanBeRemoved || presence == catalog.RowsCanBeDamaged && hasNoIndex {
			unknownCount += len(result.skippedRows)
		}
	}
	switch {
	case earlier.evidence < hasLostIndex:
		// The equal rows can be those of another batch, whose part has survived.
		if result.foundCount > 0 && m.canHaveLostParts(batch) && !result.identifiesBatch(batch, earlier.evidence) {
			unknownCount = len(result.rows)
		}
	case result.foundCount == 0:
		return nil
	case result.identifiesBatch(batch, earlier.evidence):
	case query.IsRestored:
		return nil
	case batch.entry.header.Sequence != 0: // A refusal would stop its stream.
		unknownCount = len(result.rows)
	default:
		return model.Errorf(model.CodeConflict, "stored_count=%d of the batch's record_count=%d equal stored records, "+
			"and the batch index that would show whether it is a retry is lost; send only the others",
			len(result.rows), c.rowCount)
	}
	c.unknownRowCount, c.storedRows = max(c.unknownRowCount, unknownCount), uniteRows(c.storedRows, result.rows)
	return nil
}

// identifiesBatch is Batch.canIdentifyRows. After a restore, the skipped rows add nothing to the found ones.
func (r *attemptRows) identifiesBatch(batch *Batch, reason evidence) bool {
	if reason != hasRestoredTime {
		return batch.canIdentifyRows(reason, r.rows)
	}
	foundRows := slices.DeleteFunc(slices.Clone(r.rows), func(row uint32) bool {
		_, isSkipped := slices.BinarySearch(r.skippedRows, row)
		return isSkipped
	})
	return batch.canIdentifyRows(reason, foundRows) ||
		len(r.rows) == batch.records.Records.RowCount() && batch.records.IsUnique(batch.sentPayload.Options.Format)
}

// searchAttempt searches for the rows of payload, which is that of batch with the options of an earlier attempt.
func (m *Manager) searchAttempt(
	ctx context.Context, batch *Batch, payload Payload, query tier.RowQuery, skipsUntimedRows bool,
) (result attemptRows, err error) {
	query.AddUnverifiedRows = func(rowCount int) {
		if batch.oversized != nil {
			rowCount += result.unverifiedCount
		}
		result.unverifiedCount = max(result.unverifiedCount, rowCount)
	}
	find := func(rows *block.Block) ([]uint32, error) {
		var searchedRows, skippedRows []uint32
		for row, rowTime := range rows.GetTimes() {
			if skipsUntimedRows && rowTime == payload.Options.ReceiveTime {
				skippedRows = append(skippedRows, uint32(row))
			} else {
				searchedRows = append(searchedRows, uint32(row))
			}
		}
		if len(skippedRows) > 0 {
			rows = rows.Take(searchedRows)
		}
		foundRows, err := m.options.Store.FindStoredRows(ctx, rows, query)
		for index, row := range foundRows {
			foundRows[index] = searchedRows[row]
		}
		if batch.oversized == nil { // Each call has another decoding of the same rows.
			result.skippedRows = nil
		}
		result.foundCount, result.skippedRows = result.foundCount+len(foundRows), append(result.skippedRows, skippedRows...)
		return uniteRows(foundRows, skippedRows), err
	}
	if batch.oversized != nil {
		result.rows, err = searchChunks(payload, find)
	} else {
		result.rows, err = searchDecodings(ctx, payload, find)
	}
	return result, err
}

// wrapSearchError makes err retryable, because no failure of a search is the sender's fault. It keeps nil.
func wrapSearchError(err error) error {
	if err == nil {
		return nil
	}
	return model.Errorf(model.CodeUnavailable, "search the stored records of the batch: %v", err)
}

func uniteRows(left, right []uint32) []uint32 {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(left, right))))
}

// canIdentifyRows reports whether stored rows that equal some rows of a batch that can be new must be its own.
func (b *Batch) canIdentifyRows(reason evidence, rows []uint32) bool {
	format, header := b.sentPayload.Options.Format, b.entry.header
	if b.oversized != nil || len(rows) == b.records.Records.RowCount() && b.records.IsUnique(format) ||
		b.records.AreRowsUnique(format, rows) {
		return true
	}
	// Equal batches without a sender's name and an ID are stored each time.
	if reason == hasRestoredTime && (b.isAnonymous || header.Sequence == 0 && b.batchID == "") || len(rows) < 2 {
		return false
	}
	// One sender repeats a few lines within a tick of its clock, but neither many nor those of an earlier tick.
	selected, values := b.GetBlock().Take(rows), map[string]bool{}
	for row := 0; row < selected.RowCount && len(values) < minDistinctValueCount; row++ {
		for _, name := range [...]string{block.ColumnBody, block.ColumnSeries} {
			if value, exists := selected.FindValue(name, row); exists {
				values[string(value.AppendText(nil))] = true
			}
		}
	}
	sentTimes := slices.DeleteFunc(slices.Clone(selected.GetTimes()), func(rowTime int64) bool {
		return rowTime == header.ReceiveTime
	})
	return len(values) >= minDistinctValueCount || len(slices.Compact(sentTimes)) > 1
}

// decodeRemainingRows lists c.storedRows in the payload as refused. They do not count as rejected in Batch.Counts.
func (c *rowComparison) decodeRemainingRows(ctx context.Context, payload Payload) (err error) {
	earlierRows, earlierCount := payload.Options.RefusedRows, 0
	refusedRows := slices.Clone(earlierRows)
	for _, row := range c.storedRows { // RefusedRows numbers the rows before any removal.
		for earlierCount < len(earlierRows) && earlierRows[earlierCount] <= row+uint32(earlierCount) {
			earlierCount++
		}
		refusedRows = append(refusedRows, row+uint32(earlierCount))
	}
	slices.Sort(refusedRows)
	payload.Options.RefusedRows = refusedRows
	c.remainingRecords, err = payload.decodeAgain(ctx)
	c.remainingPayload = payload
	return err
}

// removeStoredRows leaves b with the rows that are to be stored. It keeps its identity.
func (c *rowComparison) removeStoredRows(b *Batch) {
	b.unknownRowCount = c.unknownRowCount
	if records := c.remainingRecords; records != nil {
		b.records.Release()
		b.records, b.entry.payload, b.entry.header.Times = records, c.remainingPayload, records.Times
		b.sizeBytes, b.Counts.RecordCount = int64(records.Records.SizeBytes()), int64(records.Records.RowCount())
	} else if c.isComplete {
		b.removeAllRows()
	}
}

// explainRefusal replaces the refusal of a partly stored batch, whose sender would otherwise divide it and send it all.
func (c *rowComparison) explainRefusal(refusal error) error {
	if len(c.storedRows) == 0 {
		return refusal
	}
	return model.Errorf(model.CodeConflict, "stored_count=%d of the batch's record_count=%d are already stored; send "+
		"only the others, because the batch is refused: %v", len(c.storedRows), c.rowCount, refusal)
}

func (b *Batch) rejectUnknownRows() {
	if b.unknownRowCount > 0 {
		b.Counts.RejectedCount, b.Counts.RejectedMessage = b.Counts.RejectedCount+int64(b.unknownRowCount), unknownRowsMessage
	}
}
