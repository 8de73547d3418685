package client

import (
	"context"
	"net/http"
	"net/url"
	"strconv"
	"time"
)

// Usage is the stored bytes of a tenant: one copy of each part, in any tier.
type Usage struct {
	Bytes    int64          `json:"bytes"`
	Signals  []SignalUsage  `json:"signals"`
	Services []ServiceUsage `json:"services"` // The largest first.
	// ServiceCount includes the services that the request has not selected.
	ServiceCount int `json:"service_count"`
	// IsSampled means that the bytes of Services are estimated from a sample of the parts.
	IsSampled bool `json:"sampled"`
	// UnattributedBytes are those of unreadable parts, which count for no service.
	UnattributedBytes int64 `json:"unattributed_bytes"`
}

// SignalUsage is the stored bytes and the retention of one signal.
type SignalUsage struct {
	Signal Signal `json:"signal"`
	Bytes  int64  `json:"bytes"`
	// RetentionSeconds is the period in effect, which is the earlier one during tiers.retention_grace.
	RetentionSeconds int64 `json:"retention_seconds"`
	// ExpiredBefore, if set, is the time before which new snapshots can lack records.
	ExpiredBefore time.Time `json:"expired_before,omitzero"`
}

// ServiceUsage is the stored bytes of one service.
type ServiceUsage struct {
	Service      string `json:"service"`
	Bytes        int64  `json:"bytes"`
	MetricsBytes int64  `json:"metrics_bytes"`
	TracesBytes  int64  `json:"traces_bytes"`
	LogsBytes    int64  `json:"logs_bytes"`
}

// GetUsage returns the usage of up to limit of services, or of all services if there are none. A limit of zero selects 100.
func (c *Client) GetUsage(ctx context.Context, services []string, limit int) (usage Usage, err error) {
	parameters := url.Values{"service": services}
	if limit != 0 {
		parameters.Set("limit", strconv.Itoa(limit))
	}
	_, err = c.Call(ctx, http.MethodGet, "/api/v1/usage?"+parameters.Encode(), nil, &usage)
	return usage, err
}
