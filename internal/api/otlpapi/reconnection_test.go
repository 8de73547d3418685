package otlpapi

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"testing"

	collectorpb "go.opentelemetry.io/proto/otlp/collector/logs/v1"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"

	"github.com/epochstore/epochstore/internal/api"
)

// sendFunction sends one batch without a retry of its own, and returns the local address of its connection.
type sendFunction func(ctx context.Context, batchID string) (address string, err error)

func startTLSSender(t *testing.T, usesHTTP2 bool) sendFunction {
	router := api.NewRouter(api.Options{})
	Register(router, &decodingIngester{})
	server := httptest.NewUnstartedServer(router)
	server.EnableHTTP2 = usesHTTP2
	server.StartTLS()
	t.Cleanup(server.Close)
	return func(ctx context.Context, batchID string) (address string, _ error) {
		ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
			GotConn: func(info httptrace.GotConnInfo) { address = info.Conn.LocalAddr().String() },
		})
		request := mustSucceed(http.NewRequestWithContext(ctx, http.MethodPost, server.URL+"/v1/logs",
			bytes.NewReader([]byte(oneValidLog))))
		request.Header = http.Header{"Content-Type": {mediaTypeJSON}, "X-Batch-Id": {batchID}}
		response, err := server.Client().Do(request)
		if err != nil {
			return "", err
		}
		defer response.Body.Close()
		if _, err = new(bytes.Buffer).ReadFrom(response.Body); response.StatusCode != http.StatusOK {
			err = cmp.Or(err, fmt.Errorf("status=%d, expected 200", response.StatusCode))
		}
		return address, err
	}
}

func startGRPCSender(t *testing.T) sendFunction {
	_, _, logs := startServers(t, nil)
	return func(ctx context.Context, batchID string) (string, error) {
		var endpoints peer.Peer
		ctx = metadata.AppendToOutgoingContext(ctx, "x-batch-id", batchID)
		_, err := logs.Export(ctx, &collectorpb.ExportLogsServiceRequest{}, grpc.Peer(&endpoints))
		return fmt.Sprint(endpoints.LocalAddr), err
	}
}

func TestReconnectionFailsNoConcurrentRequest(t *testing.T) {
	const senderCount, batchCount = 4, 20
	for protocol, send := range map[string]sendFunction{
		"HTTP/1.1": startTLSSender(t, false), "HTTP/2": startTLSSender(t, true), "gRPC": startGRPCSender(t),
	} {
		senders, ctx := errgroup.WithContext(t.Context())
		for senderIndex := range senderCount {
			senders.Go(func() (err error) {
				for batchIndex := 0; batchIndex < batchCount && err == nil; batchIndex++ {
					batchID := "ordinary"
					if senderIndex == 0 && batchIndex == batchCount/4 {
						batchID = "reconnect"
					}
					_, err = send(ctx, batchID)
				}
				return err
			})
		}
		if err := senders.Wait(); err != nil {
			t.Fatalf("protocol=%s: %v", protocol, err)
		}
		endedAddress := mustSucceed(send(t.Context(), "reconnect"))
		if address := mustSucceed(send(t.Context(), "ordinary")); address == endedAddress {
			t.Errorf("protocol=%s: the next request has used the connection with address=%s", protocol, address)
		}
	}
}
