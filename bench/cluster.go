package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/devcluster"
)

const (
	pinnedCoreCount = 16
	stopTimeout     = time.Minute
	retryTimeout    = time.Minute
)

// launcher starts the local clusters of one benchmark.
type launcher struct {
	options          devcluster.Options
	workDirectory    string
	cpuList          string
	coresPerNode     int
	profileDirectory string
	outputFile       string
	shouldKeep       bool
}

func (l *launcher) register(flags *pflag.FlagSet) {
	defaultCPUList := ""
	if runtime.NumCPU() > pinnedCoreCount && runtime.GOOS == "linux" {
		defaultCPUList = fmt.Sprintf("0-%d", pinnedCoreCount-1)
	}
	flags.StringVar(&l.workDirectory, "work-dir", os.TempDir(), "parent of the temporary data directory")
	flags.BoolVar(&l.shouldKeep, "keep", false, "keep the temporary data directory and its logs")
	flags.StringVar(&l.options.Executable,
		"executable", "", "epochstore binary to measure (default: build this checkout)")
	flags.StringVar(&l.options.ConfigFile, "config", "", "YAML configuration file of the nodes")
	flags.IntVar(&l.options.NodeCount, "nodes", devcluster.DefaultNodeCount, "number of nodes")
	flags.IntVar(&l.options.ShardCount, "shards", 0, "number of shards (default: 2 per node)")
	flags.IntVar(&l.options.BasePort, "base-port", 0, "first HTTP port (default: a free range)")
	flags.StringVar(&l.cpuList, "cpus", defaultCPUList,
		"CPU list for taskset, shared by all nodes; empty disables pinning")
	flags.IntVar(&l.coresPerNode, "cores-per-node", 0,
		"replaces --cpus: each node gets this many CPUs of its own, from 0")
	flags.StringVar(&l.profileDirectory, "profile-dir", "", "write a CPU profile of each node here")
	flags.StringVar(&l.outputFile, "output", "", "also write the results to this JSON file")
}

// run creates the work directory and the binary, and calls benchmark.
func (l *launcher) run(benchmark func() error) (err error) {
	if err := os.MkdirAll(l.workDirectory, 0o755); err != nil {
		return err
	}
	l.workDirectory, err = os.MkdirTemp(l.workDirectory, "epochstore-bench-")
	if err != nil {
		return err
	}
	if l.shouldKeep {
		log.Printf("data and logs are kept in %s", l.workDirectory)
	} else {
		defer os.RemoveAll(l.workDirectory)
	}
	if l.options.Executable == "" {
		l.options.Executable, err = devcluster.BuildExecutable(l.workDirectory)
		if err != nil {
			return err
		}
	}
	if l.cpuList != "" || l.coresPerNode > 0 {
		taskset, err := exec.LookPath("taskset")
		if err != nil {
			return fmt.Errorf(`pin the nodes to cpus=%s (--cpus="" disables this): %w`, l.cpuList, err)
		}
		l.options.CommandPrefix = []string{taskset, "-c", l.cpuList}
	}
	if l.coresPerNode > 0 {
		l.options.BeforeStart = func(cluster *devcluster.Cluster) error {
			for index, node := range cluster.Nodes {
				node.Argv[len(l.options.CommandPrefix)-1] = fmt.Sprintf("%d-%d", index*l.coresPerNode,
					(index+1)*l.coresPerNode-1)
			}
			return nil
		}
	}
	l.options.OnExit = func(process *devcluster.Process, err error) {
		log.Printf("%s exited: %v; the end of its log:\n%s", process.Name, err, process.ReadLogTail())
	}
	return benchmark()
}

// localCluster is a running cluster with a client of all its nodes.
type localCluster struct {
	*devcluster.Cluster
	client *client.Client
}

// withCluster starts or resumes the cluster in directory, calls use and stops the cluster.
func (l *launcher) withCluster(ctx context.Context, directory string, use func(*localCluster) error) error {
	options := l.options
	options.Directory = directory
	cluster, err := devcluster.Start(ctx, options)
	if err != nil {
		return err
	}
	defer cluster.Stop()
	connection, err := client.New(client.Options{
		URLs: cluster.ListURLs(), TLSConfig: cluster.GetClientTLS(), RetryTimeout: retryTimeout,
	})
	if err != nil {
		return err
	}
	defer connection.Close()
	err = use(&localCluster{cluster, connection})
	for _, node := range cluster.Nodes {
		err = errors.Join(err, node.CheckLog())
	}
	return err
}

