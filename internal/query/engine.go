// Package query executes filters, aggregates, record listings and summary reads under a snapshot.
//
// Invariants:
//   - A result is a function of the request and the snapshot's rows. It does not depend on how the rows are divided
//     into parts, blocks and log ranges, on the node that reads them, or on the contents of a cache.
//   - Each part and log range of a plan contributes exactly once, or the request fails.
package query

import (
	"context"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

// Engine coordinates queries and executes the tasks of other nodes' queries. It is safe for concurrent use.
type Engine struct{}

// Selector restricts a Scan by origin and series on the nodes that hold the data. Each function is optional and
// safe for concurrent use. A row must pass all three.
type Selector struct {
	MatchOrigin func(encodedOrigin []byte) bool
	MatchSeries func(encodedSeries []byte) bool
	MatchPair   func(encodedOrigin, encodedSeries []byte) bool
}

var errNotImplemented = model.Errorf(model.CodeUnavailable, "query engine is not implemented")

// NewMemoryEngine returns an Engine over blocks. Of a snapshot it uses only ID and Tenant.
func NewMemoryEngine(blocks []*block.Block) *Engine { return &Engine{} }

// Execute returns one page of the result of request.
func (e *Engine) Execute(ctx context.Context, snapshot catalog.Snapshot, request Request) (*Result, error) {
	return nil, errNotImplemented
}

// Scan calls visit, from one goroutine at a time and in no particular order, with blocks that together hold each
// selected row once. visit may retain the blocks.
func (e *Engine) Scan(ctx context.Context, snapshot catalog.Snapshot, request ScanRequest, visit func(*block.Block) error) error {
	return errNotImplemented
}

// RegisterSelector makes compile available as ScanRequest.Selector. Every node registers the same names at startup.
func (e *Engine) RegisterSelector(name string, compile func(argument []byte) (Selector, error)) {}

// ListServices returns the sorted names of the services that have a row in a minute that overlaps times.
func (e *Engine) ListServices(ctx context.Context, snapshot catalog.Snapshot, times model.TimeRange) ([]string, error) {
	return nil, errNotImplemented
}

// ListHomeNodes returns the nodes that are up, in the order of preference for caching the summaries of service.
// Any node gives the same answers. A memory engine returns one zero Peer.
func (e *Engine) ListHomeNodes(tenant, service string) []model.Peer { return []model.Peer{{}} }
