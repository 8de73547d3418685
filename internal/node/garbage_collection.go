package node

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
)

const (
	// GOGC is a multiple of minGCPercent, because each change stops the world.
	minGCPercent, maxGCPercent = 50, 300
	// markedBytesPerSecond is the live heap that the collector visits per second while GOGC is below maxGCPercent.
	markedBytesPerSecond = 32 << 20
	// allocationAveragingSeconds is the time constant of the allocation rate.
	allocationAveragingSeconds = 5
)

// tuneGarbageCollection adapts GOGC to the allocation rate until ctx ends. Room for garbage saves CPU time in proportion
// to that rate, but multiplies the resident memory at any rate. See journal/refused-burst-memory.md.
func tuneGarbageCollection(ctx context.Context) {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	var previousBytes uint64
	var bytesPerSecond float64
	percent := maxGCPercent // The replay of the log allocates quickly.
	debug.SetGCPercent(percent)
	for admission.Sleep(ctx, time.Second) == nil {
		metrics.Read(samples)
		allocatedBytes := samples[0].Value.Uint64()
		bytesPerSecond += (float64(allocatedBytes-previousBytes) - bytesPerSecond) / allocationAveragingSeconds
		previousBytes = allocatedBytes
		if nextPercent := computeGCPercent(bytesPerSecond); nextPercent != percent {
			percent = nextPercent
			debug.SetGCPercent(percent)
		}
	}
}

func computeGCPercent(allocatedBytesPerSecond float64) int {
	stepCount := int(100*allocatedBytesPerSecond/markedBytesPerSecond)/minGCPercent + 1
	return min(stepCount*minGCPercent, maxGCPercent)
}
