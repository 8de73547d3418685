package rpc

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/wire"
)

const (
	// callOverheadBytes is charged to MaxInFlightBytes for the goroutine of each call.
	callOverheadBytes = 8 << 10
)

// serverConnection is the accepting end.
type serverConnection struct {
	*connection
	transport *Transport
	peer      model.Peer

	callMutex sync.Mutex
	calls     map[uint64]context.CancelFunc
}

func (t *Transport) serveConnection(socket net.Conn) {
	server := &serverConnection{connection: newConnection(t.ctx), transport: t, calls: map[uint64]context.CancelFunc{}}
	context.AfterFunc(server.ctx, func() { _ = socket.Close() })
	stream := socket
	if t.options.NewTLSConfig != nil {
		stream = tls.Server(socket, t.options.NewTLSConfig())
	}
	if err := server.performHandshake(stream); err != nil {
		t.options.Logger.Debug("refused RPC connection", "remote_address", socket.RemoteAddr(), "error", err)
		server.fail(err)
		return
	}
	t.mutex.Lock()
	t.servers[server] = struct{}{}
	t.mutex.Unlock()
	t.goroutines.Go(func() { server.fail(server.flushQueue(stream)) })
	server.fail(server.readRequests(stream))
	t.mutex.Lock()
	delete(t.servers, server)
	t.mutex.Unlock()
}

func (s *serverConnection) readRequests(stream net.Conn) error {
	reader := bufio.NewReaderSize(activityReader{stream, s.connection}, readBufferBytes)
	var isBorrowed bool // Of the last payload.
	allocate := func(header frameHeader, sizeBytes int) []byte {
		_, isBorrowed = s.transport.borrowingMethods.Load(header.method)
		if isBorrowed {
			return getPayloadBuffer(sizeBytes)
		}
		return make([]byte, sizeBytes)
	}
	for {
		header, payload, err := readFrameInto(reader, MaxPayloadBytes, allocate)
		if err != nil {
			return err
		}
		switch header.kind {
		case frameMessage:
			s.transport.dispatchMessage(s.peer, header.method, payload)
		case frameRequest:
			s.startCall(header, payload, isBorrowed)
		case frameCancel:
			s.cancelCall(header.callID)
		default:
			return fmt.Errorf("unexpected frame kind=%d from a client", header.kind)
		}
	}
}

func (s *serverConnection) startCall(header frameHeader, payload []byte, isBorrowed bool) {
	t, chargedBytes, reader := s.transport, int64(len(payload)+callOverheadBytes), wire.NewReader(payload)
	lane := min(reader.ReadUvarint(), uint64(laneCount-1))
	// The last call may exceed the limit, so that a Raft snapshot of any size passes.
	inFlightBytes := t.inFlightBytes[lane].Add(chargedBytes) - chargedBytes
	if inFlightBytes >= t.options.MaxInFlightBytes {
		t.inFlightBytes[lane].Add(-chargedBytes)
		s.writeResult(header.callID, nil, model.Errorf(model.CodeUnavailable,
			"node=%s has in_flight_bytes=%d in lane=%d, above the limit of %d",
			t.Self().ID, inFlightBytes, lane, t.options.MaxInFlightBytes))
		return
	}
	ctx, cancel := createCallContext(s.ctx, header.timeout)
	s.callMutex.Lock()
	s.calls[header.callID] = cancel
	s.callMutex.Unlock()
	t.handlerWorkers.Go(func() {
		defer t.inFlightBytes[lane].Add(-chargedBytes)
		defer s.cancelCall(header.callID)
		ctx, admittedRequest := t.options.Admission.StartCall(ctx, &reader)
		defer admittedRequest.Finish()
		var response []byte
		err := reader.Err()
		if err == nil {
			response, err = t.dispatchCall(ctx, s.peer, header.method, reader.Remaining())
		}
		_, isPooled := t.poolingMethods.Load(header.method)
		if err == nil && len(response) >= largePayloadBytes && !isPooled && !isBorrowed {
			s.writeLargeResponse(ctx, header.callID, response)
		} else {
			s.writeResult(header.callID, response, err)
		}
		if isPooled && response != nil {
			releasePayloadBuffer(response)
		}
		if isBorrowed {
			releasePayloadBuffer(payload)
		}
	})
}

func createCallContext(parent context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	if timeout > 0 {
		return context.WithTimeout(parent, timeout)
	}
	return context.WithCancel(parent)
}

func (s *serverConnection) writeResult(callID uint64, response []byte, err error) {
	if err == nil {
		err = s.writeFrame(s.ctx, frameHeader{kind: frameResponse, callID: callID}, response)
	}
	if err != nil {
		// This write fails only if the connection has failed, which also fails the call.
		_ = s.writeFrame(s.ctx, frameHeader{kind: frameError, callID: callID}, encodeError(err))
	}
}

// writeLargeResponse counts response in the memory of the request of ctx until it has left this node.
func (s *serverConnection) writeLargeResponse(ctx context.Context, callID uint64, response []byte) {
	memory := admission.NewAccount(ctx)
	defer memory.Close()
	memory.AddAllocated(int64(len(response)))
	if err := s.writeWithoutCopy(frameHeader{kind: frameResponse, callID: callID}, response); err != nil {
		s.writeResult(callID, nil, err)
	}
}

func (s *serverConnection) cancelCall(callID uint64) {
	s.callMutex.Lock()
	cancel := s.calls[callID]
	delete(s.calls, callID)
	s.callMutex.Unlock()
	if cancel != nil {
		cancel()
	}
}

// sendKeepalive answers received bytes and running calls, so that the client needs no ping and an idle connection
// carries nothing.
func (s *serverConnection) sendKeepalive() {
	s.callMutex.Lock()
	hasCalls := len(s.calls) > 0
	s.callMutex.Unlock()
	if s.hasReceivedBytes.Swap(false) || hasCalls {
		_ = s.tryWriteFrame(frameHeader{kind: frameKeepalive}) // A full queue already has bytes for the client.
	}
}
