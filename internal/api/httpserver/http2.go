package httpserver

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/epochstore/epochstore/internal/workers"
)

const (
	maxStreamCount = 250
	// receiveWindowBytes bounds the request bytes of a connection that no handler has read. Each stream can use all of it.
	receiveWindowBytes = 1 << 20
	// windowUpdateBytes is the consumption after which a window is replenished.
	windowUpdateBytes = receiveWindowBytes / 4
	// The initial values of RFC 9113.
	initialWindowBytes = 65535
	initialTableBytes  = 4096
	maxFrameBytes      = 16384

	writeTimeout = time.Minute
)

// NewUnaryHTTP2 replaces the HTTP/2 implementation of server, which must not have started, with and without TLS.
// The handler starts with the first bytes of the request body, and its response is sent when it returns.
func NewUnaryHTTP2(server *http.Server) *Server {
	s := New(server)
	s.streamWorkers = workers.NewPool(s.ctx)
	server.Protocols = new(http.Protocols)
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetHTTP2(true)
	server.TLSNextProto = map[string]func(*http.Server, *tls.Conn, http.Handler){
		http2.NextProtoTLS: func(_ *http.Server, socket *tls.Conn, _ http.Handler) {
			s.runSession(func() session { return newHTTP2Session(s, socket, http2.ClientPreface) })
		},
	}
	server.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		// Without TLS, net/http reads the start of the connection preface as a request.
		if request.Method != "PRI" || request.ProtoMajor != 2 {
			s.handler.ServeHTTP(writer, request)
			return
		}
		s.takeOver(writer, func(socket *prefixedConnection, _ *bufio.ReadWriter) session {
			return newHTTP2Session(s, socket, "SM\r\n\r\n")
		})
	})
	return s
}

// http2Session is one HTTP/2 connection. One goroutine reads it, and each handler writes its own response.
type http2Session struct {
	server          *Server
	socket          net.Conn
	ctx             context.Context
	cancel          context.CancelFunc
	expectedPreface string
	reader          *bufio.Reader
	framer          *http2.Framer // Of reader and output.

	mutex         sync.Mutex // Held during a write, so a client that does not read stops being served.
	output        bytes.Buffer
	writeDeadline time.Time
	headerBlock   bytes.Buffer
	encoder       *hpack.Encoder          // Writes to headerBlock.
	streams       map[uint32]*http2Stream // Includes those that were reset, until their handlers return.
	lastStreamID  uint32
	isStopping    bool

	bufferedBytes int // Received and not yet consumed.
	consumedBytes int // Since the last window update.
	// The client's windows. That of a stream is initialStreamWindow plus its sendCredit.
	sendWindow, initialStreamWindow int64
}

func newHTTP2Session(server *Server, socket net.Conn, expectedPreface string) *http2Session {
	s := &http2Session{
		server: server, socket: socket, expectedPreface: expectedPreface, reader: bufio.NewReaderSize(socket, maxFrameBytes),
		streams: map[uint32]*http2Stream{}, sendWindow: initialWindowBytes, initialStreamWindow: initialWindowBytes,
	}
	s.ctx, s.cancel = context.WithCancel(server.ctx)
	s.encoder, s.framer = hpack.NewEncoder(&s.headerBlock), http2.NewFramer(&s.output, s.reader)
	s.framer.ReadMetaHeaders = hpack.NewDecoder(initialTableBytes, nil)
	s.framer.MaxHeaderListSize = uint32(cmp.Or(server.MaxHeaderBytes, http.DefaultMaxHeaderBytes))
	s.framer.SetMaxReadFrameSize(maxFrameBytes)
	s.framer.SetReuseFrames()
	// The framer writes to memory, so only invalid arguments could make it fail.
	_ = s.framer.WriteSettings(
		http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: maxStreamCount},
		http2.Setting{ID: http2.SettingInitialWindowSize, Val: receiveWindowBytes},
		http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: s.framer.MaxHeaderListSize},
	)
	_ = s.framer.WriteWindowUpdate(0, receiveWindowBytes-initialWindowBytes)
	return s
}

