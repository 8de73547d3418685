package membership

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	logspb "go.opentelemetry.io/proto/otlp/logs/v1"
	"google.golang.org/protobuf/proto"

	"github.com/epochstore/epochstore/client"
)

const noFlushConfiguration = "cluster: {flush_interval: 1h}"

// sendNumberedBatch stores one record as a batch of one stream. Equal arguments give an exact retry.
func (c *cluster) sendNumberedBatch(receiver *node, sequence uint64, start time.Time) (isDuplicate bool) {
	c.t.Helper()
	return c.sendNumberedText(receiver, sequence, start, "")
}

// sendNumberedText is sendNumberedBatch with text as the severity of the record.
func (c *cluster) sendNumberedText(receiver *node, sequence uint64, start time.Time, text string) (isDuplicate bool) {
	c.t.Helper()
	connection := receiver.connect()
	body, err := proto.Marshal(&logspb.LogsData{ResourceLogs: []*logspb.ResourceLogs{{ScopeLogs: []*logspb.ScopeLogs{{
		LogRecords: []*logspb.LogRecord{{TimeUnixNano: uint64(start.UnixNano()) + sequence, SeverityText: text}},
	}}}}})
	requireSuccess(c.t, err)
	batch := client.Batch{
		StreamKey: client.StreamKey{Source: "numbered", Signal: client.Logs}, Sequence: sequence,
		Payload: client.Payload{Body: body, Watermark: start},
	}
	c.waitForSuccess(func() error {
		acknowledgement, err := connection.SendBatch(c.t.Context(), batch)
		isDuplicate = acknowledgement.IsDuplicate
		return err
	})
	return isDuplicate
}

// waitForRowCount expects as many rows, and the same count from an aggregate, which rollups can answer.
func (c *cluster) waitForRowCount(reader *node, expected int) {
	c.t.Helper()
	connection := reader.connect()
	c.waitForSuccess(func() error {
		rows, err := connection.Query(c.t.Context(), client.QueryRequest{Signal: client.Logs, Limit: 1000})
		if err != nil {
			return err
		}
		var count struct{ Rows []struct{ Values []int } }
		request := map[string]any{"signal": "logs", "aggregates": []any{map[string]string{"op": "count"}}}
		_, err = connection.Call(c.t.Context(), http.MethodPost, "/api/v1/query", request, &count)
		if err == nil && (len(rows.Rows) != expected || count.Rows[0].Values[0] != expected) {
			err = fmt.Errorf("row_count=%d and count=%v, expected %d", len(rows.Rows), count.Rows, expected)
		}
		return err
	})
}

func listNames(nodes []*node) (names []string) {
	for _, member := range nodes {
		names = append(names, member.Name)
	}
	return names
}

// recoverWithout returns the description that preceded the recovery.
func (c *cluster) recoverWithout(observer *node, lost ...*node) (preview client.Recovery) {
	c.t.Helper()
	connection, request := observer.connect(), client.RecoveryRequest{Nodes: listNames(lost)}
	c.waitForSuccess(func() (err error) {
		preview, err = connection.Recover(c.t.Context(), request)
		return err
	})
	request.AcceptLoss = true
	c.waitForSuccess(func() error {
		_, err := connection.Recover(c.t.Context(), request)
		if client.HasStatus(err, http.StatusNotFound) { // An earlier attempt was interrupted.
			request.Nodes = nil
		}
		return err
	})
	return preview
}

func killNodes(nodes ...*node) {
	for _, member := range nodes {
		member.SendSignal(syscall.SIGSTOP)
	}
	for _, member := range nodes {
		member.Kill()
	}
}

func (c *cluster) replaceNodes(nodes ...*node) {
	for _, member := range nodes {
		requireSuccess(c.t, os.RemoveAll(member.DataDirectory))
		member.start()
	}
	c.waitUntilReady(nodes...)
	c.waitUntilReplicated(nodes[0])
}

