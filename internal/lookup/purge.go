package lookup

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

// A posting is the hash of a short key, such as 12 digits, which a search through all keys would reveal. An erasure
// therefore discards the runs that can have its keys, and later updates index the masked parts.

// identifyErasure changes if a restore has made erasure rewrite further parts.
func identifyErasure(erasure *catalog.Erasure) uint64 {
	return erasure.ID + uint64(erasure.LastChangeEpoch)
}

// listSettledErasures returns, by tenant, the erasures that change no more rows.
func listSettledErasures(state *catalog.State) map[string][]*catalog.Erasure {
	byTenant, erasures := map[string][]*catalog.Erasure{}, state.ListErasures()
	for index := range erasures {
		if erasure := &erasures[index]; erasure.Phase != catalog.ErasingRows {
			byTenant[erasure.Selector.Tenant] = append(byTenant[erasure.Selector.Tenant], erasure)
		}
	}
	return byTenant
}

// discardErasedRuns removes the runs with keys of the rows that an erasure after the previous root has changed, or
// would have changed if they had not expired. It returns the entries that are still covered.
func (u *update) discardErasedRuns(covered []*catalog.Part) []*catalog.Part {
	getRange := func(times model.TimeRange) model.TimeRange {
		return model.TimeRange{Start: times.Start / int64(time.Minute), End: times.End/int64(time.Minute) + 2}
	}
	for _, erasure := range u.erasures {
		u.next.Erasures = append(u.next.Erasures, identifyErasure(erasure))
		if slices.Contains(u.previous.Erasures, identifyErasure(erasure)) {
			continue
		}
		expiredEnd := u.options.Catalog.State().GetExpiredTimes(u.tenant).GetLatest()
		hasExpiredRows := erasure.Selector.Times.Start < expiredEnd
		expiredMinutes := getRange(model.TimeRange{Start: max(erasure.Selector.Times.Start, math.MinInt64/2), End: expiredEnd})
		for _, r := range slices.Clone(u.next.Runs) {
			if erasure.FirstChangeEpoch != 0 && r.Minutes.Overlaps(getRange(erasure.ChangedTimes)) ||
				hasExpiredRows && r.Minutes.Overlaps(expiredMinutes) {
				covered = u.discardRun(r, covered)
			}
		}
	}
	return covered
}

// CheckErasure returns nil once the index of its tenant has no run from before erasure, which must have changed its last row.
func (x *Index) CheckErasure(ctx context.Context, erasure *catalog.Erasure) error {
	reference := x.options.Catalog.State().GetLookupRoot(erasure.Selector.Tenant)
	if x.options.Bucket == nil || reference.Name == "" {
		return nil
	}
	current, err := x.loadRoot(ctx, reference)
	if err == nil && !slices.Contains(current.Erasures, identifyErasure(erasure)) {
		return errors.New("the next update of the lookup index")
	}
	return err
}

// DeleteUnreferencedObjects does not wait for minGarbageAge. It can therefore delete the runs of an update in progress,
// which the next check then rebuilds.
func (x *Index) DeleteUnreferencedObjects(ctx context.Context) error {
	if x.options.Bucket == nil {
		return nil
	}
	return (&maintainer{Index: x}).sweepObjects(ctx, 0)
}
