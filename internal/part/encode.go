package part

import (
	"cmp"
	"slices"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
)

// File is an encoded part and the fields of its manifest entry.
type File struct {
	Data      []byte
	Segments  []model.Segment // Sorted by tenant, then signal.
	Times     model.TimeRange // Empty if the part has no rows.
	TailBytes int64           // Length of the suffix that Open reads.
	Checksum  uint64          // XXH3 of Data.
}

// Options configures Encode.
type Options struct {
	Sections map[string][]byte // Opaque values for Reader.ReadSection.
	Yield    func() error      // Optional. It is called between columns, and its error ends the encoding.
	// MaxBytes is the size above which the encoding ends with CodeTooLarge. Zero selects no limit. A part can be much
	// larger than its rows in memory, because each block repeats the origins and series that it shares with others.
	MaxBytes int64
}

// Encode writes the rows of blocks, which can be in any order and of any tenants and signals, as one part.
func Encode(blocks []*block.Block, options Options) (File, error) {
	compare := func(a, b *block.Block) int {
		return cmp.Or(cmp.Compare(a.Tenant, b.Tenant), cmp.Compare(a.Signal, b.Signal))
	}
	blocks = slices.DeleteFunc(slices.Clone(blocks), func(source *block.Block) bool { return source.RowCount == 0 })
	slices.SortStableFunc(blocks, compare)
	for _, source := range blocks {
		if err := checkKeyColumns(source, model.CodeInvalidArgument); err != nil {
			return File{}, err
		}
	}
	w := newWriter(options.Yield)
	w.maxBytes, w.hasOneSourcePerSignal = options.MaxBytes, true
	for len(blocks) > 0 {
		count := 1
		for count < len(blocks) && compare(blocks[0], blocks[count]) == 0 {
			count++
		}
		source := blocks[0]
		if count > 1 {
			source = block.Concatenate(blocks[:count]...)
		}
		if err := w.appendRows(source, nil); err != nil {
			return File{}, err
		}
		blocks = blocks[count:]
	}
	return w.finish(options.Sections)
}

// checkKeyColumns returns an error with the given code unless the columns by which source is sorted are dense.
func checkKeyColumns(source *block.Block, code model.Code) error {
	isDense := func(column *block.Column) bool { return column != nil && column.Len() == source.RowCount }
	series := source.FindColumn(block.ColumnSeries, block.Bytes)
	if !isDense(source.FindColumn(block.ColumnTime, block.Int)) ||
		!isDense(source.FindColumn(block.ColumnOrigin, block.Bytes)) ||
		(series != nil || source.Signal == model.Metrics) && !isDense(series) {
		return model.Errorf(code, "block of tenant=%q and signal=%s has rows without time, origin or series",
			source.Tenant, source.Signal)
	}
	return nil
}

// isFlushed reports whether the rows of source come from a memtable, and so await their first merge.
func isFlushed(source *block.Block) bool {
	return source.FindColumn(block.ColumnLogIndex, block.Int) != nil
}
