package upgrade_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/devcluster"
	"github.com/epochstore/epochstore/internal/devcluster/devclustertest"
)

const (
	rollingConfiguration = `
tiers: {hot: 10s, warm: 20s, merge_delay: 3s}
cluster: {flush_interval: 3s}
object_store_sim: {latency: 5ms, tail_latency: 50ms, visibility_delay: 500ms}`
	// loadTimePerStep is how long each mixture of releases serves the workload.
	loadTimePerStep = 2 * time.Second
	probeBody       = "probe-line"
	lineLimit       = 100 // The default of a Loki query.
)

type rollingCluster struct {
	*devcluster.Cluster
	t       *testing.T
	clients []*client.Client // One for each node.
	// pinnedBodies has the response of readProbe under each snapshot so far.
	pinnedBodies map[string][]byte
	commitToken  string
}

func buildProgram(t *testing.T, packagePath string, flags ...string) string {
	executable := filepath.Join(t.TempDir(), filepath.Base(packagePath))
	arguments := append(append([]string{"build", "-o", executable}, flags...), packagePath)
	if output, err := exec.CommandContext(t.Context(), "go", arguments...).CombinedOutput(); err != nil {
		t.Fatalf("go %v: %v\n%s", arguments, err, output)
	}
	return executable
}

func connectToEachNode(t *testing.T, cluster *devcluster.Cluster) (clients []*client.Client) {
	for _, node := range cluster.Nodes {
		connection, err := client.New(client.Options{URLs: []string{node.URL}})
		requireSuccess(t, err)
		t.Cleanup(connection.Close)
		clients = append(clients, connection)
	}
	return clients
}

func requireNoRetiredState(t *testing.T, directory string) {
	if retiredPaths, _ := filepath.Glob(filepath.Join(directory, "*", "retired")); len(retiredPaths) > 0 {
		t.Errorf("nodes discarded their data: %v", retiredPaths)
	}
}

func startRollingCluster(t *testing.T) *rollingCluster {
	processes, store := devclustertest.Start(t, devcluster.Options{NodeCount: 4}, rollingConfiguration)
	c := &rollingCluster{Cluster: processes, t: t, pinnedBodies: map[string][]byte{}}
	c.clients = connectToEachNode(t, processes)
	record := fmt.Sprintf(`{"timeUnixNano": "%d", "body": {"stringValue": %q}}`,
		time.Now().Add(-time.Minute).UnixNano(), probeBody)
	body := `{"resourceLogs": [{"resource":
		{"attributes": [{"key": "service.name", "value": {"stringValue": "probe"}}]},
		"scopeLogs": [{"logRecords": [` + strings.Join(slices.Repeat([]string{record}, 2*lineLimit), ",") + `]}]}]}`
	response, err := store.Call(t.Context(), http.MethodPost, "/v1/logs", json.RawMessage(body), nil)
	requireSuccess(t, err)
	c.commitToken = response.Header.Get("X-Commit-Token")
	return c
}

// startPromiseChecks runs the promise check repeatedly, until the returned function is called.
func (c *rollingCluster) startPromiseChecks() (stop func()) {
	executable, history := buildProgram(c.t, "../promises"), filepath.Join(c.t.TempDir(), "history.jsonl")
	var isStopping atomic.Bool
	var running sync.WaitGroup
	running.Go(func() {
		for !isStopping.Load() && !c.t.Failed() {
			output, err := exec.CommandContext(c.t.Context(), executable, "-urls", strings.Join(c.ListURLs(), ","),
				"-history", history, "-duration", "50s", "-sources", "8", "-readers", "4").CombinedOutput()
			if c.t.Logf("promise check:\n%s", output); err != nil {
				c.t.Errorf("the promise check failed: %v", err)
			}
		}
	})
	stop = func() {
		isStopping.Store(true)
		running.Wait()
	}
	c.t.Cleanup(stop)
	return stop
}

func (c *rollingCluster) readProbe(connection *client.Client, snapshot string) []byte {
	parameters := url.Values{"query": {`{service_name="probe"}`}, "snapshot": {snapshot}}
	path := "/loki/api/v1/query_range?" + parameters.Encode()
	response, err := connection.Call(c.t.Context(), http.MethodGet, path, nil, nil)
	requireSuccess(c.t, err)
	return response.Body
}

// checkPinnedProbes expects lineLimit lines under a new snapshot, and unchanged bytes under all, from every node.
func (c *rollingCluster) checkPinnedProbes() {
	snapshot, err := c.clients[0].CreateSnapshot(c.t.Context(), c.commitToken)
	requireSuccess(c.t, err)
	c.pinnedBodies[snapshot.ID] = c.readProbe(c.clients[0], snapshot.ID)
	if actual := bytes.Count(c.pinnedBodies[snapshot.ID], []byte(probeBody)); actual != lineLimit {
		c.t.Errorf("line_count=%d, expected %d", actual, lineLimit)
	}
	for id, expected := range c.pinnedBodies {
		for index, connection := range c.clients {
			if !bytes.Equal(c.readProbe(connection, id), expected) {
				c.t.Errorf("%s returns other bytes under snapshot=%s", c.Nodes[index].Name, id)
			}
		}
	}
}

func (c *rollingCluster) restartNode(index int, executable string) {
	node := c.Nodes[index]
	node.Stop(time.Minute)
	node.Argv[0] = executable
	requireSuccess(c.t, node.Start())
	requireSuccess(c.t, c.clients[index].CheckReady(c.t.Context()))
	time.Sleep(loadTimePerStep)
}

// This release is the older one here. The newer one has the next cluster version.
func TestRollingUpgradeAndRollback(t *testing.T) {
	current, next := devclustertest.GetExecutable(), buildProgram(t, "../../cmd/epochstore", "-tags=nextrelease")
	c := startRollingCluster(t)
	stopPromiseChecks := c.startPromiseChecks()
	c.checkPinnedProbes()
	for _, executable := range []string{next, current, next} {
		for index := range c.Nodes {
			c.restartNode(index, executable)
			c.checkPinnedProbes()
			if index == len(c.Nodes)-1 {
				break
			}
			if err := c.clients[index].FinalizeUpgrade(t.Context()); !client.HasStatus(err, http.StatusConflict) {
				t.Fatalf("finalizing a cluster of two releases returned error=%v, expected status=409", err)
			}
		}
	}
	requireSuccess(t, c.clients[0].FinalizeUpgrade(t.Context()))

	node := c.Nodes[0]
	node.Stop(time.Minute)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	output, err := exec.CommandContext(ctx, current, node.Argv[1:]...).CombinedOutput()
	if err == nil || !bytes.Contains(output, []byte("was finalized")) {
		t.Errorf("the previous release ended with error=%v and output=%s, expected a refusal", err, output)
	}
	c.restartNode(0, next)
	c.checkPinnedProbes()
	stopPromiseChecks()
	requireNoRetiredState(t, filepath.Dir(node.DataDirectory))
}
