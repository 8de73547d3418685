// Package httpserver serves ingest requests with fewer goroutines and system calls than net/http, which still accepts
// the connections, performs TLS handshakes and serves every other request. journal/ingest-serving.md has the measurements.
//
// Handlers are ordinary ones, with these differences:
//   - The response is buffered until the handler returns, and its Content-Type is not guessed.
//   - The handler must not retain or modify the request or its header.
//   - Over HTTP/1, the context ends when the server closes, not when the client disconnects.
package httpserver

import (
	"bufio"
	"context"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/workers"
)

const (
	shutdownPollInterval = 5 * time.Millisecond
	// closeTimeout is the time that a client has to read its last responses before the server closes the connection.
	closeTimeout = time.Second
)

// session is a connection that this package serves.
type session interface {
	// run returns once it has closed the connection or returned it to net/http.
	run()
	// stop makes run return after the requests in flight. It can block.
	stop()
}

// Server is an http.Server whose Shutdown and Close include the sessions.
type Server struct {
	*http.Server
	handler       http.Handler
	paths         []string
	streamWorkers *workers.Pool // Nil without NewUnaryHTTP2.
	ctx           context.Context
	cancel        context.CancelFunc
	stopping      context.Context // Ends at Shutdown.
	stopSessions  context.CancelFunc
	// runningCount includes a session before its hijack, after which net/http no longer waits for the connection.
	runningCount atomic.Int64
}

// New makes server, which must not have started, take over an HTTP/1 connection at its first simple request, and return
// it to net/http at the first request of any other kind. A request is simple if it is an HTTP/1.1 POST to one of paths,
// has Content-Length, and has no header that changes its framing or the connection.
func New(server *http.Server, paths ...string) *Server {
	s := &Server{Server: server, handler: server.Handler, paths: paths}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.stopping, s.stopSessions = context.WithCancel(context.Background())
	server.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !s.isSimple(request) {
			s.handler.ServeHTTP(writer, request)
			return
		}
		s.takeOver(writer, func(socket *prefixedConnection, buffers *bufio.ReadWriter) session {
			return newHTTP1Session(s, socket, buffers, request)
		})
	})
	return s
}

func (s *Server) isSimple(request *http.Request) bool {
	return request.Method == http.MethodPost && request.Proto == "HTTP/1.1" && slices.Contains(s.paths, request.RequestURI) &&
		request.ContentLength >= 0 && !request.Close && request.Header["Expect"] == nil
}

// takeOver hijacks the connection of writer and runs a session on it.
func (s *Server) takeOver(writer http.ResponseWriter, create func(*prefixedConnection, *bufio.ReadWriter) session) {
	s.runSession(func() session {
		socket, buffers, err := http.NewResponseController(writer).Hijack()
		if err != nil {
			return nil // The connection has failed.
		}
		return create(prependBuffered(buffers.Reader, socket), buffers)
	})
}

// runSession runs the result of create, unless that is nil.
func (s *Server) runSession(create func() session) {
	s.runningCount.Add(1)
	defer s.runningCount.Add(-1)
	created := create()
	if created == nil {
		return
	}
	defer context.AfterFunc(s.stopping, created.stop)()
	created.run()
}

// Shutdown closes the listeners and the idle connections, and waits for the requests in flight or until ctx ends.
func (s *Server) Shutdown(ctx context.Context) error {
	s.stopSessions()
	if err := s.Server.Shutdown(ctx); err != nil {
		return err
	}
	for s.runningCount.Load() > 0 {
		select {
		case <-time.After(shutdownPollInterval):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// Close closes the listeners and all connections.
func (s *Server) Close() error {
	s.cancel()
	return s.Server.Close()
}
