// Package rpc is the transport between nodes: framed, multiplexed TCP with one connection per peer and Lane.
//
// Invariants:
//   - A request reaches only a node with the expected NodeID and cluster ID.
//   - The requests and messages of one connection arrive in order and at most once.
//   - The calls of one lane neither delay nor exclude those of another.
//   - A call to a dead, paused or partitioned peer fails after Options.PeerTimeout, and later calls fail sooner.
//
// docs/formats/rpc.md describes the wire format.
package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"maps"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/avoidance"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/workers"
)

// Lane selects a connection to a peer, so that large transfers do not delay small ones.
type Lane uint8

// The lanes.
const (
	Control Lane = iota // Heartbeats, votes and catalog commands.
	Log                 // Log replication and forwarded batches.
	Bulk                // Files, snapshots and other calls of any size.
	// bulkQuery replaces Bulk in the calls of queries and investigations, so that they do not wait behind copies of files.
	bulkQuery
	laneCount
)

const (
	defaultPeerTimeout      = 1500 * time.Millisecond
	defaultMaxInFlightBytes = 1 << 30
	// keepaliveTicksPerTimeout divides PeerTimeout. Timeouts count ticks, not elapsed time, so that a pause of
	// the local process does not close healthy connections.
	keepaliveTicksPerTimeout = 6
	// redialInterval is the time after a connection failure during which Send fails without dialing.
	redialInterval = 100 * time.Millisecond
)

// ErrNodeReplaced accompanies CodeUnavailable when a node with another ID answers at the address of a peer.
var ErrNodeReplaced = errors.New("another node has the address")

// Handler answers one call. It owns request, and must not modify the response after returning it.
// ctx ends when the caller cancels, times out or disconnects.
type Handler func(ctx context.Context, from model.Peer, request []byte) ([]byte, error)

// MessageHandler receives one-way messages in order. It owns message. The connection is not read while it runs.
type MessageHandler func(from model.Peer, message []byte)

// Options configures a Transport.
type Options struct {
	Self             model.Peer            // An empty Address selects the address of Listener.
	Listener         net.Listener          // The Transport closes it.
	ClusterID        uint64                // Zero, until SetClusterID, matches every cluster.
	NewTLSConfig     func() *tls.Config    // Called for each connection in either direction. Nil disables TLS.
	PeerTimeout      time.Duration         // Default 1.5 s.
	MaxInFlightBytes int64                 // Limit on the requests of each lane's running handlers. Default 1 GiB.
	Admission        *admission.Controller // Optional. Handlers run with the class and tenant of their caller.
	Logger           *slog.Logger
	Registerer       prometheus.Registerer // Optional.
	// Dial connects to a peer. Default: TCP.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
}

type connectionKey struct {
	peer model.Peer
	lane Lane
}

// Transport makes and serves calls. Its methods are safe for concurrent use.
type Transport struct {
	options        Options
	clusterID      atomic.Uint64
	inFlightBytes  [laneCount]atomic.Int64
	ctx            context.Context
	cancel         context.CancelFunc
	goroutines     sync.WaitGroup
	handlerWorkers *workers.Pool
	payloadBytes   *prometheus.CounterVec
	avoidanceList  avoidance.List

	handshakeFailure atomic.Pointer[handshakeFailure]

	borrowingMethods sync.Map // The set of the methods of HandleBorrowed.
	poolingMethods   sync.Map // The names given to HandlePooled.

	mutex           sync.RWMutex
	handlers        map[string]Handler
	messageHandlers map[string]MessageHandler
	clients         map[connectionKey]*clientConnection
	servers         map[*serverConnection]struct{}
}

