package ingest

import (
	"errors"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
	"go.opentelemetry.io/collector/pdata/plog"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/rpc/rpctest"
)

func TestLeaderRefusesThePredictedRouteOfAGatewayOnly(t *testing.T) {
	service := NewService(Options{Transport: rpctest.NewTransport(t, 1), Catalog: newCatalog(t, model.MaxClusterVersion, false)})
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
	body := zstd.EncodeTo(zstd.EncodeTo(nil, payload[:minSpreadBytes/2]), payload[minSpreadBytes/2:]) // The first frame is small.
	for source, expected := range map[string]error{"host": nil, "gateway": errMispredictedRoute} {
		request := &Request{Tenant: "tenant", Signal: model.Logs, Source: source, Encoding: otlp.EncodingZstd, Body: body}
		service.spreadHints.addSource(request)
		batch, err := service.route(t.Context(), request, true)
		if err != nil || !batch.IsPredicted {
			t.Fatalf("source=%q has no predicted route: error=%v", source, err)
		}
		if err := batch.verifyRoute(payload); !errors.Is(err, expected) {
			t.Errorf("source=%q: verifyRoute returned error=%v, expected %v", source, err, expected)
		}
	}
}
