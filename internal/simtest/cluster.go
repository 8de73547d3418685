package simtest

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/cli"
	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/memnet"
	"github.com/epochstore/epochstore/internal/node"
	"github.com/epochstore/epochstore/internal/waittest"
)

const (
	defaultNodeCount    = 5
	maxJoinAddressCount = 5
	networkLatency      = 200_003 * time.Nanosecond // See startTime.
	dialTimeout         = 2 * time.Second           // As in package client.
)

// clientIP is the host of the test's own clients and servers.
var clientIP = netip.AddrFrom4([4]byte{127, 0, 0, 1})

// Options configures Start. The zero value is the cluster of `epochstore dev`.
type Options struct {
	NodeCount  int      // Default: 5.
	ShardCount int      // Default: the server's.
	Zones      []string // The nodes take them in turn. Default: none.
	Config     string   // The YAML of the configuration file.
	APIKey     string   // An admin key, if Config has a keys file.
	// Bucket is the object store, and gives the cluster its network. Default: a new one with objsim.DefaultFaults.
	Bucket *Bucket
	Seed   uint64 // Selects the sectors that a power loss reverts.
	// ConfigureNode, if not nil, may change the options of each new node, such as its roles or its memory.
	ConfigureNode func(index int, options *node.Options)
}

// Cluster is a running cluster. It never restarts a node by itself. Only one goroutine at a time may inject faults.
type Cluster struct {
	Nodes  []*Node
	Bucket *Bucket
	Client *client.Client // Of the initial nodes. It retries until its context ends.
	// Host is the machine of the test's clients, on which a test can also listen, for example as Alertmanager.
	Host *memnet.Host
	// Transport sends HTTP requests from Host.
	Transport *http.Transport

	t         *testing.T
	options   Options
	config    config.Config
	network   *memnet.Network
	subnet    byte // The third byte of the nodes' IPs.
	directory string
	random    *rand.Rand
}

// Start returns an initialized cluster that is ready. It must be called inside Run. An unrequested exit or a logged
// panic fails the test, and a failed test prints the end of each log.
func Start(t *testing.T, options Options) *Cluster {
	t.Helper()
	configuration, err := config.Parse([]byte(options.Config))
	requireSuccess(t, err)
	options.NodeCount = cmp.Or(options.NodeCount, defaultNodeCount)
	if options.Bucket == nil {
		options.Bucket = StartBucket(t, configuration.ObjectStoreSim)
	}
	bucket := options.Bucket
	bucket.clusterCount++
	c := &Cluster{
		Bucket: bucket, Host: bucket.clientHost, t: t, options: options, config: configuration, network: bucket.network,
		subnet: bucket.clusterCount, directory: t.TempDir(), random: rand.New(rand.NewPCG(options.Seed, 0)),
		Transport: newTransport(bucket.clientHost),
	}
	t.Cleanup(c.close)
	for range options.NodeCount {
		c.AddNode()
	}
	c.Client = c.NewClient(client.Options{})
	first := c.NewClient(client.Options{URLs: []string{c.Nodes[0].URL}, RetryTimeout: -1})
	waittest.WaitForSuccess(t, readyTimeout, func() error {
		err := first.InitializeCluster(t.Context(), options.ShardCount, options.NodeCount)
		if client.HasStatus(err, http.StatusConflict) { // An earlier attempt has succeeded.
			return nil
		}
		return err
	})
	c.WaitUntilReady()
	return c
}

// AddNode starts a node with an empty disk, which joins the cluster. As in `epochstore dev`, each node has the roles
// catalog and hot, and those after the first three fifths of Options.NodeCount, at least two, are also warm.
func (c *Cluster) AddNode() *Node {
	index := len(c.Nodes)
	options := node.Options{
		Name: fmt.Sprintf("node-%d", index+1), Roles: []string{"catalog", "hot"},
		HTTPAddress: c.formatAddress(index, httpPort), GRPCAddress: c.formatAddress(index, grpcPort),
		RPCAddress: c.formatAddress(index, rpcPort), ObjectStoreURL: c.Bucket.URL, MemoryBytes: 1 << 30, Config: c.config,
	}
	for seedIndex := range min(c.options.NodeCount, maxJoinAddressCount) {
		options.JoinAddresses = append(options.JoinAddresses, c.formatAddress(seedIndex, rpcPort))
	}
	if index >= c.options.NodeCount-max(2, 2*c.options.NodeCount/5) {
		options.Roles = append(options.Roles, "warm")
	}
	if zones := c.options.Zones; len(zones) > 0 {
		options.Zone = zones[index%len(zones)]
	}
	if c.options.ConfigureNode != nil {
		c.options.ConfigureNode(index, &options)
	}
	added := newNode(c, c.getIP(index), options)
	c.Nodes = append(c.Nodes, added)
	added.Start()
	return added
}

func (c *Cluster) getIP(nodeIndex int) netip.Addr {
	return netip.AddrFrom4([4]byte{127, 0, c.subnet, byte(nodeIndex + 1)})
}

func (c *Cluster) formatAddress(nodeIndex int, port uint16) string {
	return netip.AddrPortFrom(c.getIP(nodeIndex), port).String()
}

// ListURLs returns the URL of each node.
func (c *Cluster) ListURLs() (urls []string) {
	for _, member := range c.Nodes {
		urls = append(urls, member.URL)
	}
	return urls
}

// ListZoneNodes returns the nodes in zone.
func (c *Cluster) ListZoneNodes(zone string) []*Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(member *Node) bool { return member.Options.Zone != zone })
}

// GetNode returns the node with name, as in a client.Status, and fails the test if there is none.
func (c *Cluster) GetNode(name string) *Node {
	index := slices.IndexFunc(c.Nodes, func(member *Node) bool { return member.Name == name })
	if index < 0 {
		c.t.Fatalf("no node has name=%q", name)
	}
	return c.Nodes[index]
}

// NewClient returns a client on Host. options.URLs defaults to all nodes, and options.APIKey to that of the cluster.
func (c *Cluster) NewClient(options client.Options) *client.Client {
	if options.URLs == nil {
		options.URLs = c.ListURLs()
	}
	options.APIKey, options.Transport = cmp.Or(options.APIKey, c.options.APIKey), c.Transport
	connection, err := client.New(options)
	requireSuccess(c.t, err)
	return connection
}

// RunCommand executes a command line of epochstore on Host, with input as its standard input.
func (c *Cluster) RunCommand(input string, arguments ...string) (output, errorOutput string, exitCode int) {
	var outputBuffer, errorBuffer strings.Builder
	exitCode = cli.Execute(c.t.Context(), arguments, cli.Environment{
		Input: strings.NewReader(input), Output: &outputBuffer, ErrorOutput: &errorBuffer, Transport: c.Transport,
	})
	return outputBuffer.String(), errorBuffer.String(), exitCode
}

// logDirectoryVariable names a directory that receives the whole logs, in a subdirectory for each test.
const logDirectoryVariable = "EPOCHSTORE_SIMULATION_LOGS"

func (c *Cluster) getLogDirectory() string {
	if directory := os.Getenv(logDirectoryVariable); directory != "" {
		return filepath.Join(directory, c.t.Name(), fmt.Sprint("cluster-", c.subnet))
	}
	return c.directory
}

func (c *Cluster) close() {
	for _, member := range c.Nodes {
		member.checkLog()
	}
	for _, member := range c.Nodes {
		member.abort()
	}
	c.Transport.CloseIdleConnections()
	time.Sleep(exitDuration) // The nodes must have left c.directory before its removal.
}

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
