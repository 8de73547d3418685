package fileutil

import (
	"os"

	"golang.org/x/sys/unix"
)

// maxReservedDescriptors costs 512 KiB of kernel memory.
const maxReservedDescriptors = 1 << 16

// GrowDescriptorTable sizes the process's table of file descriptors in advance. Linux doubles the table on demand, and
// in a process with threads each doubling blocks accept and open for an RCU grace period of tens of milliseconds. That
// would happen when a burst opens connections. A failure only leaves the table as it is.
func GrowDescriptorTable() {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return
	}
	file, err := os.Open(os.DevNull)
	if err != nil {
		return
	}
	defer func() { _ = file.Close() }()
	if descriptor, err := unix.FcntlInt(file.Fd(), unix.F_DUPFD_CLOEXEC,
		int(min(limit.Cur, maxReservedDescriptors))-1); err == nil {
		_ = unix.Close(descriptor)
	}
}
