package redact

import (
	"slices"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
)

// Scope limits MaskBlock and MaskPayload to some records. A zero field selects all.
type Scope struct {
	Signals  []model.Signal
	Services []string
	Times    model.TimeRange
}

// WithScope returns a Masker with the rules of m for the records in scope.
func (m *Masker) WithScope(scope Scope) *Masker {
	if m == nil {
		return nil
	}
	result := *m
	result.scope = scope
	return &result
}

// HasSignal reports whether records of signal can be in the scope.
func (s *Scope) HasSignal(signal model.Signal) bool {
	return len(s.Signals) == 0 || slices.Contains(s.Signals, signal)
}

func (s *Scope) hasAllRecords() bool {
	return len(s.Services) == 0 && (s.Times == model.TimeRange{} || s.Times == model.AllTime)
}

func (s *Scope) hasService(origin []byte) bool {
	return len(s.Services) == 0 || slices.Contains(s.Services, string(block.GetOriginService(origin)))
}

func (s *Scope) hasTime(timeNanos int64) bool {
	return s.Times == model.TimeRange{} || s.Times.Contains(timeNanos)
}

func (s *Scope) selectRows(source *block.Block) []bool {
	origins := source.FindColumn(block.ColumnOrigin, block.Bytes)
	isSelected := make([]bool, source.RowCount)
	for row, timeNanos := range source.GetTimes() {
		isSelected[row] = s.hasTime(timeNanos) && s.hasService(origins.GetBytes(row))
	}
	return isSelected
}

// hasRecordOf reports whether payload can have a record in the scope.
func (s *Scope) hasRecordOf(format otlp.Format, signal model.Signal, payload []byte) bool {
	if s.hasAllRecords() {
		return true
	}
	const receiveTime = -1 // Marks the records without a time.
	batch, err := otlp.Decode(payload, otlp.Options{Format: format, Signal: signal, ReceiveTime: receiveTime})
	if err != nil {
		return true
	}
	defer batch.Release()
	canBeInRange := func(timeNanos int64) bool { return timeNanos == receiveTime || s.hasTime(timeNanos) }
	for rows := range batch.Records.OriginRows() {
		if s.hasService(rows.Origin) && slices.ContainsFunc(rows.Times, canBeInRange) {
			return true
		}
	}
	return batch.RejectedCount > 0
}
