package shard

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
	mergeFanIn          = 8
	maxMergedIndexBytes = 8 << 20
	mergePartition      = 24 * time.Hour // Files merge only if their newest times lie in one such partition.
	// maxSmallFileCount exceeds the number of files that merges leave in a partition, without those of over 1 MiB.
	maxSmallFileCount = 5 * mergeFanIn
	// partitionIdleTime is the time without a new file after which the remaining files of a partition merge.
	partitionIdleTime    = time.Hour
	indexReadConcurrency = 8
	// minStreamLifetime is the time for which a spilled stream can continue its sequence, whatever the retention.
	minStreamLifetime = 365 * model.Day
)

// batchIndex reads and writes the batch index files of all shards. The catalog lists the files.
type batchIndex struct {
	catalog         Catalog
	store           FileStore
	transport       *rpc.Transport
	files           *cache.Cache[uint64, indexFile] // By checksum, which is known before the catalog assigns an ID.
	mirrorDirectory string                          // Optional. See updateMirror.
	// filesWithoutRows has the PartIDs for which FileStore.IsLostWithRows was true.
	filesWithoutRows sync.Map
}

// indexQuery is the search for a key in the files that can have a record with an index time in times.
type indexQuery struct {
	key   recordKey
	times model.TimeRange
}

// recentlyFlushed, as the times of a query, selects the files that can have a record flushed within opaqueIDWindow.
var recentlyFlushed = model.TimeRange{Start: -1, End: -1}

// listFiles returns the files that times selects.
func (b *batchIndex) listFiles(shard model.ShardID, times model.TimeRange) []*catalog.Part {
	state := b.catalog.State()
	var epoch *catalog.Epoch
	if times == recentlyFlushed { // The retention clock never steps forward, but it is behind after downtime.
		times.Start, times.End = max(state.GetRetentionTime()-int64(opaqueIDWindow), untimed+1), model.AllTime.End
		epoch = state.GetNewestEpoch()
	}
	return slices.DeleteFunc(state.ListBatchIndexes(shard, times), func(entry *catalog.Part) bool {
		isOld := epoch != nil && epoch.LeaseTime-entry.CreatedAt > opaqueIDWindow &&
			epoch.SealedAt-entry.Times.End > int64(opaqueIDWindow)
		return isOld || (entry.Times.Start == untimed) != (times.Start == untimed)
	})
}

// buildFiles returns the files of a flush of records.
func (b *batchIndex) buildFiles(ctx context.Context, records []indexRecord) ([]timedIndexFile, error) {
	if slices.ContainsFunc(records, func(record indexRecord) bool { return record.isID }) {
		if err := b.catalog.Sync(ctx); err != nil { // After a partition, the local retention clock is behind.
			return nil, err
		}
	}
	records = slices.Clone(records)
	retentionTime := b.catalog.State().GetRetentionTime()
	for index := range records {
		if record := &records[index]; record.isID {
			record.time = max(record.time, retentionTime)
		} else if record.isStream {
			record.time += int64(minStreamLifetime) // All of it, because the retention can be shortened later.
		}
	}
	return buildIndexFiles(records), nil
}

// indexVersion is what the local catalog must have applied to list the files with all records that a replica has not in
// memory. With the zero value, there are no such files.
type indexVersion struct {
	flushedIndex uint64
	catalogIndex uint64 // Of an import. It is zero once flushedIndex implies it.
}

// indexSearch is the progress of an indexQuery. After another flush, the search continues with only the new files.
type indexSearch struct {
	sequence      uint64 // The highest of the key among the entries up to at least version, or zero.
	version       indexVersion
	searchedFiles map[model.PartID]bool
	// keyEpoch is the newest of the files with the key. No row of their batches was committed later.
	keyEpoch       model.EpochNumber
	keyFileEndTime int64 // The latest end of the time ranges of those files.
	// With canCountRows, a lost file only sets hasLostFile, and the caller looks for the rows of its batch instead.
	canCountRows, hasLostFile bool
}