// getCPUSeconds returns the user and system time of the running nodes, or 0 for a nil cluster.
func (c *localCluster) getCPUSeconds() float64 {
	if c == nil {
		return 0
	}
	return getCPUSeconds(c.Nodes...)
}

// getCPUSeconds returns the user and system time of the running processes, or 0 on a system without /proc.
func getCPUSeconds(processes ...*devcluster.Process) (seconds float64) {
	for _, child := range processes {
		if process, err := procfs.NewProc(child.PID); err == nil {
			if stat, err := process.Stat(); err == nil {
				seconds += stat.CPUTime()
			}
		}
	}
	return seconds
}

// getPeakMemoryBytes returns the highest peak resident set size of any node.
func (c *localCluster) getPeakMemoryBytes() uint64 { return getPeakMemoryBytes(c.Nodes...) }

func getPeakMemoryBytes(processes ...*devcluster.Process) (peakBytes uint64) {
	for _, child := range processes {
		if process, err := procfs.NewProc(child.PID); err == nil {
			if status, err := process.NewStatus(); err == nil {
				peakBytes = max(peakBytes, status.VmHWM)
			}
		}
	}
	return peakBytes
}

// restart stops all nodes and starts them again.
func (c *localCluster) restart(ctx context.Context) error {
	var group sync.WaitGroup
	for _, node := range c.Nodes {
		group.Go(func() { node.Stop(stopTimeout) })
	}
	group.Wait()
	return c.startStoppedNodes(ctx)
}

func (c *localCluster) startStoppedNodes(ctx context.Context) error {
	for _, node := range c.Nodes {
		if !node.IsRunning() {
			if err := node.Start(); err != nil {
				return err
			}
		}
	}
	ctx, cancel := context.WithTimeout(ctx, 2*retryTimeout)
	defer cancel()
	return c.WaitUntilReady(ctx)
}

// forEachNode calls use concurrently with a client of each single URL of options.
func forEachNode(options client.Options, use func(nodeIndex int, connection *client.Client) error) error {
	var group errgroup.Group
	for index, url := range options.URLs {
		nodeOptions := options
		nodeOptions.URLs, nodeOptions.RetryTimeout = []string{url}, -1
		group.Go(func() error {
			connection, err := client.New(nodeOptions)
			if err != nil {
				return err
			}
			defer connection.Close()
			return use(index, connection)
		})
	}
	return group.Wait()
}

// startProfiles records a CPU profile of each URL if --profile-dir is set. The result waits for the files.
func (l *launcher) startProfiles(
	ctx context.Context, options client.Options, name string, duration time.Duration,
) (wait func()) {
	saveProfile := func(nodeIndex int, connection *client.Client) error {
		response, err := connection.Call(ctx, http.MethodGet,
			fmt.Sprintf("/debug/pprof/profile?seconds=%.0f", max(1, duration.Seconds())), nil, nil)
		if err != nil {
			return err
		}
		if err := os.MkdirAll(l.profileDirectory, 0o755); err != nil {
			return err
		}
		return os.WriteFile(filepath.Join(l.profileDirectory, fmt.Sprintf("%s-node-%d.pprof", name, nodeIndex+1)),
			response.Body, 0o644)
	}
	var group sync.WaitGroup
	if l.profileDirectory != "" {
		group.Go(func() {
			if err := forEachNode(options, saveProfile); err != nil {
				log.Printf("a profile is missing: %v", err)
			}
		})
	}
	return group.Wait
}

// cloneDirectory copies a stopped cluster. Parts and objects are immutable, so they are hard-linked where possible.
func cloneDirectory(source, destination string) error {
	return fs.WalkDir(os.DirFS(source), ".", func(path string, entry fs.DirEntry, err error) error {
		sourcePath, destinationPath := filepath.Join(source, path), filepath.Join(destination, path)
		if err != nil {
			return err
		}
		if entry.IsDir() {
			return os.MkdirAll(destinationPath, 0o755)
		}
		directories := strings.Split(filepath.Dir(path), "/")
		if (slices.Contains(directories, "parts") || directories[0] == "object-store") &&
			os.Link(sourcePath, destinationPath) == nil {
			return nil
		}
		content, err := os.ReadFile(sourcePath)
		if err != nil {
			return err
		}
		return os.WriteFile(destinationPath, content, 0o644)
	})
}

func formatTiers(status client.Status) string {
	var parts []string
	for _, tier := range []string{"hot", "warm", "cold"} {
		parts = append(parts, fmt.Sprintf("%s %.0f MB in %d files", tier, float64(status.Tiers[tier].Bytes)/1e6,
			status.Tiers[tier].Files))
	}
	return strings.Join(parts, ", ")
}
