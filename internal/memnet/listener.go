package memnet

import (
	"net"
	"net/netip"
	"time"
)

type listener struct {
	host     *Host
	address  netip.AddrPort
	backlog  []*connection
	isClosed bool
	changes  condition
}

// connectLocked queues a new connection for Accept, and returns the end of caller.
func (l *listener) connectLocked(caller *Host) *connection {
	callerAddress := netip.AddrPortFrom(caller.ip, caller.allocatePortLocked())
	requests, responses := newPipeLocked(caller, l.host), newPipeLocked(l.host, caller)
	l.backlog = append(l.backlog, &connection{
		network: caller.network, input: requests, output: responses, local: l.address, remote: callerAddress,
	})
	l.changes.notify()
	return &connection{
		network: caller.network, input: responses, output: requests, local: callerAddress, remote: l.address,
	}
}

func (l *listener) Accept() (net.Conn, error) {
	mutex := &l.host.network.mutex
	mutex.Lock()
	defer mutex.Unlock()
	for !l.isClosed {
		if len(l.backlog) > 0 {
			accepted := l.backlog[0]
			l.backlog = l.backlog[1:]
			return accepted, nil
		}
		l.changes.wait(mutex, time.Time{}, nil)
	}
	return nil, newError("accept", net.ErrClosed)
}

func (l *listener) Addr() net.Addr { return net.TCPAddrFromAddrPort(l.address) }

func (l *listener) Close() error {
	l.host.network.mutex.Lock()
	defer l.host.network.mutex.Unlock()
	l.closeLocked()
	return nil
}

func (l *listener) closeLocked() {
	if l.isClosed {
		return
	}
	l.isClosed = true
	delete(l.host.listeners, l.address.Port())
	for _, waiting := range l.backlog {
		waiting.closeLocked()
	}
	l.changes.notify()
}
