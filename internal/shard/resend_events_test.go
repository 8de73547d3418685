package shard

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/part"
	"github.com/epochstore/epochstore/internal/rpc/rpctest"
	"github.com/epochstore/epochstore/internal/tier"
	"github.com/epochstore/epochstore/internal/tier/bucket"
	"github.com/epochstore/epochstore/internal/tier/disk"
	"github.com/epochstore/epochstore/internal/tier/member"
)

// The events of TestResendsStoreEachRecordOnce that change parts and catalogs.

// checkingStore is a fakeNode whose parts a real tier.Store checks.
type checkingStore struct {
	*fakeNode
	store *tier.Store
}

// storeCatalog has only the methods that a check calls.
type storeCatalog struct {
	member.Catalog
	node *fakeNode
}

func (c storeCatalog) State() *catalog.State          { return c.node.state }
func (c storeCatalog) Sync(ctx context.Context) error { return c.node.Sync(ctx) }

func (c storeCatalog) UpdateAbsences(_ context.Context, command catalog.AbsenceCommand) error {
	return c.node.commitCommand(catalog.Command{Absence: &command})
}

func (s checkingStore) FinalizeAbsences(ctx context.Context, parts []*catalog.Part) error {
	return s.store.FinalizeAbsences(ctx, parts)
}

func (s checkingStore) PutPart(ctx context.Context, file part.File, _ model.Tier) (catalog.Part, error) {
	entry, err := s.fakeNode.PutPart(ctx, part.File{Data: slices.Clone(file.Data), Segments: file.Segments}, model.Hot)
	if entry.TailBytes, entry.Checksum = file.TailBytes, file.Checksum; err == nil {
		err = s.store.Disk.WriteChunk(disk.IdentifyCopy(&entry, entry.Locations[0]), 0, file.Data)
	}
	return entry, err
}

func (s checkingStore) CheckParts(ctx context.Context, query tier.PartQuery) error {
	return s.store.CheckParts(ctx, query)
}

type byteSource []byte

func (s byteSource) ReadRange(_ context.Context, offset, length int64) ([]byte, error) {
	return s[offset : offset+length], nil
}

// modelBackup is a restore point.
type modelBackup struct {
	command catalog.ImportCommand
	table   []byte
	files   map[model.CopyID][]byte
}

// startCluster replaces the cluster by an empty one.
func (m *resendModel) startCluster() {
	m.clusterCount++
	m.fakeCluster = newFakeCluster(m.t, rpctest.NewTransport(m.t, 1), m.clusterCount)
	m.formerLocations = map[model.PartID][]catalog.Location{}
	m.raiseVersion()
	store, err := tier.OpenStore(tier.Options{
		Directory: m.t.TempDir(), Catalog: storeCatalog{node: m.leader}, Transport: m.transport, Objects: m.objects,
		Logger: slog.New(slog.DiscardHandler),
	})
	m.requireSuccess(err)
	m.store = checkingStore{m.leader, store}
	m.restartLeader()
}

func (m *resendModel) restartLeader() {
	m.leader.restart()
	m.leader.replica.manager.options.Store = m.store
	m.elect(m.leader, 0)
}

func (m *resendModel) seal() {
	m.requireSuccess(m.leader.commitCommand(catalog.Command{Seal: &catalog.SealCommand{
		WallTime: testStartTime, Shards: []catalog.ShardReport{{AppliedIndex: uint64(len(m.log))}},
	}}))
}

// flush leaves the records in memory.
func (m *resendModel) flush() {
	m.requireSuccess(m.leader.replica.flush(m.t.Context()))
	m.seal()
}

// selectParts returns each live part that has a copy and is selected, with a probability of one in divisor.
func (m *resendModel) selectParts(divisor int, isSelected func(*catalog.Part) bool) []*catalog.Part {
	return slices.DeleteFunc(m.leader.state.ListParts(isSelected), func(entry *catalog.Part) bool {
		return !entry.IsLive() || len(entry.Locations) == 0 || m.random.IntN(divisor) != 0
	})
}

func (m *resendModel) hasIntactRows(entry *catalog.Part) bool {
	return len(entry.Segments) > 0 && len(entry.Locations) > 0 && !entry.IsAbsent() &&
		m.files[entry.Locations[0].Copy] != nil
}

func (m *resendModel) readBlocks(entry *catalog.Part) (blocks []*block.Block) {
	reader, err := part.Open(m.t.Context(), byteSource(m.files[entry.Locations[0].Copy]), entry.SizeBytes, entry.TailBytes)
	m.requireSuccess(err)
	for index := range reader.ListBlocks() {
		rows, err := reader.ReadBlock(m.t.Context(), index, nil)
		m.requireSuccess(err)
		blocks = append(blocks, rows.Project(func(name string) bool { return name != block.ColumnLogIndex }))
	}
	return blocks
}

