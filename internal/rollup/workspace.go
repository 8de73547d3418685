package rollup

import (
	"context"
	"sync"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/rollup/segment"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

const (
	// unreservedBufferBytes is the usage of a workspace below which it avoids the mutex of the memory pool.
	unreservedBufferBytes = 256 << 10
	// maxPooledBufferBytes is the usage above which a workspace is not reused, because no request accounts for it then.
	maxPooledBufferBytes = 16 << 20
)

// workspace is the buffers of one goroutine.
type workspace struct {
	combiner summary.Combiner
	merger   summary.Merger
	decoder  summary.Decoder
	buffer   segment.Buffer
	services serviceList
	builder  segment.Builder

	// memory has the bytes of decoder and buffer that the current index of computeEach uses. Those do not depend on the
	// capacity that earlier requests have left.
	memory                   *admission.Account
	usedBytes, reservedBytes int64
}

var workspacePool = sync.Pool{New: func() any { return new(workspace) }}

func (w *workspace) reserveBuffers(sizeBytes int64) error {
	w.usedBytes += sizeBytes
	if w.usedBytes <= max(unreservedBufferBytes, w.reservedBytes) {
		return nil
	}
	err := w.memory.Reserve(w.usedBytes - w.reservedBytes)
	if err == nil {
		w.reservedBytes = w.usedBytes
	}
	return err
}

// computeEach calls compute with each index in [0, count), from goroutines that hold CPU slots.
func computeEach(ctx context.Context, count int, compute func(context.Context, *workspace, int) error) error {
	return admission.RunEach(ctx, count, func(ctx context.Context, index int) error {
		tools := workspacePool.Get().(*workspace)
		tools.memory, tools.usedBytes, tools.reservedBytes = admission.NewWorkingAccount(ctx), 0, 0
		tools.decoder.ResetUsage()
		err := tools.runCompute(ctx, index, compute)
		if err == nil && tools.usedBytes <= maxPooledBufferBytes { // An error or a panic can leave it inconsistent.
			workspacePool.Put(tools)
		}
		return err
	})
}

func (w *workspace) runCompute(
	ctx context.Context, index int, compute func(context.Context, *workspace, int) error,
) error {
	defer func() {
		w.buffer.Reset()
		if w.reservedBytes > 0 {
			w.memory.Close()
		}
	}()
	return compute(ctx, w, index)
}
