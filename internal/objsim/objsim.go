// Package objsim is an S3 server that imitates slow, eventually consistent object storage. It keeps objects on disk,
// creates buckets on first use and does not authenticate requests.
package objsim

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/johannesboyne/gofakes3"
	"golang.org/x/time/rate"

	"github.com/epochstore/epochstore/internal/fileutil"
)

// Faults configures how the server misbehaves. The zero value is a fast, strongly consistent server.
type Faults struct {
	// Latency is the mean delay before the first byte of a response.
	Latency time.Duration `yaml:"latency"`
	// TailLatency replaces Latency for one request in a hundred.
	TailLatency time.Duration `yaml:"tail_latency"`
	// VisibilityDelay is the time that a write or a delete takes to settle. Listings take twice as long.
	VisibilityDelay time.Duration `yaml:"visibility_delay"`
	// ErrorRate is the fraction of requests that get 503 SlowDown or a truncated body.
	ErrorRate float64 `yaml:"error_rate"`
	// BandwidthBytesPerSecond limits the sum of all request and response bodies. Zero is unlimited.
	BandwidthBytesPerSecond int64 `yaml:"bandwidth_bytes_per_second"`
}

// DefaultFaults is the default of the object_store_sim configuration section.
var DefaultFaults = Faults{
	Latency:                 40 * time.Millisecond,
	TailLatency:             500 * time.Millisecond,
	VisibilityDelay:         5 * time.Second,
	ErrorRate:               0.01,
	BandwidthBytesPerSecond: 1 << 30,
}

// Options configures Run.
type Options struct {
	Address   string // The host:port to listen on.
	Directory string
	Faults    Faults
}

// Server is the simulator as an http.Handler. GET /ready answers 200 without injected faults.
type Server struct {
	backend   *diskBackend
	s3        http.Handler
	faults    atomic.Pointer[Faults]
	bandwidth *rate.Limiter
}

// NewServer returns a Server that stores its objects in directory.
func NewServer(directory string, faults Faults) (*Server, error) {
	server := &Server{bandwidth: rate.NewLimiter(rate.Inf, transferChunkBytes)}
	server.SetFaults(faults)
	backend, err := openDiskBackend(directory, func() time.Duration { return server.faults.Load().VisibilityDelay })
	if err != nil {
		return nil, fmt.Errorf("open directory=%s: %w", directory, err)
	}
	server.backend = backend
	server.s3 = gofakes3.New(backend, gofakes3.WithAutoBucket(true), gofakes3.WithoutVersioning(),
		gofakes3.WithTimeSkewLimit(0)).Server()
	return server, nil
}

// SetFaults changes the faults of subsequent requests.
func (s *Server) SetFaults(faults Faults) {
	s.faults.Store(&faults)
	if faults.BandwidthBytesPerSecond > 0 {
		s.bandwidth.SetLimit(rate.Limit(faults.BandwidthBytesPerSecond))
		s.bandwidth.SetBurst(max(transferChunkBytes, int(faults.BandwidthBytesPerSecond/50)))
	} else {
		s.bandwidth.SetLimit(rate.Inf)
	}
}

// restrictHosts refuses the Host headers outside loopback if listenAddress is on loopback, so that a web page cannot
// reach the objects by DNS rebinding.
func restrictHosts(handler http.Handler, listenAddress string) http.Handler {
	if !fileutil.IsLoopback(listenAddress) {
		return handler
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !fileutil.IsLoopback(request.Host) {
			http.Error(writer, fmt.Sprintf("Host=%.200q is not a loopback name", request.Host), http.StatusForbidden)
			return
		}
		handler.ServeHTTP(writer, request)
	})
}

// Run serves S3 requests until ctx is canceled, and then returns nil.
func Run(ctx context.Context, options Options) error {
	server, err := NewServer(options.Directory, options.Faults)
	if err != nil {
		return err
	}
	listener, err := fileutil.ListenTCP(options.Address)
	if err != nil {
		return fmt.Errorf("listen on address=%s: %w", options.Address, err)
	}
	slog.Info("object store simulator is listening",
		"address", listener.Addr().String(), "directory", options.Directory)
	return server.Serve(ctx, listener)
}

// Serve answers the requests on listener and frees deleted objects until ctx is canceled, and then returns nil.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	httpServer := &http.Server{Handler: restrictHosts(s, listener.Addr().String()), ReadHeaderTimeout: time.Minute}
	serveErrors := make(chan error, 1)
	go func() { serveErrors <- httpServer.Serve(listener) }()
	ticker := time.NewTicker(time.Second)
	defer ticker.Stop()
	for {
		select {
		case err := <-serveErrors:
			return err
		case <-ticker.C:
			s.backend.removeSettledDeletes()
		case <-ctx.Done():
			if err := httpServer.Close(); !errors.Is(err, net.ErrClosed) {
				return err
			}
			return nil
		}
	}
}
