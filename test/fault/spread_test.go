//go:build linux

package fault

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/plog"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/test/fault/workload"
)

const batchesPerPhase = 100

func requireSpreadSource(t *testing.T, urls []string, tenant string) {
	connection, err := client.New(client.Options{URLs: urls, Tenant: tenant, RetryTimeout: recoveryTimeout})
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	if err := workload.CheckSpreadSource(t.Context(), connection); err != nil {
		t.Error(err)
	}
}

// gatewaySender sends one batch at a time. Each has one record of each of two hosts, so it is spread.
type gatewaySender struct {
	*cluster
	startTime  time.Time
	batchCount int
}

func (g *gatewaySender) connectNode(member *node) *client.Client {
	connection, err := client.New(client.Options{URLs: []string{member.URL}, Tenant: "gateway", RetryTimeout: -1})
	g.require(err)
	g.t.Cleanup(connection.Close)
	return connection
}

// sendBatch sends the next batch through all connections, until one acknowledges it.
func (g *gatewaySender) sendBatch(connections ...*client.Client) {
	g.batchCount++
	logs := plog.NewLogs()
	for host := range 2 {
		group := logs.ResourceLogs().AppendEmpty()
		group.Resource().Attributes().PutStr("host.name", fmt.Sprint("host-", host))
		record := group.ScopeLogs().AppendEmpty().LogRecords().AppendEmpty()
		record.SetTimestamp(pcommon.NewTimestampFromTime(g.startTime.Add(time.Duration(g.batchCount))))
	}
	body, err := new(plog.ProtoMarshaler).MarshalLogs(logs)
	g.require(err)
	batch := client.Batch{ID: fmt.Sprint(g.batchCount)}
	batch.Signal, batch.Body = client.Logs, body
	g.waitUntil("a spread batch is acknowledged", 1, func(ctx context.Context) (err error) {
		results := make(chan error, len(connections))
		for _, connection := range connections {
			go func() {
				_, err := connection.SendBatch(ctx, batch)
				results <- err
			}()
		}
		for range connections {
			err = <-results
			if err == nil {
				break
			}
		}
		return err
	})
}

// readPrefix returns the number of the last batch in snapshot, and fails the test unless it has all earlier ones.
// An empty snapshot selects a new one.
func (g *gatewaySender) readPrefix(ctx context.Context, connection *client.Client, snapshot string) (int, error) {
	request := client.QueryRequest{
		Snapshot: snapshot, Signal: client.Logs, Start: g.startTime, End: g.startTime.Add(time.Second),
	}
	newestRequest := request
	newestRequest.Order, newestRequest.Limit = "desc", 1
	result, err := connection.Query(ctx, newestRequest)
	if err != nil || len(result.Rows) == 0 {
		return 0, err
	}
	var row struct{ Time time.Time }
	g.require(json.Unmarshal(result.Rows[0], &row))
	request.Snapshot = result.Snapshot
	lastNumber := int(row.Time.Sub(g.startTime))
	recordCount, err := connection.CountRecords(ctx, request)
	if err == nil && recordCount != int64(2*lastNumber) {
		g.t.Fatalf("a snapshot has batch=%d and record_count=%d, expected %d", lastNumber, recordCount, 2*lastNumber)
	}
	return lastNumber, err
}

// checkPrefix repeats readPrefix until it succeeds.
func (g *gatewaySender) checkPrefix(connection *client.Client, snapshot string) (lastNumber int) {
	g.waitUntil("the spread batches are read", 1, func(ctx context.Context) (err error) {
		lastNumber, err = g.readPrefix(ctx, connection, snapshot)
		return err
	})
	return lastNumber
}

// sendDuringPartition checks the prefix after each batch. The two isolated nodes can hold the only copies of some rows.
// A read must then get 503 within its timeout, and the snapshot that is pinned instead is returned. Each such read takes
// seconds, so the next one follows after unreadBatchCount batches, which are also pinned.
func (g *gatewaySender) sendDuringPartition(majority, minority *client.Client) (snapshots []string) {
	const unreadBatchCount = 20
	for index, nextReadIndex := 0, 0; index < batchesPerPhase; index++ {
		g.sendBatch(majority, minority)
		g.waitUntil("the spread batches are read or pinned", 1, func(ctx context.Context) error {
			if index >= nextReadIndex {
				_, err := g.readPrefix(ctx, majority, "")
				switch {
				case err != nil && ctx.Err() != nil:
					g.t.Fatalf("the read after batch=%d got no response, expected 200 or 503: %v", g.batchCount, err)
				case err != nil && strings.Contains(err.Error(), "HTTP 503"):
					g.t.Logf("pinning snapshots, because the read after batch=%d failed: %v", g.batchCount, err)
					nextReadIndex = index + 1 + unreadBatchCount
				}
				return err
			}
			snapshot, err := majority.CreateSnapshot(ctx)
			if err == nil {
				snapshots = append(snapshots, snapshot.ID)
			}
			return err
		})
	}
	return snapshots
}

func TestSnapshotsHoldAPrefixOfASpreadSender(t *testing.T) {
	t.Parallel()
	for _, shape := range []layout{threeVoterLayout, {nodeCount: 7, shardVoters: 5}} {
		t.Run(fmt.Sprint("shard_voters=", shape.shardVoters), func(t *testing.T) { checkSpreadPrefix(t, shape) })
	}
}

func checkSpreadPrefix(t *testing.T, shape layout) {
	t.Parallel()
	c := startCluster(t, workload.Options{SourceCount: 1}, shape)
	isolatedNodes := c.selectShardMajority()
	sender := &gatewaySender{cluster: c, startTime: time.Now().Truncate(time.Second)}
	connectedNodes := slices.DeleteFunc(slices.Clone(c.nodes), func(member *node) bool {
		return slices.Contains(isolatedNodes, member)
	})
	majority, minority := sender.connectNode(connectedNodes[0]), sender.connectNode(isolatedNodes[0])
	sendAndCheck := func() {
		for range batchesPerPhase {
			sender.sendBatch(majority, minority)
			sender.checkPrefix(majority, "")
		}
	}
	sendAndCheck()
	c.runFault(fault{t.Name(), func(c *cluster, _ []*node) {
		c.cutLinks(isolatedNodes, connectedNodes, true)
		snapshots := sender.sendDuringPartition(majority, minority)
		c.network.Heal()
		for _, snapshot := range snapshots {
			sender.checkPrefix(majority, snapshot)
		}
		sendAndCheck()
	}}, c.nodes)
	c.waitUntil("all spread batches are visible", 1, func(context.Context) error {
		if lastNumber := sender.checkPrefix(majority, ""); lastNumber < sender.batchCount {
			return fmt.Errorf("last_batch=%d, expected %d", lastNumber, sender.batchCount)
		}
		return nil
	})
	c.checkHistory()
	requireSpreadSource(t, c.listURLs(), stockTenant)
}
