package part

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/part/pack"
	"github.com/epochstore/epochstore/internal/wire"
)

const (
	// maxGapBytes is the longest unused range that is read in order to save a request.
	maxGapBytes        = 32 << 10
	maxConcurrentReads = 8
	maxRereadCount     = 3
)

// Source supplies the bytes of a part. It must be safe for concurrent use.
type Source interface {
	// ReadRange returns exactly length bytes. The Reader neither modifies nor retains them.
	ReadRange(ctx context.Context, offset, length int64) ([]byte, error)
}

// RepairingSource is a Source with several copies or a cache.
type RepairingSource interface {
	Source
	// ReportCorruption states that the result of ReadRange(ctx, offset, length) failed its checksum.
	// If it returns true, the Reader reads the range again, at most maxRereadCount times.
	ReportCorruption(ctx context.Context, offset, length int64) (retry bool)
}

// LocalSource is a Source that can read a file of this machine into the caller's memory.
type LocalSource interface {
	Source
	// ReadLocalRange fills the result of allocate(length) and returns it. If it returns nil, the Reader calls
	// ReadRange.
	ReadLocalRange(ctx context.Context, offset, length int64, allocate func(length int) []byte) []byte
}

// MemorySource is a part in memory.
type MemorySource []byte

// ReadRange implements Source.
func (s MemorySource) ReadRange(ctx context.Context, offset, length int64) ([]byte, error) {
	if offset < 0 || length < 0 || offset > int64(len(s))-length {
		return nil, model.Errorf(model.CodeCorrupt, "offset=%d and length=%d exceed size_bytes=%d",
			offset, length, len(s))
	}
	return s[offset : offset+length], ctx.Err()
}

// readVerified returns a range of source for which verify returned nil.
func readVerified(ctx context.Context, source Source, offset, length int64, verify func([]byte) error) ([]byte, error) {
	for rereadCount := 0; ; rereadCount++ {
		data, err := source.ReadRange(ctx, offset, length)
		if err != nil {
			return nil, err
		}
		if int64(len(data)) != length {
			err = model.Errorf(model.CodeCorrupt, "read %d bytes of the part at offset=%d, expected %d",
				len(data), offset, length)
		} else {
			err = verify(data)
			if err == nil {
				return data, nil
			}
		}
		repairing, canRepair := source.(RepairingSource)
		if !canRepair || !repairing.ReportCorruption(ctx, offset, length) || rereadCount == maxRereadCount {
			return nil, err
		}
	}
}

// Reader reads one part. It is safe for concurrent use.
type Reader struct {
	*index
	source   Source
	allocate func(length int) []byte // Optional: the memory for reads of a LocalSource. Safe for concurrent use.
}

// Open reads the index of a part with one read of tailBytes. If tailBytes is 0, it takes two reads.
func Open(ctx context.Context, source Source, sizeBytes, tailBytes int64) (*Reader, error) {
	readSuffix := func(length int64, verify func([]byte) error) ([]byte, error) {
		if length < 0 || length > sizeBytes {
			return nil, model.Errorf(model.CodeCorrupt, "tail_bytes=%d exceeds size_bytes=%d", length, sizeBytes)
		}
		return readVerified(ctx, source, sizeBytes-length, length, verify)
	}
	if tailBytes == 0 {
		trailer, err := readSuffix(int64(trailerBytes), func(data []byte) error {
			_, err := getTailBytes(data)
			return err
		})
		if err != nil {
			return nil, err
		}
		tailBytes, err = getTailBytes(trailer)
		if err != nil {
			return nil, err
		}
	}
	tail, err := readSuffix(tailBytes, func(data []byte) error { _, _, err := parseTail(data); return err })
	if err != nil {
		return nil, err
	}
	encodedIndex, version, err := parseTail(tail)
	if err != nil {
		return nil, err
	}
	if version == 0 || version > formatVersion { // Not CodeCorrupt: the copy is intact, and a newer binary can read it.
		return nil, model.Errorf(model.CodeUnavailable, "part has format version=%d, expected 1 to %d",
			version, formatVersion)
	}
	decodedIndex, err := decodeIndex(encodedIndex, sizeBytes, version)
	if err != nil {
		return nil, fmt.Errorf("decode part index: %w", err)
	}
	return &Reader{index: decodedIndex, source: source}, nil
}

