package segment

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"

	"github.com/epochstore/epochstore/internal/cache"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// docs/formats/rollup.md describes the files.

const fileSuffix = ".rollup"

var (
	checksumTable = crc32.MakeTable(crc32.Castagnoli)
	errChecksum   = errors.New("checksum mismatch")
)

// DamageError reports that the file of a segment cannot be read.
type DamageError struct {
	Segment *Segment
	Cause   error
}

func (e *DamageError) Error() string {
	return fmt.Sprintf("read rollup file=%016x: %v", e.Segment.FileID, e.Cause)
}

// Directory holds the files of segments. It is safe for concurrent use.
type Directory struct {
	stallDetector
	path       string
	references referenceTable
	// The garbage collector closes the file of an evicted entry, after the last read that uses it.
	files *cache.Cache[uint64, *openedFile]
	// descriptorBytes is added to the size of each entry, so that the open files stay below a quarter of RLIMIT_NOFILE.
	descriptorBytes int64
}

type openedFile struct {
	fileIndex
	file *os.File
}

// NewDirectory returns a Directory that caches up to cacheBytes of indexes. The first WriteFiles creates path.
func NewDirectory(path string, cacheBytes int64) *Directory {
	limit := syscall.Rlimit{Cur: 1024}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // A failure leaves the usual default.
	descriptorBytes := max(8<<10, int64(4*uint64(cacheBytes)/limit.Cur))
	return &Directory{
		path: path, files: cache.New[uint64, *openedFile](cacheBytes), descriptorBytes: descriptorBytes,
		references: referenceTable{lists: map[*References][]List{}},
	}
}

// ClearCache forgets the indexes of all files.
func (d *Directory) ClearCache() { d.files.Clear() }

// GetPath returns the path of a file.
func (d *Directory) GetPath(fileID uint64) string {
	return filepath.Join(d.path, fmt.Sprintf("%016x%s", fileID, fileSuffix))
}

// GetSegment returns the segment of a file that WriteFiles wrote. It reads nothing.
func (d *Directory) GetSegment(description Description) *Segment {
	return &Segment{Description: description, directory: d}
}

// ListFiles returns the IDs of all files.
func (d *Directory) ListFiles() (fileIDs []uint64, err error) {
	files, err := os.ReadDir(d.path)
	for _, file := range files {
		if fileID, err := strconv.ParseUint(strings.TrimSuffix(file.Name(), fileSuffix), 16, 64); err == nil {
			fileIDs = append(fileIDs, fileID)
		}
	}
	return fileIDs, err
}

// DeleteFile deletes a file.
func (d *Directory) DeleteFile(fileID uint64) error {
	d.files.Remove(fileID)
	return os.Remove(d.GetPath(fileID))
}

// WriteFiles stores a result of List.Merge with IsForFile, as one file for each element of FileLayers that it has. It
// adds each file to references before it creates it, and does not sync.
func (d *Directory) WriteFiles(source *Segment, references *References) (files List, err error) {
	for _, layers := range FileLayers {
		if selectedSegment := source.selectLayers(layers); len(selectedSegment.Extents) > 0 {
			file, err := d.writeFile(selectedSegment, references)
			if err != nil {
				return nil, err
			}
			files = append(files, file)
		}
	}
	return files, nil
}

func (s *Segment) selectLayers(layers Layers) *Segment {
	var builder Builder
	for _, candidate := range s.entries {
		if layers.Has(candidate.layer) {
			builder.entries = append(builder.entries, candidate)
		}
	}
	var erasures Regions
	for _, erasure := range s.Erasures {
		if erasure.Layers&layers != 0 {
			erasures = append(erasures, &Region{erasure.Tenant, erasure.Service, erasure.Layers & layers,
				erasure.Times})
		}
	}
	selectedSegment := builder.Build(erasures)
	selectedSegment.Layers = layers
	return selectedSegment
}

func (d *Directory) writeFile(source *Segment, references *References) (*Segment, error) {
	description, data := source.Description, make([]byte, 0, source.SizeBytes)
	description.FileID = rand.Uint64() | 1
	description.OldestByLayer, description.OldestByTenant = map[Layer]int64{}, map[string]int64{}
	description.OldestBySignal = map[string]map[model.Signal]int64{}
	for _, writtenEntry := range source.entries {
		data = append(data, writtenEntry.data...)
		updateMinimum(description.OldestByLayer, writtenEntry.layer, writtenEntry.times.Start)
		updateMinimum(description.OldestByTenant, writtenEntry.tenant, writtenEntry.times.Start)
		if description.OldestBySignal[writtenEntry.tenant] == nil {
			description.OldestBySignal[writtenEntry.tenant] = map[model.Signal]int64{}
		}
		for _, signal := range model.Signals {
			if writtenEntry.layer.GetTable()&summary.GetSignalTables(signal)&^summary.Activity != 0 {
				updateMinimum(description.OldestBySignal[writtenEntry.tenant], signal, writtenEntry.times.Start)
			}
		}
	}
	index := encodeIndex(source.entries)
	data = append(data, index...)
	description.SizeBytes, description.IndexBytes = int64(len(data)), int64(len(index))
	description.Checksum = crc32.Checksum(index, checksumTable)
	if err := os.MkdirAll(d.path, 0o700); err != nil {
		return nil, err
	}
	file := d.GetSegment(description)
	references.Add(List{file})
	if err := os.WriteFile(d.GetPath(description.FileID), data, 0o600); err != nil {
		return nil, errors.Join(err, d.DeleteFile(description.FileID))
	}
	return file, nil
}

