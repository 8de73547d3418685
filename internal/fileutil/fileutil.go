// Package fileutil has the directory operations that package os lacks.
package fileutil

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// SyncDirectory makes the creation, renaming and removal of the entries of a directory durable.
func SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	defer directory.Close()
	return directory.Sync()
}

// createDirectory is os.MkdirAll that calls syncDirectory with the parent of each directory that it creates.
func createDirectory(path string, syncDirectory func(string) error) error {
	parent := filepath.Dir(path)
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) || parent == path {
		return err
	}
	if err := createDirectory(parent, syncDirectory); err != nil {
		return err
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return syncDirectory(parent)
}

// LockDirectory durably creates a directory if necessary, and keeps other processes out of it until the result is
// closed.
func LockDirectory(path string) (*os.File, error) {
	if err := createDirectory(filepath.Clean(path), SyncDirectory); err != nil {
		return nil, fmt.Errorf("create data directory: %w", err)
	}
	directory, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := retryWhileHeld(unix.EWOULDBLOCK,
		func() error { return unix.Flock(int(directory.Fd()), unix.LOCK_EX|unix.LOCK_NB) }); err != nil {
		directory.Close()
		return nil, fmt.Errorf("another process uses data directory %s: %w", path, err)
	}
	return directory, nil
}
