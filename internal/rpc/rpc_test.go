package rpc

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/porttest"
)

// startEchoNode returns a transport that serves the method "echo".
func startEchoNode(t *testing.T, id model.NodeID, options Options) *Transport {
	t.Helper()
	options.Self.ID, options.Listener = id, porttest.Listen(t)
	transport := NewTransport(options)
	t.Cleanup(func() { _ = transport.Close() })
	transport.Handle("echo",
		func(_ context.Context, _ model.Peer, request []byte) ([]byte, error) { return request, nil })
	return transport
}

func TestConcurrentCallsReceiveTheirOwnResponses(t *testing.T) {
	options := Options{PeerTimeout: time.Minute}
	client, server := startEchoNode(t, 1, options), startEchoNode(t, 2, options)
	var callers sync.WaitGroup
	for index := range 100 {
		callers.Go(func() {
			request := bytes.Repeat([]byte{byte(index)}, index*20_000) // The total exceeds maxQueuedBytes.
			response, err := client.Call(t.Context(), server.Self(), Bulk, "echo", request)
			if err != nil || !bytes.Equal(response, request) {
				t.Errorf("call %d: response_bytes=%d error=%v, expected the request", index, len(response), err)
			}
		})
	}
	callers.Wait()
}

func TestErrorCrossesIntact(t *testing.T) {
	client, server := startEchoNode(t, 1, Options{}), startEchoNode(t, 2, Options{})
	expected := model.Error{
		Code: model.CodeNotLeader, Message: "text", RetryAfter: time.Second, ExpectedSequence: 7, Leader: client.Self(),
	}
	Register(server, "fail", func(context.Context, int) (int, error) { return 0, &expected })
	for _, caller := range []*Transport{client, server} {
		_, err := Invoke[int, int](t.Context(), caller, server.Self(), Control, "fail", 1)
		if err == nil || *model.AsError(err) != expected {
			t.Errorf("error=%#v, expected %#v", err, expected)
		}
	}
}

func TestCallIsRefused(t *testing.T) {
	tlsServer := httptest.NewTLSServer(nil)
	tlsServer.Close()
	testCases := []struct {
		name           string
		client, server Options
		expectedID     model.NodeID
		method         string
	}{
		{"replaced node", Options{}, Options{}, 3, "echo"},
		{"other cluster", Options{ClusterID: 1}, Options{ClusterID: 2}, 2, "echo"},
		{"unknown method", Options{}, Options{}, 2, "missing"},
		{"client without TLS", Options{}, Options{NewTLSConfig: func() *tls.Config { return &tls.Config{Certificates: tlsServer.TLS.Certificates} }},
			2, "echo"},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			client, server := startEchoNode(t, 1, testCase.client), startEchoNode(t, 2, testCase.server)
			to := model.Peer{ID: testCase.expectedID, Address: server.Self().Address}
			_, err := client.Call(t.Context(), to, Control, testCase.method, nil)
			if !model.HasCode(err, model.CodeUnavailable) {
				t.Errorf("error=%v, expected code %s", err, model.CodeUnavailable)
			}
		})
	}
}

func TestCancellationAndDeadlineReachHandler(t *testing.T) {
	client, server := startEchoNode(t, 1, Options{}), startEchoNode(t, 2, Options{})
	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	hadDeadline := make(chan bool)
	Register(server, "block", func(ctx context.Context, _ int) (int, error) {
		cancel()
		<-ctx.Done()
		_, exists := ctx.Deadline()
		hadDeadline <- exists
		return 0, nil
	})
	if _, err := Invoke[int, int](ctx, client, server.Self(), Control, "block", 1); !errors.Is(err, context.Canceled) {
		t.Errorf("error=%v, expected %v", err, context.Canceled)
	}
	if !<-hadDeadline {
		t.Error("the context of the handler has no deadline")
	}
}

