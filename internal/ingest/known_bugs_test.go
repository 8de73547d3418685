package ingest

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/knownbugtest"
	"github.com/epochstore/epochstore/internal/model"
)

func TestSidesOfAPartitionShareTheRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const seconds, batchBytes = 60, testRate / 10
		acceptedBytes := 0
		sides := []*rateLimiter{newLimiters(1)[0], newLimiters(1)[0]}
		for attempt := range seconds * 100 {
			if sides[attempt%len(sides)].consume("tenant", model.Logs, batchBytes) == nil {
				acceptedBytes += batchBytes
			}
			time.Sleep(time.Second / 100)
		}
		time.Sleep(time.Second)
		var violation error
		if limitBytes := (seconds + len(sides)*(burstSeconds+1)) * testRate; acceptedBytes > limitBytes {
			violation = fmt.Errorf("accepted_bytes=%d, expected at most %d", acceptedBytes, limitBytes)
		}
		knownbugtest.ExpectFailure(t, "partition_multiplies_tenant_rate", violation)
	})
}
