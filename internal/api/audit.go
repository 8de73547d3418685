package api

import (
	"bufio"
	"cmp"
	"context"
	"io"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/audit"
	"github.com/epochstore/epochstore/internal/auth"
	"github.com/epochstore/epochstore/internal/model"
)

// maxEncodedTextBytes of a form are at least audit.MaxTextBytes after decoding, so a truncated one counts as truncated.
const maxEncodedTextBytes = 3 * audit.MaxTextBytes

// auditedRequest observes the body and the response of a request. Only the handler's goroutine uses it, except for
// the atomic fields.
type auditedRequest struct {
	http.ResponseWriter
	log     *audit.Log
	request *http.Request
	secret  string
	// hasText permits recording the URL's parameters, the body and the error's message.
	hasText   bool
	record    client.AuditRecord
	startedAt time.Time

	body                           []byte
	snapshot                       atomic.Pointer[string]
	responseBytes                  atomic.Int64
	isStarted, isSynced, isAborted bool
	isCompleted                    bool // The record of the whole response is appended.
}

// WithAuditedText returns a view of r whose administrative routes have their parameters, body and error message in the
// audit. Those of other administrative routes are omitted, since they can have a value that is to be erased.
func (r *Router) WithAuditedText() *Router {
	view := *r
	view.hasAuditedText = true
	return &view
}

func (r *Router) newAuditedRequest(request *http.Request, principal auth.Principal, secret string) *auditedRequest {
	record := r.options.Audit.NewRecord()
	record.Kind, record.Principal, record.Subject = principal.Kind, principal.Name, principal.Subject
	record.Tenant, record.Route = principal.Tenant, request.Pattern
	record.RemoteAddress, record.ForwardedFor = request.RemoteAddr, strings.Join(request.Header.Values("X-Forwarded-For"), ", ")
	return &auditedRequest{log: r.options.Audit, request: request, secret: secret, record: record, startedAt: time.Now()}
}

// AuditAccess records a sign-in, a sign-out, or with err the refusal of a request's credentials.
func (r *Router) AuditAccess(request *http.Request, principal auth.Principal, err error) {
	r.auditAccess(request, principal, ScopePublic, err)
}

func (r *Router) auditAccess(request *http.Request, principal auth.Principal, scope auth.Scope, err error) {
	isLimited := scope == ScopeIngest || principal.Kind == "" || model.HasCode(err, model.CodeUnauthenticated)
	if r.options.Audit == nil || isLimited && !r.options.Audit.AdmitRefusal(scope == ScopeIngest) {
		return
	}
	record := r.newAuditedRequest(request, principal, "").record
	record.Outcome, record.Status = client.AuditCompleted, http.StatusOK
	record.Tenant = cmp.Or(request.Header.Get("X-Scope-Orgid"), record.Tenant)
	if err != nil {
		record.Status, record.Error = int64(GetHTTPStatus(err)), model.AsError(err).Message
	}
	r.options.Audit.Append(record, r.GetSecret(request))
}

// serveAudited calls serve, and records the request unless it is ingest or a scrape.
func (r *Router) serveAudited(
	writer http.ResponseWriter, request *http.Request, principal auth.Principal, secret string, scope auth.Scope, serve Handler,
) (err error) {
	isAudited := scope == ScopeRead || scope == ScopeAdmin || scope == ScopeIngest && request.Method != http.MethodPost
	if r.options.Audit == nil || !isAudited || request.URL.Path == "/metrics" {
		return serve(writer, request)
	}
	a := r.newAuditedRequest(request, principal, secret)
	a.ResponseWriter, a.hasText = writer, scope == ScopeRead || r.hasAuditedText
	if scope == ScopeAdmin { // The principal's own tenant is not what such a request acts on.
		a.record.Tenant = request.PathValue("tenant")
	}
	request = request.WithContext(context.WithValue(request.Context(), auditedRequestKey{}, a))
	if a.hasText && request.ContentLength != 0 {
		request.Body = struct {
			io.Reader
			io.Closer
		}{io.TeeReader(request.Body, (*bodyRecorder)(a)), request.Body}
	}
	// A change can take effect just before a crash. POST is also the method of reads.
	if method := request.Method; method != http.MethodGet && (method != http.MethodPost || scope == ScopeAdmin) {
		a.recordStart(scope == ScopeAdmin)
	}
	outcome := client.AuditAborted // Unless serve returns.
	defer func() {
		if !a.isCompleted || outcome != client.AuditCompleted {
			a.appendRecord(outcome, err)
		}
	}()
	if err = serve(a, request); !a.isAborted {
		outcome = client.AuditCompleted
	}
	return err
}

type auditedRequestKey struct{}

