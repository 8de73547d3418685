package summary

import (
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/wire"
)

// tableDecoder merges encoded tables. Their rows are grouped by key, so it sorts the groups instead of the rows.
type tableDecoder[Counts any, Pointer counts[Counts]] struct {
	cells      []decodedCell[Counts]
	groups     []Row[cellRange] // One for each key of each encoded table.
	references []rowReference[cellRange]
	keyBytes   []byte
	// counts holds the row being decoded and the one before it, in either order, and then the zero value.
	counts [3]Counts
}

// decodedCell is a row without its key.
type decodedCell[Counts any] struct {
	minute int32
	counts Counts
}

// cellRange is the indexes [first, end) into tableDecoder.cells.
type cellRange struct{ first, end int }

// decodeTables reads one table from each reader, and merges them as decodeSummaries describes.
func (d *tableDecoder[Counts, Pointer]) decodeTables(readers []wire.Reader, minutes []int32, getTable func(index int) *Table[Counts, Pointer]) {
	d.cells, d.groups = d.cells[:0], d.groups[:0]
	for index := range readers {
		d.readGroups(&readers[index], minutes)
	}
	if len(d.groups) == 0 {
		return
	}
	if minutes == nil {
		*getTable(0) = slices.Concat(d.mergeGroups(d.listMinutes())...)
		return
	}
	for index, table := range d.mergeGroups(minutes) {
		*getTable(index) = table
	}
}

// findMinute is slices.BinarySearch for minutes that are mostly consecutive.
func findMinute(minutes []int32, minute int32) (index int, found bool) {
	if len(minutes) > 0 {
		if index = int(minute) - int(minutes[0]); uint(index) < uint(len(minutes)) && minutes[index] == minute {
			return index, true
		}
	}
	return slices.BinarySearch(minutes, minute)
}

// readGroups appends the rows of one table that have one of minutes, or all if that is nil.
func (d *tableDecoder[Counts, Pointer]) readGroups(reader *wire.Reader, minutes []int32) {
	var minute int32
	d.keyBytes = d.keyBytes[:0]
	for remainingCount := reader.ReadCount(); remainingCount > 0; {
		prefixLength, suffix, rowCount := reader.ReadUvarint(), reader.ReadBytes(), reader.ReadCount()
		if prefixLength > uint64(len(d.keyBytes)) || rowCount == 0 || rowCount > remainingCount {
			reader.Fail()
			return
		}
		d.keyBytes = append(d.keyBytes[:prefixLength], suffix...)
		firstCell, previous := len(d.cells), &d.counts[2]
		for index := range rowCount {
			current := &d.counts[index%2]
			minute, *current = minute+int32(reader.ReadVarint()), d.counts[2]
			Pointer(current).decode(reader, previous)
			previous = current
			if _, found := findMinute(minutes, minute); found || minutes == nil {
				if len(d.cells) == cap(d.cells) {
					d.cells = slices.Grow(d.cells, len(d.cells)+1) // append grows a large slice by only a quarter.
				}
				d.cells = append(d.cells, decodedCell[Counts]{minute, *current})
			}
		}
		if len(d.cells) > firstCell {
			id := xxh3.Hash(d.keyBytes)
			d.groups = append(d.groups, Row[cellRange]{ID: id, Key: internedKeys.intern(id, d.keyBytes), Counts: cellRange{firstCell, len(d.cells)}})
		}
		remainingCount -= rowCount
	}
}

// listMinutes returns the distinct minutes of the cells in ascending order.
func (d *tableDecoder[Counts, Pointer]) listMinutes() (minutes []int32) {
	for cellIndex := range d.cells {
		if index, found := findMinute(minutes, d.cells[cellIndex].minute); !found {
			minutes = slices.Insert(minutes, index, d.cells[cellIndex].minute)
		}
	}
	return minutes
}

// mergeGroups returns one table for each of minutes, which include those of all cells. It counts the rows first, because
// the tables are cached and must have no spare capacity.
func (d *tableDecoder[Counts, Pointer]) mergeGroups(minutes []int32) []Table[Counts, Pointer] {
	d.references = appendReferences(d.references[:0], d.groups)
	sorted := sortReferences(d.references)
	rowCounts, lastIDs := make([]int, len(minutes)), make([]uint64, len(minutes))
	for _, group := range sorted {
		for cellIndex := group.row.Counts.first; cellIndex < group.row.Counts.end; cellIndex++ {
			if index, _ := findMinute(minutes, d.cells[cellIndex].minute); rowCounts[index] == 0 || lastIDs[index] != group.id {
				rowCounts[index], lastIDs[index] = rowCounts[index]+1, group.id
			}
		}
	}
	tables := make([]Table[Counts, Pointer], len(minutes))
	for index, rowCount := range rowCounts {
		tables[index] = make(Table[Counts, Pointer], 0, rowCount)
	}
	for _, group := range sorted {
		for cellIndex := group.row.Counts.first; cellIndex < group.row.Counts.end; cellIndex++ {
			cell := &d.cells[cellIndex]
			index, _ := findMinute(minutes, cell.minute)
			if table := tables[index]; len(table) > 0 && table[len(table)-1].ID == group.id {
				Pointer(&table[len(table)-1].Counts).add(&cell.counts)
			} else {
				tables[index] = append(table, Row[Counts]{group.id, group.row.Key, cell.minute, cell.counts})
			}
		}
	}
	return tables
}
