package analyzer

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/investigate/analysis"
	"github.com/epochstore/epochstore/internal/model"
)

const (
	// slowSearchDuration is that from which ticks continue a search whose causes have not settled.
	slowSearchDuration = 7 * time.Second
	// reviewLifetime is how long a finished review waits for a tick. It can quote values that are erased meanwhile.
	reviewLifetime = tickTimeout
)

// review is a finished search that no tick has waited for.
type review struct {
	epoch  model.EpochNumber
	record *analysis.Record
}

// startReview repeats the search that record continues, unless that is already running. The next tick gets the result.
func (a *Analyzer) startReview(
	ctx context.Context, tasks *sync.WaitGroup, snapshot catalog.Snapshot, record *analysis.Record,
) {
	if value, exists := a.reviews.Load(snapshot.Tenant); exists &&
		value.(*review).record.SearchedNanos > record.SearchedNanos {
		return // It has finished during the tick.
	}
	startExclusive(tasks, &a.reviewing, snapshot.Tenant, func() {
		a.runTask(ctx, snapshot.Tenant, func(taskContext context.Context) error {
			timer := prometheus.NewTimer(a.reviewDurations)
			content, err := a.Engine.SearchFleet(taskContext, snapshot, record)
			if duration := timer.ObserveDuration(); content != nil {
				content.IsSearchSlow = duration >= slowSearchDuration
				finished := &review{snapshot.Epoch.Number, analysis.NewRecord(content)}
				a.reviews.Store(snapshot.Tenant, finished)
				tasks.Go(func() {
					_ = admission.Sleep(ctx, reviewLifetime) // The end of ctx ends the lifetime too.
					a.reviews.CompareAndDelete(snapshot.Tenant, finished)
				})
			}
			return err
		})
	})
}

// selectPrevious returns the record of the finished review of tenant if that is a later search than published, which
// can be nil, and no erasure or restore has followed its epoch. Otherwise it deletes the review, and returns published.
func (a *Analyzer) selectPrevious(tenant string, published *analysis.Record) *analysis.Record {
	value, exists := a.reviews.Load(tenant)
	if !exists {
		return published
	}
	finished := value.(*review)
	if published == nil || finished.record.SearchedNanos <= published.SearchedNanos ||
		!a.Store.IsPublishable(finished.epoch) {
		a.reviews.CompareAndDelete(tenant, finished)
		return published
	}
	return finished.record
}
