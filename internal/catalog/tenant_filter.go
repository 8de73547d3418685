package catalog

import (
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
