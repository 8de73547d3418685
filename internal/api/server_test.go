package api

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/test/bufconn"

	"github.com/epochstore/epochstore/internal/auth"
	"github.com/epochstore/epochstore/internal/model"
)

// testServer is a server with one route and one key, on in-memory connections and a simulated clock.
type testServer struct {
	t                *testing.T
	router           *Router
	listener         *bufconn.Listener
	transport        *http.Transport
	keysPath, secret string
}

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func runOnBothProtocols(t *testing.T, test func(*testing.T, *testServer)) {
	for name, isHTTP2 := range map[string]bool{"HTTP1": false, "HTTP2": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { test(t, startTestServer(t, isHTTP2)) })
		})
	}
}

func startTestServer(t *testing.T, isHTTP2 bool) *testServer {
	keysPath := filepath.Join(t.TempDir(), "keys.yaml")
	secret, err := auth.CreateKey(keysPath, "", "team", []auth.Scope{ScopeRead})
	requireSuccess(t, err)
	keyring, err := auth.OpenKeyring(keysPath)
	requireSuccess(t, err)
	router, listener := NewRouter(Options{Keyring: keyring}), bufconn.Listen(64<<10)
	server := NewServer(router, nil, slog.Default())
	server.Protocols = new(http.Protocols)
	server.Protocols.SetHTTP1(!isHTTP2)
	server.Protocols.SetUnencryptedHTTP2(isHTTP2)
	transport := &http.Transport{
		Protocols:   server.Protocols,
		DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) { return listener.DialContext(ctx) },
	}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() {
		server.Close()
		time.Sleep(time.Hour) // Lets the goroutines of closed connections exit.
	})
	return &testServer{t, router, listener, transport, keysPath, secret}
}

// callHandler returns the status and the open body of handler's response.
func (s *testServer) callHandler(body io.Reader, handler Handler) (int, io.ReadCloser) {
	s.router.Handle("POST /test", ScopeRead, WriteError, handler)
	request, err := http.NewRequestWithContext(s.t.Context(), http.MethodPost, "http://localhost/test", body)
	requireSuccess(s.t, err)
	request.Header.Set("Authorization", "Bearer "+s.secret)
	response, err := s.transport.RoundTrip(request)
	requireSuccess(s.t, err)
	s.t.Cleanup(func() { response.Body.Close() })
	return response.StatusCode, response.Body
}

// slowReader returns chunkCount chunks, 10 s apart.
type slowReader struct{ chunkBytes, chunkCount, unreadBytes int }

func (r *slowReader) Read(buffer []byte) (int, error) {
	if r.unreadBytes == 0 {
		if r.chunkCount == 0 {
			return 0, io.EOF
		}
		time.Sleep(10 * time.Second)
		r.unreadBytes, r.chunkCount = r.chunkBytes, r.chunkCount-1
	}
	byteCount := min(len(buffer), r.unreadBytes)
	r.unreadBytes -= byteCount
	return byteCount, nil
}

func TestRequestBodyNeedsMinimumRate(t *testing.T) {
	for chunkBytes, expectedStatus := range map[int]int{1: 503, 2 * readProgressBytes: 200} {
		runOnBothProtocols(t, func(t *testing.T, server *testServer) {
			body := &slowReader{chunkBytes: chunkBytes, chunkCount: 30}
			status, _ := server.callHandler(body, func(_ http.ResponseWriter, request *http.Request) error {
				if _, err := ReadBody(request); err != nil {
					return err
				}
				time.Sleep(time.Hour) // No deadline may outlast the body.
				return request.Context().Err()
			})
			if status != expectedStatus {
				t.Errorf("chunk_bytes=%d got status=%d, expected %d", chunkBytes, status, expectedStatus)
			}
		})
	}
}

func TestStalledReaderFailsTheWrite(t *testing.T) {
	runOnBothProtocols(t, func(t *testing.T, server *testServer) {
		startTime, result := time.Now(), make(chan error, 1)
		server.callHandler(nil, func(writer http.ResponseWriter, _ *http.Request) error {
			_, err := writer.Write(make([]byte, 16<<20))
			result <- err
			return nil
		})
		if err := <-result; err == nil || time.Since(startTime) != writeProgressTimeout {
			t.Errorf("Write returned error=%v after %s, expected a timeout", err, time.Since(startTime))
		}
	})
}

