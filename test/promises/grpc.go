package main

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"time"

	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

// grpcMethods maps the paths of OTLP/HTTP to the methods of OTLP/gRPC.
var grpcMethods = map[string]string{
	"/v1/logs":    "/opentelemetry.proto.collector.logs.v1.LogsService/Export",
	"/v1/traces":  "/opentelemetry.proto.collector.trace.v1.TraceService/Export",
	"/v1/metrics": "/opentelemetry.proto.collector.metrics.v1.MetricsService/Export",
}

// bytesCodec passes encoded messages through, so that a retry over the other protocol is exact.
type bytesCodec struct{}

func (bytesCodec) Name() string                        { return "proto" }
func (bytesCodec) Marshal(message any) ([]byte, error) { return message.([]byte), nil }

func (bytesCodec) Unmarshal(data []byte, message any) error {
	*message.(*[]byte) = data
	return nil
}

// createGRPCConnections reconnects within 0.5 s, because the checker takes a failed request for a fault of the cluster.
func createGRPCConnections(addresses []string) (map[string]*grpc.ClientConn, error) {
	parameters := grpc.ConnectParams{
		Backoff: backoff.Config{
			BaseDelay: 500 * time.Millisecond, Multiplier: 1, MaxDelay: 500 * time.Millisecond,
		},
		MinConnectTimeout: writeTimeout,
	}
	connections := map[string]*grpc.ClientConn{}
	for _, address := range addresses {
		connection, err := grpc.NewClient("passthrough:///"+address,
			grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithConnectParams(parameters))
		if err != nil {
			return nil, fmt.Errorf("create a gRPC client for address=%s: %w", address, err)
		}
		connections[address] = connection
	}
	return connections, nil
}

// fetchGRPCResponse sends an OTLP/HTTP request over OTLP/gRPC, and returns the equivalent HTTP response.
func (w *workload) fetchGRPCResponse(sentRequest request) (httpStatus int, header http.Header, body []byte, err error) {
	requestMetadata := metadata.Pairs("X-Scope-OrgID", w.tenant)
	var responseMetadata, trailer metadata.MD
	callOptions := []grpc.CallOption{
		grpc.ForceCodec(bytesCodec{}), grpc.Header(&responseMetadata), grpc.Trailer(&trailer),
	}
	for name, value := range sentRequest.header {
		if name == "Content-Encoding" {
			callOptions = append(callOptions, grpc.UseCompressor(gzip.Name))
		} else if name != "Content-Type" {
			requestMetadata.Set(name, value)
		}
	}
	ctx, cancel := context.WithTimeout(metadata.NewOutgoingContext(context.Background(), requestMetadata), writeTimeout)
	defer cancel()
	err = w.grpcConnections[sentRequest.URL].Invoke(ctx, grpcMethods[sentRequest.path],
		sentRequest.body, &body, callOptions...)
	header = http.Header{}
	for name, values := range metadata.Join(responseMetadata, trailer) {
		header.Set(name, values[0])
	}
	result := status.Convert(err)
	for _, detail := range result.Details() {
		if retryInfo, isRetryInfo := detail.(*errdetails.RetryInfo); isRetryInfo && result.Code() == codes.Unavailable {
			header.Set("Retry-After", retryInfo.GetRetryDelay().AsDuration().String())
			// gRPC has one code for 429 and 503. The message of a tenant's limit starts with the tenant.
			if strings.HasPrefix(result.Message(), fmt.Sprintf("tenant=%q ", w.tenant)) {
				return http.StatusTooManyRequests, header, []byte(err.Error()), nil
			}
			return http.StatusServiceUnavailable, header, []byte(err.Error()), nil
		}
	}
	switch result.Code() {
	case codes.OK:
		return http.StatusOK, header, body, nil
	case codes.AlreadyExists:
		return http.StatusConflict, header, []byte(err.Error()), nil
	case codes.Unavailable, codes.DeadlineExceeded: // Without RetryInfo, these come from the client's transport.
		return 0, nil, nil, err
	}
	return http.StatusInternalServerError, header, []byte(err.Error()), nil
}
