package investigate

import (
	"context"
	"encoding/json"
	"maps"
	"slices"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/investigate/analysis"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

const (
	// maxPrefetchedRoots limits the services whose projections are prepared.
	maxPrefetchedRoots = 256
	// The slices that have ended within prefetchedAgeNanos can still get records. For a new episode, older ones are read too.
	prefetchedAgeNanos, firstPrefetchedAgeNanos = 90 * second, defaultCurrentNanos
	prefetchConcurrency                         = 8
)

// Prefetch makes the owners of the rollups cache what the likely projections of record read of recent times. previous is the
// record before, or nil. No result depends on it.
func (e *Engine) Prefetch(ctx context.Context, snapshot catalog.Snapshot, record, previous *analysis.Record) error {
	r := reader{e, snapshot}
	return admission.CallAll(ctx, func(ctx context.Context) error { return r.prefetchTotals(ctx, record) },
		func(ctx context.Context) error { return r.prefetchEvidence(ctx, record, previous) })
}

// prefetchTotals computes the current cells of layOutTotals.
func (r reader) prefetchTotals(ctx context.Context, record *analysis.Record) error {
	if len(record.Fleet.Services) <= smallScopeSize {
		return nil
	}
	_, err := vectorStep.runOnOwners(ctx, r, servicesTask{
		Layout: cellLayout{Grids: summary.Grids{selectCurrentTotals(record.Current, record.Current.End)}},
	})
	return err
}

// prefetchEvidence runs the evidence queries of default windows and of recent slices, so that requests scan no recent rows.
func (r reader) prefetchEvidence(ctx context.Context, record, previous *analysis.Record) error {
	ageNanos := prefetchedAgeNanos
	if record.HasNewEpisode(previous) {
		ageNanos = firstPrefetchedAgeNanos
	}
	roots, isRead := record.ListRoots(maxPrefetchedRoots), map[string]bool{}
	for _, window := range append([]report.Window{{}}, listRecentSlices(record.Current.End, ageNanos)...) {
		requestsByService := map[string][]query.Request{}
		err := admission.Run(ctx, func(context.Context) error {
			for _, q := range r.listProjectedQueries(record, roots, window) {
				if key, err := json.Marshal(q.Request); err == nil && !isRead[string(key)] {
					isRead[string(key)] = true
					requestsByService[q.GetService()] = append(requestsByService[q.GetService()], q.Request)
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
		services := slices.Collect(maps.Keys(requestsByService))
		err = admission.ForEach(ctx, len(services), prefetchConcurrency, func(ctx context.Context, index int) error {
			_, err := r.queryOwner(ctx, services[index], requestsByService[services[index]]...)
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// listProjectedQueries returns the evidence queries of a request about each of roots with the window current.
func (r reader) listProjectedQueries(record *analysis.Record, roots []string, current report.Window) (queries []*report.Query) {
	for _, root := range roots {
		if p, _, _ := r.newProjection(record, Request{Service: root, Current: current}); p != nil {
			for _, plan := range p.planEpisodes() {
				queries = append(queries, plan.Queries...)
			}
		}
	}
	return queries
}

// listRecentSlices returns the slices of up to 4 minutes that have ended within ageNanos before tickNanos, the latest first.
func listRecentSlices(tickNanos, ageNanos int64) (windows []report.Window) {
	for end := model.FloorTime(tickNanos, report.MinSliceNanos); end >= tickNanos-ageNanos; end -= report.MinSliceNanos {
		for length := report.MinSliceNanos; length <= 4*minute && end%length == 0; length *= 2 {
			windows = append(windows, report.NewWindow(model.TimeRange{Start: end - length, End: end}))
		}
	}
	return windows
}
