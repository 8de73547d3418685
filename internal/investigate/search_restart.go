package investigate

import (
	"context"
	"errors"

	"github.com/epochstore/epochstore/internal/catalog"
)

// The searches that wait for a turn share the work of the standing analysis: once it has published a record that answers
// one, that starts again under a new snapshot. Otherwise each would repeat the tick under its older one.

// maxAttemptCount bounds the pins of a request whose projections keep ending in a search.
const maxAttemptCount = 3

var errSuperseded = errors.New("a newer record of the standing analysis answers the request")

// watchRecords returns the searchTurn.isSuperseded of an attempt, counted from 1, at request under snapshot. It is nil if
// the request has to keep its snapshot.
func (s *Service) watchRecords(snapshot catalog.Snapshot, request Request, attempt int) func(context.Context) bool {
	if request.Snapshot != "" || s.LoadRecord == nil || attempt == maxAttemptCount {
		return nil
	}
	checked, isSuperseded := snapshot.Analysis, false
	return func(ctx context.Context) bool {
		newest, err := s.snapshots.ResolveSnapshot(ctx, snapshot.Tenant, "")
		if err != nil || newest.Analysis == nil || checked != nil && newest.Analysis.AnalysisID == checked.AnalysisID {
			return isSuperseded // The search goes on waiting, and reports an error that persists.
		}
		checked = newest.Analysis
		later, _, _ := reader{s.Engine, newest}.planProjection(ctx, request)
		earlier, _, _ := reader{s.Engine, snapshot}.planProjection(ctx, request)
		isSuperseded = later != nil && (earlier == nil || later.hasNewEpisode(earlier))
		return isSuperseded
	}
}

// hasNewEpisode reports whether p has selected an episode that earlier has not.
func (p *projection) hasNewEpisode(earlier *projection) bool {
	isKnown := map[string]bool{}
	for _, episode := range earlier.episodes {
		isKnown[episode.ID] = true
	}
	for _, episode := range p.episodes {
		if !isKnown[episode.ID] {
			return true
		}
	}
	return false
}
