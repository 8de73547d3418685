package localize

import (
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

// IsDrained reports whether an instance with requestCount requests in active had stopped getting them before calls began
// to be lost at faultNanos. It can then not have been their target.
func IsDrained(requestCount float64, active model.TimeRange, faultNanos int64) bool {
	// An instance that dies loses the spans that it has not exported. Chance omits 7 requests once in 1,000 cases.
	const maxExportDelay, minMissingCount = time.Minute, 7
	idleNanos := faultNanos - int64(maxExportDelay) - active.End
	return requestCount*float64(idleNanos) > minMissingCount*float64(max(active.End-active.Start, idleNanos, 1))
}
