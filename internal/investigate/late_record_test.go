package investigate

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/ingest"
	"github.com/epochstore/epochstore/internal/investigate/analysis"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
)

// newFleetOfManyServices has a fault of rates-api from the onset.
func newFleetOfManyServices(t *testing.T, window time.Duration) *analyzedFleet {
	fleet := findScenario("failing dependency").fleet
	fleet.instrumentation, fleet.window = peerNames, window
	fleet.generateRows()
	for timeNanos := testStart; timeNanos < fleet.getEnd(); timeNanos += 20 * second {
		for index := range 2 * maxProbedServices {
			fleet.rows[model.Logs] = append(fleet.rows[model.Logs],
				blocktest.Row{"time": timeNanos, "service": fmt.Sprint("quiet-", index), "body": "polled"})
		}
	}
	return newAnalyzedFleet(t, &fleet)
}

func TestALateRecordOfALargeFleetCausesNoSearch(t *testing.T) {
	t.Parallel()
	f := newFleetOfManyServices(t, 7*time.Minute)
	recent, baseline := f.getWindow(4*time.Minute, 7*time.Minute), f.getWindow(-5*time.Minute, -2*time.Minute)
	requests := []Request{{}, {Current: recent}, {Current: recent, Baseline: baseline}}
	isDelayGap := func(gap string) bool { return strings.HasPrefix(gap, "The standing analysis is delayed.") }
	for _, tick := range []time.Duration{-time.Minute, 2 * time.Minute} {
		f.runTick(tick)
		r := reader{f.engine, f.getSnapshot()}
		r.snapshot.Analysis = &catalog.Analysis{SealedAt: f.getOnset() + int64(tick)}
		if tick > 0 {
			requests = append(requests, Request{Service: "tax"}, Request{Service: "tax", Current: recent, Baseline: baseline})
		}
		for _, request := range requests {
			result, reason, err := r.projectRequest(t.Context(), request)
			if result == nil {
				t.Fatalf("tick=%s request=%+v is no projection: reason=%s err=%v", tick, request, reason, err)
			}
			if !slices.ContainsFunc(result.Gaps, isDelayGap) || result.Verdict == report.VerdictNoAnomaly {
				t.Errorf("tick=%s request=%+v: verdict=%s gaps=%q", tick, request, result.Verdict, result.Gaps)
			}
			if tick < 0 {
				continue
			} else if checkCauses(t, result, "rates-api dependency map[]"); !request.Baseline.IsZero() {
				f.checkEvidence(result)
			}
		}
	}
}

// publishedSnapshots has a record in each snapshot from the time at which isPublished is set.
type publishedSnapshots struct {
	Snapshots
	snapshot    catalog.Snapshot
	isPublished atomic.Bool
	pinCount    atomic.Int64
}

func (p *publishedSnapshots) ResolveSnapshot(context.Context, string, string) (catalog.Snapshot, error) {
	snapshot := p.snapshot
	if p.isPublished.Load() {
		snapshot.Analysis = &catalog.Analysis{SealedAt: snapshot.Epoch.SealedAt}
	}
	return snapshot, nil
}

func (p *publishedSnapshots) RunPinned(
	ctx context.Context, tenant string, read func(context.Context, catalog.Snapshot) error,
) (string, error) {
	p.pinCount.Add(1)
	snapshot, _ := p.ResolveSnapshot(ctx, tenant, "")
	return "pin", read(ctx, snapshot)
}

func (p *publishedSnapshots) Release(context.Context, string, string) error {
	p.pinCount.Add(-1)
	return nil
}

func (p *publishedSnapshots) WaitForCommits(context.Context, []model.LogPosition) error { return nil }

func TestSearchesThatWaitForALateTickBecomeItsProjections(t *testing.T) {
	f := newFleetOfManyServices(t, 3*time.Minute)
	f.runTick(f.window)
	synctest.Test(t, func(t *testing.T) {
		const requestCount, tickDuration = 20, 20 * time.Second
		snapshots, engine := &publishedSnapshots{snapshot: f.getSnapshot()}, f.newEngine(1<<20)
		engine.LoadRecord = func(_ context.Context, snapshot catalog.Snapshot) (*analysis.Record, bool, error) {
			return selectValue(snapshot.Analysis != nil, f.record, nil), snapshot.Analysis != nil, nil
		}
		service := NewService(ServiceOptions{
			Engine: engine, Snapshots: snapshots,
			GetLoad:           func() admission.ClusterLoad { return starvedLoad },
			IsAnalysisOverdue: func(string) bool { return !snapshots.isPublished.Load() },
			Write:             func(context.Context, ingest.Request) (ingest.Result, error) { return ingest.Result{}, nil },
		})
		var requests sync.WaitGroup
		for range requestCount {
			requests.Go(func() {
				result, err := service.Investigate(t.Context(), testTenant, Request{})
				if err != nil || !strings.Contains(string(result), `"searched_through"`) {
					t.Errorf("result=%.300s err=%v, expected a projection", result, err)
				}
			})
		}
		time.Sleep(tickDuration)
		snapshots.isPublished.Store(true)
		requests.Wait()
		if synctest.Wait(); snapshots.pinCount.Load() != requestCount {
			t.Errorf("pin_count=%d, expected one for each result", snapshots.pinCount.Load())
		}
	})
}
