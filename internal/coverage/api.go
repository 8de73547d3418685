// Package coverage reports the progress of sources, and the completeness of time windows, under a snapshot.
// Every result is a function of the snapshot's epoch.
package coverage

import (
	"context"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

// Service answers coverage requests on any node.
type Service struct{}

// SourceProgress is the time up to which a source has delivered one signal.
type SourceProgress struct {
	Source    string
	Watermark int64 // Unix nanoseconds.
}

// Coverage is the completeness of a window for one service and signal.
type Coverage struct {
	Service  string
	Signal   model.Signal
	Complete bool
	// CoveredThrough is the window's end if Complete. Otherwise it is the lowest watermark of Lagging, or the
	// last report of an unreachable shard if that is lower. It can precede the window.
	CoveredThrough int64
	// Lagging has every source that keeps the window incomplete, sorted by name. It can be empty for an incomplete
	// window, if a shard has not reported since the window's end.
	Lagging []SourceProgress
	// Ended has the sources whose streams were closed or superseded with a watermark inside the window, sorted by name.
	Ended []SourceProgress
}

// GetWindowCoverage returns the coverage of window for each signal that each of services has ever sent, sorted by
// service and signal. Empty services selects every service of the tenant.
func (s *Service) GetWindowCoverage(ctx context.Context, snapshot catalog.Snapshot, services []string, window model.TimeRange) ([]Coverage, error) {
	return nil, model.Errorf(model.CodeUnavailable, "package coverage is not implemented")
}
