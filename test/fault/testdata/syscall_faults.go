// This file is added to package syscall in the binary of the fault suite; see overlay_test.go.

package syscall

import (
	"sync/atomic"
	"unsafe"
)

// injectedFaults maps the file EPOCHSTORE_FAULT_FILE, which the test writes while this process runs.
var injectedFaults = new(faultState)

func init() { injectedFaults = mapInjectedFaults() }

type faultState struct {
	clockOffsetSeconds, syncErrno, writeErrno, syncDelayNanos atomic.Int64
}

func mapInjectedFaults() *faultState {
	path, exists := Getenv("EPOCHSTORE_FAULT_FILE")
	if !exists {
		return new(faultState)
	}
	fd, err := Open(path, O_RDWR|O_CLOEXEC, 0)
	if err != nil {
		panic(err)
	}
	address, err := mmap(0, unsafe.Sizeof(faultState{}), PROT_READ, MAP_SHARED, fd, 0)
	if err != nil {
		panic(err)
	}
	return (*faultState)(unsafe.Pointer(address))
}

// GetInjectedClockOffset returns the seconds that time.Now adds to the wall clock.
func GetInjectedClockOffset() int64 { return injectedFaults.clockOffsetSeconds.Load() }

// runInjectedSync waits for the injected delay of an fsync, and returns its injected error.
func runInjectedSync() Errno {
	if delayNanos := injectedFaults.syncDelayNanos.Load(); delayNanos > 0 {
		for remaining := NsecToTimespec(delayNanos); Nanosleep(&remaining, &remaining) == EINTR; {
		}
	}
	return Errno(injectedFaults.syncErrno.Load())
}

// getInjectedWriteError affects only regular files other than the standard streams.
func getInjectedWriteError(fd int) Errno {
	var status Stat_t
	errno := Errno(injectedFaults.writeErrno.Load())
	if errno == 0 || fd <= Stderr || Fstat(fd, &status) != nil || status.Mode&S_IFMT != S_IFREG {
		return 0
	}
	return errno
}
