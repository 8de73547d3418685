package tier

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/objsim"
)

func TestDamagedRestoredObjectHasNoRows(t *testing.T) {
	c := newTestCluster(t, MoverOptions{}, repeatNode(3, nodeConfig{roles: hotAndWarm})...)
	c.simulator.SetFaults(objsim.Faults{}) // An object that is not yet visible would count as missing.
	rows := decodePoints(t, "host", time.Unix(0, c.buildBlock("a", 20*day, 1).GetTimes()[0]), 10)
	c.flush(0, rows)
	c.compact()
	c.waitUntilOnlyLiveCopiesRemain()
	for _, node := range c.nodes {
		node.stopMover()
	}
	entry := c.listLiveParts()[0]
	entry.Level = catalog.FinalLevel // As after a restore.
	path := c.getObjectPath(entry)
	contents, err := os.ReadFile(path)
	requireSuccess(t, err)
	for index, damage := range []func() error{
		func() error { return nil },
		func() error { return os.WriteFile(path, make([]byte, len(contents)), 0o600) },
		func() error { return os.Remove(path) },
	} {
		requireSuccess(t, damage())
		ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
		isIncluded, err := (&RestoredRows{Store: c.nodes[index].store}).Includes(ctx, rows) // Each node has its own cache.
		cancel()
		if err != nil || isIncluded != (index == 0) {
			t.Errorf("damage_index=%d: is_included=%t error=%v", index, isIncluded, err)
		}
	}
}
