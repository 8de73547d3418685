package ruler

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
)

func TestRulesTakeTurnsWithTheInvestigationsOfAnotherTenant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stepCount, stepDuration = 1000, time.Millisecond
		controller := admission.NewController(admission.Options{ProcessorCount: 1})
		runSteps := func(class admission.Class, tenant string) time.Duration {
			ctx, request := controller.Start(t.Context(), class, tenant)
			defer request.Finish()
			startTime := time.Now()
			_ = admission.RunEach(ctx, stepCount, func(context.Context, int) error {
				time.Sleep(stepDuration)
				return nil
			})
			return time.Since(startTime)
		}
		var investigations sync.WaitGroup
		for range 30 {
			investigations.Go(func() { runSteps(admission.Investigation, "other") })
		}
		if elapsed := runSteps(evaluationClass, "tenant"); elapsed > 3*stepCount*stepDuration {
			t.Errorf("elapsed=%s for processor_time=%s, expected about twice that", elapsed, stepCount*stepDuration)
		}
		investigations.Wait()
	})
}
