package api

import (
	"container/list"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// connectionBytes is the memory of an idle connection: its goroutine and its buffers.
	connectionBytes = 20 << 10
	// headerCopyCount is the memory per byte of an unfinished header, whose buffer grows by copying.
	headerCopyCount = 3
	// maxPendingBytes bounds what a connection holds of requests without a handler: a header, or HTTP/2's window.
	maxPendingBytes = 1 << 20
	// largePendingBytes exceeds an ordinary header and a TLS handshake.
	largePendingBytes = 16 << 10
	// collectionDelay is how long the buffers of an evicted large request count after its end. Without it, a flood
	// allocates faster than a busy machine collects.
	collectionDelay = 250 * time.Millisecond
	// maxControlRecordBytes lies between the sizes of a TLS alert or key update and of net/http's own responses.
	maxControlRecordBytes = 96
)

// ConnectionLimiter bounds the memory of the connections that have no admitted request, and so no reservation. Above
// its limit it closes the oldest: of those with large unfinished requests while they hold over half of it, and otherwise
// of the others. TLS and HTTP/2 read ahead, so an ordinary upload is large until its handler starts. It is safe for
// concurrent use.
type ConnectionLimiter struct {
	limitBytes int64

	mutex                              sync.Mutex
	sizeBytes                          int64
	largeBytes                         int64     // The part of sizeBytes that largeConnections hold.
	evictedBytes                       int64     // Of the connections that are closed, but whose goroutines still hold their memory.
	smallConnections, largeConnections list.List // Of *limitedConnection, oldest first.
}

// NewConnectionLimiter returns a limiter for all listeners of one process.
func NewConnectionLimiter(limitBytes int64) *ConnectionLimiter {
	return &ConnectionLimiter{limitBytes: limitBytes}
}

// WrapListener returns a listener for a server of NewServer.
func (l *ConnectionLimiter) WrapListener(listener net.Listener) net.Listener {
	return limitedListener{listener, l}
}

type limitedListener struct {
	net.Listener
	limiter *ConnectionLimiter
}

func (l limitedListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	connection := &limitedConnection{Conn: socket, limiter: l.limiter}
	connection.updateState(func() {})
	return connection, nil
}

type limitedConnection struct {
	net.Conn
	limiter      *ConnectionLimiter
	requestCount atomic.Int32 // Of the admitted requests. It changes under the limiter's mutex.
	hasReadEOF   atomic.Bool
	hasHandler   atomic.Bool // A handler has started since the connection was last idle.
	// isReadingBody is hasHandler for HTTP/1, where what is read is then a body, which the connection does not keep.
	isReadingBody atomic.Bool
	// headerReader is the TLS connection over this one, while that serves HTTP/1 and has no handler.
	headerReader atomic.Pointer[tls.Conn]

	// The limiter's mutex guards these.
	pendingBytes int64 // Read since the last admitted request.
	isClosed     bool
	countedBytes int64
	evictedBytes int64
	queue        *list.List // Nil while the connection is not counted.
	element      *list.Element
}

// updateState calls change, recounts the connection, and closes connections until the limit holds.
func (c *limitedConnection) updateState(change func()) {
	l := c.limiter
	l.mutex.Lock()
	change()
	c.recountLocked()
	var evictedConnections []net.Conn
	for l.sizeBytes > l.limitBytes {
		oldest := l.smallConnections.Front()
		if l.largeBytes > l.limitBytes/2 {
			oldest = l.largeConnections.Front()
		}
		evicted := oldest.Value.(*limitedConnection)
		evicted.isClosed, evicted.evictedBytes = true, evicted.countedBytes
		l.evictedBytes += evicted.evictedBytes
		evicted.recountLocked()
		evictedConnections = append(evictedConnections, evicted.Conn)
	}
	l.mutex.Unlock()
	for _, evicted := range evictedConnections {
		go evicted.Close() // It can wait for unsent bytes. The connection's own goroutine then fails to read, and ends.
	}
}

func (c *limitedConnection) recountLocked() {
	queue, sizeBytes := &c.limiter.smallConnections, connectionBytes+headerCopyCount*c.pendingBytes
	if c.isClosed || c.requestCount.Load() > 0 {
		queue, sizeBytes = nil, 0
	} else if c.pendingBytes > largePendingBytes {
		queue = &c.limiter.largeConnections
	}
	c.limiter.sizeBytes += sizeBytes - c.countedBytes
	if c.queue == &c.limiter.largeConnections {
		c.limiter.largeBytes -= c.countedBytes
	}
	if queue == &c.limiter.largeConnections {
		c.limiter.largeBytes += sizeBytes
	}
	c.countedBytes = sizeBytes
	if queue == c.queue {
		return
	}
	if c.queue != nil {
		c.queue.Remove(c.element)
	}
	if c.queue = queue; queue != nil {
		c.element = queue.PushBack(c)
	}
}

// waitUntilReadable returns net.ErrClosed for an evicted connection. It delays a large unfinished request while the
// evicted ones hold more than the limit.
func (c *limitedConnection) waitUntilReadable() error {
	const pollInterval = 5 * time.Millisecond
	for l := c.limiter; ; time.Sleep(pollInterval) {
		l.mutex.Lock()
		isClosed, mustWait := c.isClosed, c.pendingBytes > largePendingBytes && l.evictedBytes > l.limitBytes
		l.mutex.Unlock()
		if isClosed {
			return net.ErrClosed
		} else if !mustWait {
			return nil
		}
	}
}

