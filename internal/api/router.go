// Package api has what all HTTP interfaces share: routing, authentication, snapshot resolution and error bodies.
// Its subpackages implement the interfaces.
package api

import (
	"cmp"
	"context"
	"net"
	"net/http"
	"net/netip"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/epochstore/epochstore/internal/auth"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

// The scopes of routes.
const (
	ScopePublic = auth.ScopePublic
	ScopeIngest = auth.ScopeIngest
	ScopeRead   = auth.ScopeRead
	ScopeAdmin  = auth.ScopeAdmin
)

// SnapshotHeader selects the snapshot of a read, and names it in the response.
const SnapshotHeader = "X-Snapshot-Id"

// Handler serves a request. It returns an error only before it has written to the response.
type Handler func(http.ResponseWriter, *http.Request) error

// ErrorWriter writes err in the error format of one protocol.
type ErrorWriter func(http.ResponseWriter, *http.Request, error)

// SnapshotResolver returns the snapshot with the given ID, or the newest epoch for an empty ID.
type SnapshotResolver func(ctx context.Context, tenant, id string) (catalog.Snapshot, error)

// Options configures a Router.
type Options struct {
	ResolveSnapshot SnapshotResolver
	Keyring         *auth.Keyring // Nil accepts every request.
	// LoopbackOnly refuses other Host headers, so that a web page cannot reach the node by DNS rebinding.
	LoopbackOnly bool
	Registerer   prometheus.Registerer // Optional.
}

// Router is the http.Handler of a node.
type Router struct {
	options     Options
	mux         *http.ServeMux
	crossOrigin *http.CrossOriginProtection
	durations   *prometheus.HistogramVec
	failures    *prometheus.CounterVec
}

type tenantContextKey struct{}

// NewRouter returns a Router without routes.
func NewRouter(options Options) *Router {
	factory := promauto.With(options.Registerer)
	return &Router{
		options: options, mux: http.NewServeMux(), crossOrigin: http.NewCrossOriginProtection(),
		durations: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "epochstore_http_request_duration_seconds", Help: "Duration of HTTP requests.",
		}, []string{"route"}),
		failures: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "epochstore_http_request_errors_total", Help: "HTTP requests that ended in an error.",
		}, []string{"route", "status"}),
	}
}

// Handle registers handler for an http.ServeMux pattern. Requests without scope get an error from writeError.
func (r *Router) Handle(pattern string, scope auth.Scope, writeError ErrorWriter, handler Handler) {
	duration := r.durations.WithLabelValues(pattern)
	r.mux.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
		startTime := time.Now()
		tenant, err := r.authorize(request, scope)
		if err == nil {
			err = handler(writer, request.WithContext(context.WithValue(request.Context(), tenantContextKey{}, tenant)))
		}
		if err != nil {
			r.failures.WithLabelValues(pattern, strconv.Itoa(GetHTTPStatus(err))).Inc()
			writeError(writer, request, err)
		}
		duration.Observe(time.Since(startTime).Seconds())
	})
}

func (r *Router) authorize(request *http.Request, scope auth.Scope) (string, error) {
	if r.options.LoopbackOnly && !IsLoopback(request.Host) {
		return "", model.Errorf(model.CodePermissionDenied, "Host=%.200q is not a loopback name, and this node has no API keys", request.Host)
	}
	if err := r.crossOrigin.Check(request); err != nil {
		return "", model.Errorf(model.CodePermissionDenied, "%v", err)
	}
	if scope == ScopePublic {
		return "", nil
	}
	return r.Authenticate(request.Header.Get("Authorization"), request.Header.Get("X-Scope-Orgid"), scope)
}

// Authenticate returns the tenant for the values of the Authorization and X-Scope-OrgID headers.
// The key is a bearer token or, for clients that offer only basic authentication, the password.
func (r *Router) Authenticate(authorization, requestedTenant string, scope auth.Scope) (string, error) {
	var secret string
	if scheme, token, _ := strings.Cut(authorization, " "); strings.EqualFold(scheme, "Bearer") {
		secret = strings.TrimSpace(token)
	} else if authorization != "" {
		_, secret, _ = (&http.Request{Header: http.Header{"Authorization": {authorization}}}).BasicAuth()
	}
	return r.options.Keyring.Authenticate(secret, requestedTenant, scope)
}

func (r *Router) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("X-Content-Type-Options", "nosniff")
	if strings.HasPrefix(request.URL.Path, "/api/v1/") {
		if _, pattern := r.mux.Handler(request); pattern == "" {
			WriteError(writer, request, model.Errorf(model.CodeNotFound, "no endpoint has method=%s and path=%.200q", request.Method, request.URL.Path))
			return
		}
	}
	r.mux.ServeHTTP(writer, request)
}

// GetTenant returns the authenticated tenant of a request that a Handler serves.
func GetTenant(request *http.Request) string {
	tenant, _ := request.Context().Value(tenantContextKey{}).(string)
	return tenant
}

// GetSnapshotID returns the snapshot ID from the header, the parameter or idFromBody, which must agree.
// It is empty if the request names no snapshot.
func GetSnapshotID(request *http.Request, idFromBody string) (string, error) {
	var id string
	for _, candidate := range []string{idFromBody, request.Header.Get(SnapshotHeader), request.URL.Query().Get("snapshot"), request.PostForm.Get("snapshot")} {
		if id = cmp.Or(id, candidate); candidate != "" && candidate != id {
			return "", model.Errorf(model.CodeInvalidArgument, "the request names two snapshots, %.80q and %.80q", id, candidate)
		}
	}
	return id, nil
}

// ResolveSnapshot returns the snapshot that the request names, or the newest epoch.
// A handler that accepts form bodies calls request.ParseForm first.
func (r *Router) ResolveSnapshot(request *http.Request, idFromBody string) (catalog.Snapshot, error) {
	id, err := GetSnapshotID(request, idFromBody)
	if err != nil {
		return catalog.Snapshot{}, err
	}
	return r.options.ResolveSnapshot(request.Context(), GetTenant(request), id)
}

// IsLoopback reports whether address, with or without a port, names the loopback interface.
func IsLoopback(address string) bool {
	if host, _, err := net.SplitHostPort(address); err == nil {
		address = host
	}
	ip, err := netip.ParseAddr(strings.Trim(address, "[]"))
	return strings.EqualFold(address, "localhost") || (err == nil && ip.IsLoopback())
}