func (s *http2Session) run() {
	defer s.cancel()
	context.AfterFunc(s.ctx, func() { _ = s.socket.Close() })
	_ = s.socket.SetReadDeadline(getDeadline(s.server.ReadHeaderTimeout))
	preface := make([]byte, len(s.expectedPreface))
	if _, err := io.ReadFull(s.reader, preface); err != nil || string(preface) != s.expectedPreface {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_ = s.socket.SetReadDeadline(time.Time{})
	s.closeIfDrainedLocked()
	for s.flushLocked(); ; s.flushLocked() {
		s.mutex.Unlock()
		frame, err := s.framer.ReadFrame()
		s.mutex.Lock()
		if err == nil {
			err = s.handleFrameLocked(frame)
		}
		if invalid, isStreamError := errors.AsType[http2.StreamError](err); isStreamError {
			_ = s.framer.WriteRSTStream(invalid.StreamID, invalid.Code)
			s.resetStreamLocked(invalid.StreamID)
		} else if err != nil {
			if code, isViolation := errors.AsType[http2.ConnectionError](err); isViolation {
				_ = s.framer.WriteGoAway(s.lastStreamID, http2.ErrCode(code), nil)
				s.flushLocked()
			}
			return
		}
	}
}

func (s *http2Session) handleFrameLocked(frame http2.Frame) error {
	switch frame := frame.(type) {
	case *http2.MetaHeadersFrame:
		return s.receiveHeadersLocked(frame)
	case *http2.DataFrame:
		return s.receiveDataLocked(frame)
	case *http2.RSTStreamFrame:
		s.resetStreamLocked(frame.StreamID)
	case *http2.WindowUpdateFrame:
		if frame.StreamID == 0 {
			s.sendWindow += int64(frame.Increment)
			s.notifyStreamsLocked()
		} else if stream := s.streams[frame.StreamID]; stream != nil {
			stream.sendCredit += int64(frame.Increment)
			stream.notify()
		}
	case *http2.SettingsFrame:
		if !frame.IsAck() {
			return cmp.Or(frame.ForeachSetting(s.applySettingLocked), s.framer.WriteSettingsAck())
		}
	case *http2.PingFrame:
		if !frame.IsAck() {
			return s.framer.WritePing(true, frame.Data)
		}
	case *http2.PushPromiseFrame:
		return http2.ConnectionError(http2.ErrCodeProtocol)
	}
	return nil
}

func (s *http2Session) applySettingLocked(setting http2.Setting) error {
	switch setting.ID {
	case http2.SettingHeaderTableSize:
		s.encoder.SetMaxDynamicTableSize(setting.Val)
	case http2.SettingInitialWindowSize:
		s.initialStreamWindow = int64(setting.Val)
		s.notifyStreamsLocked()
	default:
	}
	return setting.Valid()
}

func (s *http2Session) notifyStreamsLocked() {
	for _, stream := range s.streams {
		stream.notify()
	}
}

func (s *http2Session) receiveHeadersLocked(frame *http2.MetaHeadersFrame) error {
	id := frame.StreamID
	switch {
	case id%2 == 0:
		return http2.ConnectionError(http2.ErrCodeProtocol)
	case id <= s.lastStreamID: // Trailers, which no handler needs.
	case s.isStopping || len(s.streams) >= maxStreamCount:
		s.lastStreamID = id
		return http2.StreamError{StreamID: id, Code: http2.ErrCodeRefusedStream}
	case frame.Truncated || frame.PseudoValue("method") == "" || frame.PseudoValue("path") == "":
		s.lastStreamID = id
		return http2.StreamError{StreamID: id, Code: http2.ErrCodeProtocol}
	default:
		s.lastStreamID, s.streams[id] = id, newHTTP2Stream(s, frame)
	}
	if stream := s.streams[id]; stream != nil && frame.StreamEnded() {
		stream.receiveLocked(nil, true)
	}
	return nil
}

func (s *http2Session) receiveDataLocked(frame *http2.DataFrame) error {
	discardedBytes := int(frame.Length)
	if s.bufferedBytes += discardedBytes; s.bufferedBytes+s.consumedBytes > receiveWindowBytes {
		return http2.ConnectionError(http2.ErrCodeFlowControl)
	}
	stream := s.streams[frame.StreamID]
	if stream != nil && stream.receiveLocked(frame.Data(), frame.StreamEnded()) {
		discardedBytes -= len(frame.Data())
		stream.consumedBytes += discardedBytes // Padding.
	}
	s.consumeLocked(discardedBytes)
	return nil
}

// consumeLocked returns byteCount received bytes to the window of the connection.
func (s *http2Session) consumeLocked(byteCount int) {
	s.bufferedBytes -= byteCount
	s.replenishLocked(0, &s.consumedBytes, byteCount)
}

// replenishLocked adds byteCount to the consumedBytes of a window, and announces them once they are worth a frame.
func (s *http2Session) replenishLocked(streamID uint32, consumedBytes *int, byteCount int) {
	if *consumedBytes += byteCount; *consumedBytes >= windowUpdateBytes {
		_ = s.framer.WriteWindowUpdate(streamID, uint32(*consumedBytes))
		*consumedBytes = 0
	}
}

func (s *http2Session) resetStreamLocked(id uint32) {
	if stream := s.streams[id]; stream != nil {
		if stream.cancel(); !stream.isStarted {
			s.removeStreamLocked(stream)
		}
	}
}

func (s *http2Session) removeStreamLocked(stream *http2Stream) {
	if stream.input != nil {
		s.consumeLocked(stream.input.Len())
	}
	delete(s.streams, stream.id)
	s.closeIfDrainedLocked()
}

func (s *http2Session) closeIfDrainedLocked() {
	if s.isStopping && len(s.streams) == 0 {
		_ = s.socket.SetReadDeadline(time.Now().Add(closeTimeout))
	}
}

// flushLocked writes the frames in output with one system call. A failure closes the connection.
func (s *http2Session) flushLocked() {
	if s.output.Len() == 0 {
		return
	}
	if time.Until(s.writeDeadline) < writeTimeout/2 {
		s.writeDeadline = time.Now().Add(writeTimeout)
		_ = s.socket.SetWriteDeadline(s.writeDeadline) // The write reports a closed socket.
	}
	if _, err := s.socket.Write(s.output.Bytes()); err != nil {
		s.cancel()
	}
	s.output.Reset()
}

// stop refuses new streams, and closes the connection after the current ones.
func (s *http2Session) stop() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isStopping {
		s.isStopping = true
		_ = s.framer.WriteGoAway(s.lastStreamID, http2.ErrCodeNo, nil)
		s.flushLocked()
		s.closeIfDrainedLocked()
	}
}
