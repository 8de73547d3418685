package otlpapi

import (
	"context"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/semaphore"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/protobuf/proto"

	"github.com/epochstore/epochstore/internal/api"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
)

const (
	healthPathPrefix      = "/grpc.health.v1.Health/"
	maxHealthRequestBytes = 1 << 10
	healthWatchInterval   = time.Second
	maxHealthWatchCount   = 4096
)

// healthService implements grpc.health.v1.Health. The server and each OTLP service have the status of /ready.
type healthService struct {
	router   *api.Router
	stopping context.Context // Ends when the server starts to shut down.
	watches  *semaphore.Weighted
}

// registerHealth adds the routes of the health service, and returns their paths.
func registerHealth(stopping context.Context, router *api.Router) (paths []string) {
	h := &healthService{router: router, stopping: stopping, watches: semaphore.NewWeighted(maxHealthWatchCount)}
	for method, handler := range map[string]api.Handler{
		"Check": h.serveCheck, "List": h.serveList, "Watch": h.serveWatch,
	} {
		router.HandleProbe("POST "+healthPathPrefix+method, writeGRPCError, handler)
		paths = append(paths, healthPathPrefix+method)
	}
	return paths
}

// listServiceNames includes the empty name, which is that of the whole server.
func listServiceNames() []string {
	names := []string{""}
	for _, path := range grpcPaths {
		names = append(names, strings.Split(path, "/")[1])
	}
	return names
}

func (h *healthService) getStatus(service string) *healthpb.HealthCheckResponse {
	switch {
	case !slices.Contains(listServiceNames(), service):
		return &healthpb.HealthCheckResponse{Status: healthpb.HealthCheckResponse_SERVICE_UNKNOWN}
	case h.stopping.Err() != nil || h.router.CheckReady() != nil:
		return &healthpb.HealthCheckResponse{Status: healthpb.HealthCheckResponse_NOT_SERVING}
	default:
		return &healthpb.HealthCheckResponse{Status: healthpb.HealthCheckResponse_SERVING}
	}
}

func readHealthRequest(request *http.Request, message proto.Message) error {
	encoding, sizeBytes, err := readGRPCPrefix(request)
	if err != nil {
		return err
	}
	if sizeBytes > maxHealthRequestBytes {
		return model.Errorf(model.CodeTooLarge,
			"request size_bytes=%d exceeds limit_bytes=%d", sizeBytes, maxHealthRequestBytes)
	}
	body := make([]byte, sizeBytes)
	if byteCount, err := io.ReadFull(request.Body, body); err != nil {
		return api.ClassifyReadError(err, byteCount)
	}
	body, err = otlp.Decompress(nil, encoding, body, maxHealthRequestBytes)
	if err != nil {
		return err
	}
	if err := proto.Unmarshal(body, message); err != nil {
		return model.Errorf(model.CodeInvalidArgument, "decode the health request: %v", err)
	}
	return nil
}

func writeHealthResponse(writer http.ResponseWriter, message proto.Message) {
	data, _ := proto.Marshal(message) // Fails only on invalid UTF-8, and the service names are constants.
	writeGRPCMessage(writer, data)
}

func (h *healthService) serveCheck(writer http.ResponseWriter, request *http.Request) error {
	var message healthpb.HealthCheckRequest
	if err := readHealthRequest(request, &message); err != nil {
		return err
	}
	response := h.getStatus(message.GetService())
	if response.GetStatus() == healthpb.HealthCheckResponse_SERVICE_UNKNOWN {
		return model.Errorf(model.CodeNotFound, "unknown service=%.200q", message.GetService())
	}
	writeHealthResponse(writer, response)
	return nil
}

func (h *healthService) serveList(writer http.ResponseWriter, request *http.Request) error {
	if err := readHealthRequest(request, &healthpb.HealthListRequest{}); err != nil {
		return err
	}
	statuses := map[string]*healthpb.HealthCheckResponse{}
	for _, service := range listServiceNames() {
		statuses[service] = h.getStatus(service)
	}
	writeHealthResponse(writer, &healthpb.HealthListResponse{Statuses: statuses})
	return nil
}

// serveWatch sends the status and each change of it, until the client leaves or the server shuts down.
func (h *healthService) serveWatch(writer http.ResponseWriter, request *http.Request) error {
	var message healthpb.HealthCheckRequest
	if err := readHealthRequest(request, &message); err != nil {
		return err
	}
	if !h.watches.TryAcquire(1) {
		// After UNIMPLEMENTED, and no other status, a client uses the connection without health checks.
		return model.Errorf(model.CodeUnsupportedMediaType, "this node already serves watch_count=%d",
			maxHealthWatchCount)
	}
	defer h.watches.Release(1)
	ticker := time.NewTicker(healthWatchInterval)
	defer ticker.Stop()
	for sentStatus := healthpb.HealthCheckResponse_UNKNOWN; request.Context().Err() == nil; {
		isLast := h.stopping.Err() != nil
		if response := h.getStatus(message.GetService()); response.GetStatus() != sentStatus {
			sentStatus = response.GetStatus()
			writeHealthResponse(writer, response)
			_ = http.NewResponseController(writer).Flush() // A failure also cancels the request.
		}
		if isLast {
			break
		}
		select {
		case <-ticker.C:
		case <-h.stopping.Done():
		case <-request.Context().Done():
		}
	}
	return nil
}
