package otlpapi

import (
	"bytes"
	"net/http/httptest"
	"testing"
	"time"

	collectorpb "go.opentelemetry.io/proto/otlp/collector/logs/v1"
	"google.golang.org/grpc/metadata"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/api"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/ingest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc/rpctest"
	"github.com/epochstore/epochstore/internal/wire"
)

func TestRefusedBodyHasOneFingerprintOverHTTPAndGRPC(t *testing.T) {
	const memoryBytes, tenant = 400 << 20, "tenant"
	fingerprints := make(chan uint64, 1)
	service := ingest.NewService(ingest.Options{
		Transport: rpctest.NewTransport(t, 1), Catalog: catalog.NewState(),
		Admission:     admission.NewController(admission.Options{MemoryBytes: memoryBytes}),
		ReportRefusal: func(_ string, _ model.Signal, fingerprint uint64, _, _ time.Duration) { fingerprints <- fingerprint },
	})
	t.Cleanup(mustSucceed(service.Admit(t.Context(), tenant, model.Logs, memoryBytes)).Release)
	router := api.NewRouter(api.Options{})
	Register(router, service)
	server := httptest.NewServer(router)
	t.Cleanup(server.Close)
	_, connection := startGRPCServer(t, router)
	// An overloaded machine can exceed prefixTimeout, which gives no fingerprint.
	getFingerprint := func(send func()) (fingerprint uint64) {
		for attempt := 0; fingerprint == 0 && attempt < 10; attempt++ {
			send()
			fingerprint = <-fingerprints
		}
		return fingerprint
	}
	isSeen := map[uint64]bool{0: true}
	for _, sizeBytes := range []int{10, 1 << 20} {
		body := wire.AppendDelimitedField(nil, 100, make([]byte, sizeBytes))
		overHTTP := getFingerprint(func() {
			sendRequest(t, server.URL+"/v1/logs", bytes.NewReader(body), "X-Scope-OrgID", tenant)
		})
		overGRPC := getFingerprint(func() {
			var request collectorpb.ExportLogsServiceRequest
			request.ProtoReflect().SetUnknown(body)
			ctx := metadata.AppendToOutgoingContext(t.Context(), "x-scope-orgid", tenant)
			if _, err := collectorpb.NewLogsServiceClient(connection).Export(ctx, &request); err == nil {
				t.Fatal("Export() succeeded beyond the memory limit")
			}
		})
		if overHTTP != overGRPC || isSeen[overHTTP] {
			t.Errorf("size_bytes=%d has fingerprints %d and %d, expected a new one twice", sizeBytes, overHTTP, overGRPC)
		}
		isSeen[overHTTP] = true
	}
}
