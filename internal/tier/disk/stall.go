package disk

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

const (
	// DefaultTimeout is the default of the baseTimeout of a file operation.
	DefaultTimeout        = 10 * time.Second
	minDiskBytesPerSecond = 2 << 20
)

// ErrStalled means that a file operation has exceeded its timeout.
var ErrStalled = model.Errorf(model.CodeUnavailable, "the disk is stalled")

// stallDetector gives a deadline to file operations, which cannot be canceled. While one is overdue it refuses new
// ones, so that a stalled disk costs one timeout and holds few threads.
type stallDetector struct {
	baseTimeout  time.Duration
	overdueCount atomic.Int64
}

// ComputeTimeout adds the transfer time of SizeBytes on a slow disk to baseTimeout.
func ComputeTimeout(baseTimeout time.Duration, sizeBytes int64) time.Duration {
	return baseTimeout + time.Duration(sizeBytes)*(time.Second/minDiskBytesPerSecond)
}

func (d *stallDetector) isStalled() bool { return d.overdueCount.Load() > 0 }

// run returns the result of operation, which transfers SizeBytes, or ErrStalled. operation can then still run.
func (d *stallDetector) run(sizeBytes int64, operation func() error) error {
	if d.isStalled() {
		return fmt.Errorf("%w: an earlier operation has exceeded its timeout", ErrStalled)
	}
	var err error
	done, timeout := make(chan struct{}), ComputeTimeout(d.baseTimeout, sizeBytes)
	go func() {
		defer close(done)
		err = operation()
	}()
	select {
	case <-done:
		return err
	case <-time.After(timeout):
	}
	d.overdueCount.Add(1)
	go func() {
		<-done
		d.overdueCount.Add(-1)
	}()
	return fmt.Errorf("%w: size_bytes=%d took over timeout=%s", ErrStalled, sizeBytes, timeout)
}
