package investigate

import (
	"cmp"
	"context"
	"slices"
	"unsafe"

	"github.com/fxamacker/cbor/v2"

	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/wire"
)

// maxEstimatedTenantSize exceeds every size at which an investigation changes its method.
const maxEstimatedTenantSize = 2*max(smallScopeSize, maxProbedServices) + 1

// tenantSizeKey identifies the earliest epoch under which an estimate is known to be maxEstimatedTenantSize.
type tenantSizeKey struct {
	tenant string
	grid   summary.Grid
}

// isSmallTenant estimates whether the tenant has at most about smallScopeSize services.
func (a *scopeReader) isSmallTenant() bool {
	if a.isFleetWide || len(a.scope.Services) > 2*smallScopeSize {
		return len(a.scope.Services) <= smallScopeSize
	}
	return a.tenantSize <= 2*smallScopeSize
}

// describeTenant sets a.record and a.tenantSize. The standing analysis takes only the latter from an earlier record.
func (a *scopeReader) describeTenant(ctx context.Context) (err error) {
	if a.record = nil; !a.followUp.isStanding() {
		a.record, err = a.loadRecord(ctx)
	} else if previous := a.followUp.previous; previous != nil && len(previous.Fleet.Services) >= maxEstimatedTenantSize {
		a.tenantSize = maxEstimatedTenantSize
		return nil
	}
	if err != nil {
		return err
	} else if a.record == nil || a.windows.current.End <= a.record.ObservedFromNanos {
		a.record = nil
		return a.estimateTenantSize(ctx)
	}
	a.tenantSize = len(a.record.Fleet.Services)
	return nil
}

// estimateTenantSize sets a.tenantSize from a few partitions, in the last minute of the current window.
func (a *scopeReader) estimateTenantSize(ctx context.Context) error {
	grid := summary.NewGrid(model.TimeRange{Start: a.windows.current.End - 1, End: a.windows.current.End}, minute)
	sizeKey := tenantSizeKey{a.snapshot.Tenant, grid}
	if epoch, exists := a.largeTenants.Get(sizeKey); exists && epoch <= a.snapshot.Epoch.Number &&
		epoch >= a.snapshot.Epoch.RecoveryEpoch && a.Rollups.IsRetained(a.snapshot.Tenant, grid.StartNanos) {
		a.tenantSize = maxEstimatedTenantSize // Later epochs only add rows.
		return nil
	}
	key := readKey{request: a.hashWithEpoch(tenantSizeRead.method, grid)}
	encodedSize, err := a.getEncodedResult(ctx, key, func(ctx context.Context) (any, error) {
		return tenantSizeRead.runOnOwner(ctx, a.reader, a.snapshot.Tenant, grid)
	})
	if err == nil {
		err = wire.Unmarshal(encodedSize, &a.tenantSize)
	}
	if err == nil && a.tenantSize == maxEstimatedTenantSize {
		a.largeTenants.Put(sizeKey, a.snapshot.Epoch.Number, int64(len(sizeKey.tenant)))
	}
	return err
}

var tenantSizeRead = ownedRead[summary.Grid, int]{"investigate.tenant_size.1", reader.estimateServiceCount}

func (r reader) estimateServiceCount(ctx context.Context, grid summary.Grid) (cbor.RawMessage, error) {
	const samplingFactor = 32
	estimate := func(ctx context.Context) (any, error) {
		services, err := callerStep.runOnOwners(ctx, r, servicesTask{
			Partitions: rollup.ListPartitions()[:rollup.PartitionCount/samplingFactor],
			Layout:     cellLayout{Grids: summary.Grids{grid}},
		})
		return min(samplingFactor*len(services), maxEstimatedTenantSize), err
	}
	return r.getEncodedResult(ctx, readKey{request: r.hashWithEpoch(grid)}, estimate)
}

var callerStep = findingsStep{remoteStep[[]byte]{"investigate.callers.2", examination{"callers", reader.readCallers}.loadFindings}}

// readCallers returns only the Service, Peers and span rate of each service of task.
func (r reader) readCallers(ctx context.Context, task servicesTask) ([]findingsEntry, error) {
	timeline := task.Layout.buildTimeline()
	return mapRollups(ctx, r, task, summary.Activity|summary.Peers, func(rollups *summary.Summary) findingsEntry {
		findings := &detect.Findings{Service: rollups.Service, Peers: rollups.Peers}
		for _, cell := range rollups.Activity {
			findings.Rates[model.Traces] += float64(cell.SpanCount) / timeline.GetDuration(timeline.GetCurrent()).Seconds()
		}
		return findingsEntry{service: rollups.Service, findings: findings.Encode()}
	})
}

// listCallers returns the result of the callerStep for each service of the tenant that has a selected peer in grid. The
// findings are shared, so the caller must not change them.
func (r reader) listCallers(ctx context.Context, grid summary.Grid, isSelected func(summary.Peer) bool) ([]*detect.Findings, error) {
	services, err := r.callGraphs.GetOrCompute(ctx, r.hashWithEpoch(grid), func(ctx context.Context) (_ []*detect.Findings, sizeBytes int64, _ error) {
		const peerBytes = 64
		services, err := callerStep.runOnOwners(ctx, r, servicesTask{Layout: cellLayout{Grids: summary.Grids{grid}}})
		for _, service := range services {
			sizeBytes += int64(int(unsafe.Sizeof(*service)) + peerBytes*(len(service.Peers)+2))
		}
		return services, sizeBytes, err
	})
	return selectCallers(services, isSelected), err
}

func selectCallers(services []*detect.Findings, isSelected func(summary.Peer) bool) (callers []*detect.Findings) {
	for _, service := range services {
		if slices.ContainsFunc(service.Peers, isSelected) {
			callers = append(callers, service)
		}
	}
	return callers
}

// listTenantCallers returns the services that have a selected peer: those in scope, and then the others of the tenant,
// each by descending span rate.
func (a *scopeReader) listTenantCallers(ctx context.Context, isSelected func(summary.Peer) bool) (callers []*detect.Findings, err error) {
	for service := range a.scope.IterateFindings() {
		if slices.ContainsFunc(service.Peers, isSelected) {
			callers = append(callers, service)
		}
	}
	scopeSize := len(callers)
	if !a.isFleetWide {
		end := a.windows.current.End
		var others []*detect.Findings
		if a.record != nil {
			others = selectCallers(a.record.Fleet.Services, isSelected)
		} else {
			grid := summary.NewGrid(model.TimeRange{Start: end - defaultCurrentNanos, End: end}, defaultCurrentNanos)
			others, err = a.listCallers(ctx, grid, isSelected)
		}
		callers = append(callers, slices.DeleteFunc(others, func(other *detect.Findings) bool {
			return a.scope.Services[other.Service] != nil
		})...)
	}
	for _, group := range [...][]*detect.Findings{callers[:scopeSize], callers[scopeSize:]} {
		slices.SortFunc(group, func(left, right *detect.Findings) int {
			return cmp.Or(cmp.Compare(right.Rates[model.Traces], left.Rates[model.Traces]),
				cmp.Compare(left.Service, right.Service))
		})
	}
	return callers, err
}
