package tier

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

const (
	defaultDiskTimeout    = 10 * time.Second
	minDiskBytesPerSecond = 2 << 20
)

var errDiskStalled = model.Errorf(model.CodeUnavailable, "the disk is stalled")

// stallDetector gives a deadline to file operations, which cannot be canceled. While one is overdue it refuses new
// ones, so that a stalled disk costs one timeout and holds few threads.
type stallDetector struct {
	baseTimeout  time.Duration
	overdueCount atomic.Int64
}

func computeDiskTimeout(baseTimeout time.Duration, sizeBytes int64) time.Duration {
	return baseTimeout + time.Duration(sizeBytes)*(time.Second/minDiskBytesPerSecond)
}

func (d *stallDetector) isStalled() bool { return d.overdueCount.Load() > 0 }

// run returns the result of operation, which transfers sizeBytes, or errDiskStalled. operation can then still run.
func (d *stallDetector) run(sizeBytes int64, operation func() error) error {
	if d.isStalled() {
		return fmt.Errorf("%w: an earlier operation has exceeded its timeout", errDiskStalled)
	}
	var err error
	done, timeout := make(chan struct{}), computeDiskTimeout(d.baseTimeout, sizeBytes)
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
	return fmt.Errorf("%w: size_bytes=%d took over timeout=%s", errDiskStalled, sizeBytes, timeout)
}
