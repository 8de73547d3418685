package summary

import (
	"cmp"
	"math/bits"
	"slices"
	"sort"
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

// countKeyBytes returns the size of the keys that internedKeys lacks.
func (t Table[Counts, Pointer]) countKeyBytes() (total int64) {
	for index := range t {
		if !internedKeys.contains(t[index].ID) {
			total += int64(len(t[index].Key))
		}
	}
	return total
}

func (t Table[Counts, Pointer]) getRowBytes() int64 {
	return int64(cap(t)) * int64(unsafe.Sizeof(Row[Counts]{}))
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
	return mergeSortedRows[Counts, Pointer](sortReferences(references))
}

func compareReferences[Counts any](left, right rowReference[Counts]) int {
	if left.minute != right.minute {
		return cmp.Compare(left.minute, right.minute)
	}
	return cmp.Compare(left.id, right.id)
}

// sortReferences returns references, which is not empty, in the order of a Table. IDs are uniform hashes, so a
// counting sort by the minute and the leading bits of the ID leaves about one distinct row in each bucket.
func sortReferences[Counts any](references []rowReference[Counts]) []rowReference[Counts] {
	const minBucketedCount = 24
	firstMinute, lastMinute := references[0].minute, references[0].minute
	for index := range references {
		firstMinute, lastMinute = min(firstMinute, references[index].minute), max(lastMinute, references[index].minute)
	}
	minuteCount := int(lastMinute) - int(firstMinute) + 1
	if len(references) < max(minBucketedCount, minuteCount) {
		slices.SortFunc(references, compareReferences)
		return references
	}
	idBits := bits.Len(uint(len(references) / minuteCount))
	getBucket := func(reference *rowReference[Counts]) int {
		return int(reference.minute-firstMinute)<<idBits | int(reference.id>>(64-idBits))
	}
	offsets := make([]int32, minuteCount<<idBits+1)
	for index := range references {
		offsets[getBucket(&references[index])+1]++
	}
	for bucket := 1; bucket < len(offsets); bucket++ {
		offsets[bucket] += offsets[bucket-1]
	}
	sorted := make([]rowReference[Counts], len(references))
	for index := range references {
		bucket := getBucket(&references[index])
		sorted[offsets[bucket]] = references[index]
		offsets[bucket]++
	}
	var start int32
	for _, end := range offsets[:len(offsets)-1] {
		if end-start > 1 {
			slices.SortFunc(sorted[start:end], compareReferences)
		}
		start = end
	}
	return sorted
}

func mergeSortedRows[Counts any, Pointer counts[Counts]](references []rowReference[Counts]) Table[Counts, Pointer] {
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
	var buffer [4]Table[Counts, Pointer]
	tables, rowCount := buffer[:0], 0
	for _, input := range inputs {
		if table := getTable(input); len(table) > 0 {
			tables, rowCount = append(tables, table), rowCount+len(table)
		}
	}
	switch len(tables) {
	case 1:
		return tables[0]
	case 2:
		return mergeTwoTables(tables[0], tables[1])
	}
	references := make([]rowReference[Counts], 0, rowCount)
	for _, table := range tables {
		references = appendReferences(references, table)
	}
	return collectRows[Counts, Pointer](references)
}

func compareRows[Counts any](left, right *Row[Counts]) int {
	if left.Minute != right.Minute {
		return cmp.Compare(left.Minute, right.Minute)
	}
	return cmp.Compare(left.ID, right.ID)
}

// mergeTwoTables needs no sort. It counts the rows first, because the result is cached and must have no spare capacity.
func mergeTwoTables[Counts any, Pointer counts[Counts]](left, right Table[Counts, Pointer]) Table[Counts, Pointer] {
	rowCount := len(left) + len(right)
	for leftIndex, rightIndex := 0, 0; leftIndex < len(left) && rightIndex < len(right); {
		order := compareRows(&left[leftIndex], &right[rightIndex])
		if order <= 0 {
			leftIndex++
		}
		if order >= 0 {
			rightIndex++
		}
		if order == 0 {
			rowCount--
		}
	}
	merged := make(Table[Counts, Pointer], 0, rowCount)
	for len(left) > 0 && len(right) > 0 {
		switch order := compareRows(&left[0], &right[0]); {
		case order < 0:
			merged, left = append(merged, left[0]), left[1:]
		case order > 0:
			merged, right = append(merged, right[0]), right[1:]
		default:
			merged = append(merged, left[0])
			Pointer(&merged[len(merged)-1].Counts).add(&right[0].Counts)
			left, right = left[1:], right[1:]
		}
	}
	return append(append(merged, left...), right...)
}
