package rpc

import (
	"context"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/epochstore/epochstore/internal/model"
)

const (
	// maxQueuedBytes stops the queueing of frames. The queue can exceed it by one frame.
	maxQueuedBytes = 32 << 20
	// maxDirectWriteBytes bounds the time that a sender spends in a system call.
	maxDirectWriteBytes = 256 << 10
	readBufferBytes     = 32 << 10
)

// connection is the state that both ends share: a write queue, and the cause of failure in ctx.
//
// A sender that finds the connection idle writes to the socket itself, without blocking, which saves the wakeup of
// another goroutine. flushQueue writes what the socket did not take, and the frames that were queued meanwhile.
type connection struct {
	ctx              context.Context
	fail             context.CancelCauseFunc
	hasReceivedBytes atomic.Bool // Since the last keepalive tick.
	framesQueued     chan struct{}

	queueMutex   sync.Mutex
	queue        *[]byte         // Nil if empty.
	queueDrained chan struct{}   // Non-nil while a writer waits for space.
	isWriting    bool            // A sender or flushQueue is responsible for the queue.
	socket       syscall.RawConn // Nil before the handshake and with TLS.
}

func newConnection(parent context.Context) *connection {
	c := &connection{framesQueued: make(chan struct{}, 1)}
	c.ctx, c.fail = context.WithCancelCause(parent)
	return c
}

// queueFrame copies a frame to the queue. If the queue is full, it returns a channel that closes when it drains.
func (c *connection) queueFrame(header frameHeader, segments [][]byte) (<-chan struct{}, error) {
	payloadBytes, err := validateFrame(header, segments)
	if err != nil {
		return nil, err
	}
	if c.ctx.Err() != nil {
		return nil, context.Cause(c.ctx)
	}
	c.queueMutex.Lock()
	defer c.queueMutex.Unlock()
	if c.queue == nil {
		c.queue = bufferPool.Get().(*[]byte)
	}
	if len(*c.queue) >= maxQueuedBytes {
		if c.queueDrained == nil {
			c.queueDrained = make(chan struct{})
		}
		return c.queueDrained, nil
	}
	*c.queue = appendFrame(slices.Grow(*c.queue, frameHeaderBytes+len(header.method)+payloadBytes), header, segments...)
	if !c.isWriting {
		c.isWriting = true
		if c.socket != nil && len(*c.queue) <= maxDirectWriteBytes {
			c.writeDirectlyLocked()
		}
		c.isWriting = c.queue != nil
		if c.isWriting {
			c.framesQueued <- struct{}{}
		}
	}
	return nil, nil
}

// writeDirectlyLocked removes from the queue the bytes that the socket accepts at once. After an error it removes none,
// so that flushQueue reports it.
func (c *connection) writeDirectlyLocked() {
	buffer, socket, writtenBytes := c.takeQueueLocked(), c.socket, 0
	c.queueMutex.Unlock()
	_ = socket.Write(func(descriptor uintptr) bool {
		writtenBytes, _ = syscall.Write(int(descriptor), *buffer)
		return true
	})
	c.queueMutex.Lock()
	if writtenBytes == len(*buffer) {
		releaseBuffer(buffer)
		return
	}
	*buffer = slices.Delete(*buffer, 0, max(writtenBytes, 0))
	if c.queue != nil {
		*buffer = append(*buffer, *c.queue...)
		releaseBuffer(c.queue)
	}
	c.queue = buffer
}

func (c *connection) takeQueueLocked() *[]byte {
	buffer := c.queue
	if c.queueDrained != nil {
		close(c.queueDrained)
	}
	c.queue, c.queueDrained = nil, nil
	return buffer
}

// tryWriteFrame queues a frame, or fails if the queue is full.
func (c *connection) tryWriteFrame(header frameHeader, segments ...[]byte) error {
	drainSignal, err := c.queueFrame(header, segments)
	if drainSignal != nil {
		return model.Errorf(model.CodeUnavailable, "send queue exceeds max_queued_bytes=%d", maxQueuedBytes)
	}
	return err
}

// writeFrame queues a frame, waiting while the queue is full.
func (c *connection) writeFrame(ctx context.Context, header frameHeader, segments ...[]byte) error {
	for {
		drainSignal, err := c.queueFrame(header, segments)
		if drainSignal == nil {
			return err
		}
		select {
		case <-drainSignal:
		case <-c.ctx.Done():
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// flushQueue writes all queued frames with one system call at a time, until the connection fails.
func (c *connection) flushQueue(stream net.Conn) error {
	if socket, isPlain := stream.(syscall.Conn); isPlain {
		c.queueMutex.Lock()
		c.socket, _ = socket.SyscallConn() // Without it, every write goes through this goroutine.
		c.queueMutex.Unlock()
	}
	for {
		select {
		case <-c.ctx.Done():
			return context.Cause(c.ctx)
		case <-c.framesQueued:
		}
		for buffer := c.takeQueueOrEndWriting(); buffer != nil; buffer = c.takeQueueOrEndWriting() {
			if _, err := stream.Write(*buffer); err != nil {
				return err
			}
			releaseBuffer(buffer)
		}
	}
}

func (c *connection) takeQueueOrEndWriting() *[]byte {
	c.queueMutex.Lock()
	defer c.queueMutex.Unlock()
	c.isWriting = c.queue != nil
	return c.takeQueueLocked()
}

// activityReader records every read, so that a large frame on a slow link does not look like silence.
type activityReader struct {
	reader           io.Reader
	hasReceivedBytes *atomic.Bool
}

func (r activityReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.reader.Read(buffer)
	r.hasReceivedBytes.Store(true)
	return byteCount, err
}
