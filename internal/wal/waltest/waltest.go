// Package waltest has an in-memory wal.FileSystem that simulates disk faults.
package waltest

import (
	"bytes"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/epochstore/epochstore/internal/wal"
)

const sectorBytes = 512

// FileSystem tracks which of its bytes and names are durable.
type FileSystem struct {
	mutex        sync.Mutex
	files        map[string]*file
	durableFiles map[string]*file
	writeError   error
	syncError    error
	onNextRead   atomic.Pointer[func()]
}

type file struct {
	fileSystem   *FileSystem
	data         []byte
	durableData  []byte
	dirtySectors map[int]struct{}
}

// NewFileSystem returns an empty directory.
func NewFileSystem() *FileSystem {
	return &FileSystem{files: map[string]*file{}, durableFiles: map[string]*file{}}
}

// InterceptNextRead makes the next read of any file call hook first.
func (f *FileSystem) InterceptNextRead(hook func()) { f.onNextRead.Store(&hook) }

// SetErrors makes writes stop halfway with writeError, and syncs fail with syncError. Nil ends a fault.
func (f *FileSystem) SetErrors(writeError, syncError error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.writeError, f.syncError = writeError, syncError
}

// CloneAfterPowerLoss returns the durable state, with a random subset of the sectors that were not synced.
func (f *FileSystem) CloneAfterPowerLoss(random *rand.Rand) *FileSystem {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	clone := NewFileSystem()
	for _, name := range slices.Sorted(maps.Keys(f.durableFiles)) {
		original := f.durableFiles[name]
		data := bytes.Clone(original.durableData)
		for _, sector := range slices.Sorted(maps.Keys(original.dirtySectors)) {
			if random.IntN(4) > 0 {
				data = original.copySector(data, sector)
			}
		}
		clone.files[name] = &file{
			fileSystem: clone, data: data, durableData: bytes.Clone(data), dirtySectors: map[int]struct{}{},
		}
	}
	clone.durableFiles = maps.Clone(clone.files)
	return clone
}

// OpenFile implements wal.FileSystem.
func (f *FileSystem) OpenFile(name string) (wal.File, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.files[name] == nil {
		f.files[name] = &file{fileSystem: f, dirtySectors: map[int]struct{}{}}
	}
	return f.files[name], nil
}

// ListFiles implements wal.FileSystem. The names are sorted.
func (f *FileSystem) ListFiles() ([]string, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return slices.Sorted(maps.Keys(f.files)), nil
}

// Rename implements wal.FileSystem.
func (f *FileSystem) Rename(oldName, newName string) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.files[oldName] == nil {
		return fs.ErrNotExist
	}
	f.files[newName] = f.files[oldName]
	delete(f.files, oldName)
	return nil
}

// Remove implements wal.FileSystem. The removal is durable at once, which is the worst case for recovery.
func (f *FileSystem) Remove(name string) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	delete(f.files, name)
	delete(f.durableFiles, name)
	return nil
}

// SyncDirectory implements wal.FileSystem.
func (f *FileSystem) SyncDirectory() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.syncError == nil {
		f.durableFiles = maps.Clone(f.files)
	}
	return f.syncError
}

func writeBytes(destination, source []byte, offset int) []byte {
	destination = append(destination, make([]byte, max(0, offset+len(source)-len(destination)))...)
	copy(destination[offset:], source)
	return destination
}

func (f *file) copySector(destination []byte, sector int) []byte {
	offset := sector * sectorBytes
	return writeBytes(destination, f.data[offset:min(offset+sectorBytes, len(f.data))], offset)
}

func (f *file) ReadAt(buffer []byte, offset int64) (int, error) {
	if hook := f.fileSystem.onNextRead.Swap(nil); hook != nil {
		(*hook)()
	}
	f.fileSystem.mutex.Lock()
	defer f.fileSystem.mutex.Unlock()
	if byteCount := copy(buffer, f.data[min(int(offset), len(f.data)):]); byteCount < len(buffer) {
		return byteCount, io.EOF
	}
	return len(buffer), nil
}

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	f.fileSystem.mutex.Lock()
	defer f.fileSystem.mutex.Unlock()
	if f.fileSystem.writeError != nil {
		data = data[:len(data)/2]
	}
	f.data = writeBytes(f.data, data, int(offset))
	for sector := int(offset) / sectorBytes; sector*sectorBytes < int(offset)+len(data); sector++ {
		f.dirtySectors[sector] = struct{}{}
	}
	return len(data), f.fileSystem.writeError
}

// Sync marks the sectors clean even if it fails, as Linux does.
func (f *file) Sync() error {
	f.fileSystem.mutex.Lock()
	defer f.fileSystem.mutex.Unlock()
	if f.fileSystem.syncError == nil {
		for sector := range f.dirtySectors {
			f.durableData = f.copySector(f.durableData, sector)
		}
	}
	clear(f.dirtySectors)
	return f.fileSystem.syncError
}

func (f *file) GetSize() (int64, error) {
	f.fileSystem.mutex.Lock()
	defer f.fileSystem.mutex.Unlock()
	return int64(len(f.data)), nil
}

func (f *file) Close() error { return nil }

func (f *file) DropCache() {}
