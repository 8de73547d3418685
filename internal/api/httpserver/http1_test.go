package httpserver

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/google/go-cmp/cmp"
)

const simpleHead = "POST /ingest HTTP/1.1\r\nHost: node\r\nContent-Length: 4\r\n"

// echo answers with the server that called it, the header X-Name and the body.
func echo(writer http.ResponseWriter, request *http.Request) {
	body, _ := io.ReadAll(request.Body)
	_, isFast := writer.(*http1Session)
	_, _ = fmt.Fprintf(writer, "fast=%t name=%s body=%s", isFast, request.Header.Get("X-Name"), body)
}

func startServer(t *testing.T, plain *http.Server) (server *Server, address string) {
	t.Helper()
	server = New(plain, "/ingest")
	return server, startListening(t, server)
}

func startListening(t *testing.T, server *Server) (address string) {
	t.Helper()
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = server.Close() })
	go func() {
		if server.TLSConfig != nil {
			_ = server.ServeTLS(listener, "", "")
		} else {
			_ = server.Serve(listener)
		}
	}()
	return listener.Addr().String()
}

type testClient struct {
	t      *testing.T
	socket net.Conn
	reader *bufio.Reader
}

func connect(t *testing.T, address string) *testClient {
	t.Helper()
	socket, err := new(net.Dialer).DialContext(t.Context(), "tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = socket.Close() })
	_ = socket.SetDeadline(time.Now().Add(time.Minute))
	return &testClient{t, socket, bufio.NewReader(socket)}
}

func (c *testClient) send(text string) {
	c.t.Helper()
	if _, err := io.WriteString(c.socket, text); err != nil {
		c.t.Fatal(err)
	}
}

func (c *testClient) expectResponse(expected string) {
	c.t.Helper()
	response, err := http.ReadResponse(c.reader, nil)
	if err != nil {
		c.t.Fatalf("error=%v, expected response=%.80q", err, expected)
	}
	defer response.Body.Close()
	if body, err := io.ReadAll(response.Body); err != nil || string(body) != expected {
		c.t.Fatalf("response=%.80q error=%v, expected %.80q", body, err, expected)
	}
}

func (c *testClient) expectClosure() {
	c.t.Helper()
	if rest, err := io.ReadAll(c.reader); len(rest) > 0 || err != nil {
		c.t.Fatalf("received=%q error=%v, expected the end of the connection", rest, err)
	}
}

func TestConnectionAlternatesBetweenBothServers(t *testing.T) {
	largeBody := strings.Repeat("b", 20_000)
	exchanges := [][2]string{
		{simpleHead + "X-Name: a\r\n\r\nbody", "fast=true name=a body=body"},
		{simpleHead + "x-name: b \r\n\r\nnext\r\n", "fast=true name=b body=next"},
		{simpleHead + "\r\nnone", "fast=true name= body=none"},
		{"GET /ingest HTTP/1.1\r\nHost: node\r\n\r\n", "fast=false name= body="},
		{"POST /ingest HTTP/1.1\r\nHost: node\r\nContent-Length: 0\r\n\r\n", "fast=true name= body="},
		{"POST /ingest HTTP/1.1\r\nHost: node\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nab\r\n0\r\n\r\n", "fast=false name= body=ab"},
		{"POST /ingest HTTP/1.1\r\nHost: node\r\nContent-Length: 20000\r\n\r\n" + largeBody, "fast=true name= body=" + largeBody},
		{simpleHead + "X-Name: " + largeBody + "\r\n\r\nbody", "fast=true name=" + largeBody + " body=body"},
		{"POST /other HTTP/1.1\r\nHost: node\r\nContent-Length: 1\r\n\r\nc", "fast=false name= body=c"},
		{simpleHead + "\r\nbody", "fast=true name= body=body"},
		{simpleHead + "Connection: close\r\n\r\nlast", "fast=false name= body=last"},
	}
	_, address := startServer(t, &http.Server{Handler: http.HandlerFunc(echo)})
	sequential, pipelined, allRequests := connect(t, address), connect(t, address), ""
	for _, exchange := range exchanges {
		sequential.send(exchange[0])
		sequential.expectResponse(exchange[1])
		allRequests += exchange[0]
	}
	sequential.expectClosure()
	pipelined.send(allRequests)
	for _, exchange := range exchanges {
		pipelined.expectResponse(exchange[1])
	}
	pipelined.expectClosure()
}

func TestTLSConnectionIsReusedByBothServers(t *testing.T) {
	certificateSource := httptest.NewTLSServer(nil)
	defer certificateSource.Close()
	_, address := startServer(t, &http.Server{Handler: http.HandlerFunc(echo), TLSConfig: certificateSource.TLS})
	connections := map[net.Conn]bool{}
	ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) { connections[info.Conn] = true }})
	client := certificateSource.Client()
	client.Transport.(*http.Transport).MaxConnsPerHost = 1
	for _, path := range []string{"/ingest", "/ingest", "/other", "/ingest"} {
		request, _ := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+address+path, strings.NewReader("body"))
		response, err := client.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		body, _ := io.ReadAll(response.Body)
		_ = response.Body.Close()
		if expected := fmt.Sprintf("fast=%t name= body=body", path == "/ingest"); string(body) != expected {
			t.Errorf("path=%s: response=%q, expected %q", path, body, expected)
		}
	}
	if len(connections) != 1 {
		t.Errorf("connection_count=%d, expected 1", len(connections))
	}
}

