package httpserver

import (
	"bufio"
	"net"
	"slices"
)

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
