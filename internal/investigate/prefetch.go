package investigate

import (
	"cmp"
	"context"
	"encoding/json"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/investigate/analysis"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

const (
	// maxPrefetchedRoots limits the services whose projections are prepared.
	maxPrefetchedRoots = 256
	// The slices that have ended within prefetchedAgeNanos can still get records. For a new episode, older ones are
	// read too.
	prefetchedAgeNanos, firstPrefetchedAgeNanos = 90 * second, defaultCurrentNanos
	// prefetchHedgeDelay is long, because the rows are needed on the owner.
	prefetchHedgeDelay = 5 * time.Second
)

// Prefetch makes the owners of the rollups cache what the likely projections of record read of recent times. previous
// is the record before, or nil. No result depends on it.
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
	cells := selectCurrentTotals(record.Current, record.Current.End)
	task := servicesTask{Partitions: rollup.ListPartitions(), Layout: cellLayout{Grids: summary.Grids{cells}}}
	_, err := vectorStep.dispatchTask(ctx, r, task, prefetchHedgeDelay)
	return err
}

// prefetchOnReplicas runs the queries of task on their owners, and then copies the rows to the standbys.
func (r reader) prefetchOnReplicas(ctx context.Context, task servicesTask) error {
	if _, err := evidencePrefetchStep.dispatchTask(ctx, r, task, prefetchHedgeDelay); err != nil || r.Transport == nil {
		return err
	}
	task.Tenant, task.Snapshot = r.snapshot.Tenant, r.snapshot.ID
	parts := r.divideTask(task)
	return admission.ForEach(ctx, len(parts), len(parts), func(ctx context.Context, index int) error {
		_, _ = evidenceCopyStep.runOnStandbys(ctx, r, parts[index]) // Only a hedge needs its result.
		return nil
	})
}

// prefetchEvidence runs the evidence queries of default windows and of recent slices, so that requests scan no recent
// rows.
func (r reader) prefetchEvidence(ctx context.Context, record, previous *analysis.Record) error {
	ageNanos := prefetchedAgeNanos
	if record.HasNewEpisode(previous) {
		ageNanos = firstPrefetchedAgeNanos
	}
	var batch evidenceBatch
	roots := record.ListRoots(maxPrefetchedRoots)
	for _, window := range append([]report.Window{{}}, listRecentSlices(record.Current.End, ageNanos)...) {
		err := admission.Run(ctx, func(ctx context.Context) (err error) {
			for index := 0; index < len(roots) && err == nil; index++ {
				request := Request{Service: roots[index], Current: window}
				err = cmp.Or(r.addProjectedQueries(&batch, record, request), admission.Yield(ctx))
			}
			return err
		})
		if err == nil && len(batch.task.Services) > 0 {
			err = r.prefetchOnReplicas(ctx, batch.task)
		}
		if err != nil {
			return err
		}
		batch.task = servicesTask{Queries: map[string][]json.RawMessage{}}
	}
	return nil
}

// addProjectedQueries adds the evidence queries of request that other requests share.
func (r reader) addProjectedQueries(batch *evidenceBatch, record *analysis.Record, request Request) (err error) {
	p, _, err := r.newProjection(record, request)
	if p == nil {
		return err
	}
	for _, plan := range p.planEpisodes() {
		for _, q := range plan.Queries {
			if !q.IsOfWholeWindow || request.Current.IsZero() {
				err = cmp.Or(err, batch.addQuery(q))
			}
		}
	}
	return err
}

// listRecentSlices returns the shared slices that have ended within ageNanos before tickNanos, the latest
// first.
func listRecentSlices(tickNanos, ageNanos int64) (windows []report.Window) {
	latestEnd := model.FloorTime(tickNanos, report.MinSliceNanos)
	for end := latestEnd; end >= tickNanos-ageNanos; end -= report.MinSliceNanos {
		for length := report.MinSliceNanos; length <= report.MaxSharedSliceNanos && end%length == 0; length *= 2 {
			windows = append(windows, report.NewWindow(model.TimeRange{Start: end - length, End: end}))
		}
	}
	return windows
}
