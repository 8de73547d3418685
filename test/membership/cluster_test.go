// Package membership tests how a cluster of real processes replaces, removes and readmits nodes, and what it reports.
package membership

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/devcluster"
	"github.com/epochstore/epochstore/internal/devcluster/devclustertest"
	"github.com/epochstore/epochstore/internal/porttest"
	"github.com/epochstore/epochstore/internal/waittest"
)

const (
	waitTimeout = 2 * time.Minute
	shardCount  = 2
	recordCount = 10
	allRoles    = "catalog,hot,warm"
	// warmAge is the age of a record that a compaction moves to the warm tier.
	warmAge = 48 * time.Hour
)

func TestMain(m *testing.M) { os.Exit(devclustertest.RunTests(m)) }

type cluster struct {
	t          *testing.T
	configFile string
	nodes      []*node // The initial ones, which are the seeds.
}

type node struct {
	*devcluster.Process
	t *testing.T
}

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// startCluster runs t in parallel, and returns once a node for each element of roles is ready.
func startCluster(t *testing.T, configuration string, roles ...string) *cluster {
	return startClusterWithShards(t, configuration, shardCount, roles...)
}

func startClusterWithShards(t *testing.T, configuration string, shardCount int, roles ...string) *cluster {
	t.Parallel()
	c := &cluster{t: t, configFile: filepath.Join(t.TempDir(), "config.yaml")}
	requireSuccess(t, os.WriteFile(c.configFile, []byte(configuration), 0o600))
	for index, nodeRoles := range roles {
		c.nodes = append(c.nodes, c.defineNode(fmt.Sprint("node-", index+1), nodeRoles))
	}
	for _, member := range c.nodes {
		member.setFlag("--join", c.formatSeeds())
		member.start()
	}
	c.waitForSuccess(func() error {
		err := c.nodes[0].connect().InitializeCluster(t.Context(), shardCount, len(roles))
		if client.HasStatus(err, http.StatusConflict) { // An earlier attempt has succeeded.
			return nil
		}
		return err
	})
	c.waitUntilReady(c.nodes...)
	c.waitUntilReplicated(c.nodes[0])
	return c
}

func (c *cluster) formatSeeds() string {
	var addresses []string
	for _, member := range c.nodes {
		addresses = append(addresses, member.RPCAddress)
	}
	return strings.Join(addresses, ",")
}

// defineNode returns a stopped node with an empty directory.
func (c *cluster) defineNode(name, roles string) *node {
	directory := c.t.TempDir()
	n := &node{t: c.t, Process: &devcluster.Process{
		Name: name, DataDirectory: filepath.Join(directory, "data"), LogFile: filepath.Join(directory, "output.log"),
		Environment: []string{"GOMAXPROCS=2"},
	}}
	n.Argv = []string{
		devclustertest.GetExecutable(), "server", "--name", name, "--roles", roles, "--data-dir", n.DataDirectory,
		"--grpc-address", "", "--memory-bytes", "1073741824", "--config", c.configFile, "--join", c.formatSeeds(),
	}
	n.changeAddresses()
	c.t.Cleanup(func() {
		if n.Kill(); c.t.Failed() {
			c.t.Logf("the end of the output of %s:\n%s", name, n.ReadLogTail())
		}
	})
	return n
}

func (n *node) setFlag(name, value string) {
	if index := slices.Index(n.Argv, name); index >= 0 {
		n.Argv[index+1] = value
	} else {
		n.Argv = append(n.Argv, name, value)
	}
}

func (n *node) changeAddresses() {
	httpAddress := porttest.ReserveAddress(n.t)
	n.URL, n.RPCAddress = "http://"+httpAddress, porttest.ReserveAddress(n.t)
	n.setFlag("--http-address", httpAddress)
	n.setFlag("--rpc-address", n.RPCAddress)
}

func (n *node) start() { requireSuccess(n.t, n.Start()) }

func sendSignal(signal syscall.Signal, nodes ...*node) {
	for _, member := range nodes {
		member.SendSignal(signal)
	}
}

// connect returns a client that does not retry.
func (n *node) connect() *client.Client {
	connection, err := client.New(client.Options{URLs: []string{n.URL}, RetryTimeout: -1})
	requireSuccess(n.t, err)
	n.t.Cleanup(connection.Close)
	return connection
}

// readNodeID returns the ID in the identity file, or "".
func (n *node) readNodeID() string {
	var identity struct {
		NodeID string `json:"node_id"`
	}
	content, _ := os.ReadFile(filepath.Join(n.DataDirectory, "identity.json"))
	_ = json.Unmarshal(content, &identity)
	return identity.NodeID
}

