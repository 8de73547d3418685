package shard

import (
	"runtime"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
)

// sendLongSeries appends a batch in which each series repeats a description of descriptionBytes.
func (c *fakeCluster) sendLongSeries(t *testing.T, seriesCount, descriptionBytes int) uint64 {
	metrics := pmetric.NewMetrics()
	metric := metrics.ResourceMetrics().AppendEmpty().ScopeMetrics().AppendEmpty().Metrics().AppendEmpty()
	metric.SetName("balance")
	metric.SetDescription(strings.Repeat("d", descriptionBytes))
	points := metric.SetEmptyGauge().DataPoints()
	for index := range seriesCount {
		point := points.AppendEmpty()
		point.SetTimestamp(pcommon.Timestamp(testStartTime))
		point.SetIntValue(1)
		point.Attributes().PutInt("merchant", int64(index))
	}
	payload, err := new(pmetric.ProtoMarshaler).MarshalMetrics(metrics)
	if err != nil {
		t.Fatal(err)
	}
	receipt, err := c.leader.replica.manager.Append(t.Context(), Route{}, func() (*Batch, error) {
		metadata, options := Metadata{Stream: testStream}, otlp.Options{ReceiveTime: testStartTime + int64(time.Hour)}
		metadata.Stream.Signal = model.Metrics
		return DecodeBatch(&metadata, Payload{Body: payload, Options: options}, payload)
	})
	if err != nil {
		t.Fatal(err)
	}
	return receipt.Position.Index
}

func TestOversizedEntryIsBuiltOnceAndOnlyByOneFlush(t *testing.T) {
	const seriesCount, descriptionBytes, limitBytes = 160_000, 1500, 120 << 20
	cluster := newTestCluster(t)
	index := cluster.sendLongSeries(t, seriesCount, descriptionBytes)
	cluster.elect(cluster.nodes[1], 0)
	manager, rows := cluster.leader.replica.manager, &cluster.leader.replica.memtable
	manager.options.MemtableBytes = limitBytes
	checkBacklog := func(stage string, maxBytes int64) {
		t.Helper()
		if sizeBytes := cluster.leader.measureBacklog(); sizeBytes > maxBytes {
			t.Errorf("%s: backlog_bytes=%d, expected at most %d", stage, sizeBytes, maxBytes)
		}
	}
	key := builderKey{testStream.Tenant, model.Metrics}
	if err := rows.build(t.Context(), 0, index); err != nil {
		t.Fatal(err)
	}
	checkBacklog("after the periodic build", limitBytes)
	if _, err := rows.read(t.Context(), 0, index, key); !model.HasCode(err, model.CodeUnavailable) {
		t.Errorf("a read before the flush has error=%v, expected code=%s", err, model.CodeUnavailable)
	}
	checkBacklog("after a read", limitBytes)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	endFlush, err := rows.buildForFlush(t.Context(), 0, index)
	runtime.ReadMemStats(&after)
	if actual, limit := after.TotalAlloc-before.TotalAlloc, uint64(seriesCount*descriptionBytes*7/4); err != nil ||
		actual > limit {
		t.Errorf("allocated_bytes=%d error=%v, expected at most %d", actual, err, limit)
	}
	checkBacklog("during the flush", 2*limitBytes)
	if manager.oversizedSlot.TryAcquire(1) {
		t.Error("a second flush can build an oversized entry")
	}
	if endFlush(); !manager.oversizedSlot.TryAcquire(1) {
		t.Error("the flush has kept its slot")
	}
	if built, err := rows.read(t.Context(), 0, index, key); err != nil || len(built) != 1 ||
		built[0].EndRow != seriesCount {
		t.Errorf("range_count=%d error=%v, expected one range of %d rows", len(built), err, seriesCount)
	}
	cluster.flushAndRelease(t)
	checkBacklog("after the flush", 0)
}
