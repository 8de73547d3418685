package catalog

import (
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/model"
)

// TenantFilter is a Bloom filter of tenants. Zero stands for an unknown set. Its hash affects the replicated state.
type TenantFilter uint64

// NewTenantFilter returns the filter of one tenant. The bitwise or of filters is their union.
func NewTenantFilter(tenant string) TenantFilter {
	hash := xxh3.HashString(tenant)
	return 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63)
}

// canHaveUnflushedRows is false only if no unflushed entry of shard, up to its cut, has a row that selector selects.
func (e *Epoch) canHaveUnflushedRows(shard model.ShardID, selector *Selector) bool {
	if e.OldestUnflushed[shard] >= selector.Times.End {
		return false
	}
	return e.UnflushedTenants == nil || e.UnflushedTenants[shard] == 0 ||
		NewTenantFilter(selector.Tenant)&^e.UnflushedTenants[shard] == 0
}

// TenantHashes is a set of tenants with two bytes for each, in ascending order. Empty stands for an unknown set.
type TenantHashes []uint16

// HashTenants returns nil if a TenantFilter is as exact, or the set would be too large for each report.
func HashTenants[Value any](tenants map[string]Value) (hashes TenantHashes) {
	const minTenantCount, maxTenantCount = 5, 512
	if len(tenants) < minTenantCount || len(tenants) > maxTenantCount {
		return nil
	}
	for tenant := range tenants {
		hashes = append(hashes, hashTenant(tenant))
	}
	slices.Sort(hashes)
	return hashes
}

// hashTenant uses other bits than NewTenantFilter.
func hashTenant(tenant string) uint16 { return uint16(xxh3.HashString(tenant) >> 48) }

// lacksUnflushedRows is true only if no unflushed entry of s, up to cut, has a row of tenant.
func (s *Shard) lacksUnflushedRows(tenant string, cut uint64) bool {
	_, exists := slices.BinarySearch(s.TenantHashes, hashTenant(tenant))
	return len(s.TenantHashes) > 0 && cut <= s.TenantHashesIndex && !exists
}

func (c *contents) applyTenantHashes(report *ShardReport) {
	if shard := *c.shards[report.Shard]; len(shard.TenantHashes)+len(report.TenantHashes) > 0 {
		shard.TenantHashes, shard.TenantHashesIndex = report.TenantHashes, report.AppliedIndex
		c.shards[report.Shard] = new(shard)
	}
}