func updateMinimum[Key comparable](minima map[Key]int64, key Key, value int64) {
	if minimum, exists := minima[key]; !exists || value < minimum {
		minima[key] = value
	}
}

func (s *Segment) openFile(ctx context.Context) (*openedFile, error) {
	return s.directory.files.GetOrCompute(ctx, s.FileID, func(context.Context) (*openedFile, int64, error) {
		opened := new(openedFile)
		if err := s.directory.RunIO(IOTimeout, func() error { return s.openInto(opened) }); err != nil {
			return nil, 0, err
		}
		return opened, s.directory.descriptorBytes + s.IndexBytes + opened.getSizeBytes(), nil
	})
}

func (s *Segment) openInto(opened *openedFile) (err error) {
	opened.file, err = os.Open(s.directory.GetPath(s.FileID))
	if err != nil {
		return s.classifyOpenError(err)
	}
	opened.fileIndex, err = s.readIndex(opened.file)
	if err != nil {
		return &DamageError{s, errors.Join(err, opened.file.Close())}
	}
	return nil
}

func (s *Segment) classifyOpenError(err error) error {
	if errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM) {
		return model.Errorf(model.CodeUnavailable, "open a rollup file: %v", err)
	}
	return &DamageError{s, err}
}

func (s *Segment) readIndex(file io.ReaderAt) (fileIndex, error) {
	data := make([]byte, s.IndexBytes)
	if _, err := file.ReadAt(data, s.SizeBytes-s.IndexBytes); err != nil {
		return fileIndex{}, err
	}
	if crc32.Checksum(data, checksumTable) != s.Checksum {
		return fileIndex{}, errChecksum
	}
	return decodeIndex(data)
}

func (s *Segment) readAllEntries(ctx context.Context) ([]entry, error) {
	if !s.IsFile() {
		return s.entries, nil
	}
	openedFile, err := s.openFile(ctx)
	if err != nil {
		return nil, err
	}
	entries := openedFile.listEntries()
	return entries, s.loadEntries(openedFile.file, entries, new(Buffer))
}

// loadEntries sets the data of entries, with one read for each run of adjacent ones.
func (s *Segment) loadEntries(file *os.File, entries []entry, buffer *Buffer) error {
	for len(entries) > 0 {
		count, end := 0, entries[0].offset
		for ; count < len(entries) && entries[count].offset == end; count++ {
			end += int64(entries[count].sizeBytes)
		}
		data, err := buffer.allocate(int(end - entries[0].offset))
		if err != nil {
			return err
		}
		if err := s.readData(file, data, entries[0].offset); err != nil {
			buffer.data = nil // A stalled read can still write to it.
			return err
		}
		for index := range count {
			if err := entries[index].setData(data); err != nil {
				return &DamageError{s, err}
			}
			data = data[entries[index].sizeBytes:]
		}
		entries = entries[count:]
	}
	return nil
}

// setData gives the entry of a file its prefix of data, and verifies it.
func (e *entry) setData(data []byte) error {
	if e.data = data[:e.sizeBytes]; crc32.Checksum(e.data, checksumTable) != e.checksum {
		return errChecksum
	}
	return nil
}

func (s *Segment) readData(file *os.File, data []byte, offset int64) error {
	return s.directory.RunIO(IOTimeout, func() error {
		if _, err := file.ReadAt(data, offset); err != nil {
			return &DamageError{s, err}
		}
		return nil
	})
}

// Buffer holds the data that is read from files. The zero value is empty.
type Buffer struct {
	// Reserve, if set, is called before the data in use grows by sizeBytes, whether or not there is capacity.
	Reserve func(sizeBytes int64) error

	data    []byte
	entries []entry
}

// Reset invalidates all pieces that were read into b.
func (b *Buffer) Reset() {
	clear(b.entries[:cap(b.entries)])
	b.data = b.data[:0]
}

func (b *Buffer) allocate(sizeBytes int) ([]byte, error) {
	if b.Reserve != nil {
		if err := b.Reserve(int64(sizeBytes)); err != nil {
			return nil, err
		}
	}
	if len(b.data)+sizeBytes > cap(b.data) {
		const maxSpareBytes = 1 << 20
		b.data = make([]byte, 0, max(min(2*cap(b.data), maxSpareBytes), sizeBytes))
	}
	b.data = b.data[:len(b.data)+sizeBytes]
	return b.data[len(b.data)-sizeBytes:], nil
}
