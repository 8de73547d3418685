package rollup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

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
	Packs    []pack         `cbor:"5,keyasint,omitempty"` // Only in the bucket.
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
	Unchecked  uncheckedTimes        `cbor:"8,keyasint,omitempty"`
}

// captureState returns the state of r without Files, and its segments. It first discards the changes and the gaps that
// no read can use.
func (c *checkpointer) captureState(r *replica) (replicaState, segment.List) {
	oldest := c.options.Catalog.State().GetOldestEpoch()
	r.advanceMutex.Lock()
	defer r.advanceMutex.Unlock()
	r.mutex.Lock()
	newest := r.getNewestLocked()
	for _, gap := range newest.gaps {
		expiredTimes := getTimesBefore(c.options.Catalog.State().GetExpiredThrough(gap.Tenant))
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
	r.forgetUncheckedLocked(c.options.Catalog.State())
	state.FirstEpoch, state.Unchecked = r.firstEpoch, r.getUnchecked()
	r.mutex.Unlock()
	state.Counters = r.counters.captureState()
	return state, segments
}

// writeManifest durably replaces the manifest, after the files that it lists. A power loss thus keeps a checkpoint.
func (c *checkpointer) writeManifest(ctx context.Context, states []replicaState) error {
	next := &manifest{Version: formatVersion, Node: c.self.ID, Floors: *c.floors.Load(), Replicas: states}
	data := appendChecksum(wire.Marshal(next))
	path := filepath.Join(c.options.Directory, manifestName)
	if err := os.WriteFile(path+".tmp", data, 0o600); err != nil {
		return err
	}
	paths, isListed := []string{c.options.Directory, path + ".tmp"}, map[uint64]bool{}
	for _, state := range states {
		for _, file := range state.Files {
			isListed[file.FileID] = true
			if !c.isFileSynced[file.FileID] {
				paths = append(paths, c.directory.GetPath(file.FileID))
			}
		}
	}
	if err := syncPaths(ctx, paths); err != nil {
		return err
	}
	if err := os.Rename(path+".tmp", path); err != nil {
		return err
	}
	if err := fileutil.SyncDirectory(c.options.Directory); err != nil {
		return err
	}
	c.lastManifest, c.isFileSynced, c.manifestBytes = next, isListed, int64(len(data))
	wakeTask(c.manifestWritten)
	fileIDs, err := c.directory.ListFiles()
	c.obsoleteFiles = slices.DeleteFunc(fileIDs, func(fileID uint64) bool { return isListed[fileID] })
	return err
}

// deleteObsoleteFiles deletes the files to which neither the manifest, a view nor segment.References refer. The next
// checkpoint finds those whose deletion fails.
func (c *checkpointer) deleteObsoleteFiles() {
	if len(c.obsoleteFiles) == 0 {
		return
	}
	// A download passes its files from its references to a view, and a read takes its references from a view.
	usedFileIDs := c.directory.ListReferencedFiles()
	for _, r := range c.listReplicas() {
		usedFileIDs = append(usedFileIDs, r.listViewedFiles()...)
	}
	usedFileIDs = append(usedFileIDs, c.directory.ListReferencedFiles()...)
	slices.Sort(usedFileIDs)
	c.obsoleteFiles = slices.DeleteFunc(c.obsoleteFiles, func(fileID uint64) bool {
		_, isUsed := slices.BinarySearch(usedFileIDs, fileID)
		if !isUsed {
			_ = c.directory.DeleteFile(fileID)
		}
		return !isUsed
	})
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

func (c *checkpointer) readManifest() (storedManifest manifest, err error) {
	data, err := os.ReadFile(filepath.Join(c.options.Directory, manifestName))
	if err != nil {
		return storedManifest, err
	}
	err = decodeChecksummed(data, &storedManifest)
	if err == nil && (storedManifest.Version != formatVersion || storedManifest.Node != c.self.ID) {
		err = fmt.Errorf("it has version=%d and belongs to node=%s", storedManifest.Version, storedManifest.Node)
	}
	return storedManifest, err
}
