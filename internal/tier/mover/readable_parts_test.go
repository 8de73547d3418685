package mover

import (
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/objsim"
	"github.com/epochstore/epochstore/internal/objstore"
	"github.com/epochstore/epochstore/internal/tier"
	"github.com/epochstore/epochstore/internal/tier/bucket"
	"github.com/epochstore/epochstore/internal/waittest"
)

// restorePoints returns a cluster with one restored part for each of hosts, and the time of their points.
func restorePoints(t *testing.T, hosts ...string) (*testCluster, time.Time) {
	c := newTestCluster(t, Options{}, repeatNode(3, nodeConfig{roles: hotAndWarm})...)
	c.simulator.SetFaults(objsim.Faults{})
	pointTime := time.Unix(0, c.buildBlock("a", 20*day, 1).GetTimes()[0])
	for _, host := range hosts {
		c.flush(0, decodePoints(t, host, pointTime, 10))
		c.compact()
		c.waitUntilOnlyLiveCopiesRemain()
		resumePlanner := c.suspendPlanner()
		c.listLiveParts()[len(c.listLiveParts())-1].Level = catalog.FinalLevel // As after a restore.
		resumePlanner()
	}
	for _, node := range c.nodes {
		node.stopMover()
	}
	if parts := c.listLiveParts(); len(parts) != len(hosts) {
		t.Fatalf("parts=%v, expected %d", listPartIDs(parts), len(hosts))
	}
	return c, pointTime
}

// checkPoint calls CheckParts on the first node like the retry of a point at pointTime.
func (c *testCluster) checkPoint(pointTime time.Time) error {
	c.nodes[0].store.ClearCaches()
	return c.nodes[0].store.CheckParts(c.t.Context(), tier.PartQuery{
		Rows:  catalog.Selector{Tenant: "a", Signals: []model.Signal{model.Metrics}, Times: model.AllTime},
		Times: []int64{pointTime.UnixNano()}, LastEpoch: math.MaxUint64,
	})
}

// interceptRequests gives the first node a bucket that answers with the status of getStatus, unless that is zero.
func (c *testCluster) interceptRequests(retryTimeout time.Duration, getStatus func(path string) int) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if status := getStatus(request.URL.Path); status != 0 {
			writer.WriteHeader(status)
			if status == http.StatusNotFound {
				_, _ = writer.Write([]byte("<Error><Code>NoSuchKey</Code></Error>"))
			}
		} else {
			c.simulator.ServeHTTP(writer, request)
		}
	}))
	c.t.Cleanup(server.Close)
	var err error
	c.nodes[0].store.Bucket.Client, err = objstore.New(objstore.Options{URL: server.URL, RetryTimeout: retryTimeout})
	requireSuccess(c.t, err)
}

func TestRetryOfColdRowsNeedsTheBucketOnlyAfterAKnownLoss(t *testing.T) {
	c, pointTime := restorePoints(t, "host")
	var status atomic.Int32
	c.interceptRequests(time.Second, func(string) int { return int(status.Load()) })
	status.Store(http.StatusServiceUnavailable)
	if err := c.checkPoint(pointTime); err != nil {
		t.Errorf("error=%v during an outage, expected none", err)
	}
	status.Store(0)
	requireSuccess(t, os.Remove(c.getObjectPath(c.listLiveParts()[0])))
	for _, nextStatus := range []int32{0, http.StatusServiceUnavailable} {
		status.Store(nextStatus)
		if err := c.checkPoint(pointTime); !model.HasCode(err, model.CodeUnavailable) {
			t.Errorf("status=%d: the missing object has error=%v, expected code=%s",
				nextStatus, err, model.CodeUnavailable)
		}
	}
}

func TestRetryOfColdRowsOutlastsAStaleNotFound(t *testing.T) {
	c, pointTime := restorePoints(t, "host")
	var requestCount atomic.Int32
	c.interceptRequests(time.Hour, func(path string) int {
		if strings.Contains(path, bucket.ObjectKeyPrefix) && requestCount.Add(1) <= 5 {
			return http.StatusNotFound
		}
		return 0
	})
	requireSuccess(t, c.checkPoint(pointTime))
}

func TestDamagedObjectStopsOnlyItsBatchesUntilItsLossIsAccepted(t *testing.T) {
	for name, damageObject := range map[string]func(path string, sizeBytes int64) error{
		"corrupt": func(path string, sizeBytes int64) error {
			return os.WriteFile(path, make([]byte, sizeBytes), 0o600)
		},
		"truncated": func(path string, sizeBytes int64) error { return os.Truncate(path, sizeBytes-1) },
		"missing":   func(path string, _ int64) error { return os.Remove(path) },
	} {
		t.Run(name, func(t *testing.T) {
			c, pointTime := restorePoints(t, "host")
			entry := c.listLiveParts()[0]
			requireSuccess(t, damageObject(c.getObjectPath(entry), entry.SizeBytes))
			for range 2 { // The first check waits for the retry timeout, which does not make the object lost.
				err := c.checkPoint(pointTime)
				if !model.HasCode(err, model.CodeUnavailable) ||
					!strings.Contains(err.Error(), "accept-missing-objects") {
					t.Fatalf("error=%v, expected code=%s and the key that accepts the loss", err, model.CodeUnavailable)
				}
			}
			requireSuccess(t, c.checkPoint(pointTime.Add(time.Nanosecond)))
			c.acceptLoss(entry)
			waittest.WaitForSuccess(t, waitTimeout, func() error { return c.checkPoint(pointTime) })
			if !c.state.GetPart(entry.ID).IsAbsent() {
				t.Errorf("part=%d is not absent, although the check has passed without its object", entry.ID)
			}
		})
	}
}

func TestLocationWithoutTheClustersMarkerLosesNoRows(t *testing.T) {
	c, pointTime := restorePoints(t, "host")
	partKey := bucket.GetObjectKey(c.listLiveParts()[0].Locations[0].Copy)
	for _, key := range append(c.nodes[0].bucket.ListMarkerKeys(), partKey) {
		c.setObject(key, false)
	}
	if err := c.checkPoint(pointTime); err == nil || !strings.Contains(err.Error(), "object_store.url") {
		t.Fatalf("error=%v, expected one that names object_store.url", err)
	}
}

func TestBatchIndexHasThreeFilesWithoutSpareCapacity(t *testing.T) {
	c := newTestCluster(t, Options{}, repeatNode(3, nodeConfig{roles: hotAndWarm, lacksObjectStore: true})...)
	defer c.suspendPlanner()()
	for _, node := range c.state.ListNodes() {
		node.Disk = catalog.DiskUsage{CapacityBytes: 1 << 30, UsedBytes: 3 << 28}
	}
	partLocations, err := c.nodes[0].store.Put(t.Context(), []byte("part"), model.Hot)
	requireSuccess(t, err)
	indexLocations, err := c.nodes[0].store.PutBatchIndex(t.Context(), []byte("index"))
	requireSuccess(t, err)
	if len(partLocations) != 2 || len(indexLocations) != 3 {
		t.Errorf("part_locations=%v index_locations=%v, expected 2 and 3", partLocations, indexLocations)
	}
}
