package shard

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
)

// A new batch is checked against the untimed and the recent files of the batch index. The catalog places those like
// parts, on any two nodes or in the object store. Each replica of the shard therefore keeps its own copy, so that a
// write needs nothing but a quorum of the shard. Such a copy is a cache: it is neither fsynced nor counted as a replica.

const (
	mirrorInterval = time.Second
	// mirrorTimeout bounds one round, so that an unreachable file does not keep newer ones from being copied.
	mirrorTimeout  = 5 * time.Second
	maxMirrorBytes = 1 << 30
)

func getMirrorName(entry *catalog.Part) string { return fmt.Sprintf("%016x", entry.Checksum) }

// readMirror returns the local copy of a file, or nil.
func (b *batchIndex) readMirror(entry *catalog.Part) []byte {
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

func (b *batchIndex) writeMirror(ctx context.Context, entry *catalog.Part) (err error) {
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

func (m *Manager) runMirror(ctx context.Context) {
	for m.batchIndex.mirrorDirectory != "" && admission.Sleep(ctx, mirrorInterval) == nil {
		if err := m.updateMirror(ctx); err != nil {
			m.options.Logger.Debug("the local copy of the batch index is incomplete", "error", err)
		}
	}
}

// listMirroredFiles returns the files that this node should have, newest first.
func (m *Manager) listMirroredFiles() (entries []*catalog.Part) {
	for _, r := range m.listReplicas() {
		entries = slices.Concat(entries,
			m.batchIndex.listFiles(r.shard, getInstant(untimed)), m.batchIndex.listFiles(r.shard, recentlyFlushed))
	}
	slices.SortFunc(entries, func(a, b *catalog.Part) int { return cmp.Compare(b.ID, a.ID) })
	var sizeBytes int64
	for index, entry := range entries {
		if sizeBytes += entry.SizeBytes; sizeBytes > maxMirrorBytes {
			return entries[:index]
		}
	}
	return entries
}

// updateMirror copies the missing files, and deletes those that no new batch needs.
func (m *Manager) updateMirror(ctx context.Context) error {
	state, directory := m.options.Catalog.State(), m.batchIndex.mirrorDirectory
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
	missingEntries := slices.DeleteFunc(m.listMirroredFiles(), func(entry *catalog.Part) bool {
		_, exists := isObsolete[getMirrorName(entry)]
		isObsolete[getMirrorName(entry)] = false
		return exists
	})
	for name, mustRemove := range isObsolete {
		if mustRemove {
			err = errors.Join(err, os.Remove(filepath.Join(directory, name)))
		}
	}
	if node := state.GetNode(m.options.Transport.Self().ID); node != nil && node.Disk.IsFull() {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, mirrorTimeout)
	defer cancel()
	copyErrors := make([]error, len(missingEntries))
	loopError := admission.ForEach(ctx, len(missingEntries), indexReadConcurrency,
		func(ctx context.Context, index int) error {
			copyErrors[index] = m.batchIndex.writeMirror(ctx, missingEntries[index])
			return nil
		})
	return errors.Join(err, loopError, cmp.Or(copyErrors...))
}
