package erasure_test

import (
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/simtest"
)

func TestRepeatEndsOnlyAfterTheFirstErasureHasMaskedItsCopies(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		c := startCluster(t, startBucket(t))
		firstID, repairObjects := c.startBlockedErasure()
		c.sendAlert("declined " + card) // The first erasure masks it only once it knows all matches of its rows.
		repeatRequest := request
		repeatRequest.Rules = request.Rules[:1]
		repeatRequest.Start, repeatRequest.RevokeSnapshots = time.Now().Add(-time.Hour), true
		repeat, err := c.StartErasure(t.Context(), repeatRequest)
		requireSuccess(t, err)
		c.waitForErasure(repeat.ID, "a wait for the first", func(erasure client.Erasure) bool {
			return strings.Contains(erasure.WaitsFor, firstID) && erasure.ScannedParts == 0
		})
		twinRequest := request
		twinRequest.RevokeSnapshots = true
		twin, err := c.StartErasure(t.Context(), twinRequest)
		requireSuccess(t, err)
		c.waitForErasure(twin.ID, "a wait for the first before any scan", func(erasure client.Erasure) bool {
			return strings.Contains(erasure.WaitsFor, firstID) && erasure.ScannedParts == 0
		})
		repairObjects()
		_, err = c.runAdmin("", "erasure", "revoke-snapshots", firstID) // The investigation of the alert has one.
		requireSuccess(t, err)
		c.waitForState(repeat.ID, client.ErasureComplete)
		c.waitForState(twin.ID, client.ErasureComplete)
		c.checkFiles()
	})
}
