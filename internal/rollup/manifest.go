package rollup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/fileutil"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/segment"
	"github.com/epochstore/epochstore/internal/wire"
)

const (
	manifestName = "manifest"
	// formatVersion covers the manifest, the files, and the rules by which package summary classifies records. A node
	// rebuilds the rollups of any other version.
	formatVersion = 1
)

// manifest lists the files of a node's replicas. docs/formats/rollup.md describes it.
type manifest struct {
	Version  int            `cbor:"1,keyasint"`
	Node     model.NodeID   `cbor:"2,keyasint"`
	Floors   layerFloors    `cbor:"3,keyasint"`
	Replicas []replicaState `cbor:"4,keyasint"`
}

// replicaState is a replica at one position.
type replicaState struct {
	Partition  Partition             `cbor:"1,keyasint"`
	Position   position              `cbor:"2,keyasint"`
	Files      []segment.Description `cbor:"3,keyasint"`
	Gaps       segment.Regions       `cbor:"4,keyasint"`
	Changes    map[string][]change   `cbor:"5,keyasint"`
	Counters   storedCounters        `cbor:"6,keyasint"`
	FirstEpoch model.EpochNumber     `cbor:"7,keyasint"`
}

// captureState returns the state of r without Files, and its segments. It first discards the changes and the gaps that
// no read can use.
func (s *Store) captureState(r *replica) (replicaState, segment.List) {
	oldest := s.options.Catalog.State().GetOldestEpoch()
	r.advanceMutex.Lock()
	defer r.advanceMutex.Unlock()
	r.mutex.Lock()
	newest := r.getNewestLocked()
	for _, gap := range newest.gaps {
		expiredTimes := getTimesBefore(s.options.Catalog.State().GetExpiredThrough(gap.Tenant))
		if len(gap.Times.Subtract(expiredTimes)) == 0 {
			newest.gaps = newest.gaps.Remove(gap)
		}
	}
	state := replicaState{
		Partition: r.partition, Position: *r.position, Gaps: newest.gaps, Changes: map[string][]change{},
	}
	for tenant, changes := range r.changes {
		r.changes[tenant] = slices.DeleteFunc(changes, func(old change) bool { return old.Epoch <= oldest.Number })
		if len(r.changes[tenant]) == 0 {
			delete(r.changes, tenant)
		} else {
			state.Changes[tenant] = slices.Clone(r.changes[tenant])
		}
		r.firstEpoch = oldest.Number
	}
	segments := newest.segments
	state.FirstEpoch = r.firstEpoch
	r.mutex.Unlock()
	state.Counters = r.counters.captureState()
	return state, segments
}

// writeManifest durably replaces the manifest, after the files that it lists. A power loss thus keeps a checkpoint.
func (s *Store) writeManifest(ctx context.Context, states []replicaState) error {
	data := appendChecksum(wire.Marshal(manifest{formatVersion, s.self.ID, *s.floors.Load(), states}))
	path := filepath.Join(s.options.Directory, manifestName)
	if err := os.WriteFile(path+".tmp", data, 0o600); err != nil {
		return err
	}
	paths, isListed := []string{s.options.Directory, path + ".tmp"}, map[uint64]bool{}
	for _, state := range states {
		for _, file := range state.Files {
			isListed[file.FileID] = true
			if !s.isFileSynced[file.FileID] {
				paths = append(paths, s.directory.GetPath(file.FileID))
			}
		}
	}
	if err := syncPaths(ctx, paths); err != nil {
		return err
	}
	if err := os.Rename(path+".tmp", path); err != nil {
		return err
	}
	if err := fileutil.SyncDirectory(s.options.Directory); err != nil {
		return err
	}
	s.isFileSynced, s.manifestBytes = isListed, int64(len(data))
	return s.markObsoleteFiles(states)
}

// syncPaths syncs files and directories concurrently, so that they share the commits of the file system. It skips
// missing ones.
func syncPaths(ctx context.Context, paths []string) error {
	const concurrency = 16
	return admission.ForEach(ctx, len(paths), concurrency, func(_ context.Context, index int) error {
		if err := fileutil.SyncDirectory(paths[index]); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	})
}

func (s *Store) markObsoleteFiles(states []replicaState) error {
	fileIDs, err := s.directory.ListFiles()
	obsolete := map[uint64]time.Time{}
	for _, fileID := range fileIDs {
		obsolete[fileID] = s.obsoleteFiles[fileID]
		if obsolete[fileID].IsZero() {
			obsolete[fileID] = time.Now()
		}
	}
	for _, state := range states {
		for _, file := range state.Files {
			delete(obsolete, file.FileID)
		}
	}
	s.obsoleteFiles = obsolete
	return err
}

// deleteObsoleteFiles deletes the files that neither the manifest nor a view has had for minAge. A read that still has
// such a view finds the file damaged, and plans again. The next checkpoint finds the files that remain.
func (s *Store) deleteObsoleteFiles(minAge time.Duration) {
	if len(s.obsoleteFiles) == 0 {
		return
	}
	now := time.Now()
	for _, r := range s.listReplicas() {
		for _, fileID := range r.listViewedFiles() {
			if _, isObsolete := s.obsoleteFiles[fileID]; isObsolete {
				s.obsoleteFiles[fileID] = now
			}
		}
	}
	for fileID, since := range s.obsoleteFiles {
		if now.Sub(since) > minAge {
			_ = s.directory.DeleteFile(fileID)
			delete(s.obsoleteFiles, fileID)
		}
	}
}

func (s *Store) readManifest() (storedManifest manifest, err error) {
	data, err := os.ReadFile(filepath.Join(s.options.Directory, manifestName))
	if err != nil {
		return storedManifest, err
	}
	err = decodeChecksummed(data, &storedManifest)
	if err == nil && (storedManifest.Version != formatVersion || storedManifest.Node != s.self.ID) {
		err = fmt.Errorf("it has version=%d and belongs to node=%s", storedManifest.Version, storedManifest.Node)
	}
	return storedManifest, err
}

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
