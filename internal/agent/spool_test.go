package agent

import (
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/waittest"
)

func TestSlowAppendDoesNotDelayTheDeliveryOfEarlierBatches(t *testing.T) {
	processes := newProcessList()
	s, err := openSpool(t.TempDir(), "host", testLimitBytes, newWatermarkTracker(time.Second, processes),
		slog.New(slog.DiscardHandler))
	if err == nil {
		err = s.append(batchHeader{}, []byte("first"), nil)
	}
	if err != nil {
		t.Fatal(err)
	}
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	s.clock.mutex.Lock() // The append then stalls just before its write.
	defer s.clock.mutex.Unlock()
	goroutines.Go(func() {
		if err := s.append(batchHeader{}, []byte("second"), map[string]int64{"process": 1}); err != nil {
			t.Error(err)
		}
	})
	waittest.WaitUntil(t, time.Minute, "the append has begun", func() bool { return processes.countProcesses() == 1 })
	var isDelivered atomic.Bool
	goroutines.Go(func() {
		_, exists := s.getOldestPending()
		s.deleteOldest()
		isDelivered.Store(exists)
	})
	waittest.WaitUntil(t, 20*time.Second, "the first batch has left the spool", isDelivered.Load)
}
