package shard

import (
	"context"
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
	addedBytes int64 // By its last entry. memtable.mutex guards it.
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
	log     replicatedLog
	spares  *spareBuilders
	manager *Manager // For its limits.

	mutex    sync.Mutex
	segments []*segment // Never empty. The last one is open.
}

// segment holds the rows of the entries (after, through]. memtable.mutex guards its fields.
type segment struct {
	after, through uint64
	builders       map[builderKey]*indexedBuilder
	builtBytes     map[builderKey]int64 // The sizes of builders, whose own locks are held while they grow.
	sizeBytes      int64                // The sum of builtBytes.
	queued         []queuedEntry        // The effective entries with rows that builders lacks, in log order.
	building       *semaphore.Weighted  // Held while queued entries move to builders.
	builtEntries   []builtEntry         // In log order.
	lastRowIndex   uint64               // Of the last entry with rows, or zero.
	userCount      int                  // Of the running builds and calls of useSegments.
}

type builtEntry struct {
	index     uint64
	sizeBytes int64 // That it added to its builder.
}

type queuedEntry struct {
	index     uint64
	records   *otlp.Batch // Nil if this replica has not decoded the entry.
	large     *largeEntry // Nil unless a build has found it to be large.
	tenant    string
	sizeBytes int64 // Of records, and of the columns that they can add.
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
	if hasRows && appliedEntry.records != nil {
		appliedEntry.sizeBytes += m.estimateNewColumnsLocked(appliedEntry.records.Records)
	}
	open := m.segments[len(m.segments)-1]
	open.through = appliedEntry.index
	if hasRows {
		open.queued, open.lastRowIndex = append(open.queued, appliedEntry), appliedEntry.index
	}
}

// estimateNewColumnsLocked returns the memory of the columns that records will add. Unless the tenant's last built entry
// has shown that its keys repeat, it assumes that all are new.
func (m *memtable) estimateNewColumnsLocked(records *block.Records) int64 {
	sizeBytes := int64(records.CountAttributeKeys()) * block.ColumnOverheadBytes
	for _, s := range slices.Backward(m.segments) {
		if builder := s.builders[builderKey{records.Tenant, records.Signal}]; builder != nil && builder.addedBytes > 0 {
			return min(sizeBytes, builder.addedBytes)
		}
	}
	return sizeBytes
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
		if releasedSegment.userCount == 0 && !builder.isRetained && builder.IsReusable() {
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
	err = m.visitRows(ctx, after, through, &key, func(listedRows []Rows) error {
		rows = listedRows
		return nil
	})
	return rows, err
}

// visitAll calls visit with all rows of the applied entries (after, through]. They are valid only during the call.
func (m *memtable) visitAll(ctx context.Context, after, through uint64, visit func([]Rows) error) error {
	return m.visitRows(ctx, after, through, nil, visit)
}

func (m *memtable) visitRows(
	ctx context.Context, after, through uint64, key *builderKey, visit func([]Rows) error,
) error {
	if err := m.buildForRead(ctx, after, through); err != nil {
		return err
	}
	return m.useSegments(after, through, func(segments []*segment) error {
		rows, err := m.listRows(segments, after, through, key)
		if err != nil {
			return err
		}
		return visit(rows)
	})
}

// listRows returns the built rows for one key, or for all if key is nil.
func (m *memtable) listRows(segments []*segment, after, through uint64, key *builderKey) ([]Rows, error) {
	var result []Rows
	for _, segment := range segments {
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
