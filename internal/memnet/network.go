// Package memnet is a TCP network in memory, with partitions and delays. It opens no socket and blocks only on channels
// and timers, so it works in a testing/synctest bubble.
//
// As in TCP, the bytes of a connection arrive in order and at most once. A partition holds them until it heals.
package memnet

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"
)

// Link is one direction between two hosts.
type Link struct{ From, To netip.Addr }

// Network connects hosts. It is safe for concurrent use.
type Network struct {
	latency time.Duration

	mutex      sync.Mutex // Guards all hosts, listeners and connections too.
	hosts      map[netip.Addr]*Host
	pipes      map[*pipe]struct{} // Those whose reader is open.
	cutLinks   map[Link]bool
	linkDelays map[Link]time.Duration
	routes     condition // Changes with hosts and cutLinks.
}

// New returns a Network in which each byte takes latency to arrive.
func New(latency time.Duration) *Network {
	return &Network{
		latency: latency, hosts: map[netip.Addr]*Host{}, pipes: map[*pipe]struct{}{},
		cutLinks: map[Link]bool{}, linkDelays: map[Link]time.Duration{},
	}
}

// Cut stops the delivery on link until Heal. Open connections still deliver in the opposite direction, but no new
// connection is established in either, because its handshake needs both.
func (n *Network) Cut(link Link) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.cutLinks[link] = true
}

// Heal restores all links. Their delays stay.
func (n *Network) Heal() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	clear(n.cutLinks)
	n.notifyAllLocked()
}

// SetDelay adds delay to the latency of the bytes that are written to link from now on. Zero removes it.
func (n *Network) SetDelay(link Link, delay time.Duration) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.linkDelays[link] = delay
}

func (n *Network) getLatencyLocked(link Link) time.Duration { return n.latency + n.linkDelays[link] }

func (n *Network) notifyAllLocked() {
	n.routes.notify()
	for pipe := range n.pipes {
		pipe.changes.notify()
	}
}

// StartHost returns the sockets of a new process at ip, and kills the previous Host at ip.
func (n *Network) StartHost(ip netip.Addr) *Host {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if previous := n.hosts[ip]; previous != nil {
		previous.endLocked(hostKilled)
	}
	host := &Host{network: n, ip: ip, listeners: map[uint16]*listener{}}
	n.hosts[ip] = host
	n.routes.notify()
	return host
}

type hostState int

const (
	hostRunning hostState = iota
	hostKilled
	hostPoweredOff
)

const firstEphemeralPort = 32768

// Host is the sockets of one process on one machine.
type Host struct {
	network   *Network
	ip        netip.Addr
	state     hostState
	listeners map[uint16]*listener
	lastPort  uint16
}

// Kill ends the Host as SIGKILL does. Its peers receive what it has written and then a reset, and their new connections
// are refused. All later operations of the Host fail.
func (h *Host) Kill() { h.end(hostKilled) }

// PowerOff ends the Host silently. Its peers get no answer and no reset until the next StartHost at its address.
func (h *Host) PowerOff() { h.end(hostPoweredOff) }

func (h *Host) end(state hostState) {
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	if h.state == hostRunning {
		h.endLocked(state)
	}
}

func (h *Host) endLocked(state hostState) {
	h.state = state
	for _, listener := range h.listeners {
		listener.closeLocked()
	}
	h.network.notifyAllLocked()
}

func (h *Host) allocatePortLocked() uint16 {
	h.lastPort = max(h.lastPort+1, firstEphemeralPort)
	return h.lastPort
}

// Listen listens on the port of address, or on a new port if that is zero. It ignores the IP of address.
func (h *Host) Listen(address string) (net.Listener, error) {
	parsedAddress, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, err
	}
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	port := parsedAddress.Port()
	if port == 0 {
		port = h.allocatePortLocked()
	}
	switch {
	case h.state != hostRunning:
		return nil, newError("listen", syscall.ENETDOWN)
	case h.listeners[port] != nil:
		return nil, newError("listen", syscall.EADDRINUSE)
	}
	h.listeners[port] = &listener{host: h, address: netip.AddrPortFrom(h.ip, port)}
	return h.listeners[port], nil
}

// Dial has the signature of net.Dialer.DialContext. address must have an IP. The handshake takes one round trip.
func (h *Host) Dial(ctx context.Context, _, address string) (net.Conn, error) {
	target, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, newError("dial", err)
	}
	n, forward, backward := h.network, Link{h.ip, target.Addr()}, Link{target.Addr(), h.ip}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	handshakeEnd := time.Now().Add(n.getLatencyLocked(forward) + n.getLatencyLocked(backward))
	for {
		peer := n.hosts[target.Addr()]
		switch {
		case ctx.Err() != nil:
			return nil, newError("dial", ctx.Err())
		case h.state != hostRunning:
			return nil, newError("dial", syscall.ENETDOWN)
		case time.Now().Before(handshakeEnd):
			n.routes.wait(&n.mutex, handshakeEnd, ctx.Done())
		case n.cutLinks[forward] || n.cutLinks[backward] || peer != nil && peer.state == hostPoweredOff:
			n.routes.wait(&n.mutex, time.Time{}, ctx.Done())
		case peer == nil || peer.listeners[target.Port()] == nil:
			return nil, newError("dial", syscall.ECONNREFUSED)
		default:
			return peer.listeners[target.Port()].connectLocked(h), nil
		}
	}
}

func newError(operation string, cause error) error {
	return &net.OpError{Op: operation, Net: "tcp", Err: cause}
}

// condition is a sync.Cond whose wait can time out.
type condition struct{ changed chan struct{} }

func (c *condition) notify() {
	if c.changed != nil {
		close(c.changed)
		c.changed = nil
	}
}

// wait releases mutex until the next notify, until wakeTime unless that is zero, or until canceled closes.
func (c *condition) wait(mutex *sync.Mutex, wakeTime time.Time, canceled <-chan struct{}) {
	if c.changed == nil {
		c.changed = make(chan struct{})
	}
	changed := c.changed
	mutex.Unlock()
	defer mutex.Lock()
	var expired <-chan time.Time
	if !wakeTime.IsZero() {
		timer := time.NewTimer(time.Until(wakeTime))
		defer timer.Stop()
		expired = timer.C
	}
	select {
	case <-changed:
	case <-expired:
	case <-canceled:
	}
}
