// Package querytest creates query engines without a cluster.
package querytest

import (
	"time"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/query/scan/scantest"
)

// NewEngine returns an engine over blocks. A snapshot reads their rows from the time Epoch.OldestUnflushed[0] on.
func NewEngine(blocks []*block.Block) *query.Engine { return NewStoreEngine(scantest.NewStore(blocks)) }

// NewStoreEngine returns an engine over store, which retries no task.
func NewStoreEngine(store *scantest.Store) *query.Engine {
	return query.NewEngine(query.Options{
		Transport: store, Catalog: store, Logs: store, Parts: store, RetryTimeout: time.Nanosecond,
	})
}
