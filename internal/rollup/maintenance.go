package rollup

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/rollup/segment"
)

const (
	// maxViewLifetime is how long a superseded view is kept. A read under an older epoch takes the cells that have
	// changed since from the rows.
	maxViewLifetime    = 90 * time.Second
	checkpointInterval = 2 * time.Minute
	fileSweepInterval  = 3 * time.Second
	minMergedSegments  = 8
	maxSegmentBytes    = 16 << 20
)

// checkpointer merges the segments of a node's replicas, and maintains their files, manifest and journal.
type checkpointer struct {
	*replicaSet
	journal               journal
	isCheckpointRequested atomic.Bool
	manifestWritten       chan struct{} // Has a buffer of one.

	maintenanceMutex                   sync.Mutex // Held while segments are merged. It guards the following fields.
	nextCheckpoint                     time.Time
	nextFileSweep                      time.Time
	nextStreamSweep                    time.Time
	lastManifest                       *manifest // Nil before the first checkpoint of this process.
	lastEviction                       eviction
	manifestBytes, rotatedJournalBytes int64
	isFileSynced                       map[uint64]bool // True for the files of the last manifest that this process wrote.
	obsoleteFiles                      []uint64        // The files that the manifest does not list.
}

// maintainReplicas keeps the number of segments small and the memory within its shares.
func (c *checkpointer) maintainReplicas(ctx context.Context) error {
	c.forgetViews()
	isCheckpointDue, err := c.mergeInMemory(ctx)
	if err != nil || !isCheckpointDue && c.measureSegments().memoryBytes <= c.getMemoryShare(segmentPercent) {
		return err
	}
	err = c.writeCheckpoint(ctx)
	if err != nil && c.measureSegments().memoryBytes > c.getMemoryShare(segmentPercent) {
		for _, r := range c.listReplicas() {
			for _, storedSegment := range r.getNewestView().segments {
				if isInMemory(storedSegment) {
					r.dropSegment(storedSegment)
				}
			}
		}
	}
	return err
}

func isInMemory(storedSegment *segment.Segment) bool {
	return !storedSegment.IsFile() && !isPlaceholder(storedSegment)
}

func (c *checkpointer) forgetViews() {
	for lifetime := maxViewLifetime; lifetime >= time.Second; lifetime -= lifetime / 4 {
		var retainedBytes int64
		deadline := time.Now().Add(-lifetime)
		for _, r := range c.listReplicas() {
			retainedBytes += r.forgetViews(deadline)
		}
		if retainedBytes <= c.getMemoryShare(viewPercent) {
			return
		}
	}
}

func (c *checkpointer) mergeInMemory(ctx context.Context) (isCheckpointDue bool, err error) {
	c.maintenanceMutex.Lock()
	defer c.maintenanceMutex.Unlock()
	ctx, request := admission.Start(ctx, admission.Flush, "") // Unmerged segments slow every investigation.
	defer request.Finish()
	if time.Now().After(c.nextFileSweep) {
		c.nextFileSweep = time.Now().Add(fileSweepInterval)
		c.deleteObsoleteFiles()
	}
	c.limitStreams(ctx)
	return time.Now().After(c.nextCheckpoint) || c.isCheckpointRequested.Load(), c.mergeDeltas(ctx)
}

// mergeDeltas merges segments in memory. The caller holds c.maintenanceMutex.
func (c *checkpointer) mergeDeltas(ctx context.Context) error {
	return computeEach(ctx, 1, func(ctx context.Context, tools *workspace, _ int) error {
		for _, r := range c.listReplicas() {
			segments := r.getNewestView().segments
			first, end := segments.FindMergeInputs(minMergedSegments, maxSegmentBytes, isInMemory)
			if first == end {
				continue
			}
			mergedSegment, err := segments[first:end].Merge(ctx, c.getMergeOptions(tools, segments[:first], false))
			if err != nil {
				return err
			}
			r.replaceSegments(segments[first:end], mergedSegment)
		}
		return nil
	})
}

func (c *checkpointer) getMergeOptions(tools *workspace, older segment.List, isForFile bool) segment.MergeOptions {
	floors := map[string]layerFloors{}
	getFloor := func(tenant string, layer segment.Layer) int64 {
		if _, exists := floors[tenant]; !exists {
			floors[tenant] = c.getFloors(tenant)
		}
		return floors[tenant][layer]
	}
	return segment.MergeOptions{Merger: &tools.merger, IsForFile: isForFile, Older: older, GetFloor: getFloor}
}

