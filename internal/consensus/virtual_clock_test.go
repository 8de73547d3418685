//go:build !race

package consensus

import (
	"testing"
	"testing/synctest"
)

// runSimulation runs simulate in virtual time, beside other simulations.
func runSimulation(t *testing.T, simulate func(*testing.T)) {
	t.Parallel()
	synctest.Test(t, simulate)
}
