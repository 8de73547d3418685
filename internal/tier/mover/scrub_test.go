package mover

import (
	"context"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/objsim"
	"github.com/epochstore/epochstore/internal/part"
	"github.com/epochstore/epochstore/internal/tier/bucket"
)

func TestRestartedNodeVerifiesTheFilesThatReconcileLeft(t *testing.T) {
	// At this rate, a scrub pass would take hours.
	options := longHotAge
	options.StartVerificationTimeout, options.ScrubBytesPerSecond, options.ScrubInterval = time.Nanosecond, 1, time.Hour
	c := newTestCluster(t, options, repeatNode(3, nodeConfig{roles: hotAndWarm})...)
	c.createRewrittenParts(20)
	restartedNode := c.getNode(c.listLiveParts()[0].ListFiles()[0].Node)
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
		return testutil.ToFloat64(restartedNode.metrics.unverifiedBytes) == 0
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
				options := Options{ObjectScrubInterval: 5 * testPollInterval}
				c := newTestCluster(t, options, repeatNode(3, nodeConfig{roles: hotAndWarm})...)
				c.listManifestParts = func(context.Context, *catalog.Part) ([]catalog.Part, error) {
					mutex.Lock()
					defer mutex.Unlock()
					return listedParts, nil
				}
				c.flush(0, c.buildBlock("a", 100*day, 10))
				c.compact()
				c.waitUntilOnlyLiveCopiesRemain()
				entry := c.listLiveParts()[0]
				if isArchived {
					mutex.Lock()
					listedParts = []catalog.Part{*entry}
					mutex.Unlock()
					c.archiveParts(listedParts)
				}
				getScrubbedBytes := func(m *metrics) prometheus.Counter { return m.scrubbedBytes }
				startBytes := c.sumCounters(getScrubbedBytes)
				c.waitUntil("the object is verified", func() bool {
					return c.sumCounters(getScrubbedBytes) >= startBytes+2*float64(entry.SizeBytes)
				})
				if count := c.sumCounters(getDamagedCount); count != 0 {
					t.Fatalf("damaged_objects=%v before the damage, expected 0", count)
				}
				requireSuccess(t, damage(c.getObjectPath(entry)))
				c.waitUntil("the damage is reported", func() bool {
					return c.sumCounters(getDamagedCount) > 0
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

func getDamagedCount(m *metrics) prometheus.Counter { return m.damagedObjects }

func (c *testCluster) sumCounters(getCounter func(*metrics) prometheus.Counter) (sum float64) {
	for _, node := range c.nodes {
		sum += testutil.ToFloat64(getCounter(node.metrics))
	}
	return sum
}

func (c *testCluster) getObjectPath(entry *catalog.Part) string {
	key := bucket.GetObjectKey(bucket.GetObjectID(entry))
	return filepath.Join(c.objectDirectory, "epochstore", "live", "_"+url.PathEscape(key))
}

func (c *testCluster) waitForDamagedObjects(expectedCount int) {
	c.t.Helper()
	c.waitUntil("the damaged objects are reported", func() bool {
		var keys []string
		for _, node := range c.nodes {
			keys = append(keys, node.GetFailures().DamagedObjects...)
		}
		return len(slices.Compact(slices.Sorted(slices.Values(keys)))) == expectedCount
	})
}

// createCorruptObjects returns a function that restores them.
func (c *testCluster) createCorruptObjects(count int) (restore func()) {
	for index := range count {
		c.flush(0, c.buildBlock("a", time.Duration(20+index)*day, 10))
	}
	c.compact()
	c.waitUntilOnlyLiveCopiesRemain()
	contents := map[string][]byte{}
	for _, entry := range c.listLiveParts() {
		data, err := os.ReadFile(c.getObjectPath(entry))
		requireSuccess(c.t, err)
		contents[c.getObjectPath(entry)] = data
		requireSuccess(c.t, os.WriteFile(c.getObjectPath(entry), make([]byte, len(data)), 0o600))
	}
	return func() {
		for path, data := range contents {
			requireSuccess(c.t, os.WriteFile(path, data, 0o600))
		}
	}
}

func TestObjectScrubSkipsNoObjectThatIsDueDuringAFault(t *testing.T) {
	const objectCount, interval = 12, 30 * day
	for name, passInterval := range map[string]func(*testCluster){
		"restart": func(c *testCluster) {
			for _, node := range c.nodes {
				node.stop()
			}
			c.advanceTime(interval)
			for _, node := range c.nodes {
				c.startNode(node, nodeConfig{roles: hotAndWarm})
			}
		},
		"outage": func(c *testCluster) {
			for _, node := range c.nodes {
				c.waitUntil("the bucket is confirmed", func() bool { return node.store.CheckBucket(c.t.Context()) == nil })
			}
			c.simulator.SetFaults(objsim.Faults{ErrorRate: 1})
			startCount := c.sumCounters(getDamagedCount)
			c.advanceTime(interval)
			time.Sleep(c.objects.GetRetryTimeout() * 5 / 2)
			if count := c.sumCounters(getDamagedCount) - startCount; count > 0 {
				c.t.Errorf("damaged_objects=%v during the outage, in which none was read", count)
			}
			c.simulator.SetFaults(testFaults)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, Options{ObjectScrubInterval: interval, ScrubInterval: testPollInterval},
				repeatNode(3, nodeConfig{roles: hotAndWarm})...)
			restoreObjects := c.createCorruptObjects(objectCount)
			for _, node := range c.nodes {
				c.waitUntil("the scrub has started", func() bool {
					_, err := os.Stat(node.options.ObjectScrubPath)
					return err == nil
				})
			}
			passInterval(c)
			c.waitForDamagedObjects(objectCount)
			restoreObjects()
			c.waitForDamagedObjects(0)
		})
	}
}

func TestObjectThatFailsAReadIsReported(t *testing.T) {
	c := newTestCluster(t, Options{ScrubInterval: testPollInterval},
		repeatNode(3, nodeConfig{roles: hotAndWarm})...)
	c.createCorruptObjects(1)
	if _, err := c.nodes[0].store.ReadFile(t.Context(), c.listLiveParts()[0]); err == nil {
		t.Fatal("the read of a corrupt object succeeded")
	}
	c.waitForDamagedObjects(1)
}

func TestCopiesThatCannotBeRestoredAreReported(t *testing.T) {
	c := newTestCluster(t, Options{ScrubInterval: testPollInterval},
		repeatNode(2, nodeConfig{roles: hotAndWarm, lacksObjectStore: true})...)
	c.createRewrittenParts(1)
	entry := c.listLiveParts()[0]
	for _, node := range c.nodes {
		node.stopMover()
	}
	for _, location := range entry.Locations {
		c.corruptCopy(location)
	}
	for _, location := range entry.Locations {
		node := c.getNode(location.Node)
		requireSuccess(t, node.scrubCopies(t.Context()))
		err := node.restoreDamagedCopies(t.Context())
		if copies := node.GetFailures().DamagedCopies; err == nil || !slices.Contains(copies, location.Copy) {
			t.Errorf("error=%v, damaged_copies=%v, expected a failure and copy=%d", err, copies, location.Copy)
		}
	}
}
