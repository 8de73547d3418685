package alerting_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/devcluster"
	"github.com/epochstore/epochstore/internal/knownbugtest"
	"github.com/epochstore/epochstore/internal/objsim"
	"github.com/epochstore/epochstore/internal/waittest"
)

func startBucket(t *testing.T) (url string, isDown *atomic.Bool) {
	simulator, err := objsim.NewServer(t.TempDir(), objsim.Faults{})
	requireSuccess(t, err)
	isDown = &atomic.Bool{}
	bucket := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if isDown.Load() {
			writer.WriteHeader(http.StatusServiceUnavailable)
		} else {
			simulator.ServeHTTP(writer, request)
		}
	}))
	t.Cleanup(bucket.Close)
	return bucket.URL, isDown
}

func clearCaches(t *testing.T, cluster *devcluster.Cluster) {
	for _, address := range cluster.ListURLs() {
		waittest.WaitForSuccess(t, waitTimeout, func() error {
			return sendRequest(t, http.MethodDelete, address+"/api/v1/admin/caches", nil, nil)
		})
	}
}

func TestNewIncidentsAndGroupsNeedNoColdRecord(t *testing.T) {
	t.Parallel()
	bucketURL, isDown := startBucket(t)
	cluster, store := startCluster(t, fmt.Sprintf(
		"object_store: {url: %q}\ntiers: {hot: 5s, warm: 40s}\nrules: {evaluation_interval: 2s}", bucketURL))
	putGroups := func(name string, count int) {
		content := "groups:\n"
		for index := range count {
			content += fmt.Sprintf("- {name: group-%d, rules: [{record: %s_%[1]d, expr: vector(1)}]}\n", index, name)
		}
		_, err := store.PutRuleFile(t.Context(), name, "", []byte(content))
		requireSuccess(t, err)
	}
	putGroups("old", 20)
	_, err := store.CreateIncident(t.Context(), client.IncidentUpdate{Title: "Old"})
	requireSuccess(t, err)
	waitForEvaluation(t, store, time.Now())
	requireSuccess(t, store.Compact(t.Context()))
	time.Sleep(45 * time.Second)
	requireSuccess(t, store.Compact(t.Context()))
	for _, node := range cluster.Nodes { // They forget the index.
		node.Kill()
		requireSuccess(t, node.Start())
		requireSuccess(t, cluster.WaitUntilReady(t.Context()))
	}
	isDown.Store(true)
	clearCaches(t, cluster)
	putGroups("new", 5)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if created, err := store.CreateIncident(ctx, client.IncidentUpdate{Title: "New"}); err != nil || created.ID != 2 {
		t.Errorf("the new incident has id=%d and error=%v", created.ID, err)
	}
	waitForEvaluation(t, store, time.Now())
}

func TestKnownBugRecreatedGroupWaitsForTheBucket(t *testing.T) {
	t.Parallel()
	bucketURL, isDown := startBucket(t)
	cluster, store := startCluster(t, fmt.Sprintf(
		"object_store: {url: %q}\ntiers: {hot: 5s, warm: 30s}\nrules: {evaluation_interval: 2s}", bucketURL))
	const content = "groups: [{name: recreated, rules: [{record: one, expr: vector(1)}]}]"
	putRules(t, store, content)
	waitForEvaluation(t, store, time.Now())
	requireSuccess(t, store.DeleteRuleFile(t.Context(), "rules.yaml"))
	waittest.WaitUntil(t, waitTimeout, "all records are cold", func() bool {
		err := store.Compact(t.Context())
		status, statusErr := store.GetStatus(t.Context())
		return err == nil && statusErr == nil && status.Tiers["cold"].Files > 0 && status.Tiers["hot"].Files+status.Tiers["warm"].Files == 0
	})
	isDown.Store(true)
	clearCaches(t, cluster)
	startTime := time.Now()
	putRules(t, store, content)
	var violation error
	waittest.WaitUntil(t, waitTimeout, "the group has been evaluated, or has failed", func() bool {
		groups, err := store.ListRuleGroups(t.Context())
		if err != nil || len(groups) == 0 {
			return false
		}
		if lastError := groups[0].Rules[0].LastError; strings.Contains(lastError, "cannot be read from any copy") {
			violation = fmt.Errorf("the group has error=%q", lastError)
		}
		return violation != nil || groups[0].LastEvaluation.After(startTime)
	})
	knownbugtest.ExpectFailure(t, "recreated_rule_group_waits_for_bucket", violation)
}