func TestSlowReaderAndSlowHandlerComplete(t *testing.T) {
	runOnBothProtocols(t, func(t *testing.T, server *testServer) {
		_, body := server.callHandler(nil, func(writer http.ResponseWriter, _ *http.Request) error {
			for range 2 {
				_, _ = writer.Write(make([]byte, 8<<20)) // The client counts the bytes.
				time.Sleep(time.Hour)
			}
			return nil
		})
		for range 16 {
			time.Sleep(writeProgressTimeout / 2)
			_, err := io.CopyN(io.Discard, body, 1<<20)
			requireSuccess(t, err)
		}
		_, err := io.ReadAll(body)
		requireSuccess(t, err)
	})
}

func TestDisconnectCancelsTheHandler(t *testing.T) {
	runOnBothProtocols(t, func(t *testing.T, server *testServer) {
		isCanceled := false
		input := strings.NewReader("{}")
		_, body := server.callHandler(input, func(writer http.ResponseWriter, request *http.Request) error {
			_, err := ReadBody(request)
			requireSuccess(t, errors.Join(err, http.NewResponseController(writer).Flush()))
			<-request.Context().Done()
			isCanceled = true
			return nil
		})
		synctest.Wait() // The client can receive the headers before Flush returns.
		if isCanceled {
			t.Error("the handler was canceled before the disconnect")
		}
		body.Close()
		synctest.Wait()
		if !isCanceled {
			t.Error("the handler still runs after the disconnect")
		}
	})
}

func TestSilentConnectionIsClosed(t *testing.T) {
	const head = "POST /ready HTTP/1.1\r\nHost: localhost\r\n"
	for requestText, expected := range map[string]time.Duration{
		"": readHeaderTimeout, head: readHeaderTimeout, head + "\r\n": idleTimeout,
		head + "Content-Length: 1\r\n\r\n": readProgressTimeout,
	} {
		synctest.Test(t, func(t *testing.T) {
			connection, err := startTestServer(t, false).listener.Dial()
			requireSuccess(t, err)
			startTime := time.Now()
			_, writeErr := io.WriteString(connection, requestText)
			_, readErr := io.ReadAll(connection)
			err = errors.Join(writeErr, readErr)
			if err != nil || time.Since(startTime).Truncate(time.Second) != expected {
				t.Errorf("sent=%q ended after %s with error=%v, expected %s",
					requestText, time.Since(startTime), err, expected)
			}
		})
	}
}

func TestRevocationCancelsTheHandler(t *testing.T) {
	runOnBothProtocols(t, func(t *testing.T, server *testServer) {
		startTime := time.Now()
		status, _ := server.callHandler(nil, func(_ http.ResponseWriter, request *http.Request) error {
			time.Sleep(time.Minute + time.Millisecond)
			requireSuccess(t, errors.Join(request.Context().Err(), os.WriteFile(server.keysPath, []byte("[]"), 0o600)))
			<-request.Context().Done()
			return request.Context().Err()
		})
		if elapsedTime := time.Since(startTime); status != http.StatusUnauthorized || elapsedTime > 62*time.Second {
			t.Errorf("got status=%d after %s, expected 401 within 2 s of the deletion", status, elapsedTime)
		}
	})
}

func TestRevocationEndsTheResponse(t *testing.T) {
	runOnBothProtocols(t, func(t *testing.T, server *testServer) {
		result := make(chan error, 1)
		_, body := server.callHandler(nil, func(writer http.ResponseWriter, _ *http.Request) error {
			_, err := writer.Write(make([]byte, 16<<20))
			result <- err
			return nil
		})
		requireSuccess(t, os.WriteFile(server.keysPath, []byte("[]"), 0o600))
		time.Sleep(2 * time.Second)
		_, readErr := io.ReadAll(body)
		if err := <-result; !model.HasCode(err, model.CodeUnauthenticated) || readErr == nil {
			t.Errorf("Write returned error=%v and Read error=%v, expected both to fail", err, readErr)
		}
	})
}

func TestReadinessAcceptsLoadBalancerProbes(t *testing.T) {
	for reason, expectedStatus := range map[error]int{nil: 200, errors.New("starting"): 503} {
		router := NewRouter(Options{LoopbackOnly: true, CheckReady: func() error { return reason }})
		for _, method := range []string{http.MethodGet, http.MethodHead, http.MethodOptions} {
			for _, host := range []string{"", "backend-pool"} {
				request, response := httptest.NewRequest(method, "/ready", nil), httptest.NewRecorder()
				request.Host = host
				router.ServeHTTP(response, request)
				if response.Code != expectedStatus {
					t.Errorf("method=%s, Host=%q got status=%d, expected %d",
						method, host, response.Code, expectedStatus)
				}
			}
		}
	}
}
