// Package querytest creates query engines without a cluster.
package querytest

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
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

// LargePattern is a short regular expression whose compiled form does not fit into a NewBusyController.
const LargePattern = ".{0,1000}.{0,1000}.{0,1000}a"

// NewBusyController returns a controller in which the reads of other tenants leave memory only for a small read.
func NewBusyController(t *testing.T) *admission.Controller {
	t.Helper()
	const limitBytes = 2 << 20
	controller := admission.NewController(admission.Options{MemoryBytes: 4 * limitBytes, ProcessorCount: 1})
	for index := range 15 {
		_, other := controller.Start(t.Context(), admission.Read, fmt.Sprint(index))
		t.Cleanup(other.Finish)
		if err := other.Reserve(limitBytes / 8); err != nil {
			t.Fatalf("tenant=%d cannot reserve: %v", index, err)
		}
	}
	return controller
}