// NewTransport starts serving on options.Listener. A call to a method without a handler fails with
// CodeUnavailable, so handlers can be registered later.
func NewTransport(options Options) *Transport {
	if options.Self.Address == "" {
		options.Self.Address = options.Listener.Addr().String()
	}
	if options.PeerTimeout == 0 {
		options.PeerTimeout = defaultPeerTimeout
	}
	if options.MaxInFlightBytes == 0 {
		options.MaxInFlightBytes = defaultMaxInFlightBytes
	}
	if options.Dial == nil {
		options.Dial = new(net.Dialer).DialContext
	}
	if options.Logger == nil {
		options.Logger = slog.Default()
	}
	t := &Transport{
		options:         options,
		handlers:        map[string]Handler{},
		messageHandlers: map[string]MessageHandler{},
		clients:         map[connectionKey]*clientConnection{},
		servers:         map[*serverConnection]struct{}{},
		payloadBytes: promauto.With(options.Registerer).NewCounterVec(prometheus.CounterOpts{
			Name: "epochstore_rpc_payload_bytes_total",
			Help: "Bytes of the messages and requests to other nodes, and of their responses.",
		}, []string{"method"}),
	}
	t.ctx, t.cancel = context.WithCancel(context.Background())
	t.handlerWorkers = workers.NewPool(t.ctx)
	t.clusterID.Store(options.ClusterID)
	t.goroutines.Go(t.acceptConnections)
	t.goroutines.Go(func() { t.runEachInterval(t.sendKeepalives) })
	t.goroutines.Go(func() { t.runEachInterval(t.checkTimeouts) })
	return t
}

// Self returns the identity and advertised address of this node.
func (t *Transport) Self() model.Peer { return t.options.Self }

// GetAvoidanceList returns the list that all callers on this node share. It receives the latencies of their reads.
func (t *Transport) GetAvoidanceList() *avoidance.List { return &t.avoidanceList }

// SetClusterID makes new connections fail unless the peer has the same cluster ID, or none yet.
func (t *Transport) SetClusterID(clusterID uint64) { t.clusterID.Store(clusterID) }

// Handle registers the handler of calls to method.
func (t *Transport) Handle(method string, handler Handler) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.handlers[method] = handler
}

// HandleBorrowed is Handle for a handler that does not retain its request, whose memory is therefore reused.
func (t *Transport) HandleBorrowed(method string, handler Handler) {
	t.borrowingMethods.Store(method, struct{}{})
	t.Handle(method, handler)
}

// HandlePooled is Handle for a handler whose response is nil or a result of AllocateResponse, which it does not retain.
func (t *Transport) HandlePooled(method string, handler Handler) {
	t.poolingMethods.Store(method, struct{}{})
	t.Handle(method, handler)
}

// AllocateResponse returns a buffer with unspecified contents, for a handler of HandlePooled.
func AllocateResponse(sizeBytes int) []byte { return getPayloadBuffer(sizeBytes) }

// HandleMessage registers the receiver of Send for method.
func (t *Transport) HandleMessage(method string, handler MessageHandler) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.messageHandlers[method] = handler
}

// Call runs method on a peer and returns its response. A zero to.ID accepts any node at to.Address.
// A handler's error arrives as a *model.Error; a transport failure is CodeUnavailable, and the handler may have run.
// That error also wraps ErrNodeReplaced or syscall.ECONNREFUSED if it applies.
// A remote call does not retain request. A call to Self passes request to the handler without copying it.
func (t *Transport) Call(ctx context.Context, to model.Peer, lane Lane, method string, request []byte) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	if t.isSelf(to) {
		return t.dispatchCall(ctx, t.Self(), method, request)
	}
	if lane == Bulk && admission.IsQuery(ctx) {
		lane = bulkQuery
	}
	client, err := t.getClient(connectionKey{to, lane}, 0)
	if err != nil {
		return nil, err
	}
	defer admission.Suspend(ctx).Resume()
	startTime := time.Now()
	response, err := client.call(ctx, lane, method, request)
	if lane == bulkQuery {
		t.avoidanceList.RecordRead(to.ID, method, time.Since(startTime))
	}
	t.payloadBytes.WithLabelValues(method).Add(float64(len(request) + len(response)))
	return response, err
}

// Send queues the concatenation of segments for the MessageHandler of method. It neither blocks nor retains
// segments. The message is lost if the connection fails.
func (t *Transport) Send(to model.Peer, lane Lane, method string, segments ...[]byte) error {
	if t.isSelf(to) {
		t.dispatchMessage(t.Self(), method, slices.Concat(segments...))
		return nil
	}
	client, err := t.getClient(connectionKey{to, lane}, redialInterval)
	if err != nil {
		return err
	}
	client.isAwaitingBytes.Store(true)
	t.payloadBytes.WithLabelValues(method).Add(float64(sumLengths(segments)))
	return client.tryWriteFrame(frameHeader{kind: frameMessage, method: method}, segments...)
}

// AbortCalls fails the running calls of one lane to a peer with CodeUnavailable and cause. Later calls connect again.
func (t *Transport) AbortCalls(to model.Peer, lane Lane, cause error) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for key, client := range t.clients {
		if key.peer == to && (key.lane == lane || lane == Bulk && key.lane == bulkQuery) {
			client.close(cause)
		}
	}
}

