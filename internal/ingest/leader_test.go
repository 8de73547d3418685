package ingest

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/plog"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/rpc/rpctest"
	"github.com/epochstore/epochstore/internal/shard"
)

// A restarted node can lead a shard before it has the catalog, and its own clock can be behind.
func TestLeaderWithoutCatalogRejectsNothingPermanently(t *testing.T) {
	service := NewService(Options{Transport: rpctest.NewTransport(t, 1), Catalog: catalog.NewState()})
	now, later := time.Now(), time.Now().Add(3*time.Hour)
	testCases := []struct {
		name                  string
		recordTime, watermark time.Time
		expectedCode          model.Code
	}{
		{"current times", now, now, ""},
		{"later record", later, now, model.CodeUnavailable},
		{"later watermark", now, later, model.CodeUnavailable},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			logs := plog.NewLogs()
			logs.ResourceLogs().AppendEmpty().ScopeLogs().AppendEmpty().LogRecords().AppendEmpty().SetTimestamp(
				pcommon.NewTimestampFromTime(testCase.recordTime))
			body, err := new(plog.ProtoMarshaler).MarshalLogs(logs)
			if err != nil {
				t.Fatal(err)
			}
			stream := model.StreamKey{Tenant: "tenant", Source: "host", Signal: model.Logs}
			_, ticket := admission.Start(t.Context(), admission.Ingest, stream.Tenant)
			defer ticket.Finish()
			_, err = service.decode(t.Context(), ticket, &routedBatch{
				Metadata: shard.Metadata{Stream: stream, Watermark: testCase.watermark.UnixNano(), IsDeclared: true},
				Format:   otlp.FormatOTLP, Body: body,
			})
			if getCode(err) != testCase.expectedCode {
				t.Errorf("error=%v, expected code=%q", err, testCase.expectedCode)
			}
		})
	}
}

func TestSmallBodyReservesWhatItExpandsTo(t *testing.T) {
	wrap := func(field protowire.Number, contents []byte) []byte {
		return protowire.AppendBytes(protowire.AppendTag(nil, field, protowire.BytesType), contents)
	}
	// A window of 128 MiB; 128 KiB of zeros.
	const zstdHeader, zstdBlock = "\x28\xb5\x2f\xfd\x00\x88", "\x02\x00\x10\x00"
	for name, batch := range map[string]*routedBatch{
		"empty records": {Body: wrap(1, wrap(2, bytes.Repeat(wrap(2, nil), 1_000_000)))},
		"large window":  {Body: []byte(zstdHeader + strings.Repeat(zstdBlock, 1000)), Encoding: otlp.EncodingZstd},
	} {
		controller := admission.NewController(admission.Options{MemoryBytes: 100 << 20})
		service := NewService(Options{Transport: rpctest.NewTransport(t, 1), Catalog: catalog.NewState()})
		ctx, ticket := controller.Start(t.Context(), admission.Ingest, "tenant")
		batch.Metadata.Stream = model.StreamKey{Tenant: "tenant", Source: "host", Signal: model.Logs}
		if _, err := service.decode(ctx, ticket, batch); ticket.GetReservedBytes() < 50<<20 {
			t.Errorf("%s: reserved_bytes=%d and error=%v, expected at least 50 MiB", name, ticket.GetReservedBytes(), err)
		}
		ticket.Finish()
		_, other := controller.Start(t.Context(), admission.Ingest, "other")
		if err := other.Reserve(12 << 20); err != nil { // Over a quarter of the class.
			t.Fatal(err)
		}
		ctx, ticket = controller.Start(t.Context(), admission.Ingest, "tenant")
		if _, err := service.decode(ctx, ticket, batch); getCode(err) != model.CodeRateLimited {
			t.Errorf("%s: error=%v, expected a refusal for lack of memory", name, err)
		}
	}
}

func TestLeaderWithSlowClockAcceptsCurrentRecordsAfterDowntime(t *testing.T) {
	state, leaderTime := catalog.NewState(), time.Now().UnixNano()
	clusterTime := leaderTime + int64(24*time.Hour)
	for index, command := range []catalog.Command{
		{Initialize: &catalog.InitializeCommand{Cluster: catalog.Cluster{ID: 1, ShardCount: 1}, WallTime: leaderTime}},
		{Seal: &catalog.SealCommand{WallTime: leaderTime}},
		{Seal: &catalog.SealCommand{WallTime: clusterTime, Elapsed: time.Second}},
	} {
		state.Apply(uint64(index+1), catalog.EncodeCommand(command))
	}
	service := NewService(Options{Transport: rpctest.NewTransport(t, 1), Catalog: state})
	options := service.getDecodeOptions(&model.StreamKey{Tenant: "tenant"}, otlp.FormatOTLP, state.GetRetentionTime())
	if expected := clusterTime + int64(maxClockSkew); options.MaxTime != expected {
		t.Errorf("max_time=%s, expected %s", model.Time(options.MaxTime), model.Time(expected))
	}
}
