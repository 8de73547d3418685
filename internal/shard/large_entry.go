package shard

import (
	"context"
	"fmt"
	"runtime/debug"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
)

// Release 0.3.0 acknowledged batches that decode to 512 MiB on a node of any size. A replay therefore decodes an entry
// in chunks, first to measure it and then to build it, so that its rows are in memory once. Only a flush builds one that
// a leader would now refuse, and only one flush of a node at a time.

const chunkBytes = 16 << 20

// largeEntry describes a log entry that has more than one chunk.
type largeEntry struct {
	key  builderKey
	size block.BatchSize
}

func (m *memtable) isOversized(next queuedEntry) bool {
	return next.large != nil && int64(next.large.size.GetDictionaryBytes()) > m.manager.getOversizedLimit()
}

// getOversizedLimit exceeds the limit on the decoded size of a new batch.
func (m *Manager) getOversizedLimit() int64 {
	return max(m.options.MemtableBytes*5/4, 2*otlp.MaxPayloadBytes)
}

// acquireOversizedSlot also waits for the release of the rows of its last holder, but briefly: they stay if that
// flush has failed. release is never nil.
func (m *Manager) acquireOversizedSlot(ctx context.Context) (release func(), err error) {
	const releaseTimeout, pollInterval = 10 * time.Second, 100 * time.Millisecond
	if err := m.oversizedSlot.Acquire(ctx, 1); err != nil {
		return func() {}, err
	}
	for deadline := time.Now().Add(releaseTimeout); err == nil && time.Now().Before(deadline); {
		if err = admission.Sleep(ctx, pollInterval); m.GetBacklog().TotalBytes <= m.getOversizedLimit() {
			break
		}
	}
	debug.FreeOSMemory() // The collector would free those rows only after the next are allocated.
	return func() { m.oversizedSlot.Release(1) }, err
}

// readLogEntry returns either the records of an entry, or its description if it is large.
func (m *memtable) readLogEntry(ctx context.Context, index uint64) (*otlp.Batch, *largeEntry, error) {
	var large *largeEntry
	records, err := m.decodeLogEntry(ctx, index, func(chunk *block.Records) {
		if large == nil {
			large = &largeEntry{key: builderKey{chunk.Tenant, chunk.Signal}}
		}
		large.size.AddRecords(chunk)
	})
	if err != nil || large == nil {
		return records, nil, err
	}
	large.size.AddRecords(records.Records)
	records.Release()
	return nil, large, nil
}

// setLargeEntry stores next.large in the queue, unless a release has dropped the entry.
func (m *memtable) setLargeEntry(s *segment, next queuedEntry) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if s.countQueued(next.index) > 0 {
		s.queued[0].large = next.large
	}
}

// appendChunks builds a large entry but for its last chunk, which it returns. After an error it has built nothing,
// because readLogEntry has decoded the same bytes. The caller holds s.building.
func (m *memtable) appendChunks(ctx context.Context, s *segment, next queuedEntry) (*otlp.Batch, error) {
	var builder *indexedBuilder
	return m.decodeLogEntry(ctx, next.index, func(chunk *block.Records) {
		if builder == nil {
			builder = m.getBuilder(s, next.large.key)
			builder.Reserve(&next.large.size)
		}
		builder.AppendRecords(chunk, next.index)
	})
}

func (m *memtable) decodeLogEntry(
	ctx context.Context, index uint64, visitChunk func(*block.Records),
) (records *otlp.Batch, err error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	err = m.log.ReadEntries(index-1, index, func(_, _ uint64, data []byte) error {
		logEntry, err := decodeEntry(data)
		if err != nil {
			return fmt.Errorf("read log entry index=%d: %w", index, err)
		}
		if err := m.manager.decodeSlots.Acquire(ctx, 1); err != nil {
			return err
		}
		defer m.manager.decodeSlots.Release(1)
		logEntry.payload.Options.VisitChunk, logEntry.payload.Options.ChunkBytes = visitChunk, chunkBytes
		records, err = logEntry.payload.decode()
		if err != nil {
			return model.Errorf(model.CodeCorrupt, "decode log entry index=%d: %v", index, err)
		}
		return nil
	})
	return records, err
}
