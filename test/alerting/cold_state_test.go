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
	"github.com/epochstore/epochstore/internal/knownbugtest"
	"github.com/epochstore/epochstore/internal/objsim"
	"github.com/epochstore/epochstore/internal/waittest"
)

func TestNewIncidentsAndGroupsNeedNoColdRecord(t *testing.T) {
	t.Parallel()
	simulator, err := objsim.NewServer(t.TempDir(), objsim.Faults{})
	requireSuccess(t, err)
	var isDown atomic.Bool
	bucket := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if isDown.Load() {
			writer.WriteHeader(http.StatusServiceUnavailable)
		} else {
			simulator.ServeHTTP(writer, request)
		}
	}))
	t.Cleanup(bucket.Close)
	cluster, store := startCluster(t, fmt.Sprintf(
		"object_store: {url: %q}\ntiers: {hot: 5s, warm: 40s}\nrules: {evaluation_interval: 2s}", bucket.URL))
	putGroups := func(name string, count int) {
		content := "groups:\n"
		for index := range count {
			content += fmt.Sprintf("- {name: group-%d, rules: [{record: %s_%[1]d, expr: vector(1)}]}\n", index, name)
		}
		_, err := store.PutRuleFile(t.Context(), name, "", []byte(content))
		requireSuccess(t, err)
	}
	putGroups("old", 20)
	putGroups("recreated", 5)
	_, err = store.CreateIncident(t.Context(), client.IncidentUpdate{Title: "Old"})
	requireSuccess(t, err)
	waitForEvaluation(t, store, time.Now())
	requireSuccess(t, store.DeleteRuleFile(t.Context(), "recreated"))
	time.Sleep(5 * time.Second)
	requireSuccess(t, store.Compact(t.Context()))
	time.Sleep(45 * time.Second)
	requireSuccess(t, store.Compact(t.Context()))
	for _, node := range cluster.Nodes { // They forget the index.
		node.Kill()
		requireSuccess(t, node.Start())
		requireSuccess(t, cluster.WaitUntilReady(t.Context()))
	}
	isDown.Store(true)
	for _, address := range cluster.ListURLs() {
		waittest.WaitForSuccess(t, waitTimeout, func() error {
			return sendRequest(t, http.MethodDelete, address+"/api/v1/admin/caches", nil, nil)
		})
	}
	putGroups("new", 5)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if created, err := store.CreateIncident(ctx, client.IncidentUpdate{Title: "New"}); err != nil || created.ID != 2 {
		t.Errorf("the new incident has id=%d and error=%v", created.ID, err)
	}
	waitForEvaluation(t, store, time.Now())

	startTime := time.Now()
	putGroups("recreated", 5)
	var violation error
	waittest.WaitUntil(t, waitTimeout, "the recreated groups have been evaluated, or one has failed", func() bool {
		groups, err := store.ListRuleGroups(t.Context())
		evaluatedCount := 0
		for _, group := range groups {
			if group.File == "recreated" && strings.Contains(group.Rules[0].LastError, "cannot be read from any copy") {
				violation = fmt.Errorf("group=%s has error=%q", group.Name, group.Rules[0].LastError)
			} else if group.File == "recreated" && group.LastEvaluation.After(startTime) {
				evaluatedCount++
			}
		}
		return err == nil && (violation != nil || evaluatedCount == 5)
	})
	knownbugtest.ExpectFailure(t, "recreated_rule_group_waits_for_bucket", violation)
}