func (n *node) listFiles(pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(n.DataDirectory, pattern))
	requireSuccess(n.t, err)
	return paths
}

func (c *cluster) waitForSuccess(check func() error) {
	c.t.Helper()
	waittest.WaitForSuccess(c.t, waitTimeout, check)
}

func (c *cluster) waitUntil(description string, isSatisfied func() bool) {
	c.t.Helper()
	waittest.WaitUntil(c.t, waitTimeout, description, isSatisfied)
}

// waitForRefusal returns once call fails with an error that contains message.
func (c *cluster) waitForRefusal(message string, call func(context.Context) error) {
	c.t.Helper()
	c.waitForSuccess(func() error {
		if err := call(c.t.Context()); err == nil || !strings.Contains(err.Error(), message) {
			return errors.Join(fmt.Errorf("expected an error with message=%q", message), err)
		}
		return nil
	})
}

func (c *cluster) waitUntilReady(nodes ...*node) {
	c.t.Helper()
	for _, member := range nodes {
		connection := member.connect()
		c.waitForSuccess(func() error { return connection.CheckReady(c.t.Context()) })
	}
}

// waitForStatus returns the first status from observer for which isExpected is true.
func (c *cluster) waitForStatus(observer *node, isExpected func(client.Status) bool) (status client.Status) {
	c.t.Helper()
	connection := observer.connect()
	c.waitForSuccess(func() (err error) {
		if status, err = connection.GetStatus(c.t.Context()); err == nil && !isExpected(status) {
			err = fmt.Errorf("unexpected status=%s", status.Body)
		}
		return err
	})
	return status
}

func (c *cluster) waitUntilReplicated(observer *node) {
	c.t.Helper()
	c.waitForStatus(observer, func(status client.Status) bool { return status.UnderReplicated == 0 })
}

func (c *cluster) waitUntilDown(observer *node, nodes ...*node) client.Status {
	c.t.Helper()
	return c.waitForStatus(observer, func(status client.Status) bool {
		return !slices.ContainsFunc(nodes, func(member *node) bool { return findNode(status, member.Name).Up })
	})
}

func findNode(status client.Status, name string) client.NodeStatus {
	for _, member := range status.Nodes {
		if member.Name == name {
			return member
		}
	}
	return client.NodeStatus{}
}

func hasProblem(status client.Status, kind string) bool {
	return slices.ContainsFunc(status.Health.Problems, func(problem client.Problem) bool { return problem.Kind == kind })
}

func (c *cluster) declareLost(observer, lost *node) {
	c.t.Helper()
	connection := observer.connect()
	c.waitForSuccess(func() error {
		// An earlier attempt has succeeded.
		if err := connection.DeclareLost(c.t.Context(), lost.Name); !client.HasStatus(err, http.StatusNotFound) {
			return err
		}
		return nil
	})
}

// formatLog returns an OTLP request with one record.
func formatLog(host string, recordTime time.Time) json.RawMessage {
	return fmt.Appendf(nil, `{"resourceLogs": [{"resource": {"attributes": [
		{"key": "service.name", "value": {"stringValue": "checkout"}},
		{"key": "host.name", "value": {"stringValue": %q}}]},
		"scopeLogs": [{"logRecords": [{"timeUnixNano": "%d", "body": {"stringValue": "paid"}}]}]}]}`,
		host, recordTime.UnixNano())
}

// writeLogs stores batchCount batches, each of its own host.
func (c *cluster) writeLogs(receiver *node, batchCount int, age time.Duration) {
	c.t.Helper()
	connection := receiver.connect()
	for index := range batchCount {
		body := formatLog(fmt.Sprint("host-", index), time.Now().Add(-age))
		c.waitForSuccess(func() error {
			_, err := connection.Call(c.t.Context(), http.MethodPost, "/v1/logs", body, nil)
			return err
		})
	}
}

func (c *cluster) compact(receiver *node) {
	c.t.Helper()
	connection := receiver.connect()
	c.waitForSuccess(func() error { return connection.Compact(c.t.Context()) })
}

// waitForRecords expects recordCount rows. It reads the rows themselves, which no rollup can replace.
func (c *cluster) waitForRecords(reader *node) {
	c.t.Helper()
	connection := reader.connect()
	c.waitForSuccess(func() error {
		result, err := connection.Query(c.t.Context(), client.QueryRequest{Signal: client.Logs, Limit: 1000})
		if err == nil && len(result.Rows) != recordCount {
			err = fmt.Errorf("row_count=%d, expected %d", len(result.Rows), recordCount)
		}
		return err
	})
}
