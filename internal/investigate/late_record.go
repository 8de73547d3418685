package investigate

import (
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/investigate/analysis"
	"github.com/epochstore/epochstore/internal/model"
)

// A late record must not turn requests into searches, which would take the CPU time that the next tick needs. A request
// about the time after it is therefore a projection that states the delay, unless its scope is small and has no episode.
// That depends only on the snapshot, and not on the load.

// maxFreshAgeNanos is the age above which a record is stale, because ticks are slow or have stopped.
const maxFreshAgeNanos = int64(30 * time.Second)

// getRecordAge returns 0 without a record.
func (r reader) getRecordAge() int64 {
	if r.snapshot.Analysis == nil {
		return 0
	}
	return r.snapshot.Epoch.SealedAt - r.snapshot.Analysis.SealedAt
}

func (r reader) isRecordStale() bool { return r.getRecordAge() > maxFreshAgeNanos }

// getMaxRecordAge returns the age up to which record is projected. It grows with the cost of the searches that it saves.
func getMaxRecordAge(record *analysis.Record) int64 {
	switch serviceCount := len(record.Fleet.Services); {
	case serviceCount <= smallScopeSize:
		return maxFreshAgeNanos
	case !isLargeTenant(serviceCount):
		return int64(catalog.MaxAnalysisAge)
	default:
		return int64(catalog.MaxSnapshotAnalysisAge)
	}
}

// isAfterStaleRecord reports whether the request is about a time that the stale record lacks.
func (p *projection) isAfterStaleRecord() bool {
	return p.isRecordStale() && (p.request.Current.IsZero() || p.windows.current.End > p.record.Current.End)
}

// replacesSearch reports whether p answers the request although a fresh record can leave it to a search.
func (p *projection) replacesSearch() bool { return p.isAfterStaleRecord() && p.isLargeScope() }

// getAssumedTimes returns the times of episode, which goes on after a stale record if the request's evidence shows it.
func (p *projection) getAssumedTimes(episode *analysis.Episode) model.TimeRange {
	if episode.HasEnded || !p.isAfterStaleRecord() {
		return episode.Times
	}
	return episode.Times.Union(p.windows.current)
}

// getMaxSearchedSuspects returns the number of suspects that p searches. It names the others in a gap.
func (p *projection) getMaxSearchedSuspects() int {
	if p.isAfterStaleRecord() {
		return 0
	}
	return maxSearchedSuspects
}
