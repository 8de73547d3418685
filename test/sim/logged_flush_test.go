package sim_test

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	logspb "go.opentelemetry.io/proto/otlp/logs/v1"
	"google.golang.org/protobuf/proto"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/simtest"
	"github.com/epochstore/epochstore/internal/waittest"
)

const (
	loggedFlushConfig = "tiers: {merge_delay: %s}\ncluster: {flush_interval: 2s, replacement_delay: 1h}\n"
	// flushTime covers a flush and the release of its memory.
	flushTime       = 6 * time.Second
	recordsPerBatch = 50
	// rereadTimeout is far below the merge delay, and the minute after which a pin reads the newest files anyway.
	rereadTimeout = 20 * time.Second
)

// flushedCluster has five nodes and one shard, whose flushes have one batch each.
type flushedCluster struct {
	*simtest.Cluster
	t          *testing.T
	batchCount uint64
	// endsSnapshots is set by a recovery that has restarted groups, because the rebooted disks were not yet verified.
	endsSnapshots bool
}

func startFlushedCluster(t *testing.T, mergeDelay time.Duration) *flushedCluster {
	c := &flushedCluster{t: t, Cluster: simtest.Start(t, simtest.Options{
		ShardCount: 1, Config: fmt.Sprintf(loggedFlushConfig, mergeDelay),
	})}
	c.WaitUntilHealthy()
	time.Sleep(time.Second) // The leader reports its voters.
	c.flushBatch()
	return c
}

func (c *flushedCluster) flushBatch() {
	records := make([]*logspb.LogRecord, recordsPerBatch)
	for index := range records {
		records[index] = &logspb.LogRecord{
			TimeUnixNano: uint64(time.Now().UnixNano()) - uint64(index), SeverityText: fmt.Sprint("record ", index),
		}
	}
	body, err := proto.Marshal(&logspb.LogsData{
		ResourceLogs: []*logspb.ResourceLogs{{ScopeLogs: []*logspb.ScopeLogs{{LogRecords: records}}}},
	})
	requireSuccess(c.t, err)
	c.batchCount++
	_, err = c.Client.SendBatch(c.t.Context(), client.Batch{
		StreamKey: client.StreamKey{Source: "host", Signal: client.Logs}, Sequence: c.batchCount,
		Payload: client.Payload{Body: body},
	})
	requireSuccess(c.t, err)
	time.Sleep(flushTime)
}

type storedFile struct {
	node *simtest.Node
	path string
}

// listFilesWithTwoCopies returns the copies of each part that has exactly two files. A batch index has three.
func (c *flushedCluster) listFilesWithTwoCopies() (parts [][]storedFile) {
	filesByContents := map[string][]storedFile{}
	for _, member := range c.Nodes {
		// The directory of a destroyed disk is absent.
		_ = filepath.WalkDir(filepath.Join(member.GetDataDirectory(), "parts"), func(path string, _ fs.DirEntry, _ error) error {
			if contents, err := os.ReadFile(path); err == nil && strings.HasSuffix(path, ".part") {
				filesByContents[string(contents)] = append(filesByContents[string(contents)], storedFile{member, path})
			}
			return nil
		})
	}
	for _, files := range filesByContents {
		if len(files) == 2 {
			parts = append(parts, files)
		}
	}
	return parts
}

func (c *flushedCluster) findOnlyFlush() []storedFile {
	parts := c.listFilesWithTwoCopies()
	if len(parts) != 1 {
		c.t.Fatalf("part_count=%d has two files, expected 1", len(parts))
	}
	return parts[0]
}

// expectRows reads on each running node.
func (c *flushedCluster) expectRows(snapshot string, batchCount uint64) {
	c.t.Helper()
	for _, member := range c.Nodes {
		if !member.IsRunning() {
			continue
		}
		reader := c.NewClient(client.Options{URLs: []string{member.URL}, RetryTimeout: -1})
		waittest.WaitForSuccess(c.t, rereadTimeout, func() error {
			ctx, cancel := context.WithTimeout(c.t.Context(), rereadTimeout/4)
			defer cancel()
			result, err := reader.Query(ctx, client.QueryRequest{Signal: client.Logs, Snapshot: snapshot, Limit: 1000})
			if expected := int(batchCount) * recordsPerBatch; err == nil && len(result.Rows) != expected {
				c.t.Fatalf("snapshot=%q has row_count=%d, expected %d", snapshot, len(result.Rows), expected)
			}
			return err
		})
	}
}

func (c *flushedCluster) pinSnapshot() string {
	snapshot, err := c.Client.CreateSnapshot(c.t.Context())
	requireSuccess(c.t, err)
	return snapshot.ID
}

