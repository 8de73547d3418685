package scan

import (
	"sync"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query/kernel"
)

// Table is a kernel.Table whose size counts against a memory account. Additions are safe for concurrent use.
type Table struct {
	*kernel.Table
	mutex         sync.Mutex
	memory        *admission.Account
	reservedBytes int64
}

// NewTable returns an empty table of the aggregation of p, which can omit the groups that are not on retainedPage.
func NewTable(p *Program, retainedPage kernel.Page, memory *admission.Account) *Table {
	return &Table{Table: kernel.NewTable(p.Aggregation, retainedPage), memory: memory}
}

// MergePartial adds the groups of a partial result.
func (t *Table) MergePartial(partial []byte) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if err := t.Table.MergePartial(partial); err != nil {
		return err
	}
	return t.growReservationLocked()
}

func (t *Table) addIndex(index *kernel.GroupIndex, ranges []model.TimeRange) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, times := range ranges {
		t.AddIndex(index, times)
	}
	return t.growReservationLocked()
}

func (t *Table) growReservationLocked() error {
	sizeBytes := 2 * t.GetSizeBytes() // The table is copied when it grows, and when it is encoded.
	if sizeBytes <= t.reservedBytes {
		return nil
	}
	err := t.memory.Reserve(sizeBytes - t.reservedBytes)
	if err == nil {
		t.reservedBytes = sizeBytes
	}
	return err
}

// Release ends the reservation and invalidates the table.
func (t *Table) Release() {
	t.memory.Release(t.reservedBytes)
	t.Table.Release()
}
