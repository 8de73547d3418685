package shard

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
)

// The columns of a backlog can need any multiple of the memory that its log had when it was acknowledged. Each kind of
// build therefore stops at a limit, and a segment ends at the size of one part, so that its flush frees it.

// build moves the queued entries (flushedIndex, through] into columns, while the memtables have room.
func (m *memtable) build(ctx context.Context, flushedIndex, through uint64) error {
	m.skipFlushed(flushedIndex)
	_, err := m.buildWhile(ctx, flushedIndex, through, func(next queuedEntry) bool {
		backlog := m.manager.GetBacklog() // It already counts the decoded entries.
		return m.measureBuilt(0, math.MaxUint64) < backlog.LimitBytes && !m.isOversized(next) &&
			(next.records != nil || backlog.TotalBytes < backlog.LimitBytes)
	})
	return err
}

// buildForFlush builds the entries of the next part. The caller calls endFlush after the flush, also on an error.
func (m *memtable) buildForFlush(ctx context.Context, flushedIndex, through uint64) (endFlush func(), err error) {
	m.skipFlushed(flushedIndex)
	endFlush = func() {}
	var slotError error
	_, err = m.buildWhile(ctx, flushedIndex, through, func(next queuedEntry) bool {
		if m.measureBuilt(flushedIndex, next.index) >= m.manager.getPartLimit() {
			return false
		}
		if m.isOversized(next) {
			endFlush()
			endFlush, slotError = m.manager.acquireOversizedSlot(ctx)
		}
		return slotError == nil
	})
	return endFlush, cmp.Or(err, slotError)
}

// buildForRead builds all entries up to through, or fails until flushes have made room for them.
func (m *memtable) buildForRead(ctx context.Context, after, through uint64) error {
	const minLimitBytes = 64 << 20
	// The batches that are in flight when the memtables fill are acknowledged too.
	limitBytes := max(2*m.manager.options.MemtableBytes, minLimitBytes)
	isComplete, err := m.buildWhile(ctx, after, through, func(next queuedEntry) bool {
		return m.measureBuilt(0, math.MaxUint64) < limitBytes && !m.isOversized(next)
	})
	if err == nil && !isComplete {
		return model.Errorf(model.CodeUnavailable, "the unflushed rows through index=%d exceed limit_bytes=%d; "+
			"they can be read after their flush", through, limitBytes)
	}
	return err
}

// measureBuilt returns the size of the segments whose last built entry is in (after, through].
func (m *memtable) measureBuilt(after, through uint64) (sizeBytes int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, s := range m.segments {
		if len(s.builtEntries) == 0 {
			continue
		}
		if index := s.builtEntries[len(s.builtEntries)-1].index; after < index && index <= through {
			sizeBytes += s.sizeBytes
		}
	}
	return sizeBytes
}

// buildWhile builds the entries up to through of the segments that overlap (after, through], in log order, until
// canBuild refuses one.
func (m *memtable) buildWhile(
	ctx context.Context, after, through uint64, canBuild func(next queuedEntry) bool,
) (isComplete bool, err error) {
	for {
		s := m.acquireQueuedSegment(after, through)
		if s == nil {
			return true, nil
		}
		isAllowed, err := m.buildSegment(ctx, s, through, canBuild)
		m.mutex.Lock()
		s.userCount--
		m.mutex.Unlock()
		if err != nil || !isAllowed {
			return false, err
		}
	}
}

// acquireQueuedSegment adds a user to the first segment that overlaps (after, through] and has a queued entry up to
// through, and returns it, or nil. It searches under one lock, because a split moves queued entries to a new segment.
func (m *memtable) acquireQueuedSegment(after, through uint64) *segment {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, s := range m.segments {
		if s.through > after && s.countQueued(through) > 0 {
			s.userCount++
			return s
		}
	}
	return nil
}

