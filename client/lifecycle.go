package client

import (
	"context"
	"net/http"
	"time"
)

// The values of LifecycleFact.State.
const (
	StateRunning = "running"
	StateEnded   = "ended"
)

// LifecycleFact states that an instance runs from a time on, or had ended by then.
type LifecycleFact struct {
	Instance string    `json:"instance"` // An instance, a host, a pod, POD/CONTAINER, or a source with watermarks.
	State    string    `json:"state"`
	Time     time.Time `json:"time,omitzero"` // Default: now.
}

// LifecycleResult counts what ReportLifecycle has stored.
type LifecycleResult struct {
	FactCount int `json:"fact_count"`
}

// ReportLifecycle stores up to 10,000 facts, and returns once new snapshots have them. It needs an ingest key.
func (c *Client) ReportLifecycle(ctx context.Context, facts []LifecycleFact) (result LifecycleResult, err error) {
	_, err = c.Call(ctx, http.MethodPost, "/api/v1/lifecycle", map[string]any{"facts": facts}, &result)
	return result, err
}
