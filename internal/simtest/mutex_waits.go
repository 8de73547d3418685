//go:build virtualtime

package simtest

import (
	"runtime"
	"slices"
	"testing"
	_ "unsafe" // For go:linkname.
)

// The runtime's name of each reason for which a goroutine waits, and whether the clock advances during that wait.
var (
	//go:linkname waitReasonNames runtime.waitReasonStrings
	waitReasonNames [47]string
	//go:linkname isWaitIdle runtime.isIdleInSynctest
	isWaitIdle [len(waitReasonNames)]bool
)

func init() { configureRuntime = treatMutexWaitsAsIdle }

// treatMutexWaitsAsIdle lets the clock of this process's bubble advance while a goroutine waits for a mutex.
//
// testing/synctest has no option for that, because a goroutine outside the bubble could hold the mutex. But a node
// holds some mutexes, and those of sync.OnceValues, during a call to a peer. With one waiter, the clock would stop and
// the response would never arrive. See journal/virtual-time.md for the alternatives.
func treatMutexWaitsAsIdle(t *testing.T) {
	for _, name := range []string{"sync.Mutex.Lock", "sync.RWMutex.RLock", "sync.RWMutex.Lock"} {
		index := slices.Index(waitReasonNames[:], name)
		if index < 0 {
			t.Fatalf("runtime version=%s has no wait reason=%q; compare runtime/runtime2.go", runtime.Version(), name)
		}
		isWaitIdle[index] = true
	}
}
