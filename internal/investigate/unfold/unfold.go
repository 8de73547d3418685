// Package unfold adds to the rollups of a service the series that only its rows have: the members of an overflow
// series, the first values of new counters, and the use and the limit of each container.
package unfold

import (
	"context"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/rollup"
)

// Reader reads under one snapshot. It is safe for concurrent use.
type Reader struct {
	Queries  *query.Engine
	Rollups  *rollup.Reader
	Snapshot catalog.Snapshot
	// QueryOwner returns the rows of each of requests, from the node that caches those of service.
	QueryOwner func(ctx context.Context, service string, requests ...query.Request) ([][]query.Row, error)
}

// IsNeeded reports whether the rows can change findings, which are those of the rollups alone.
func IsNeeded(findings *detect.Findings) bool {
	return len(findings.Folded) > 0 || findings.HasNewSeries || findings.HasMixedLimits || hasResourceAtLimit(findings)
}
