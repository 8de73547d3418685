package ingest

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
	"go.opentelemetry.io/collector/pdata/plog"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/rpc/rpctest"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/wire"
)

func TestAnonymousBatchHasOneSourceInEveryEncoding(t *testing.T) {
	const shardCount, resourceCount = 96, 40
	service := NewService(Options{Transport: rpctest.NewTransport(t, 1), Catalog: catalog.NewState()})
	deriveSource := func(encoding otlp.Encoding, body []byte) string {
		batch := &routedBatch{Metadata: shard.Metadata{Stream: model.StreamKey{Signal: model.Logs}}}
		batch.Encoding, batch.Body = encoding, body
		if err := service.inspectPayload(t.Context(), batch, otlp.SyntaxProtobuf, shardCount); err != nil {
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

// newCatalog returns a catalog that began at firstVersion. If isFinalized, it has reached the newest version at time 1.
func newCatalog(t *testing.T, firstVersion model.ClusterVersion, isFinalized bool) *catalog.State {
	const shardCount = 64
	state, place := catalog.NewState(), catalog.PlaceCommand{DesiredNodes: map[model.ShardID][]model.NodeID{}}
	for id := range model.ShardID(shardCount) {
		place.DesiredNodes[id] = []model.NodeID{1}
	}
	commands := []catalog.Command{
		{Initialize: &catalog.InitializeCommand{
			Cluster: catalog.Cluster{ID: 1, ShardCount: shardCount}, ClusterVersion: firstVersion,
		}},
		{RegisterNode: &catalog.Node{
			Peer: model.Peer{ID: 1}, Name: "a", Roles: catalog.RoleHot, MaxVersion: model.MaxClusterVersion,
		}},
		{Place: &place},
		{Seal: &catalog.SealCommand{WallTime: 1}},
	}
	if isFinalized {
		commands = append(commands, catalog.Command{RaiseVersion: &catalog.RaiseVersionCommand{}})
	}
	for index, command := range commands {
		if result := state.Apply(uint64(index+1), catalog.EncodeCommand(command)); result.Error != nil {
			t.Fatal(result.Error)
		}
	}
	return state
}

// encodeLargeLogs returns a request with one record of 40 kB for each host. Each resource follows its records, as a
// Collector writes it.
func encodeLargeLogs(hosts ...string) (payload []byte) {
	for _, host := range hosts {
		body := wire.AppendDelimitedField(nil, 5, wire.AppendDelimitedField(nil, 1, strings.Repeat("x", 40_000)))
		group := wire.AppendDelimitedField(nil, 2, wire.AppendDelimitedField(nil, 2, body))
		group = wire.AppendDelimitedField(group, 1, block.AppendKeyValue(nil, 1, "host.name", block.NewString(host)))
		payload = wire.AppendDelimitedField(payload, 1, group)
	}
	return payload
}

// findFinalRoute routes request like Write, with the leader's check of a prediction.
func findFinalRoute(t *testing.T, service *Service, request Request, payload []byte) *routedBatch {
	t.Helper()
	request.Tenant, request.Signal = "tenant", model.Logs
	for _, canPredict := range []bool{true, false} {
		batch, err := service.route(t.Context(), &request, canPredict)
		if err != nil {
			t.Fatal(err)
		}
		if batch.verifyRoute(payload) == nil {
			return batch
		}
	}
	t.Fatal("the leader refuses the exact route")
	return nil
}

func TestNamedBatchHasOneRouteInEveryEncoding(t *testing.T) {
	service := NewService(Options{Transport: rpctest.NewTransport(t, 1), Catalog: newCatalog(t, model.Version050, false)})
	service.spreadHints.addSource(&Request{Tenant: "tenant", Source: "source"})
	for _, hosts := range [][]string{{"a"}, {"source", "source"}, {"a", "b"}} {
		payload := encodeLargeLogs(hosts...)
		var storedGzip bytes.Buffer
		writer, _ := gzip.NewWriterLevel(&storedGzip, gzip.NoCompression) // The level is valid.
		_, _ = writer.Write(payload)                                      // A bytes.Buffer returns no error.
		_ = writer.Close()
		for _, batchID := range []string{"", "id"} {
			isSpread := len(hosts) > 1 && batchID == ""
			request := Request{Source: "source", BatchID: batchID, Body: payload}
			expected := findFinalRoute(t, service, request, payload)
			for encoding, body := range map[otlp.Encoding][]byte{
				otlp.EncodingGzip: storedGzip.Bytes(), otlp.EncodingZstd: zstd.EncodeTo(nil, payload),
			} {
				request.Encoding, request.Body = encoding, body
				actual := findFinalRoute(t, service, request, payload)
				if actual.Shard != expected.Shard || actual.Metadata.IsShared != isSpread {
					t.Errorf("hosts=%q batch_id=%q encoding=%s: shard=%d is_shared=%t, expected %d and %t",
						hosts, batchID, encoding, actual.Shard, actual.Metadata.IsShared, expected.Shard,
						isSpread)
				}
			}
		}
	}
}

// findRouteOfRelease030 also spreads a batch with an ID.
func findRouteOfRelease030(t *testing.T, service *Service, request Request, payload []byte) *routedBatch {
	batch := findFinalRoute(t, service, request, payload)
	batch.spreadIfRelayed(payload, len(payload))
	batch.Shard = service.options.Catalog.LocateHash(batch.Hash)
	return batch
}

func TestRetryIsLookedUpWhereRelease030StoredIt(t *testing.T) {
	newService := func(firstVersion model.ClusterVersion, isFinalized bool) *Service {
		return NewService(Options{Transport: rpctest.NewTransport(t, 1), Catalog: newCatalog(t, firstVersion, isFinalized)})
	}
	payload, upgradedService := encodeLargeLogs("a", "b"), newService(model.Version030, true)
	request := Request{Source: "gateway", BatchID: "id", Body: payload}
	original := findRouteOfRelease030(t, upgradedService, request, payload)
	retry := findFinalRoute(t, upgradedService, request, payload)
	spreadBatch, err := shard.DecodeBatch(&original.Metadata, shard.Payload{Body: payload}, payload)
	if err != nil {
		t.Fatal(err)
	}
	upgradedService.setRoutes(spreadBatch, original, payload)
	if route := spreadBatch.HomeRoute; route == nil || *route != retry.getRoute() {
		t.Errorf("a spread batch has home_route=%v, expected %v", route, retry.getRoute())
	}
	if route := upgradedService.findFormerRoute(retry, payload, 1); route == nil || route.Shard != original.Shard {
		t.Errorf("former_route=%v, expected shard=%d", route, original.Shard)
	}
	if route := upgradedService.findFormerRoute(retry, payload, int64(2*upgradeMargin)); route != nil {
		t.Errorf("a batch from after the upgrade has former_route=%v, expected none", route)
	}
	if route := newService(model.Version040, false).findFormerRoute(retry, payload, 1); route != nil {
		t.Errorf("a new cluster has former_route=%v, expected none", route)
	}
}

func TestUnspreadRetryIsLookedUpWhereRelease040SpreadIt(t *testing.T) {
	newService := func(firstVersion model.ClusterVersion, isFinalized bool) *Service {
		return NewService(Options{Transport: rpctest.NewTransport(t, 1), Catalog: newCatalog(t, firstVersion, isFinalized)})
	}
	payload, upgradedService := encodeLargeLogs("a", "b"), newService(model.Version040, true)
	request := Request{Source: "gateway", Body: payload}
	formerService := newService(model.Version040, false)
	formerService.spreadHints.addSource(&request) // Release 0.4.0 needed no lease.
	original, err := formerService.route(t.Context(), &request, true)
	if err != nil {
		t.Fatal(err)
	}
	retry := findFinalRoute(t, upgradedService, request, payload)
	if !original.Metadata.IsShared || retry.Metadata.IsShared {
		t.Fatalf("original=%+v retry=%+v, expected only the first to be spread", original.Metadata, retry.Metadata)
	}
	if route := upgradedService.findFormerRoute(retry, payload, 1); route == nil || route.Shard != original.Shard {
		t.Errorf("former_route=%v, expected shard=%d", route, original.Shard)
	}
	if route := upgradedService.findFormerRoute(retry, payload, int64(2*upgradeMargin)); route != nil {
		t.Errorf("a batch from after the upgrade has former_route=%v, expected none", route)
	}
	if route := newService(model.Version050, false).findFormerRoute(retry, payload, 1); route != nil {
		t.Errorf("a new cluster has former_route=%v, expected none", route)
	}
}

func TestRetryWithAWatermarkIsLookedUpWhereItWasSpread(t *testing.T) {
	newService := func(state *catalog.State) *Service {
		return NewService(Options{Transport: rpctest.NewTransport(t, 1), Catalog: state})
	}
	payload := encodeLargeLogs("a", "b")
	request := Request{Source: "agent", BatchID: "id", Body: payload}
	original := findRouteOfRelease030(t, newService(newCatalog(t, model.Version030, false)), request, payload)
	request.HasWatermark, request.Watermark = true, 1
	var retry *routedBatch
	for _, isFinalized := range []bool{false, true} {
		service := newService(newCatalog(t, model.Version030, isFinalized))
		retry = findFinalRoute(t, service, request, payload)
		if route := service.findFormerRoute(retry, payload, 1); route == nil || route.Shard != original.Shard {
			t.Errorf("is_finalized=%t: former_route=%v, expected shard=%d", isFinalized, route, original.Shard)
		}
	}
	service := newService(catalog.NewState())
	ctx, ticket := service.options.Admission.StartBatch(t.Context(), admission.Ingest, "tenant", model.Logs)
	defer ticket.Finish()
	if _, err := service.decode(ctx, ticket, retry); !errors.Is(err, errNoCatalog) {
		t.Errorf("a leader without the catalog has error=%v, expected %v", err, errNoCatalog)
	}
}

func TestUnreadJSONRecordsAreAddedToTheResult(t *testing.T) {
	service := NewService(Options{Transport: rpctest.NewTransport(t, 1), Catalog: newCatalog(t, model.Version040, false)})
	body := []byte(`{"resourceLogs":[{"scopeLogs":[{"logs":[{}]},{"logs":[{}]}]}]}`)
	batch, result := findFinalRoute(t, service, Request{Syntax: otlp.SyntaxJSON, Body: body}, nil), Result{RejectedCount: 1}
	service.addUnreadRecords(&result, batch)
	if result.RejectedCount != 3 || !strings.Contains(result.RejectedMessage, `key="logs"`) {
		t.Errorf("result=%+v, expected rejected_count=3 and a message with the key", result)
	}
}

func TestRetryIsLookedUpUnderTheSourceOfRelease020(t *testing.T) {
	state := catalog.NewState()
	for index, command := range []catalog.Command{
		{Version: 1, Initialize: &catalog.InitializeCommand{Cluster: catalog.Cluster{ID: 1, ShardCount: 1}}},
		{Version: 1, RegisterNode: &catalog.Node{Peer: model.Peer{ID: 1}, Name: "a"}},
		{Version: 1, Place: &catalog.PlaceCommand{DesiredNodes: map[model.ShardID][]model.NodeID{0: {1}}}},
		{Version: 1, Seal: &catalog.SealCommand{WallTime: 1}},
		{Version: catalog.FormatVersion, Barrier: &struct{}{}},
	} {
		if result := state.Apply(uint64(index+1), wire.Marshal(command)); result.Error != nil {
			t.Fatal(result.Error)
		}
	}
	service := NewService(Options{Transport: rpctest.NewTransport(t, 1), Catalog: state})
	resource := block.AppendKeyValue(nil, 1, "container.id", block.NewString("a1b2c3"))
	payload := wire.AppendDelimitedField(nil, 1, wire.AppendDelimitedField(nil, 1, resource))
	for expected, request := range map[string]Request{
		"@shared-0": {BatchID: "id", Body: payload}, unnamedSource: {Sequence: 1, Body: payload},
	} {
		route := service.findFormerRoute(findFinalRoute(t, service, request, payload), payload, 1)
		if route == nil || route.Source != expected {
			t.Errorf("former_route=%v, expected source=%q", route, expected)
		}
	}
}

func TestRetryIsLookedUpOnEveryRouteOfItsFormerSource(t *testing.T) {
	service := NewService(Options{Transport: rpctest.NewTransport(t, 1), Catalog: newCatalog(t, model.Version030, false)})
	payload := encodeLargeLogs("a", "b")
	retry, err := decodeRoutedBatch(appendRoutedBatch(nil, findFinalRoute(t, service,
		Request{Source: "agent/tailer", FormerSource: "agent", BatchID: "id", HasWatermark: true, Body: payload}, payload)))
	if err != nil {
		t.Fatal(err)
	}
	routes := service.listFormerRoutes(retry, payload, 1)
	request := Request{Source: "agent", BatchID: "id", Body: payload}
	for _, original := range []*routedBatch{
		findFinalRoute(t, service, request, payload), findRouteOfRelease030(t, service, request, payload),
	} {
		if expected := (shard.Route{Shard: original.Shard, Source: "agent", Hash: original.Hash}); !slices.Contains(routes, expected) {
			t.Errorf("former_routes=%v, expected one to be %v", routes, expected)
		}
	}
}
