package investigate

import (
	"context"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
)

// analysisTimeout bounds an analysis, and the wait for its turn. Together they end before the rollups forget the epoch
// of a new snapshot, after which a delayed investigation would need rows and delay the others further.
const analysisTimeout = 30 * time.Second

var errAnalysisTimeout = model.Errorf(model.CodeUnavailable,
	"the investigation exceeded timeout=%s beside others of its tenant; a retry reuses the rebuilt rollups", analysisTimeout)

// runWithDeadline cancels analyze after analysisTimeout, and then returns no result. It extends the deadline while
// isAlone, so that an investigation that always needs longer can succeed.
func runWithDeadline(
	ctx context.Context, isAlone func() bool, analyze func(context.Context) (*report.Result, error),
) (*report.Result, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(analysisTimeout, func() {
		for ctx.Err() == nil && isAlone() {
			_ = admission.Sleep(ctx, time.Second) // The loop checks ctx.
		}
		cancel(errAnalysisTimeout)
	})
	defer timer.Stop()
	result, err := analyze(ctx)
	if cause := context.Cause(ctx); cause != nil {
		return nil, cause
	}
	return result, err
}
