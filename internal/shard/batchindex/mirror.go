package batchindex

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

// A new batch is checked against the untimed and the recent files of the batch index. The catalog places those like
// parts, on any two nodes or in the object store. Each replica of the shard therefore keeps its own copy, so that a
// write needs nothing but a quorum of the shard. Such a copy is a cache: it is neither fsynced nor counted as a replica.

const (
	// mirrorTimeout bounds one round, so that an unreachable file does not keep newer ones from being copied.
	mirrorTimeout  = 5 * time.Second
	maxMirrorBytes = 1 << 30
)

func getMirrorName(entry *catalog.Part) string { return fmt.Sprintf("%016x", entry.Checksum) }

// readMirror returns the local copy of a file, or nil.
func (b *Index) readMirror(entry *catalog.Part) []byte {
	if b.mirrorDirectory == "" {
		return nil
	}
	path := filepath.Join(b.mirrorDirectory, getMirrorName(entry))
	data, err := os.ReadFile(path)
	if err == nil && xxh3.Hash(data) == entry.Checksum {
		return data
	}
	if !errors.Is(err, os.ErrNotExist) {
		_ = os.Remove(path) // The next round replaces it.
	}
	return nil
}

func (b *Index) writeMirror(ctx context.Context, entry *catalog.Part) (err error) {
	data, isCached := b.files.Get(entry.Checksum)
	if !isCached {
		if data, err = b.fetchFile(ctx, entry); err != nil {
			return err
		}
	}
	if xxh3.Hash(data) != entry.Checksum { // The file is lost. Its substitute must not outlast this process.
		b.files.Put(entry.Checksum, data, getCachedSize(data))
		return nil
	}
	path := filepath.Join(b.mirrorDirectory, getMirrorName(entry))
	if err := os.WriteFile(path+".tmp", data, 0o600); err != nil {
		return err
	}
	return os.Rename(path+".tmp", path)
}

// listMirroredFiles returns the files that a node with replicas of shards should have, newest first.
func (b *Index) listMirroredFiles(shards []model.ShardID) (entries []*catalog.Part) {
	for _, shard := range shards {
		entries = slices.Concat(entries, b.listFiles(shard, GetInstant(Untimed)), b.listFiles(shard, RecentlyFlushed))
	}
	slices.SortFunc(entries, func(a, b *catalog.Part) int { return cmp.Compare(b.ID, a.ID) })
	entries = slices.Compact(entries) // Shards can share the files of a former shard count.
	var sizeBytes int64
	for index, entry := range entries {
		if sizeBytes += entry.SizeBytes; sizeBytes > maxMirrorBytes {
			return entries[:index]
		}
	}
	return entries
}

// UpdateMirror copies the missing files of shards, and deletes those that no new batch needs.
func (b *Index) UpdateMirror(ctx context.Context, shards []model.ShardID) error {
	state, directory := b.catalog.State(), b.mirrorDirectory
	if state.GetShardCount() == 0 { // A restarted node keeps its files until it has the catalog.
		return nil
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	files, err := os.ReadDir(directory)
	isObsolete := map[string]bool{}
	for _, file := range files {
		isObsolete[file.Name()] = true
	}
	missingEntries := slices.DeleteFunc(b.listMirroredFiles(shards), func(entry *catalog.Part) bool {
		_, exists := isObsolete[getMirrorName(entry)]
		isObsolete[getMirrorName(entry)] = false
		return exists
	})
	for name, mustRemove := range isObsolete {
		if mustRemove {
			err = errors.Join(err, os.Remove(filepath.Join(directory, name)))
		}
	}
	if node := state.GetNode(b.transport.Self().ID); node != nil && node.Disk.IsFull() {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, mirrorTimeout)
	defer cancel()
	copyErrors := make([]error, len(missingEntries))
	loopError := admission.ForEach(ctx, len(missingEntries), indexReadConcurrency,
		func(ctx context.Context, index int) error {
			copyErrors[index] = b.writeMirror(ctx, missingEntries[index])
			return nil
		})
	return errors.Join(err, loopError, cmp.Or(copyErrors...))
}
