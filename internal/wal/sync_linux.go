package wal

import (
	"errors"
	"os"
	"syscall"
)

// Sync uses fdatasync, which needs no metadata write when it overwrites a recycled segment.
func (f osFile) Sync() error {
	for {
		if err := syscall.Fdatasync(int(f.Fd())); !errors.Is(err, syscall.EINTR) {
			return os.NewSyscallError("fdatasync", err)
		}
	}
}
