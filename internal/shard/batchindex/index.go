// Package batchindex reads, writes and merges the files with which a shard recognizes the retries of flushed batches.
// The catalog lists the files, and docs/formats/batch-index.md describes them.
package batchindex

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/cache"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc"
)

const (
	// opaqueIDWindow is the time for which the reuse of an opaque batch ID is detected: 10 minutes, plus a margin.
	opaqueIDWindow       = 15 * time.Minute
	indexReadConcurrency = 8
	// minStreamLifetime is the time for which a spilled stream can continue its sequence, whatever the retention.
	minStreamLifetime = 365 * model.Day
)

// Catalog is the part of control.Client that an Index uses.
type Catalog interface {
	State() *catalog.State
	Sync(ctx context.Context) error
	CommitRewrite(ctx context.Context, inputs []model.PartID, outputs []catalog.Part) error
}

// Store is the part of tier.Store that an Index uses.
type Store interface {
	PutBatchIndex(ctx context.Context, data []byte) ([]catalog.Location, error)
	Abandon(ctx context.Context, locations []catalog.Location)
	ReadFile(ctx context.Context, entry *catalog.Part) ([]byte, error)
	IsLost(ctx context.Context, entry *catalog.Part) bool
	IsLostWithRows(ctx context.Context, index *catalog.Part, rows catalog.Selector) bool
}

// Options configures an Index.
type Options struct {
	Catalog         Catalog
	Store           Store
	Transport       *rpc.Transport
	CacheBytes      int64
	MirrorDirectory string // Optional. See UpdateMirror.
}

// Index reads and writes the files of all shards on one node. It is safe for concurrent use.
type Index struct {
	catalog         Catalog
	store           Store
	transport       *rpc.Transport
	files           *cache.Cache[uint64, indexFile] // By checksum, which is known before the catalog assigns an ID.
	mirrorDirectory string
	lossChecks      *cache.Cache[lossCheck, bool]
}

// New registers the RPC method by which other nodes read this one's copies.
func New(options Options) *Index {
	b := &Index{
		catalog: options.Catalog, store: options.Store, transport: options.Transport,
		files: cache.New[uint64, indexFile](options.CacheBytes), mirrorDirectory: options.MirrorDirectory,
		lossChecks: cache.New[lossCheck, bool](lossCheckCacheBytes),
	}
	rpc.Register(options.Transport, readIndexCopyMethod, b.handleReadCopy)
	return b
}

func (b *Index) getFlushedIndex(shard model.ShardID) uint64 {
	return cmp.Or(b.catalog.State().GetShard(shard), &catalog.Shard{}).FlushedIndex
}

// Query is the search for a key in the files that can have a record with an index time in Times.
type Query struct {
	Key   Key
	Times model.TimeRange
}

// RecentlyFlushed, as the times of a query, selects the files that can have a record flushed within opaqueIDWindow.
var RecentlyFlushed = model.TimeRange{Start: -1, End: -1}

// listFiles returns the files that times selects.
func (b *Index) listFiles(shard model.ShardID, times model.TimeRange) []*catalog.Part {
	state := b.catalog.State()
	var epoch *catalog.Epoch
	if times == RecentlyFlushed { // The retention clock never steps forward, but it is behind after downtime.
		times.Start, times.End = max(state.GetRetentionTime()-int64(opaqueIDWindow), Untimed+1), model.AllTime.End
		epoch = state.GetNewestEpoch()
	}
	return slices.DeleteFunc(state.ListBatchIndexes(shard, times), func(entry *catalog.Part) bool {
		isOld := epoch != nil && epoch.LeaseTime-entry.CreatedAt > opaqueIDWindow &&
			epoch.SealedAt-entry.Times.End > int64(opaqueIDWindow)
		return isOld || (entry.Times.Start == Untimed) != (times.Start == Untimed)
	})
}

// BuildFiles returns the files of a flush of records.
func (b *Index) BuildFiles(ctx context.Context, records []Record) ([]File, error) {
	if slices.ContainsFunc(records, func(record Record) bool { return record.IsID }) {
		if err := b.catalog.Sync(ctx); err != nil { // After a partition, the local retention clock is behind.
			return nil, err
		}
	}
	records = slices.Clone(records)
	retentionTime := b.catalog.State().GetRetentionTime()
	for index := range records {
		if record := &records[index]; record.IsID {
			record.Time = max(record.Time, retentionTime)
		} else if record.IsStream {
			record.Time += int64(minStreamLifetime) // All of it, because the retention can be shortened later.
		}
	}
	return buildIndexFiles(records), nil
}

// Version is what the local catalog must have applied to list the files with all records that a replica has not in
// memory. With the zero value, there are no such files.
type Version struct {
	FlushedIndex uint64
	CatalogIndex uint64 // Of an import. It is zero once FlushedIndex implies it.
}