// rewrite replaces inputs by one part for each time window, so that a later event can remove some rows of a batch.
func (m *resendModel) rewrite(inputs []*catalog.Part, change func(*block.Block) *block.Block) {
	m.seal()
	command, level := catalog.RewriteCommand{Horizon: m.leader.state.PlanMerge(inputs).Horizon}, uint8(1)
	blocksByWindow := map[int64][]*block.Block{}
	for _, input := range inputs {
		if command.Inputs = append(command.Inputs, input.ID); input.IsImportedFlush() || input.Level == catalog.FinalLevel {
			level = catalog.FinalLevel
		}
		for _, rows := range m.readBlocks(input) {
			rows = change(rows)
			for row, rowTime := range rows.GetTimes() {
				window := model.FloorTime(rowTime, int64(5*time.Second))
				blocksByWindow[window] = append(blocksByWindow[window], rows.Take([]uint32{uint32(row)}))
			}
		}
	}
	for _, window := range slices.Sorted(maps.Keys(blocksByWindow)) {
		file, err := part.Encode([]*block.Block{block.Concatenate(blocksByWindow[window]...)}, part.Options{})
		m.requireSuccess(err)
		output, err := m.store.PutPart(m.t.Context(), file, model.Hot)
		m.requireSuccess(err)
		output.Level = level
		command.Outputs = append(command.Outputs, output)
	}
	if len(inputs) > 0 {
		m.requireSuccess(m.leader.commitCommand(catalog.Command{Rewrite: &command}))
		m.seal()
	}
}

func (m *resendModel) merge() {
	m.rewrite(m.selectParts(1, func(entry *catalog.Part) bool {
		return entry.Kind == catalog.Flushed && m.hasIntactRows(entry)
	}), func(rows *block.Block) *block.Block { return rows })
}

func (m *resendModel) erase() {
	m.flush()
	masker := m.selectMasker()
	m.rewrite(m.selectParts(1, m.hasIntactRows), func(rows *block.Block) *block.Block {
		masked, _ := masker.MaskBlock(rows)
		return masked
	})
}

// expire deletes parts as retention does, and raises that.
func (m *resendModel) expire() {
	for _, entry := range m.selectParts(2, m.hasIntactRows) {
		m.requireSuccess(m.leader.CommitRewrite(m.t.Context(), []model.PartID{entry.ID}, nil))
		m.canReject = true
	}
	m.mustCommit(m.t, catalog.Command{SetRetention: &catalog.RetentionPolicy{Default: 400 * model.Day}})
}

// recoverCluster gives up parts and batch index files independently.
func (m *resendModel) recoverCluster() {
	m.giveUpParts(m.selectParts(2, func(*catalog.Part) bool { return true }))
}

// loseFlushes gives up flushes, as a recovery does after the loss of two machines, which a batch index survives.
func (m *resendModel) loseFlushes() { m.giveUpParts(m.selectParts(2, (*catalog.Part).IsOwnFlush)) }

func (m *resendModel) giveUpParts(parts []*catalog.Part) {
	for _, entry := range parts {
		m.canLackKeys = m.canLackKeys || entry.Kind == catalog.BatchIndex
		m.canReject = m.canReject || !entry.IsOwnFlush()
	}
	m.fakeCluster.giveUpParts(m.t, parts...)
}

// abandonData leaves parts and batch index files as `declare-lost --abandon-data` does.
func (m *resendModel) abandonData() {
	for _, entry := range m.selectParts(3, func(*catalog.Part) bool { return true }) {
		m.replaceLocations(entry, nil)
		m.canReject = true
		m.canLackKeys = m.canLackKeys || entry.Kind == catalog.BatchIndex
	}
	m.restartLeader()
}

// damageObject leaves a part with only a corrupt object.
func (m *resendModel) damageObject() {
	for _, entry := range m.selectParts(4, m.hasIntactRows) {
		m.replaceLocations(entry, m.applyCommand(catalog.Command{
			Reserve: &catalog.ReserveCommand{Locations: []catalog.Location{{Tier: model.Cold}}},
		}).Locations)
		key := bucket.GetObjectKey(entry.Locations[0].Copy)
		m.requireSuccess(m.objects.Put(m.t.Context(), key, make([]byte, entry.SizeBytes)))
	}
	m.store.store.ClearCaches()
}

func (m *resendModel) replaceLocations(entry *catalog.Part, locations []catalog.Location) {
	if m.formerLocations[entry.ID] == nil {
		m.formerLocations[entry.ID] = entry.Locations
	}
	m.setLocations(entry.ID, locations)
}

func (m *resendModel) setLocations(id model.PartID, locations []catalog.Location) {
	for _, state := range []*catalog.State{m.catalog, m.leader.state} {
		if entry := state.GetPart(id); entry != nil {
			entry.Locations = locations
		}
	}
}

