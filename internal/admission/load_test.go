package admission

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestBacklogNeedsSeveralInvestigationsThatKeepWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller := NewController(Options{})
		queue := &controller.scheduler.classes[Investigation]
		for _, step := range []struct {
			name               string
			investigationCount int
			duration           time.Duration
			expectsBacklog     bool
		}{
			{"the goroutines of one investigation", 1, time.Minute, false},
			{"a short burst", 10, 100 * time.Millisecond, false},
			{"a standing queue", 10, time.Second, true},
			{"its end", 0, 3 * time.Second, false},
		} {
			for queue.waiterCount > 0 {
				queue.pop(queue.peek())
			}
			for range step.investigationCount {
				_, request := controller.Start(t.Context(), Investigation, "tenant")
				for range 20 {
					queue.push(&waiter{request: request, tenant: "tenant"}, false)
				}
			}
			time.Sleep(step.duration)
			if load := controller.GetLoad(); load.HasBacklog() != step.expectsBacklog {
				t.Errorf("%s: load=%+v, expected has_backlog=%t", step.name, load, step.expectsBacklog)
			}
		}
	})
}
