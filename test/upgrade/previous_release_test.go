package upgrade_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/plog"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/devcluster"
	"github.com/epochstore/epochstore/internal/devcluster/devclustertest"
)

// previousReleaseCommit is release 0.4.0.
const previousReleaseCommit = "445fe1f5"

// buildPreviousRelease skips the test if the checkout lacks the history.
func buildPreviousRelease(t *testing.T) string {
	directory := t.TempDir()
	archive, executable := filepath.Join(directory, "source.tar"), filepath.Join(directory, "epochstore")
	output, err := exec.CommandContext(t.Context(), "git", "-C", "../..", "archive", "-o", archive,
		previousReleaseCommit).CombinedOutput()
	if err != nil {
		t.Skipf("commit=%s is not available: %v: %s", previousReleaseCommit, err, output)
	}
	runTar(t, "-xf", archive, "-C", directory)
	output, err = exec.CommandContext(t.Context(), "go", "-C", directory, "build", "-buildvcs=false", "-o", executable,
		"./cmd/epochstore").CombinedOutput()
	if err != nil {
		t.Fatalf("build commit=%s: %v\n%s", previousReleaseCommit, err, output)
	}
	return executable
}

// senderKind is one way to identify and to route batches.
type senderKind struct {
	source               string
	hostCount, bodyBytes int
	isSequenced, hasID   bool
	isCompressed         bool
}

var senderKinds = []senderKind{
	{source: "sequenced", hostCount: 1, bodyBytes: 100, isSequenced: true},
	{source: "identified", hostCount: 1, bodyBytes: 100, hasID: true, isCompressed: true},
	{source: "gateway", hostCount: 4, bodyBytes: 16 << 10, hasID: true},
	{source: "compressing-gateway", hostCount: 4, bodyBytes: 16 << 10, hasID: true, isCompressed: true},
	{source: "small-gateway", hostCount: 4, bodyBytes: 100, hasID: true},
	{hostCount: 1, bodyBytes: 100},
	{hostCount: 4, bodyBytes: 100, isCompressed: true},
}

func (k senderKind) buildBatch(service string, number int) client.Batch {
	logs := plog.NewLogs()
	for host := range k.hostCount {
		group := logs.ResourceLogs().AppendEmpty()
		group.Resource().Attributes().PutStr("service.name", service)
		group.Resource().Attributes().PutStr("host.name", fmt.Sprint("host-", host))
		record := group.ScopeLogs().AppendEmpty().LogRecords().AppendEmpty()
		record.SetTimestamp(pcommon.NewTimestampFromTime(time.Now()) | 1)
		record.Body().SetStr(fmt.Sprint(number, " ", strings.Repeat("x ", k.bodyBytes/2)))
	}
	batch := client.Batch{StreamKey: client.StreamKey{Signal: client.Logs, Source: k.source}}
	batch.Body, _ = new(plog.ProtoMarshaler).MarshalLogs(logs) // It never fails.
	if k.isCompressed {
		batch.Body, batch.Encoding = zstd.EncodeTo(nil, batch.Body), "zstd"
	}
	if k.isSequenced {
		batch.Sequence = uint64(number)
	} else if k.hasID {
		batch.ID = fmt.Sprint("batch-", number)
	}
	return batch
}

// mixedCluster is a cluster of two releases, with all that it has acknowledged and returned.
type mixedCluster struct {
	rollingCluster
	store        *client.Client
	batches      [][]client.Batch // By senderKinds.
	commitTokens []string
	// pinnedReads has the responses under each snapshot, and issuers the executable of the node that created it.
	pinnedReads map[string][]byte
	issuers     map[string]string
}

// runUnderLoad calls step while each kind of sender sends batches and repeats earlier ones.
func (c *mixedCluster) runUnderLoad(step func()) {
	var senders sync.WaitGroup
	var isStopping atomic.Bool
	var mutex sync.Mutex
	for index, kind := range senderKinds {
		senders.Go(func() {
			for ; !isStopping.Load(); time.Sleep(50 * time.Millisecond) {
				batch := kind.buildBatch(fmt.Sprint("sender-", index), len(c.batches[index])+1)
				acknowledgement, err := c.store.SendBatch(c.t.Context(), batch)
				if err != nil {
					c.t.Errorf("%+v: %v", kind, err)
					return
				}
				c.batches[index] = append(c.batches[index], batch)
				mutex.Lock()
				c.commitTokens = append(c.commitTokens, acknowledgement.CommitToken)
				mutex.Unlock()
				count := len(c.batches[index])
				for _, earlierIndex := range []int{count / 2, max(count-10, 0), count - 1} {
					retry, err := c.store.SendBatch(c.t.Context(), c.batches[index][earlierIndex])
					if err != nil || !retry.IsDuplicate {
						c.t.Errorf("%+v: the retry of batch %d of %d returned %+v, error=%v",
							kind, earlierIndex+1, count, retry, err)
						return
					}
				}
			}
		})
	}
	defer senders.Wait()
	defer isStopping.Store(true)
	step()
}

