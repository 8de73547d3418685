// Package part reads and writes parts: immutable, checksummed Parquet files with an index of their own.
package part

import (
	"context"
	"errors"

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
}

// Encode writes the rows of blocks, which can be in any order and of any tenants and signals, as one part.
func Encode(blocks []*block.Block, options Options) (File, error) {
	return File{}, errors.ErrUnsupported
}

// Source supplies the bytes of a part. It must be safe for concurrent use.
type Source interface {
	// ReadRange returns exactly length bytes. The Reader neither modifies nor retains them.
	ReadRange(ctx context.Context, offset, length int64) ([]byte, error)
}

// RepairingSource is a Source with several copies or a cache.
type RepairingSource interface {
	Source
	// ReportCorruption states that the result of ReadRange(ctx, offset, length) failed its checksum.
	// If it returns true, the Reader reads the range again, at most 3 times.
	ReportCorruption(ctx context.Context, offset, length int64) (retry bool)
}

// MemorySource is a part in memory.
type MemorySource []byte

// ReadRange implements Source.
func (s MemorySource) ReadRange(_ context.Context, offset, length int64) ([]byte, error) {
	return s[offset : offset+length], nil
}

// BlockInfo describes a block. Its rows are sorted by service, origin, series (metrics) and time.
// Blocks are sorted by tenant, signal and service; the rows of one service can continue in the next block.
type BlockInfo struct {
	Tenant   string
	Signal   model.Signal
	RowCount int
	Times    model.TimeRange
	Services []ServiceRows // Sorted by service.
	Columns  []ColumnInfo  // Sorted by name, then type.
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
}

// Reader reads one part. It is safe for concurrent use. Every read verifies checksums and fails with CodeCorrupt.
type Reader struct{}

// Open reads the index of the part with one read of tailBytes. If tailBytes is 0, it takes two reads.
func Open(ctx context.Context, source Source, sizeBytes, tailBytes int64) (*Reader, error) {
	return nil, errors.ErrUnsupported
}

// WithSource returns a Reader that shares the index of r and reads from source.
func (r *Reader) WithSource(source Source) *Reader { return r }

// GetMemoryBytes returns the approximate heap size of the index.
func (r *Reader) GetMemoryBytes() int64 { return 0 }

// ListBlocks returns the blocks in file order. The caller must not modify them.
func (r *Reader) ListBlocks() []BlockInfo { return nil }

// ListServices returns the sorted services that have rows of tenant and signal.
func (r *Reader) ListServices(tenant string, signal model.Signal) []string { return nil }

// ReadBlock returns all rows of a block, with the named columns (nil selects all). Absent names are ignored.
func (r *Reader) ReadBlock(ctx context.Context, blockIndex int, columnNames []string) (*block.Block, error) {
	return nil, errors.ErrUnsupported
}

// ReadRows is ReadBlock for the given ascending rows: row i of the result is rows[i] of the block.
// It rebuilds only those log bodies, which are by far the most expensive column.
func (r *Reader) ReadRows(ctx context.Context, blockIndex int, columnNames []string, rows []uint32) (*block.Block, error) {
	return nil, errors.ErrUnsupported
}

// SearchBodies returns exactly the ascending rows of a block whose body is a String that contains substring
// (case-sensitive). It matches templates and variables, without rebuilding the bodies.
func (r *Reader) SearchBodies(ctx context.Context, blockIndex int, substring []byte) ([]uint32, error) {
	return nil, errors.ErrUnsupported
}

// MayContainTraceID returns, by block index, whether the block can have a row with traceID. It takes one small read.
func (r *Reader) MayContainTraceID(ctx context.Context, traceID []byte) ([]bool, error) {
	return nil, errors.ErrUnsupported
}

// MayContainSubstring returns, by block index, whether the block can have a String body that contains substring.
// It accepts any substring, and excludes blocks only if that contains a long token, such as an identifier.
func (r *Reader) MayContainSubstring(ctx context.Context, substring []byte) ([]bool, error) {
	return nil, errors.ErrUnsupported
}

// EncodedSummary is the summary of all rows of one service and signal in a part, for package summary to decode.
type EncodedSummary struct {
	Service string
	Signal  model.Signal
	Data    []byte
}

// ReadSummaries returns the summaries of the services (nil selects all) for every signal, sorted by service, then
// signal. The summaries of one service take one read.
func (r *Reader) ReadSummaries(ctx context.Context, tenant string, services []string) ([]EncodedSummary, error) {
	return nil, errors.ErrUnsupported
}

// ReadSection returns a value of Options.Sections, or CodeNotFound.
func (r *Reader) ReadSection(ctx context.Context, name string) ([]byte, error) {
	return nil, errors.ErrUnsupported
}

// MergeOptions configures Merge.
type MergeOptions struct {
	// Select restricts the merge to the rows for which it is true. Nil selects all.
	Select func(tenant string, signal model.Signal, service string) bool
	// GetPartition returns the time partition that contains timeNanos. No output spans two partitions.
	// Nil selects one partition.
	GetPartition func(timeNanos int64) model.TimeRange
	// GetServiceGroup maps services to groups, such as ranges. An output ends where the group of consecutive
	// services changes. Nil selects one group.
	GetServiceGroup func(tenant, service string) int
	// CombineSignals permits an output to hold several signals of its tenant.
	CombineSignals bool
	// TargetBytes is the size at which an output ends. Zero selects 64 MiB.
	TargetBytes int64
}

// Merge rewrites the rows of inputs as parts of one tenant each, without log indexes and sections, and passes each
// to emit, which may retain it. It holds about one decoded block per input and one output in memory.
func Merge(ctx context.Context, inputs []*Reader, options MergeOptions, emit func(File) error) error {
	return errors.ErrUnsupported
}
