package query

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/summary"
)

const (
	followInterval = 2 * time.Second
	followTimeout  = 30 * time.Second
	// listingInterval is how often the follower looks for busy tenants and their new services.
	listingInterval = 20 * time.Second
	// A tenant is followed while its flushes of the last recentNanos have minFollowedRows. Below that, fetching them on
	// demand takes about 100 ms.
	recentNanos     = 2 * summary.MinuteNanos
	minFollowedRows = 10_000_000
	// maxFollowedNanos covers the current window of a typical investigation.
	maxFollowedNanos = 30 * summary.MinuteNanos
)

// follower adds each flush of a busy tenant to the cached summaries of the services whose home is this node, so that the
// first investigations of an incident do not all wait for the unmerged flushes. It only fills a cache.
type follower struct {
	engine     *Engine
	limitBytes int64 // Of the followed summaries of all tenants.
	minRows    int64

	mutex    sync.Mutex
	tenants  map[string]followedTenant
	listedAt time.Time
}

type followedTenant struct {
	services       []string // Sorted. Those of the last two listings, because a merge can leave few flushes to list.
	listedServices []string // Those of the last listing.
	homeServices   []string
	startNanos     int64 // Of the oldest followed minute.
}

func newFollower(engine *Engine, limitBytes int64) *follower {
	return &follower{engine: engine, limitBytes: limitBytes, minRows: minFollowedRows}
}

// FollowFlushes keeps the summaries of the last minutes of busy tenants cached on their home nodes, until ctx ends.
func (e *Engine) FollowFlushes(ctx context.Context) {
	ticker := time.NewTicker(followInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		if err := e.follower.followNewestEpoch(ctx); err != nil && ctx.Err() == nil {
			slog.Debug("summaries were not prefetched", "error", err)
		}
	}
}

// reset forgets the followed minutes, and postpones the next listing.
func (f *follower) reset() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.tenants, f.listedAt = nil, time.Now()
}

// listServices returns the services of tenant whose minutes from startNanos on this node follows.
func (f *follower) listServices(tenant string, startNanos int64) []string {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if followed := f.tenants[tenant]; startNanos >= followed.startNanos {
		return followed.homeServices
	}
	return nil
}

func (f *follower) followNewestEpoch(ctx context.Context) (err error) {
	defer admission.RecoverPanic(&err)
	ctx, cancel := context.WithTimeout(ctx, followTimeout)
	defer cancel()
	epoch := f.engine.options.Catalog.State().GetNewestEpoch()
	if epoch == nil {
		return nil
	}
	f.mutex.Lock()
	previous, previousListedAt := f.tenants, f.listedAt
	f.mutex.Unlock()
	listed, listedAt := previous, previousListedAt
	if time.Since(listedAt) >= listingInterval {
		if listed, err = f.listBusyTenants(ctx, epoch, previous); err != nil {
			return err
		}
		listedAt = time.Now()
	}
	updated := map[string]followedTenant{}
	for tenant, followed := range listed {
		if updated[tenant], err = f.followTenant(ctx, catalog.Snapshot{Tenant: tenant, Epoch: epoch}, followed, f.limitBytes/int64(len(listed))); err != nil {
			return err
		}
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.listedAt.Equal(previousListedAt) { // Unless reset was called meanwhile.
		f.tenants, f.listedAt = updated, listedAt
	}
	return nil
}

// listBusyTenants returns the tenants to follow, with the services in their recent flushes.
func (f *follower) listBusyTenants(ctx context.Context, epoch *catalog.Epoch, previous map[string]followedTenant) (map[string]followedTenant, error) {
	recent := alignToMinutes(model.TimeRange{Start: epoch.SealedAt - recentNanos, End: epoch.SealedAt})
	rowCounts, flushes := map[string]int64{}, map[string][]unit{}
	for _, flush := range f.engine.options.Catalog.State().ListFlushes(epoch) {
		for _, segment := range flush.Segments {
			if units := flushes[segment.Tenant]; segment.Times.Start >= recent.Start {
				rowCounts[segment.Tenant] += segment.RowCount
				if len(units) == 0 || units[len(units)-1].Part != flush.ID {
					flushes[segment.Tenant] = append(units, unit{Part: flush.ID, Times: flush.Times})
				}
			}
		}
	}
	tenants := map[string]followedTenant{}
	for tenant, units := range flushes {
		followed, isFollowed := previous[tenant]
		// Right after a merge there are few flushes, so a tenant that is followed needs fewer rows to stay so.
		const hysteresisFactor = 16
		if rowCounts[tenant] < f.minRows && (!isFollowed || hysteresisFactor*rowCounts[tenant] < f.minRows) {
			continue
		}
		c := f.engine.newCoordinator(ctx, catalog.Snapshot{Tenant: tenant, Epoch: epoch}, nil)
		services, err := c.decideServices(ctx, task{
			Kind: taskListServices, Units: units, Ranges: []model.TimeRange{model.AllTime}, Signals: [model.SignalCount]bool{true, true, true},
		})
		if c.memory.ReleaseAll(); err != nil {
			return nil, err
		}
		if !isFollowed {
			followed.startNanos = recent.Start
		}
		followed.services, followed.listedServices = slices.Compact(slices.Sorted(slices.Values(slices.Concat(services, followed.listedServices)))), services
		tenants[tenant] = followed
	}
	return tenants, nil
}

// followTenant brings the followed minutes up to date, and then stops following the oldest beyond limitBytes.
func (f *follower) followTenant(ctx context.Context, snapshot catalog.Snapshot, followed followedTenant, limitBytes int64) (followedTenant, error) {
	followed.homeServices = nil
	for index, home := range f.engine.FindHomeNodes(snapshot.Tenant, followed.services) {
		if home.ID == f.engine.options.Transport.Self().ID {
			followed.homeServices = append(followed.homeServices, followed.services[index])
		}
	}
	sealedAt := snapshot.Epoch.SealedAt
	times := alignToMinutes(model.TimeRange{Start: max(followed.startNanos, sealedAt-maxFollowedNanos), End: sealedAt})
	if times.IsEmpty() || len(followed.homeServices) == 0 {
		return followed, nil
	}
	c := f.engine.newCoordinator(ctx, snapshot, nil)
	defer c.memory.Close()
	plans, err := c.planMinutes(ctx, times)
	if err != nil {
		return followed, err
	}
	keys := c.listServiceMinutes(followed.homeServices, plans)
	if _, err := c.readStoredSummaries(ctx, keys); err != nil {
		return followed, err
	}
	var sizeBytes int64
	for minuteIndex, plan := range slices.Backward(plans) {
		for index := minuteIndex; index < len(keys); index += len(plans) {
			version, _ := f.engine.findVersion(&keys[index])
			sizeBytes += version.sizeBytes
		}
		if sizeBytes > limitBytes {
			followed.startNanos = plan.getTimes().End
			break
		}
	}
	return followed, nil
}
