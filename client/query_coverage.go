package client

import (
	"net/http"
	"time"
)

// The response headers of a query that QueryResult.GetCoverage reads.
const (
	HeaderCoverage       = "X-Coverage"
	HeaderCoveredThrough = "X-Covered-Through"
)

// GetCoverage tells whether the selected services have delivered the query's signal and time range. status is "complete",
// "estimated", "not_yet_due", "unaccounted", "lagging", "lost", "expired" or "unknown".
// coveredThrough is zero if it is unknown.
func (r *QueryResult) GetCoverage() (status string, coveredThrough time.Time) {
	return parseCoverage(r.Header)
}

func parseCoverage(header http.Header) (status string, coveredThrough time.Time) {
	coveredThrough, err := time.Parse(time.RFC3339Nano, header.Get(HeaderCoveredThrough))
	if err != nil {
		return "unknown", time.Time{}
	}
	return header.Get(HeaderCoverage), coveredThrough
}