// SetAuditedSnapshot names the snapshot of a request whose response has no SnapshotHeader.
func SetAuditedSnapshot(request *http.Request, id string) {
	if a, isAudited := request.Context().Value(auditedRequestKey{}).(*auditedRequest); isAudited {
		a.snapshot.Store(&id)
	}
}

// SetAuditedTenant names the tenant on which an administrative request acts, unless its path has the wildcard {tenant}.
// Only the handler's goroutine may call it.
func SetAuditedTenant(request *http.Request, tenant string) {
	if a, isAudited := request.Context().Value(auditedRequestKey{}).(*auditedRequest); isAudited {
		a.record.Tenant = tenant
	}
}

// bodyRecorder keeps the start of the request's body.
type bodyRecorder auditedRequest

func (r *bodyRecorder) Write(data []byte) (int, error) {
	r.body = append(r.body, data[:min(len(data), maxEncodedTextBytes-len(r.body))]...)
	return len(data), nil
}

// decodeParameters undoes the percent-encoding of form, so that masks and searches find its values.
func decodeParameters(form string) string {
	parameters := strings.Split(form[:min(len(form), maxEncodedTextBytes)], "&")
	for index, parameter := range parameters {
		if text, err := url.QueryUnescape(parameter); err == nil {
			parameters[index] = text
		}
	}
	return strings.Join(parameters, "&")
}

func (a *auditedRequest) appendRecord(outcome string, err error) {
	record := a.record
	record.Outcome, record.ResponseBytes = outcome, a.responseBytes.Load()
	record.DurationMillis = time.Since(a.startedAt).Milliseconds()
	if a.hasText || err == nil && outcome == client.AuditCompleted { // A mistaken ID can be the value of an erasure.
		record.URL = a.request.URL.Path
	}
	if record.Snapshot = a.Header().Get(SnapshotHeader); record.Snapshot == "" && a.snapshot.Load() != nil {
		record.Snapshot = *a.snapshot.Load()
	}
	if a.hasText {
		if record.Body = string(a.body); strings.Contains(strings.ToLower(a.request.Header.Get("Content-Type")), "form-urlencoded") &&
			!strings.HasPrefix(record.Body, "{") { // curl gives JSON that type too.
			record.Body = decodeParameters(record.Body)
		}
		if parameters := a.request.URL.RawQuery; parameters != "" {
			record.URL += "?" + decodeParameters(parameters)
		}
	}
	if err != nil {
		record.Status, record.Error = int64(GetHTTPStatus(err)), string(model.AsError(err).Code)
		if a.hasText {
			record.Error = model.AsError(err).Message
		}
	} else if outcome == client.AuditCompleted {
		record.Status = cmp.Or(record.Status, http.StatusOK)
	}
	a.log.Append(record, a.secret)
}

// recordStart leaves a trace of the request in case its node crashes.
func (a *auditedRequest) recordStart(mustSync bool) {
	if !a.isStarted {
		a.isStarted = true
		a.appendRecord(client.AuditStarted, nil)
	}
	if mustSync && !a.isSynced {
		a.isSynced = true
		a.log.Sync()
	}
}

// Unwrap is called by http.ResponseController.
func (a *auditedRequest) Unwrap() http.ResponseWriter { return a.ResponseWriter }

func (a *auditedRequest) WriteHeader(status int) {
	a.record.Status = int64(status)
	a.ResponseWriter.WriteHeader(status)
}

// Write makes a record of the request durable before the first byte of the response leaves the node.
func (a *auditedRequest) Write(data []byte) (int, error) {
	a.record.Status = cmp.Or(a.record.Status, http.StatusOK)
	previousBytes := a.responseBytes.Load()
	if !a.isSynced && a.Header().Get("Content-Length") == strconv.Itoa(len(data)) {
		a.responseBytes.Store(int64(len(data)))
		a.appendRecord(client.AuditCompleted, nil)
		a.isStarted, a.isCompleted = true, true
	}
	a.recordStart(true)
	byteCount, err := a.ResponseWriter.Write(data)
	a.responseBytes.Store(previousBytes + int64(byteCount))
	a.isAborted = a.isAborted || err != nil
	return byteCount, err
}

// Hijack is called by http.ResponseController, for a WebSocket.
func (a *auditedRequest) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	connection, buffers, err := http.NewResponseController(a.ResponseWriter).Hijack()
	if err != nil {
		return nil, nil, err
	}
	a.record.Status = http.StatusSwitchingProtocols
	a.recordStart(true)
	return countingConnection{connection, &a.responseBytes}, buffers, nil
}

type countingConnection struct {
	net.Conn
	writtenBytes *atomic.Int64
}

func (c countingConnection) Write(data []byte) (int, error) {
	byteCount, err := c.Conn.Write(data)
	c.writtenBytes.Add(int64(byteCount))
	return byteCount, err
}