// continueSearch advances search to version.
func (b *batchIndex) continueSearch(
	ctx context.Context, shard model.ShardID, version indexVersion, query indexQuery, search *indexSearch,
) error {
	// A replica that was restored from a Raft snapshot can be ahead of this node's copy of the catalog.
	if getFlushedIndex(b.catalog, shard) < version.flushedIndex || b.catalog.State().GetIndex() < version.catalogIndex {
		if err := b.catalog.Sync(ctx); err != nil {
			return err
		}
		if catalogFlushedIndex := getFlushedIndex(b.catalog, shard); catalogFlushedIndex < version.flushedIndex {
			return model.Errorf(model.CodeUnavailable, "the catalog has flushed_index=%d for shard=%d, expected %d",
				catalogFlushedIndex, shard, version.flushedIndex)
		}
	}
	var uncachedEntries, lostEntries []*catalog.Part
	findKey := func(entry *catalog.Part, file indexFile) {
		if sequence := file.findSequence(query.key); sequence != 0 {
			search.sequence, search.keyEpoch = max(search.sequence, sequence), max(search.keyEpoch, entry.BeginEpoch)
			search.keyFileEndTime = max(search.keyFileEndTime, entry.Times.End)
		}
		if int64(len(file)) != entry.SizeBytes {
			lostEntries = append(lostEntries, entry)
		}
	}
	for _, entry := range b.listFiles(shard, query.times) {
		if file, isCached := b.files.Get(entry.Checksum); isCached {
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
	search.version = version
	return nil
}

func (b *batchIndex) readFile(ctx context.Context, entry *catalog.Part) (indexFile, error) {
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

// writeFile stores and caches a file, and returns its manifest entry for the caller to commit.
func (b *batchIndex) writeFile(ctx context.Context, file timedIndexFile) (catalog.Part, error) {
	locations, err := b.store.Put(ctx, file.data, model.Hot)
	if err != nil {
		return catalog.Part{}, fmt.Errorf("write batch index: %w", err)
	}
	entry := catalog.Part{
		Times: file.times, SizeBytes: int64(len(file.data)), Checksum: xxh3.Hash(file.data), Locations: locations,
	}
	b.files.Put(entry.Checksum, file.data, getCachedSize(file.data))
	return entry, nil
}

// mergeFiles performs the merges that are due for shard.
func (b *batchIndex) mergeFiles(ctx context.Context, shard model.ShardID) error {
	state := b.catalog.State()
	point, filesBySide := state.GetRestorePoint(), map[bool][]*catalog.Part{}
	for _, file := range state.ListBatchIndexes(shard, model.AllTime) {
		if file.Level != catalog.FinalLevel {
			// A backup with the key of a later batch, but without its rows, would drop that batch's resend.
			filesBySide[point.Includes(file)] = append(filesBySide[point.Includes(file)], file)
		}
	}
	for _, files := range filesBySide {
		for _, inputs := range planIndexMerges(files, state.GetLeaseTime(), state.GetReacceptedTimes()) {
			if err := b.mergeGroup(ctx, inputs); err != nil {
				return err
			}
		}
	}
	return nil
}

func (b *batchIndex) mergeGroup(ctx context.Context, inputs []*catalog.Part) error {
	var (
		files []indexFile
		ids   []model.PartID
		times model.TimeRange
		level uint8
		log   = inputs[0].Log
	)
	for _, input := range inputs {
		file, err := b.readFile(ctx, input)
		if err != nil {
			return err
		}
		if xxh3.Hash(file) != input.Checksum {
			continue // It is the substitute of a lost file, whose entry must stay in case its object returns.
		}
		files, ids, times, level = append(files, file), append(ids,
			input.ID), times.Union(input.Times), max(level, input.Level)
		log.After, log.Through = min(log.After, input.Log.After), max(log.Through, input.Log.Through)
	}
	if len(files) < 2 {
		return nil
	}
	output, err := b.writeFile(ctx, timedIndexFile{data: mergeIndexFiles(files), times: times})
	if err != nil {
		return err
	}
	output.Log, output.Level = log, level+1
	if err := b.catalog.CommitRewrite(ctx, ids, []catalog.Part{output}); err != nil {
		b.store.Abandon(ctx, output.Locations)
		return err
	}
	for _, input := range inputs {
		if slices.Contains(ids, input.ID) {
			b.files.Remove(input.Checksum)
		}
	}
	return nil
}

// planIndexMerges returns disjoint groups of files to merge: mergeFanIn files of one level in an active partition,
// and the smallest files of any level in an idle one.
func planIndexMerges(files []*catalog.Part, leaseTime time.Duration, reacceptedTimes model.TimeRange) [][]*catalog.Part {
	type partitionKey struct {
		start     int64
		isUntimed bool
	}
	partitions := map[partitionKey][]*catalog.Part{}
	for _, file := range files {
		key := partitionKey{model.FloorTime(file.Times.End, int64(mergePartition)), file.Times.Start == untimed}
		partitions[key] = append(partitions[key], file)
	}
	var merges [][]*catalog.Part
	for _, partition := range partitions {
		isIdle := !slices.ContainsFunc(partition, func(file *catalog.Part) bool {
			return leaseTime-file.CreatedAt < partitionIdleTime
		})
		partition = removeFilesOfExpiredRows(partition, reacceptedTimes)
		if isIdle {
			if inputs := selectSmallestFiles(partition); len(inputs) > 1 {
				merges = append(merges, inputs)
			}
			continue
		}
		byLevel := map[uint8][]*catalog.Part{}
		for _, file := range partition {
			byLevel[file.Level] = append(byLevel[file.Level], file)
		}
		for _, level := range byLevel {
			if inputs := selectSmallestFiles(level); len(inputs) >= mergeFanIn {
				merges = append(merges, inputs)
			}
		}
	}
	return merges
}

// removeFilesOfExpiredRows removes the files of a partition that can predate a raise of the retention: its large and
// its oldest ones. A merge would give their keys a later epoch, so that the rows of other resent batches would count as
// those of their batches. See attempt.findLastEpoch.
func removeFilesOfExpiredRows(partition []*catalog.Part, reacceptedTimes model.TimeRange) []*catalog.Part {
	if reacceptedTimes.IsEmpty() {
		return partition
	}
	slices.SortFunc(partition, func(a, b *catalog.Part) int { return cmp.Compare(a.ID, b.ID) })
	smallFileCount := 0
	return slices.DeleteFunc(partition, func(file *catalog.Part) bool {
		if file.Times.Start == untimed || !file.Times.Overlaps(reacceptedTimes) {
			return false
		}
		if file.SizeBytes > maxMergedIndexBytes/mergeFanIn {
			return true
		}
		smallFileCount++
		return smallFileCount <= maxSmallFileCount
	})
}

// selectSmallestFiles sorts files by size and returns the longest prefix that fits in maxMergedIndexBytes.
func selectSmallestFiles(files []*catalog.Part) []*catalog.Part {
	slices.SortStableFunc(files, func(a, b *catalog.Part) int { return cmp.Compare(a.SizeBytes, b.SizeBytes) })
	var sizeBytes int64
	for index, file := range files {
		sizeBytes += file.SizeBytes
		if sizeBytes > maxMergedIndexBytes {
			return files[:index]
		}
	}
	return files
}