// addSpareNodes starts two hot nodes in a second zone, which therefore gets a copy of each later file.
func (c *cluster) addSpareNodes() {
	for _, name := range []string{"spare-1", "spare-2"} {
		spare := c.defineNode(name, "hot")
		spare.setFlag("--zone", "spare")
		spare.start()
		c.waitForStatus(c.nodes[0], func(status client.Status) bool { return findNode(status, name).DiskCapacityBytes > 0 })
	}
}

func TestRecoveryRestartsAllGroupsFromOneOfThreeNodes(t *testing.T) {
	c := startCluster(t, noFlushConfiguration, allRoles, allRoles, allRoles)
	survivor, lost := c.nodes[2], c.nodes[:2]
	connection := survivor.connect()
	c.writeLogs(survivor, recordCount, 0)
	c.waitForRecords(survivor)
	snapshot, err := connection.CreateSnapshot(t.Context())
	requireSuccess(t, err)
	recoverWithout := func(nodes ...*node) func(context.Context) error {
		return func(ctx context.Context) error {
			_, err := connection.Recover(ctx, client.RecoveryRequest{Nodes: listNames(nodes), AcceptLoss: true})
			return err
		}
	}
	c.waitForRefusal("is running", recoverWithout(lost...))
	for _, member := range lost {
		member.SendSignal(syscall.SIGSTOP)
	}
	lostAt := time.Now()
	preview := c.recoverWithout(survivor, lost...)
	if preview.Applied || preview.CatalogSource != survivor.Name || len(preview.Shards) != shardCount ||
		len(preview.Gaps) != 1 || preview.Gaps[0].Start.After(lostAt) || preview.Gaps[0].End.Before(lostAt) {
		t.Errorf("preview=%+v, expected all groups and a gap around time=%s", preview, lostAt)
	}
	c.waitForRecords(survivor)
	_, err = connection.Query(t.Context(), client.QueryRequest{Signal: client.Logs, Snapshot: snapshot.ID})
	if !client.HasStatus(err, http.StatusGone) {
		t.Errorf("a read under an earlier snapshot returned error=%v, expected status=410", err)
	}
	c.waitForRefusal("has one voter", func(ctx context.Context) error {
		_, err := connection.Call(ctx, http.MethodPost, "/v1/logs", formatLog("refused", time.Now()), nil)
		return err
	})

	// The old voters are a majority, both when they resume and when they restart.
	for _, run := range []func(*node){func(n *node) { n.SendSignal(syscall.SIGCONT) }, (*node).start} {
		for _, member := range lost {
			run(member)
		}
		for _, member := range lost {
			c.waitUntil("the fenced node exits", func() bool { return !member.IsRunning() })
			if !strings.Contains(member.ReadLogTail(), "admin recover") || len(member.listFiles("raft/*.wal")) == 0 {
				t.Errorf("node=%s has lost its log, or does not name the recovery", member.Name)
			}
		}
	}
	c.replaceNodes(lost...)
	c.writeLogs(lost[0], recordCount, 0)
	c.compact(lost[0])
	killNodes(c.nodes...)
	for _, member := range c.nodes {
		member.start()
	}
	c.waitForRowCount(lost[1], 2*recordCount)
}

func TestFencedNodesStateTheBatchesThatTheyHaveAcknowledgedSince(t *testing.T) {
	checkLateBatchesAreStated(t, false)
}

func TestFencedNodesStateTheBatchesOfTheirEarlierProcesses(t *testing.T) {
	checkLateBatchesAreStated(t, true)
}

