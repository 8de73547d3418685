package shard

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/plog"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/progress"
	"github.com/epochstore/epochstore/internal/shard/batchindex"
)

// sendResources sends 1,000 resources whose attribute key has the values from firstNumber on.
func (c *fakeCluster) sendResources(t *testing.T, metadata Metadata, key string, firstNumber int, hasRecords bool) error {
	logs := plog.NewLogs()
	for number := range 1000 {
		group := logs.ResourceLogs().AppendEmpty()
		group.Resource().Attributes().PutStr(key, fmt.Sprintf("%0100d", firstNumber+number))
		if hasRecords {
			group.ScopeLogs().AppendEmpty().LogRecords().AppendEmpty().SetTimestamp(pcommon.Timestamp(testStartTime))
		}
	}
	payload, err := new(plog.ProtoMarshaler).MarshalLogs(logs)
	if err != nil {
		t.Fatal(err)
	}
	metadata.DeliveryID = rand.Uint64()
	_, err = c.leader.replica.manager.Append(t.Context(), Route{}, func() (*Batch, error) {
		return DecodeBatch(&metadata, Payload{Body: payload, Options: otlp.Options{ReceiveTime: testStartTime}}, payload)
	})
	return err
}

func TestServiceListsAreKeptOnceAndCounted(t *testing.T) {
	const listBytes = 1000 * 100
	cluster := newTestCluster(t)
	metadata := Metadata{Stream: testStream, IsDeclared: true, Watermark: testStartTime}
	follower := cluster.nodes[1]
	for _, step := range []struct {
		firstNumber       int
		hasRecords        bool
		expectedListCount int64
	}{{0, false, 0}, {0, true, 1}, {0, true, 1}, {0, false, 1}, {1, true, 2}} {
		if err := cluster.sendResources(t, metadata, "service.name", step.firstNumber, step.hasRecords); err != nil {
			t.Fatal(err)
		}
		follower.catchUp(uint64(len(cluster.log)))
		follower.replica.manager.maintainReplicas(time.Now())
		var keptBytes int64
		for _, header := range follower.replica.headers {
			keptBytes += int64(100 * len(header.Services))
		}
		countedBytes := follower.replica.manager.GetBacklog().BytesByTenant[testTenant]
		if keptBytes != step.expectedListCount*listBytes || countedBytes < keptBytes {
			t.Errorf("after %+v, a follower has kept_bytes=%d and counted_bytes=%d", step, keptBytes, countedBytes)
		}
	}
	cluster.flushAndRelease(t)
	if count := len(cluster.leader.replica.base.Streams[testStream].Services); count != 1001 {
		t.Errorf("service_count=%d, expected 1001", count)
	}
}

func TestHeadersAloneMakeAFlushDue(t *testing.T) {
	cluster := newTestCluster(t)
	manager := cluster.leader.replica.manager
	manager.options.FlushBytes = 1000
	for range 10 {
		cluster.mustSend(t, newTestBatch(Metadata{IsDeclared: true}, ""))
	}
	if due := manager.maintainReplicas(time.Now()); len(due) != 1 {
		t.Errorf("due_count=%d, expected 1", len(due))
	}
}

// Inserting these services one by one moves 12 TB, which exceeds the timeout of the tests.
func TestManyServicesInDescendingOrderAreMerged(t *testing.T) {
	const serviceCount = 999_999
	builder := progress.NewBuilder()
	for number := serviceCount; number > 0; number-- {
		builder.Add(newSourceOrigin(testStream, false, fmt.Sprintf("%06d", number), testStartTime, testStartTime))
	}
	headers := []*Header{
		{Index: 1, Stream: testStream, Times: batchindex.GetInstant(9), Services: []string{"000002", "000002a", "000004"}},
		{Index: 2, Stream: testStream, Times: batchindex.GetInstant(8), Origins: builder.Finish()},
	}
	services := NewTable().Advance(headers, 2).Streams[testStream].Services
	expected := []ServiceProgress{{"000001", 8}, {"000002", 8}, {"000002a", 9}, {"000003", 8}}
	if len(services) != serviceCount+1 || !slices.IsSortedFunc(services, CompareServices) ||
		!slices.Equal(services[:len(expected)], expected) {
		t.Errorf("service_count=%d and the first are %v, expected %d and %v",
			len(services), services[:len(expected)], serviceCount+1, expected)
	}
}

func TestInstanceChurnIsRefusedUntilItIsSpilled(t *testing.T) {
	cluster := newTestCluster(t)
	leader := cluster.leader.replica
	leader.manager.options.MemtableBytes = 1 << 20
	send := func(tenant string, firstNumber int) error {
		leader.manager.maintainReplicas(time.Now())
		stream := model.StreamKey{Tenant: tenant, Source: "gateway", Signal: model.Logs}
		return cluster.sendResources(t, Metadata{Stream: stream}, "service.instance.id", firstNumber, true)
	}
	var refusal error
	for batchCount := 0; refusal == nil; batchCount++ {
		if batchCount == 10 {
			t.Fatalf("the table has size_bytes=%d without a refusal", leader.baseUsage.totalBytes)
		}
		refusal = send("churning", 1000*batchCount)
		cluster.flushAndRelease(t)
	}
	if !model.HasCode(refusal, model.CodeRateLimited) {
		t.Fatalf("error=%v, expected code=%s", refusal, model.CodeRateLimited)
	}
	if err := send("other", 0); err != nil {
		t.Errorf("another tenant got error=%v", err)
	}
	if leader.checkTransfers([]Transfer{{Tenant: "churning", Origins: make([]byte, 1<<20)}}) == nil {
		t.Error("a transfer adds to the tenant's origins")
	}
	const elapsedTime = minIdleTime + time.Second
	command := planSpill(leader.base, testStartTime+int64(elapsedTime), progress.ToTick(elapsedTime),
		leader.manager.options.MaxStreamsPerTenant, leader.listTenantsOverTableLimit()...)
	if command == nil {
		t.Fatal("no spill is planned")
	}
	if _, err := leader.commitCommand(t.Context(), command); err != nil {
		t.Fatal(err)
	}
	cluster.flushAndRelease(t)
	if err := send("churning", 0); err != nil {
		t.Errorf("after the spill, error=%v", err)
	}
}
