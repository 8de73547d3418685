package segment

import (
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/model"
)

const (
	// IOTimeout bounds the wait for one read or write of a file.
	IOTimeout = 3 * time.Second
	// stallRecoveryDelay lets a read that has timed out plan without the disk, even if the call returns at that moment.
	stallRecoveryDelay = time.Second
)

// ErrStalled states that a system call on the Directory has exceeded its timeout.
var ErrStalled = model.Errorf(model.CodeUnavailable, "the disk of the rollups does not respond")

// stallDetector bounds the waits for system calls, which nothing can cancel.
type stallDetector struct{ overdueCount atomic.Int64 }

// IsStalled reports whether an operation of RunIO has exceeded its timeout and has not, or has only just, returned.
func (d *stallDetector) IsStalled() bool { return d.overdueCount.Load() > 0 }

// RunIO returns the error of operation, or ErrStalled after timeout. operation then keeps running, and owns the memory
// that it uses. While IsStalled, it is not started, so a stalled disk blocks a bounded number of threads.
func (d *stallDetector) RunIO(timeout time.Duration, operation func() error) error {
	if d.IsStalled() {
		return ErrStalled
	}
	var err error
	done, timer := make(chan struct{}), time.NewTimer(timeout)
	defer timer.Stop()
	go func() {
		defer close(done)
		defer admission.RecoverPanic(&err)
		err = operation()
	}()
	select {
	case <-done:
		return err
	case <-timer.C:
	}
	d.overdueCount.Add(1)
	go func() {
		<-done
		time.AfterFunc(stallRecoveryDelay, func() { d.overdueCount.Add(-1) })
	}()
	return ErrStalled
}
