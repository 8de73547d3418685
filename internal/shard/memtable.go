package shard

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sort"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
)

// Rows is the rows [FirstRow, EndRow) of an immutable memtable block, in log order.
type Rows struct {
	Block    *block.Block
	FirstRow int
	EndRow   int
	Services *block.ServiceIndex // Of Block.
	Schemas  *block.SchemaIndex  // Of Block, for metrics. Optional.
}

// indexedBuilder is the rows of one tenant and signal in a segment.
type indexedBuilder struct {
	*block.Builder
	services block.ServiceIndex
	schemas  block.SchemaIndex
	// isRetained is set once a reader can keep its rows, which prevents reuse. memtable.mutex guards it.
	isRetained bool
}

type builderKey struct {
	tenant string
	signal model.Signal
}

// memtable holds the rows of the applied entries that are not yet released, as consecutive segments.
//
// An apply only queues its entry, so no acknowledgement waits for a copy of rows or for the growth of a column. A read
// first builds the entries that it needs into columns. So does a leader, periodically. A follower has no decoded
// records, and reads the entries from the log.
type memtable struct {
	log    replicatedLog
	spares *spareBuilders

	mutex    sync.Mutex
	segments []*segment // Never empty. The last one is open.
}

// segment holds the rows of the entries (after, through]. memtable.mutex guards its fields.
type segment struct {
	after, through uint64
	builders       map[builderKey]*indexedBuilder
	builtBytes     map[builderKey]int64 // The sizes of builders, whose own locks are held while they grow.
	queued         []queuedEntry        // The effective entries with rows that builders lacks, in log order.
	building       *semaphore.Weighted  // Held while queued entries move to builders.
	builtEntries   []builtEntry         // In log order.
	lastRowIndex   uint64               // Of the last entry with rows, or zero.
	userCount      int                  // Of the running calls of useSegments.
}

type builtEntry struct {
	index     uint64
	sizeBytes int64 // That it added to its builder.
}

type queuedEntry struct {
	index     uint64
	records   *otlp.Batch // Nil if this replica has not decoded the entry.
	tenant    string
	sizeBytes int64 // Of records.
}

func newSegment(after uint64) *segment {
	return &segment{
		after: after, through: after, builders: map[builderKey]*indexedBuilder{}, builtBytes: map[builderKey]int64{},
		building: semaphore.NewWeighted(1),
	}
}

// countQueued returns the number of queued entries up to through.
func (s *segment) countQueued(through uint64) int {
	return sort.Search(len(s.queued), func(position int) bool { return s.queued[position].index > through })
}

// reset discards all rows. The next entry has index after+1.
func (m *memtable) reset(after uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.segments = []*segment{newSegment(after)}
}

// add records the next entry. The memtable releases its records.
func (m *memtable) add(appliedEntry queuedEntry, hasRows bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	open := m.segments[len(m.segments)-1]
	open.through = appliedEntry.index
	if hasRows {
		open.queued, open.lastRowIndex = append(open.queued, appliedEntry), appliedEntry.index
	}
}

// seal starts a new segment, so that the existing rows can be released together, and returns the last index.
func (m *memtable) seal() uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.sealLocked()
}

func (m *memtable) sealLocked() uint64 {
	open := m.segments[len(m.segments)-1]
	if open.through > open.after {
		m.segments = append(m.segments, newSegment(open.through))
	}
	return open.through
}

// release drops the rows of the entries up to through, which must be applied.
func (m *memtable) release(through uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	open := m.segments[len(m.segments)-1]
	if open.after < through && (len(open.builders) > 0 || open.through == through) {
		m.sealLocked() // Its rows go with the next release at the latest.
	}
	for len(m.segments) > 1 && m.segments[0].through <= through {
		m.recycleBuildersLocked(m.segments[0])
		m.segments = slices.Delete(m.segments, 0, 1)
	}
	switch first := m.segments[0]; {
	case first.after >= through:
	case first.lastRowIndex <= through: // An idle shard has no further release.
		m.segments[0] = newSegment(through)
		m.segments[0].through = first.through
	default:
		first.after, first.queued = through, first.queued[first.countQueued(through):]
	}
}

