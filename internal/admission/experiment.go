package admission

import (
	"fmt"
	"os"
	"runtime"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

var expMode atomic.Int64

func setThread(low bool) {
	attr := unix.SchedAttr{Size: unix.SizeofSchedAttr}
	if low {
		switch expMode.Load() {
		case 1:
			attr.Policy = unix.SCHED_IDLE
		case 2:
			attr.Runtime = 20e6
		case 3:
			attr.Runtime, attr.Nice = 10e6, 8
		}
	}
	syscall.RawSyscall(unix.SYS_SCHED_SETATTR, 0, uintptr(unsafe.Pointer(&attr)), 0)
}

func (s *slot) enter(was bool) {
	setSlotHolder(was)
	if was && s.low {
		runtime.LockOSThread()
		setThread(true)
	}
}

func (s *slot) leave() bool {
	was := setSlotHolder(false)
	if was && s.low {
		setThread(false)
		runtime.UnlockOSThread()
	}
	return was
}

func (s *scheduler) watch() {
	variants := strings.Fields(os.Getenv("EXP"))
	for last := ""; len(variants) > 0; time.Sleep(100 * time.Millisecond) {
		if v := variants[time.Now().Unix()/10%int64(len(variants))]; v != last {
			last = v
			var procs, slots, mode int
			fmt.Sscanf(v, "%d,%d,%d", &procs, &slots, &mode)
			runtime.GOMAXPROCS(procs)
			s.mutex.Lock()
			s.sharedSlotCount = int64(slots)
			s.hasSpareThreads = procs > 4
			s.mutex.Unlock()
			expMode.Store(int64(mode))
		}
	}
}
