package rollup

import (
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/epochstore/epochstore/internal/admission"
)

// loadReplicas restores the replicas from the last checkpoint and the journal. They are not current yet.
func (s *Store) loadReplicas(ctx context.Context) {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	defer s.isLoaded.Store(true)
	s.nextCheckpoint = time.Now().Add(rand.N(checkpointInterval))
	storedManifest, err := s.readManifest()
	if err != nil {
		if !errors.Is(err, fs.ErrNotExist) {
			s.options.Logger.Warn("the rollups will be rebuilt, because their manifest is unusable", "error", err)
		}
		return
	}
	s.floors.Store(&storedManifest.Floors)
	for _, state := range storedManifest.Replicas {
		r := newReplica(state.Partition)
		r.position, r.views[0].epoch, r.views[0].gaps = &state.Position, state.Position.Epoch, state.Gaps
		r.changes, r.firstEpoch = state.Changes, state.FirstEpoch
		r.unchecked.Store(&state.Unchecked)
		r.downloadState.Store(downloadPending)
		r.counters.restoreState(state.Counters)
		for _, file := range state.Files {
			r.views[0].segments = append(r.views[0].segments, s.directory.GetSegment(file))
		}
		s.replicas[state.Partition].Store(r)
		// A node that was lost gets its partitions back only after the catalog has seen it again.
		s.tenures[state.Partition] = tenure{time.Now().Add(-handoverDivisor * time.Minute), time.Now()}
	}
	err = s.replayJournal(ctx)
	if err == nil {
		_, err = s.journal.rotateFile()
	}
	if err != nil && ctx.Err() == nil {
		s.options.Logger.Warn("the newest rollups will be rebuilt, because their journal is unusable", "error", err)
	}
}

// replayJournal applies each intact record to the replicas that are at its PreviousEpoch.
func (s *Store) replayJournal(ctx context.Context) error {
	ctx, request := admission.Start(ctx, admission.Flush, "")
	defer request.Finish()
	for _, path := range s.journal.listFiles() {
		if err := s.replayFile(ctx, path); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) replayFile(ctx context.Context, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	for decoder := cbor.NewDecoder(file); ; {
		var data []byte
		var record advance
		if decoder.Decode(&data) != nil || decodeChecksummed(data, &record) != nil {
			return nil // The end of the file, or an incomplete record.
		}
		if err := s.replayRecord(ctx, &record); err != nil {
			return err
		}
	}
}

func (s *Store) replayRecord(ctx context.Context, record *advance) error {
	group := slices.DeleteFunc(s.listReplicas(), func(r *replica) bool {
		current, _ := r.getPosition()
		_, isIncluded := slices.BinarySearch(record.Partitions, r.partition)
		return !isIncluded || current.Epoch != record.PreviousEpoch ||
			current.ImportCount != record.Positions[0].ImportCount
	})
	if len(group) == 0 {
		return nil
	}
	if err := s.applyAdvance(ctx, record, group); err != nil {
		return err
	}
	for _, r := range group {
		r.forgetViews(time.Now())
	}
	return s.mergeDeltas(ctx)
}