func TestUnreadBodyIsNotParsedAsRequest(t *testing.T) {
	_, address := startServer(t, &http.Server{Handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})})
	client, body := connect(t, address), simpleHead+"\r\nbody"
	client.send(fmt.Sprintf("POST /ingest HTTP/1.1\r\nHost: node\r\nContent-Length: %d\r\n\r\n%s", len(body), body))
	client.expectResponse("")
	client.expectClosure()
}

func TestSilentConnectionTimesOut(t *testing.T) {
	const timeout = 500 * time.Millisecond
	readWithDeadline := func(writer http.ResponseWriter, request *http.Request) {
		_ = http.NewResponseController(writer).SetReadDeadline(time.Now().Add(timeout))
		echo(writer, request)
	}
	testCases := []struct {
		name, sent, expected string
		server               *http.Server
	}{
		{"idle", "\r\nbody", "body", &http.Server{Handler: http.HandlerFunc(echo), IdleTimeout: timeout}},
		{"head", "\r\nbodyPOST /in", "body", &http.Server{Handler: http.HandlerFunc(echo), ReadHeaderTimeout: 4 * timeout}},
		{"body", "\r\nbo", "bo", &http.Server{Handler: http.HandlerFunc(readWithDeadline)}},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			t.Parallel()
			_, address := startServer(t, testCase.server)
			client := connect(t, address)
			client.send(simpleHead + testCase.sent)
			client.expectResponse("fast=true name= body=" + testCase.expected)
			client.expectClosure()
		})
	}
}

func TestShutdownClosesIdleConnectionsAndWaitsForRequests(t *testing.T) {
	started := make(chan struct{}, 2)
	server, address := startServer(t, &http.Server{Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		started <- struct{}{}
		echo(writer, request)
	})})
	idle, busy := connect(t, address), connect(t, address)
	idle.send(simpleHead + "\r\nbody")
	idle.expectResponse("fast=true name= body=body")
	busy.send(simpleHead + "\r\nbo")
	<-started
	<-started
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	if err := server.Shutdown(ctx); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("Shutdown with a request in flight: error=%v, expected %v", err, context.DeadlineExceeded)
	}
	idle.expectClosure()
	busy.send("dy")
	busy.expectResponse("fast=true name= body=body")
	busy.expectClosure()
	if err := server.Shutdown(t.Context()); err != nil {
		t.Errorf("Shutdown without requests: error=%v", err)
	}
}

// FuzzReadHead checks that net/http gives the same meaning to every head that the fast path accepts, whatever the
// previous head was, and that any other head stays unread.
func FuzzReadHead(f *testing.F) {
	for _, fields := range []string{
		"", "x-name:  a\t\r\n", "X-Name: a\r\nX-Name: b\r\n", "Content-Length: 5\r\n", "Host: other\r\n", "X-Name : a\r\n", "X-Name: a\r\n b\r\n",
		"X-Name: a\n", "X-Name: a\rb\r\n", "Transfer-Encoding: chunked\r\n", "Connection: Keep-Alive\r\n", "Connection: close\r\n", "Pragma: no-cache\r\n",
	} {
		f.Add([]byte(simpleHead+"X-Name: a\r\n\r\n"), []byte(simpleHead+fields+"\r\nbody"))
	}
	f.Fuzz(func(t *testing.T, previous, input []byte) {
		var parser headParser
		paths, actual := []string{"/ingest"}, &http.Request{Header: http.Header{}}
		_, _ = parser.readHead(bufio.NewReader(bytes.NewReader(previous)), paths, actual)
		reader := bufio.NewReader(iotest.OneByteReader(bytes.NewReader(input)))
		isSimple, _ := parser.readHead(reader, paths, actual)
		actualRest, _ := io.ReadAll(reader)
		if !isSimple {
			if !bytes.Equal(actualRest, input) {
				t.Fatalf("unread=%q, expected the whole input", actualRest)
			}
			return
		}
		reader = bufio.NewReader(bytes.NewReader(input))
		expected, err := http.ReadRequest(reader)
		if err != nil || !(&Server{paths: paths}).isSimple(expected) {
			t.Fatalf("net/http returns request=%+v error=%v, expected a simple request", expected, err)
		}
		expectedRest, _ := io.ReadAll(reader)
		if difference := cmp.Diff(
			[]any{expected.Host, expected.URL.Path, expected.ContentLength, expected.Header, expectedRest},
			[]any{actual.Host, actual.URL.Path, actual.ContentLength, actual.Header, actualRest},
		); difference != "" {
			t.Fatal(difference)
		}
	})
}
