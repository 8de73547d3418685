package coverage

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sort"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/progress"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/wire"
)

// The first byte of an encoded change. A lower value is a model.Signal, and precedes one group of a progress.Run.
const (
	changeDeclaration  = model.SignalCount + iota // Precedes a service, a source and a declaration.
	changeClosure                                 // Precedes a progress.Sender and the delivery time.
	changeSpill                                   // The partition must be built from whole tables.
	changeTakeover                                // Precedes a source, and a change with origins that its declarations have closed.
	changePendingTimes                            // Precedes a shard and its pendingTimes.
)

// declaration is the state of a stream with declared watermarks, for one service of its source.
type declaration struct {
	firstIndex, sessionHash uint64 // See compareDeclarations.
	watermark               int64
	// endTime is that of an end other than its closing batch, or zero. lateTime is set with it, as in originStatus.
	endTime, lateTime                                 int64
	delivery, lateDelivery                            progress.Tick
	signal                                            model.Signal
	carriesService, isClosed, isSuperseded, isDelayed bool
	isAnonymous, hasEndFact                           bool
}

func (s source) getDeclaration(stream *shard.Stream) declaration {
	result := declaration{
		firstIndex: stream.FirstIndex, sessionHash: xxh3.HashString(stream.Key.Session),
		watermark: stream.Watermark, delivery: stream.Delivery,
		signal: stream.Key.Signal, lateDelivery: stream.LateDelivery,
		isAnonymous: stream.IsAnonymous, hasEndFact: stream.EndTime != 0,
		isClosed: stream.IsClosed, isSuperseded: s.isSuperseded(stream), isDelayed: stream.IsDelayed || stream.IsWatermarkDelayed,
	}
	if result.isSuperseded || result.hasEndFact {
		result.endTime, result.lateTime = s.findEndTime(stream), getLateTime(stream)
	}
	return result
}

// compareDeclarations returns zero for two states of one stream of a source. Restored streams share their firstIndex.
func compareDeclarations(a, b declaration) int {
	return cmp.Or(cmp.Compare(a.firstIndex, b.firstIndex), cmp.Compare(a.signal, b.signal), cmp.Compare(a.sessionHash, b.sessionHash))
}

func (d *declaration) appendEncoded(buffer []byte) []byte {
	buffer = append(buffer, byte(d.signal),
		wire.EncodeFlags(d.carriesService, d.isClosed, d.isSuperseded, d.isDelayed, d.isAnonymous, d.hasEndFact))
	buffer = wire.AppendUvarints(buffer, d.firstIndex, uint64(d.delivery), uint64(d.lateDelivery), d.sessionHash,
		uint64(d.endTime), uint64(d.lateTime))
	return binary.LittleEndian.AppendUint64(buffer, uint64(d.watermark))
}

func (d *declaration) read(reader *wire.Reader) {
	d.signal = model.Signal(reader.ReadUvarint() % model.SignalCount)
	reader.ReadFlags(&d.carriesService, &d.isClosed, &d.isSuperseded, &d.isDelayed, &d.isAnonymous, &d.hasEndFact)
	d.firstIndex, d.delivery = reader.ReadUvarint(), progress.Tick(reader.ReadUvarint())
	d.lateDelivery, d.sessionHash = progress.Tick(reader.ReadUvarint()), reader.ReadUvarint()
	d.endTime, d.lateTime = int64(reader.ReadUvarint()), int64(reader.ReadUvarint())
	d.watermark = int64(reader.ReadUint64())
}

// change is one decoded change. Its slices alias the input.
type change struct {
	kind        uint64
	service     []byte // Of the declaration or the origins. It is empty for a closure and for facts.
	source      []byte // Of the declaration, or that which has taken the origins over.
	declaration declaration
	signal      model.Signal
	origins     progress.Run
	sender      progress.Sender // Of a closure, like tick.
	tick        progress.Tick
	shard       model.ShardID // Of pending.
	pending     pendingTimes
}

// readChanges calls visit, which must not retain its argument, for each change of responses until it fails.
func readChanges(responses [][]byte, visit func(*change) error) error {
	var current change
	for _, data := range responses {
		reader := wire.NewReader(data)
		for len(reader.Remaining()) > 0 {
			switch current = (change{kind: reader.ReadUvarint()}); current.kind {
			case changeSpill:
				return errSpilled
			case changeDeclaration:
				current.service, current.source = reader.ReadBytes(), reader.ReadBytes()
				current.declaration.read(&reader)
			case changeClosure:
				current.sender, current.tick = progress.Sender(reader.ReadUvarint()), progress.Tick(reader.ReadUvarint())
			case changePendingTimes:
				current.shard = model.ShardID(reader.ReadUvarint())
				current.pending.read(&reader)
			case changeTakeover:
				current.source = reader.ReadBytes()
				current.readOrigins(reader.ReadUvarint(), &reader)
			default:
				current.readOrigins(current.kind, &reader)
			}
			if err := visit(&current); err != nil {
				return err
			}
		}
		if err := reader.Err(); err != nil {
			return err
		}
	}
	return nil
}

