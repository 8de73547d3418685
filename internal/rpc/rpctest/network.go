package rpctest

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/memnet"
	"github.com/epochstore/epochstore/internal/porttest"
	"github.com/epochstore/epochstore/internal/rpc"
)

type link struct{ from, to string }

// Network is a set of loopback proxies that can cut the links between nodes. Each node advertises the address of its
// proxy, which identifies the caller by the advertised address in its handshake.
type Network struct {
	// Listen and Dial open the sockets of the proxies. The nodes must use them too.
	Listen func(testing.TB) net.Listener
	Dial   func(ctx context.Context, network, address string) (net.Conn, error)

	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	mutex    sync.Mutex
	cutLinks map[link]chan struct{} // Each channel closes when its link heals.
}

// NewNetwork returns a Network without nodes.
func NewNetwork() *Network {
	n := &Network{Listen: porttest.Listen, Dial: new(net.Dialer).DialContext, cutLinks: map[link]chan struct{}{}}
	n.ctx, n.cancel = context.WithCancel(context.Background())
	return n
}

// NewMemoryNetwork is NewNetwork without sockets, for a testing/synctest bubble.
func NewMemoryNetwork() *Network {
	const latency = 100 * time.Microsecond
	n, host := NewNetwork(), memnet.New(latency).StartHost(netip.MustParseAddr("127.0.0.1"))
	n.Dial = host.Dial
	n.Listen = func(t testing.TB) net.Listener {
		listener, err := host.Listen("127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = listener.Close() })
		return listener
	}
	return n
}

// AddProxy returns the address of a new proxy. It calls getTarget for the node's listening address on each connection.
func (n *Network) AddProxy(t testing.TB, getTarget func() string) string {
	listener := n.Listen(t)
	context.AfterFunc(n.ctx, func() { _ = listener.Close() })
	n.goroutines.Go(func() {
		for {
			caller, err := listener.Accept()
			if err != nil {
				return
			}
			n.goroutines.Go(func() { n.forwardConnection(caller, listener.Addr().String(), getTarget()) })
		}
	})
	return listener.Addr().String()
}

// Cut stalls the connections that one proxy address dials to another, without closing them, as a firewall that drops
// packets does. The connections in the opposite direction keep working. Stalled bytes arrive after Heal.
func (n *Network) Cut(from, to string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.cutLinks[link{from, to}] == nil {
		n.cutLinks[link{from, to}] = make(chan struct{})
	}
}

// Heal restores every link.
func (n *Network) Heal() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, healSignal := range n.cutLinks {
		close(healSignal)
	}
	clear(n.cutLinks)
}

// Close closes every proxy and connection.
func (n *Network) Close() {
	n.cancel()
	n.goroutines.Wait()
}

func (n *Network) waitForLink(ctx context.Context, path link) {
	n.mutex.Lock()
	healSignal := n.cutLinks[path]
	n.mutex.Unlock()
	if healSignal != nil {
		select {
		case <-healSignal:
		case <-ctx.Done():
		}
	}
}

func (n *Network) forwardConnection(caller net.Conn, proxyAddress, target string) {
	ctx, cancel := context.WithCancel(n.ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = caller.Close() })
	var handshake bytes.Buffer
	hello, err := rpc.ReadHello(io.TeeReader(caller, &handshake))
	if err != nil {
		return
	}
	path := link{from: hello.From.Address, to: proxyAddress}
	n.waitForLink(ctx, path)
	callee, err := n.Dial(ctx, "tcp", target)
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { _ = callee.Close() })
	copyBytes := func(destination io.Writer, source io.Reader) {
		defer cancel()
		buffer := make([]byte, 32<<10)
		for {
			byteCount, readErr := source.Read(buffer)
			n.waitForLink(ctx, path)
			if _, err := destination.Write(buffer[:byteCount]); err != nil || readErr != nil {
				return
			}
		}
	}
	n.goroutines.Go(func() { copyBytes(caller, callee) })
	copyBytes(callee, io.MultiReader(&handshake, caller))
}
