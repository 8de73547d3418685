package investigate

import (
	"context"
	"reflect"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/coverage"
	"github.com/epochstore/epochstore/internal/model"
)

// The reads ahead finish before the search starts, which then must make none of them again.
func TestRecordPredictsAllLaterReadsOfAHealthyScope(t *testing.T) {
	t.Parallel()
	fleet := testFleet{seed: 1, instrumentation: peerNames, window: 6 * time.Minute}
	fleet.generateRows()
	f := newAnalyzedFleet(t, &fleet)
	f.runTick(fleet.window)
	var coverageCount atomic.Int64
	getCoverage := f.engine.GetCoverage
	f.engine.GetCoverage = func(ctx context.Context, snapshot catalog.Snapshot, services []string, window model.TimeRange) ([]coverage.Coverage, error) {
		coverageCount.Add(1)
		return getCoverage(ctx, snapshot, services, window)
	}
	countReads := func() [3]float64 {
		return [...]float64{
			float64(coverageCount.Load()), testutil.ToFloat64(f.engine.examinedServices.WithLabelValues("details")),
			testutil.ToFloat64(f.engine.examinedServices.WithLabelValues("bounds")),
		}
	}
	root, r := f.record.ListRoots(1)[0], reader{f.engine, f.getSnapshot()}
	for name, callees := range f.record.Callees {
		if len(callees) > len(f.record.Callees[root]) || len(callees) == len(f.record.Callees[root]) && name < root {
			root = name
		}
	}
	for _, request := range []Request{
		{Service: root}, {Service: root, Current: f.getWindow(time.Minute, 3*time.Minute), Baseline: f.getWindow(-3*time.Minute, 0)},
	} {
		ctx, stop := withReadAhead(t.Context())
		if err := newScreenStage(r, request).screenScope(ctx); err != nil {
			t.Fatal(err)
		}
		ahead := ctx.Value(readAheadKey{}).(readAheadUse)
		ahead.tasks.Wait()
		// The screen, coverage, details, bounds and changes, and the newest cells after a default window.
		if hasNewest := len(ahead.reads) == 6; hasNewest != request.Current.IsZero() {
			t.Errorf("request=%+v: read_count=%d", request, len(ahead.reads))
		}
		f.engine.ClearCaches()
		expectedCounts := countReads()
		found, err := r.searchCauses(ctx, request, followUp{})
		if err == nil {
			found.analysis.Bounds, _, err = found.stage.checkVerdict(ctx)
		}
		if stop(); err != nil || len(found.analysis.Bounds) < 2 || countReads() != expectedCounts {
			t.Fatalf("request=%+v: read_counts=%v error=%v, expected %v and bounds", request, countReads(), err, expectedCounts)
		}
		for key, read := range ahead.reads {
			if read != nil {
				t.Errorf("request=%+v: no stage has taken the read with key=%v and value=%T", request, key, read.value)
			}
		}
		actual, record := f.investigate(request), f.record
		f.record = nil
		if expected := f.investigate(request); !reflect.DeepEqual(actual, expected) {
			t.Errorf("result=%+v, expected that without a record, %+v", actual, expected)
		}
		f.record = record
	}
}

func TestNewestTimeOfATenantComesFromTheRollupsOrElseTheRows(t *testing.T) {
	t.Parallel()
	fleet := testFleet{seed: 1, instrumentation: peerNames, window: time.Minute}
	fleet.generateRows()
	f := newAnalyzedFleet(t, &fleet)
	f.runTick(fleet.window)
	r, lastCellStart := &scopeReader{reader: reader{f.engine, f.getSnapshot()}, record: f.record}, model.FloorTime(f.getEnd(), 10*second)-10*second
	if actual, err := r.findNewestTime(t.Context(), lastCellStart+10*second); actual != lastCellStart || err != nil {
		t.Errorf("time=%d error=%v, expected the start of the last cell, %d", actual, err, lastCellStart)
	}
	if actual, err := r.findNewestTime(t.Context(), lastCellStart+hour); actual <= lastCellStart || actual > f.getEnd()+minute || err != nil {
		t.Errorf("time=%d error=%v after a silence, expected that of the last record, near %d", actual, err, f.getEnd())
	}
}