func (c *change) readOrigins(signal uint64, reader *wire.Reader) {
	c.signal, c.origins = model.Signal(signal%model.SignalCount), reader.ReadBytes()
	group := wire.NewReader(c.origins)
	c.service = group.ReadBytes()
}

// factPartition is the index in a changeLog of the facts, which every partition needs.
const factPartition = shard.PartitionCount

func getGroupPartition(service []byte) int {
	if len(service) == 0 {
		return factPartition
	}
	return shard.GetPartition(string(service))
}

// changeLog has the encoded changes of one shard and tenant, by partition and in log order: the streams of a table,
// followed by the entries after it. The changes of a log range are therefore a slice, and its updates.
type changeLog struct {
	tenant                string
	tableIndex, lastIndex uint64 // A range can end at any index between them.
	spillIndex            uint64
	hasTableStreams       bool
	sources               map[string]*declaringSource
	changes               [factPartition + 1][]byte
	offsets               []changeOffset
	updates               []declarationUpdate // Of the entries after the table. A range encodes only the last of each stream.
	tableBytes            int64               // The size before the first entry.
	tableStates           []declaration       // At tableIndex, of the streams of all sources.
	declaredStreams       []declaredStream
	undeclared            undeclaredSenders

	pendingMutex sync.Mutex // Guards the following fields. Reads of old and of recent epochs share the log of a flush.
	// replayedStates is tableStates after the first replayedCount updates.
	replayedStates     []declaration
	replayedCount      int
	recentPendingTimes [4]encodedPendingTimes // The evaluators of all partitions request the same few indexes.
}

// declaredStream is what findPendingTimes needs of a stream with watermarks. It reads all for each epoch, so they are contiguous.
type declaredStream struct {
	stateIndex int // In changeLog.tableStates.
	source     *declaringSource
	sourceName string
}

// changeOffset is the length of each partition's changes through a log index.
type changeOffset struct {
	index uint64
	ends  [factPartition + 1]uint32
}

// declarationUpdate is the state of a stream with declared watermarks after the batch at a log index.
type declarationUpdate struct {
	index    uint64
	source   *declaringSource
	position int // Of the stream in source.streams.
	state    declaration
}

// declaringSource is a source of which some stream declares watermarks.
type declaringSource struct {
	streams     source
	services    []shard.ServiceProgress    // Of those streams.
	partitions  [shard.PartitionCount]bool // Of those services.
	stateOffset int                        // Of streams in changeLog.tableStates.
}

func newChangeLog(tenant string, table *shard.Table) *changeLog {
	l := &changeLog{
		tenant: tenant, tableIndex: table.Index, lastIndex: table.Index, spillIndex: table.SpillIndex,
	}
	type entry struct {
		index  uint64 // Of its last change.
		stream *shard.Stream
		source *declaringSource
	}
	entries, declaredCount := make([]entry, 0, len(table.Streams)+model.SignalCount), 0
	for key, stream := range table.Streams {
		if key.Tenant == tenant {
			entries = append(entries, entry{index: stream.LastIndex, stream: stream})
			if stream.IsDeclared {
				declaredCount++
			} else if !stream.IsClosed {
				l.undeclared.addBatch(table.Index, key.Signal, stream.ReceiveTime)
			}
		}
	}
	l.hasTableStreams = len(entries) > 0
	l.sources = make(map[string]*declaringSource, declaredCount/model.SignalCount)
	for _, isDeclared := range [...]bool{true, false} {
		for index := range entries {
			if stream := entries[index].stream; stream.IsDeclared == isDeclared {
				entries[index].source = l.addToSource(stream)
			}
		}
	}
	l.tableStates, l.declaredStreams = make([]declaration, 0, declaredCount), make([]declaredStream, 0, declaredCount)
	for _, owner := range l.sources {
		owner.stateOffset = len(l.tableStates)
		for _, stream := range owner.streams {
			var state declaration
			if stream.IsDeclared {
				state = owner.streams.getDeclaration(stream)
				l.declaredStreams = append(l.declaredStreams, declaredStream{len(l.tableStates), owner, stream.Key.Source})
			}
			l.tableStates = append(l.tableStates, state)
		}
	}
	for index := range entries {
		// A stream also changes the declarations of the other streams of its source.
		if current := &entries[index]; current.source != nil {
			for _, stream := range current.source.streams {
				current.index = max(current.index, stream.LastIndex)
			}
		}
	}
	for key, origins := range table.Transferred {
		if key.Tenant == tenant {
			entries = append(entries, entry{
				index: origins.GetIndex(), stream: &shard.Stream{Key: key, Origins: origins},
			})
		}
	}
	slices.SortFunc(entries, func(a, b entry) int { return cmp.Compare(a.index, b.index) })
	l.offsets = make([]changeOffset, 0, 2*len(entries))
	for partition, largeBytes := range measureLargeRuns(tenant, table) {
		const bytesPerEntry = 128 // Includes a later batch of the stream.
		l.changes[partition] = make([]byte, 0, len(entries)*bytesPerEntry/shard.PartitionCount+largeBytes)
	}
	for _, current := range entries {
		l.appendStream(current.source, current.stream)
		l.appendOffset(current.index)
	}
	l.tableBytes = l.getSizeBytes()
	return l
}