func TestSilentPeerTimesOutButSlowHandlerDoesNot(t *testing.T) {
	options := Options{PeerTimeout: 600 * time.Millisecond}
	client, server := startEchoNode(t, 1, options), startEchoNode(t, 2, options)
	silent := model.Peer{ID: 3, Address: porttest.Listen(t).Addr().String()}
	if _, err := client.Call(t.Context(), silent, Control, "echo", nil); !model.HasCode(err, model.CodeUnavailable) {
		t.Errorf("silent peer: error=%v, expected code %s", err, model.CodeUnavailable)
	}
	if _, err := client.Call(t.Context(), silent, Bulk, "echo", nil); err == nil ||
		!strings.Contains(err.Error(), "since its last timeout") {
		t.Errorf("second call to the silent peer: error=%v, expected a failure without a second timeout", err)
	}
	Register(server, "sleep", func(_ context.Context, duration time.Duration) (bool, error) {
		time.Sleep(duration)
		return true, nil
	})
	if _, err := Invoke[time.Duration, bool](t.Context(), client, server.Self(), Control,
		"sleep", 3*options.PeerTimeout); err != nil {
		t.Errorf("slow handler: %v", err)
	}
}

func TestMessagesArriveInOrder(t *testing.T) {
	client, server := startEchoNode(t, 1, Options{}), startEchoNode(t, 2, Options{})
	const messageCount = 1000
	receivedMessages := make(chan string, messageCount)
	server.HandleMessage("event", func(from model.Peer, message []byte) {
		receivedMessages <- fmt.Sprint(from.ID, string(message))
	})
	for index := range messageCount {
		if err := client.Send(server.Self(), Log, "event", []byte("#"), fmt.Append(nil, index)); err != nil {
			t.Fatal(err)
		}
	}
	for index := range messageCount {
		if actual, expected := <-receivedMessages, fmt.Sprint(client.Self().ID, "#", index); actual != expected {
			t.Fatalf("message=%q, expected %q", actual, expected)
		}
	}
}

func FuzzReadFrame(f *testing.F) {
	f.Add(appendFrame(nil, frameHeader{kind: frameRequest, callID: 1, timeout: time.Second, method: "echo"},
		[]byte("payload")))
	f.Fuzz(func(t *testing.T, data []byte) {
		header, payload, err := readFrame(bytes.NewReader(data), maxHelloBytes)
		if err == nil && !bytes.HasPrefix(data, appendFrame(nil, header, payload)) {
			t.Errorf("frame %+v does not encode to its input", header)
		}
	})
}

func TestFullLaneDoesNotExcludeOtherLanes(t *testing.T) {
	const callCount = 4
	client := startEchoNode(t, 1, Options{})
	server := startEchoNode(t, 2, Options{MaxInFlightBytes: callCount * callOverheadBytes})
	startSignal := make(chan struct{})
	server.Handle("block", func(ctx context.Context, _ model.Peer, _ []byte) ([]byte, error) {
		startSignal <- struct{}{}
		<-ctx.Done()
		return nil, ctx.Err()
	})
	for _, fullLane := range []Lane{bulkQuery, Bulk, Log} {
		// A response can arrive before the server has released the charge of its call.
		for server.inFlightBytes[fullLane].Load() != 0 {
			time.Sleep(time.Millisecond)
		}
		for range callCount {
			go func() { _, _ = client.Call(t.Context(), server.Self(), fullLane, "block", nil) }()
			<-startSignal
		}
		for lane := range laneCount {
			if _, err := client.Call(t.Context(), server.Self(), lane, "echo", nil); (err == nil) != (lane < fullLane) {
				t.Errorf("with the lanes from %d full, lane=%d returned error=%v", fullLane, lane, err)
			}
		}
	}
}

