package e2e

import (
	"flag"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/plog"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/devcluster"
	"github.com/epochstore/epochstore/internal/devcluster/devclustertest"
)

var maxRestartLatencyFlag = flag.Duration("max-restart-latency", 0,
	"fail the rolling restart if an acknowledgement takes longer; it needs an otherwise idle machine")

func encodeLogRecord(t *testing.T, body string) []byte {
	logs := plog.NewLogs()
	record := logs.ResourceLogs().AppendEmpty().ScopeLogs().AppendEmpty().LogRecords().AppendEmpty()
	record.SetTimestamp(pcommon.NewTimestampFromTime(time.Now()))
	record.Body().SetStr(body)
	data, err := new(plog.ProtoMarshaler).MarshalLogs(logs)
	if err != nil {
		t.Error(err)
	}
	return data
}

// Each batch goes to the next node, running or not, and gets one immediate retry on another node.
func TestRollingRestartFailsNoBatch(t *testing.T) {
	t.Parallel()
	const nodeCount, sourceCount = 4, 24
	cluster, connection := devclustertest.Start(t, devcluster.Options{NodeCount: nodeCount},
		fastObjectStore+"cluster: {flush_interval: 2s}")
	ctx := t.Context()
	var senders []*client.Client
	for _, url := range cluster.ListURLs() {
		sender, err := client.New(client.Options{URLs: []string{url}, RetryTimeout: -1})
		requireNoError(t, err)
		senders = append(senders, sender)
	}

	var isStopping atomic.Bool
	var group sync.WaitGroup
	var mutex sync.Mutex
	var latencies []time.Duration
	var retryCount int
	commitTokens := make([]string, sourceCount)
	for source := range sourceCount {
		group.Go(func() {
			batch := client.Batch{
				StreamKey: client.StreamKey{Signal: client.Logs, Source: fmt.Sprint("host-", source), Session: "1"},
			}
			for batch.Sequence = 1; !isStopping.Load(); batch.Sequence++ {
				batch.Body = encodeLogRecord(t, fmt.Sprint("record ", batch.Sequence))
				start, nodeIndex := time.Now(), (source+int(batch.Sequence))%nodeCount
				acknowledgement, firstErr := senders[nodeIndex].SendBatch(ctx, batch)
				if firstErr != nil {
					var err error
					// The restart order makes the opposite node the one that is furthest from its own restart.
					acknowledgement, err = senders[(nodeIndex+nodeCount/2)%nodeCount].SendBatch(ctx, batch)
					if err != nil {
						t.Errorf("source=%d sequence=%d failed on node index=%d with %v, and its retry with %v",
							source, batch.Sequence, nodeIndex, firstErr, err)
						return
					}
				}
				mutex.Lock()
				latencies, commitTokens[source] = append(latencies, time.Since(start)), acknowledgement.CommitToken
				if firstErr != nil {
					retryCount++
				}
				mutex.Unlock()
				time.Sleep(20 * time.Millisecond)
			}
		})
	}
	stopSources := func() {
		isStopping.Store(true)
		group.Wait()
	}
	defer stopSources()
	for _, node := range cluster.Nodes {
		time.Sleep(time.Second)
		node.Stop(waitTimeout)
		time.Sleep(time.Second)
		requireNoError(t, node.Start())
		requireNoError(t, cluster.WaitUntilReady(ctx))
	}
	stopSources()

	snapshot, err := connection.CreateSnapshot(ctx, commitTokens...)
	requireNoError(t, err)
	count, err := connection.CountRecords(ctx, client.QueryRequest{Snapshot: snapshot.ID, Signal: client.Logs})
	if err != nil || count != int64(len(latencies)) {
		t.Errorf("count=%d, error=%v, expected %d", count, err, len(latencies))
	}
	slices.Sort(latencies)
	maxLatency := latencies[len(latencies)-1]
	t.Logf("batches=%d retries=%d p99=%s max=%s",
		len(latencies), retryCount, latencies[len(latencies)*99/100], maxLatency)
	if *maxRestartLatencyFlag > 0 && maxLatency > *maxRestartLatencyFlag {
		t.Errorf("an acknowledgement took %s, expected at most %s", maxLatency, *maxRestartLatencyFlag)
	}
}
