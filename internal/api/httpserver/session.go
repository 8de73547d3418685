package httpserver

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

// deadlineTolerance is how much earlier than requested a read may time out. It saves most resets of the socket's timer.
const deadlineTolerance = 100 * time.Millisecond

// The bits of session.state.
const (
	stateIdle = 1 << iota // Waiting for the first byte of a request.
	stateStopping
)

// session is one connection on the fast path, and the http.ResponseWriter of its current request.
type session struct {
	server *Server
	state  atomic.Uint32
	socket *prefixedConnection
	reader *bufio.Reader // Of the session.
	writer *bufio.Writer
	parser headParser

	// readDeadline is given to the socket only before a read, because a small request is already buffered whole.
	readDeadline, socketDeadline time.Time

	statusCode     int
	responseHeader http.Header
	responseBody   []byte
	dateSecond     int64
	date           string
}

// run serves first, whose head net/http has read, and the simple requests that follow it.
func (s *session) run(socket net.Conn, buffers *bufio.ReadWriter, first *http.Request) {
	s.socket, s.reader, s.writer, s.responseHeader = prependBuffered(buffers.Reader, socket), buffers.Reader, buffers.Writer, http.Header{}
	s.reader.Reset(s)
	cancelClosing, isReturned := context.AfterFunc(s.server.ctx, func() { _ = socket.Close() }), false
	defer func() {
		if cancelClosing(); !isReturned {
			_ = socket.Close()
		}
	}()
	body := &io.LimitedReader{R: s.reader}
	request := first.WithContext(s.server.ctx)
	request.Body = io.NopCloser(body)
	for {
		body.N, s.readDeadline = request.ContentLength, time.Time{}
		s.server.handler.ServeHTTP(s, request)
		isLast := body.N > 0 || s.state.Load()&stateStopping != 0
		if s.writeResponse(isLast) != nil || isLast || !s.waitForRequest() {
			return
		}
		s.readDeadline = getDeadline(s.server.ReadHeaderTimeout)
		if isSimple, err := s.parser.readHead(s.reader, s.server.paths, request); err != nil {
			return
		} else if !isSimple {
			isReturned = s.socket.SetReadDeadline(time.Time{}) == nil && s.server.returnConnection(prependBuffered(s.reader, s.socket))
			return
		}
	}
}

func getDeadline(timeout time.Duration) time.Time {
	if timeout <= 0 {
		return time.Time{}
	}
	return time.Now().Add(timeout)
}

// waitForRequest reports false if the connection must close.
func (s *session) waitForRequest() bool {
	if !s.state.CompareAndSwap(0, stateIdle) {
		return false
	}
	s.readDeadline = getDeadline(s.server.IdleTimeout)
	next, err := s.reader.Peek(1)
	for err == nil && (next[0] == '\r' || next[0] == '\n') { // Some old clients end a body with an empty line.
		_, _ = s.reader.Discard(1)
		next, err = s.reader.Peek(1)
	}
	return s.state.CompareAndSwap(stateIdle, 0) && err == nil
}

// stop closes an idle connection, and makes the current request of a busy one its last.
func (s *session) stop() {
	if s.state.Or(stateStopping) == stateIdle {
		go s.socket.Close() // Closing TLS writes to the peer, which can block.
	}
}

// Read reads from the socket.
func (s *session) Read(buffer []byte) (int, error) {
	if excess := s.readDeadline.Sub(s.socketDeadline); excess < 0 || excess > deadlineTolerance {
		if err := s.socket.SetReadDeadline(s.readDeadline); err != nil {
			return 0, err
		}
		s.socketDeadline = s.readDeadline
	}
	return s.socket.Read(buffer)
}

// SetReadDeadline is called by http.ResponseController.
func (s *session) SetReadDeadline(deadline time.Time) error {
	s.readDeadline = deadline
	return nil
}

// Header implements http.ResponseWriter.
func (s *session) Header() http.Header { return s.responseHeader }

// WriteHeader implements http.ResponseWriter.
func (s *session) WriteHeader(statusCode int) {
	if s.statusCode == 0 {
		s.statusCode = statusCode
	}
}

// Write implements http.ResponseWriter.
func (s *session) Write(data []byte) (int, error) {
	s.WriteHeader(http.StatusOK)
	s.responseBody = append(s.responseBody, data...)
	return len(data), nil
}

func (s *session) writeResponse(isLast bool) error {
	s.WriteHeader(http.StatusOK)
	if now := time.Now(); now.Unix() != s.dateSecond {
		s.dateSecond, s.date = now.Unix(), now.UTC().Format(http.TimeFormat)
	}
	head := strconv.AppendInt(append(s.writer.AvailableBuffer(), "HTTP/1.1 "...), int64(s.statusCode), 10)
	head = append(append(append(head, ' '), http.StatusText(s.statusCode)...), "\r\n"...)
	head = appendField(appendField(head, "Date", s.date), "Content-Length", strconv.Itoa(len(s.responseBody)))
	if isLast {
		head = appendField(head, "Connection", "close")
	}
	for name, values := range s.responseHeader {
		for _, value := range values {
			if name != "Content-Length" && !strings.Contains(value, "\r") && !strings.Contains(value, "\n") {
				head = appendField(head, name, value)
			}
		}
	}
	_, _ = s.writer.Write(append(append(head, "\r\n"...), s.responseBody...)) // Flush reports the error.
	clear(s.responseHeader)
	s.statusCode, s.responseBody = 0, nil
	return s.writer.Flush()
}

func appendField(head []byte, name, value string) []byte {
	return append(append(append(append(head, name...), ": "...), value...), "\r\n"...)
}
