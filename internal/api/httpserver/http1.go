package httpserver

import (
	"bufio"
	"context"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

// deadlineTolerance is how much earlier than requested a read may time out. It saves most resets of the socket's timer.
const deadlineTolerance = 100 * time.Millisecond

// The bits of http1Session.state.
const (
	stateIdle = 1 << iota // Waiting for the first byte of a request.
	stateStopping
)

// http1Session is an HTTP/1 connection between two requests that are not simple. For each request, net/http would start
// a goroutine that watches the connection, reset its deadline several times and allocate both header maps.
type http1Session struct {
	response
	server  *Server
	state   atomic.Uint32
	socket  *prefixedConnection
	reader  *bufio.Reader // Of the session.
	writer  *bufio.Writer
	parser  headParser
	request *http.Request

	socketDeadline time.Time
	dateSecond     int64
	date           string
}

// newHTTP1Session returns a session that starts with the body of first.
func newHTTP1Session(server *Server, socket *prefixedConnection, buffers *bufio.ReadWriter, first *http.Request) *http1Session {
	s := &http1Session{
		response: response{header: http.Header{}}, server: server, socket: socket, reader: buffers.Reader, writer: buffers.Writer,
		request: first.WithContext(server.ctx),
	}
	s.reader.Reset(s)
	return s
}

func (s *http1Session) run() {
	cancelClosing, isReturned := context.AfterFunc(s.server.ctx, func() { _ = s.socket.Close() }), false
	defer func() {
		if cancelClosing(); !isReturned {
			_ = s.socket.Close()
		}
	}()
	body, request := &io.LimitedReader{R: s.reader}, s.request
	request.Body = io.NopCloser(body)
	for {
		body.N, s.readDeadline = request.ContentLength, time.Time{}
		s.server.handler.ServeHTTP(s, request)
		isLast := body.N > 0 || s.state.Load()&stateStopping != 0
		if s.writeResponse(isLast) != nil {
			return
		}
		if body.N > 0 && s.socket.CloseWrite() == nil {
			time.Sleep(closeTimeout) // A close with unread input resets the connection, which could overtake the response.
		}
		if isLast || !s.waitForRequest() {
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

// waitForRequest reports false if the connection must close.
func (s *http1Session) waitForRequest() bool {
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
func (s *http1Session) stop() {
	if s.state.Or(stateStopping) == stateIdle {
		_ = s.socket.Close()
	}
}

// Read reads from the socket.
func (s *http1Session) Read(buffer []byte) (int, error) {
	if excess := s.readDeadline.Sub(s.socketDeadline); excess < 0 || excess > deadlineTolerance {
		if err := s.socket.SetReadDeadline(s.readDeadline); err != nil {
			return 0, err
		}
		s.socketDeadline = s.readDeadline
	}
	return s.socket.Read(buffer)
}

func (s *http1Session) writeResponse(isLast bool) error {
	s.WriteHeader(http.StatusOK)
	if now := time.Now(); now.Unix() != s.dateSecond {
		s.dateSecond, s.date = now.Unix(), now.UTC().Format(http.TimeFormat)
	}
	head := strconv.AppendInt(append(s.writer.AvailableBuffer(), "HTTP/1.1 "...), int64(s.statusCode), 10)
	head = append(append(append(head, ' '), http.StatusText(s.statusCode)...), "\r\n"...)
	head = appendField(appendField(head, "Date", s.date), "Content-Length", strconv.Itoa(len(s.body)))
	if isLast {
		head = appendField(head, "Connection", "close")
	}
	for name, values := range s.header {
		for _, value := range values {
			if name != "Content-Length" && !strings.Contains(value, "\r") && !strings.Contains(value, "\n") {
				head = appendField(head, name, value)
			}
		}
	}
	_, _ = s.writer.Write(append(append(head, "\r\n"...), s.body...)) // Flush reports the error.
	clear(s.header)
	s.statusCode, s.body = 0, nil
	return s.writer.Flush()
}

func appendField(head []byte, name, value string) []byte {
	return append(append(append(append(head, name...), ": "...), value...), "\r\n"...)
}
