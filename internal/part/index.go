// Package part reads and writes parts: immutable Parquet files with an index and filters of their own.
// docs/formats/part.md describes the format.
//
// Invariants:
//   - A part returns exactly the values that it was given, with their types and bits.
//   - No byte is decoded before its checksum has been verified. Any violation is a CodeCorrupt error.
//   - Blocks are sorted by tenant, signal and service. The rows of one service can continue in the next block.
package part

import (
	"cmp"
	"hash/crc32"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
)

// formatVersion is the newest format that this package reads, and the one that it writes. It reads all earlier ones.
const formatVersion = 3

// BlockInfo describes a block. Its rows are sorted by service, origin, series (metrics) and time.
type BlockInfo struct {
	Tenant    string
	Signal    model.Signal
	RowCount  int
	SizeBytes int64 // Of the stored columns.
	Times     model.TimeRange
	Services  []ServiceRows // Sorted by service.
	Columns   []ColumnInfo  // Sorted by name, then type.
	// HasIDKeys means that the token filter also has short keys and those of attribute values, as from release 0.7.0.
	HasIDKeys bool

	filterLineCounts [filterCount]int
	maxTokenLength   int
}

// ServiceRows is the rows [FirstRow, EndRow) of a block that belong to one service.
type ServiceRows struct {
	Service  string
	FirstRow int
	EndRow   int
	Times    model.TimeRange
}

// ColumnInfo describes a column of a block.
type ColumnInfo struct {
	Name       string
	Type       block.Type
	ValueCount int
	Min, Max   int64 // Inclusive bounds of the values of an Int or Bool column.

	layout         layout
	hasInvalidText bool // A String value is not UTF-8.
	entryCount     int  // Of the dictionary page.
	chunk          extent
	pages          [2]page // The dictionary page, which can be absent, and the data page.
}

func compareColumns(a, b ColumnInfo) int {
	return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Type, b.Type))
}

// layout is the encoding of a column chunk. The values are stored on disk.
type layout uint8

const (
	layoutPlain      layout = iota // Parquet's PLAIN, for numbers.
	layoutDelta                    // DELTA_BINARY_PACKED, or DELTA_LENGTH_BYTE_ARRAY for byte strings.
	layoutDictionary               // RLE_DICTIONARY.
	layoutFrames                   // One Parquet value that holds frames of numbers or lists.
	layoutTemplates                // One Parquet value that holds log bodies.
	// One Parquet value that holds frames of integers, once for equal consecutive series.
	layoutRepeats
)

// hasFrames reports whether decodeFrames reads the column.
func (l layout) hasFrames() bool { return l == layoutFrames || l == layoutRepeats }

// isPacked reports whether Parquet sees the whole column as one binary value. Its page is not compressed.
func (l layout) isPacked() bool { return l >= layoutFrames }

// page is the sizes of a Parquet page.
type page struct {
	headerBytes int
	storedBytes int
	rawBytes    int
}

// extent is a checksummed range of the file.
type extent struct {
	offset    int64
	sizeBytes int64
	checksum  uint32
}

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

func computeChecksum(data []byte) uint32 { return crc32.Checksum(data, castagnoliTable) }

type sectionInfo struct {
	name string
	extent
}

// index is what a Reader keeps in memory.
type index struct {
	blocks      []BlockInfo
	sections    []sectionInfo
	filterPages [filterCount][]extent
	stringBytes int // Of the distinct names.
}
