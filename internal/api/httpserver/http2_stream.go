package httpserver

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"log"
	"net/http"
	"net/url"
	"os"
	"runtime/debug"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const maxPooledInputBytes = 64 << 10

var inputBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// http2Stream is one request. It is the request's body and its http.ResponseWriter.
type http2Stream struct {
	response
	session *http2Session
	id      uint32
	request *http.Request
	cancel  context.CancelFunc // Of the request's context.
	changed chan struct{}      // Wakes the handler after input or a larger window.

	// session.mutex guards the remaining fields.
	isStarted     bool
	isInputEnded  bool
	input         *bytes.Buffer // Nil if empty.
	consumedBytes int           // Since the last window update.
	sendCredit    int64
}

func newHTTP2Stream(session *http2Session, frame *http2.MetaHeadersFrame) *http2Stream {
	ctx, cancel := context.WithCancel(session.ctx)
	s := &http2Stream{response: response{header: http.Header{}}, session: session, id: frame.StreamID, cancel: cancel, changed: make(chan struct{}, 1)}
	header := make(http.Header, len(frame.RegularFields()))
	for _, field := range frame.RegularFields() {
		header.Add(field.Name, field.Value)
	}
	path := frame.PseudoValue("path")
	s.request = (&http.Request{
		Method: frame.PseudoValue("method"), URL: &url.URL{Path: path}, RequestURI: path, Proto: "HTTP/2.0", ProtoMajor: 2,
		Host: cmp.Or(frame.PseudoValue("authority"), header.Get("Host")), Header: header, Body: io.NopCloser(s), ContentLength: -1,
	}).WithContext(ctx)
	return s
}

func (s *http2Stream) notify() {
	select {
	case s.changed <- struct{}{}:
	default:
	}
}

// receiveLocked buffers data and starts the handler. It reports false if the request had already ended.
func (s *http2Stream) receiveLocked(data []byte, isLast bool) bool {
	if s.isInputEnded {
		return false
	}
	if s.input == nil && len(data) > 0 {
		s.input = inputBuffers.Get().(*bytes.Buffer)
	}
	if s.isInputEnded = isLast; len(data) > 0 {
		s.input.Write(data)
	}
	if s.isStarted {
		s.notify()
	} else {
		s.isStarted = true
		s.session.server.streamWorkers.Go(s.serve)
	}
	return true
}

// waitLocked flushes, and waits for notify, until deadline unless that is zero, or until the stream is reset.
func (s *http2Stream) waitLocked(deadline time.Time) error {
	s.session.flushLocked()
	s.session.mutex.Unlock()
	defer s.session.mutex.Lock()
	var timeout <-chan time.Time
	if !deadline.IsZero() {
		timeout = time.After(time.Until(deadline))
	}
	select {
	case <-s.changed:
		return nil
	case <-timeout:
		return os.ErrDeadlineExceeded
	case <-s.request.Context().Done():
		return s.request.Context().Err()
	}
}

// Read reads the request body.
func (s *http2Stream) Read(buffer []byte) (int, error) {
	session := s.session
	session.mutex.Lock()
	defer session.mutex.Unlock()
	for s.input == nil {
		if s.isInputEnded {
			return 0, io.EOF
		}
		if err := s.waitLocked(s.readDeadline); err != nil {
			return 0, err
		}
	}
	byteCount, _ := s.input.Read(buffer) // It is not empty.
	if s.input.Len() == 0 {
		if s.input.Reset(); s.input.Cap() <= maxPooledInputBytes {
			inputBuffers.Put(s.input)
		}
		s.input = nil
	}
	if session.consumeLocked(byteCount); !s.isInputEnded {
		session.replenishLocked(s.id, &s.consumedBytes, byteCount)
	}
	session.flushLocked()
	return byteCount, nil
}

func (s *http2Stream) serve() {
	defer s.cancel()
	hasReturned, session := s.callHandler(), s.session
	session.mutex.Lock()
	defer session.mutex.Unlock()
	switch {
	case s.request.Context().Err() != nil:
	case !hasReturned || s.writeResponseLocked() != nil:
		if s.request.Context().Err() == nil {
			_ = session.framer.WriteRSTStream(s.id, http2.ErrCodeInternal)
		}
	case !s.isInputEnded:
		_ = session.framer.WriteRSTStream(s.id, http2.ErrCodeNo) // The client can stop sending.
	}
	session.removeStreamLocked(s)
	session.flushLocked()
}

// callHandler reports false after a panic, which ends only its own request, as in net/http.
func (s *http2Stream) callHandler() (hasReturned bool) {
	server := s.session.server
	defer func() {
		if value := recover(); value != nil {
			cmp.Or(server.ErrorLog, log.Default()).Printf("the handler of path=%q panicked: %v\n%s", s.request.RequestURI, value, debug.Stack())
		}
	}()
	server.handler.ServeHTTP(s, s.request)
	return true
}

func (s *http2Stream) writeResponseLocked() error {
	s.WriteHeader(http.StatusOK)
	headers, trailers := append(make([]hpack.HeaderField, 0, 8), hpack.HeaderField{Name: ":status", Value: strconv.Itoa(s.statusCode)}), []hpack.HeaderField{}
	for key, values := range s.header {
		name, isTrailer := strings.CutPrefix(key, http.TrailerPrefix)
		for _, value := range values {
			if field := (hpack.HeaderField{Name: strings.ToLower(name), Value: value}); isTrailer {
				trailers = append(trailers, field)
			} else {
				headers = append(headers, field)
			}
		}
	}
	s.writeFieldsLocked(headers, len(s.body) == 0 && len(trailers) == 0)
	for session, deadline := s.session, getDeadline(writeTimeout); len(s.body) > 0; {
		size := min(int64(len(s.body)), maxFrameBytes, session.sendWindow, session.initialStreamWindow+s.sendCredit)
		if size <= 0 {
			if err := s.waitLocked(deadline); err != nil {
				return err
			}
			continue
		}
		_ = session.framer.WriteData(s.id, size == int64(len(s.body)) && len(trailers) == 0, s.body[:size])
		s.body, session.sendWindow, s.sendCredit = s.body[size:], session.sendWindow-size, s.sendCredit-size
	}
	if len(trailers) > 0 {
		s.writeFieldsLocked(trailers, true)
	}
	return nil
}

func (s *http2Stream) writeFieldsLocked(fields []hpack.HeaderField, endsStream bool) {
	framer, block := s.session.framer, &s.session.headerBlock
	for _, field := range fields {
		_ = s.session.encoder.WriteField(field)
	}
	fragment := block.Next(maxFrameBytes)
	_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: s.id, BlockFragment: fragment, EndStream: endsStream, EndHeaders: block.Len() == 0})
	for block.Len() > 0 {
		fragment = block.Next(maxFrameBytes)
		_ = framer.WriteContinuation(s.id, block.Len() == 0, fragment)
	}
}
