package ingest

import (
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/plog"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc/rpctest"
	"github.com/epochstore/epochstore/internal/shard"
)

func TestLogWithoutATimestampGetsTheClusterTime(t *testing.T) {
	logs := plog.NewLogs()
	logs.ResourceLogs().AppendEmpty().ScopeLogs().AppendEmpty().LogRecords().AppendEmpty().Body().SetStr("body")
	body, err := new(plog.ProtoMarshaler).MarshalLogs(logs)
	if err != nil {
		t.Fatal(err)
	}
	for _, testCase := range []struct {
		name          string
		clusterOffset time.Duration // From the leader's clock. Zero is an unknown cluster time.
		expectedCode  model.Code
		spoolDuration time.Duration // Since an agent received the batch.
	}{
		{"slow leader", 500 * model.Day, "", 0},
		{"fast leader", -3 * time.Hour, "", 0},
		{"unknown cluster time", 0, model.CodeUnavailable, 0},
		{"cluster time past retention", -500 * model.Day, model.CodeUnavailable, 0},
		{"delivered late by an agent", time.Hour, "", 5 * time.Hour},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			state, clock := catalog.NewState(), new(model.ClusterClock)
			state.Apply(1, catalog.EncodeCommand(catalog.Command{Initialize: &catalog.InitializeCommand{
				Cluster: catalog.Cluster{ID: 1, ShardCount: 1}, WallTime: time.Now().UnixNano(),
			}}))
			if testCase.clusterOffset != 0 {
				clock.SetTime(time.Now().Add(testCase.clusterOffset).UnixNano())
			}
			service := NewService(Options{Transport: rpctest.NewTransport(t, 1), Catalog: state, Clock: clock})
			metadata := shard.Metadata{Stream: model.StreamKey{Tenant: "tenant", Source: "host", Signal: model.Logs}}
			ctx, ticket := admission.Start(t.Context(), admission.Ingest, "tenant")
			defer ticket.Finish()
			sentBatch := &routedBatch{Metadata: metadata, Body: body}
			if testCase.spoolDuration != 0 {
				sentBatch.ReceiveTime = clock.GetTime().Add(-testCase.spoolDuration).UnixNano()
			}
			forwardedBatch, err := decodeRoutedBatch(appendRoutedBatch(nil, sentBatch))
			if err != nil {
				t.Fatal(err)
			}
			batch, err := service.decode(ctx, ticket, forwardedBatch)
			if getCode(err) != testCase.expectedCode {
				t.Fatalf("error=%v, expected code=%q", err, testCase.expectedCode)
			}
			if err != nil {
				return
			}
			offset := time.Until(time.Unix(0, batch.GetBlock().GetTimes()[0])).Round(time.Hour)
			if expected := testCase.clusterOffset - testCase.spoolDuration; offset != expected {
				t.Errorf("the record has time offset=%s, expected %s", offset, expected)
			}
		})
	}
}
