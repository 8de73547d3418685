// Package api has what all HTTP interfaces share: routing, authentication, snapshot resolution and error bodies.
// Its subpackages implement the interfaces.
package api

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/audit"
	"github.com/epochstore/epochstore/internal/auth"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/fileutil"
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
	Clock           *model.ClusterClock   // Optional.
	Admission       *admission.Controller // Optional.
	Keyring         *auth.Keyring         // Nil accepts every request, unless there are Users.
	Users           *auth.Users           // Optional.
	Audit           *audit.Log            // Optional.
	// GetLoad is admission.Controller.GetClusterLoad. Nil means an idle cluster.
	GetLoad func() admission.ClusterLoad
	// LoopbackOnly refuses other Host headers, so that a web page cannot reach the node by DNS rebinding.
	LoopbackOnly bool
	Registerer   prometheus.Registerer // Optional.
	CheckReady   func() error          // Returns why the server should not receive requests. Nil means always ready.
}

// Router is the http.Handler of a node.
type Router struct {
	options        Options
	mux            *http.ServeMux
	crossOrigin    *http.CrossOriginProtection
	durations      *prometheus.HistogramVec
	failures       *prometheus.CounterVec
	overdueReads   *admission.Semaphore
	readKind       catalog.ReadKind
	hasAuditedText bool
	// acceptsStaleRevocations is that of auth.Users.ConfirmToken.
	acceptsStaleRevocations bool
}

// NewRouter returns a Router that serves only /ready.
func NewRouter(options Options) *Router {
	if options.GetLoad == nil {
		options.GetLoad = func() admission.ClusterLoad { return admission.ClusterLoad{} }
	}
	factory := promauto.With(options.Registerer)
	router := &Router{
		options: options, mux: http.NewServeMux(), crossOrigin: http.NewCrossOriginProtection(),
		overdueReads: newOverdueReads(),
		durations: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "epochstore_http_request_duration_seconds", Help: "Duration of HTTP requests.",
		}, []string{"route"}),
		failures: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "epochstore_http_request_errors_total", Help: "HTTP requests that ended in an error.",
		}, []string{"route", "status"}),
	}
	for _, pattern := range []string{"GET /ready", "OPTIONS /ready"} { // OPTIONS is HAProxy's default method.
		router.HandleProbe(pattern, WriteError, router.serveReadiness)
	}
	return router
}

// WithReadKind returns a view of r, with the same routes, whose ResolveSnapshot checks the rules of kind.
func (r *Router) WithReadKind(kind catalog.ReadKind) *Router {
	view := *r
	view.readKind = kind
	return &view
}

// WithStaleRevocations returns a view of r whose routes accept a user's token while the catalog, which has the
// sign-outs, is unavailable. It is only for those that an operator needs to end that state.
func (r *Router) WithStaleRevocations() *Router {
	view := *r
	view.acceptsStaleRevocations = true
	return &view
}

// GetTime returns the cluster time, which is "now" in a request without a snapshot.
func (r *Router) GetTime() time.Time { return r.options.Clock.GetTime() }

// CheckReady returns why the server should not receive requests, or nil.
func (r *Router) CheckReady() error {
	if r.options.CheckReady == nil {
		return nil
	}
	return r.options.CheckReady()
}

func (r *Router) serveReadiness(writer http.ResponseWriter, _ *http.Request) error {
	if err := r.CheckReady(); err != nil {
		return err
	}
	return WriteJSON(writer, http.StatusOK, struct{}{})
}

// Handle registers handler for an http.ServeMux pattern. Requests without scope get an error from writeError.
// The context of a read or an administrative request ends when its principal loses scope.
func (r *Router) Handle(pattern string, scope auth.Scope, writeError ErrorWriter, handler Handler) {
	class := admission.Read
	switch scope {
	case ScopeIngest:
		class = admission.Upload
	case ScopeAdmin:
		class = admission.Merge
	}
	r.HandleInClass(pattern, scope, class, writeError, handler)
}

// HandleInClass is Handle for a route whose priority is not the usual one of its scope.
func (r *Router) HandleInClass(
	pattern string, scope auth.Scope, class admission.Class, writeError ErrorWriter, handler Handler,
) {
	r.registerRoute(pattern, writeError, func(writer http.ResponseWriter, request *http.Request) error {
		secret := r.GetSecret(request)
		principal, err := r.authorize(request, secret, scope)
		if err != nil {
			r.auditAccess(request, principal, scope, err)
			return err
		}
		return r.serveAudited(writer, request, principal, secret, scope, func(writer http.ResponseWriter, request *http.Request) error {
			return r.serveAuthorized(writer, request, principal, secret, scope, class, handler)
		})
	})
}