// buildSegment returns false if canBuild has refused an entry.
func (m *memtable) buildSegment(
	ctx context.Context, s *segment, through uint64, canBuild func(next queuedEntry) bool,
) (isAllowed bool, err error) {
	if err := s.building.Acquire(ctx, 1); err != nil {
		return false, err
	}
	defer s.building.Release(1)
	for next, exists := m.peekQueued(s, through); exists; next, exists = m.peekQueued(s, through) {
		if !canBuild(next) {
			return false, nil
		}
		if next.records == nil && next.large == nil {
			if next.records, next.large, err = m.readLogEntry(ctx, next.index); err != nil {
				return false, err
			}
			if next.large != nil { // canBuild decides again, with its size.
				m.setLargeEntry(s, next)
				continue
			}
		}
		if next.large != nil {
			if next.records, err = m.appendChunks(ctx, s, next); err != nil {
				return false, err
			}
		}
		key := builderKey{next.records.Records.Tenant, next.records.Records.Signal}
		builder := m.getBuilder(s, key)
		builder.AppendRecords(next.records.Records, next.index)
		next.records.Release()
		sizeBytes := int64(builder.SizeBytes())
		m.mutex.Lock()
		builder.addedBytes = sizeBytes - s.builtBytes[key]
		s.builtEntries = append(s.builtEntries, builtEntry{next.index, builder.addedBytes})
		s.builtBytes[key], s.sizeBytes = sizeBytes, s.sizeBytes+builder.addedBytes
		if s.countQueued(next.index) > 0 { // Unless a release has dropped it.
			s.queued[0], s.queued = queuedEntry{}, s.queued[1:]
		}
		m.mutex.Unlock()
	}
	return true, nil
}

// peekQueued returns the next entry to build into s. If s is full, it moves the queued entries to a new segment
// instead. The caller holds s.building.
func (m *memtable) peekQueued(s *segment, through uint64) (next queuedEntry, exists bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(s.queued) == 0 || s.queued[0].index > through {
		return queuedEntry{}, false
	}
	if s.sizeBytes < m.manager.getPartLimit() {
		return s.queued[0], true
	}
	if position := slices.Index(m.segments, s); position >= 0 { // Otherwise all its entries have been released.
		m.splitLocked(position, s.queued[0].index-1)
	}
	return queuedEntry{}, false
}

// splitLocked ends a segment at through. Its later entries with rows must all be queued.
func (m *memtable) splitLocked(position int, through uint64) {
	s, rest := m.segments[position], newSegment(through)
	count := s.countQueued(through)
	rest.through, rest.queued, rest.lastRowIndex = s.through, s.queued[count:], s.lastRowIndex
	s.through, s.queued, s.lastRowIndex = through, slices.Clone(s.queued[:count]), min(s.lastRowIndex, through)
	m.segments = slices.Insert(m.segments, position+1, rest)
}

// skipFlushed separates the queued entries up to flushedIndex from the later ones, so that those are built alone.
func (m *memtable) skipFlushed(flushedIndex uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	position := slices.IndexFunc(m.segments, func(s *segment) bool { return s.through > flushedIndex })
	if position >= 0 && m.segments[position].countQueued(flushedIndex) > 0 {
		m.splitLocked(position, flushedIndex)
	}
}

// findPrefixEnd returns the end of the shortest prefix of the built entries (after, through] whose rows reach
// limitBytes, and the size of the rows before its last entry with rows.
func (m *memtable) findPrefixEnd(after, through uint64, limitBytes int64) (end uint64, leadingBytes int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var sizeBytes int64
	for _, s := range m.segments {
		for _, built := range s.builtEntries {
			if built.index <= after || built.index > through {
				continue
			}
			if sizeBytes >= limitBytes {
				return built.index - 1, leadingBytes
			}
			leadingBytes, sizeBytes = sizeBytes, sizeBytes+built.sizeBytes
		}
		if first := s.countQueued(after); first < s.countQueued(through) {
			return s.queued[first].index - 1, leadingBytes
		}
	}
	return through, leadingBytes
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
	case previous != nil && previous.IsReusable() && int64(previous.SizeBytes()) <= 2*m.manager.getPartLimit():
		builder = &indexedBuilder{Builder: m.spares.createBuilderLike(key, previous.Builder)}
	default:
		builder = &indexedBuilder{Builder: block.NewBuilder(key.tenant, key.signal)}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	s.builders[key] = builder
	return builder
}