// limitStreams forgets idle streams, and above streamPercent those of the largest services.
func (c *checkpointer) limitStreams(ctx context.Context) {
	epoch := c.options.Catalog.State().GetNewestEpoch()
	if epoch == nil {
		return
	}
	isSweepDue, totalCount, largestCount := time.Now().After(c.nextStreamSweep), 0, 0
	for _, r := range c.listCurrentReplicas() {
		r.lowerHorizons(ctx, epoch.SealedAt)
		if isSweepDue {
			r.counters.forgetIdleStreams(epoch.SealedAt-int64(streamIdleTime), 0)
			c.nextStreamSweep = time.Now().Add(streamIdleTime / 2)
		}
		total, largest := r.counters.countStreams()
		totalCount, largestCount = totalCount+total, max(largestCount, largest)
	}
	c.metrics.streams.Set(float64(totalCount))
	if bytesPerStream*int64(totalCount) > c.getMemoryShare(streamPercent) {
		for _, r := range c.listReplicas() {
			r.counters.forgetIdleStreams(epoch.SealedAt, largestCount/2+1)
		}
	}
}

// writeCheckpoint moves the segments in memory to files, merges and trims files, and replaces the manifest.
func (c *checkpointer) writeCheckpoint(ctx context.Context) error {
	return c.writePurgedCheckpoint(ctx, nil)
}

// writePurgedCheckpoint also calls purgeFiles, unless purgedCells is nil.
func (c *checkpointer) writePurgedCheckpoint(ctx context.Context, purgedCells *segment.Region) error {
	c.maintenanceMutex.Lock()
	defer c.maintenanceMutex.Unlock()
	ctx, request := admission.Start(ctx, admission.Flush, "")
	defer request.Finish()
	c.nextCheckpoint = time.Now().Add(checkpointInterval/2 + rand.N(checkpointInterval/2))
	c.isCheckpointRequested.Store(false)
	c.rotatedJournalBytes = c.journal.sizeBytes.Load()
	journalPaths, err := c.journal.rotateFile()
	if err != nil {
		return err
	}
	c.lowerFloors(ctx)
	c.raiseFloors()
	var states []replicaState
	err = computeEach(ctx, 1, func(ctx context.Context, tools *workspace, _ int) error {
		for replicas := c.listReplicas(); len(replicas) > 0; {
			state, err := c.checkpointReplica(ctx, tools, replicas[0], purgedCells)
			if damage, isDamaged := errors.AsType[*segment.DamageError](err); isDamaged {
				c.dropDamagedFile(replicas[0], damage)
				continue
			} else if err != nil {
				return err
			}
			if c.replicas[state.Partition].Load() == replicas[0] { // Otherwise its streams can be inconsistent.
				states = append(states, state)
			}
			replicas = replicas[1:]
		}
		return nil
	})
	if err == nil {
		err = c.writeManifest(ctx, states)
	} else if ctx.Err() != nil {
		return err
	}
	for _, path := range journalPaths { // Also after a failure, whose cause can be a full disk.
		err = errors.Join(err, os.Remove(path))
	}
	return err
}

func (c *checkpointer) checkpointReplica(
	ctx context.Context, tools *workspace, r *replica, purgedCells *segment.Region,
) (_ replicaState, err error) {
	state, segments := c.captureState(r)
	for inputs := c.findRewriteInputs(segments); len(inputs) > 0; inputs = c.findRewriteInputs(segments) {
		mergedSegment, err := inputs.Merge(ctx,
			c.getMergeOptions(tools, segments[:slices.Index(segments, inputs[0])], true))
		if err != nil {
			return state, err
		}
		outputs, err := c.directory.WriteFiles(mergedSegment, nil) // maintenanceMutex excludes deletions.
		if err != nil {
			return state, err
		}
		r.replaceSegments(inputs, outputs...)
		segments, _ = segments.Replace(inputs, outputs)
	}
	if purgedCells != nil {
		segments, err = c.purgeFiles(ctx, tools, r, segments, state.Gaps, purgedCells)
	}
	for _, storedSegment := range segments {
		if storedSegment.IsFile() {
			state.Files = append(state.Files, storedSegment.Description)
		}
	}
	return state, err
}

// findRewriteInputs returns the next segments that a checkpoint merges and writes.
func (c *checkpointer) findRewriteInputs(segments segment.List) segment.List {
	for first, storedSegment := range segments {
		end, sizeBytes := first, int64(0)
		for ; end < len(segments) && isInMemory(segments[end]) && sizeBytes < maxSegmentBytes; end++ {
			sizeBytes += segments[end].SizeBytes
		}
		if end > first || c.needsTrimming(storedSegment) {
			return segments[first:max(end, first+1)]
		}
	}
	const minMergedFiles = 3
	for _, layers := range segment.FileLayers {
		isOther := func(storedSegment *segment.Segment) bool {
			return storedSegment.IsFile() && storedSegment.Layers != layers
		}
		relatedSegments := slices.DeleteFunc(slices.Clone(segments), isOther)
		first, end := relatedSegments.FindMergeInputs(minMergedFiles, 2*maxSegmentBytes, (*segment.Segment).IsFile)
		if first < end {
			return relatedSegments[first:end]
		}
	}
	return nil
}
