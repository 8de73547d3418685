// Package disk is the directory of one node's part files. It verifies them, and tracks their size and their damage.
package disk

import (
	"cmp"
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
	"time"

	"golang.org/x/sync/singleflight"
	"golang.org/x/sys/unix"

	"github.com/epochstore/epochstore/internal/fileutil"
	"github.com/epochstore/epochstore/internal/model"
)

// Limits, as fractions of the capacity.
const (
	FullFraction = 0.95 // A disk refuses writes beyond it.
	// ReserveFraction is the limit for a merge that has no other place, because its inputs are deleted only after it.
	ReserveFraction = 1.00
)

const (
	CopySuffix      = ".part" // Of a complete copy.
	TemporarySuffix = ".tmp"  // Of a copy that is being written.
	// maxReservedBytes is the free space of the file system that is left to the write-ahead log.
	maxReservedBytes = 1 << 30
)

// Directory is the directory of this node's copies. A copy is written under a temporary name and renamed once it is
// verified and synced, so a file with CopySuffix was complete when it was written.
type Directory struct {
	// OnRead, if it is set before the first read, receives each successful ReadCopy.
	OnRead func(sizeBytes int, latency time.Duration)

	directory  string
	limitBytes int64
	// spareLogBytes is the space that the log holds and can still fill.
	spareLogBytes atomic.Int64

	mutex     sync.Mutex
	sizes     map[model.CopyID]int64 // Includes copies that are being written, at their full size.
	usedBytes int64

	reads, writes stallDetector

	verifications  singleflight.Group
	copiesToVerify sync.Map // The CopyIDs of the copies that must be verified and, if necessary, restored.
	damagedCopies  sync.Map // The CopyIDs of the copies that have failed their verification.
}

// Open scans directory. limitBytes and timeout can be zero, for the size of the file system and DefaultTimeout.
func Open(directory string, limitBytes int64, timeout time.Duration) (*Directory, error) {
	if err := os.MkdirAll(directory, 0o750); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	d := &Directory{directory: directory, limitBytes: limitBytes, sizes: map[model.CopyID]int64{}}
	d.reads.baseTimeout = cmp.Or(timeout, DefaultTimeout)
	d.writes.baseTimeout = d.reads.baseTimeout
	for _, entry := range entries {
		if strings.HasSuffix(entry.Name(), TemporarySuffix) {
			if err := os.Remove(filepath.Join(directory, entry.Name())); err != nil {
				return nil, err
			}
		}
		name, isCopy := strings.CutSuffix(entry.Name(), CopySuffix)
		id, parseErr := strconv.ParseUint(name, 16, 64)
		if info, err := entry.Info(); err == nil && isCopy && parseErr == nil {
			d.sizes[model.CopyID(id)] = info.Size()
			d.usedBytes += info.Size()
		}
	}
	return d, fileutil.SyncDirectory(filepath.Dir(directory))
}

// GetPath returns the file of a copy. suffix is CopySuffix or TemporarySuffix.
func (d *Directory) GetPath(id model.CopyID, suffix string) string {
	return filepath.Join(d.directory, fmt.Sprintf("%016x%s", uint64(id), suffix))
}