// checkLateBatchesAreStated writes to nodes that a recovery has given up. With isRestarted, the one that has acknowledged the
// batch is killed before it learns of that.
func checkLateBatchesAreStated(t *testing.T, isRestarted bool) {
	c := startCluster(t, noFlushConfiguration, allRoles, allRoles, allRoles)
	survivor, lost := c.nodes[2], c.nodes[:2]
	c.writeLogs(survivor, recordCount, 0)
	c.waitForRecords(survivor)
	sendSignal(syscall.SIGSTOP, lost...)
	c.recoverWithout(survivor, lost...)
	c.waitForRecords(survivor)
	time.Sleep(2 * time.Second)
	request := client.QueryRequest{Signal: client.Logs, Start: time.Now()}
	request.End = request.Start.Add(time.Hour)
	connection := survivor.connect()
	waitForLoss := func(isExpected bool) {
		c.waitForSuccess(func() error {
			result, err := connection.Query(t.Context(), request)
			if err != nil {
				return err
			}
			if status, _ := result.GetCoverage(); (status == "lost") != isExpected {
				return fmt.Errorf("coverage=%s, expected a loss: %t", status, isExpected)
			}
			return nil
		})
	}
	waitForLoss(false)

	survivor.Kill()
	sendSignal(syscall.SIGCONT, lost...)
	writeTime := time.Now().UnixNano()
	c.writeLogs(lost[0], 1, 0)
	if isRestarted {
		c.waitUntil("the node has saved the time of the batch", func() bool {
			var file struct {
				LastTimes map[string]int64 `json:"last_times"`
			}
			data, err := os.ReadFile(filepath.Join(lost[0].DataDirectory, "fencing.json"))
			return err == nil && json.Unmarshal(data, &file) == nil && file.LastTimes["default"] > writeTime
		})
		lost[0].Kill()
		lost[0].start()
	}
	survivor.start()
	c.waitUntil("the fenced node exits", func() bool { return !lost[0].IsRunning() })
	waitForLoss(true)
}

func TestRecoveredShardResumesItsStreams(t *testing.T) { checkRecoveredStreams(t, 3) }

func TestRecoveredShardOfFiveVotersResumesItsStreams(t *testing.T) { checkRecoveredStreams(t, 5) }

// checkRecoveredStreams loses a bare majority of the voters, while the logs of all others lag.
func checkRecoveredStreams(t *testing.T, voterCount int) {
	testCases := []struct {
		name             string
		isFlushed        bool // Batches 1 to 5, of which the survivor's log has 3.
		hasSurvivor      bool
		expectedRowCount int
	}{
		{"log behind the cut", false, true, 3},
		{"log behind the flush", true, true, 5},
		{"no replica", true, false, 5},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			c := startCluster(t, fmt.Sprintf("cluster: {flush_interval: 1h, replacement_delay: 1h, shard_voters: %d}", voterCount),
				append(slices.Repeat([]string{"catalog,warm"}, 3), slices.Repeat([]string{"hot"}, voterCount)...)...)
			voters := c.nodes[3:]
			observer, lagging, lost, start := c.nodes[0], voters[:voterCount/2], voters[voterCount/2:], time.Now().Add(-warmAge)
			c.waitForStatus(observer, func(status client.Status) bool {
				return !slices.ContainsFunc(status.Shards, func(shard client.ShardStatus) bool { return len(shard.Voters) != voterCount })
			})
			for sequence := uint64(1); sequence <= 7; sequence++ {
				if c.sendNumberedBatch(observer, sequence, start); sequence == 3 {
					c.waitForRowCount(observer, 3)
					for _, member := range lagging {
						member.Kill()
						member.start()
						c.waitUntilReady(member) // It has reached the cut.
					}
					killNodes(lagging...)
					c.waitUntilDown(observer, lagging...) // No replica moves while a voter is down.
					c.addSpareNodes()
				}
				if sequence == 5 && testCase.isFlushed {
					c.compact(observer)
				}
			}
			c.waitForRowCount(observer, 7)
			killNodes(lost...)
			if testCase.hasSurvivor {
				for _, member := range lagging {
					member.start()
				}
			} else {
				lost = c.nodes[3:]
			}
			c.waitUntilDown(observer, lost...)
			preview := c.recoverWithout(observer, lost...)
			if preview.CatalogSource != "" || len(preview.Gaps) == 0 || preview.Gaps[0].Start.After(start.Add(6)) {
				t.Errorf("preview=%+v, expected only shards, and a gap from time=%s", preview, start)
			}
			if testCase.hasSurvivor && !slices.ContainsFunc(preview.Gaps, func(gap client.RecoveryGap) bool {
				return gap.Start.Equal(start)
			}) {
				t.Errorf("gaps=%+v, expected one from the stream's watermark=%s", preview.Gaps, start)
			}
			c.waitForRowCount(observer, testCase.expectedRowCount)
			if !c.sendNumberedBatch(observer, uint64(testCase.expectedRowCount), start) {
				t.Error("the retry of a kept batch was stored again")
			}
			c.sendNumberedBatch(observer, 8, start)
			c.sendNumberedBatch(observer, 9, start)
			c.replaceNodes(lost...)
			c.compact(observer)
			for _, reader := range c.nodes {
				c.waitForRowCount(reader, testCase.expectedRowCount+2)
			}
			for _, storedCount := range []int{testCase.expectedRowCount, 7} {
				for sequence := 1; sequence <= 7; sequence++ {
					if isDuplicate := c.sendNumberedBatch(observer, uint64(sequence), start); isDuplicate != (sequence <= storedCount) {
						t.Errorf("the resend of sequence=%d has is_duplicate=%t at stored_count=%d", sequence, isDuplicate, storedCount)
					}
				}
			}
			c.waitForRowCount(observer, 9)
		})
	}
}

