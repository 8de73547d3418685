package summary

import (
	"cmp"
	"slices"
	"sort"
	"strings"
	"unsafe"

	"github.com/epochstore/epochstore/internal/wire"
)

// counts is the constraint on a pointer to the values of a Row.
type counts[Counts any] interface {
	*Counts
	add(other *Counts)
	// appendEncoded and decode receive the counts of the same key in an earlier minute, or the zero value.
	appendEncoded(buffer []byte, previous *Counts) []byte
	decode(reader *wire.Reader, previous *Counts)
}

// Row holds the counts of one group in one minute.
type Row[Counts any] struct {
	ID     uint64 // The hash of Key. Within a service, equal IDs are treated as equal keys.
	Key    string
	Minute int32 // See GetMinute.
	Counts Counts
}

// Table is a list of rows, sorted by Minute and then ID, with one row for each pair.
type Table[Counts any, Pointer counts[Counts]] []Row[Counts]

func (t Table[Counts, Pointer]) slice(firstMinute, endMinute int32) Table[Counts, Pointer] {
	start := sort.Search(len(t), func(index int) bool { return t[index].Minute >= firstMinute })
	end := sort.Search(len(t), func(index int) bool { return t[index].Minute >= endMinute })
	return t[start:end:end]
}

func (t Table[Counts, Pointer]) clone() Table[Counts, Pointer] {
	cloned := slices.Clone(t)
	cloned.copyKeys()
	return cloned
}

// copyKeys moves the keys into one new allocation.
func (t Table[Counts, Pointer]) copyKeys() {
	var keys strings.Builder
	keys.Grow(t.countKeyBytes())
	for index := range t {
		start := keys.Len()
		keys.WriteString(t[index].Key)
		t[index].Key = keys.String()[start:]
	}
}

func (t Table[Counts, Pointer]) countKeyBytes() int {
	total := 0
	for index := range t {
		total += len(t[index].Key)
	}
	return total
}

func (t Table[Counts, Pointer]) sizeBytes() int64 {
	return int64(len(t))*int64(unsafe.Sizeof(Row[Counts]{})) + int64(t.countKeyBytes())
}

// rowReference is the sort key of a row, which is too large to move during a sort.
type rowReference[Counts any] struct {
	id     uint64
	minute int32
	row    *Row[Counts]
}

func appendReferences[Counts any](references []rowReference[Counts], rows []Row[Counts]) []rowReference[Counts] {
	for index := range rows {
		references = append(references, rowReference[Counts]{rows[index].ID, rows[index].Minute, &rows[index]})
	}
	return references
}

// collectRows returns the Table of the referenced rows, adding those with the same minute and ID.
func collectRows[Counts any, Pointer counts[Counts]](references []rowReference[Counts]) Table[Counts, Pointer] {
	if len(references) == 0 {
		return nil
	}
	slices.SortFunc(references, func(left, right rowReference[Counts]) int {
		if left.minute != right.minute {
			return cmp.Compare(left.minute, right.minute)
		}
		return cmp.Compare(left.id, right.id)
	})
	isRepeat := func(index int) bool {
		return index > 0 && references[index].id == references[index-1].id && references[index].minute == references[index-1].minute
	}
	rowCount := 0
	for index := range references {
		if !isRepeat(index) {
			rowCount++
		}
	}
	table := make(Table[Counts, Pointer], 0, rowCount)
	for index, reference := range references {
		if isRepeat(index) {
			Pointer(&table[len(table)-1].Counts).add(&reference.row.Counts)
		} else {
			table = append(table, *reference.row)
		}
	}
	return table
}

func mergeTables[Counts any, Pointer counts[Counts]](inputs []*Summary, getTable func(*Summary) Table[Counts, Pointer]) Table[Counts, Pointer] {
	rowCount := 0
	for _, input := range inputs {
		rowCount += len(getTable(input))
	}
	references := make([]rowReference[Counts], 0, rowCount)
	for _, input := range inputs {
		references = appendReferences(references, getTable(input))
	}
	return collectRows[Counts, Pointer](references)
}
