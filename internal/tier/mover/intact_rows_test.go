package mover

import (
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/objstore"
	"github.com/epochstore/epochstore/internal/tier"
	"github.com/epochstore/epochstore/internal/tier/bucket"
)

// countRetriedRows searches on the first node like a retry of the point of restorePoints.
func (c *testCluster) countRetriedRows(pointTime time.Time) (int, error) {
	c.nodes[0].store.ClearCaches()
	rows, err := c.nodes[0].store.FindStoredRows(c.t.Context(), decodePoints(c.t, "host", pointTime, 10),
		tier.RowQuery{ChecksOnlyDamage: true})
	return len(rows), err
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
	if count, err := c.countRetriedRows(pointTime); err != nil || count != 1 {
		t.Errorf("row_count=%d error=%v during an outage, expected 1", count, err)
	}
	status.Store(0)
	requireSuccess(t, os.Remove(c.getObjectPath(c.listLiveParts()[0])))
	for _, nextStatus := range []int32{0, http.StatusServiceUnavailable} {
		status.Store(nextStatus)
		if count, err := c.countRetriedRows(pointTime); !model.HasCode(err, model.CodeUnavailable) {
			t.Errorf("status=%d: the missing object has row_count=%d error=%v, expected code=%s",
				nextStatus, count, err, model.CodeUnavailable)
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
	if count, err := c.countRetriedRows(pointTime); err != nil || count != 1 {
		t.Errorf("row_count=%d error=%v, expected 1", count, err)
	}
}
