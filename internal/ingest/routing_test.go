package ingest

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
	"go.opentelemetry.io/collector/pdata/plog"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/rpc/rpctest"
	"github.com/epochstore/epochstore/internal/shard"
)

func TestAnonymousBatchHasOneSourceInEveryEncoding(t *testing.T) {
	const shardCount, resourceCount = 96, 40
	service := NewService(Options{Transport: rpctest.NewTransport(t, 1), Catalog: catalog.NewState()})
	deriveSource := func(encoding otlp.Encoding, body []byte) string {
		batch := &routedBatch{Metadata: shard.Metadata{Stream: model.StreamKey{Signal: model.Logs}}}
		batch.Encoding, batch.Body = encoding, body
		if err := service.inspectPayload(t.Context(), batch, false, shardCount); err != nil {
			t.Fatal(err)
		}
		return batch.Metadata.Stream.Source
	}
	sources := map[string]bool{}
	for otherHostIndex := range resourceCount + 1 {
		logs := plog.NewLogs()
		for index := range resourceCount {
			group := logs.ResourceLogs().AppendEmpty()
			group.Resource().Attributes().PutStr("host.name", fmt.Sprint("host-", index == otherHostIndex))
			record := group.ScopeLogs().AppendEmpty().LogRecords().AppendEmpty()
			record.Body().SetStr(strings.Repeat("x", 10000+otherHostIndex))
		}
		payload, err := new(plog.ProtoMarshaler).MarshalLogs(logs)
		if err != nil {
			t.Fatal(err)
		}
		var compressedBuffer bytes.Buffer
		writer := gzip.NewWriter(&compressedBuffer)
		_, _ = writer.Write(payload) // A bytes.Buffer returns no error.
		_ = writer.Close()
		body := compressedBuffer.Bytes()
		if otherHostIndex < resourceCount/2 {
			body[len(body)-8]++ // Routing must stop before the checksum.
		}
		expected := deriveSource(otlp.EncodingIdentity, payload)
		if actual := deriveSource(otlp.EncodingGzip, body); actual != expected {
			t.Errorf("other_host_index=%d: source=%q with gzip, expected %q", otherHostIndex, actual, expected)
		}
		if isMixed := otherHostIndex < resourceCount; shard.IsSharedSource(expected) != isMixed {
			t.Errorf("other_host_index=%d: source=%q, expected is_shared=%t", otherHostIndex, expected, isMixed)
		}
		sources[expected] = true
	}
	if len(sources) < resourceCount/2 {
		t.Errorf("source_count=%d, expected at least %d", len(sources), resourceCount/2)
	}
}

func TestLeaderRefusesThePredictedRouteOfAGatewayOnly(t *testing.T) {
	transport, state := rpctest.NewTransport(t, 1), catalog.NewState()
	self := transport.Self()
	for index, command := range []catalog.Command{
		{Initialize: &catalog.InitializeCommand{Cluster: catalog.Cluster{ID: 1, ShardCount: 2}}},
		{RegisterNode: &catalog.Node{
			Peer: self, Name: "a", Roles: catalog.RoleHot, MaxVersion: model.MaxClusterVersion,
		}},
		{Place: &catalog.PlaceCommand{DesiredNodes: map[model.ShardID][]model.NodeID{0: {self.ID}, 1: {self.ID}}}},
	} {
		if result := state.Apply(uint64(index+1), catalog.EncodeCommand(command)); result.Error != nil {
			t.Fatal(result.Error)
		}
	}
	service := NewService(Options{Transport: transport, Catalog: state})
	logs := plog.NewLogs()
	for range 2 {
		group := logs.ResourceLogs().AppendEmpty()
		group.Resource().Attributes().PutStr("host.name", "host")
		group.ScopeLogs().AppendEmpty().LogRecords().AppendEmpty().Body().SetStr(strings.Repeat("x", minSpreadBytes/2))
	}
	payload, err := new(plog.ProtoMarshaler).MarshalLogs(logs)
	if err != nil {
		t.Fatal(err)
	}
	encoder, _ := zstd.NewWriter(nil) // It fails only for invalid options.
	for source, isGateway := range map[string]bool{"host": false, "gateway": true} {
		request := &Request{Tenant: "tenant", Signal: model.Logs, Source: source, Encoding: otlp.EncodingZstd}
		request.Body = encoder.EncodeAll(payload, nil)
		predictedBatch, err := service.route(t.Context(), request, true)
		if err != nil || !predictedBatch.IsPredicted {
			t.Fatalf("source=%q has no predicted route: error=%v", source, err)
		}
		predictedBatch.detectRelay(payload)
		if err := predictedBatch.verifyRoute(payload); (err != nil) != isGateway {
			t.Errorf("source=%q: verifyRoute returned error=%v", source, err)
		}
		exact, err := service.route(t.Context(), request, false)
		if err != nil {
			t.Fatal(err)
		}
		if exact.Metadata.IsShared != isGateway || !isGateway && exact.Shard != predictedBatch.Shard {
			t.Errorf("source=%q: is_shared=%t, shard=%d, predicted_shard=%d",
				source, exact.Metadata.IsShared, exact.Shard, predictedBatch.Shard)
		}
	}
}