// Close closes every connection, cancels the running handlers and waits for them.
func (t *Transport) Close() error {
	t.mutex.Lock()
	t.cancel()
	t.mutex.Unlock()
	err := t.options.Listener.Close()
	t.goroutines.Wait()
	t.handlerWorkers.Wait()
	if errors.Is(err, net.ErrClosed) {
		return nil
	}
	return err
}

func (t *Transport) isSelf(peer model.Peer) bool {
	return peer.ID == t.Self().ID || (peer.ID == 0 && peer.Address == t.Self().Address)
}

func (t *Transport) dispatchCall(
	ctx context.Context, from model.Peer, method string, request []byte,
) (_ []byte, err error) {
	defer admission.RecoverPanic(&err)
	t.mutex.RLock()
	handler := t.handlers[method]
	t.mutex.RUnlock()
	if handler == nil {
		return nil, model.Errorf(model.CodeUnavailable, "node=%s has no handler for method=%q", t.Self().ID, method)
	}
	return handler(ctx, from, request)
}

func (t *Transport) dispatchMessage(from model.Peer, method string, message []byte) {
	t.mutex.RLock()
	handler := t.messageHandlers[method]
	t.mutex.RUnlock()
	if handler != nil {
		handler(from, message)
	}
}

// getClient returns the connection for key. It replaces a connection that failed at least minFailureAge ago.
func (t *Transport) getClient(key connectionKey, minFailureAge time.Duration) (*clientConnection, error) {
	t.mutex.RLock()
	client := t.clients[key]
	t.mutex.RUnlock()
	if client != nil && !client.hasFailedFor(minFailureAge) {
		return client, nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.ctx.Err() != nil {
		return nil, model.Errorf(model.CodeUnavailable, "transport of node=%s is closed", t.Self().ID)
	}
	client = t.clients[key]
	if client == nil || client.hasFailedFor(minFailureAge) {
		isPeerSilent := slices.ContainsFunc([]Lane{Control, Log, Bulk, bulkQuery}, func(lane Lane) bool {
			other := t.clients[connectionKey{key.peer, lane}]
			return other != nil && other.hasTimedOut.Load()
		})
		client = newClientConnection(t, key.peer, isPeerSilent)
		t.clients[key] = client
		t.goroutines.Go(client.run)
	}
	return client, nil
}

func (t *Transport) acceptConnections() {
	for {
		socket, err := t.options.Listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			t.options.Logger.Warn("accept RPC connection", "error", err)
			time.Sleep(redialInterval)
			continue
		}
		t.goroutines.Go(func() { t.serveConnection(socket) })
	}
}

func (t *Transport) getKeepaliveInterval() time.Duration {
	return t.options.PeerTimeout / keepaliveTicksPerTimeout
}

func (t *Transport) runEachInterval(task func()) {
	ticker := time.NewTicker(t.getKeepaliveInterval())
	defer ticker.Stop()
	for {
		select {
		case <-t.ctx.Done():
			return
		case <-ticker.C:
			task()
		}
	}
}

func (t *Transport) sendKeepalives() {
	t.mutex.RLock()
	servers := slices.Collect(maps.Keys(t.servers))
	t.mutex.RUnlock()
	for _, server := range servers {
		server.sendKeepalive()
	}
}

func (t *Transport) checkTimeouts() {
	// A timer wakes this goroutine ahead of the run queue. Under overload, the readers in that queue must go first.
	runtime.Gosched()
	t.mutex.Lock()
	maps.DeleteFunc(t.clients, func(_ connectionKey, client *clientConnection) bool {
		return client.hasFailedFor(t.options.PeerTimeout)
	})
	clients := slices.Collect(maps.Values(t.clients))
	t.mutex.Unlock()
	clients = slices.DeleteFunc(clients, func(client *clientConnection) bool { return client.ctx.Err() != nil })
	isSilent := map[model.Peer]bool{}
	for _, client := range clients {
		if client.countSilentTick(); client.silentTickCount >= keepaliveTicksPerTimeout {
			isSilent[client.peer] = true
		}
	}
	// A timeout also ends the calls that have only begun to wait on another lane of the same peer.
	for _, client := range clients {
		if isSilent[client.peer] && client.silentTickCount > 0 {
			client.closeAfterTimeout()
		}
	}
}
