package shard

import (
	"slices"

	"github.com/epochstore/epochstore/internal/model"
)

// Every replica keeps the origins and the service names of a table in memory, and encodes them at each flush. They can
// take a quarter as much as the memtables of a node, since a merge needs several times their size. Above that, the
// leader refuses the batches that can add to the largest shares, and spills what those have had idle for minIdleTime.

const (
	tableLimitDivisor = 4
	// serviceOverheadBytes is the memory of a service in a list, apart from its name.
	serviceOverheadBytes = 32
	// minRefusedTransferBytes lets the small transfers of an operator's commands pass.
	minRefusedTransferBytes = 16 << 10
)

// tableUsage is the size of the origins and the service names of a Table. It is immutable.
type tableUsage struct {
	totalBytes    int64
	bytesByTenant map[string]int64
}

func measureTable(table *Table) tableUsage {
	usage := tableUsage{bytesByTenant: map[string]int64{}}
	addList := func(tenant string, origins *RunList, services []ServiceProgress) {
		sizeBytes, _ := origins.measure()
		for _, service := range services {
			sizeBytes += len(service.Name) + serviceOverheadBytes
		}
		usage.bytesByTenant[tenant] += int64(sizeBytes)
		usage.totalBytes += int64(sizeBytes)
	}
	for key, stream := range table.Streams {
		addList(key.Tenant, stream.Origins, stream.Services)
	}
	for key, origins := range table.Transferred {
		addList(key.Tenant, origins, nil)
	}
	return usage
}

// isOverTableLimitLocked reports whether the tables of the node are full, this one has at least half of its share of
// them, and tenant at least its share of this one.
func (r *replica) isOverTableLimitLocked(tenant string) bool {
	backlog, usage := r.manager.GetBacklog(), r.baseUsage
	limitBytes := backlog.LimitBytes / tableLimitDivisor
	return backlog.tableBytes > limitBytes && 2*usage.totalBytes*int64(backlog.replicaCount) > limitBytes &&
		usage.bytesByTenant[tenant]*int64(len(usage.bytesByTenant)) >= usage.totalBytes
}

// listTenantsOverTableLimit returns the tenants for which isOverTableLimitLocked is true.
func (r *replica) listTenantsOverTableLimit() (tenants []string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for tenant := range r.baseUsage.bytesByTenant {
		if r.isOverTableLimitLocked(tenant) {
			tenants = append(tenants, tenant)
		}
	}
	return tenants
}

func (r *replica) newTableLimitErrorLocked(tenant string) error {
	return model.Errorf(model.CodeRateLimited,
		"tenant=%q has size_bytes=%d of instances and service names in shard=%d, whose node has limit_bytes=%d for all; "+
			"idle ones are forgotten after %s; keep request IDs out of service.name and service.instance.id",
		tenant, r.baseUsage.bytesByTenant[tenant], r.shard, r.manager.GetBacklog().LimitBytes/tableLimitDivisor, minIdleTime)
}

// checkTableSizeLocked refuses a batch that can add origins or services to a share that is over the limit.
func (a *attempt) checkTableSizeLocked() error {
	header := a.header
	if header.Times.IsEmpty() || !a.isOverTableLimitLocked(header.Stream.Tenant) {
		return nil
	}
	stream := a.base.Streams[header.Stream]
	isNewService := func(name string) bool { return stream == nil || stream.FindService(name) == nil }
	if len(header.Origins) == 0 && !slices.ContainsFunc(header.Services, isNewService) {
		return nil
	}
	return a.newTableLimitErrorLocked(header.Stream.Tenant)
}

// checkTransfers refuses to add to a share that is over the limit. The origins then stay in their shared streams, and
// count against the limit there.
func (r *replica) checkTransfers(transfers []Transfer) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, transfer := range transfers {
		if len(transfer.Origins) >= minRefusedTransferBytes && r.isOverTableLimitLocked(transfer.Tenant) {
			return r.newTableLimitErrorLocked(transfer.Tenant)
		}
	}
	return nil
}
