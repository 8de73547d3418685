// Package devcluster runs a cluster of node processes and an object store simulator on loopback.
// It never restarts a process by itself.
package devcluster

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/google/renameio/v2"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/admission"
)

// The defaults of `epochstore dev`.
const (
	DefaultNodeCount = 5
	DefaultBasePort  = 4318
)

const (
	descriptionFileName    = "cluster.json"
	settingsFileName       = "dev.json"
	settingsVersion        = 1
	startTimeout           = 2 * time.Minute
	pollInterval           = 20 * time.Millisecond
	writablePollInterval   = 200 * time.Millisecond
	refusalReportDelay     = 2 * time.Second
	nodeStopTimeout        = 10 * time.Second
	objectStoreStopTimeout = 2 * time.Second
)

// Options configures Start. Only Directory is required.
type Options struct {
	Directory  string
	Executable string // The epochstore binary. Default: this process's.
	NodeCount  int    // 3 to 100. Default: that of the existing cluster, or DefaultNodeCount.
	ShardCount int    // Applies to a new cluster. Default: the server's.
	// BasePort is the first node's HTTP port. Default: that of the existing cluster, or a free range of ports.
	BasePort int
	// Host is the loopback IP of a new cluster. Default: 127.0.0.1, which the certificate of WriteKeyPair needs.
	Host          string
	ConfigFile    string   // Default: that of the existing cluster.
	APIKey        string   // An admin key; required if the configuration has a keys file.
	Environment   []string // Added to the environment of each process.
	CommandPrefix []string // Precedes each node's command, such as {"taskset", "-c", "0-15"}.
	// BeforeStart, if set, may change the processes before their first start.
	BeforeStart func(*Cluster) error
	// OnRefusedWrites, if set, makes Start wait without a timeout until the cluster accepts writes, which can take a
	// restore. It is called once, with the first node and the critical problems, after refusalReportDelay.
	OnRefusedWrites func(node *Process, problems []client.Problem)
	// OnExit, if set, is called when a process exits without a call of Kill or Stop.
	OnExit func(process *Process, err error)
}

// Cluster is a running cluster. Its JSON form is cluster.json.
type Cluster struct {
	Nodes       []*Process `json:"nodes"`
	ObjectStore *Process   `json:"object_store"` // Nil if object_store.url is set.

	options         Options
	portReservation io.Closer // Nil unless the ports were chosen here.
}

// settings is what a resumed cluster must keep.
type settings struct {
	Version       int    `json:"version"`
	NodeCount     int    `json:"node_count"`
	BasePort      int    `json:"base_port"`
	Host          string `json:"host,omitempty"` // Empty means defaultHost.
	IsInitialized bool   `json:"is_initialized"`
	// ConfigFile applies if Options.ConfigFile is empty. Releases before 0.4.0 did not save it.
	ConfigFile string `json:"config_file,omitempty"`
}

// Exists reports whether directory holds a cluster that Start would resume.
func Exists(directory string) bool {
	_, err := os.Stat(filepath.Join(directory, settingsFileName))
	return err == nil
}

// Start creates or resumes the cluster in options.Directory. It returns, and writes cluster.json, once the cluster
// is ready. See Options.OnRefusedWrites. ctx applies to the start only; the caller must call Stop.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	cluster := &Cluster{options: options}
	if err := cluster.start(ctx); err != nil {
		cluster.Stop()
		return nil, err
	}
	return cluster, nil
}

func (c *Cluster) start(ctx context.Context) error {
	if err := c.resolvePaths(); err != nil {
		return err
	}
	isResuming := Exists(c.options.Directory)
	current, err := c.resolveSettings()
	if err != nil {
		return err
	}
	current.ConfigFile = cmp.Or(c.options.ConfigFile, current.ConfigFile)
	c.options.ConfigFile = current.ConfigFile
	if err := c.defineProcesses(current, isResuming); err != nil {
		return err
	}
	if c.options.BeforeStart != nil {
		if err := c.options.BeforeStart(c); err != nil {
			return err
		}
	}
	if err := os.Remove(filepath.Join(c.options.Directory, descriptionFileName)); err != nil &&
		!errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := c.writeJSONFile(settingsFileName, current); err != nil {
		return err
	}
	for _, process := range c.ListProcesses() {
		if err := process.Start(); err != nil {
			return err
		}
	}
	readyContext, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if !current.IsInitialized {
		if err := c.initialize(readyContext); err != nil {
			return err
		}
		current.IsInitialized = true
		if err := c.writeJSONFile(settingsFileName, current); err != nil {
			return err
		}
	}
	if err := c.WaitUntilReady(readyContext); err != nil {
		return err
	}
	if c.options.OnRefusedWrites != nil {
		if err := c.waitUntilWritable(ctx); err != nil {
			return err
		}
	}
	return c.writeJSONFile(descriptionFileName, c)
}

func (c *Cluster) resolvePaths() (err error) {
	if c.options.Directory == "" {
		return errors.New("the data directory is not set")
	}
	if c.options.Executable == "" {
		c.options.Executable, err = os.Executable()
		if err != nil {
			return err
		}
	}
	for _, path := range []*string{&c.options.Directory, &c.options.Executable, &c.options.ConfigFile} {
		if *path != "" {
			*path, err = filepath.Abs(*path)
			if err != nil {
				return err
			}
		}
	}
	return os.MkdirAll(c.options.Directory, 0o755)
}

