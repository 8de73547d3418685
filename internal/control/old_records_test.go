package control

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/knownbugtest"
	"github.com/epochstore/epochstore/internal/model"
)

// Every 5 s, a batch that has not been queued is refused once. Another sender uploads old records at a steady pace.
func TestRefusalsBesideABackfillHaveTheirOwnAges(t *testing.T) {
	key, startTime := catalog.RefusalKey{Tenant: "tenant", Signal: model.Logs}, time.Unix(1_800_000_000, 0)
	var tracker retryTracker
	var ages []catalog.RefusalAge
	for second := 0; second <= 200; second += 5 {
		now := startTime.Add(time.Duration(second) * time.Second)
		tracker.deliveries.addAges(now, catalog.RefusalAge{Key: key, Age: catalog.MaxRetryAge})
		tracker.addBatches(now, []refusedBatch{{Key: key, Fingerprint: uint64(second + 1)}})
		ages = tracker.listAges(now, &catalog.Epoch{Refusals: []catalog.Refusals{{Key: key}}})
	}
	var violation error
	if ages[0].Age > catalog.OutageRecoveryTime {
		violation = fmt.Errorf("age=%s exceeds the longest backoff", ages[0].Age)
	}
	knownbugtest.ExpectFailure(t, "old_records_make_refusals_a_backlog", violation)
}
