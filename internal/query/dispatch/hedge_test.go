package dispatch

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc"
)

// delayedNodes answers the task of each node after its delay.
type delayedNodes struct {
	*coldCluster
	delays []time.Duration // By node ID minus 1.
}

func (d delayedNodes) Call(ctx context.Context, to model.Peer, _ rpc.Lane, _ string, _ []byte) ([]byte, error) {
	d.callCount.Add(1)
	return make([]byte, TrailerBytes), admission.Sleep(ctx, d.delays[to.ID-1])
}

func TestAnInvestigationReadsAnotherFileOnlyInPlaceOfAStraggler(t *testing.T) {
	const fast, busy, busier, stalled = 10 * time.Millisecond, 90 * time.Millisecond, 150 * time.Millisecond, time.Hour
	for name, testCase := range map[string]struct {
		class            admission.Class
		delays           []time.Duration
		expectedDuration time.Duration
	}{
		"a straggler":   {admission.Investigation, []time.Duration{fast, fast, fast, stalled}, 100*time.Millisecond + fast},
		"a busy node":   {admission.Investigation, []time.Duration{busy, busy, busy, busier}, busier},
		"another class": {admission.Read, []time.Duration{fast, fast, fast, stalled}, time.Second + fast},
	} {
		synctest.Test(t, func(t *testing.T) {
			c, dispatcher, _ := newColdCluster(t, time.Minute, make([]model.Code, len(testCase.delays))...)
			dispatcher.options.Transport, dispatcher.options.HedgeDelay = delayedNodes{c, testCase.delays}, time.Second
			var work Task
			for index := range model.NodeID(64) {
				entry := &catalog.Part{ID: model.PartID(100 + index), Locations: []catalog.Location{
					{Node: 1 + index%4}, {Node: 1 + (index+1)%4},
				}}
				work.Units = append(work.Units, Unit{Part: entry.ID, Archived: entry})
			}
			ctx, request := admission.NewController(admission.Options{}).Start(t.Context(), testCase.class, "tenant")
			defer request.Finish()
			startTime := time.Now()
			responses, err := dispatcher.Dispatch(ctx, work, nil)
			isHedged := c.callCount.Load() > 4
			if duration := time.Since(startTime); err != nil || countUnits(responses) != len(work.Units) ||
				duration != testCase.expectedDuration || isHedged != (testCase.delays[3] == stalled) {
				t.Errorf("%s: duration=%s, is_hedged=%t, err=%v, expected %s", name, duration, isHedged, err,
					testCase.expectedDuration)
			}
		})
	}
}