// recycleBuildersLocked offers the builders of a released segment for reuse, unless they have readers.
func (m *memtable) recycleBuildersLocked(releasedSegment *segment) {
	for key, builder := range releasedSegment.builders {
		if releasedSegment.userCount == 0 && !builder.isRetained {
			m.spares.addBuilder(key, builder.Builder)
		}
	}
}

// useSegments calls use with the segments that overlap (after, through]. Their buffers are not reused meanwhile.
func (m *memtable) useSegments(after, through uint64, use func([]*segment) error) error {
	var segments []*segment
	m.mutex.Lock()
	for _, s := range m.segments {
		if s.through > after && s.after < through {
			s.userCount++
			segments = append(segments, s)
		}
	}
	m.mutex.Unlock()
	defer func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		for _, s := range segments {
			s.userCount--
		}
	}()
	return use(segments)
}

// read returns the rows of the applied entries (after, through] for key. They stay valid.
func (m *memtable) read(ctx context.Context, after, through uint64, key builderKey) (rows []Rows, err error) {
	err = m.useSegments(after, through, func(segments []*segment) error {
		rows, err = m.listRows(ctx, segments, after, through, &key)
		return err
	})
	return rows, err
}

// visitAll calls visit with all rows of the applied entries (after, through]. They are valid only during the call.
func (m *memtable) visitAll(ctx context.Context, after, through uint64, visit func([]Rows) error) error {
	return m.useSegments(after, through, func(segments []*segment) error {
		rows, err := m.listRows(ctx, segments, after, through, nil)
		if err != nil {
			return err
		}
		return visit(rows)
	})
}

// listRows returns the rows for one key, or for all if key is nil.
func (m *memtable) listRows(
	ctx context.Context, segments []*segment, after, through uint64, key *builderKey,
) ([]Rows, error) {
	var result []Rows
	for _, segment := range segments {
		if err := m.buildSegment(ctx, segment, through); err != nil {
			return nil, err
		}
		for _, builder := range m.listBuilders(segment, key) {
			snapshot := builder.Snapshot()
			if snapshot.RowCount == 0 {
				continue // Its first batch, which lies beyond through, is about to be appended.
			}
			indexes := snapshot.FindColumn(block.ColumnLogIndex, block.Int).Ints
			firstRow, _ := slices.BinarySearch(indexes, int64(after+1))
			if endRow, _ := slices.BinarySearch(indexes, int64(through+1)); firstRow < endRow {
				result = append(result, Rows{snapshot, firstRow, endRow, &builder.services, &builder.schemas})
			}
		}
	}
	// The check comes last, because a concurrent release can drop queued entries.
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if first := m.segments[0].after; after < first {
		return nil, newMovedError(after, first)
	}
	return result, nil
}

func newMovedError(index, releasedIndex uint64) error {
	return model.Errorf(model.CodeMoved, "the log after index=%d is requested, but it is flushed through index=%d",
		index, releasedIndex)
}

func (m *memtable) listBuilders(s *segment, key *builderKey) []*indexedBuilder {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if key == nil {
		return slices.Collect(maps.Values(s.builders))
	}
	if builder := s.builders[*key]; builder != nil {
		builder.isRetained = true
		return []*indexedBuilder{builder}
	}
	return nil
}

// build moves the queued entries (after, through] into columns.
func (m *memtable) build(ctx context.Context, after, through uint64) error {
	return m.useSegments(after, through, func(segments []*segment) error {
		for _, segment := range segments {
			if err := m.buildSegment(ctx, segment, through); err != nil {
				return err
			}
		}
		return nil
	})
}

// findPrefixEnd returns the end of the longest prefix of the built entries (after, through] whose rows fit in
// limitBytes, and their size. The prefix has at least one entry with rows, if the range has any.
func (m *memtable) findPrefixEnd(after, through uint64, limitBytes int64) (end uint64, sizeBytes int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, s := range m.segments {
		for _, built := range s.builtEntries {
			if built.index <= after || built.index > through {
				continue
			}
			if sizeBytes > 0 && sizeBytes+built.sizeBytes > limitBytes {
				return built.index - 1, sizeBytes
			}
			sizeBytes += built.sizeBytes
		}
	}
	return through, sizeBytes
}

