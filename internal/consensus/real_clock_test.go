//go:build race

package consensus

import "testing"

// runSimulation runs simulate in real time, because virtual timers crash the race detector (golang/go#78156).
func runSimulation(t *testing.T, simulate func(*testing.T)) { simulate(t) }
