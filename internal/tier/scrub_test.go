package tier

import (
	"context"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/part"
)

func TestRestartedNodeVerifiesTheFilesThatReconcileLeft(t *testing.T) {
	// At this rate, a scrub pass would take hours.
	options := longHotAge
	options.StartVerificationTimeout, options.ScrubBytesPerSecond, options.ScrubInterval = time.Nanosecond, 1, time.Hour
	c := newTestCluster(t, options, repeatNode(3, nodeConfig{roles: hotAndWarm})...)
	c.createRewrittenParts(20)
	restartedNode := c.getNode(c.listLiveParts()[0].Locations[0].Node)
	restartedNode.stop()
	damagedCopies := restartedNode.listLocalCopies()
	for _, local := range damagedCopies {
		c.corruptCopy(local.location)
	}
	c.startNode(restartedNode, nodeConfig{roles: hotAndWarm})
	c.waitForAllParts("every part has two intact copies", func(entry *catalog.Part) bool {
		return c.hasIntactCopies(entry.ID)
	})
	c.waitUntil("no file is unverified", func() bool {
		return testutil.ToFloat64(restartedNode.store.metrics.unverifiedBytes) == 0
	})
	c.verifyNewestRows(restartedNode)
}

func TestScrubExceedsItsRateToEndWithinMaxScrubDuration(t *testing.T) {
	options := longHotAge
	options.ScrubBytesPerSecond, options.MaxScrubDuration, options.ScrubInterval = 1, testPollInterval, testPollInterval
	c := newTestCluster(t, options, repeatNode(3, nodeConfig{roles: hotAndWarm})...)
	c.createRewrittenParts(20)
	for _, entry := range c.listLiveParts() {
		c.corruptCopy(entry.Locations[0])
	}
	c.waitForAllParts("every part has two intact copies", func(entry *catalog.Part) bool {
		return c.hasIntactCopies(entry.ID)
	})
}

func TestReconcileKeepsADamagedCopyIfTheOtherIsLost(t *testing.T) {
	c := newTestCluster(t, longHotAge, repeatNode(3, nodeConfig{roles: hotAndWarm})...)
	c.createRewrittenParts(1)
	entry := c.listLiveParts()[0]
	restartedNode, lostNode := c.getNode(entry.Locations[0].Node), c.getNode(entry.Locations[1].Node)
	restartedNode.stop()
	lostNode.stop()
	c.corruptCopy(entry.Locations[0])
	c.setLiveness(lostNode, false, true)
	c.startNode(restartedNode, nodeConfig{roles: hotAndWarm})
	if locations := c.state.GetPart(entry.ID).Locations; !slices.Contains(locations, entry.Locations[0]) {
		t.Errorf("locations=%+v lack the last reachable copy", locations)
	}
}

func TestScrubberReportsDamagedObjects(t *testing.T) {
	damages := map[string]func(path string) error{
		"missing": os.Remove,
		"corrupt": func(path string) error { return os.WriteFile(path, make([]byte, 100), 0o600) },
	}
	for name, damage := range damages {
		for owner, isArchived := range map[string]bool{"the catalog": false, "a manifest file": true} {
			t.Run(name+" in "+owner, func(t *testing.T) {
				var mutex sync.Mutex
				var listedParts []catalog.Part
				options := MoverOptions{ObjectScrubInterval: 5 * testPollInterval}
				options.ListManifestParts = func(context.Context, *catalog.Part) ([]catalog.Part, error) {
					mutex.Lock()
					defer mutex.Unlock()
					return listedParts, nil
				}
				c := newTestCluster(t, options, repeatNode(3, nodeConfig{roles: hotAndWarm})...)
				c.flush(0, c.buildBlock("a", 100*day, 10))
				c.compact()
				c.waitUntilOnlyLiveCopiesRemain()
				entry, planner := c.listLiveParts()[0], c.nodes[0].store
				if isArchived {
					mutex.Lock()
					listedParts = []catalog.Part{*entry}
					mutex.Unlock()
					c.archiveParts(listedParts)
				}
				startBytes := testutil.ToFloat64(planner.metrics.scrubbedBytes)
				c.waitUntil("the object is verified", func() bool {
					return testutil.ToFloat64(planner.metrics.scrubbedBytes) >= startBytes+2*float64(entry.SizeBytes)
				})
				if count := testutil.ToFloat64(planner.metrics.damagedObjects); count != 0 {
					t.Fatalf("damaged_objects=%v before the damage, expected 0", count)
				}
				key := GetObjectKey(entry.Locations[0].Copy)
				requireSuccess(t,
					damage(filepath.Join(c.objectDirectory, "epochstore", "live", "_"+url.PathEscape(key))))
				c.waitUntil("the damage is reported", func() bool {
					return testutil.ToFloat64(planner.metrics.damagedObjects) > 0
				})
			})
		}
	}
}

// archiveParts replaces the entries of parts by that of a manifest file with arbitrary contents.
func (c *testCluster) archiveParts(parts []catalog.Part) {
	data := []byte("manifest")
	manifest, err := c.nodes[0].store.PutPart(c.t.Context(),
		part.File{Data: data, Checksum: xxh3.Hash(data), Times: parts[0].Times}, model.Cold)
	requireSuccess(c.t, err)
	c.mustCommit(catalog.Command{Archive: &catalog.ArchiveCommand{Inputs: parts, Manifest: manifest}})
}