// Search is the progress of a Query. After another flush, the search continues with only the new files.
type Search struct {
	Sequence      uint64 // The highest of the key among the entries up to at least Version, or zero.
	Version       Version
	searchedFiles map[model.PartID]bool
	// KeyEpoch is the newest of the files with the key. No row of their batches was committed later.
	KeyEpoch       model.EpochNumber
	KeyFileEndTime int64 // The latest end of the time ranges of those files.
	// LostEpoch is the KeyEpoch that a lost file would give if it had the key, or zero without such a file.
	LostEpoch model.EpochNumber
	// HasLostObject means that such a file is an object, whose rows can return with it.
	HasLostObject bool
	// CanSkipLostObjects means that the caller can decide by the times of its rows instead of waiting for a lost
	// object.
	CanSkipLostObjects bool
	// Rows has those of the batch. Without CanSkipLostObjects, the search fails while a lost object can have indexed
	// such rows.
	Rows catalog.Selector
}

// Combine adds the findings of another search for the same key.
func (s *Search) Combine(other *Search) {
	s.Sequence, s.KeyFileEndTime = max(s.Sequence, other.Sequence), max(s.KeyFileEndTime, other.KeyFileEndTime)
	s.KeyEpoch, s.LostEpoch = max(s.KeyEpoch, other.KeyEpoch), max(s.LostEpoch, other.LostEpoch)
	s.HasLostObject = s.HasLostObject || other.HasLostObject
}

// ContinueSearch advances search to version.
func (b *Index) ContinueSearch(
	ctx context.Context, shard model.ShardID, version Version, query Query, search *Search,
) error {
	// A replica that was restored from a Raft snapshot can be ahead of this node's copy of the catalog.
	if b.getFlushedIndex(shard) < version.FlushedIndex || b.catalog.State().GetIndex() < version.CatalogIndex {
		if err := b.catalog.Sync(ctx); err != nil {
			return err
		}
		if catalogFlushedIndex := b.getFlushedIndex(shard); catalogFlushedIndex < version.FlushedIndex {
			return model.Errorf(model.CodeUnavailable, "the catalog has flushed_index=%d for shard=%d, expected %d",
				catalogFlushedIndex, shard, version.FlushedIndex)
		}
	}
	var uncachedEntries, lostEntries []*catalog.Part
	findKey := func(entry *catalog.Part, file indexFile) {
		if sequence := file.findSequence(query.Key); sequence != 0 {
			search.Sequence, search.KeyEpoch = max(search.Sequence, sequence), max(search.KeyEpoch, entry.BeginEpoch)
			search.KeyFileEndTime = max(search.KeyFileEndTime, entry.Times.End)
		}
		if isSubstitute(file, entry) {
			lostEntries = append(lostEntries, entry)
		}
	}
	for _, entry := range b.listFiles(shard, query.Times) {
		if file, isCached := b.files.Get(entry.Checksum); isCached && !isSubstitute(file, entry) {
			findKey(entry, file)
		} else if !search.searchedFiles[entry.ID] {
			uncachedEntries = append(uncachedEntries, entry)
		}
	}
	var mutex sync.Mutex
	searchFile := func(ctx context.Context, index int) error {
		file, err := b.readFile(ctx, uncachedEntries[index])
		if err != nil {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		findKey(uncachedEntries[index], file)
		search.searchedFiles[uncachedEntries[index].ID] = true
		return nil
	}
	if len(uncachedEntries) > 0 {
		if search.searchedFiles == nil {
			search.searchedFiles = map[model.PartID]bool{}
		}
		if err := admission.ForEach(ctx, len(uncachedEntries), indexReadConcurrency, searchFile); err != nil {
			return err
		}
	}
	for _, entry := range lostEntries {
		if err := b.skipLostFile(ctx, entry, search); err != nil {
			return err
		}
	}
	search.Version = version
	search.LostEpoch = max(search.LostEpoch, b.catalog.State().FindLostIndexEpoch(query.Times))
	return nil
}

func (b *Index) readFile(ctx context.Context, entry *catalog.Part) (indexFile, error) {
	if file, isCached := b.files.Get(entry.Checksum); isCached && isSubstitute(file, entry) && !b.isStillLost(ctx, entry) {
		b.files.Remove(entry.Checksum)
	}
	file, err := b.files.GetOrCompute(ctx, entry.Checksum, func(ctx context.Context) (indexFile, int64, error) {
		data := b.readMirror(entry)
		if data == nil {
			var err error
			if data, err = b.fetchFile(ctx, entry); err != nil {
				return nil, 0, err
			}
		}
		file, err := parseIndexFile(data)
		return file, getCachedSize(file), err
	})
	if err != nil {
		// No failure of the index is the sender's fault, so each gets the retryable CodeUnavailable.
		return nil, model.Errorf(model.CodeUnavailable, "read batch index part=%d: %v", entry.ID, err)
	}
	return file, nil
}

func getCachedSize(file indexFile) int64 {
	const entryOverheadBytes = 128
	return int64(cap(file)) + entryOverheadBytes
}

// WriteFile stores and caches a file, and returns its manifest entry for the caller to commit.
func (b *Index) WriteFile(ctx context.Context, file File) (catalog.Part, error) {
	locations, err := b.store.PutBatchIndex(ctx, file.data)
	if err != nil {
		return catalog.Part{}, fmt.Errorf("write batch index: %w", err)
	}
	entry := catalog.Part{
		Times: file.times, SizeBytes: int64(len(file.data)), Checksum: xxh3.Hash(file.data), Locations: locations,
	}
	b.files.Put(entry.Checksum, file.data, getCachedSize(file.data))
	return entry, nil
}