// measureLargeRuns returns the size of the changes, by partition, for the runs of tenant that dominate a large table.
func measureLargeRuns(tenant string, table *shard.Table) (sizes [factPartition + 1]int) {
	const minRunBytes, groupPrefixBytes = 16 << 10, 6
	addList := func(key model.StreamKey, origins *shard.RunList) {
		for run := range origins.RunsAfter(0) {
			if len(run) < minRunBytes || key.Tenant != tenant {
				continue
			}
			for service, group := range run.Groups() {
				sizes[getGroupPartition(service)] += len(group) + groupPrefixBytes
			}
		}
	}
	for key, stream := range table.Streams {
		addList(key, stream.Origins)
	}
	for key, origins := range table.Transferred {
		addList(key, origins)
	}
	return sizes
}

// addToSource returns the source of stream, or nil if neither stream nor an earlier one of its source is declared.
func (l *changeLog) addToSource(stream *shard.Stream) *declaringSource {
	owner := l.sources[stream.Key.Source]
	switch {
	case owner == nil && !stream.IsDeclared:
		return nil
	case owner == nil:
		owner = &declaringSource{streams: make(source, 0, model.SignalCount), services: slices.Clone(stream.Services)}
		l.sources[stream.Key.Source] = owner
	case stream.IsDeclared:
		for _, service := range stream.Services {
			if index, exists := shard.SearchService(owner.services, service.Name); !exists {
				owner.services = slices.Insert(owner.services, index, service)
			}
		}
	}
	owner.streams = append(owner.streams, stream)
	return owner
}

func (l *changeLog) appendStream(owner *declaringSource, stream *shard.Stream) {
	var declaringName string
	if stream.IsDeclared {
		declaringName = stream.Key.Source
	}
	for run := range stream.Origins.RunsAfter(0) {
		l.appendOrigins(stream.Key.Signal, run, declaringName)
	}
	if stream.IsDeclared {
		state := owner.streams.getDeclaration(stream)
		for _, service := range owner.services {
			partition := shard.GetPartition(service.Name)
			l.changes[partition] = owner.streams.appendDeclaration(l.changes[partition], stream, state, service)
			owner.partitions[partition] = true
		}
	}
	if stream.ClosedDelivery == 0 {
		return
	}
	sender := uint64(shard.GetSender(stream.Key))
	for partition, changes := range l.changes {
		l.changes[partition] = wire.AppendUvarints(append(changes, changeClosure), sender,
			uint64(stream.ClosedDelivery))
	}
}

// appendOrigins appends each group of run to the partition of its service.
// declaringName, if not empty, is the source that has taken the origins over.
func (l *changeLog) appendOrigins(signal model.Signal, run progress.Run, declaringName string) {
	for service, group := range run.Groups() {
		changes := &l.changes[getGroupPartition(service)]
		if declaringName != "" {
			*changes = wire.AppendBytes(append(*changes, changeTakeover), declaringName)
		}
		*changes = wire.AppendBytes(append(*changes, byte(signal)), []byte(group))
	}
}

// appendDeclaration appends nothing for an anonymous stream whose session lacks service, which is then that of another
// process.
func (s source) appendDeclaration(
	changes []byte, stream *shard.Stream, state declaration, service shard.ServiceProgress,
) []byte {
	state.carriesService = stream.FindService(service.Name) != nil
	if stream.IsAnonymous && !slices.ContainsFunc(s, func(other *shard.Stream) bool {
		return other.Key.Session == stream.Key.Session && other.FindService(service.Name) != nil
	}) {
		return changes
	}
	changes = wire.AppendBytes(append(changes, changeDeclaration), service.Name)
	return state.appendEncoded(wire.AppendBytes(changes, stream.Key.Source))
}

func (l *changeLog) countUpdatesThrough(index uint64) int {
	return sort.Search(len(l.updates), func(position int) bool { return l.updates[position].index > index })
}

