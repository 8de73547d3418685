package rpc

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/model"
)

type callResult struct {
	response []byte
	err      error
}

type pendingCall struct {
	results chan callResult
	memory  *admission.Account // Has a large response while it arrives.
}

// clientConnection is the dialing end. It queues frames while it dials.
type clientConnection struct {
	*connection
	transport       *Transport
	peer            model.Peer
	failureTime     atomic.Pointer[time.Time]
	isAwaitingBytes atomic.Bool // A message was sent after the last received bytes.
	hasTimedOut     atomic.Bool
	version         atomic.Uint32 // The negotiated model.ClusterVersion. Zero before the handshake.
	// handshakeDeadline is set if a recent connection to the peer timed out. From then until the handshake, calls fail
	// at once.
	handshakeDeadline time.Time
	handshakeDone     chan struct{}
	silentTickCount   int // Owned by checkTimeouts.

	callMutex  sync.Mutex
	lastCallID uint64
	calls      map[uint64]pendingCall
}

func newClientConnection(transport *Transport, peer model.Peer, isPeerSilent bool) *clientConnection {
	c := &clientConnection{
		connection: newConnection(transport.ctx), transport: transport, peer: peer,
		calls: map[uint64]pendingCall{}, handshakeDone: make(chan struct{}),
	}
	if isPeerSilent {
		c.handshakeDeadline = time.Now().Add(transport.getKeepaliveInterval())
		c.isAwaitingBytes.Store(true)
	}
	return c
}

// waitForSilentPeer keeps each call to a dead machine from waiting for another PeerTimeout.
func (c *clientConnection) waitForSilentPeer() error {
	select {
	case <-c.handshakeDone:
		return nil
	default:
	}
	select {
	case <-c.handshakeDone:
		return nil
	case <-c.ctx.Done():
		return context.Cause(c.ctx)
	case <-time.After(time.Until(c.handshakeDeadline)):
		return model.Errorf(model.CodeUnavailable, "node=%s address=%s has not responded since its last timeout",
			c.peer.ID, c.peer.Address)
	}
}

func (c *clientConnection) hasFailedFor(duration time.Duration) bool {
	failureTime := c.failureTime.Load()
	return failureTime != nil && time.Since(*failureTime) >= duration
}

func (c *clientConnection) close(cause error) {
	c.failureTime.CompareAndSwap(nil, new(time.Now()))
	err := model.Errorf(model.CodeUnavailable, "connection to node=%s address=%s: %v", c.peer.ID, c.peer.Address, cause)
	if model.HasCode(cause, model.CodeGone) {
		err = fmt.Errorf("%w: %w", ErrNodeReplaced, err)
	}
	if errors.Is(cause, syscall.ECONNREFUSED) {
		err = fmt.Errorf("%w: %w", syscall.ECONNREFUSED, err)
	}
	c.fail(err)
}

func (c *clientConnection) run() {
	socket, err := c.transport.options.Dial(c.ctx, "tcp", c.peer.Address)
	if err != nil {
		c.close(err)
		return
	}
	context.AfterFunc(c.ctx, func() { _ = socket.Close() })
	stream := socket
	if c.transport.options.NewTLSConfig != nil {
		config := c.transport.options.NewTLSConfig()
		config.ServerName, _, _ = net.SplitHostPort(c.peer.Address)
		stream = tls.Client(socket, config)
	}
	if err := c.performHandshake(stream); err != nil {
		c.recordHandshakeFailure(err)
		c.close(err)
		return
	}
	c.hasReceivedBytes.Store(true)
	close(c.handshakeDone)
	c.transport.goroutines.Go(func() { c.close(c.flushQueue(stream)) })
	c.close(c.readResponses(stream))
}

func (c *clientConnection) readResponses(stream net.Conn) error {
	reader := bufio.NewReaderSize(activityReader{stream, c.connection}, readBufferBytes)
	for {
		header, payload, err := readFrameInto(reader, MaxPayloadBytes, c.allocateResponse)
		if err != nil {
			return err
		}
		switch header.kind {
		case frameResponse:
			c.completeCall(header.callID, callResult{response: payload})
		case frameError:
			c.completeCall(header.callID, callResult{err: decodeError(payload)})
		case frameKeepalive:
		default:
			return fmt.Errorf("unexpected frame kind=%d from a server", header.kind)
		}
	}
}

func (c *clientConnection) allocateResponse(header frameHeader, sizeBytes int) []byte {
	if sizeBytes >= largePayloadBytes {
		c.callMutex.Lock()
		call, exists := c.calls[header.callID]
		c.callMutex.Unlock()
		if exists {
			call.memory.AddAllocated(int64(sizeBytes))
		}
	}
	return make([]byte, sizeBytes)
}

// completeCall delivers the first result of a call and ignores later ones.
func (c *clientConnection) completeCall(callID uint64, result callResult) {
	c.callMutex.Lock()
	defer c.callMutex.Unlock()
	if call, exists := c.calls[callID]; exists {
		delete(c.calls, callID)
		call.results <- result
	}
}

func (c *clientConnection) call(ctx context.Context, lane Lane, method string, request []byte) ([]byte, error) {
	if !c.handshakeDeadline.IsZero() {
		if err := c.waitForSilentPeer(); err != nil {
			return nil, err
		}
	}
	header := frameHeader{kind: frameRequest, method: method}
	if deadline, exists := ctx.Deadline(); exists {
		header.timeout = max(time.Until(deadline), 1)
	}
	results, memory := make(chan callResult, 1), admission.NewAccount(ctx)
	defer memory.Close()
	c.callMutex.Lock()
	c.lastCallID++
	header.callID = c.lastCallID
	c.calls[header.callID] = pendingCall{results, memory}
	c.callMutex.Unlock()

	peerVersion := max(model.ClusterVersion(c.version.Load()), model.MinClusterVersion)
	prefix := admission.AppendIdentity(ctx, append(make([]byte, 0, 64), byte(lane)), peerVersion)
	err := c.writeFrame(ctx, header, prefix, request)
	if err == nil {
		select {
		case result := <-results:
			return result.response, result.err
		case <-c.ctx.Done():
			err = context.Cause(c.ctx)
		case <-ctx.Done():
			err = ctx.Err()
			c.isAwaitingBytes.Store(true)
			// If the queue is full, the handler runs to its deadline and its response is ignored.
			_ = c.tryWriteFrame(frameHeader{kind: frameCancel, callID: header.callID})
		}
	}
	c.completeCall(header.callID, callResult{err: err})
	result := <-results
	return result.response, result.err
}

// countSilentTick counts the consecutive ticks in which the server owed a response or keepalive and sent nothing.
// While this node does not read, it cannot tell.
func (c *clientConnection) countSilentTick() {
	c.callMutex.Lock()
	hasCalls := len(c.calls) > 0
	c.callMutex.Unlock()
	if c.hasReceivedBytes.Swap(false) {
		c.silentTickCount = 0
		c.isAwaitingBytes.Store(false)
	} else if (hasCalls || c.isAwaitingBytes.Load()) && !c.isReaderBusy.Load() {
		c.silentTickCount++
	}
}

func (c *clientConnection) closeAfterTimeout() {
	c.hasTimedOut.Store(true)
	c.close(fmt.Errorf("no response within peer_timeout=%s", c.transport.options.PeerTimeout))
}
