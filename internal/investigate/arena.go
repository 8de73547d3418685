package investigate

import (
	"sync"

	"github.com/epochstore/epochstore/internal/summary"
)

// arena allocates zeroed slices from one reusable buffer.
type arena[Element any] struct {
	buffer []Element
}

func (a *arena[Element]) allocate(length int) []Element {
	if len(a.buffer)+length > cap(a.buffer) {
		a.buffer = make([]Element, 0, 2*cap(a.buffer)+length) // Earlier slices keep the previous buffer.
	}
	start := len(a.buffer)
	a.buffer = a.buffer[:start+length]
	clear(a.buffer[start:])
	return a.buffer[start : start+length : start+length]
}

// workspace holds the series of one screening: about 700 KB, whose fresh pages would cost more than the statistics.
type workspace struct {
	cells           arena[cell]
	metricSeries    arena[metricSeries]
	counts          arena[uint32]
	spanCounts      arena[summary.SpanCounts]
	instanceBuckets arena[summary.InstanceBucket]
}

var workspaces = sync.Pool{New: func() any { return new(workspace) }}

func acquireWorkspace() *workspace { return workspaces.Get().(*workspace) }

// release is reset, and returns w to the pool.
func (w *workspace) release() {
	w.reset()
	workspaces.Put(w)
}

// reset invalidates every slice of w.
func (w *workspace) reset() {
	w.cells.buffer, w.counts.buffer, w.metricSeries.buffer = w.cells.buffer[:0], w.counts.buffer[:0], w.metricSeries.buffer[:0]
	w.spanCounts.buffer, w.instanceBuckets.buffer = w.spanCounts.buffer[:0], w.instanceBuckets.buffer[:0]
}
