package otlpapi

import (
	"net"
	"sync"
	"time"
)

const (
	coalescingDelay   = 200 * time.Microsecond
	maxCoalescedBytes = 2 << 10
	// coalescedWriteTimeout closes a connection whose peer does not read.
	coalescedWriteTimeout = 30 * time.Second
)

// CoalesceWrites returns a listener for NewGRPCServer whose connections send small writes together. net/http writes the
// window update, the headers, the message and the trailers of a call separately, each as a packet.
func CoalesceWrites(listener net.Listener) net.Listener { return coalescingListener{listener} }

type coalescingListener struct{ net.Listener }

func (l coalescingListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &coalescingConnection{Conn: socket}, nil
}

type coalescingConnection struct {
	net.Conn

	mutex   sync.Mutex // Held during writes to Conn.
	pending []byte
	timer   *time.Timer // Flushes pending.
}

func (c *coalescingConnection) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.pending) == 0 {
		c.timer = time.AfterFunc(coalescingDelay, func() {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			_ = c.flushLocked() // The next read fails.
		})
	}
	c.pending = append(c.pending, data...)
	if len(c.pending) > maxCoalescedBytes {
		if err := c.flushLocked(); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

func (c *coalescingConnection) flushLocked() error {
	if len(c.pending) == 0 {
		return nil
	}
	c.timer.Stop()
	_ = c.Conn.SetWriteDeadline(time.Now().Add(coalescedWriteTimeout)) // Write reports a closed connection.
	_, err := c.Conn.Write(c.pending)
	c.pending = c.pending[:0]
	if err != nil {
		_ = c.Conn.Close()
	}
	return err
}

// SetWriteDeadline has no effect, because it would clear the deadline of a later flush.
func (c *coalescingConnection) SetWriteDeadline(time.Time) error { return nil }

// Close first sends the pending bytes, for at most a second.
func (c *coalescingConnection) Close() error {
	defer time.AfterFunc(time.Second, func() { _ = c.Conn.Close() }).Stop()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_ = c.flushLocked()
	return c.Conn.Close()
}