// appendUpdates appends to changes the declarations of a partition, for each stream that has a batch in logRange.
func (l *changeLog) appendUpdates(changes []byte, partition int, logRange model.LogRange) []byte {
	isAppended := make([]bool, len(l.tableStates))
	for _, update := range slices.Backward(l.updates[l.countUpdatesThrough(logRange.After):l.countUpdatesThrough(logRange.Through)]) {
		if !update.source.partitions[partition] || isAppended[update.source.stateOffset+update.position] {
			continue
		}
		isAppended[update.source.stateOffset+update.position] = true
		for _, service := range update.source.services {
			if shard.GetPartition(service.Name) == partition {
				streams := update.source.streams
				changes = streams.appendDeclaration(changes, streams[update.position], update.state, service)
			}
		}
	}
	return changes
}

func (l *changeLog) appendOffset(index uint64) {
	offset := changeOffset{index: index}
	for partition, changes := range l.changes {
		offset.ends[partition] = uint32(len(changes))
	}
	l.offsets = append(l.offsets, offset)
}

// appendHeaders adds the entries of history in (l.lastIndex, through]. It stops, and returns false, at the first one
// whose effect only the table shows.
func (l *changeLog) appendHeaders(history shard.History, through uint64) bool {
	for _, header := range history.ListHeaders(l.lastIndex, through) {
		if !l.appendHeader(header) {
			return false
		}
		l.lastIndex = header.Index
	}
	l.lastIndex = through
	return true
}

func (l *changeLog) appendHeader(header *shard.Header) bool {
	command := header.Command
	switch {
	case command == nil && header.Stream.Tenant != l.tenant:
		return true
	case command == nil:
		if !l.appendBatch(header) {
			return false
		}
	case command.ReplacesStreams() || (command.RetiredSource != "" && command.Tenant == l.tenant):
		return false
	default:
		for _, transfer := range command.Transfers {
			if transfer.Tenant == l.tenant {
				l.appendOrigins(transfer.Signal, transfer.Origins, "")
			}
		}
	}
	l.appendOffset(header.Index)
	return true
}

// appendBatch returns false for a batch that closes its stream, or changes the streams or services of a declaring source.
func (l *changeLog) appendBatch(header *shard.Header) bool {
	owner := l.sources[header.Stream.Source]
	if header.IsClosed || (owner == nil && header.DeclaresStream()) {
		return false
	}
	if owner == nil {
		l.appendUndeclaredBatch(header)
		return true
	}
	index := slices.IndexFunc(owner.streams, func(stream *shard.Stream) bool {
		return stream.Key.Signal == header.Stream.Signal && stream.Key.Session == header.Stream.Session
	})
	if index < 0 {
		return false
	}
	stream := owner.streams[index]
	if stream.IsDeclared != header.DeclaresStream() || stream.IsDeclared && len(stream.ListChangedServices(header)) > 0 {
		return false
	}
	if !stream.IsDeclared {
		l.appendUndeclaredBatch(header)
		return true
	}
	owner.streams[index] = stream.Advance(header)
	state := owner.streams.getDeclaration(owner.streams[index])
	l.updates = append(l.updates, declarationUpdate{header.Index, owner, index, state})
	return true
}

func (l *changeLog) appendUndeclaredBatch(header *shard.Header) {
	l.appendOrigins(header.Stream.Signal, header.Origins, "")
	l.undeclared.addBatch(header.Index, header.Stream.Signal, header.ReceiveTime)
}

// getChanges returns what logRange adds to a partition. Later calls of appendHeaders do not modify the result.
func (l *changeLog) getChanges(key partitionKey, logRange model.LogRange) []byte {
	partition := key.Partition
	if logRange.After != 0 && l.spillIndex > logRange.After {
		return []byte{changeSpill}
	}
	findEnds := func(through uint64) (ends [factPartition + 1]uint32) {
		count := sort.Search(len(l.offsets), func(index int) bool { return l.offsets[index].index > through })
		if count == 0 || through == 0 {
			return ends
		}
		return l.offsets[count-1].ends
	}
	starts, ends := findEnds(logRange.After), findEnds(logRange.Through)
	changes := slices.Clip(l.changes[partition][starts[partition]:ends[partition]])
	changes = append(changes, l.changes[factPartition][starts[factPartition]:ends[factPartition]]...)
	changes = l.appendUpdates(slices.Clip(changes), partition, logRange)
	return l.appendPendingTimes(changes, logRange.Shard, pendingKey{logRange.Through, key.CountsUndeclared})
}

func (l *changeLog) getSizeBytes() int64 {
	const fixedBytes, bytesPerSource, bytesPerOffset, bytesPerUpdate = 4 << 10, 700, 40, 64
	sizeBytes := fixedBytes + len(l.sources)*bytesPerSource + cap(l.offsets)*bytesPerOffset +
		(cap(l.updates)+3*cap(l.tableStates))*bytesPerUpdate
	for _, changes := range l.changes {
		sizeBytes += cap(changes)
	}
	return int64(sizeBytes)
}
