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
	largePayloadBytes   = 1 << 20
	readBufferBytes     = 32 << 10
	// maxWriteBytes is the resolution of Backlog.
	maxWriteBytes = 256 << 10
)

// connection is the state that both ends share: a write queue, and the cause of failure in ctx.
//
// A sender that finds the connection idle writes to the socket itself, without blocking, which saves the wakeup of
// another goroutine. flushQueue writes what the socket did not take, and the frames that were queued meanwhile.
type connection struct {
	ctx              context.Context
	fail             context.CancelCauseFunc
	hasReceivedBytes atomic.Bool // Since the last keepalive tick.
	// isReaderBusy is set between reads, such as during the allocation or the checksum of a large payload.
	isReaderBusy atomic.Bool
	framesQueued chan struct{}
	// The bytes that the queue and the socket have accepted since the connection was created.
	totalQueuedBytes, totalWrittenBytes atomic.Int64

	queueMutex   sync.Mutex
	chunks       []chunk         // They precede queue.
	queue        *[]byte         // The newest small frames. Nil if empty.
	queuedBytes  int             // Of chunks and queue.
	queueDrained chan struct{}   // Non-nil while a writer waits for space.
	isWriting    bool            // A sender or flushQueue is responsible for the queue.
	socket       syscall.RawConn // Nil before the handshake and with TLS.
}

func newConnection(parent context.Context) *connection {
	c := &connection{framesQueued: make(chan struct{}, 1)}
	c.ctx, c.fail = context.WithCancelCause(parent)
	return c
}

// outgoingFrame is a frame to queue. A large one is encoded before queueMutex is taken, so that it delays no keepalive.
type outgoingFrame struct {
	header    frameHeader
	segments  [][]byte
	sizeBytes int
	encoding  *chunk // Nil for a small frame.
}

// chunk is queued bytes that no other frame joins.
type chunk struct {
	buffer  *[]byte       // From bufferPool.
	payload []byte        // Follows buffer. The sender's own bytes, or nil.
	written chan struct{} // If not nil, it closes after the write.
}

// newOutgoingFrame returns a frame that retains no segment once it is queued.
func newOutgoingFrame(header frameHeader, segments [][]byte) (outgoingFrame, error) {
	payloadBytes, err := validateFrame(header, segments)
	frame := outgoingFrame{header: header, segments: segments}
	frame.sizeBytes = frameHeaderBytes + len(header.method) + payloadBytes
	if err == nil && payloadBytes >= largePayloadBytes {
		frame.encoding = &chunk{buffer: bufferPool.Get().(*[]byte)}
		*frame.encoding.buffer = appendFrame(slices.Grow(*frame.encoding.buffer, frame.sizeBytes), header, segments...)
	}
	return frame, err
}

// queueFrame adds a frame to the queue. If the queue is full, it returns a channel that closes when it drains.
func (c *connection) queueFrame(frame outgoingFrame) (<-chan struct{}, error) {
	if c.ctx.Err() != nil {
		return nil, context.Cause(c.ctx)
	}
	c.queueMutex.Lock()
	defer c.queueMutex.Unlock()
	if c.queuedBytes >= maxQueuedBytes {
		if c.queueDrained == nil {
			c.queueDrained = make(chan struct{})
		}
		return c.queueDrained, nil
	}
	c.queuedBytes += frame.sizeBytes
	c.totalQueuedBytes.Add(int64(frame.sizeBytes))
	if frame.encoding != nil {
		c.sealQueueLocked()
		c.chunks = append(c.chunks, *frame.encoding)
	} else {
		if c.queue == nil {
			c.queue = bufferPool.Get().(*[]byte)
		}
		*c.queue = appendFrame(slices.Grow(*c.queue, frame.sizeBytes), frame.header, frame.segments...)
	}
	if !c.isWriting {
		c.isWriting = true
		if c.socket != nil && c.queuedBytes <= maxDirectWriteBytes {
			c.writeDirectlyLocked()
		}
		c.isWriting = c.queuedBytes > 0
		if c.isWriting {
			c.framesQueued <- struct{}{}
		}
	}
	return nil, nil
}

func (c *connection) sealQueueLocked() {
	if c.queue != nil {
		c.chunks, c.queue = append(c.chunks, chunk{buffer: c.queue}), nil
	}
}