func (m *memtable) buildSegment(ctx context.Context, s *segment, through uint64) error {
	if _, exists := m.peekQueued(s, through); !exists {
		return nil
	}
	if err := s.building.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.building.Release(1)
	for next, exists := m.peekQueued(s, through); exists; next, exists = m.peekQueued(s, through) {
		if next.records == nil {
			var err error
			next.records, err = m.decodeLogEntry(ctx, next.index)
			if err != nil {
				return err
			}
		}
		key := builderKey{next.records.Records.Tenant, next.records.Records.Signal}
		builder := m.getBuilder(s, key)
		builder.AppendRecords(next.records.Records, next.index)
		next.records.Release()
		sizeBytes := int64(builder.SizeBytes())
		m.mutex.Lock()
		s.builtEntries = append(s.builtEntries, builtEntry{next.index, sizeBytes - s.builtBytes[key]})
		s.builtBytes[key] = sizeBytes
		if s.countQueued(next.index) > 0 { // Unless a release has dropped it.
			s.queued[0], s.queued = queuedEntry{}, s.queued[1:]
		}
		m.mutex.Unlock()
	}
	return nil
}

func (m *memtable) peekQueued(s *segment, through uint64) (next queuedEntry, exists bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(s.queued) == 0 || s.queued[0].index > through {
		return queuedEntry{}, false
	}
	return s.queued[0], true
}

func (m *memtable) decodeLogEntry(ctx context.Context, index uint64) (records *otlp.Batch, err error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	err = m.log.ReadEntries(index-1, index, func(_ uint64, data []byte) error {
		logEntry, err := decodeEntry(data)
		if err != nil {
			return fmt.Errorf("read log entry index=%d: %w", index, err)
		}
		records, err = logEntry.payload.decode()
		if err != nil {
			return model.Errorf(model.CodeCorrupt, "decode log entry index=%d: %v", index, err)
		}
		return nil
	})
	return records, err
}

// getBuilder returns the builder of s for key. A new one gets the capacity that the preceding segment needed,
// because growing the columns by doubling would touch twice the memory. The caller holds s.building.
func (m *memtable) getBuilder(s *segment, key builderKey) *indexedBuilder {
	var previous *indexedBuilder
	m.mutex.Lock()
	builder := s.builders[key]
	if position := slices.Index(m.segments, s); builder == nil && position > 0 {
		previous = m.segments[position-1].builders[key]
	}
	m.mutex.Unlock()
	switch {
	case builder != nil:
		return builder
	case previous != nil:
		builder = &indexedBuilder{Builder: m.spares.createBuilderLike(key, previous.Builder)}
	default:
		builder = &indexedBuilder{Builder: block.NewBuilder(key.tenant, key.signal)}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	s.builders[key] = builder
	return builder
}

// memtableUsage describes the entries of a memtable after the flushed index.
type memtableUsage struct {
	unflushedBytes int64
	lastQueued     uint64 // The index of the last queued entry, or zero.
}

// measure adds the size of all rows to bytesByTenant.
func (m *memtable) measure(flushedIndex uint64, bytesByTenant map[string]int64) (usage memtableUsage) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, s := range m.segments {
		var segmentBytes int64
		for _, queuedEntry := range s.queued {
			if queuedEntry.records != nil {
				bytesByTenant[queuedEntry.tenant] += queuedEntry.sizeBytes
				segmentBytes += queuedEntry.sizeBytes
			}
		}
		for key, sizeBytes := range s.builtBytes {
			bytesByTenant[key.tenant] += sizeBytes
			segmentBytes += sizeBytes
		}
		if s.through <= flushedIndex {
			continue
		}
		usage.unflushedBytes += segmentBytes
		if len(s.queued) > 0 {
			usage.lastQueued = s.queued[len(s.queued)-1].index
		}
	}
	return usage
}
