package shard

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/progress"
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

// EncodeForBackup returns the streams and origins of t.
func (t *Table) EncodeForBackup() []byte {
	table := NewTable()
	table.spilledIndexTime, table.SpreadLeases, table.Streams, table.Transferred = t.spilledIndexTime, t.SpreadLeases, t.Streams, t.Transferred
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
	tables := make([]*Table, len(encodedTables))
	for index, data := range encodedTables {
		var err error
		if tables[index], err = decodeTable(data); err != nil {
			return err
		}
	}
	transfers := listRestoredOrigins(tables, state.GetInitialShardCount())
	for _, table := range tables {
		table.resetSessionOrder()
		common.spilledIndexTime = max(common.spilledIndexTime, table.spilledIndexTime)
		common.SpreadLeases = mergeSpreadLeases(common.SpreadLeases, table.SpreadLeases)
		for key, stream := range table.Streams {
			common.spilledIndexTime = max(common.spilledIndexTime, stream.maxIndexTime)
			if stream.IsShared { // It has neither numbered batches nor a watermark, and its name depends on the shard count.
				continue
			}
			stream.Delivery, stream.LateDelivery, stream.ClosedDelivery, stream.Origins = m.clock.getTick(), 0, 0, nil
			shard := LocateSource(state, key.Tenant, key.Source).Shard
			streamsByShard[shard] = append(streamsByShard[shard], stream)
		}
	}
	return admission.ForEach(ctx, len(streamsByShard), len(streamsByShard), func(ctx context.Context, index int) error {
		shard := model.ShardID(index)
		return m.commitRestoredStreams(ctx, shard, streamsByShard[index], transfers[shard], common, catalogIndex)
	})
}

// listRestoredOrigins returns the origins of tables by destination, without the times of the earlier cluster's lease clock.
// It applies the closures of their senders, which only those times could order.
func listRestoredOrigins(tables []*Table, shardCount int) map[model.ShardID][]Transfer {
	closures, builders := map[progress.Sender]progress.Tick{}, originBuilders{}
	for _, table := range tables {
		for key, stream := range table.Streams {
			closures[GetSender(key)] = max(closures[GetSender(key)], stream.ClosedDelivery)
		}
		table.visitRunLists(func(key model.StreamKey, origins *RunList) {
			for run := range origins.RunsAfter(0) {
				builders.addRun(key, run)
			}
		})
	}
	byShard := builders.finishTransfers(shardCount)
	for _, transfers := range byShard {
		for index := range transfers {
			transfers[index].Origins = newRunList(1, transfers[index].Origins).filter(func(origin *progress.Origin) bool {
				closure := closures[origin.Sender]
				origin.IsClosed = origin.IsClosed || closure != 0 && origin.LastDelivery.Sub(closure) <= progress.MaxTickSkew
				origin.ClearDeliveries()
				return true
			})
		}
	}
	return byShard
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
// Each has table, with some of streams and transfers.
func (m *Manager) commitRestoredStreams(
	ctx context.Context, shard model.ShardID, streams []*Stream, transfers []Transfer, table Table, catalogIndex uint64,
) error {
	for {
		table.Streams = map[model.StreamKey]*Stream{}
		sizeBytes := 0
		for ; len(streams) > 0 && sizeBytes < maxRestoredStreamBytes; streams = streams[1:] {
			table.Streams[streams[0].Key] = streams[0]
			sizeBytes += len(appendStream(nil, streams[0]))
		}
		command := Command{RestoredStreams: &RestoredStreams{History{Base: &table}.Encode(), catalogIndex}}
		for ; len(transfers) > 0 && sizeBytes < maxRestoredStreamBytes; transfers = transfers[1:] {
			command.Transfers = append(command.Transfers, transfers[0])
			sizeBytes += len(transfers[0].Origins)
		}
		position, err := m.Commit(ctx, shard, command)
		if err != nil {
			return err
		}
		if len(streams)+len(transfers) == 0 {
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
