package api

import (
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/test/bufconn"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/porttest"
)

// meteredListener sums connectionBytes and the bytes read, for the connections that the server has not closed.
type meteredListener struct {
	net.Listener
	heldBytes atomic.Int64
}

type meteredConnection struct {
	net.Conn
	listener  *meteredListener
	heldBytes atomic.Int64
}

func (l *meteredListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	connection := &meteredConnection{Conn: socket, listener: l}
	connection.addBytes(connectionBytes)
	return connection, err
}

func (c *meteredConnection) addBytes(byteCount int) {
	c.heldBytes.Add(int64(byteCount))
	c.listener.heldBytes.Add(int64(byteCount))
}

func (c *meteredConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	c.addBytes(byteCount)
	return byteCount, err
}

func (c *meteredConnection) Close() error {
	c.listener.heldBytes.Add(-c.heldBytes.Swap(0))
	return c.Conn.Close()
}

func TestConnectionsWithoutARequestAreLimited(t *testing.T) {
	const limitBytes, connectionCount = 4 << 20, 300
	for _, headerBytes := range []int{0, 200_000} {
		synctest.Test(t, func(t *testing.T) {
			router, listener, unblock := NewRouter(Options{}), bufconn.Listen(1<<20), make(chan struct{})
			router.Handle("GET /slow", ScopeRead, WriteError, func(http.ResponseWriter, *http.Request) error {
				<-unblock
				return nil
			})
			server, meter := NewServer(router, nil, slog.Default()), &meteredListener{Listener: listener}
			go func() { _ = server.Serve(NewConnectionLimiter(limitBytes).WrapListener(meter)) }()
			defer time.Sleep(time.Hour) // Lets the goroutines of closed connections exit.
			defer server.Close()
			send := func(text string) net.Conn {
				connection, err := listener.Dial()
				requireSuccess(t, err)
				_, err = io.WriteString(connection, text)
				requireSuccess(t, err)
				synctest.Wait()
				return connection
			}
			admitted := send("GET /slow HTTP/1.0\r\n\r\n")
			var unfinished []net.Conn
			admittedBytes := meter.heldBytes.Load()
			checkHeldBytes := func() {
				if heldBytes := meter.heldBytes.Load() - admittedBytes; heldBytes > limitBytes {
					t.Fatalf("header_bytes=%d: held_bytes=%d with limit_bytes=%d", headerBytes, heldBytes, limitBytes)
				}
			}
			for range connectionCount {
				unfinished = append(unfinished, send("GET /slow HTTP/1.0\r\nBaggage: "+strings.Repeat("b", headerBytes)))
				checkHeldBytes()
			}
			for range 1000 { // Each connection that was held back reads its header.
				time.Sleep(5 * time.Millisecond)
				synctest.Wait()
				checkHeldBytes()
			}
			openCount := 0
			for _, connection := range unfinished {
				if _, err := io.WriteString(connection, "b"); err == nil {
					openCount++
				}
			}
			if openCount == 0 || openCount*(connectionBytes+headerBytes) > limitBytes {
				t.Errorf("header_bytes=%d: open_count=%d with limit_bytes=%d", headerBytes, openCount, limitBytes)
			}
			close(unblock)
			for _, connection := range []net.Conn{admitted, send("GET /slow HTTP/1.0\r\n\r\n")} {
				if response, _ := io.ReadAll(connection); !strings.Contains(string(response), "200 OK") {
					t.Errorf("header_bytes=%d: a complete request got response=%q", headerBytes, response)
				}
			}
		})
	}
}

// floodingConnection always has bytes to read, also after Close, like a socket whose Close has not run yet.
type floodingConnection struct{ net.Conn }

func (floodingConnection) Read(buffer []byte) (int, error) { return len(buffer), nil }

func (floodingConnection) Close() error { return nil }

func TestEvictedConnectionsHoldBackLargeRequestsUntilTheyEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter, buffer := NewConnectionLimiter(1<<20), make([]byte, 200<<10)
		var connections []*limitedConnection
		for range 3 { // Only one fits.
			connections = append(connections, &limitedConnection{Conn: floodingConnection{}, limiter: limiter})
			_, _ = connections[len(connections)-1].Read(buffer)
		}
		if _, err := connections[0].Read(buffer); err == nil {
			t.Error("an evicted connection still reads")
		}
		time.AfterFunc(time.Second, func() { connections[0].Close() })
		startTime := time.Now()
		if _, err := connections[2].Read(buffer[:1]); err != nil || time.Since(startTime) < 1200*time.Millisecond {
			t.Errorf("the read returned err=%v after %s, expected it to wait for the collection", err, time.Since(startTime))
		}
	})
}

func TestIdleConnectionsAreClosedBeforeAnUpload(t *testing.T) {
	const connectionCount = 200
	for _, readBytes := range []int{100, 100 << 10} {
		limiter := NewConnectionLimiter(connectionCount * connectionBytes)
		var connections []*limitedConnection
		for range connectionCount {
			connections = append(connections, &limitedConnection{Conn: floodingConnection{}, limiter: limiter})
			connections[len(connections)-1].updateState(func() {})
		}
		for range 2 {
			if _, err := connections[0].Read(make([]byte, readBytes)); err != nil {
				t.Errorf("read_bytes=%d: the active connection has error=%v", readBytes, err)
			}
		}
		if !connections[1].isClosed {
			t.Errorf("read_bytes=%d: the oldest idle connection is open", readBytes)
		}
	}
}

