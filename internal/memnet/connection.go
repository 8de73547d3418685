package memnet

import (
	"bytes"
	"io"
	"net"
	"net/netip"
	"os"
	"syscall"
	"time"
)

// windowBytes is what one direction of a connection holds before Write blocks, like the socket buffers of Linux.
const windowBytes = 4 << 20

type packet struct {
	data        []byte // Empty for the end of the stream.
	arrivalTime time.Time
}

// pipe is one direction of a connection.
type pipe struct {
	writer, reader                 *Host
	packets                        []packet
	queuedBytes                    int
	readDeadline, writeDeadline    time.Time
	isReaderClosed, isWriterClosed bool
	changes                        condition
}

func newPipeLocked(writer, reader *Host) *pipe {
	p := &pipe{writer: writer, reader: reader}
	writer.network.pipes[p] = struct{}{}
	return p
}

func (p *pipe) getLink() Link { return Link{p.writer.ip, p.reader.ip} }

// isDelivering reports whether the reader can receive anything, a reset included.
func (p *pipe) isDelivering() bool {
	return !p.writer.network.cutLinks[p.getLink()] && p.writer.state != hostPoweredOff
}

func (p *pipe) appendPacket(data []byte) {
	arrivalTime := time.Now().Add(p.writer.network.getLatencyLocked(p.getLink()))
	p.packets, p.queuedBytes = append(p.packets, packet{bytes.Clone(data), arrivalTime}), p.queuedBytes+len(data)
	if len(p.packets) == 1 { // Otherwise the reader already waits for an earlier packet.
		p.changes.notify()
	}
}

// takeArrivedBytes moves bytes into buffer. It stops before the end of the stream.
func (p *pipe) takeArrivedBytes(buffer []byte) (byteCount int) {
	for byteCount < len(buffer) && len(p.packets) > 0 {
		first := &p.packets[0]
		if len(first.data) == 0 || !hasPassed(first.arrivalTime) {
			break
		}
		copiedBytes := copy(buffer[byteCount:], first.data)
		if first.data, byteCount = first.data[copiedBytes:], byteCount+copiedBytes; len(first.data) == 0 {
			*first, p.packets = packet{}, p.packets[1:]
		}
	}
	p.queuedBytes -= byteCount
	p.changes.notify()
	return byteCount
}

func hasPassed(deadline time.Time) bool { return !deadline.IsZero() && !time.Now().Before(deadline) }

type connection struct {
	network       *Network
	input, output *pipe
	local, remote netip.AddrPort
}

func (c *connection) Read(buffer []byte) (int, error) {
	c.network.mutex.Lock()
	defer c.network.mutex.Unlock()
	for p := c.input; ; {
		wakeTime := p.readDeadline
		switch {
		case p.isReaderClosed || p.reader.state != hostRunning:
			return 0, newError("read", net.ErrClosed)
		case hasPassed(p.readDeadline):
			return 0, newError("read", os.ErrDeadlineExceeded)
		case !p.isDelivering():
		case len(p.packets) == 0:
			if p.writer.state == hostKilled {
				return 0, newError("read", syscall.ECONNRESET)
			}
		case !hasPassed(p.packets[0].arrivalTime):
			if wakeTime.IsZero() || p.packets[0].arrivalTime.Before(wakeTime) {
				wakeTime = p.packets[0].arrivalTime
			}
		case len(p.packets[0].data) == 0:
			return 0, io.EOF
		default:
			return p.takeArrivedBytes(buffer), nil
		}
		p.changes.wait(&c.network.mutex, wakeTime, nil)
	}
}

func (c *connection) Write(data []byte) (writtenBytes int, _ error) {
	c.network.mutex.Lock()
	defer c.network.mutex.Unlock()
	for p := c.output; ; {
		switch {
		case p.isWriterClosed || p.writer.state != hostRunning:
			return writtenBytes, newError("write", net.ErrClosed)
		case hasPassed(p.writeDeadline):
			return writtenBytes, newError("write", os.ErrDeadlineExceeded)
		case (p.isReaderClosed || p.reader.state == hostKilled) && c.input.isDelivering():
			return writtenBytes, newError("write", syscall.EPIPE)
		case writtenBytes == len(data):
			return writtenBytes, nil
		case p.queuedBytes < windowBytes:
			byteCount := min(len(data)-writtenBytes, windowBytes-p.queuedBytes)
			p.appendPacket(data[writtenBytes : writtenBytes+byteCount])
			writtenBytes += byteCount
		default:
			p.changes.wait(&c.network.mutex, p.writeDeadline, nil)
		}
	}
}

func (c *connection) Close() error {
	c.network.mutex.Lock()
	defer c.network.mutex.Unlock()
	c.closeLocked()
	return nil
}

func (c *connection) closeLocked() {
	if !c.output.isWriterClosed && c.output.writer.state == hostRunning {
		c.output.appendPacket(nil)
	}
	c.input.isReaderClosed, c.output.isWriterClosed = true, true
	delete(c.network.pipes, c.input)
	c.input.changes.notify()
	c.output.changes.notify()
}

func (c *connection) LocalAddr() net.Addr  { return net.TCPAddrFromAddrPort(c.local) }
func (c *connection) RemoteAddr() net.Addr { return net.TCPAddrFromAddrPort(c.remote) }

func (c *connection) SetDeadline(deadline time.Time) error {
	_ = c.SetReadDeadline(deadline) // It returns nil.
	return c.SetWriteDeadline(deadline)
}

func (c *connection) SetReadDeadline(deadline time.Time) error {
	c.network.mutex.Lock()
	defer c.network.mutex.Unlock()
	c.input.readDeadline = deadline
	c.input.changes.notify()
	return nil
}

func (c *connection) SetWriteDeadline(deadline time.Time) error {
	c.network.mutex.Lock()
	defer c.network.mutex.Unlock()
	c.output.writeDeadline = deadline
	c.output.changes.notify()
	return nil
}
