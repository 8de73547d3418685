package restore_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/plog"
	"go.opentelemetry.io/collector/pdata/pmetric"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/simtest"
)

const (
	batchesPerRound = 2 // Of each sender.
	roundInterval   = 3 * time.Second
	requestTimeout  = time.Minute
	maxGroupCount   = 10_000
)

var (
	allSignals = []client.Signal{client.Logs, client.Traces, client.Metrics}
	// recordAges has one entry for each record of a batch: two equal records, and one that is cold at its arrival.
	recordAges = []time.Duration{0, 0, 20 * model.Day}
)

// labeledBatch has label as the attribute "label" of each record. Batches with one label have equal bodies.
type labeledBatch struct {
	client.Batch

	label string
}

// resendSender keeps the batches of one stream. They have sequences if Session is set, and otherwise IDs.
type resendSender struct {
	client.StreamKey

	batches []labeledBatch
}

// resendCluster is the latest of a series of clusters on one bucket, with senders that can resend every batch.
type resendCluster struct {
	*simtest.Cluster
	t          *testing.T
	bucket     *simtest.Bucket
	connection *client.Client
	senders    []*resendSender

	mutex        sync.Mutex
	commitTokens map[*resendSender]string
}

func startResendCluster(t *testing.T) *resendCluster {
	c := &resendCluster{t: t, bucket: simtest.StartBucket(t, getRestoreFaults())}
	for _, signal := range allSignals {
		for _, key := range []client.StreamKey{{Source: "numbered", Session: "first"}, {Source: "with-id"}, {}} {
			key.Signal = signal
			c.senders = append(c.senders, &resendSender{StreamKey: key})
		}
	}
	c.startNodes(3)
	return c
}

func (c *resendCluster) startNodes(shardCount int) {
	c.Cluster = simtest.Start(c.t, simtest.Options{
		NodeCount: 3, ShardCount: shardCount, Config: shortMergeDelays, Bucket: c.bucket,
	})
	c.connection = c.NewClient(client.Options{RetryTimeout: requestTimeout})
	c.commitTokens = map[*resendSender]string{}
}

func (c *resendCluster) killNodes() {
	for _, member := range c.Nodes {
		member.Kill()
	}
}

func (c *resendCluster) restore(shardCount int) {
	c.t.Helper()
	c.startNodes(shardCount)
	_, err := c.connection.RestoreCatalog(c.t.Context(), "")
	requireSuccess(c.t, err)
}

func (c *resendCluster) backUp() {
	c.t.Helper()
	requireSuccess(c.t, c.connection.BackUpCatalog(c.t.Context()))
}

func encodeRecords(signal client.Signal, label string) ([]byte, error) {
	logs, traces, metrics := plog.NewLogs(), ptrace.NewTraces(), pmetric.NewMetrics()
	records := logs.ResourceLogs().AppendEmpty().ScopeLogs().AppendEmpty().LogRecords()
	spans := traces.ResourceSpans().AppendEmpty().ScopeSpans().AppendEmpty().Spans()
	metric := metrics.ResourceMetrics().AppendEmpty().ScopeMetrics().AppendEmpty().Metrics().AppendEmpty()
	metric.SetName("queue_length")
	points := metric.SetEmptyGauge().DataPoints()
	for _, age := range recordAges {
		timestamp := pcommon.NewTimestampFromTime(time.Now().Add(-age))
		record, span, point := records.AppendEmpty(), spans.AppendEmpty(), points.AppendEmpty()
		record.SetTimestamp(timestamp)
		record.Body().SetStr("paid")
		span.SetTraceID(pcommon.TraceID{1})
		span.SetSpanID(pcommon.SpanID{1})
		span.SetStartTimestamp(timestamp)
		span.SetEndTimestamp(timestamp)
		point.SetTimestamp(timestamp)
		point.SetIntValue(1)
		for _, attributes := range []pcommon.Map{record.Attributes(), span.Attributes(), point.Attributes()} {
			attributes.PutStr("label", label)
		}
	}
	switch signal {
	case client.Logs:
		return new(plog.ProtoMarshaler).MarshalLogs(logs)
	case client.Traces:
		return new(ptrace.ProtoMarshaler).MarshalTraces(traces)
	default:
		return new(pmetric.ProtoMarshaler).MarshalMetrics(metrics)
	}
}

// visitSenders calls visit for all senders concurrently, and ends the test if it has failed.
func (c *resendCluster) visitSenders(visit func(*resendSender) error) {
	c.t.Helper()
	var group sync.WaitGroup
	for _, sender := range c.senders {
		group.Go(func() {
			if err := visit(sender); err != nil {
				c.t.Errorf("stream=%+v: %v", sender.StreamKey, err)
			}
		})
	}
	if group.Wait(); c.t.Failed() {
		c.t.FailNow()
	}
}

