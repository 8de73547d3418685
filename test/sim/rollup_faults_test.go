package sim_test

import (
	"fmt"
	"testing"

	"github.com/epochstore/epochstore/internal/simtest"
)

func TestRollupsEqualAScanDuringRandomFaults(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		cluster := simtest.Start(t, simtest.Options{ShardCount: 4, Seed: seed, Config: fmt.Sprintf(fastTiersConfig, 5)})
		cluster.WaitUntilHealthy()
		load := startResendableLoad(t, cluster)
		defer load.startRollupChecks()()
		injectRandomFaults(t, cluster, seed, func(description string, inject func()) {
			t.Logf("%s: %s", formatClock(), description)
			inject()
			cluster.WaitUntilHealthy()
		})
		load.stop()
		load.expectAllBatches()
	})
}