// WithSource returns a Reader that shares the index of r and reads from source.
func (r *Reader) WithSource(source Source) *Reader { return &Reader{index: r.index, source: source} }

// withMemory returns a Reader of the same part that reads a LocalSource into memory.
func (r *Reader) withMemory(memory *slab[byte]) *Reader {
	var mutex sync.Mutex
	return &Reader{index: r.index, source: r.source, allocate: func(length int) []byte {
		mutex.Lock()
		defer mutex.Unlock()
		return memory.take(length)
	}}
}

// GetMemoryBytes returns the approximate heap size of the index.
func (r *Reader) GetMemoryBytes() int64 { return r.getMemoryBytes() }

// ListBlocks returns the blocks in file order. The caller must not modify them.
func (r *Reader) ListBlocks() []BlockInfo { return r.blocks }

// readExtents returns the verified bytes of each extent. It reads nearby extents together, and others concurrently.
func (r *Reader) readExtents(ctx context.Context, extents []extent) ([][]byte, error) {
	order := make([]int, len(extents))
	for index := range order {
		order[index] = index
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(extents[a].offset, extents[b].offset) })
	results := make([][]byte, len(extents))
	var group errgroup.Group // Unlike admission.Group, it keeps the CPU slot during reads of the page cache.
	group.SetLimit(maxConcurrentReads)
	for len(order) > 0 {
		count, start := 0, extents[order[0]].offset
		end := start
		for ; count < len(order) && extents[order[count]].offset <= end+maxGapBytes; count++ {
			end = max(end, extents[order[count]].offset+extents[order[count]].sizeBytes)
		}
		members := order[:count]
		read := func() (err error) {
			defer admission.RecoverPanic(&err)
			return r.readRange(ctx, start, end-start, extents, members, results)
		}
		order = order[count:]
		if len(order) == 0 {
			err := read()
			return results, cmp.Or(group.Wait(), err)
		}
		group.Go(read)
	}
	return results, nil
}

// readRange reads one range, and sets results[member] to the bytes of extents[member] for each of members.
func (r *Reader) readRange(
	ctx context.Context, offset, length int64, extents []extent, members []int, results [][]byte,
) error {
	verify := func(data []byte) error {
		for _, member := range members {
			expected := extents[member]
			if computeChecksum(data[expected.offset-offset:][:expected.sizeBytes]) != expected.checksum {
				return model.Errorf(model.CodeCorrupt, "part range at offset=%d with length=%d fails its checksum",
					expected.offset, expected.sizeBytes)
			}
		}
		return nil
	}
	var data []byte
	if local, isLocal := r.source.(LocalSource); isLocal && r.allocate != nil {
		data = local.ReadLocalRange(ctx, offset, length, r.allocate)
	}
	if data == nil || verify(data) != nil {
		var err error
		data, err = readVerified(ctx, r.source, offset, length, verify)
		if err != nil {
			return err
		}
	}
	for _, member := range members {
		results[member] = data[extents[member].offset-offset:][:extents[member].sizeBytes]
	}
	return nil
}

// ReadSection returns a value of Options.Sections, or CodeNotFound.
func (r *Reader) ReadSection(ctx context.Context, name string) ([]byte, error) {
	index := slices.IndexFunc(r.sections, func(info sectionInfo) bool { return info.name == name })
	if index < 0 {
		return nil, model.Errorf(model.CodeNotFound, "part has no section=%q", name)
	}
	values, err := r.readExtents(ctx, []extent{r.sections[index].extent})
	if err != nil {
		return nil, err
	}
	reader := wire.NewReader(values[0])
	value := pack.ReadCompressed(&reader)
	if len(value) < len(values[0]) { // It was not compressed, so it aliases the bytes of the Source.
		value = slices.Clone(value)
	}
	return value, reader.Err()
}
