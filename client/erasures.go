package client

import (
	"context"
	"net/http"
	"net/url"
	"time"
)

const erasuresPath = "/api/v1/admin/erasures"

// ErasureRule selects what to mask. It has Value, or Attribute, or at least one of Pattern and Luhn.
type ErasureRule struct {
	Value     string `json:"value,omitempty"`     // A text, in any case. A long number also matches with separators.
	Attribute string `json:"attribute,omitempty"` // A key whose whole value is masked.
	Pattern   string `json:"pattern,omitempty"`   // An RE2 expression.
	// Luhn limits Pattern to matches that pass the Luhn check. Alone, it selects payment card numbers.
	Luhn bool `json:"luhn,omitempty"`
}

// ErasureFilter selects records of Tenant. Any other field selects all if it is zero.
type ErasureFilter struct {
	Tenant   string    `json:"tenant"`
	Start    time.Time `json:"start,omitzero"`
	End      time.Time `json:"end,omitzero"`
	Signals  []string  `json:"signals,omitempty"`
	Services []string  `json:"services,omitempty"`
}

// ErasureRequest is the input of PreviewErasure and StartErasure.
type ErasureRequest struct {
	ErasureFilter
	Rules []ErasureRule `json:"rules"`
	// RevokeSnapshots ends the snapshots that have unmasked rows, instead of waiting for them.
	RevokeSnapshots bool `json:"revoke_snapshots,omitempty"`
}

// ErasurePreview is the result of a dry run.
type ErasurePreview struct {
	MatchedRows  map[string]int64 `json:"matched_rows"` // By signal.
	MatchedParts int64            `json:"matched_parts"`
	Start        time.Time        `json:"start,omitzero"` // Start and End enclose the matched rows.
	End          time.Time        `json:"end,omitzero"`
	// IdentityRows have a match in the name of their service, host, source or instance, which is not masked.
	IdentityRows int64 `json:"identity_rows"`
	ScannedParts int64 `json:"scanned_parts"`
	ScannedBytes int64 `json:"scanned_bytes"`
	LostParts    int64 `json:"lost_parts"` // They have no copy to scan.
	Snapshots    int   `json:"snapshots"`  // That the erasure would wait for.
	// UnmatchedRules has the index of each rule with a Value that no row has.
	UnmatchedRules []int `json:"unmatched_rules,omitempty"`
}

// The values of Erasure.State. The first four are those of a running erasure, in order.
const (
	ErasureMaskingRows        = "masking_rows"
	ErasureAwaitingSnapshots  = "awaiting_snapshots"
	ErasureMaskingDerivedData = "masking_derived_data"
	ErasureDeletingCopies     = "deleting_copies"
	ErasureComplete           = "complete"
	ErasureIncomplete         = "incomplete" // It has ended, and Erasure.Remaining says where the values can still be.
	ErasureCanceled           = "canceled"
	ErasureInterrupted        = "interrupted" // The cluster was restored from a backup that was written while it ran.
)

// Erasure is the progress of an erasure. It never has the rules.
type Erasure struct {
	ID string `json:"id"`
	ErasureFilter
	RevokeSnapshots bool      `json:"revoke_snapshots"`
	State           string    `json:"state"`
	Canceled        bool      `json:"canceled,omitempty"` // It masks no more rows, and will end as ErasureCanceled.
	WaitsFor        string    `json:"waits_for,omitempty"`
	Remaining       []string  `json:"remaining,omitempty"`
	StartedAt       time.Time `json:"started_at"`
	EndedAt         time.Time `json:"ended_at,omitzero"`
	MaskedRows      int64     `json:"masked_rows"`
	MaskedParts     int64     `json:"masked_parts"`
	// MaskedDerivedRows are stored reports, incidents, alert states and audit records.
	MaskedDerivedRows int64 `json:"masked_derived_rows"`
	ScannedParts      int64 `json:"scanned_parts"` // Each masked part is scanned once more.
	ScannedBytes      int64 `json:"scanned_bytes"`
	PendingBytes      int64 `json:"pending_bytes"` // Of the parts that the current state has yet to scan.
	// UnmatchedRules has, at the end, the index of each rule with a Value that no stored record had.
	UnmatchedRules []int `json:"unmatched_rules,omitempty"`
}

// IsRunning reports whether the erasure has not ended.
func (e *Erasure) IsRunning() bool {
	return e.State != ErasureComplete && e.State != ErasureIncomplete && e.State != ErasureCanceled && e.State != ErasureInterrupted
}

// PreviewErasure counts the rows that StartErasure would change. It takes as long as their scan.
func (c *Client) PreviewErasure(ctx context.Context, request ErasureRequest) (preview ErasurePreview, err error) {
	_, err = c.Call(ctx, http.MethodPost, erasuresPath+"/preview", request, &preview)
	return preview, err
}

// StartErasure begins to mask values in stored data, irreversibly. A retry can begin a second, equal erasure.
func (c *Client) StartErasure(ctx context.Context, request ErasureRequest) (erasure Erasure, err error) {
	_, err = c.Call(ctx, http.MethodPost, erasuresPath, request, &erasure)
	return erasure, err
}

// ListErasures returns those of all tenants, oldest first.
func (c *Client) ListErasures(ctx context.Context) ([]Erasure, error) {
	var response struct {
		Erasures []Erasure `json:"erasures"`
	}
	_, err := c.Call(ctx, http.MethodGet, erasuresPath, nil, &response)
	return response.Erasures, err
}

func (c *Client) callErasure(ctx context.Context, method, id, suffix string) (erasure Erasure, err error) {
	_, err = c.Call(ctx, method, erasuresPath+"/"+url.PathEscape(id)+suffix, nil, &erasure)
	return erasure, err
}

// GetErasure returns the progress of an erasure.
func (c *Client) GetErasure(ctx context.Context, id string) (Erasure, error) {
	return c.callErasure(ctx, http.MethodGet, id, "")
}

// RevokeErasureSnapshots sets ErasureRequest.RevokeSnapshots of a running erasure.
func (c *Client) RevokeErasureSnapshots(ctx context.Context, id string) (Erasure, error) {
	return c.callErasure(ctx, http.MethodPost, id, "/revoke-snapshots")
}

// CancelErasure ends the scan of an erasure. The rows that it has masked stay so, and it still masks their quotes in
// derived data. A second call ends that too. Canceling one that has ended so is not an error.
func (c *Client) CancelErasure(ctx context.Context, id string) (Erasure, error) {
	erasure, err := c.callErasure(ctx, http.MethodPost, id, "/cancel")
	if IsRefusal(err, http.StatusConflict) {
		if current, lookupErr := c.GetErasure(ctx, id); lookupErr == nil && current.State == ErasureCanceled {
			return current, nil
		}
	}
	return erasure, err
}
