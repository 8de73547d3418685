//go:build linux

package fault

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/devcluster"
	"github.com/epochstore/epochstore/internal/porttest"
	"github.com/epochstore/epochstore/internal/rpc/rpctest"
	"github.com/epochstore/epochstore/test/fault/history"
	"github.com/epochstore/epochstore/test/fault/workload"
	"github.com/epochstore/epochstore/test/stocksenders"
)

const (
	nodeCount       = 5
	shardCount      = 6
	portsPerNode    = 3
	maxStaleness    = 10 * time.Second
	recoveryTimeout = 3 * time.Minute
	pollInterval    = 250 * time.Millisecond
	// stablePollCount consecutive polls must succeed, because the catalog notices a fault only after about a second.
	stablePollCount = 6
)

// configuration makes every row pass through a flush, a merge and all three tiers within a minute.
const configuration = `
tiers: {hot: 10s, warm: 25s, merge_delay: 3s, scrub_interval: 5s}
cluster: {flush_interval: 3s, replacement_delay: %s, shard_voters: %d}
node: {memory_bytes: 1GiB}
object_store_sim: {latency: 10ms, tail_latency: 200ms, visibility_delay: 1s, error_rate: 0.01}
`

type node struct {
	*devcluster.Process
	proxyAddress string
	zone         string
	mayExit      atomic.Bool
}

// cluster is real processes under a recorded workload. Their RPC connections pass through network.
type cluster struct {
	t              *testing.T
	random         *rand.Rand
	directory      string
	network        *rpctest.Network
	nodes          []*node // The current members.
	objectStore    *devcluster.Process
	template       *devcluster.Process // The first node, whose ports later nodes follow.
	nodeNumber     int
	recorder       *history.Recorder
	workload       *workload.Workload
	stopLoad       func()
	hasAgentFaults bool
	stockReport    stocksenders.Report // Set by stopLoad.
}

// layout is the shape of a cluster.
type layout struct {
	nodeCount        int
	zoneCount        int // Zero gives the nodes no zone.
	shardVoters      int
	replacementDelay time.Duration // Default 5 s.
}

var (
	defaultLayout    = layout{nodeCount: nodeCount, shardVoters: 5}
	threeVoterLayout = layout{nodeCount: nodeCount, shardVoters: 3}
	// sevenNodeLayout has the default voters, and spare nodes for their replicas. Its zones have 3, 2 and 2 nodes.
	sevenNodeLayout = layout{nodeCount: 7, zoneCount: 3, shardVoters: 5}
)

// getMinoritySize returns the number of a shard's voters that can fail.
func (l layout) getMinoritySize() int { return l.shardVoters / 2 }

// runForEachVoterCount runs test with three and with five voters, each beside two spare nodes.
func runForEachVoterCount(t *testing.T, test func(*testing.T, layout)) {
	t.Parallel()
	for _, shape := range []layout{threeVoterLayout, sevenNodeLayout} {
		t.Run(fmt.Sprint("voters=", shape.shardVoters), func(t *testing.T) { test(t, shape) })
	}
}

func startCluster(t *testing.T, options workload.Options, shape layout) *cluster {
	c := startIdleCluster(t, options.Seed, shape)
	c.hasAgentFaults = true
	c.startLoad(options, c.startAgent())
	return c
}

func startIdleCluster(t *testing.T, seed uint64, shape layout) *cluster {
	c := &cluster{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), network: rpctest.NewNetwork(), nodeNumber: shape.nodeCount,
	}
	t.Cleanup(c.network.Close)
	var err error
	c.directory, err = os.MkdirTemp("", "epochstore-fault-")
	c.require(err)
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("the history, logs and data directories are in %s", c.directory)
		} else {
			c.require(os.RemoveAll(c.directory))
		}
	})
	configFile := filepath.Join(c.directory, "config.yaml")
	c.require(os.WriteFile(configFile, fmt.Appendf(nil, configuration,
		cmp.Or(shape.replacementDelay, 5*time.Second), shape.shardVoters), 0o600))
	startedCluster, err := devcluster.Start(t.Context(), devcluster.Options{
		Directory: c.directory, Executable: executable, NodeCount: shape.nodeCount, ShardCount: shardCount,
		ConfigFile: configFile, Host: porttest.ChooseHost(),
		Environment: []string{"GOMAXPROCS=4"},
		BeforeStart: func(definedCluster *devcluster.Cluster) error {
			for index, process := range definedCluster.Nodes {
				member := c.prepareNode(process)
				if shape.zoneCount > 0 {
					member.zone = fmt.Sprint("zone-", index%shape.zoneCount)
					setFlag(process, "--zone", member.zone)
				}
				c.nodes = append(c.nodes, member)
			}
			for _, member := range c.nodes {
				c.setJoinAddresses(member)
			}
			return nil
		},
	})
	c.require(err)
	c.objectStore, c.template = startedCluster.ObjectStore, startedCluster.Nodes[0]
	t.Cleanup(func() {
		for _, member := range c.nodes {
			member.Kill()
			if err := member.CheckLog(); err != nil {
				t.Error(err)
			}
		}
		startedCluster.Stop()
	})
	c.waitUntilHealthy()
	return c
}

