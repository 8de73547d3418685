package shard

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
)

// Rows is the rows [FirstRow, EndRow) of an immutable memtable block, in log order.
type Rows struct {
	Block    *block.Block
	FirstRow int
	EndRow   int
}

type builderKey struct {
	tenant string
	signal model.Signal
}

// memtable holds the rows of the applied entries that are not yet released, as consecutive segments.
//
// A leader appends the rows that it decoded before proposing. Any other entry is decoded from the log when it is
// first read. The two kinds never share a segment, so a new leader accepts writes without decoding its backlog.
type memtable struct {
	log replicatedLog

	mutex    sync.Mutex
	segments []*segment // Never empty. The last one is open.
}

// segment holds the rows of the entries (after, through]. memtable.mutex guards its fields.
type segment struct {
	after, through uint64
	builders       map[builderKey]*block.Builder
	// undecoded lists, in order, the entries with rows that builders lacks. It excludes entries that had no effect.
	undecoded []uint64
	isEager   bool                // Its rows were appended at apply.
	decoding  *semaphore.Weighted // Held while entries are decoded into builders.
}

func newSegment(after uint64) *segment {
	return &segment{after: after, through: after, builders: map[builderKey]*block.Builder{}, decoding: semaphore.NewWeighted(1)}
}

func (s *segment) isEmpty() bool { return len(s.builders) == 0 && len(s.undecoded) == 0 }

// getBuilderLocked returns the builder of s for rows. A new one gets the capacity that the preceding segment needed,
// because growing the columns by doubling would touch twice the memory.
func (m *memtable) getBuilderLocked(s *segment, rows *block.Block) *block.Builder {
	const capacityScale = 1.1
	key := builderKey{rows.Tenant, rows.Signal}
	if builder := s.builders[key]; builder != nil {
		return builder
	}
	if position := slices.Index(m.segments, s); position > 0 && m.segments[position-1].builders[key] != nil {
		s.builders[key] = block.NewBuilderLike(m.segments[position-1].builders[key], capacityScale)
	} else {
		s.builders[key] = block.NewBuilder(key.tenant, key.signal)
	}
	return s.builders[key]
}

// reset discards all rows. The next entry has index after+1.
func (m *memtable) reset(after uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.segments = []*segment{newSegment(after)}
}

// add records the entry at index. decoded is nil if this replica has not decoded it.
func (m *memtable) add(index uint64, hasRows bool, decoded *block.Block) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	open := m.segments[len(m.segments)-1]
	if hasRows {
		if open.isEager != (decoded != nil) && !open.isEmpty() {
			open = m.sealLocked()
		}
		if open.isEager = decoded != nil; open.isEager {
			m.getBuilderLocked(open, decoded).AppendBatch(decoded, index)
		} else {
			open.undecoded = append(open.undecoded, index)
		}
	}
	open.through = index
}

// seal starts a new segment, so that the existing rows can be released together, and returns the last index.
func (m *memtable) seal() uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.sealLocked().after
}

func (m *memtable) sealLocked() *segment {
	open := m.segments[len(m.segments)-1]
	if open.through > open.after {
		open = newSegment(open.through)
		m.segments = append(m.segments, open)
	}
	return open
}

// release drops the rows of the entries up to through, which must be applied.
func (m *memtable) release(through uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if open := m.segments[len(m.segments)-1]; open.after < through && (len(open.builders) > 0 || open.through == through) {
		m.sealLocked() // Its decoded rows go with the next release at the latest.
	}
	for len(m.segments) > 1 && m.segments[0].through <= through {
		m.segments = slices.Delete(m.segments, 0, 1)
	}
	if first := m.segments[0]; first.after < through {
		first.after = through
		first.undecoded = first.undecoded[countThrough(first.undecoded, through):]
	}
}

// countThrough returns the number of the ascending, possibly repeated, indexes that are at most through.
func countThrough[Index int64 | uint64](indexes []Index, through uint64) int {
	count, _ := slices.BinarySearch(indexes, Index(through+1))
	return count
}

