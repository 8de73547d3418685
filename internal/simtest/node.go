package simtest

import (
	"context"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/devcluster"
	"github.com/epochstore/epochstore/internal/memnet"
	"github.com/epochstore/epochstore/internal/node"
	"github.com/epochstore/epochstore/internal/wal"
	"github.com/epochstore/epochstore/internal/wal/waltest"
)

const (
	httpPort, grpcPort, rpcPort = 4318, 4317, 4319
	defaultSyncDelay            = time.Millisecond
	// exitDuration is the time after which the goroutines of an ended process no longer use its files.
	exitDuration = time.Minute

	dataDirectoryName, stampDirectoryName = "data", "stamps"
)

// Node is one machine with its disk.
type Node struct {
	Name string
	URL  string
	// Options apply to the next Start, which sets DataDirectory, Logger and Platform.
	Options node.Options
	LogFile string

	cluster        *Cluster
	ip             netip.Addr
	log            *os.File
	syncDelayNanos atomic.Int64
	directory      string   // Has the data and the stamps.
	process        *process // The last one.
}

// process is one call of node.Run. Goroutines cannot be killed, so after a crash it shuts down without a network and
// without a log, in a directory that the Node has left.
type process struct {
	host         *memnet.Host
	cancel       context.CancelFunc
	exited       chan struct{}
	hasEnded     atomic.Bool
	logLevel     slog.LevelVar
	logDirectory atomic.Pointer[waltest.Directory]
}

func newNode(c *Cluster, ip netip.Addr, options node.Options) *Node {
	n := &Node{
		Name: options.Name, URL: "http://" + options.HTTPAddress, Options: options, cluster: c, ip: ip,
		LogFile: filepath.Join(c.getLogDirectory(), options.Name+".log"),
	}
	n.SetSyncDelay(defaultSyncDelay)
	n.directory = n.createDirectory()
	requireSuccess(c.t, os.MkdirAll(c.getLogDirectory(), 0o750))
	var err error
	n.log, err = os.Create(n.LogFile)
	requireSuccess(c.t, err)
	return n
}

func (n *Node) getIP() netip.Addr { return n.ip }

func (n *Node) createDirectory() string {
	directory, err := os.MkdirTemp(n.cluster.directory, n.Name+"-")
	requireSuccess(n.cluster.t, err)
	return directory
}

// GetDataDirectory returns the node's files. The path changes with each Stop, Kill, CutPower and DestroyDisk.
func (n *Node) GetDataDirectory() string { return filepath.Join(n.directory, dataDirectoryName) }

// SetSyncDelay sets the duration of each sync of the write-ahead log. Default: 1 ms.
func (n *Node) SetSyncDelay(delay time.Duration) { n.syncDelayNanos.Store(int64(delay)) }

func (n *Node) getSyncDelay() time.Duration { return time.Duration(n.syncDelayNanos.Load()) }

// IsRunning reports whether the node has been started and has not ended.
func (n *Node) IsRunning() bool { return n.process != nil && !n.process.hasEnded.Load() }

// Start starts the node on its present disk, and does not wait until it is ready.
func (n *Node) Start() {
	t := n.cluster.t
	if n.IsRunning() {
		t.Fatalf("%s is already running", n.Name)
	}
	ctx, cancel := context.WithCancel(context.Background())
	p := &process{host: n.cluster.network.StartHost(n.ip), cancel: cancel, exited: make(chan struct{})}
	n.process = p
	options := n.Options
	options.DataDirectory = n.GetDataDirectory()
	options.Logger = slog.New(slog.NewTextHandler(n.log, &slog.HandlerOptions{Level: &p.logLevel}))
	options.Platform = node.Platform{
		Listen: p.host.Listen, Dial: p.host.Dial, SharesProcess: true,
		StampDirectory: filepath.Join(n.directory, stampDirectoryName),
		OpenLogDirectory: func(path string) (wal.FileSystem, error) {
			directory, err := waltest.OpenDirectory(path, n.getSyncDelay)
			p.logDirectory.Store(directory)
			return directory, err
		},
	}
	requireSuccess(t, os.MkdirAll(options.Platform.StampDirectory, 0o750))
	go func() {
		defer close(p.exited)
		if err := node.Run(ctx, options); !p.hasEnded.Load() && (err != nil || ctx.Err() == nil) {
			t.Errorf("%s has exited: %v", n.Name, err)
			p.hasEnded.Store(true)
		}
	}()
}

// Stop shuts the node down as SIGTERM does, and waits for that.
func (n *Node) Stop() {
	if n.IsRunning() {
		n.process.cancel()
		<-n.process.exited
		n.Kill() // Tasks can outlast the timeout of the shutdown.
	}
}

// Restart is Stop and Start.
func (n *Node) Restart() {
	n.Stop()
	n.Start()
}

// Kill ends the node as SIGKILL does: its peers get resets, and all that it has written stays.
func (n *Node) Kill() {
	if n.IsRunning() {
		n.copyDirectory()
		n.abort()
	}
}

// CutPower ends the node silently. Its volatile stamp and a random part of the unsynced writes of its write-ahead log
// are lost. Other files keep all writes. It returns the number of sectors that have lost a write.
func (n *Node) CutPower() (lostSectorCount int) {
	if n.IsRunning() {
		n.copyDirectory()
		if directory := n.process.logDirectory.Load(); directory != nil {
			var err error
			copyPath := filepath.Join(n.GetDataDirectory(), "raft")
			lostSectorCount, err = directory.ApplyPowerLoss(copyPath, n.cluster.random)
			requireSuccess(n.cluster.t, err)
		}
		n.process.host.PowerOff()
		n.abort()
	}
	requireSuccess(n.cluster.t, os.RemoveAll(filepath.Join(n.directory, stampDirectoryName)))
	return lostSectorCount
}

// DestroyDisk cuts the power and deletes all files. The next Start joins under the same name, with a new identity.
func (n *Node) DestroyDisk() {
	n.CutPower()
	requireSuccess(n.cluster.t, os.RemoveAll(n.GetDataDirectory()))
}

// copyDirectory continues with a copy of the files. No other goroutine runs from the start of the copy until the caller
// waits, so the copy is the state of one instant.
func (n *Node) copyDirectory() {
	synctest.Wait()
	previous := n.directory
	n.directory = n.createDirectory()
	requireSuccess(n.cluster.t, os.CopyFS(n.directory, os.DirFS(previous)))
	time.AfterFunc(exitDuration, func() { _ = os.RemoveAll(previous) }) // The test's cleanup removes any rest.
}

// abort ends the process without preserving its files.
func (n *Node) abort() {
	p := n.process
	if !p.hasEnded.Swap(true) {
		_, _ = fmt.Fprintf(n.log, "time=%s the process has ended\n", time.Now().UTC().Format(time.RFC3339Nano))
	}
	p.logLevel.Set(slog.LevelError + 1)
	p.host.Kill()
	p.cancel()
}

func (n *Node) checkLog() {
	t, logReader := n.cluster.t, devcluster.Process{Name: n.Name, LogFile: n.LogFile}
	if err := logReader.CheckLog(); err != nil {
		t.Error(err)
	}
	if t.Failed() {
		t.Logf("the end of the log of %s (%s keeps all):\n%s", n.Name, logDirectoryVariable, logReader.ReadLogTail())
	}
}
