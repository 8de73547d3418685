package scan

import (
	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query/kernel"
)

// Table is a table whose size counts against a memory account.
type Table struct {
	*kernel.Table
	memory        *admission.Account
	reservedBytes int64
}

// NewTable returns an empty table of the aggregation of p. See kernel.NewTable for ranges and retained.
func NewTable(p *Program, ranges []model.TimeRange, retained kernel.Page, memory *admission.Account) *Table {
	return &Table{Table: kernel.NewTable(p.Aggregation, ranges, retained), memory: memory}
}

// UpdateReservation makes the reservation follow the size of the table.
func (t *Table) UpdateReservation() error {
	sizeBytes := 2 * t.GetSizeBytes() // The table is copied when it grows, and when it is encoded.
	err := t.memory.Reserve(sizeBytes - t.reservedBytes)
	if err == nil {
		t.reservedBytes = sizeBytes
	}
	return err
}

// Merge is MergePartial with an update of the reservation.
func (t *Table) Merge(rangeIndex int, partial []byte) error {
	if err := t.MergePartial(rangeIndex, partial); err != nil {
		return err
	}
	return t.UpdateReservation()
}

// Release ends the reservation.
func (t *Table) Release() { t.memory.Release(t.reservedBytes) }

// MergePartials returns, for each range, one partial result that combines its pieces.
func MergePartials(p *Program, ranges []model.TimeRange, retained kernel.Page, pieces [][][]byte, memory *admission.Account) ([][]byte, error) {
	partials := make([][]byte, len(ranges))
	table := NewTable(p, ranges, retained, memory)
	defer table.Release()
	for rangeIndex := range ranges {
		if len(pieces[rangeIndex]) == 1 {
			partials[rangeIndex] = pieces[rangeIndex][0]
			continue
		}
		for _, piece := range pieces[rangeIndex] {
			if err := table.Merge(rangeIndex, piece); err != nil {
				return nil, err
			}
		}
	}
	table.AppendPartials(partials)
	return partials, nil
}
