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

// maintenanceState is the state of merges and checkpoints.
type maintenanceState struct {
	isLoaded              atomic.Bool
	isCheckpointRequested atomic.Bool

	maintenanceMutex                   sync.Mutex // Held while segments are merged. It guards the following fields.
	nextCheckpoint                     time.Time
	nextFileSweep                      time.Time
	nextStreamSweep                    time.Time
	lastEviction                       eviction
	manifestBytes, rotatedJournalBytes int64
	isFileSynced                       map[uint64]bool      // True for the files of the last manifest that this process wrote.
	obsoleteFiles                      map[uint64]time.Time // The files that the manifest no longer lists, and since when.
}

type segmentUsage struct{ memoryBytes, diskBytes int64 }

func (s *Store) measureSegments() (usage segmentUsage) {
	for _, r := range s.listReplicas() {
		for _, storedSegment := range r.getNewestView().segments {
			if storedSegment.IsFile() {
				usage.diskBytes += storedSegment.SizeBytes
			} else {
				usage.memoryBytes += storedSegment.SizeBytes
			}
		}
	}
	return usage
}

// maintainReplicas keeps the number of segments small and the memory within its shares.
func (s *Store) maintainReplicas(ctx context.Context) error {
	s.forgetViews()
	isCheckpointDue, err := s.mergeInMemory(ctx)
	if err != nil || !isCheckpointDue && s.measureSegments().memoryBytes <= s.getMemoryShare(segmentPercent) {
		return err
	}
	err = s.writeCheckpoint(ctx)
	if err != nil && s.measureSegments().memoryBytes > s.getMemoryShare(segmentPercent) {
		for _, r := range s.listReplicas() {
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

func (s *Store) forgetViews() {
	for lifetime := maxViewLifetime; lifetime >= time.Second; lifetime -= lifetime / 4 {
		var retainedBytes int64
		deadline := time.Now().Add(-lifetime)
		for _, r := range s.listReplicas() {
			retainedBytes += r.forgetViews(deadline)
		}
		if retainedBytes <= s.getMemoryShare(viewPercent) {
			return
		}
	}
}

func (s *Store) mergeInMemory(ctx context.Context) (isCheckpointDue bool, err error) {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	ctx, request := admission.Start(ctx, admission.Flush, "") // Unmerged segments slow every investigation.
	defer request.Finish()
	if time.Now().After(s.nextFileSweep) {
		s.nextFileSweep = time.Now().Add(fileSweepInterval)
		s.deleteObsoleteFiles(2 * fileSweepInterval)
	}
	s.limitStreams(ctx)
	return time.Now().After(s.nextCheckpoint) || s.isCheckpointRequested.Load(), s.mergeDeltas(ctx)
}

// mergeDeltas merges segments in memory. The caller holds s.maintenanceMutex.
func (s *Store) mergeDeltas(ctx context.Context) error {
	return computeEach(ctx, 1, func(ctx context.Context, tools *workspace, _ int) error {
		for _, r := range s.listReplicas() {
			segments := r.getNewestView().segments
			first, end := segments.FindMergeInputs(minMergedSegments, maxSegmentBytes, isInMemory)
			if first == end {
				continue
			}
			mergedSegment, err := segments[first:end].Merge(ctx, s.getMergeOptions(tools, segments[:first], false))
			if err != nil {
				return err
			}
			r.replaceSegments(segments[first:end], mergedSegment)
		}
		return nil
	})
}

func (s *Store) getMergeOptions(tools *workspace, older segment.List, isForFile bool) segment.MergeOptions {
	floors := map[string]layerFloors{}
	getFloor := func(tenant string, layer segment.Layer) int64 {
		if _, exists := floors[tenant]; !exists {
			floors[tenant] = s.getFloors(tenant)
		}
		return floors[tenant][layer]
	}
	return segment.MergeOptions{Merger: &tools.merger, IsForFile: isForFile, Older: older, GetFloor: getFloor}
}

// limitStreams forgets idle streams, and above streamPercent those of the largest services.
func (s *Store) limitStreams(ctx context.Context) {
	epoch := s.options.Catalog.State().GetNewestEpoch()
	if epoch == nil {
		return
	}
	isSweepDue, totalCount, largestCount := time.Now().After(s.nextStreamSweep), 0, 0
	for _, r := range s.listCurrentReplicas() {
		r.lowerHorizons(ctx, epoch.SealedAt)
		if isSweepDue {
			r.counters.forgetIdleStreams(epoch.SealedAt-int64(streamIdleTime), 0)
			s.nextStreamSweep = time.Now().Add(streamIdleTime / 2)
		}
		total, largest := r.counters.countStreams()
		totalCount, largestCount = totalCount+total, max(largestCount, largest)
	}
	s.metrics.streams.Set(float64(totalCount))
	if bytesPerStream*int64(totalCount) > s.getMemoryShare(streamPercent) {
		for _, r := range s.listReplicas() {
			r.counters.forgetIdleStreams(epoch.SealedAt, largestCount/2+1)
		}
	}
}

func (s *Store) dropDamagedFile(r *replica, damage *segment.DamageError) {
	s.options.Logger.Warn("a rollup file will be rebuilt", "partition", r.partition, "error", damage)
	r.dropSegment(damage.Segment)
}

// writeCheckpoint moves the segments in memory to files, merges and trims files, and replaces the manifest.
func (s *Store) writeCheckpoint(ctx context.Context) error {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	ctx, request := admission.Start(ctx, admission.Flush, "")
	defer request.Finish()
	s.nextCheckpoint = time.Now().Add(checkpointInterval/2 + rand.N(checkpointInterval/2))
	s.isCheckpointRequested.Store(false)
	s.rotatedJournalBytes = s.journal.sizeBytes.Load()
	journalPaths, err := s.journal.rotateFile()
	if err != nil {
		return err
	}
	s.lowerFloors(ctx)
	s.raiseFloors()
	var states []replicaState
	err = computeEach(ctx, 1, func(ctx context.Context, tools *workspace, _ int) error {
		for replicas := s.listReplicas(); len(replicas) > 0; {
			state, err := s.checkpointReplica(ctx, tools, replicas[0])
			if damage, isDamaged := errors.AsType[*segment.DamageError](err); isDamaged {
				s.dropDamagedFile(replicas[0], damage)
				continue
			} else if err != nil {
				return err
			}
			if s.replicas[state.Partition].Load() == replicas[0] { // Otherwise its streams can be inconsistent.
				states = append(states, state)
			}
			replicas = replicas[1:]
		}
		return nil
	})
	if err == nil {
		err = s.writeManifest(ctx, states)
	} else if ctx.Err() != nil {
		return err
	}
	for _, path := range journalPaths { // Also after a failure, whose cause can be a full disk.
		err = errors.Join(err, os.Remove(path))
	}
	return err
}

func (s *Store) checkpointReplica(ctx context.Context, tools *workspace, r *replica) (replicaState, error) {
	state, segments := s.captureState(r)
	for inputs := s.findRewriteInputs(segments); len(inputs) > 0; inputs = s.findRewriteInputs(segments) {
		mergedSegment, err := inputs.Merge(ctx,
			s.getMergeOptions(tools, segments[:slices.Index(segments, inputs[0])], true))
		if err != nil {
			return state, err
		}
		outputs, err := s.directory.WriteFiles(mergedSegment)
		if err != nil {
			return state, err
		}
		r.replaceSegments(inputs, outputs...)
		segments, _ = segments.Replace(inputs, outputs)
	}
	for _, storedSegment := range segments {
		if storedSegment.IsFile() {
			state.Files = append(state.Files, storedSegment.Description)
		}
	}
	return state, nil
}

// findRewriteInputs returns the next segments that a checkpoint merges and writes.
func (s *Store) findRewriteInputs(segments segment.List) segment.List {
	for first, storedSegment := range segments {
		end, sizeBytes := first, int64(0)
		for ; end < len(segments) && isInMemory(segments[end]) && sizeBytes < maxSegmentBytes; end++ {
			sizeBytes += segments[end].SizeBytes
		}
		if end > first || s.needsTrimming(storedSegment) {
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
