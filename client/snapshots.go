package client

import (
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"strconv"
	"time"
)

// Snapshot is a leased pin on one epoch. Every read under it returns the same result until ExpiresAt.
type Snapshot struct {
	ID        string    `json:"id"`
	Epoch     uint64    `json:"epoch"`
	SealedAt  time.Time `json:"sealed_at"`
	ExpiresAt time.Time `json:"expires_at"`
}

// StreamCoverage is the progress of one stream in a snapshot, which holds exactly its batches 1 to Sequence.
type StreamCoverage struct {
	Source           string    `json:"source"`
	Session          string    `json:"session"`
	Signal           Signal    `json:"signal"`
	Services         []string  `json:"services"`
	Sequence         uint64    `json:"sequence"`
	Watermark        time.Time `json:"watermark"`
	WatermarkKind    string    `json:"watermark_kind"` // "declared" or "estimated".
	NewestRecordTime time.Time `json:"newest_record_time"`
	State            string    `json:"state"` // "current", "lagging", "stale" or "closed".
	LateRecords      int64     `json:"late_records"`
}

// MarshalJSON writes null for a zero Watermark or NewestRecordTime.
func (s StreamCoverage) MarshalJSON() ([]byte, error) {
	type plainStream StreamCoverage
	return json.Marshal(struct {
		plainStream
		Watermark        *time.Time `json:"watermark"`
		NewestRecordTime *time.Time `json:"newest_record_time"`
	}{plainStream(s), convertZeroToNil(s.Watermark), convertZeroToNil(s.NewestRecordTime)})
}

func convertZeroToNil(value time.Time) *time.Time {
	if value.IsZero() {
		return nil
	}
	return &value
}

// CoveragePage is one page of the streams of a snapshot.
type CoveragePage struct {
	Streams    []StreamCoverage `json:"streams"`
	NextCursor string           `json:"next_cursor"` // Empty on the last page.
}

// CoverageFilter selects streams. An empty field matches all.
type CoverageFilter struct {
	Service string
	Signal  Signal
	Source  string
}

func formatSnapshotPath(id string) string { return "/api/v1/snapshots/" + url.PathEscape(id) }

// CreateSnapshot pins the newest epoch, after waiting until it includes the batches of commitTokens.
func (c *Client) CreateSnapshot(ctx context.Context, commitTokens ...string) (snapshot Snapshot, err error) {
	request := struct {
		CommitTokens []string `json:"commit_tokens,omitempty"`
	}{commitTokens}
	_, err = c.Call(ctx, http.MethodPost, "/api/v1/snapshots", request, &snapshot)
	return snapshot, err
}

// GetSnapshot returns a snapshot. The error has status 410 after its release or expiry.
func (c *Client) GetSnapshot(ctx context.Context, id string) (snapshot Snapshot, err error) {
	_, err = c.Call(ctx, http.MethodGet, formatSnapshotPath(id), nil, &snapshot)
	return snapshot, err
}

// ListedSnapshot is a pinned snapshot and its owner.
type ListedSnapshot struct {
	Snapshot
	Tenant string `json:"tenant"`
}

// SnapshotPage is pinned snapshots, by tenant and then from the oldest.
type SnapshotPage struct {
	Snapshots  []ListedSnapshot `json:"snapshots"`
	NextCursor string           `json:"next_cursor"` // Empty on the last page.
}

// ListSnapshots returns up to limit of the tenant's pinned snapshots. cursor is empty or a SnapshotPage.NextCursor.
// A limit of zero selects the server's default.
func (c *Client) ListSnapshots(ctx context.Context, cursor string, limit int) (SnapshotPage, error) {
	return c.getSnapshotPage(ctx, "/api/v1/snapshots", cursor, limit)
}

// ListAllSnapshots is ListSnapshots for all tenants. It needs the admin scope.
func (c *Client) ListAllSnapshots(ctx context.Context, cursor string, limit int) (SnapshotPage, error) {
	return c.getSnapshotPage(ctx, "/api/v1/admin/snapshots", cursor, limit)
}

func (c *Client) getSnapshotPage(ctx context.Context, path, cursor string, limit int) (page SnapshotPage, err error) {
	parameters := url.Values{"cursor": {cursor}}
	if limit != 0 {
		parameters.Set("limit", strconv.Itoa(limit))
	}
	_, err = c.Call(ctx, http.MethodGet, path+"?"+parameters.Encode(), nil, &page)
	return page, err
}

// ReleaseSnapshot ends the lease of a snapshot. Releasing it again is not an error.
func (c *Client) ReleaseSnapshot(ctx context.Context, id string) error {
	return c.deleteSnapshot(ctx, formatSnapshotPath(id))
}

// ReleaseTenantSnapshot is ReleaseSnapshot for a snapshot of any tenant. It needs the admin scope.
func (c *Client) ReleaseTenantSnapshot(ctx context.Context, tenant, id string) error {
	segment, query := url.PathEscape(tenant), ""
	if tenant == "." || tenant == ".." || tenant == "/" { // Servers and proxies normalize these in a path.
		segment, query = "-", "?tenant="+url.QueryEscape(tenant)
	}
	return c.deleteSnapshot(ctx, "/api/v1/admin/snapshots/"+segment+"/"+url.PathEscape(id)+query)
}

func (c *Client) deleteSnapshot(ctx context.Context, path string) error {
	_, err := c.Call(ctx, http.MethodDelete, path, nil, nil)
	if HasStatus(err, http.StatusGone) {
		return nil
	}
	return err
}

// ListCoverage returns all pages of the streams of a snapshot that match filter.
func (c *Client) ListCoverage(ctx context.Context, snapshotID string, filter CoverageFilter) ([]StreamCoverage, error) {
	parameters := url.Values{}
	for name, value := range map[string]string{
		"service": filter.Service, "signal": string(filter.Signal), "source": filter.Source,
	} {
		if value != "" {
			parameters.Set(name, value)
		}
	}
	streams := []StreamCoverage{}
	for {
		var page CoveragePage
		if _, err := c.Call(ctx, http.MethodGet, formatSnapshotPath(snapshotID)+"/coverage?"+parameters.Encode(),
			nil, &page); err != nil {
			return nil, err
		}
		streams = append(streams, page.Streams...)
		if page.NextCursor == "" {
			return streams, nil
		}
		parameters.Set("cursor", page.NextCursor)
	}
}
