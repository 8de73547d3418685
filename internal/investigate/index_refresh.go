package investigate

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/rollup"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

const (
	// refreshInterval separates two passes. An entry is computed once its cells have not changed between two.
	refreshInterval = time.Second
	// maxRefreshDuration bounds a pass, which runs on one core.
	maxRefreshDuration = refreshInterval / 2
	// maxRefreshedAgeNanos is the age up to which the end of a window is likely: coverage behind gateways takes 2 minutes.
	maxRefreshedAgeNanos = 4 * minute
	// activeEpochCount is the number of epochs, about a minute, after which a partition without new rows is idle.
	activeEpochCount = 120
)

// RunIndexRefresh computes the entries of the symptom index that the next requests will need, until ctx ends. It
// considers only the tenants that send records of more than about smallScopeSize services, and only stored cells. No
// result depends on it.
func (e *Engine) RunIndexRefresh(ctx context.Context) {
	var previousKeys map[findingsKey]bool
	for admission.Sleep(ctx, refreshInterval) == nil {
		pass := refreshPass{time.Now().Add(maxRefreshDuration), previousKeys, map[findingsKey]bool{}}
		partitionsByTenant, ownedCount := e.Rollups.ListActivePartitions(activeEpochCount)
		for tenant, partitions := range partitionsByTenant {
			if len(partitions)*rollup.PartitionCount > smallScopeSize*ownedCount {
				_ = pass.refreshTenant(ctx, e, tenant, partitions) // A request computes a missing entry, and reports the error.
			}
		}
		previousKeys = pass.missingKeys
	}
}

// refreshPass is one pass of RunIndexRefresh.
type refreshPass struct {
	deadline time.Time
	// previousKeys are the missingKeys of the pass before.
	previousKeys, missingKeys map[findingsKey]bool
}

func (p *refreshPass) refreshTenant(ctx context.Context, e *Engine, tenant string, partitions []rollup.Partition) (err error) {
	defer admission.RecoverPanic(&err)
	ctx, request := admission.Start(ctx, admission.Read, tenant) // The class with the lowest priority.
	defer request.Finish()
	snapshot, err := e.ResolveSnapshot(ctx, tenant, "")
	if err != nil {
		return err
	}
	retainedFrom := snapshot.RetainedFrom.GetLatest()
	if retainedFrom > snapshot.Epoch.SealedAt-hour { // Requests compute the few cells that remain.
		return nil
	}
	for _, layout := range listLikelyLayouts(snapshot.Epoch.SealedAt, retainedFrom, e.indexDemand.listComparisons(snapshot)) {
		if err := p.refreshLayout(ctx, reader{e, snapshot}, servicesTask{Partitions: partitions, Layout: layout, isReadOnce: true}); err != nil {
			return err
		}
	}
	return nil
}

// refreshLayout stores entries without claiming their keys, so that no investigation waits for work of a lower priority.
func (p *refreshPass) refreshLayout(ctx context.Context, r reader, task servicesTask) error {
	keys, err := indexExamination.listKeys(ctx, r, task)
	for _, key := range slices.DeleteFunc(keys, r.findings.Contains) {
		p.missingKeys[key], task.Partitions = true, []rollup.Partition{key.partition}
		if !p.previousKeys[key] || time.Now().After(p.deadline) ||
			!r.Rollups.HasStoredCells(r.snapshot, task.buildRequest(detailTables)) {
			continue
		}
		values, err := indexExamination.computeEntries(ctx, r, task, []findingsKey{key})
		if err != nil {
			return err
		}
		r.findings.Put(key, values[0].Value, values[0].SizeBytes)
	}
	return err
}

// listLikelyLayouts returns the timelines of the index for windows that have ended within maxRefreshedAgeNanos before
// sealedAt. The oldest, whose cells are the least likely to change again, are first.
func listLikelyLayouts(sealedAt, retainedFrom int64, comparisons []comparison) (layouts []cellLayout) {
	addLayout := func(layout cellLayout) {
		if !slices.ContainsFunc(layouts, func(other cellLayout) bool { return slices.Equal(other.Grids, layout.Grids) }) {
			layouts = append(layouts, layout)
		}
	}
	newestEnd := getDefaultEnd(sealedAt)
	for end := newestEnd - maxRefreshedAgeNanos; end <= newestEnd; end += summary.BucketNanos {
		roundedEnd := roundPastEnd(end, sealedAt)
		addLayout(layOutRecentCells(roundedEnd, retainedFrom))
		for _, compared := range append(comparisons, comparison{lengthNanos: minComparedNanos}) {
			addLayout(compared.layOutCells(roundedEnd, retainedFrom))
		}
	}
	return layouts
}

// indexDemand has the comparisons of the latest fleet-wide requests about the present, which are likely to be repeated.
type indexDemand struct {
	mutex    sync.Mutex
	requests []demandedComparison // The latest is last.
}

type demandedComparison struct {
	comparison
	tenant   string
	sealedAt int64
}

// record adds the comparison whose timeline has windows.
func (d *indexDemand) record(snapshot catalog.Snapshot, windows windowPair) {
	const maxComparisonCount = 8
	if windows.current.End < snapshot.Epoch.SealedAt-2*maxRefreshedAgeNanos {
		return
	}
	added := demandedComparison{
		comparison{windows.baseline, windows.current.End - windows.current.Start}, snapshot.Tenant, snapshot.Epoch.SealedAt,
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.requests = append(slices.DeleteFunc(d.requests, func(other demandedComparison) bool {
		return other.tenant == added.tenant && other.comparison == added.comparison
	}), added)
	d.requests = d.requests[max(len(d.requests)-maxComparisonCount, 0):]
}

func (d *indexDemand) listComparisons(snapshot catalog.Snapshot) (comparisons []comparison) {
	const lifetimeNanos = 10 * minute
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, request := range d.requests {
		if request.tenant == snapshot.Tenant && request.sealedAt > snapshot.Epoch.SealedAt-lifetimeNanos {
			comparisons = append(comparisons, request.comparison)
		}
	}
	return comparisons
}
