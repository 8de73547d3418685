package tier

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/tier/disk"
	"github.com/epochstore/epochstore/internal/tier/placer"
)

// AdoptRetiredFiles takes the part files that an earlier identity of this node has left at paths, on the same file
// system. A file becomes the copy of a part that lacks one and has its size and checksum, so that the repair needs no
// space, and a last copy is found again. A file is deleted once every part of its size has two copies that count.
func (s *Store) AdoptRetiredFiles(ctx context.Context, paths []string, observations catalog.Observations) error {
	if err := s.Catalog.Sync(ctx); err != nil {
		return err
	}
	state, partsBySize := s.Catalog.State(), map[int64][]*catalog.Part{}
	for _, entry := range state.ListLocalParts() {
		if !state.IsReplicatedOnHealthyNodes(entry, observations) {
			partsBySize[entry.SizeBytes] = append(partsBySize[entry.SizeBytes], entry)
		}
	}
	var failures error
	for _, path := range paths {
		info, err := os.Stat(path)
		if err != nil || ctx.Err() != nil {
			return errors.Join(failures, err, ctx.Err())
		}
		isNeeded := len(partsBySize[info.Size()]) > 0
		for _, listed := range partsBySize[info.Size()] {
			if entry := state.GetPart(listed.ID); entry != nil && s.lacksLocalCopy(entry) &&
				disk.VerifyFile(path, disk.Identity{SizeBytes: entry.SizeBytes, Checksum: entry.Checksum}) == nil {
				err := s.adoptFile(ctx, path, entry)
				failures, isNeeded = errors.Join(failures, err), err != nil
				break
			}
		}
		if !isNeeded {
			failures = errors.Join(failures, os.Remove(path))
		}
	}
	return failures
}

// lacksLocalCopy reports whether entry needs another file, and has none on this node.
func (s *Store) lacksLocalCopy(entry *catalog.Part) bool {
	return len(entry.ListFiles()) < placer.MinFileCount && !slices.ContainsFunc(entry.Locations, s.IsLocal)
}

func (s *Store) adoptFile(ctx context.Context, path string, entry *catalog.Part) error {
	locations, err := s.Catalog.ReserveCopies(ctx, []catalog.Location{{Tier: entry.GetTier(), Node: s.NodeID}})
	if err != nil {
		return err
	}
	id := locations[0].Copy
	if err = s.Disk.LinkForeignFile(path, id, entry.SizeBytes); err == nil {
		err = s.Catalog.Relocate(ctx, entry.ID, locations, nil)
	}
	if err != nil {
		return fmt.Errorf("adopt file=%s for part=%d: %w",
			path, entry.ID, errors.Join(err, s.Catalog.AbandonCopies(ctx, []model.CopyID{id})))
	}
	return nil
}
