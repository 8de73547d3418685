package investigate

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
)

func TestDeadlineEndsAnAnalysisOnlyBesideOthers(t *testing.T) {
	for _, aloneDuration := range []time.Duration{0, 2 * analysisTimeout, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			const analysisDuration = 3 * analysisTimeout
			startTime := time.Now()
			isAlone := func() bool { return time.Since(startTime) < aloneDuration }
			result, err := runWithDeadline(t.Context(), isAlone, func(ctx context.Context) (*report.Result, error) {
				_ = admission.Sleep(ctx, analysisDuration)
				return new(report.Result), nil // A stage that ignored the cancellation would give a partial result.
			})
			expectsResult := aloneDuration > analysisDuration
			if (result != nil) != expectsResult || !expectsResult && !model.AsError(err).IsRetryable() {
				t.Errorf("alone_duration=%s: result=%v error=%v", aloneDuration, result, err)
			}
			if expected := min(max(aloneDuration, analysisTimeout), analysisDuration); time.Since(startTime) != expected {
				t.Errorf("alone_duration=%s: elapsed=%s, expected %s", aloneDuration, time.Since(startTime), expected)
			}
		})
	}
}
