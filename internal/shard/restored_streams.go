package shard

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/model"
)

const (
	// maxRestoredStreamBytes is the size of the streams at which a command is complete.
	maxRestoredStreamBytes = 1 << 20
	// The Stream.FirstIndex of restored sessions, which precede every session that began in this cluster.
	earlierSessionIndex, newestSessionIndex = 0, 1
)

// RestoredStreams adds streams of a backup to a Table. A stream that has a later sequence there stays as it is.
type RestoredStreams struct {
	Table []byte `cbor:"1,keyasint"` // An encoded History without headers.
	// CatalogIndex is one at which the catalog has the batch index files of the backup.
	CatalogIndex uint64 `cbor:"2,keyasint"`
}

// EncodeForBackup returns the streams of t. It omits the origins, whose delivery times are on this cluster's lease
// clock.
func (t *Table) EncodeForBackup() []byte {
	table := NewTable()
	table.spilledIndexTime, table.SpreadLeases = t.spilledIndexTime, t.SpreadLeases
	for key, stream := range t.Streams {
		table.Streams[key] = new(*stream)
		table.Streams[key].Origins = nil
	}
	return History{Base: table}.Encode()
}

func decodeTable(data []byte) (*Table, error) {
	history, err := DecodeHistory(data)
	if err == nil && history.Base == nil {
		return nil, model.Errorf(model.CodeCorrupt, "the stream history has no base table")
	}
	return history.Base, err
}

// RestoreStreams adds the results of EncodeForBackup, one for each shard of an earlier cluster, to the shards of this
// one. The local catalog must have imported that backup. It returns once the newest epoch has the streams.
func (m *Manager) RestoreStreams(ctx context.Context, encodedTables [][]byte) error {
	state := m.options.Catalog.State()
	catalogIndex, streamsByShard := state.GetIndex(), make([][]*Stream, state.GetShardCount())
	var common Table // What every shard gets.
	for _, data := range encodedTables {
		table, err := decodeTable(data)
		if err != nil {
			return err
		}
		table.resetSessionOrder()
		common.spilledIndexTime = max(common.spilledIndexTime, table.spilledIndexTime)
		common.SpreadLeases = mergeSpreadLeases(common.SpreadLeases, table.SpreadLeases)
		for key, stream := range table.Streams {
			common.spilledIndexTime = max(common.spilledIndexTime, stream.maxIndexTime)
			if stream.IsShared { // It has neither numbered batches nor a watermark, and its name depends on the shard count.
				continue
			}
			stream.Delivery, stream.LateDelivery = m.clock.getTick(), 0
			stream.ClosedDelivery = min(stream.ClosedDelivery, 1)
			shard := LocateSource(state, key.Tenant, key.Source).Shard
			streamsByShard[shard] = append(streamsByShard[shard], stream)
		}
	}
	return admission.ForEach(ctx, len(streamsByShard), len(streamsByShard), func(ctx context.Context, index int) error {
		return m.commitRestoredStreams(ctx, model.ShardID(index), streamsByShard[index], common, catalogIndex)
	})
}

// resetSessionOrder replaces the log indexes of t, which no reader may have, by those of restored sessions.
func (t *Table) resetSessionOrder() {
	streams := slices.SortedFunc(maps.Values(t.Streams), func(a, b *Stream) int {
		return cmp.Compare(b.FirstIndex, a.FirstIndex)
	})
	hasSession, hasDeclaredSession := map[model.StreamKey]bool{}, map[model.StreamKey]bool{}
	for _, stream := range streams {
		source := getSourceKey(stream.Key)
		stream.FirstIndex = earlierSessionIndex
		if !hasSession[source] || stream.IsDeclared && !hasDeclaredSession[source] {
			stream.FirstIndex = newestSessionIndex
		}
		if !stream.IsShared {
			hasSession[source], hasDeclaredSession[source] = true, hasDeclaredSession[source] || stream.IsDeclared
		}
	}
}

// commitRestoredStreams commits at least one command, by which the shard learns of the imported batch index files.
// Each has table, with some of streams.
func (m *Manager) commitRestoredStreams(
	ctx context.Context, shard model.ShardID, streams []*Stream, table Table, catalogIndex uint64,
) error {
	for {
		table.Streams = map[model.StreamKey]*Stream{}
		for sizeBytes := 0; len(streams) > 0 && sizeBytes < maxRestoredStreamBytes; streams = streams[1:] {
			table.Streams[streams[0].Key] = streams[0]
			sizeBytes += len(appendStream(nil, streams[0]))
		}
		command := Command{RestoredStreams: &RestoredStreams{History{Base: &table}.Encode(), catalogIndex}}
		position, err := m.Commit(ctx, shard, command)
		if err != nil {
			return err
		}
		if len(streams) == 0 {
			return m.waitForCut(ctx, position)
		}
	}
}

// addRestoredStreams counts as a spill, because the imported files have streams and batches that t lacks.
func (t *Table) addRestoredStreams(header *Header) {
	restored, err := decodeTable(header.Command.RestoredStreams.Table)
	if err != nil {
		panic(fmt.Errorf("restored streams at index=%d: %w", header.Index, err)) // See replica.Restore.
	}
	t.SpillIndex, t.spilledIndexTime = header.Index, max(t.spilledIndexTime, restored.spilledIndexTime)
	t.SpreadLeases = mergeSpreadLeases(t.SpreadLeases, restored.SpreadLeases)
	for key, stream := range restored.Streams {
		if existing := t.Streams[key]; existing != nil {
			if existing.Sequence >= stream.Sequence {
				continue
			}
			stream = existing.raiseTo(stream)
		}
		stream.LastIndex, t.Streams[key] = header.Index, stream
	}
}

// raiseTo returns s, which began before the restore, with the later progress of a restored stream of the same key.
func (s *Stream) raiseTo(restored *Stream) *Stream {
	raised := *s
	raised.Sequence, raised.NewestRecordTime = restored.Sequence, max(s.NewestRecordTime, restored.NewestRecordTime)
	if s.IsDeclared == restored.IsDeclared {
		raised.Watermark = max(s.Watermark, restored.Watermark)
	}
	return &raised
}
