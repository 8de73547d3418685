// Package rpctest creates transports for tests.
package rpctest

import (
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/porttest"
	"github.com/epochstore/epochstore/internal/rpc"
)

// NewTransport returns a Transport on a free loopback port. It closes when the test ends.
func NewTransport(t testing.TB, id model.NodeID) *rpc.Transport {
	t.Helper()
	return NewTransportWithTimeout(t, id, 0)
}

// NewTransportWithTimeout is NewTransport with an rpc.Options.PeerTimeout.
func NewTransportWithTimeout(t testing.TB, id model.NodeID, peerTimeout time.Duration) *rpc.Transport {
	t.Helper()
	listener := porttest.Listen(t)
	transport := rpc.NewTransport(rpc.Options{
		Self: model.Peer{ID: id}, Listener: listener, PeerTimeout: peerTimeout,
		// A single slot exposes work that blocks while it holds one.
		Admission: admission.NewController(admission.Options{ProcessorCount: 1}),
	})
	t.Cleanup(func() { _ = transport.Close() })
	return transport
}