func (c *Cluster) resolveSettings() (settings, error) {
	current := settings{Version: settingsVersion, NodeCount: cmp.Or(c.options.NodeCount, DefaultNodeCount),
		BasePort: c.options.BasePort}
	path := filepath.Join(c.options.Directory, settingsFileName)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		current.Host, err = c.options.Host, nil
		if current.BasePort == 0 {
			current.BasePort, c.portReservation, err = ReservePorts()
		}
		return current, err
	}
	if err == nil {
		err = json.Unmarshal(data, &current)
	}
	switch {
	case err != nil:
		return current, fmt.Errorf("read %s: %w", path, err)
	case current.Version != settingsVersion:
		return current, fmt.Errorf("%s has version=%d, expected %d", path, current.Version, settingsVersion)
	case cmp.Or(c.options.NodeCount, current.NodeCount) != current.NodeCount ||
		cmp.Or(c.options.BasePort, current.BasePort) != current.BasePort:
		return current, fmt.Errorf("the cluster in %s has nodes=%d and base_port=%d, which cannot change; omit those "+
			"flags or use another directory",
			c.options.Directory, current.NodeCount, current.BasePort)
	}
	return current, nil
}

func (c *Cluster) writeJSONFile(name string, value any) error {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return renameio.WriteFile(filepath.Join(c.options.Directory, name), append(data, '\n'), 0o644)
}

// ListProcesses returns the simulator, if there is one, and the nodes.
func (c *Cluster) ListProcesses() []*Process {
	if c.ObjectStore == nil {
		return c.Nodes
	}
	return append([]*Process{c.ObjectStore}, c.Nodes...)
}

// ListURLs returns the URL of each node.
func (c *Cluster) ListURLs() []string {
	urls := make([]string, len(c.Nodes))
	for index, node := range c.Nodes {
		urls[index] = node.URL
	}
	return urls
}

// ReadURLs returns the node URLs of the cluster.json in directory.
func ReadURLs(directory string) ([]string, error) {
	data, err := os.ReadFile(filepath.Join(directory, descriptionFileName))
	if err != nil {
		return nil, err
	}
	var cluster Cluster
	if err := json.Unmarshal(data, &cluster); err != nil {
		return nil, fmt.Errorf("%s in %s: %w", descriptionFileName, directory, err)
	}
	return cluster.ListURLs(), nil
}

// pollProcess calls attempt with a client of target until it succeeds, ctx ends or any process exits.
func (c *Cluster) pollProcess(ctx context.Context, target *Process, attempt func(*client.Client) error) error {
	connection, err := client.New(client.Options{
		URLs: []string{target.URL}, APIKey: c.options.APIKey, RetryTimeout: -1, TLSConfig: target.tlsConfig,
	})
	if err != nil {
		return err
	}
	defer connection.Close()
	for {
		err := attempt(connection)
		if err == nil {
			return nil
		}
		if client.HasStatus(err, http.StatusUnauthorized) || client.HasStatus(err, http.StatusForbidden) ||
			client.HasStatus(err, http.StatusBadRequest) {
			return fmt.Errorf("%s: %w", target.Name, err)
		}
		for _, process := range c.ListProcesses() {
			if !process.IsRunning() {
				return fmt.Errorf("%s has exited; the end of %s:\n%s",
					process.Name, process.LogFile, process.ReadLogTail())
			}
		}
		select {
		case <-time.After(pollInterval):
		case <-ctx.Done():
			return fmt.Errorf("wait for %s (log: %s): %w; the last attempt failed: %w",
				target.Name, target.LogFile, context.Cause(ctx), err)
		}
	}
}

func (c *Cluster) initialize(ctx context.Context) error {
	return c.pollProcess(ctx, c.Nodes[0], func(connection *client.Client) error {
		err := connection.InitializeCluster(ctx, c.options.ShardCount, len(c.Nodes))
		if client.HasStatus(err, http.StatusConflict) { // An earlier attempt succeeded.
			return nil
		}
		return err
	})
}

// WaitUntilReady returns once every process is ready and every shard has a leader. All processes must be running.
func (c *Cluster) WaitUntilReady(ctx context.Context) error {
	for _, process := range c.ListProcesses() {
		err := c.pollProcess(ctx, process, func(connection *client.Client) error { return connection.CheckReady(ctx) })
		if err != nil {
			return err
		}
	}
	return c.pollProcess(ctx, c.Nodes[0], func(connection *client.Client) error {
		status, err := connection.GetStatus(ctx)
		if err == nil && (len(status.Shards) == 0 ||
			slices.ContainsFunc(status.Shards, func(s client.ShardStatus) bool { return s.Leader == "" })) {
			return errors.New("a shard has no leader")
		}
		return err
	})
}

func (c *Cluster) waitUntilWritable(ctx context.Context) error {
	reportTime, isReported := time.Now().Add(refusalReportDelay), false
	return c.pollProcess(ctx, c.Nodes[0], func(connection *client.Client) error {
		status, err := connection.GetStatus(ctx)
		if err != nil || status.Health.Writable {
			return err
		}
		if !isReported && time.Now().After(reportTime) {
			isReported = true
			c.options.OnRefusedWrites(c.Nodes[0], slices.DeleteFunc(status.Health.Problems, func(problem client.Problem) bool {
				return problem.Severity != client.SeverityCritical
			}))
		}
		return cmp.Or(admission.Sleep(ctx, writablePollInterval), errors.New("the cluster refuses writes"))
	})
}

// Stop ends the nodes and then the object store, within 15 s. The directory stays.
func (c *Cluster) Stop() {
	var group sync.WaitGroup
	for _, node := range c.Nodes {
		group.Go(func() { node.Stop(nodeStopTimeout) })
	}
	group.Wait()
	if c.ObjectStore != nil {
		c.ObjectStore.Stop(objectStoreStopTimeout)
	}
	if c.portReservation != nil {
		c.portReservation.Close()
	}
}