func (c *cluster) startLoad(options workload.Options, agent *node) {
	var err error
	c.recorder, err = history.NewRecorder(c.getHistoryPath())
	c.require(err)
	options.URLs = c.listURLs()
	c.workload, err = workload.New(options, c.recorder)
	c.require(err)
	c.t.Logf("the history starts at %s", time.Now().UTC().Format(time.RFC3339Nano))
	ctx, cancel := context.WithCancel(c.t.Context())
	var load sync.WaitGroup
	load.Go(func() { c.workload.Run(ctx) })
	c.t.Cleanup(func() { _ = c.recorder.Close() }) // It keeps the history of a test that stops early.
	var stockLoad sync.WaitGroup
	stockLoad.Go(func() { c.runStockSenders(ctx, agent, options.Seed) })
	c.t.Cleanup(stockLoad.Wait)
	c.stopLoad = func() {
		cancel()
		load.Wait()
		stockLoad.Wait()
	}
}

// startFleet adds the load of a simulated fleet in another tenant, until the test ends.
func (c *cluster) startFleet(scale float64) {
	fleet := &devcluster.Process{
		Name: "loadgen", LogFile: filepath.Join(c.directory, "loadgen.log"),
		Argv: []string{
			executable, "loadgen", "--url", strings.Join(c.listURLs(), ","),
			"--tenant", "fleet", "--scale", fmt.Sprint(scale),
		},
	}
	fleet.OnExit = func(_ *devcluster.Process, err error) {
		c.t.Errorf("loadgen exited: %v\n%s", err, fleet.ReadLogTail())
	}
	c.require(fleet.Start())
	c.t.Cleanup(fleet.Kill)
}

func (c *cluster) getHistoryPath() string { return filepath.Join(c.directory, "history.jsonl") }

// checkHistory ends the workload and fails the test on any violation.
func (c *cluster) checkHistory() ([]history.Event, history.Report) {
	c.stopLoad()
	c.require(c.recorder.Close())
	events, err := history.ReadFile(c.getHistoryPath())
	c.require(err)
	report := history.Check(events, maxStaleness)
	if c.t.Log(report); len(report.Violations) > 0 {
		c.t.Fail()
	}
	return events, report
}