// read returns the rows of the applied entries (after, through] for one key, or for all if key is nil.
func (m *memtable) read(ctx context.Context, after, through uint64, key *builderKey) ([]Rows, error) {
	m.mutex.Lock()
	segments := slices.DeleteFunc(slices.Clone(m.segments), func(s *segment) bool { return s.through <= after || s.after >= through })
	m.mutex.Unlock()
	var result []Rows
	for _, segment := range segments {
		builders, err := m.decodeSegment(ctx, segment, through, key)
		if err != nil {
			return nil, err
		}
		for _, builder := range builders {
			snapshot := builder.Snapshot()
			if snapshot.RowCount == 0 {
				continue // A concurrent read is about to append its first batch, which lies beyond through.
			}
			indexes := snapshot.FindColumn(block.ColumnLogIndex, block.Int).Ints
			if rows := (Rows{snapshot, countThrough(indexes, after), countThrough(indexes, through)}); rows.FirstRow < rows.EndRow {
				result = append(result, rows)
			}
		}
	}
	// The check comes last, because a concurrent release can drop entries that were not yet decoded.
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if first := m.segments[0].after; after < first {
		return nil, newMovedError(after, first)
	}
	return result, nil
}

func newMovedError(index, releasedIndex uint64) error {
	return model.Errorf(model.CodeMoved, "the log after index=%d is requested, but it is flushed through index=%d", index, releasedIndex)
}

// decodeSegment decodes the entries of s up to through, and returns the builders for key, or all if key is nil.
func (m *memtable) decodeSegment(ctx context.Context, s *segment, through uint64, key *builderKey) ([]*block.Builder, error) {
	if len(m.listUndecoded(s, through)) > 0 {
		if err := s.decoding.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer s.decoding.Release(1)
		if err := m.decodeEntries(ctx, s, m.listUndecoded(s, through)); err != nil {
			return nil, err
		}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if key == nil {
		return slices.Collect(maps.Values(s.builders)), nil
	}
	if builder := s.builders[*key]; builder != nil {
		return []*block.Builder{builder}, nil
	}
	return nil, nil
}

func (m *memtable) listUndecoded(s *segment, through uint64) []uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return s.undecoded[:countThrough(s.undecoded, through)]
}

func (m *memtable) decodeEntries(ctx context.Context, s *segment, indexes []uint64) error {
	if len(indexes) == 0 {
		return nil
	}
	return m.log.ReadEntries(indexes[0]-1, indexes[len(indexes)-1], func(index uint64, data []byte) error {
		if index != indexes[0] {
			return nil
		}
		indexes = indexes[1:]
		logEntry, err := decodeEntry(data)
		if err != nil {
			return fmt.Errorf("read log entry index=%d: %w", index, err)
		}
		records, err := logEntry.payload.decode()
		if err != nil {
			return model.Errorf(model.CodeCorrupt, "decode log entry index=%d: %v", index, err)
		}
		defer records.Release()
		m.mutex.Lock()
		builder := m.getBuilderLocked(s, records.Block)
		m.mutex.Unlock()
		builder.AppendBatch(records.Block, index)
		m.mutex.Lock()
		s.undecoded = s.undecoded[countThrough(s.undecoded, index):]
		m.mutex.Unlock()
		return ctx.Err()
	})
}

// measure adds the size of the rows to bytesByTenant, and returns the size of the segments that end after flushedIndex.
func (m *memtable) measure(flushedIndex uint64, bytesByTenant map[string]int64) (unflushedBytes int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, segment := range m.segments {
		for key, builder := range segment.builders {
			sizeBytes := int64(builder.SizeBytes())
			bytesByTenant[key.tenant] += sizeBytes
			if segment.through > flushedIndex {
				unflushedBytes += sizeBytes
			}
		}
	}
	return unflushedBytes
}