func TestQueryPassesAFullBulkLane(t *testing.T) {
	client, server := startEchoNode(t, 1, Options{}), startEchoNode(t, 2, Options{MaxInFlightBytes: callOverheadBytes})
	startSignal := make(chan struct{})
	server.Handle("block", func(ctx context.Context, _ model.Peer, _ []byte) ([]byte, error) {
		close(startSignal)
		<-ctx.Done()
		return nil, ctx.Err()
	})
	go func() { _, _ = client.Call(t.Context(), server.Self(), Bulk, "block", nil) }()
	<-startSignal
	for class, expectsResponse := range map[admission.Class]bool{admission.Investigation: true, admission.Merge: false} {
		ctx, request := admission.NewController(admission.Options{}).Start(t.Context(), class, "tenant")
		if _, err := client.Call(ctx, server.Self(), Bulk, "echo", nil); (err == nil) != expectsResponse {
			t.Errorf("class=%s: error=%v, expects_response=%t", class, err, expectsResponse)
		}
		request.Finish()
	}
}

func TestCallCarriesItsRequestAndSuspendsItsSlot(t *testing.T) {
	controller := admission.NewController(admission.Options{ProcessorCount: 1})
	options := Options{Admission: controller} // Both nodes share one slot.
	client, server := startEchoNode(t, 1, options), startEchoNode(t, 2, options)
	server.Handle("identify", func(ctx context.Context, _ model.Peer, _ []byte) ([]byte, error) {
		return admission.AppendIdentity(ctx, nil, model.MaxClusterVersion),
			admission.Run(ctx, func(context.Context) error { return nil })
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if _, err := client.Call(ctx, server.Self(), Bulk, "identify", nil); err != nil { // It negotiates the version.
		t.Fatal(err)
	}
	ctx, _ = controller.Start(ctx, admission.Investigation, "tenant")
	err := admission.RunEach(ctx, 1000, func(ctx context.Context, _ int) error { // 1,000 expiries would time out.
		actual, err := client.Call(ctx, server.Self(), Bulk, "identify", nil)
		expected := admission.AppendIdentity(ctx, nil, model.MaxClusterVersion)
		if err == nil && !bytes.Equal(actual, expected) {
			return fmt.Errorf("identity=%q, expected %q", actual, expected)
		}
		return err
	})
	if err != nil {
		t.Error(err)
	}
}

func TestBorrowedRequestStaysIntactUntilItsResponseIsQueued(t *testing.T) {
	options := Options{PeerTimeout: time.Minute}
	client, server := startEchoNode(t, 1, options), startEchoNode(t, 2, options)
	server.HandleBorrowed("borrow", func(_ context.Context, _ model.Peer, request []byte) ([]byte, error) {
		return request, nil
	})
	var callers sync.WaitGroup
	for index := range 32 {
		callers.Go(func() {
			for sizeBytes := 1; sizeBytes < 1<<20; sizeBytes += sizeBytes/2 + index + 1 {
				request := bytes.Repeat([]byte{byte(index)}, sizeBytes)
				response, err := client.Call(t.Context(), server.Self(), Bulk, "borrow", request)
				if err != nil || !bytes.Equal(response, request) {
					t.Errorf("size_bytes=%d: error=%v, expected the request as the response", sizeBytes, err)
				}
			}
		})
	}
	callers.Wait()
}

func TestPanicOfHandlerFailsOnlyItsCall(t *testing.T) {
	client, server := startEchoNode(t, 1, Options{}), startEchoNode(t, 2, Options{})
	Register(server, "divide", func(_ context.Context, divisor int) (int, error) { return 6 / divisor, nil })
	for _, caller := range []*Transport{client, server} {
		panicCount := admission.GetPanicCount()
		_, err := Invoke[int, int](t.Context(), caller, server.Self(), Control, "divide", 0)
		if !model.HasCode(err, model.CodeUnavailable) || !admission.HasPanickedWithin(time.Hour) {
			t.Errorf("divisor=0: error=%v, expected a recorded internal error", err)
		}
		quotient, err := Invoke[int, int](t.Context(), caller, server.Self(), Control, "divide", 2)
		if addedCount := admission.GetPanicCount() - panicCount; quotient != 3 || err != nil || addedCount != 1 {
			t.Errorf("divisor=2: quotient=%d error=%v added_panic_count=%d", quotient, err, addedCount)
		}
	}
}