func (c *limitedConnection) Read(buffer []byte) (int, error) {
	if c.requestCount.Load() == 0 {
		if err := c.waitUntilReadable(); err != nil {
			return 0, err
		}
	}
	byteCount, err := c.Conn.Read(buffer)
	if errors.Is(err, io.EOF) {
		c.hasReadEOF.Store(true)
	}
	if byteCount > 0 && c.requestCount.Load() == 0 && !c.isReadingBody.Load() {
		c.updateState(func() {
			if c.pendingBytes == 0 && c.queue != nil { // The connection is no longer idle.
				c.queue.MoveToBack(c.element)
			}
			c.pendingBytes = min(c.pendingBytes+int64(byteCount), maxPendingBytes)
		})
	}
	return byteCount, err
}

// Write discards the 400 with which net/http answers a truncated header. A sender would not retry after it.
func (c *limitedConnection) Write(data []byte) (int, error) {
	if !c.hasHandler.Load() && (c.hasReadEOF.Load() || len(data) > maxControlRecordBytes && c.hasReadCloseNotify()) {
		return 0, io.ErrUnexpectedEOF
	}
	return c.Conn.Write(data)
}

// hasReadCloseNotify reports whether TLS has ended the input before a request that gets no handler. Only a further read
// shows that. It needs its own goroutine, because it can have to wait for the write that is in progress.
func (c *limitedConnection) hasReadCloseNotify() bool {
	const probeTimeout = time.Second
	encrypted := c.headerReader.Swap(nil)
	if encrypted == nil || c.SetReadDeadline(time.Now()) != nil {
		return false
	}
	result := make(chan error, 1)
	go func() {
		_, err := encrypted.Read(make([]byte, 1))
		result <- err
	}()
	select {
	case err := <-result:
		return errors.Is(err, io.EOF)
	case <-time.After(probeTimeout):
		return false
	}
}

func (c *limitedConnection) Close() error {
	var evictedBytes int64
	c.updateState(func() { evictedBytes, c.isClosed, c.evictedBytes = c.evictedBytes, true, 0 })
	release := func() { c.updateState(func() { c.limiter.evictedBytes -= evictedBytes }) }
	if evictedBytes > connectionBytes+headerCopyCount*largePendingBytes {
		time.AfterFunc(collectionDelay, release)
	} else if evictedBytes > 0 {
		release()
	}
	return c.Conn.Close()
}

// CloseWrite lets net/http end a response before it closes a connection with an unread request.
func (c *limitedConnection) CloseWrite() error {
	if socket, canClose := c.Conn.(interface{ CloseWrite() error }); canClose {
		return socket.CloseWrite()
	}
	return errors.ErrUnsupported
}

type connectionKey struct{}

func unwrapTLS(connection net.Conn) net.Conn {
	if encrypted, isEncrypted := connection.(*tls.Conn); isEncrypted {
		return encrypted.NetConn()
	}
	return connection
}

// addConnectionToContext is an http.Server.ConnContext.
func addConnectionToContext(ctx context.Context, connection net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, unwrapTLS(connection))
}

// trackHandlers maintains hasHandler, isReadingBody and headerReader for the connections of server.
func trackHandlers(server *http.Server) *http.Server {
	next := server.Handler
	server.DisableGeneralOptionsHandler = true // It would answer "OPTIONS *" without a tracked handler.
	server.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if connection, isLimited := request.Context().Value(connectionKey{}).(*limitedConnection); isLimited {
			connection.hasHandler.Store(true)
			connection.headerReader.Store(nil)
			connection.isReadingBody.Store(request.ProtoMajor == 1)
		}
		if request.Method != http.MethodOptions || request.RequestURI != "*" {
			next.ServeHTTP(writer, request)
		}
	})
	server.ConnState = func(socket net.Conn, state http.ConnState) {
		connection, isLimited := unwrapTLS(socket).(*limitedConnection)
		encrypted, isEncrypted := socket.(*tls.Conn)
		if !isLimited || (state != http.StateActive && state != http.StateIdle) {
			return
		}
		if state == http.StateIdle {
			connection.hasReadEOF.Store(false) // A buffered request is truncated only if its own read ends too.
			connection.hasHandler.Store(false)
			connection.isReadingBody.Store(false)
		}
		if isEncrypted && encrypted.ConnectionState().NegotiatedProtocol != "h2" {
			connection.headerReader.Store(encrypted)
		}
	}
	return server
}

// protectConnection exempts the connection of an admitted request from its ConnectionLimiter until release is called.
func protectConnection(ctx context.Context) (release func()) {
	connection, isLimited := ctx.Value(connectionKey{}).(*limitedConnection)
	if !isLimited {
		return func() {}
	}
	addRequests := func(count int32) {
		connection.updateState(func() {
			connection.requestCount.Add(count)
			connection.pendingBytes = 0
		})
	}
	addRequests(1)
	return func() { addRequests(-1) }
}