func TestCatalogWithoutAReplicaRestartsFromACopy(t *testing.T) {
	c := startCluster(t, noFlushConfiguration, "catalog", "catalog", "catalog", "hot,warm", "hot,warm", "hot,warm")
	lost, observer := c.nodes[:3], c.nodes[3]
	c.writeLogs(observer, recordCount/2, warmAge)
	c.compact(observer)
	c.writeLogs(observer, recordCount/2, 0)
	killNodes(lost...)
	preview := c.recoverWithout(observer, lost...)
	if !slices.Contains(listNames(c.nodes[3:]), preview.CatalogSource) || len(preview.Shards)+len(preview.Gaps) > 0 {
		t.Errorf("preview=%+v, expected only the catalog, and no gap", preview)
	}
	c.waitForRecords(observer)
	c.replaceNodes(lost...)
	c.waitForStatus(observer, func(status client.Status) bool {
		return !slices.ContainsFunc(lost, func(member *node) bool { return findNode(status, member.Name).Replicas != 1 })
	})
	c.waitForRowCount(lost[0], recordCount)
}

func TestOutdatedCatalogGivesUpTheFlushesThatItLacks(t *testing.T) {
	c := startCluster(t, noFlushConfiguration, "catalog", "catalog", "catalog", "hot,warm", "hot,warm", "hot,warm")
	lost, lagging, observer := c.nodes[:2], c.nodes[2], c.nodes[3]
	lagging.Kill()
	c.writeLogs(observer, recordCount, 0)
	writtenAt := time.Now()
	c.compact(observer)
	c.waitUntil("the logs are compacted", func() bool { return len(observer.listFiles("raft/*.snapshot")) == shardCount })
	firstSnapshots := observer.listFiles("raft/*.snapshot")
	c.writeLogs(observer, recordCount, 0)
	c.compact(observer)
	c.waitUntil("the second compactions are durable, and so have removed the first snapshots", func() bool {
		return !slices.ContainsFunc(observer.listFiles("raft/*.snapshot"), func(path string) bool {
			return slices.Contains(firstSnapshots, path)
		})
	})
	killNodes(c.nodes...)
	for _, member := range c.nodes[2:] {
		member.start()
	}
	if gaps := c.recoverWithout(observer, lost...).Gaps; len(gaps) != 1 || gaps[0].Start.After(writtenAt) {
		t.Errorf("gaps=%+v, expected one around time=%s", gaps, writtenAt)
	}
	c.replaceNodes(lost...)
	c.writeLogs(observer, recordCount/2, 0)
	c.compact(observer)
	c.waitForRowCount(observer, recordCount/2)
}