// sendBatch returns an error for a rejected record too.
func (c *resendCluster) sendBatch(sender *resendSender, batch labeledBatch) (isDuplicate bool, _ error) {
	acknowledgement, err := c.connection.SendBatch(c.t.Context(), batch.Batch)
	if err != nil {
		return false, fmt.Errorf("label=%s: %w", batch.label, err)
	}
	if acknowledgement.RejectedCount != 0 {
		return false, fmt.Errorf("label=%s has acknowledgement=%+v", batch.label, acknowledgement)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.commitTokens[sender] = acknowledgement.CommitToken
	return acknowledgement.IsDuplicate, nil
}

// sendNewBatch sends the body of batch under the next identity of sender.
func (c *resendCluster) sendNewBatch(sender *resendSender, batch labeledBatch) error {
	if batch.StreamKey = sender.StreamKey; sender.Session == "" {
		batch.ID = fmt.Sprint(len(sender.batches))
	} else if batch.Sequence = 1; len(sender.batches) > 0 {
		if last := sender.batches[len(sender.batches)-1]; last.Session == sender.Session {
			batch.Sequence = last.Sequence + 1
		}
	}
	sender.batches = append(sender.batches, batch)
	_, err := c.sendBatch(sender, batch)
	return err
}

// sendRounds repeats each sender's last body under a new identity and then sends a new body, roundCount times. So
// equal records are on both sides of every restore point between two calls.
func (c *resendCluster) sendRounds(roundCount int) {
	c.t.Helper()
	for range roundCount {
		time.Sleep(roundInterval)
		c.visitSenders(func(sender *resendSender) (err error) {
			if count := len(sender.batches); count > 0 {
				if err := c.sendNewBatch(sender, sender.batches[count-1]); err != nil {
					return err
				}
			}
			batch := labeledBatch{label: fmt.Sprintf("%s/%s/%d", sender.Signal, sender.Source, len(sender.batches))}
			if batch.Body, err = encodeRecords(sender.Signal, batch.label); err != nil {
				return err
			}
			return c.sendNewBatch(sender, batch)
		})
	}
}

// countRecords returns the record count of each label in a new snapshot.
func (c *resendCluster) countRecords() map[string]int {
	c.t.Helper()
	time.Sleep(5 * time.Second) // The commit token of a duplicate need not cover the sender's earlier batches.
	var commitTokens []string
	for _, token := range c.commitTokens {
		commitTokens = append(commitTokens, token)
	}
	snapshot, err := c.connection.CreateSnapshot(c.t.Context(), commitTokens...)
	requireSuccess(c.t, err)
	counts := map[string]int{}
	for _, signal := range allSignals {
		result, err := c.connection.Query(c.t.Context(), client.QueryRequest{
			Snapshot: snapshot.ID, Signal: signal, GroupBy: []string{"attr.label"}, Limit: maxGroupCount,
			Aggregates: []client.Aggregate{{Op: "count"}},
		})
		requireSuccess(c.t, err)
		for _, data := range result.Rows {
			var row struct {
				Group  map[string]string
				Values [1]int
			}
			requireSuccess(c.t, json.Unmarshal(data, &row))
			counts[row.Group["attr.label"]] = row.Values[0]
		}
	}
	requireSuccess(c.t, c.connection.ReleaseSnapshot(c.t.Context(), snapshot.ID))
	return counts
}

// resendAll sends every batch again, those with IDs in reverse order, and returns the number of added records. It
// fails the test unless each record is then stored once, and no duplicate has added one.
func (c *resendCluster) resendAll(step string) (addedCount int) {
	c.t.Helper()
	countsBefore := c.countRecords()
	expectedCounts, maxAddedCounts := map[string]int{}, map[string]int{}
	c.visitSenders(func(sender *resendSender) error {
		batches := slices.Clone(sender.batches)
		if sender.Session == "" {
			slices.Reverse(batches)
		}
		for _, batch := range batches {
			isDuplicate, err := c.sendBatch(sender, batch)
			if err != nil {
				return fmt.Errorf("%s: %w", step, err)
			}
			c.mutex.Lock()
			if expectedCounts[batch.label] += len(recordAges); !isDuplicate {
				maxAddedCounts[batch.label] += len(recordAges)
			}
			c.mutex.Unlock()
		}
		return nil
	})
	counts := c.countRecords()
	for label, expectedCount := range expectedCounts {
		count, countBefore := counts[label], countsBefore[label]
		if count != expectedCount || count-countBefore > maxAddedCounts[label] {
			c.t.Errorf("%s: label=%s has record_count=%d after %d, expected %d with at most added_count=%d",
				step, label, count, countBefore, expectedCount, maxAddedCounts[label])
		}
		addedCount += count - countBefore
	}
	return addedCount
}

// expectExactResends resends twice. The first resend must add at most the records of maxLostRoundCount rounds, and
// the second none.
func (c *resendCluster) expectExactResends(step string, maxLostRoundCount int) {
	c.t.Helper()
	for _, maxAddedCount := range []int{maxLostRoundCount * batchesPerRound * len(c.senders) * len(recordAges), 0} {
		if addedCount := c.resendAll(step); addedCount > maxAddedCount {
			c.t.Fatalf("%s: added_count=%d, expected at most %d", step, addedCount, maxAddedCount)
		}
	}
}

func TestIdentityDecidesDuplicatesAcrossRestores(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		c := startResendCluster(t)
		c.sendRounds(4)
		c.backUp()
		c.sendRounds(2)
		c.killNodes()
		c.restore(2)
		c.expectExactResends("first restore", 2)

		c.killNodes() // The resends need not be in a backup yet.
		c.restore(4)
		c.expectExactResends("restore after the resends", 2)

		c.backUp()
		c.sendRounds(2)
		c.killNodes()
		c.restore(3)
		for _, sender := range c.senders {
			sender.Session = strings.Replace(sender.Session, "first", "second", 1)
		}
		c.visitSenders(func(sender *resendSender) error { return c.sendNewBatch(sender, sender.batches[0]) })
		c.sendRounds(1)
		c.expectExactResends("resends after batches with new identities", 2)

		c.backUp()
		c.killNodes()
		c.restore(2)
		c.expectExactResends("restore of all batches", 0)
	})
}
