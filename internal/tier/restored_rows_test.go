package tier

import (
	"context"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/objsim"
)

func TestCorruptRestoredObjectHasNoRowsAndAMissingOneIsNamed(t *testing.T) {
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
		// A wrong URL hides an object too, so a missing one needs the operator's decision.
		if isIncluded != (index == 0) || index < 2 && err != nil ||
			index == 2 && (err == nil || !strings.Contains(err.Error(), "accept its loss")) {
			t.Errorf("damage_index=%d: is_included=%t error=%v", index, isIncluded, err)
		}
	}
}

func TestCorruptRestoredObjectHidesNoRowsOfAnother(t *testing.T) {
	c := newTestCluster(t, MoverOptions{}, repeatNode(3, nodeConfig{roles: hotAndWarm})...)
	c.simulator.SetFaults(objsim.Faults{})
	pointTime := time.Unix(0, c.buildBlock("a", 20*day, 1).GetTimes()[0])
	for _, host := range []string{"first", "second"} {
		c.flush(0, decodePoints(t, host, pointTime, 10))
		c.compact()
		c.waitUntilOnlyLiveCopiesRemain()
		resumePlanner := c.suspendPlanner()
		c.listLiveParts()[len(c.listLiveParts())-1].Level = catalog.FinalLevel // As after a restore.
		resumePlanner()
	}
	parts := c.listLiveParts()
	contents, err := os.ReadFile(c.getObjectPath(parts[0]))
	requireSuccess(t, err)
	requireSuccess(t, os.WriteFile(c.getObjectPath(parts[0]), make([]byte, len(contents)), 0o600))
	for _, node := range c.nodes {
		isIncluded, err := (&RestoredRows{Store: node.store}).Includes(t.Context(), decodePoints(t, "second", pointTime, 10))
		if err != nil || !isIncluded || len(parts) != 2 {
			t.Errorf("part_count=%d is_included=%t error=%v", len(parts), isIncluded, err)
		}
	}
}
