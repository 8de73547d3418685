package client

import (
	"context"
	"net/http"
	"net/url"
	"strconv"
	"time"
)

// Origin is the progress of one signal of one instance of a service.
type Origin struct {
	Service        string     `json:"service"`
	Instance       string     `json:"instance"`
	Host           string     `json:"host"`
	Signal         Signal     `json:"signal"`
	State          string     `json:"state"` // "lagging", "unaccounted", "current" or "ended".
	Watermark      time.Time  `json:"watermark"`
	WatermarkKind  string     `json:"watermark_kind"` // "declared" or "estimated".
	DelaySeconds   float64    `json:"delay_seconds"`
	CoveredThrough *time.Time `json:"covered_through"` // Nil once an ended origin can add no record.
}

// OriginFilter selects origins. An empty field matches all.
type OriginFilter struct {
	Snapshot string // Empty selects the newest epoch.
	Service  string
	Signal   Signal
	Search   string // Part of the service or the instance.
	States   []string
	Limit    int // Zero selects 100.
	Cursor   string
}

// OriginPage is some origins, by state and then by descending delay.
type OriginPage struct {
	Origins    []Origin       `json:"origins"`
	Counts     map[string]int `json:"counts"` // By state, of all pages and without the filter's States.
	NextCursor string         `json:"next_cursor"`
}

// ListOrigins returns one page of origins.
func (c *Client) ListOrigins(ctx context.Context, filter OriginFilter) (page OriginPage, err error) {
	parameters := url.Values{
		"service": {filter.Service}, "signal": {string(filter.Signal)},
		"search": {filter.Search}, "state": filter.States, "cursor": {filter.Cursor},
	}
	if filter.Snapshot != "" {
		parameters.Set("snapshot", filter.Snapshot)
	}
	if filter.Limit != 0 {
		parameters.Set("limit", strconv.Itoa(filter.Limit))
	}
	_, err = c.Call(ctx, http.MethodGet, "/api/v1/origins?"+parameters.Encode(), nil, &page)
	return page, err
}

// RetireRequest names a source, a host or an instance.
type RetireRequest struct {
	Tenant string `json:"tenant,omitempty"` // Default: the tenant of the request.
	Name   string `json:"name"`
}

// Retirement counts what Retire has closed.
type Retirement struct {
	StreamCount int `json:"stream_count"`
	OriginCount int `json:"origin_count"`
}

// Retire states that a source, host or instance is gone, so that coverage no longer waits for it. An empty tenant
// selects the client's. It needs an admin key.
func (c *Client) Retire(ctx context.Context, tenant, name string) (retirement Retirement, err error) {
	request := RetireRequest{Tenant: tenant, Name: name}
	_, err = c.Call(ctx, http.MethodPost, "/api/v1/admin/retire", request, &retirement)
	return retirement, err
}