func (r *Router) serveAuthorized(
	writer http.ResponseWriter, request *http.Request, principal auth.Principal, secret string, scope auth.Scope,
	class admission.Class, handler Handler,
) error {
	ctx, admittedRequest := r.options.Admission.Start(request.Context(), class, principal.Tenant)
	defer admittedRequest.Finish()
	if class == admission.Read && scope == ScopeRead {
		if err := admittedRequest.CheckBacklog(); err != nil {
			return err
		}
	}
	if scope == ScopeRead || scope == ScopeIngest { // An operator must reach an overloaded node.
		if err := admittedRequest.Reserve(estimateRequestBytes(request)); err != nil {
			return err
		}
	}
	if scope != ScopePublic {
		defer protectConnection(ctx)()
	}
	if (r.options.Keyring != nil || r.options.Users != nil) && (scope == ScopeRead || scope == ScopeAdmin) {
		var cancel context.CancelFunc
		parent := auth.WithPrincipal(ctx, principal)
		ctx, cancel = CancelOnRevocation(parent, func() error {
			_, err := r.Authenticate(context.WithoutCancel(parent), secret, principal.Tenant, scope)
			return err
		})
		defer cancel()
	}
	request = request.WithContext(ctx)
	if request.ContentLength != 0 {
		request.Body = &progressReader{ReadCloser: request.Body, writer: writer, extendedAt: time.Now()}
		if scope == ScopeRead {
			request.Body = &reservingReader{ReadCloser: request.Body, request: admittedRequest}
		}
	}
	response := &progressWriter{ResponseWriter: writer, ctx: ctx}
	var err error
	if class == admission.Read && scope == ScopeRead {
		err = r.serveWithDeadline(response, request, admittedRequest, handler)
	} else {
		err = handler(response, request)
	}
	if response.isTruncated {
		panic(http.ErrAbortHandler) // The client must not take the partial response for a whole one.
	}
	if err != nil {
		return cmp.Or(GetRevocation(ctx), err)
	}
	return nil
}

// HandleProbe registers a health check. It needs no key and accepts every Host, because load balancers send their own.
func (r *Router) HandleProbe(pattern string, writeError ErrorWriter, handler Handler) {
	r.registerRoute(pattern, writeError, func(writer http.ResponseWriter, request *http.Request) error {
		return handler(&progressWriter{ResponseWriter: writer, ctx: request.Context()}, request)
	})
}

func (r *Router) registerRoute(pattern string, writeError ErrorWriter, handler Handler) {
	duration := r.durations.WithLabelValues(pattern)
	r.mux.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
		startTime := time.Now()
		// The agent bounds its watermarks by it.
		if now := r.GetTime(); now.Sub(startTime).Abs() > model.MaxClockOffset {
			writer.Header().Set("Date", now.UTC().Format(http.TimeFormat))
		}
		if err := handler(writer, request); err != nil {
			r.failures.WithLabelValues(pattern, strconv.Itoa(GetHTTPStatus(err))).Inc()
			extendWriteDeadline(writer)
			writeError(writer, request, err)
		}
		duration.Observe(time.Since(startTime).Seconds())
	})
}

func (r *Router) authorize(request *http.Request, secret string, scope auth.Scope) (auth.Principal, error) {
	if r.options.LoopbackOnly && !IsLoopback(request.Host) {
		return auth.Principal{}, model.Errorf(model.CodePermissionDenied,
			"Host=%.200q is not a loopback name, and this node has no API keys", request.Host)
	}
	if err := r.crossOrigin.Check(request); err != nil {
		return auth.Principal{}, model.Errorf(model.CodePermissionDenied, "%v", err)
	}
	if scope == ScopePublic {
		return auth.Principal{}, nil
	}
	principal, err := r.Authenticate(request.Context(), secret, request.Header.Get("X-Scope-Orgid"), scope)
	if err == nil && principal.Kind == auth.KindUser {
		err = r.options.Users.ConfirmToken(request.Context(), secret, r.acceptsStaleRevocations)
	}
	return principal, err
}

func (r *Router) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	defer extendWriteDeadline(writer) // For the bytes that net/http sends after the handler has returned.
	writer.Header().Set("X-Content-Type-Options", "nosniff")
	if strings.HasPrefix(request.URL.Path, "/api/v1/") {
		if _, pattern := r.mux.Handler(request); pattern == "" {
			WriteError(writer, request, model.Errorf(model.CodeNotFound, "no endpoint has method=%s and path=%.200q",
				request.Method, request.URL.Path))
			return
		}
	}
	r.mux.ServeHTTP(writer, request)
}

// GetTenant returns the authenticated tenant of a request that a Handler serves.
func GetTenant(request *http.Request) string { return admission.GetTenant(request.Context()) }

// GetSnapshotID returns the snapshot ID from the header, the parameter or idFromBody, which must agree.
// It is empty if the request names no snapshot.
func GetSnapshotID(request *http.Request, idFromBody string) (string, error) {
	var id string
	for _, candidate := range []string{
		idFromBody, request.Header.Get(SnapshotHeader), request.URL.Query().Get("snapshot"),
		request.PostForm.Get("snapshot"),
	} {
		id = cmp.Or(id, candidate)
		if candidate != "" && candidate != id {
			return "", model.Errorf(model.CodeInvalidArgument, "the request names two snapshots, %.80q and %.80q",
				id, candidate)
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
	snapshot, err := r.options.ResolveSnapshot(request.Context(), GetTenant(request), id)
	SetAuditedSnapshot(request, snapshot.ID)
	return snapshot, cmp.Or(err, snapshot.CheckRules(r.readKind))
}

// SetSnapshotHeaders describes the snapshot of a read in its response.
func SetSnapshotHeaders(header http.Header, snapshot catalog.Snapshot) {
	header.Set(SnapshotHeader, snapshot.ID)
	var retainedTimes []string
	for _, signal := range model.Signals {
		if snapshot.HasExpired(signal, 0) {
			retainedTimes = append(retainedTimes, signal.String()+"="+snapshot.FormatRetainedFrom(signal))
		}
	}
	if len(retainedTimes) > 0 {
		header.Set("X-Expired-Before", strings.Join(retainedTimes, ", "))
	}
	if snapshot.Delay > 0 {
		header.Set("X-Snapshot-Delay-Seconds", fmt.Sprintf("%.1f", snapshot.Delay.Seconds()))
	}
}

// IsLoopback reports whether address, with or without a port, names the loopback interface.
func IsLoopback(address string) bool { return fileutil.IsLoopback(address) }
