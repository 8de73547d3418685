package query

import (
	"context"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

const (
	// slicesPerRequestLimit leaves room for the slices in flight, each of which also exists compressed on both sides.
	slicesPerRequestLimit = 12
	// streamMemoryTimeout is how long a stream that has delivered rows waits for memory. A client cannot resume one.
	streamMemoryTimeout = 30 * time.Second
)

// streamPages follows the cursors of Execute.
func (e *Engine) streamPages(
	ctx context.Context, snapshot catalog.Snapshot, request Request, remainingCount int, visit func([]Row) error,
) error {
	request.Limit = min(firstSliceRows, remainingCount)
	for hasStarted := false; ; hasStarted = true {
		var result *Result
		err := readWithinMemory(ctx, &request.Limit, hasStarted, func() {}, func() (err error) {
			result, err = e.Execute(ctx, snapshot, request)
			return err
		})
		if err != nil {
			return err
		}
		remainingCount -= len(result.Rows)
		if err := visit(result.Rows); err != nil || result.NextCursor == "" || remainingCount == 0 {
			return err
		}
		request.Cursor = result.NextCursor
		request.Limit = min(getSliceRows(ctx, computeMeanBytes(result.Rows)), 2*request.Limit, remainingCount)
	}
}

// mayLackMemory reports whether a smaller read could succeed.
func mayLackMemory(err error) bool {
	return model.HasCode(err, model.CodeRateLimited) || model.HasCode(err, model.CodeInvalidArgument) ||
		model.HasCode(err, model.CodeTooLarge)
}

// readWithinMemory calls readPage, and again with a quarter of rowLimit for as long as the page may be too large.
// It calls releaseMemory after each refusal, because streams that wait with memory can deadlock.
func readWithinMemory(
	ctx context.Context, rowLimit *int, canWait bool, releaseMemory func(), readPage func() error,
) error {
	var backoff admission.Backoff
	for startedAt := time.Now(); ; {
		err := readPage()
		if model.HasCode(err, model.CodeRateLimited) {
			releaseMemory()
		}
		switch {
		case mayLackMemory(err) && *rowLimit > 1:
			*rowLimit = max(*rowLimit/4, 1)
		case !model.HasCode(err, model.CodeRateLimited) || !canWait || time.Since(startedAt) > streamMemoryTimeout:
			return err
		case backoff.Wait(ctx) != nil:
			return ctx.Err()
		}
	}
}

func computeMeanBytes(rows []Row) int { return int(measureRows(rows)) / len(rows) }

func getSliceRows(ctx context.Context, meanRowBytes int) int {
	if meanRowBytes == 0 {
		return firstSliceRows
	}
	sliceBytes := int(min(targetSliceBytes, admission.GetRequestLimit(ctx)/slicesPerRequestLimit))
	return min(max(sliceBytes/meanRowBytes, 1), MaxLimit)
}
