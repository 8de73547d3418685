package waltest

import (
	"errors"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/wal"
)

// Directory is a wal.FileSystem in a real directory, for tests of whole nodes. It remembers how to undo the changes
// that are not synced. Its syncs take a given time, and do not reach the device.
type Directory struct {
	wal.FileSystem

	getSyncDelay func() time.Duration
	mutex        sync.Mutex
	files        map[string]*fileHistory // By current name.
}

// fileHistory is the durable state of a file, as far as it differs from the current one.
type fileHistory struct {
	durableName    string           // Empty if the creation is not durable.
	durableSectors map[int64][]byte // By offset. Bytes after the former end of the file are zero.
}

// OpenDirectory treats the present contents of path as durable. Each sync sleeps for the result of getSyncDelay.
func OpenDirectory(path string, getSyncDelay func() time.Duration) (*Directory, error) {
	fileSystem, err := wal.OpenDirectory(path)
	if err != nil {
		return nil, err
	}
	d := &Directory{FileSystem: fileSystem, getSyncDelay: getSyncDelay, files: map[string]*fileHistory{}}
	names, err := fileSystem.ListFiles()
	for _, name := range names {
		d.files[name] = &fileHistory{durableName: name, durableSectors: map[int64][]byte{}}
	}
	return d, err
}

// ApplyPowerLoss changes copyPath, a current copy of the directory, as FileSystem.CloneAfterPowerLoss does.
// It returns the number of sectors that have lost a write.
func (d *Directory) ApplyPowerLoss(copyPath string, random *rand.Rand) (lostSectorCount int, err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	durableContents := map[string][]byte{}
	for _, name := range slices.Sorted(maps.Keys(d.files)) {
		history, path := d.files[name], filepath.Join(copyPath, name)
		if history.durableName == name && len(history.durableSectors) == 0 {
			continue
		}
		data, readErr := os.ReadFile(path)
		err = errors.Join(err, readErr, os.Remove(path))
		for _, offset := range slices.Sorted(maps.Keys(history.durableSectors)) {
			if random.IntN(4) == 0 && offset < int64(len(data)) {
				copy(data[offset:], history.durableSectors[offset])
				lostSectorCount++
			}
		}
		if history.durableName != "" {
			durableContents[history.durableName] = data
		}
	}
	for name, data := range durableContents {
		err = errors.Join(err, os.WriteFile(filepath.Join(copyPath, name), data, 0o600))
	}
	return lostSectorCount, err
}

// OpenFile implements wal.FileSystem.
func (d *Directory) OpenFile(name string) (wal.File, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	file, err := d.FileSystem.OpenFile(name)
	if err != nil {
		return nil, err
	}
	if d.files[name] == nil {
		d.files[name] = &fileHistory{durableSectors: map[int64][]byte{}}
	}
	return &trackedFile{File: file, directory: d, history: d.files[name]}, nil
}

// Rename implements wal.FileSystem.
func (d *Directory) Rename(oldName, newName string) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	err := d.FileSystem.Rename(oldName, newName)
	if history := d.files[oldName]; err == nil && history != nil {
		delete(d.files, oldName)
		d.files[newName] = history
	}
	return err
}

// Remove implements wal.FileSystem. The removal is durable at once.
func (d *Directory) Remove(name string) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	delete(d.files, name)
	return d.FileSystem.Remove(name)
}

// SyncDirectory implements wal.FileSystem.
func (d *Directory) SyncDirectory() error {
	time.Sleep(d.getSyncDelay())
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for name, history := range d.files {
		history.durableName = name
	}
	return nil
}

type trackedFile struct {
	wal.File

	directory *Directory
	history   *fileHistory
}

func (f *trackedFile) WriteAt(data []byte, offset int64) (int, error) {
	f.directory.mutex.Lock()
	defer f.directory.mutex.Unlock()
	startOffset := offset / sectorBytes * sectorBytes
	sectorCount := (offset + int64(len(data)) - startOffset + sectorBytes - 1) / sectorBytes
	previousData := make([]byte, sectorCount*sectorBytes)
	if _, err := f.ReadAt(previousData, startOffset); err != nil && !errors.Is(err, io.EOF) {
		return 0, err
	}
	for sector := range slices.Chunk(previousData, sectorBytes) {
		if f.history.durableSectors[startOffset] == nil {
			f.history.durableSectors[startOffset] = sector
		}
		startOffset += sectorBytes
	}
	return f.File.WriteAt(data, offset)
}

func (f *trackedFile) Sync() error {
	time.Sleep(f.directory.getSyncDelay())
	f.directory.mutex.Lock()
	defer f.directory.mutex.Unlock()
	f.history.durableSectors = map[int64][]byte{}
	return nil
}
