package tier

import (
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/knownbugtest"
)

func TestUndetectedCorruptionAndALostNodeLoseNoPart(t *testing.T) {
	c := newTestCluster(t, MoverOptions{ScrubInterval: time.Hour}, repeatNode(3, nodeConfig{roles: hotAndWarm})...)
	c.createRewrittenParts(1)
	entry := c.listLiveParts()[0]
	lostNode := c.getNode(entry.Locations[1].Node)
	c.corruptCopy(entry.Locations[0])
	lostNode.stop()
	c.setLiveness(lostNode, false, true)
	_, err := c.getNode(entry.Locations[0].Node).store.ReadFile(t.Context(), entry)
	knownbugtest.ExpectFailure(t, "undetected_corruption_and_lost_node", err)
}

func TestDamagedObjectIsRepaired(t *testing.T) {
	c := newTestCluster(t, MoverOptions{ScrubInterval: testPollInterval},
		repeatNode(3, nodeConfig{roles: hotAndWarm})...)
	c.createCorruptObjects(1)
	store, entry := c.nodes[0].store, c.listLiveParts()[0]
	store.queueObjectVerification(entry)
	c.waitForDamagedObjects(1)
	_, err := store.ReadFile(t.Context(), entry)
	knownbugtest.ExpectFailure(t, "damaged_object_has_no_other_copy", err)
}
