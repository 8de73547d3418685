package tier

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/epochstore/epochstore/internal/fileutil"
	"github.com/epochstore/epochstore/internal/model"
)

const (
	copySuffix      = ".part"
	temporarySuffix = ".tmp"
	// maxReservedBytes is the free space of the file system that is left to the write-ahead log.
	maxReservedBytes = 1 << 30
)

// disk is the directory of this node's copies. A copy is written under a temporary name and renamed once it is
// verified and synced, so a file with copySuffix was complete when it was written.
type disk struct {
	directory  string
	limitBytes int64
	// spareLogBytes is the space that the log holds and can still fill.
	spareLogBytes atomic.Int64

	mutex     sync.Mutex
	sizes     map[model.CopyID]int64 // Includes copies that are being written, at their full size.
	usedBytes int64

	reads, writes stallDetector
}

func openDisk(directory string, limitBytes int64) (*disk, error) {
	if err := os.MkdirAll(directory, 0o750); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	d := &disk{directory: directory, limitBytes: limitBytes, sizes: map[model.CopyID]int64{}}
	for _, entry := range entries {
		if strings.HasSuffix(entry.Name(), temporarySuffix) {
			if err := os.Remove(filepath.Join(directory, entry.Name())); err != nil {
				return nil, err
			}
		}
		name, isCopy := strings.CutSuffix(entry.Name(), copySuffix)
		id, parseErr := strconv.ParseUint(name, 16, 64)
		if info, err := entry.Info(); err == nil && isCopy && parseErr == nil {
			d.sizes[model.CopyID(id)] = info.Size()
			d.usedBytes += info.Size()
		}
	}
	return d, fileutil.SyncDirectory(filepath.Dir(directory))
}

func (d *disk) getPath(id model.CopyID, suffix string) string {
	return filepath.Join(d.directory, fmt.Sprintf("%016x%s", uint64(id), suffix))
}

// getUsage returns the size of the copies, and the size that they can reach.
func (d *disk) getUsage() (usedBytes, capacityBytes int64) {
	var freeBytes int64
	var fileSystem unix.Statfs_t
	if unix.Statfs(d.directory, &fileSystem) == nil {
		blockBytes := uint64(fileSystem.Bsize)
		freeBytes = d.subtractReserve(int64(fileSystem.Bavail*blockBytes), int64(fileSystem.Blocks*blockBytes))
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	capacityBytes = d.usedBytes + freeBytes
	if d.limitBytes > 0 {
		capacityBytes = min(capacityBytes, d.limitBytes)
	}
	return d.usedBytes, max(capacityBytes, 1)
}

// subtractReserve returns the free space for copies. Spare segments count toward half of the log's reserve, because an
// idle log never deletes them.
func (d *disk) subtractReserve(availableBytes, totalBytes int64) int64 {
	reserveBytes := min(maxReservedBytes, totalBytes/10)
	return max(0, availableBytes-reserveBytes+min(d.spareLogBytes.Load(), reserveBytes/2))
}

// SetSpareLogBytes states the size of the files that the write-ahead log overwrites before it grows.
func (s *Store) SetSpareLogBytes(sizeBytes int64) { s.disk.spareLogBytes.Store(sizeBytes) }

// allocate accounts for a copy that is about to be written, or fails if the disk would be full.
func (d *disk) allocate(id model.CopyID, sizeBytes int64) error {
	return d.allocateUpTo(id, sizeBytes, fullFraction)
}

// allocateUpTo is allocate with another limit on the used fraction of the capacity.
func (d *disk) allocateUpTo(id model.CopyID, sizeBytes int64, maxLoad float64) error {
	_, capacityBytes := d.getUsage()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	addedBytes := sizeBytes - d.sizes[id]
	if addedBytes > 0 && float64(d.usedBytes+addedBytes) > maxLoad*float64(capacityBytes) {
		return model.Errorf(model.CodeUnavailable, "disk is full: size_bytes=%d, used_bytes=%d, capacity_bytes=%d",
			sizeBytes, d.usedBytes, capacityBytes)
	}
	d.sizes[id] = sizeBytes
	d.usedBytes += addedBytes
	return nil
}

// getSize returns 0 for an absent copy.
func (d *disk) getSize(id model.CopyID) int64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.sizes[id]
}

