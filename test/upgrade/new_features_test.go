package upgrade_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/waittest"
)

// pushedService receives Loki pushes. It sorts after the services of senderKinds.
const pushedService = "worker"

// listGatedRequests returns a request for each feature that needs the cluster version of this release.
func listGatedRequests() []read {
	const erasure = `{"tenant": "default", "services": ["none"], "rules": [{"value": "4111111111111111"}]}`
	var requests []read
	for _, fields := range [][3]string{
		{http.MethodPut, "/api/v1/admin/tenants/default/redaction", `{"rules": [{"luhn": true}]}`},
		{http.MethodPost, "/api/v1/admin/erasures/preview", erasure},
		{http.MethodPut, "/api/v1/rule-files/upgrade", `{"groups": [{"name": "a", "rules": [{"record": "one", "expr": "vector(1)"}]}]}`},
		{http.MethodPost, "/api/v1/incidents", `{"title": "upgrade"}`},
		{http.MethodPost, "/api/v1/lifecycle", `{"facts": [{"instance": "pod-1", "state": "ended"}]}`},
		{http.MethodPost, "/api/v1/query", `{"signal": "logs", "aggregates": [{"op": "count_distinct", "field": "host"}]}`},
		{http.MethodPost, "/api/v1/admin/erasures", erasure},
		{http.MethodPost, "/api/v1/admin/shards", `{"shard_count": 16}`},
	} {
		requests = append(requests, read{Method: fields[0], Path: fields[1], Request: json.RawMessage(fields[2])})
	}
	return requests
}

// checkNewFeaturesBeforeFinalization expects a node of this release to refuse the gated features with the remedy, and to serve
// the others, whichever release the other nodes run.
func (c *mixedCluster) checkNewFeaturesBeforeFinalization(nodeIndex int) {
	connection := c.clients[nodeIndex]
	for _, request := range listGatedRequests() {
		_, err := request.send(c.t, connection)
		refusal, isRefusal := errors.AsType[*client.Error](err)
		if !isRefusal || refusal.StatusCode/100 != 4 || !strings.Contains(err.Error(), "finalize-upgrade") {
			c.t.Errorf("%s %s returned error=%v before the finalization, expected a refusal that names it", request.Method, request.Path, err)
		}
	}
	push := fmt.Appendf(nil, `{"streams": [{"stream": {"service_name": %q}, "values": [["%d", "line"]]}]}`, pushedService, time.Now().UnixNano()|1)
	var commitToken string
	for range 2 { // The second is a retry.
		response, err := connection.Call(c.t.Context(), http.MethodPost, "/loki/api/v1/push", json.RawMessage(push), nil)
		requireSuccess(c.t, err)
		commitToken = response.Header.Get("X-Commit-Token")
	}
	c.pushedCount++
	snapshot, err := connection.CreateSnapshot(c.t.Context(), commitToken)
	requireSuccess(c.t, err)
	count, err := connection.CountRecords(c.t.Context(), client.QueryRequest{
		Snapshot: snapshot.ID, Signal: client.Logs, Filter: []client.Filter{{Field: "service", Op: "=", Value: pushedService}},
	})
	if err != nil || count != c.pushedCount {
		c.t.Errorf("the Loki pushes have count=%d and error=%v, expected %d", count, err, c.pushedCount)
	}
	requireSuccess(c.t, connection.ReleaseSnapshot(c.t.Context(), snapshot.ID))
	c.waitForLogRetention(nodeIndex, 396*model.Day)
}

// shortenLogRetention restarts the nodes, which must run this release, with a retention of their own for logs.
func (c *mixedCluster) shortenLogRetention(period time.Duration) {
	tiers := fmt.Sprintf("tiers: {retention_grace: 1s, signal_retention: {logs: %s}, ", period)
	writeConfiguration(c.t, c.Cluster, strings.Replace(rollingConfiguration, "tiers: {", tiers, 1))
	for index, node := range c.Nodes {
		c.restartNode(index, node.Argv[0])
	}
}

func (c *mixedCluster) waitForLogRetention(nodeIndex int, expected time.Duration) {
	waittest.WaitForSuccess(c.t, time.Minute, func() error {
		usage, err := c.clients[nodeIndex].GetUsage(c.t.Context(), nil, 0)
		if err == nil && (usage.Signals[model.Logs].RetentionSeconds != int64(expected.Seconds()) || usage.Signals[model.Logs].Bytes == 0) {
			return fmt.Errorf("usage has signals=%+v, expected stored logs with retention=%s", usage.Signals, expected)
		}
		return err
	})
}

func (c *mixedCluster) checkNewFeaturesAfterFinalization() {
	for _, request := range listGatedRequests() {
		if _, err := request.send(c.t, c.store); err != nil {
			c.t.Errorf("%s %s returned error=%v after the finalization", request.Method, request.Path, err)
		}
	}
}
