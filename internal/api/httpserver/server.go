// Package httpserver adds a fast path for ingest requests to http.Server.
//
// For each HTTP/1 request, net/http starts a goroutine that watches the connection, resets its deadline five times and
// allocates both header maps. The fast path takes a connection over at its first simple request, serves the following
// ones without that work, and returns the connection to net/http at the first request of any other kind.
// journal/ingest-cpu.md has the measurements.
//
// A request is simple if it is an HTTP/1.1 POST to one of the given paths, has Content-Length, and has no header that
// changes its framing or the connection. Its handler differs from one of net/http in three ways:
//   - The context ends when the server closes, not when the client disconnects.
//   - The response is buffered whole, and its Content-Type is not guessed.
//   - The handler must not retain or modify the request or its header.
package httpserver

import (
	"bufio"
	"context"
	"errors"
	"net"
	"net/http"
	"slices"
	"sync"
)

// Server is an http.Server whose Shutdown and Close include the connections of the fast path.
type Server struct {
	*http.Server
	handler http.Handler
	paths   []string
	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup

	mutex      sync.Mutex
	sessions   map[*session]struct{}
	isStopping bool
}

// New installs the fast path for paths in server, which must not have started.
func New(server *http.Server, paths ...string) *Server {
	s := &Server{Server: server, handler: server.Handler, paths: paths, sessions: map[*session]struct{}{}}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	server.Handler = http.HandlerFunc(s.serveOrTakeOver)
	return s
}

func (s *Server) isSimple(request *http.Request) bool {
	return request.Method == http.MethodPost && request.Proto == "HTTP/1.1" && slices.Contains(s.paths, request.RequestURI) &&
		request.ContentLength >= 0 && !request.Close && request.Header["Expect"] == nil
}

func (s *Server) serveOrTakeOver(writer http.ResponseWriter, request *http.Request) {
	if !s.isSimple(request) {
		s.handler.ServeHTTP(writer, request)
		return
	}
	// The session is registered first, because Shutdown of net/http does not wait for a hijacked connection.
	current := &session{server: s}
	if !s.addSession(current) {
		s.handler.ServeHTTP(writer, request)
		return
	}
	defer s.removeSession(current)
	socket, buffers, err := http.NewResponseController(writer).Hijack()
	if err != nil {
		return // The connection has failed.
	}
	current.run(socket, buffers, request)
}

func (s *Server) addSession(added *session) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isStopping {
		s.sessions[added] = struct{}{}
		s.running.Add(1)
	}
	return !s.isStopping
}

func (s *Server) removeSession(removed *session) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.sessions, removed)
	s.running.Done()
}

func (s *Server) stopSessions() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isStopping = true
	for current := range s.sessions {
		current.stop()
	}
}

// Shutdown closes the listeners and the idle connections, and waits for the requests in flight or until ctx ends.
func (s *Server) Shutdown(ctx context.Context) error {
	s.stopSessions()
	if err := s.Server.Shutdown(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		s.running.Wait()
		cancel(http.ErrServerClosed)
	}()
	if <-ctx.Done(); errors.Is(context.Cause(ctx), http.ErrServerClosed) {
		return nil
	}
	return ctx.Err()
}

// Close closes the listeners and all connections.
func (s *Server) Close() error {
	s.cancel()
	return s.Server.Close()
}

// prefixedConnection is a connection whose first bytes were already read.
type prefixedConnection struct {
	net.Conn
	prefix []byte
}

// prependBuffered returns a connection that reads the bytes buffered in reader before those of socket.
func prependBuffered(reader *bufio.Reader, socket net.Conn) *prefixedConnection {
	buffered, _ := reader.Peek(reader.Buffered()) // It cannot fail.
	if inner, isPrefixed := socket.(*prefixedConnection); isPrefixed {
		return &prefixedConnection{Conn: inner.Conn, prefix: slices.Concat(buffered, inner.prefix)}
	}
	return &prefixedConnection{Conn: socket, prefix: slices.Clone(buffered)}
}

func (c *prefixedConnection) Read(buffer []byte) (int, error) {
	if len(c.prefix) == 0 {
		return c.Conn.Read(buffer)
	}
	byteCount := copy(buffer, c.prefix)
	if c.prefix = c.prefix[byteCount:]; len(c.prefix) == 0 {
		c.prefix = nil
	}
	return byteCount, nil
}

// CloseWrite lets net/http deliver a response before it closes a connection with unread input.
func (c *prefixedConnection) CloseWrite() error {
	if socket, canClose := c.Conn.(interface{ CloseWrite() error }); canClose {
		return socket.CloseWrite()
	}
	return nil
}

// singleListener accepts one connection, and then reports that it is closed.
type singleListener struct {
	address    net.Addr
	connection net.Conn // Nil once accepted.
}

func (l *singleListener) Accept() (net.Conn, error) {
	connection := l.connection
	if l.connection = nil; connection == nil {
		return nil, net.ErrClosed
	}
	return connection, nil
}

func (l *singleListener) Addr() net.Addr { return l.address }
func (l *singleListener) Close() error   { return nil }

// returnConnection gives connection to net/http, and reports false if that has stopped.
func (s *Server) returnConnection(connection net.Conn) bool {
	listener := &singleListener{address: connection.LocalAddr(), connection: connection}
	_ = s.Serve(listener) // It always fails, at the second Accept or because the server has stopped.
	return listener.connection == nil
}
