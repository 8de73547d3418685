package loadgen

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/model"
)

const maxConcurrentProbes = 64

// freshnessProbe is a batch that has just been acknowledged.
type freshnessProbe struct {
	batch          client.Batch
	commitToken    string
	acknowledgedAt time.Time
}

// probeFreshness measures, for one batch per FreshnessInterval, the time from its acknowledgement to a new snapshot
// that includes it. Probes overlap, so that a slow period is sampled as often as a fast one.
func (r *Runner) probeFreshness(ctx context.Context) error {
	probes, ctx := errgroup.WithContext(ctx)
	probes.SetLimit(maxConcurrentProbes)
	for admission.Sleep(ctx, r.options.FreshnessInterval) == nil {
		select {
		case probe := <-r.probeRequests:
			probes.Go(func() error {
				if err := r.runProbe(ctx, probe); ctx.Err() == nil {
					return err
				}
				return nil
			})
		case <-ctx.Done():
		}
	}
	return probes.Wait()
}

func (r *Runner) runProbe(ctx context.Context, probe freshnessProbe) error {
	return r.withSnapshot(ctx, []string{probe.commitToken}, func(snapshot client.Snapshot) error {
		r.statistics.freshness.Record(time.Since(probe.acknowledgedAt))
		batch := probe.batch
		if batch.Sequence == 0 { // A gateway's batch has no stream of its own.
			return nil
		}
		streams, err := r.client.ListCoverage(ctx, snapshot.ID,
			client.CoverageFilter{Source: batch.Source, Signal: batch.Signal})
		if err == nil && !slices.ContainsFunc(streams, func(stream client.StreamCoverage) bool {
			return stream.Session == batch.Session && stream.Sequence >= batch.Sequence
		}) {
			return fmt.Errorf("snapshot=%s was created with the commit token of source=%s signal=%s sequence=%d, but "+
				"its coverage is %+v",
				snapshot.ID, batch.Source, batch.Signal, batch.Sequence, streams)
		}
		return err
	})
}

func (r *Runner) withSnapshot(ctx context.Context, commitTokens []string, use func(client.Snapshot) error) error {
	const releaseTimeout = 30 * time.Second
	// A request that is abandoned can still pin, and nothing would release that pin.
	createContext, cancelCreate := withGracePeriod(ctx, releaseTimeout/3)
	defer cancelCreate()
	snapshot, err := r.client.CreateSnapshot(createContext, commitTokens...)
	if err != nil {
		return fmt.Errorf("create a snapshot: %w", err)
	}
	err = use(snapshot)
	releaseContext, cancelRelease := withGracePeriod(ctx, releaseTimeout)
	defer cancelRelease()
	return errors.Join(err, r.client.ReleaseSnapshot(releaseContext, snapshot.ID))
}

// withGracePeriod returns a context that is canceled gracePeriod after parent.
func withGracePeriod(parent context.Context, gracePeriod time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(parent))
	stop := context.AfterFunc(parent, func() { time.AfterFunc(gracePeriod, cancel) })
	return ctx, func() {
		stop()
		cancel()
	}
}

// ListCommitTokens returns tokens that together cover every batch acknowledged so far.
func (r *Runner) ListCommitTokens() []string {
	r.statistics.mutex.Lock()
	defer r.statistics.mutex.Unlock()
	var tokens []string
	for _, shard := range slices.Sorted(maps.Keys(r.statistics.commitIndexes)) {
		tokens = append(tokens,
			model.FormatCommitToken(model.LogPosition{Shard: shard, Index: r.statistics.commitIndexes[shard]}))
	}
	return tokens
}

// VerifyCounts returns an error unless the store has exactly the acknowledged number of records of each signal.
// Run must have returned nil, and no other run may have sent records of the same sources in the same time range.
func (r *Runner) VerifyCounts(ctx context.Context) error {
	report := r.GetReport()
	return r.withSnapshot(ctx, r.ListCommitTokens(), func(snapshot client.Snapshot) error {
		var errs [model.SignalCount]error
		var queries sync.WaitGroup
		for _, signal := range model.Signals {
			queries.Go(func() {
				storedCount, err := r.client.CountRecords(ctx, client.QueryRequest{
					Snapshot: snapshot.ID, Signal: client.Signal(signal.String()),
					Start: time.Unix(0, int64(report.Start)), End: time.Unix(0, int64(report.End)),
					Filter: []client.Filter{{Field: "host", Op: "in", Value: r.fleet.ListSources(r.options.Partition)}},
				})
				if expectedCount := report.Signals[signal].Records; err == nil && storedCount != expectedCount {
					err = fmt.Errorf("signal=%s has stored_count=%d, but acknowledged_count=%d",
						signal, storedCount, expectedCount)
				}
				errs[signal] = err
			})
		}
		queries.Wait()
		return errors.Join(errs[:]...)
	})
}
