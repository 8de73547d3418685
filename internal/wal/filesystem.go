package wal

import (
	"errors"
	"io"
	"os"
	"path/filepath"
)

// FileSystem is one flat directory. Tests replace it to inject faults.
type FileSystem interface {
	// OpenFile opens name for reading and writing, and creates it if it does not exist.
	OpenFile(name string) (File, error)
	ListFiles() ([]string, error)
	Rename(oldName, newName string) error
	Remove(name string) error
	// SyncDirectory makes earlier creations, renames and removals durable.
	SyncDirectory() error
}

// File is an open file of a FileSystem.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	GetSize() (int64, error)
	// Sync makes earlier writes durable.
	Sync() error
	// DropCache makes later reads of durable bytes come from the device, where the operating system permits.
	DropCache()
}

// OpenDirectory returns the FileSystem of an operating system directory, which it creates if necessary.
func OpenDirectory(path string) (FileSystem, error) {
	if err := os.MkdirAll(path, 0o750); err != nil {
		return nil, err
	}
	return osDirectory(path), osDirectory(filepath.Dir(path)).SyncDirectory()
}

type osDirectory string

func (d osDirectory) getPath(name string) string { return filepath.Join(string(d), name) }

func (d osDirectory) OpenFile(name string) (File, error) {
	file, err := os.OpenFile(d.getPath(name), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	return osFile{file}, nil
}

func (d osDirectory) ListFiles() ([]string, error) {
	entries, err := os.ReadDir(string(d))
	names := make([]string, len(entries))
	for index, entry := range entries {
		names[index] = entry.Name()
	}
	return names, err
}

func (d osDirectory) Rename(oldName, newName string) error {
	return os.Rename(d.getPath(oldName), d.getPath(newName))
}

func (d osDirectory) Remove(name string) error { return os.Remove(d.getPath(name)) }

func (d osDirectory) SyncDirectory() error {
	directory, err := os.Open(string(d))
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

type osFile struct{ *os.File }

func (f osFile) GetSize() (int64, error) { return f.Seek(0, io.SeekEnd) }