func (c *cluster) require(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func setFlag(process *devcluster.Process, name, value string) {
	if index := slices.Index(process.Argv, name); index >= 0 {
		process.Argv[index+1] = value
	} else {
		process.Argv = append(process.Argv, name, value)
	}
}

func (c *cluster) prepareNode(process *devcluster.Process) *node {
	member := &node{Process: process}
	member.proxyAddress = c.network.AddProxy(c.t, func() string { return process.RPCAddress })
	setFlag(process, "--advertise-host", member.proxyAddress)
	c.superviseProcess(member)
	return member
}

// superviseProcess subjects member to its fault file, and fails the test if it exits unexpectedly.
func (c *cluster) superviseProcess(member *node) {
	process := member.Process
	c.setSystemFaults(member, systemFaults{})
	process.Environment = append(slices.Clone(process.Environment), faultFileVariable+"="+member.getFaultFile())
	process.OnExit = func(_ *devcluster.Process, err error) {
		if !member.mayExit.Load() {
			c.t.Errorf("%s exited: %v\n%s", process.Name, err, process.ReadLogTail())
		}
	}
}

func (n *node) getFaultFile() string { return n.DataDirectory + ".faults" }

func (c *cluster) setSystemFaults(member *node, faults systemFaults) {
	c.require(faults.writeFile(member.getFaultFile()))
}

func (c *cluster) setJoinAddresses(member *node) {
	var addresses []string
	for _, other := range c.nodes {
		addresses = append(addresses, other.proxyAddress)
	}
	setFlag(member.Process, "--join", strings.Join(addresses, ","))
}

// getUnusedAddress returns the next process's counterpart of an address of c.template.
func (c *cluster) getUnusedAddress(address string) string {
	addressPort := netip.MustParseAddrPort(strings.TrimPrefix(address, "http://"))
	return netip.AddrPortFrom(addressPort.Addr(), addressPort.Port()+uint16(portsPerNode*c.nodeNumber)).String()
}

// addNode starts a node with a new name and the roles of model.
func (c *cluster) addNode(model *node) {
	name, httpAddress := fmt.Sprint("node-", c.nodeNumber+1), c.getUnusedAddress(c.template.URL)
	process := &devcluster.Process{
		Name: name, Roles: model.Roles, URL: "http://" + httpAddress,
		RPCAddress:    c.getUnusedAddress(c.template.RPCAddress),
		DataDirectory: filepath.Join(c.directory, name), LogFile: filepath.Join(c.directory, name+".log"),
		Argv: slices.Clone(model.Argv), Environment: model.Environment,
	}
	for flag, value := range map[string]string{
		"--name": name, "--http-address": httpAddress, "--grpc-address": "", "--rpc-address": process.RPCAddress,
		"--data-dir": process.DataDirectory,
	} {
		setFlag(process, flag, value)
	}
	c.nodeNumber++
	c.nodes = append(c.nodes, c.prepareNode(process))
	for _, member := range c.nodes {
		c.setJoinAddresses(member)
	}
	c.require(process.Start())
	c.require(c.workload.SetURLs(c.listURLs()))
}

// removeNode ends the process of a node and removes it from the cluster.
func (c *cluster) removeNode(member *node) {
	member.Kill()
	c.nodes = slices.DeleteFunc(c.nodes, func(other *node) bool { return other == member })
	c.require(c.workload.SetURLs(c.listURLs()))
	c.waitUntil(member.Name+" is removed", 1, func(ctx context.Context) error {
		return c.callNode(c.nodes[0], func(connection *client.Client) error {
			// An earlier attempt succeeded.
			if err := connection.RemoveNode(ctx, member.Name); !client.HasStatus(err, 404) {
				return err
			}
			return nil
		})
	})
}

func (c *cluster) listURLs() (urls []string) {
	for _, member := range c.nodes {
		urls = append(urls, member.URL)
	}
	return urls
}

func (c *cluster) callNode(member *node, call func(*client.Client) error) error {
	connection, err := client.New(client.Options{URLs: []string{member.URL}, RetryTimeout: -1})
	if err != nil {
		return err
	}
	defer connection.Close()
	if err := call(connection); err != nil {
		return fmt.Errorf("%s: %w", member.Name, err)
	}
	return nil
}

func (c *cluster) getStatus(ctx context.Context, member *node) (status client.Status, err error) {
	err = c.callNode(member, func(connection *client.Client) (err error) {
		err = connection.CheckReady(ctx)
		if err == nil {
			status, err = connection.GetStatus(ctx)
		}
		return err
	})
	return status, err
}

// waitUntil returns once check has succeeded successCount times in a row.
func (c *cluster) waitUntil(description string, successCount int, check func(context.Context) error) {
	c.t.Helper()
	for count, deadline := 0, time.Now().Add(recoveryTimeout); ; time.Sleep(pollInterval) {
		ctx, cancel := context.WithTimeout(c.t.Context(), 10*time.Second)
		err := check(ctx)
		cancel()
		count++
		if err != nil {
			count = 0
		}
		if count == successCount {
			return
		}
		if err != nil && (time.Now().After(deadline) || c.t.Failed()) {
			c.t.Fatalf("timeout waiting until %s: %v", description, err)
		}
	}
}

// waitUntilHealthy returns once every node is ready and sees full replication, so that the next fault is the only one.
func (c *cluster) waitUntilHealthy() {
	c.t.Helper()
	c.waitUntil("the cluster is healthy", stablePollCount, func(ctx context.Context) error {
		for _, member := range c.nodes {
			status, err := c.getStatus(ctx, member)
			if err != nil {
				return err
			}
			if status.UnderReplicated > 0 ||
				slices.ContainsFunc(status.Nodes, func(other client.NodeStatus) bool { return !other.Up }) ||
				slices.ContainsFunc(status.Shards, func(shard client.ShardStatus) bool { return shard.Leader == "" }) {
				return errors.New(member.Name + " has status " + string(status.Body))
			}
		}
		return nil
	})
}
