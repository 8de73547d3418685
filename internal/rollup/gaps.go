package rollup

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/segment"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// The catalog has only the first and the last service of a tenant in a part. A gap in every partition is therefore the
// cheapest for a large tenant, but for thousands of small ones those gaps would exceed the memory of a node.
const (
	// maxUnlistedTenantCount is the number of the largest tenants that get a gap in every partition.
	maxUnlistedTenantCount = 32
	// maxFailedListingCount is the number of further tenants that get one because their services could not be listed.
	maxFailedListingCount = 256
)

// tenantExtent is the rows of one tenant that can belong to any service.
type tenantExtent struct {
	tenant     string
	rowCount   int64
	bySignal   [model.SignalCount]model.TimeRange
	gapRanges  []model.TimeRange
	partitions []Partition // Those in which the rows can be.
}

// listGaps returns the cells of each replica in which parts can have rows, and by tenant the end of their points.
func (s *replicaSet) listGaps(
	ctx context.Context, parts []*catalog.Part, replicas []*replica,
) (gaps map[Partition][]*segment.Region, horizons map[Partition]map[string]int64, err error) {
	byService, byTenant := map[serviceKey]*tenantExtent{}, []*tenantExtent{}
	for _, part := range parts {
		for _, rows := range part.Segments {
			key := serviceKey{rows.Tenant, segment.AllServices}
			if rows.FirstService == rows.LastService {
				key.service = rows.FirstService
			}
			if byService[key] == nil {
				byService[key] = &tenantExtent{
					tenant: key.tenant, partitions: []Partition{GetPartition(key.tenant, key.service)},
				}
				if key.service == segment.AllServices {
					byTenant = append(byTenant, byService[key])
				}
			}
			byService[key].addRows(rows)
		}
	}
	if err := s.findPartitions(ctx, byTenant); err != nil {
		return nil, nil, err
	}
	gaps, horizons = map[Partition][]*segment.Region{}, map[Partition]map[string]int64{}
	for _, r := range replicas {
		horizons[r.partition] = map[string]int64{}
	}
	for extent := range maps.Values(byService) {
		times := segment.NewTimeSet(extent.gapRanges...).Simplify()
		gap := newGap(extent.tenant, segment.AllServices, summary.AllTables, times)
		for _, partition := range extent.partitions {
			if horizons[partition] == nil {
				continue
			}
			gaps[partition] = append(gaps[partition], gap)
			horizon, exists := horizons[partition][extent.tenant]
			if points := extent.bySignal[model.Metrics]; !points.IsEmpty() && (!exists || points.End > horizon) {
				horizons[partition][extent.tenant] = points.End
			}
		}
	}
	return gaps, horizons, nil
}

func (e *tenantExtent) addRows(rows model.Segment) {
	e.rowCount, e.bySignal[rows.Signal] = e.rowCount+rows.RowCount, e.bySignal[rows.Signal].Union(rows.Times)
	if rows.Signal == model.Metrics {
		rows.Times = addSuccessorTimes(rows.Times)
	}
	e.gapRanges = append(e.gapRanges, rows.Times)
}

// findPartitions sets the partitions of each of extents, whose order it changes.
func (s *replicaSet) findPartitions(ctx context.Context, extents []*tenantExtent) error {
	const concurrency = 16
	slices.SortFunc(extents, func(left, right *tenantExtent) int {
		return cmp.Or(cmp.Compare(right.rowCount, left.rowCount), cmp.Compare(left.tenant, right.tenant))
	})
	allPartitions := ListPartitions()
	var failedCount atomic.Int64
	return admission.ForEach(ctx, len(extents), concurrency, func(ctx context.Context, index int) error {
		extents[index].partitions = allPartitions
		if index < maxUnlistedTenantCount {
			return nil
		}
		partitions, err := s.listUsedPartitions(ctx, extents[index])
		if err == nil {
			extents[index].partitions = partitions
		} else if failedCount.Add(1) > maxFailedListingCount {
			return err
		}
		return nil
	})
}

// listUsedPartitions returns the partitions of the services of extent under the newest epoch, which has the unexpired
// rows of all earlier ones.
func (s *replicaSet) listUsedPartitions(ctx context.Context, extent *tenantExtent) (partitions []Partition, _ error) {
	snapshot := catalog.Snapshot{Tenant: extent.tenant, Epoch: s.options.Catalog.State().GetNewestEpoch()}
	for signal, times := range extent.bySignal {
		if times.IsEmpty() {
			continue
		}
		services, err := s.options.Queries.ListServices(ctx, snapshot, times, model.Signal(signal))
		if err != nil {
			return nil, err
		}
		for _, service := range services {
			partitions = append(partitions, GetPartition(extent.tenant, service))
		}
	}
	slices.Sort(partitions)
	return slices.Compact(partitions), nil
}