func (d *disk) listCopies() []model.CopyID {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.Collect(maps.Keys(d.sizes))
}

// writeChunk writes up to chunkBytes of a copy at offset. Chunks arrive in order; the last one completes the copy.
func (d *disk) writeChunk(target copyIdentity, offset int64, chunk []byte) error {
	// A stalled write outlives the caller's buffer.
	buffer := chunkBuffers.Get().(*chunkBuffer)
	ownChunk := buffer[:copy(buffer[:], chunk)]
	return d.writes.run(target.countChunkWork(offset, len(chunk)), func() error {
		defer chunkBuffers.Put(buffer)
		return d.writeToFile(target, offset, ownChunk)
	})
}

func (d *disk) writeToFile(target copyIdentity, offset int64, chunk []byte) (err error) {
	flags := os.O_WRONLY
	if offset == 0 {
		if err := d.allocate(target.Copy, target.SizeBytes); err != nil {
			return err
		}
		flags |= os.O_CREATE | os.O_TRUNC
	}
	path := d.getPath(target.Copy, temporarySuffix)
	file, err := os.OpenFile(path, flags, 0o640)
	if err != nil {
		return err
	}
	defer func() {
		err = errors.Join(err, file.Close())
		if err != nil {
			_ = os.Remove(path)
		}
	}()
	if _, err := file.WriteAt(chunk, offset); err != nil || offset+int64(len(chunk)) < target.SizeBytes {
		return err
	}
	if err := file.Sync(); err != nil {
		return err
	}
	if err := verifyFile(path, target); err != nil {
		return err
	}
	if err := os.Rename(path, d.getPath(target.Copy, copySuffix)); err != nil {
		return err
	}
	return fileutil.SyncDirectory(d.directory)
}

// link makes target a hard link to an existing copy, and verifies it.
func (d *disk) link(source model.CopyID, target copyIdentity) error {
	if err := d.allocate(target.Copy, target.SizeBytes); err != nil {
		return err
	}
	return d.writes.run(target.SizeBytes, func() error {
		path := d.getPath(target.Copy, copySuffix)
		if err := os.Link(d.getPath(source, copySuffix), path); err != nil {
			return err
		}
		return errors.Join(verifyFile(path, target), fileutil.SyncDirectory(d.directory))
	})
}

func (d *disk) readRange(id model.CopyID, offset int64, data []byte) ([]byte, error) {
	file, err := os.Open(d.getPath(id, copySuffix))
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	if _, err := file.ReadAt(data, offset); err != nil {
		return nil, fmt.Errorf("read length=%d at offset=%d of %s: %w", len(data), offset, file.Name(), err)
	}
	return data, nil
}

func (d *disk) verify(expected copyIdentity) error {
	return d.reads.run(expected.SizeBytes, func() error {
		return verifyFile(d.getPath(expected.Copy, copySuffix), expected)
	})
}

// dropCache makes the next reads of a copy fetch it from the device.
func (d *disk) dropCache(id model.CopyID) {
	_ = d.reads.run(0, func() error { // The verification that follows reports any failure.
		file, err := os.Open(d.getPath(id, copySuffix))
		if err != nil {
			return err
		}
		return errors.Join(dropCachedPages(file), file.Close())
	})
}

// remove deletes a copy, complete or not. Removing an absent copy succeeds.
func (d *disk) remove(id model.CopyID) error {
	for _, suffix := range []string{temporarySuffix, copySuffix} {
		if err := os.Remove(d.getPath(id, suffix)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.usedBytes -= d.sizes[id]
	delete(d.sizes, id)
	return nil
}