func TestRecoveryFromTwoOfFiveNodesAfterAPowerLossKeepsEverything(t *testing.T) {
	c := startCluster(t, noFlushConfiguration, slices.Repeat([]string{allRoles}, 5)...)
	lost, observer := c.nodes[:2], c.nodes[2]
	c.writeLogs(observer, recordCount, 0)
	killNodes(c.nodes...)
	for _, member := range c.nodes[2:] {
		member.start()
	}
	c.waitForRefusal("admin recover node-1 node-2", func(ctx context.Context) error {
		return observer.connect().DeclareLost(ctx, lost[0].Name)
	})
	if preview := c.recoverWithout(observer, lost...); preview.EndsSnapshots || len(preview.Gaps) > 0 {
		t.Errorf("preview=%+v, expected no loss", preview)
	}
	c.waitForRecords(observer)
	c.waitUntilReplicated(observer)
}

func TestVoterCountFollowsTheSizeOfTheCluster(t *testing.T) {
	c := startCluster(t, noFlushConfiguration, allRoles, allRoles, allRoles, allRoles)
	observer := c.nodes[0]
	waitForVoters := func(expected int) {
		c.waitForStatus(observer, func(status client.Status) bool {
			replicaCount := 0
			for _, member := range status.Nodes {
				replicaCount += member.Replicas
			}
			return replicaCount == expected*(shardCount+1) && status.UnderReplicated == 0
		})
	}
	c.writeLogs(observer, recordCount, 0)
	waitForVoters(3)
	c.defineNode("added", allRoles).start()
	waitForVoters(5)
	c.waitForSuccess(func() error { return observer.connect().SetDraining(t.Context(), c.nodes[1].Name, true) })
	waitForVoters(4)
	c.waitForSuccess(func() error { return observer.connect().RemoveNode(t.Context(), c.nodes[1].Name) })
	waitForVoters(3)
	c.waitForRecords(observer)
}

func TestRecoveryGivesUpAPinnedPartForWhichAReplacementIsRefused(t *testing.T) {
	c := startCluster(t, "cluster: {flush_interval: 1h, replacement_delay: 1h}\ntiers: {hot: 0s, warm: 45s, retention: 45s}",
		"catalog,hot", "catalog,hot", "catalog,hot", "warm", "warm")
	observer, lost := c.nodes[0], c.nodes[3:]
	connection := observer.connect()
	c.writeLogs(observer, recordCount, 0)
	c.waitForRecords(observer)
	snapshot, err := connection.CreateSnapshot(t.Context())
	requireSuccess(t, err)
	c.compact(observer)
	c.waitForStatus(observer, func(status client.Status) bool {
		return status.Tiers["hot"].Files+status.Tiers["warm"].Files == 0 && status.PinnedOnlyBytes > 0
	})
	killNodes(lost...)
	c.waitUntilDown(observer, lost...)
	preview, err := connection.Recover(t.Context(), client.RecoveryRequest{})
	if err != nil || !slices.Equal(preview.SilentHolders, listNames(lost)) {
		t.Errorf("preview=%+v error=%v, expected silent_holders=%v", preview, err, listNames(lost))
	}
	requireSuccess(t, os.RemoveAll(lost[0].DataDirectory))
	lost[0].start()
	c.waitForRefusal("has the last copy", lost[0].connect().CheckReady)
	if preview := c.recoverWithout(observer, lost...); !preview.EndsSnapshots || len(preview.Gaps) > 0 {
		t.Errorf("preview=%+v, expected the end of the snapshots without a gap", preview)
	}
	c.waitUntilReady(lost[0])
	c.waitUntilReplicated(observer)
	_, err = connection.Query(t.Context(), client.QueryRequest{Signal: client.Logs, Snapshot: snapshot.ID})
	if !client.HasStatus(err, http.StatusGone) {
		t.Errorf("a read under the snapshot returned error=%v, expected status=410", err)
	}
}