// readPinned returns the counts of each service, followed by its coverage and its first rows.
func (c *mixedCluster) readPinned(connection *client.Client, snapshot string) ([]byte, error) {
	var content []byte
	for _, pinnedRead := range []read{
		{Method: http.MethodPost, Path: "/api/v1/query", Request: fmt.Appendf(nil,
			`{"snapshot": %q, "signal": "logs", "group_by": ["service"], "aggregates": [{"op": "count"}]}`, snapshot)},
		{Method: http.MethodGet, Path: "/api/v1/origins?snapshot=" + snapshot},
		{Method: http.MethodPost, Path: "/api/v1/query",
			Request: fmt.Appendf(nil, `{"snapshot": %q, "signal": "logs", "limit": 5}`, snapshot)},
	} {
		body, err := pinnedRead.send(c.t, connection)
		if err != nil {
			return nil, err
		}
		content = append(content, body...)
	}
	return content, nil
}

// checkSnapshots pins a snapshot on one node and expects exact counts in it. Every node must return the first bytes of
// each snapshot that its release issued, and 410 for the others.
func (c *mixedCluster) checkSnapshots(nodeIndex int) {
	snapshot, err := c.clients[nodeIndex].CreateSnapshot(c.t.Context(), c.commitTokens...)
	requireSuccess(c.t, err)
	content, err := c.readPinned(c.clients[nodeIndex], snapshot.ID)
	requireSuccess(c.t, err)
	c.pinnedReads[snapshot.ID], c.issuers[snapshot.ID], c.commitTokens = content, c.Nodes[nodeIndex].Argv[0], nil
	var counts struct{ Rows []struct{ Values []int } }
	requireSuccess(c.t, json.NewDecoder(bytes.NewReader(content)).Decode(&counts))
	for index, kind := range senderKinds {
		if expected := kind.hostCount * len(c.batches[index]); index >= len(counts.Rows) ||
			counts.Rows[index].Values[0] != expected {
			c.t.Fatalf("%+v: counts=%v, expected %d at index=%d", kind, counts.Rows, expected, index)
		}
	}
	for id, expected := range c.pinnedReads {
		for index, node := range c.Nodes {
			actual, err := c.readPinned(c.clients[index], id)
			if isIssuer := node.Argv[0] == c.issuers[id]; (isIssuer && !bytes.Equal(actual, expected)) ||
				(!isIssuer && !client.HasStatus(err, http.StatusGone)) {
				c.t.Fatalf("%s with is_issuer=%t returned error=%v and %.1000s under snapshot=%s, first %.1000s",
					node.Name, isIssuer, err, actual, id, expected)
			}
		}
	}
}

func TestPreviousReleaseRollsToThisOneAndBack(t *testing.T) {
	previous, current := buildPreviousRelease(t), devclustertest.GetExecutable()
	processes, store := devclustertest.Start(t, devcluster.Options{NodeCount: 4, Executable: previous},
		rollingConfiguration)
	c := &mixedCluster{
		rollingCluster: rollingCluster{Cluster: processes, t: t, clients: connectToEachNode(t, processes)},
		store:          store, batches: make([][]client.Batch, len(senderKinds)),
		pinnedReads: map[string][]byte{}, issuers: map[string]string{},
	}
	c.runUnderLoad(func() { time.Sleep(loadTimePerStep) })
	c.checkSnapshots(0)
	for _, executable := range []string{current, previous, current} {
		for index := range c.Nodes {
			c.runUnderLoad(func() { c.restartNode(index, executable) })
			c.checkSnapshots(index)
		}
	}
	c.runUnderLoad(func() {
		requireSuccess(t, store.FinalizeUpgrade(t.Context()))
		c.restartNode(0, current)
		requireSuccess(t, store.Compact(t.Context()))
	})
	c.checkSnapshots(0)
	for id := range c.pinnedReads {
		requireSuccess(t, store.ReleaseSnapshot(t.Context(), id))
	}
	if page, err := store.ListSnapshots(t.Context(), "", 0); err != nil || len(page.Snapshots) > 0 {
		t.Errorf("snapshots=%v remain after their release, error=%v", page.Snapshots, err)
	}
	requireNoRetiredState(t, filepath.Dir(c.Nodes[0].DataDirectory))
}
