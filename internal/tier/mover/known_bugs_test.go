package mover

import (
	"testing"

	"github.com/epochstore/epochstore/internal/knownbugtest"
)

// The simulator keeps no versions.
func TestDamagedObjectIsRepaired(t *testing.T) {
	c := newTestCluster(t, Options{ScrubInterval: testPollInterval},
		repeatNode(3, nodeConfig{roles: hotAndWarm})...)
	c.createCorruptObjects(1)
	store, entry := c.nodes[0].store, c.listLiveParts()[0]
	store.Bucket.QueueObjectVerification(entry)
	c.waitForDamagedObjects(1)
	_, err := store.ReadFile(t.Context(), entry)
	knownbugtest.ExpectFailure(t, "damaged_object_has_no_other_copy", err)
}
