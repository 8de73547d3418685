package batchindex

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

const (
	mergeFanIn          = 8
	maxMergedIndexBytes = 8 << 20
	mergePartition      = 24 * time.Hour // Files merge only if their newest times lie in one such partition.
	// maxSmallFileCount exceeds the number of files that merges leave in a partition, without those of over 1 MiB.
	maxSmallFileCount = 5 * mergeFanIn
	// partitionIdleTime is the time without a new file after which the remaining files of a partition merge.
	partitionIdleTime = time.Hour
)

// BoundReceiveTime returns a time before the receive time of each batch that has a record without a time and a key in
// an index file whose range ends at fileEndTime. It allows one mergePartition for the delay of the flush.
func BoundReceiveTime(fileEndTime int64) int64 {
	return model.FloorTime(fileEndTime, int64(mergePartition)) - int64(mergePartition)
}

// MergeFiles performs the merges that are due for shard.
func (b *Index) MergeFiles(ctx context.Context, shard model.ShardID) error {
	state := b.catalog.State()
	point, filesBySide := state.GetRestorePoint(), map[bool][]*catalog.Part{}
	limit := state.GetMergeableIndexLimit(shard)
	for _, file := range state.ListBatchIndexes(shard, model.AllTime) {
		// After a merge, the rows of other resends would have an epoch that the keys of a lost part permit. See
		// Search.KeyEpoch.
		keepsEpoch := state.PrecedesLoss(file)
		if file.Log.Shard == shard && file.Level != catalog.FinalLevel && !state.IsInOverduePoint(file) &&
			file.Log.Through <= limit && !keepsEpoch {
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

func (b *Index) mergeGroup(ctx context.Context, inputs []*catalog.Part) error {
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
	output, err := b.WriteFile(ctx, File{data: mergeIndexFiles(files), times: times})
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
		key := partitionKey{model.FloorTime(file.Times.End, int64(mergePartition)), file.Times.Start == Untimed}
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
// those of their batches. See Search.KeyEpoch.
func removeFilesOfExpiredRows(partition []*catalog.Part, reacceptedTimes model.TimeRange) []*catalog.Part {
	if reacceptedTimes.IsEmpty() {
		return partition
	}
	slices.SortFunc(partition, func(a, b *catalog.Part) int { return cmp.Compare(a.ID, b.ID) })
	smallFileCount := 0
	return slices.DeleteFunc(partition, func(file *catalog.Part) bool {
		if file.Times.Start == Untimed || !file.Times.Overlaps(reacceptedTimes) {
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
