package ruler

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/coverage"
	"github.com/epochstore/epochstore/internal/model"
)

// forgottenOriginsName is the lateOrigin.name of the origins that coverage cannot list after a restore or a recovery,
// until they deliver again. A backup has alerts, but no origins without watermarks.
const forgottenOriginsName = "the senders from before a restore or recovery"

// checkLosses adds the forgotten origins to result, and returns the time up to which they permit coverage.
func (w *inputWait) checkLosses(result *inputs, queryTime int64) (coveredTime int64) {
	coveredTime = math.MaxInt64
	// Restored rules run at once, but only the next epoch has the loss.
	for _, loss := range w.options.Control.State().ListLosses(&catalog.Epoch{Number: math.MaxInt64}, w.group.tenant) {
		if queryTime-int64(coverage.StopHorizon) < loss.End {
			result.lateOrigins = append(result.lateOrigins,
				lateOrigin{name: forgottenOriginsName, stop: model.TimeRange{End: loss.End}, loss: loss})
		}
		if queryTime < loss.End {
			coveredTime = min(coveredTime, loss.Start)
		}
	}
	return coveredTime
}

// canLackForgottenOrigin reports whether an alert with the results scope and window of findScope can depend on an origin
// that has not delivered since loss. Senders have coverage.LatenessBound to reconnect, or longer while scope has no origin.
func (f *lateOriginFinder) canLackForgottenOrigin(ctx context.Context, loss model.TimeRange, scope serviceScope, window time.Duration) bool {
	elapsed := f.getQueryTime().Sub(time.Unix(0, loss.End))
	for signal, entry := range scope {
		if !entry.isAll && len(entry.services) == 0 {
			continue
		}
		if elapsed < coverage.LatenessBound {
			return true
		}
		var services []string
		if !entry.isAll {
			services = slices.Compact(slices.Sorted(slices.Values(entry.services)))
		}
		sinceLoss := model.TimeRange{Start: loss.End, End: f.snapshot.Epoch.SealedAt}
		known, err := f.options.Coverage.GetReadCoverage(ctx, f.snapshot, model.Signal(signal), services, sinceLoss)
		if err != nil || known.ServiceCount == 0 {
			return true
		}
	}
	return elapsed < min(window, coverage.LatenessBound)
}