// GetUsage returns the size of the copies, and the size that they can reach.
func (d *Directory) GetUsage() (usedBytes, capacityBytes int64) {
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
func (d *Directory) subtractReserve(availableBytes, totalBytes int64) int64 {
	reserveBytes := min(maxReservedBytes, totalBytes/10)
	return max(0, availableBytes-reserveBytes+min(d.spareLogBytes.Load(), reserveBytes/2))
}

// allocate accounts for a copy that is about to be written, or fails if the disk would be full.
func (d *Directory) allocate(id model.CopyID, sizeBytes int64) error {
	return d.AllocateUpTo(id, sizeBytes, FullFraction)
}

// AllocateUpTo is allocate with another limit on the used fraction of the capacity.
func (d *Directory) AllocateUpTo(id model.CopyID, sizeBytes int64, maxLoad float64) error {
	_, capacityBytes := d.GetUsage()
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

// GetSize returns 0 for an absent copy.
func (d *Directory) GetSize(id model.CopyID) int64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.sizes[id]
}

// ListCopies includes the copies that are being written.
func (d *Directory) ListCopies() []model.CopyID {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.Collect(maps.Keys(d.sizes))
}

// WriteChunk writes up to ChunkBytes of a copy at offset. Chunks arrive in order; the last one completes the copy.
func (d *Directory) WriteChunk(target Identity, offset int64, chunk []byte) error {
	// A stalled write outlives the caller's buffer.
	buffer := ChunkBuffers.Get().(*ChunkBuffer)
	ownChunk := buffer[:copy(buffer[:], chunk)]
	return d.writes.run(target.CountChunkWork(offset, len(chunk)), func() error {
		defer ChunkBuffers.Put(buffer)
		return d.writeToFile(target, offset, ownChunk)
	})
}

func (d *Directory) writeToFile(target Identity, offset int64, chunk []byte) (err error) {
	flags := os.O_WRONLY
	if offset == 0 {
		if err := d.allocate(target.Copy, target.SizeBytes); err != nil {
			return err
		}
		flags |= os.O_CREATE | os.O_TRUNC
	}
	path := d.GetPath(target.Copy, TemporarySuffix)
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
	if err := VerifyFile(path, target); err != nil {
		return err
	}
	if err := os.Rename(path, d.GetPath(target.Copy, CopySuffix)); err != nil {
		return err
	}
	return fileutil.SyncDirectory(d.directory)
}

// Link makes target a hard link to an existing copy, and verifies it.
func (d *Directory) Link(source model.CopyID, target Identity) error {
	if err := d.allocate(target.Copy, target.SizeBytes); err != nil {
		return err
	}
	return d.writes.run(target.SizeBytes, func() error {
		path := d.GetPath(target.Copy, CopySuffix)
		if err := os.Link(d.GetPath(source, CopySuffix), path); err != nil {
			return err
		}
		return errors.Join(VerifyFile(path, target), fileutil.SyncDirectory(d.directory))
	})
}

func (d *Directory) readRange(id model.CopyID, offset int64, data []byte) ([]byte, error) {
	file, err := os.Open(d.GetPath(id, CopySuffix))
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	if _, err := file.ReadAt(data, offset); err != nil {
		return nil, fmt.Errorf("read length=%d at offset=%d of %s: %w", len(data), offset, file.Name(), err)
	}
	return data, nil
}

func (d *Directory) verify(expected Identity) error {
	return d.reads.run(expected.SizeBytes, func() error {
		return VerifyFile(d.GetPath(expected.Copy, CopySuffix), expected)
	})
}

// DropCache makes the next reads of a copy fetch it from the device.
func (d *Directory) DropCache(id model.CopyID) {
	_ = d.reads.run(0, func() error { // The verification that follows reports any failure.
		file, err := os.Open(d.GetPath(id, CopySuffix))
		if err != nil {
			return err
		}
		return errors.Join(dropCachedPages(file), file.Close())
	})
}

// Remove deletes a copy, complete or not. Removing an absent copy succeeds.
func (d *Directory) Remove(id model.CopyID) error {
	for _, suffix := range []string{TemporarySuffix, CopySuffix} {
		if err := os.Remove(d.GetPath(id, suffix)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.usedBytes -= d.sizes[id]
	delete(d.sizes, id)
	return nil
}

// LinkForeignFile makes a verified file outside the directory a copy. It needs no free space.
func (d *Directory) LinkForeignFile(path string, id model.CopyID, sizeBytes int64) error {
	if err := os.Link(path, d.GetPath(id, CopySuffix)); err != nil {
		return err
	}
	d.mutex.Lock()
	d.sizes[id] = sizeBytes
	d.usedBytes += sizeBytes
	d.mutex.Unlock()
	return fileutil.SyncDirectory(d.directory)
}

// SetSpareLogBytes states the space that the write-ahead log holds and can still fill.
func (d *Directory) SetSpareLogBytes(sizeBytes int64) { d.spareLogBytes.Store(sizeBytes) }

// AreReadsStalled reports whether a read has exceeded its timeout and still runs.
func (d *Directory) AreReadsStalled() bool { return d.reads.isStalled() }