func TestFlushWhoseFilesFailIsRepeatedFromTheLog(t *testing.T) {
	t.Parallel()
	for name, inject := range map[string]func(*flushedCluster, []storedFile){
		"two lost machines": func(_ *flushedCluster, files []storedFile) {
			files[0].node.DestroyDisk()
			files[1].node.DestroyDisk()
		},
		"a corrupt file and a lost machine": func(c *flushedCluster, files []storedFile) {
			contents, err := os.ReadFile(files[1].path)
			requireSuccess(c.t, err)
			requireSuccess(c.t, os.WriteFile(files[1].path, make([]byte, len(contents)), 0o600))
			files[0].node.DestroyDisk()
		},
		"two lost machines after a restart of all": func(c *flushedCluster, files []storedFile) {
			for _, member := range c.Nodes {
				member.CutPower()
			}
			for _, member := range c.Nodes {
				member.Start()
			}
			c.WaitUntilHealthy()
			time.Sleep(flushTime)
			files[0].node.DestroyDisk()
			files[1].node.DestroyDisk()
		},
		"two machines that are lost in a power loss of all": func(c *flushedCluster, files []storedFile) {
			for _, member := range c.Nodes {
				member.CutPower()
			}
			for _, member := range c.Nodes {
				if !slices.ContainsFunc(files, func(file storedFile) bool { return file.node == member }) {
					member.Start()
				}
			}
			waittest.WaitForSuccess(c.t, time.Minute, func() error {
				recovery, err := c.Client.Recover(c.t.Context(),
					client.RecoveryRequest{Nodes: []string{files[0].node.Name, files[1].node.Name}, AcceptLoss: true})
				if c.endsSnapshots = c.endsSnapshots || recovery.EndsSnapshots; recovery.LostPartRows > 0 {
					c.t.Fatalf("recovery=%+v, expected no loss", recovery)
				}
				return err
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			simtest.Run(t, func(t *testing.T) {
				c := startFlushedCluster(t, 100*time.Second)
				files, snapshot := c.findOnlyFlush(), c.pinSnapshot()
				c.flushBatch() // The log must outlast the release of a later flush.
				inject(c, files)
				snapshotBatchCount := uint64(1)
				if c.endsSnapshots {
					snapshot, snapshotBatchCount = c.pinSnapshot(), 2
				}
				c.expectRows(snapshot, snapshotBatchCount)
				c.expectRows("", 2)
				c.flushBatch()
				requireSuccess(t, c.Client.Compact(t.Context()))
				c.expectRows(snapshot, snapshotBatchCount)
				c.expectRows("", 3)
			})
		})
	}
}

func TestPinReadsTheMergedPartIfTheFilesOfItsFlushAreLost(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		c := startFlushedCluster(t, 100*time.Second)
		files, snapshot := c.findOnlyFlush(), c.pinSnapshot()
		requireSuccess(t, c.Client.Compact(t.Context()))
		time.Sleep(time.Second)
		files[0].node.DestroyDisk()
		files[1].node.DestroyDisk()
		c.expectRows(snapshot, 1)
	})
}

func TestFlushGetsAThirdFileIfItsMergeIsNotDueSoon(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		c := startFlushedCluster(t, time.Hour)
		time.Sleep(flushTime)
		if parts := c.listFilesWithTwoCopies(); len(parts) > 0 {
			t.Errorf("part_count=%d has only two files", len(parts))
		}
		if !slices.ContainsFunc(c.Nodes, func(member *simtest.Node) bool {
			snapshots, _ := filepath.Glob(filepath.Join(member.GetDataDirectory(), "raft", "*.snapshot"))
			return len(snapshots) > 0
		}) {
			t.Error("no replica has compacted its log")
		}
	})
}

func TestZoneReturnsWithASnapshotInsteadOfTheFlushedEntries(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		c := &flushedCluster{t: t, Cluster: simtest.Start(t, simtest.Options{
			ShardCount: 1, Zones: []string{"a", "b", "c"},
			Config: "tiers: {merge_delay: 100s}\ncluster: {flush_interval: 2s}\n",
		})}
		c.WaitUntilHealthy()
		time.Sleep(time.Second) // The leader reports its voters.
		c.flushBatch()
		zoneNodes := c.ListZoneNodes("a")
		for _, member := range zoneNodes {
			member.Kill()
		}
		for range 45 * time.Second / flushTime {
			c.flushBatch()
		}
		for _, member := range zoneNodes {
			member.Start()
		}
		c.WaitUntilHealthy()
		for _, member := range zoneNodes {
			waittest.WaitForSuccess(t, 5*time.Second, func() error {
				log, err := os.ReadFile(member.LogFile)
				if err == nil && !regexp.MustCompile(`received a snapshot.* group=1 `).Match(log) {
					err = fmt.Errorf("node=%s has received no snapshot of the shard", member.Name)
				}
				return err
			})
		}
		c.expectRows("", c.batchCount)
		// The objects and the remaining files replace the log.
		for _, member := range c.ListZoneNodes("b") {
			member.DestroyDisk()
		}
		c.expectRows("", c.batchCount)
	})
}
