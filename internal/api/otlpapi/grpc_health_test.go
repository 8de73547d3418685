package otlpapi

import (
	"errors"
	"io"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/epochstore/epochstore/internal/api"
	"github.com/epochstore/epochstore/internal/auth"
)

func TestGRPCHealthFollowsReadinessWithoutKey(t *testing.T) {
	path := filepath.Join(t.TempDir(), "keys")
	mustSucceed(auth.CreateKey(path, "writer", "payments", []auth.Scope{auth.ScopeIngest}))
	var isReady atomic.Bool
	server, connection := startGRPCServer(t, api.NewRouter(api.Options{
		Keyring: mustSucceed(auth.OpenKeyring(path)),
		CheckReady: func() error {
			if isReady.Load() {
				return nil
			}
			return errors.New("the node is starting")
		},
	}))
	health, ctx := healthpb.NewHealthClient(connection), t.Context()
	watch := mustSucceed(health.Watch(ctx, &healthpb.HealthCheckRequest{}))
	const service = "opentelemetry.proto.collector.logs.v1.LogsService"
	for _, expected := range []string{"NOT_SERVING", "SERVING"} {
		for method, response := range map[string]*healthpb.HealthCheckResponse{
			"Watch": mustSucceed(watch.Recv()),
			"Check": mustSucceed(health.Check(ctx, &healthpb.HealthCheckRequest{Service: service},
				grpc.UseCompressor("gzip"))),
			"List": mustSucceed(health.List(ctx, &healthpb.HealthListRequest{})).GetStatuses()[service],
		} {
			if response.GetStatus().String() != expected {
				t.Errorf("%s returned status=%s, expected %s", method, response.GetStatus(), expected)
			}
		}
		isReady.Store(true)
	}
	if _, err := health.Check(ctx, &healthpb.HealthCheckRequest{Service: "other"}); status.Code(err) != codes.NotFound {
		t.Errorf("Check of an unknown service returned error=%v, expected NotFound", err)
	}
	oversizedContext := metadata.AppendToOutgoingContext(ctx, "x", strings.Repeat("a", 2*maxMetadataBytes))
	if _, err := health.Check(oversizedContext, &healthpb.HealthCheckRequest{}); err == nil {
		t.Errorf("metadata above limit_bytes=%d was accepted", maxMetadataBytes)
	}

	if err := server.Config.Shutdown(ctx); err != nil {
		t.Fatal(err)
	}
	lastStatus := mustSucceed(watch.Recv()).GetStatus()
	if _, err := watch.Recv(); lastStatus != healthpb.HealthCheckResponse_NOT_SERVING || !errors.Is(err, io.EOF) {
		t.Errorf("at shutdown Watch returned status=%s and error=%v, expected NOT_SERVING and EOF", lastStatus, err)
	}
}
