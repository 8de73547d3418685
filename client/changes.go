package client

import (
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"strconv"
	"time"
)

// Change is a release, a configuration push or another event that log records show.
type Change struct {
	Time time.Time `json:"time"` // Of its first record.
	End  time.Time `json:"end"`  // Of its last record.
	Kind string    `json:"kind"`
	ID   string    `json:"id,omitempty"` // The version, revision, flag or migration.
	// Services have logged it, or are named by its records. It is empty for the change of a node, or of any service.
	Services []string `json:"services"`
	// Hosts has up to 8 of the HostCount instances that have logged it, or that its records name.
	Hosts       []string       `json:"hosts"`
	HostCount   int            `json:"host_count"`
	Summary     string         `json:"summary"`
	Records     []ChangeRecord `json:"records"` // Up to 3 of RecordCount, with different templates.
	RecordCount int            `json:"record_count"`
}

// ChangeRecord is a log record of a Change.
type ChangeRecord struct {
	Time    time.Time       `json:"time"`
	Service string          `json:"service"` // That has logged it.
	Text    string          `json:"text"`    // The message and the attributes.
	Query   json.RawMessage `json:"query"`   // Returns the whole record.
}

// The values of Trigger.Link.
const (
	LinkTime  = "time"  // Nothing else links the change to the fault.
	LinkTerm  = "term"  // Its records and the bad records name the same host, flag, version or setting.
	LinkHosts = "hosts" // Only the hosts that it has reached have the fault.
)

// Trigger is a change that can have started the fault of a Cause.
type Trigger struct {
	Change
	Probability float64 `json:"probability"` // If the rest of the cause is right.
	Link        string  `json:"link"`
}

// ChangeRequest describes a change. It needs Kind, and ID or Summary.
type ChangeRequest struct {
	// Kind is release, flag, configuration, migration, credential, scaling, infrastructure, job, restart, kubernetes or other.
	Kind       string            `json:"kind"`
	ID         string            `json:"id,omitempty"`       // What to revert: the version, revision, flag or migration.
	Services   []string          `json:"services,omitempty"` // Empty means that it can reach any.
	Hosts      []string          `json:"hosts,omitempty"`    // Set if it reaches only these hosts, pods or nodes.
	Summary    string            `json:"summary,omitempty"`
	Attributes map[string]string `json:"attributes,omitempty"`
	Time       time.Time         `json:"time,omitzero"` // Of its start. Default: now.
}

// ChangeReceipt confirms that a change is durable.
type ChangeReceipt struct {
	Time        time.Time `json:"time"`
	IsDuplicate bool      `json:"duplicate"`    // An equal request with the same time has stored it.
	CommitToken string    `json:"commit_token"` // For CreateSnapshot.
}

// RecordChange stores a change as one log record, also if it is retried. It needs an ingest key.
func (c *Client) RecordChange(ctx context.Context, request ChangeRequest) (receipt ChangeReceipt, err error) {
	if request.Time.IsZero() {
		request.Time = time.Now()
	}
	_, err = c.Call(ctx, http.MethodPost, "/api/v1/changes", request, &receipt)
	return receipt, err
}

// ChangeFilter selects changes. Every field is optional.
type ChangeFilter struct {
	Snapshot   string
	Start, End time.Time // Default: the last hour.
	Services   []string
	Kinds      []string // Default: all but "message", without periodic changes.
	Limit      int      // Default: 200.
}

// ChangeList is the result of ListChanges.
type ChangeList struct {
	Response `json:"-"`
	Snapshot string   `json:"snapshot"`
	Changes  []Change `json:"changes"` // The newest first.
	// IsTruncated means that the limit, or the bound on the records that are read, can have excluded changes.
	IsTruncated bool `json:"truncated"`
}

// GetCoverage is like QueryResult.GetCoverage, for the logs of all services.
func (l *ChangeList) GetCoverage() (status string, coveredThrough time.Time) {
	return parseCoverage(l.Header)
}

// ListChanges returns the recorded changes, those that other log records show, and the versions that have appeared.
func (c *Client) ListChanges(ctx context.Context, filter ChangeFilter) (list ChangeList, err error) {
	parameters := url.Values{"service": filter.Services, "kind": filter.Kinds, "snapshot": {filter.Snapshot}}
	for name, value := range map[string]time.Time{"start": filter.Start, "end": filter.End} {
		if !value.IsZero() {
			parameters.Set(name, value.Format(time.RFC3339Nano))
		}
	}
	if filter.Limit != 0 {
		parameters.Set("limit", strconv.Itoa(filter.Limit))
	}
	list.Response, err = c.Call(ctx, http.MethodGet, "/api/v1/changes?"+parameters.Encode(), nil, &list)
	return list, err
}
