package coldtier

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/devcluster"
	"github.com/epochstore/epochstore/internal/devcluster/devclustertest"
	"github.com/epochstore/epochstore/internal/objsim"
)

func TestQueryIsNotRetriedAfterTheBucketDeniesAccess(t *testing.T) {
	simulator, err := objsim.NewServer(t.TempDir(), objsim.Faults{})
	requireSuccess(t, err)
	var isDenied atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if isDenied.Load() {
			writer.WriteHeader(http.StatusForbidden)
			return
		}
		simulator.ServeHTTP(writer, request)
	}))
	t.Cleanup(server.Close)
	cluster, connection := devclustertest.Start(t, devcluster.Options{NodeCount: 3},
		fmt.Sprintf("object_store: {url: %q}", server.URL))
	start := time.Now().Add(-100 * 24 * time.Hour).Truncate(time.Hour)
	sendBackfill(t, connection, start)
	requireSuccess(t, connection.Compact(t.Context()))
	isDenied.Store(true)
	clearCaches(t, cluster)

	reader, err := client.New(client.Options{URLs: cluster.ListURLs(), RetryTimeout: time.Minute})
	requireSuccess(t, err)
	defer reader.Close()
	_, err = reader.Query(t.Context(), client.QueryRequest{
		Signal: client.Logs, Start: start, End: start.Add(time.Hour),
	})
	if refusal, isRefusal := errors.AsType[*client.Error](err); !isRefusal || refusal.Code != "misconfigured" {
		t.Errorf("err=%v, expected code=misconfigured", err)
	}
}

func clearCaches(t *testing.T, cluster *devcluster.Cluster) {
	for _, url := range cluster.ListURLs() {
		node, err := client.New(client.Options{URLs: []string{url}})
		requireSuccess(t, err)
		_, err = node.Call(t.Context(), http.MethodDelete, "/api/v1/admin/caches", nil, nil)
		requireSuccess(t, err)
		node.Close()
	}
}
