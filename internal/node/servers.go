package node

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/internal/api"
	"github.com/epochstore/epochstore/internal/api/clusterapi"
	"github.com/epochstore/epochstore/internal/api/otlpapi"
	"github.com/epochstore/epochstore/internal/rpc"
)

type listeners struct {
	http net.Listener
	grpc net.Listener // Nil if disabled.
	rpc  net.Listener
}

func (l *listeners) open(options Options) (err error) {
	l.http, err = options.Platform.Listen(options.HTTPAddress)
	if err != nil {
		return fmt.Errorf("http address: %w", err)
	}
	l.rpc, err = options.Platform.Listen(options.RPCAddress)
	if err != nil {
		return fmt.Errorf("rpc address: %w", err)
	}
	if options.GRPCAddress != "" {
		l.grpc, err = options.Platform.Listen(options.GRPCAddress)
		if err != nil {
			return fmt.Errorf("grpc address: %w", err)
		}
	}
	return nil
}

func (l *listeners) close() {
	for _, listener := range []net.Listener{l.http, l.grpc, l.rpc} {
		if listener != nil {
			listener.Close()
		}
	}
}

// servers maps each client-facing listener to its server.
type servers map[net.Listener]*http.Server

func (n *node) createServers() servers {
	security := n.options.Config.Security
	serverTLS := n.credentials.serverCertificates.NewServerConfig()
	router := api.NewRouter(api.Options{
		ResolveSnapshot: n.control.ResolveSnapshot, Keyring: n.credentials.keyring, Users: n.credentials.users, Audit: n.auditLog,
		Admission: n.admission, Registerer: n.registry,
		LoopbackOnly: !security.HasAuthentication() && !security.AllowUnauthenticated, CheckReady: n.checkReady,
		Clock: n.control.Clock(), GetLoad: n.admission.GetClusterLoad,
	})
	rpc.Register(n.transport, revokeTokenMethod, n.revokeToken)
	n.registerAdministration(router)
	n.registerInterfaces(router)
	api.RegisterDescription(router)
	limiter := api.NewConnectionLimiter(n.getMemoryShare(connectionPercent))
	httpServers := servers{limiter.WrapListener(n.listeners.http): api.NewServer(router, serverTLS, n.options.Logger)}
	if n.listeners.grpc != nil {
		listener := limiter.WrapListener(otlpapi.CoalesceWrites(n.listeners.grpc))
		httpServers[listener] = otlpapi.NewGRPCServer(router, serverTLS, n.options.Logger)
	}
	return httpServers
}

func (n *node) registerAdministration(router *api.Router) {
	clusterapi.Register(router, clusterapi.Dependencies{
		Control: n.control, Compact: n.compact, ClearCaches: n.clearCaches,
		ListFailures: n.listFailures, Epochs: &n.epochMonitor,
		Initialize: func(ctx context.Context, shardCount, nodeCount int) error {
			return n.control.Initialize(ctx, n.host, shardCount, nodeCount)
		},
	})
	handle := func(router *api.Router, pattern string, handler http.HandlerFunc) {
		router.Handle(pattern, api.ScopeAdmin, api.WriteError,
			func(writer http.ResponseWriter, request *http.Request) error {
				handler(writer, request)
				return nil
			})
	}
	handle(router.WithStaleRevocations(), "GET /metrics", n.newMetricsHandler())
	handle(router, "GET /debug/pprof/", pprof.Index)
	handle(router, "GET /debug/pprof/profile", pprof.Profile)
	handle(router, "GET /debug/pprof/trace", pprof.Trace)
}

func (s servers) start(tasks *errgroup.Group) {
	for listener, server := range s {
		tasks.Go(func() error {
			if server.TLSConfig != nil {
				return ignoreError(server.ServeTLS(listener, "", ""), http.ErrServerClosed)
			}
			return ignoreError(server.Serve(listener), http.ErrServerClosed)
		})
	}
}

// drain refuses new requests and waits for those in flight, or until ctx ends.
func (s servers) drain(ctx context.Context) {
	var draining sync.WaitGroup
	for _, server := range s {
		draining.Go(func() { _ = server.Shutdown(ctx) }) // The only error is the end of ctx.
	}
	draining.Wait()
}

func (s servers) close() {
	for _, server := range s {
		server.Close()
	}
}

func ignoreError(err, expected error) error {
	if errors.Is(err, expected) {
		return nil
	}
	return err
}