// acceptLostObjects makes the damaged parts absent.
func (m *resendModel) acceptLostObjects() {
	for _, entry := range m.selectParts(1, func(entry *catalog.Part) bool {
		return len(entry.Segments) > 0 && !m.hasIntactRows(entry) && !entry.IsAbsent()
	}) {
		m.requireSuccess(m.objects.Delete(m.t.Context(), bucket.GetObjectKey(bucket.GetObjectID(entry))))
		m.mustCommit(m.t, catalog.Command{Absence: &catalog.AbsenceCommand{Lost: []model.PartID{entry.ID}}})
		m.canReject = true
	}
}

// returnParts gives the abandoned and the damaged parts their copies back, unless their loss is final.
func (m *resendModel) returnParts() {
	for id, locations := range m.formerLocations {
		if entry := m.leader.state.GetPart(id); entry != nil && !entry.GetAbsence().IsFinal {
			m.setLocations(id, locations)
			m.mustCommit(m.t, catalog.Command{Absence: &catalog.AbsenceCommand{Returned: []model.PartID{id}}})
		}
	}
	clear(m.formerLocations)
	m.store.store.ClearCaches()
	for id, count := range m.countRecords() {
		if m.limitCount(id, count) > 1 {
			m.t.Fatalf("record=%d has count=%d after events: %v", id, count, m.events)
		}
	}
}

// resolveRefusal returns the unreadable parts or gives them up. It reports whether there were any.
func (m *resendModel) resolveRefusal() bool {
	parts := m.leader.state.ListParts(func(entry *catalog.Part) bool {
		return entry.IsLive() && len(entry.Segments) > 0 && !m.hasIntactRows(entry) && !entry.IsAbsent()
	})
	if len(m.formerLocations) > 0 && m.random.IntN(2) == 0 {
		m.events = append(m.events, "return")
		m.returnParts()
	} else {
		m.events = append(m.events, "accept loss")
		m.giveUpParts(parts)
	}
	return len(parts) > 0
}

// loseShardLog restarts the shard from its last flush, without its streams.
func (m *resendModel) loseShardLog() {
	m.flush()
	m.requireSuccess(m.leader.commitCommand(catalog.Command{
		Recover: &catalog.RecoverCommand{WallTime: testStartTime, Shards: []catalog.ShardRecovery{{}}},
	}))
	m.log = append(m.log, &fakeEntry{term: m.term})
	manager := NewManager(Options{Transport: m.transport, Catalog: m.leader, Store: m.leader})
	m.leader.snapshotIndex = uint64(len(m.log))
	m.leader.snapshot = manager.EncodeRecoverySnapshot(0, m.leader.snapshotIndex)
	m.restartLeader()
}

func (m *resendModel) writeBackup() {
	m.flush()
	point := &fakeCluster{catalog: catalog.NewState(), commands: slices.Clone(m.commands), log: m.log}
	m.requireSuccess(point.catalog.Restore(m.leader.state.CreateCheckpoint().Encode()))
	point.beginRestorePoint()
	m.backup = &modelBackup{
		command: catalog.ImportCommand{
			SourceCluster: m.clusterCount, Metadata: new(point.catalog.ListBackup().Metadata),
		},
		table: m.leader.replica.table.EncodeForBackup(), files: map[model.CopyID][]byte{},
	}
	// Some batches of the backup are newer than its time, and some older.
	m.backup.command.Metadata.Sharding.EndTime = testStartTime + m.random.Int64N(int64(len(m.batches)+1)*int64(time.Second))
	for _, entry := range m.leader.state.ListParts((*catalog.Part).IsLive) {
		imported := *entry
		if imported.Kind != catalog.Flushed {
			imported.Level = catalog.FinalLevel
		}
		if len(entry.Locations) > 0 {
			id := entry.Locations[0].Copy
			imported.Locations, m.backup.files[id] = []catalog.Location{{Copy: id, Tier: model.Cold}}, m.files[id]
		}
		m.backup.command.Parts = append(m.backup.command.Parts, imported)
	}
}

// restore returns to the last backup. The senders then resend all batches.
func (m *resendModel) restore() {
	if m.backup == nil {
		return
	}
	m.startCluster()
	maps.Copy(m.files, m.backup.files)
	for _, entry := range m.backup.command.Parts {
		if m.hasIntactRows(&entry) {
			id := entry.Locations[0].Copy
			m.requireSuccess(m.objects.Put(m.t.Context(), bucket.GetObjectKey(id), m.files[id]))
		}
	}
	m.requireSuccess(m.leader.commitCommand(catalog.Command{Import: &m.backup.command}))
	m.restoreStreams(m.t, m.backup.table)
	m.seal()
	m.backup = nil
	m.resendAll()
}