func TestBodyOfARefusedRequestIsNoUnfinishedHeader(t *testing.T) {
	const bodyBytes = 2 << 20
	synctest.Test(t, func(t *testing.T) {
		router, listener := NewRouter(Options{}), bufconn.Listen(64<<10)
		discardAndWriteError := func(writer http.ResponseWriter, request *http.Request, err error) {
			_, _ = io.Copy(io.Discard, request.Body)
			WriteError(writer, request, err)
		}
		router.Handle("POST /upload", ScopeIngest, discardAndWriteError, func(http.ResponseWriter, *http.Request) error {
			return model.Errorf(model.CodeRateLimited, "the tenant is over its rate")
		})
		server := NewServer(router, nil, slog.Default())
		go func() { _ = server.Serve(NewConnectionLimiter(1 << 20).WrapListener(listener)) }()
		defer time.Sleep(time.Hour) // Lets the goroutines of closed connections exit.
		defer server.Close()
		connection, err := listener.Dial()
		requireSuccess(t, err)
		_, err = fmt.Fprintf(connection, "POST /upload HTTP/1.0\r\nContent-Length: %d\r\n\r\n%s", bodyBytes,
			make([]byte, bodyBytes))
		requireSuccess(t, err)
		if response, _ := io.ReadAll(connection); !strings.Contains(string(response), " 429 ") {
			t.Errorf("response=%q, expected 429", response)
		}
	})
}

func TestNoPrefixOfARequestGetsAPermanentStatus(t *testing.T) {
	const request = "POST /upload HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\n\r\n2\r\n{}\r\n0\r\n\r\n"
	router, listener := NewRouter(Options{}), porttest.Listen(t)
	router.Handle("POST /upload", ScopeIngest, WriteError, func(_ http.ResponseWriter, request *http.Request) error {
		if body, err := io.ReadAll(request.Body); err != nil {
			return ClassifyReadError(err, len(body))
		}
		return nil
	})
	router.Handle("GET /wait", ScopeRead, WriteError, func(_ http.ResponseWriter, request *http.Request) error {
		<-request.Context().Done() // The connection has read its end.
		return nil
	})
	server := NewServer(router, nil, slog.Default())
	go func() { _ = server.Serve(NewConnectionLimiter(1 << 20).WrapListener(listener)) }()
	defer server.Close()
	sendAndHalfClose := func(text string) string {
		connection, err := net.Dial("tcp", listener.Addr().String())
		requireSuccess(t, err)
		defer connection.Close()
		_, err = io.WriteString(connection, text)
		requireSuccess(t, err)
		requireSuccess(t, connection.(*net.TCPConn).CloseWrite())
		responses, _ := io.ReadAll(connection)
		return string(responses)
	}
	for sizeBytes := 1; sizeBytes <= 2*len(request); sizeBytes++ {
		responses := sendAndHalfClose((request + request)[:sizeBytes])
		if strings.Contains(responses, "HTTP/1.1 4") || strings.Count(responses, "200 OK") != sizeBytes/len(request) {
			t.Errorf("size_bytes=%d got responses=%q, expected 200 for each whole request and no 4xx", sizeBytes, responses)
		}
	}
	if response := sendAndHalfClose("POST /upload HTTP/1.1\r\nHost\r\n\r\n"); !strings.Contains(response, " 400 ") {
		t.Errorf("a malformed header got response=%q, expected 400", response)
	}
	response := sendAndHalfClose("GET /wait HTTP/1.1\r\nHost: localhost\r\n\r\nPOST /upload HTTP/1.1\r\nHost\r\n\r\n")
	if !strings.Contains(response, " 400 ") {
		t.Errorf("a pipelined malformed header got response=%q, expected 400", response)
	}
}

func TestHeaderThatTLSClosesGetsNoPermanentStatus(t *testing.T) {
	certificateSource := httptest.NewTLSServer(nil)
	certificateSource.Close()
	clientConfig := certificateSource.Client().Transport.(*http.Transport).TLSClientConfig
	server, listener := NewServer(NewRouter(Options{}), certificateSource.TLS, slog.Default()), porttest.Listen(t)
	go func() { _ = server.ServeTLS(NewConnectionLimiter(1<<20).WrapListener(listener), "", "") }()
	defer server.Close()
	const request = "GET /ready HTTP/1.1\r\nHost: localhost\r\n\r\n"
	for text, expected := range map[string][]string{
		request[:10]: nil, request[:30]: nil, request: {"200"}, request + request[:30]: {"200"},
		"GET /ready HTTP/1.1\r\nHost\r\n\r\n": {"400"},
	} {
		connection, err := tls.Dial("tcp", listener.Addr().String(), clientConfig)
		requireSuccess(t, err)
		_, err = io.WriteString(connection, text)
		requireSuccess(t, err)
		if !slices.Contains(expected, "400") {
			requireSuccess(t, connection.CloseWrite()) // It sends close_notify, and leaves the socket open.
		}
		responses, _ := io.ReadAll(connection)
		connection.Close()
		var statuses []string
		for _, response := range strings.Split(string(responses), "HTTP/1.1 ")[1:] {
			statuses = append(statuses, response[:3])
		}
		if !slices.Equal(statuses, expected) {
			t.Errorf("text=%q got statuses=%v, expected %v", text, statuses, expected)
		}
	}
}
