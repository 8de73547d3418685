// Package fileutil has the directory operations that package os lacks.
package fileutil

import (
	"fmt"
	"os"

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

// LockDirectory creates a directory if necessary, and keeps other processes out of it until the result is closed.
func LockDirectory(path string) (*os.File, error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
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
