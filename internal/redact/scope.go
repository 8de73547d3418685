package redact

import (
	"bytes"
	"slices"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/semconv"
)

// Scope limits MaskBlock and MaskPayload to some records. A zero field selects all.
type Scope struct {
	Signals  []model.Signal
	Services []string
	Times    model.TimeRange
	// UnmaskedUntil is the time until which a query can have read an unmasked record of the scope. See ForResult.
	UnmaskedUntil int64
	// HasAllValues is true if the quoted values are all that the attribute rules have selected in the scope.
	HasAllValues bool
	// LacksMatches is true if the erasure has begun before model.Version060, when no match was collected. Derived data
	// outside the scope then loses every match.
	LacksMatches bool
	// ResultTimes is those of the rows that rules have computed from the scope. See ForRuleRows.
	ResultTimes model.TimeRange

	receiveTime int64 // Of a log record without a time.
	isResult    bool  // See ForResult.
	isRuleRows  bool  // See ForRuleRows.
	// needsCollectedMatch keeps each match that no row of the scope has had.
	needsCollectedMatch bool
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

// WithReceiveTime returns a Masker for a payload that is decoded with that otlp.Options.ReceiveTime.
func (m *Masker) WithReceiveTime(timeNanos int64) *Masker {
	result := *m
	result.scope.receiveTime = timeNanos
	return &result
}

// ForResult returns the Masker of the series that a query has returned at timeNanos, or nil if it has read no unmasked
// record of a limited scope. That Masker skips a series whose job is another service, and the values and matches that
// no record of the scope has had.
func (m *Masker) ForResult(timeNanos int64) *Masker {
	switch scope := &m.scope; {
	case !scope.isLimited():
		return m.WithScope(Scope{})
	case timeNanos >= scope.UnmaskedUntil || scope.UnmaskedUntil == 0:
		return nil
	default:
		return m.WithScope(Scope{
			Services: scope.Services, HasAllValues: scope.HasAllValues, isResult: true,
			LacksMatches: scope.LacksMatches, needsCollectedMatch: !scope.LacksMatches,
		})
	}
}

// ForRuleRows returns the Masker of the samples that rules have recorded, or nil without Scope.ResultTimes. It masks
// only the values that have been collected in the scope. Payloads must be from rules.
func (m *Masker) ForRuleRows() *Masker {
	if m.scope.ResultTimes.IsEmpty() {
		return nil
	}
	return m.WithScope(Scope{
		Signals: []model.Signal{model.Metrics}, Services: m.scope.Services, Times: m.scope.ResultTimes,
		HasAllValues: true, isResult: true, isRuleRows: true, needsCollectedMatch: true,
	})
}

// CanBeQuotedBy reports whether a report can quote a record of the scope: it names the service of each.
func (m *Masker) CanBeQuotedBy(report []byte) bool {
	return len(m.scope.Services) == 0 || m.namesServiceOutside(string(report), nil)
}

// isOutsideResultScope reports whether the value of a selected label is from no record of the scope.
func (m *Masker) isOutsideResultScope(value []byte) bool {
	if !m.scope.isResult || !m.scope.HasAllValues {
		return false
	}
	if !isQuotable(string(value)) { // Stored rows are kept in doubt.
		return m.scope.isRuleRows
	}
	return !m.collectedValues.hasValue(string(value))
}

func (s *Scope) isLimited() bool { return len(s.Signals) > 0 || !s.hasAllRecords() }

// HasSignal reports whether records of signal can be in the scope.
func (s *Scope) HasSignal(signal model.Signal) bool {
	return len(s.Signals) == 0 || slices.Contains(s.Signals, signal)
}

func (s *Scope) hasAllRecords() bool { return len(s.Services) == 0 && s.hasAllTimes() }

func (s *Scope) hasAllTimes() bool { return s.Times == model.TimeRange{} || s.Times == model.AllTime }

func (s *Scope) hasService(service []byte) bool {
	return len(s.Services) == 0 || slices.Contains(s.Services, string(service))
}

// hasJob is hasService for the label job. That can have a namespace, and in a result it can be absent.
func (s *Scope) hasJob(job []byte) bool {
	if len(job) == 0 {
		return s.isResult || s.hasService([]byte(semconv.UnknownService))
	}
	_, service, _ := bytes.Cut(job, []byte("/"))
	return s.hasService(job) || s.hasService(service)
}

func (s *Scope) hasTime(timeNanos int64) bool { return s.hasAllTimes() || s.Times.Contains(timeNanos) }

func (s *Scope) selectRows(source *block.Block) []bool {
	origins := source.FindColumn(block.ColumnOrigin, block.Bytes)
	isSelected := make([]bool, source.RowCount)
	for row, timeNanos := range source.GetTimes() {
		isSelected[row] = s.hasTime(timeNanos) && s.hasOrigin(origins.GetBytes(row))
	}
	return isSelected
}

func (s *Scope) hasOrigin(origin []byte) bool {
	service := block.GetOriginService(origin)
	if !s.isRuleRows {
		return s.hasService(service)
	}
	return isRuleOrigin(origin) && (string(service) == semconv.UnknownService || s.hasJob(service))
}

func isRuleOrigin(origin []byte) bool {
	_, source, _ := block.SplitOriginAtSource(origin)
	return bytes.HasPrefix(source, []byte(model.RuleSourcePrefix))
}
