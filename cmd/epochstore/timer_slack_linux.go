package main

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const (
	kernelTimerSlack = 50 * time.Microsecond
	// serverTimerSlack equals the resolution of Go's own timers on an idle node.
	serverTimerSlack = time.Millisecond
)

// Go's monitor thread and its spinning threads sleep for microseconds at a time, which was a third of the context switches
// of ingest. A larger timer slack lets the kernel lengthen those sleeps. journal/ingest-cpu.md has the measurements.
//
// The slack belongs to a thread and is inherited, and the runtime has already started threads, so the process executes
// itself again. This runs in init, on the main thread, because only the calling thread's attributes survive the exec.
// Any slack other than the kernel's default is kept, which also ends the recursion. After a failure, the server just runs.
func init() {
	if len(os.Args) < 2 || os.Args[1] != "server" || getTimerSlack() != kernelTimerSlack {
		return
	}
	executable, err := os.Executable()
	if err == nil && unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(serverTimerSlack), 0, 0, 0) == nil && getTimerSlack() == serverTimerSlack {
		_ = unix.Exec(executable, os.Args, os.Environ())
	}
}

// getTimerSlack returns the slack of the calling thread, or zero after an error.
func getTimerSlack() time.Duration {
	nanoseconds, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	return time.Duration(nanoseconds)
}
