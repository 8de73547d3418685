package upgrade_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os/exec"
	"path/filepath"
	"regexp"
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

// previousCommit is that of the release from which a cluster can roll to this one.
const previousCommit = "ce2f2be7"

// changedReads matches the paths whose results differ between the two releases.
var changedReads = regexp.MustCompile(`/investigations$`)

// buildRelease skips the test if the checkout lacks the history.
func buildRelease(t *testing.T, commit string) string {
	directory := t.TempDir()
	archive, executable := filepath.Join(directory, "source.tar"), filepath.Join(directory, "epochstore")
	output, err := exec.CommandContext(t.Context(), "git", "-C", "../..", "archive", "-o", archive,
		commit).CombinedOutput()
	if err != nil {
		t.Skipf("commit=%s is not available: %v: %s", commit, err, output)
	}
	runTar(t, "-xf", archive, "-C", directory)
	output, err = exec.CommandContext(t.Context(), "go", "-C", directory, "build", "-buildvcs=false", "-o", executable,
		"./cmd/epochstore").CombinedOutput()
	if err != nil {
		t.Fatalf("build commit=%s: %v\n%s", commit, err, output)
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
	pinnedReads map[string][]read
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

// listPinnedReads starts with the counts of each service.
func listPinnedReads(snapshot string) []read {
	return append([]read{
		{Method: http.MethodPost, Path: "/api/v1/query", Request: fmt.Appendf(nil,
			`{"snapshot": %q, "signal": "logs", "group_by": ["service"], "aggregates": [{"op": "count"}]}`, snapshot)},
		{Method: http.MethodGet, Path: "/api/v1/origins?snapshot=" + snapshot},
		{Method: http.MethodPost, Path: "/api/v1/query",
			Request: fmt.Appendf(nil, `{"snapshot": %q, "signal": "logs", "limit": 5}`, snapshot)},
		{Method: http.MethodGet, Path: "/loki/api/v1/query_range?limit=5&snapshot=" + snapshot + "&query=" +
			url.QueryEscape(`{service_name="sender-0"}`)},
	}, listReinterpretedReads(snapshot)...)
}

// checkSnapshots pins a snapshot on one node and expects exact counts in it. Every node must return the first bytes of
// each snapshot that its release issued. This release must also return those of the reads that it has not changed.
// The other reads get 410.
func (c *mixedCluster) checkSnapshots(nodeIndex int) {
	snapshot, err := c.clients[nodeIndex].CreateSnapshot(c.t.Context(), c.commitTokens...)
	requireSuccess(c.t, err)
	pinnedReads := listPinnedReads(snapshot.ID)
	for signal, filter := range map[string]string{
		"logs": `"service", "value": "sender-0"`, "traces": `"status", "value": "error"`, "metrics": `"attr.prometheus_replica", "value": "1"`,
	} {
		pinnedReads = append(pinnedReads, read{Method: http.MethodPost, Path: "/api/v1/compare", Request: fmt.Appendf(nil,
			`{"snapshot": %q, "signal": %q, "selection": {"filter": [{"op": "=", "field": %s}]}}`, snapshot.ID, signal, filter)})
	}
	for _, pinnedRead := range pinnedReads {
		pinnedRead.Response, err = pinnedRead.send(c.t, c.clients[nodeIndex])
		requireSuccess(c.t, err)
		c.pinnedReads[snapshot.ID] = append(c.pinnedReads[snapshot.ID], pinnedRead)
	}
	c.issuers[snapshot.ID], c.commitTokens = c.Nodes[nodeIndex].Argv[0], nil
	var counts struct{ Rows []struct{ Values []int } }
	requireSuccess(c.t, json.Unmarshal(c.pinnedReads[snapshot.ID][0].Response, &counts))
	for index, kind := range senderKinds {
		if expected := kind.hostCount * len(c.batches[index]); index >= len(counts.Rows) ||
			counts.Rows[index].Values[0] != expected {
			c.t.Fatalf("%+v: counts=%v, expected %d at index=%d", kind, counts.Rows, expected, index)
		}
	}
	for id, reads := range c.pinnedReads {
		for _, pinnedRead := range reads {
			c.checkPinnedRead(pinnedRead, c.issuers[id])
		}
	}
}

func (c *mixedCluster) checkPinnedRead(pinnedRead read, issuer string) {
	for index, node := range c.Nodes {
		actual, err := pinnedRead.send(c.t, c.clients[index])
		isReadable := node.Argv[0] == issuer ||
			node.Argv[0] == devclustertest.GetExecutable() && !changedReads.MatchString(pinnedRead.Path)
		if isReadable && !bytes.Equal(actual, pinnedRead.Response) || !isReadable && !client.HasStatus(err, http.StatusGone) {
			c.t.Fatalf("%s with is_readable=%t returned error=%v and %.1000s for %s %s, first %.1000s",
				node.Name, isReadable, err, actual, pinnedRead.Path, pinnedRead.Request, pinnedRead.Response)
		}
	}
}

// startMixedCluster returns a cluster of the previous release that has records and a snapshot. Its shards have five
// voters, which header-only entries and logged flushes need.
func startMixedCluster(t *testing.T) *mixedCluster {
	processes, store := devclustertest.Start(t, devcluster.Options{NodeCount: 5, Executable: buildRelease(t, previousCommit)},
		rollingConfiguration)
	c := &mixedCluster{
		rollingCluster: rollingCluster{Cluster: processes, t: t, clients: connectToEachNode(t, processes)},
		store:          store, batches: make([][]client.Batch, len(senderKinds)),
		pinnedReads: map[string][]read{}, issuers: map[string]string{},
	}
	c.sendReinterpretedRecords()
	c.runUnderLoad(func() { time.Sleep(loadTimePerStep) })
	c.checkSnapshots(0)
	return c
}

// rollForwardAndBack rolls to this release, back, and forward again. It calls checkNode after each restart.
func (c *mixedCluster) rollForwardAndBack(checkNode func(index int)) {
	previous, current := c.Nodes[0].Argv[0], devclustertest.GetExecutable()
	for _, executable := range []string{current, previous, current} {
		for index := range c.Nodes {
			c.runUnderLoad(func() { c.restartNode(index, executable) })
			c.checkSnapshots(index)
			checkNode(index)
		}
	}
}