// writeDirectlyLocked removes from the queue the bytes that the socket accepts at once. After an error it removes none,
// so that flushQueue reports it.
func (c *connection) writeDirectlyLocked() {
	buffer, socket, writtenBytes := c.queue, c.socket, 0
	c.queue, c.queuedBytes = nil, 0
	c.queueMutex.Unlock()
	_ = socket.Write(func(descriptor uintptr) bool {
		writtenBytes, _ = syscall.Write(int(descriptor), *buffer)
		return true
	})
	c.totalWrittenBytes.Add(int64(max(writtenBytes, 0)))
	c.queueMutex.Lock()
	if writtenBytes == len(*buffer) {
		releaseBuffer(buffer)
		return
	}
	*buffer = slices.Delete(*buffer, 0, max(writtenBytes, 0))
	c.chunks, c.queuedBytes = slices.Insert(c.chunks, 0, chunk{buffer: buffer}), c.queuedBytes+len(*buffer)
}

// tryWriteFrame queues a frame, or fails if the queue is full.
func (c *connection) tryWriteFrame(header frameHeader, segments ...[]byte) error {
	frame, err := newOutgoingFrame(header, segments)
	if err != nil {
		return err
	}
	drainSignal, err := c.queueFrame(frame)
	if drainSignal != nil {
		return model.Errorf(model.CodeUnavailable, "send queue exceeds max_queued_bytes=%d", maxQueuedBytes)
	}
	return err
}

// writeFrame queues a frame, waiting while the queue is full.
func (c *connection) writeFrame(ctx context.Context, header frameHeader, segments ...[]byte) error {
	frame, err := newOutgoingFrame(header, segments)
	if err != nil {
		return err
	}
	return c.waitAndQueueFrame(ctx, frame)
}

// writeWithoutCopy returns once a frame has been written or the connection has failed. payload must never change.
func (c *connection) writeWithoutCopy(header frameHeader, payload []byte) error {
	segments := [][]byte{payload}
	if _, err := validateFrame(header, segments); err != nil {
		return err
	}
	encoding := chunk{buffer: bufferPool.Get().(*[]byte), payload: payload, written: make(chan struct{})}
	*encoding.buffer = appendFramePrefix(*encoding.buffer, header, segments)
	frame := outgoingFrame{sizeBytes: len(*encoding.buffer) + len(payload), encoding: &encoding}
	if err := c.waitAndQueueFrame(c.ctx, frame); err != nil {
		return err
	}
	select {
	case <-encoding.written:
		return nil
	case <-c.ctx.Done():
		return context.Cause(c.ctx)
	}
}

func (c *connection) waitAndQueueFrame(ctx context.Context, frame outgoingFrame) error {
	for {
		drainSignal, err := c.queueFrame(frame)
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

// flushQueue writes the queued frames, all consecutive small ones with one system call, until the connection fails.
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
		for chunks := c.takeQueueOrEndWriting(); chunks != nil; chunks = c.takeQueueOrEndWriting() {
			for index := range chunks {
				if err := chunks[index].writeAndRelease(stream, &c.totalWrittenBytes); err != nil {
					return err
				}
			}
		}
	}
}

func writeCounted(stream net.Conn, data []byte, writtenBytes *atomic.Int64) error {
	for piece := range slices.Chunk(data, maxWriteBytes) {
		if _, err := stream.Write(piece); err != nil {
			return err
		}
		writtenBytes.Add(int64(len(piece)))
	}
	return nil
}

func (c *chunk) writeAndRelease(stream net.Conn, writtenBytes *atomic.Int64) error {
	err := writeCounted(stream, *c.buffer, writtenBytes)
	if err == nil {
		err = writeCounted(stream, c.payload, writtenBytes)
	}
	if c.written != nil {
		close(c.written)
	}
	releaseBuffer(c.buffer)
	*c = chunk{}
	return err
}

func (c *connection) takeQueueOrEndWriting() []chunk {
	c.queueMutex.Lock()
	defer c.queueMutex.Unlock()
	c.sealQueueLocked()
	if c.queueDrained != nil {
		close(c.queueDrained)
	}
	chunks := c.chunks
	c.chunks, c.queuedBytes, c.queueDrained, c.isWriting = nil, 0, nil, chunks != nil
	return chunks
}

// activityReader records every read, so that a large frame on a slow link does not look like silence.
type activityReader struct {
	reader     io.Reader
	connection *connection
}

func (r activityReader) Read(buffer []byte) (int, error) {
	r.connection.isReaderBusy.Store(false)
	byteCount, err := r.reader.Read(buffer)
	r.connection.isReaderBusy.Store(true)
	r.connection.hasReceivedBytes.Store(true)
	return byteCount, err
}
