package client

import (
	"context"
	"net/http"
	"net/url"
	"strconv"
	"time"
)

// The outcomes of an AuditRecord.
const (
	AuditCompleted = "completed"
	AuditAborted   = "aborted" // The response was cut off.
	AuditStarted   = "started" // The request still runs, or its node has crashed.
	AuditOmitted   = "omitted" // The record stands for OmittedCount others.
)

// AuditRecord describes one request. docs/audit.md describes its fields.
type AuditRecord struct {
	ID      string    `json:"id"`
	Time    time.Time `json:"time"`
	Node    string    `json:"node"`
	Outcome string    `json:"outcome"`

	Kind          string `json:"kind,omitempty"` // "key" or "user". Empty without valid credentials.
	Principal     string `json:"principal,omitempty"`
	Subject       string `json:"subject,omitempty"`
	Tenant        string `json:"tenant,omitempty"`
	RemoteAddress string `json:"remote_address,omitempty"`
	ForwardedFor  string `json:"forwarded_for,omitempty"`

	Route          string `json:"route,omitempty"`
	URL            string `json:"url,omitempty"`
	Body           string `json:"body,omitempty"`
	Snapshot       string `json:"snapshot,omitempty"`
	Status         int64  `json:"status,omitempty"`
	Error          string `json:"error,omitempty"`
	ResponseBytes  int64  `json:"response_bytes,omitempty"`
	DurationMillis int64  `json:"duration_ms,omitempty"`
	OmittedCount   int64  `json:"omitted_count,omitempty"`
}

// AuditRequest selects audit records. A zero field selects all.
type AuditRequest struct {
	Start, End       time.Time // End is exclusive.
	Principal        string    // A name or a subject.
	Tenant           string
	Route            string // A substring.
	Search           string // A substring of the URL, the body or the error.
	MinStatus        int
	MinResponseBytes int64
	Limit            int // Default: 100.
}

// AuditPage is the newest records of an AuditRequest.
type AuditPage struct {
	Records []AuditRecord `json:"records"`
	NextEnd time.Time     `json:"next_end,omitzero"` // The End of the next page, unless this is the last.
}

// ListAuditRecords needs the admin scope.
func (c *Client) ListAuditRecords(ctx context.Context, request AuditRequest) (page AuditPage, err error) {
	parameters := url.Values{}
	for name, text := range map[string]string{
		"principal": request.Principal, "tenant": request.Tenant, "route": request.Route, "search": request.Search,
	} {
		if text != "" {
			parameters.Set(name, text)
		}
	}
	for name, number := range map[string]int64{
		"min_status": int64(request.MinStatus), "min_response_bytes": request.MinResponseBytes, "limit": int64(request.Limit),
	} {
		if number != 0 {
			parameters.Set(name, strconv.FormatInt(number, 10))
		}
	}
	for name, bound := range map[string]time.Time{"start": request.Start, "end": request.End} {
		if !bound.IsZero() {
			parameters.Set(name, bound.Format(time.RFC3339Nano))
		}
	}
	_, err = c.Call(ctx, http.MethodGet, "/api/v1/admin/audit?"+parameters.Encode(), nil, &page)
	return page, err
}
