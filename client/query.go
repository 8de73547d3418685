package client

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"time"
)

// QueryRequest selects records, or groups of records if Aggregates is set.
type QueryRequest struct {
	Snapshot   string      `json:"snapshot,omitempty"` // Empty reads the newest epoch.
	Signal     Signal      `json:"signal"`
	Start      time.Time   `json:"start,omitzero"`
	End        time.Time   `json:"end,omitzero"` // Exclusive.
	Filter     []Filter    `json:"filter,omitempty"`
	GroupBy    []string    `json:"group_by,omitempty"`
	Step       string      `json:"step,omitempty"` // A Go duration string.
	Aggregates []Aggregate `json:"aggregates,omitempty"`
	Fields     []string    `json:"fields,omitempty"`   // Restricts records to time and these fields.
	OrderBy    *int        `json:"order_by,omitempty"` // The index of the aggregate that orders the groups.
	Order      string      `json:"order,omitempty"`    // "asc", the default without OrderBy, or "desc".
	Limit      int         `json:"limit,omitempty"`
	Cursor     string      `json:"cursor,omitempty"`
}

// Filter is a condition on one field. Op is =, !=, <, <=, >, >=, in, contains, regex or exists.
type Filter struct {
	Field string `json:"field"`
	Op    string `json:"op"`
	Value any    `json:"value,omitempty"`
}

// Aggregate is one number per group. Op is count, count_distinct, sum, min, max, avg, quantile or increase.
type Aggregate struct {
	Op     string   `json:"op"`
	Field  string   `json:"field,omitempty"`
	Q      *float64 `json:"q,omitempty"`
	Filter []Filter `json:"filter,omitempty"` // Restricts the rows of this aggregate alone.
}

// QueryResult is one page of rows.
type QueryResult struct {
	Response   `json:"-"`
	Snapshot   string            `json:"snapshot"`
	Rows       []json.RawMessage `json:"rows"` // Each is a record keyed by field name, or an AggregateRow.
	NextCursor string            `json:"next_cursor"`
}

// AggregateRow is one row of a query with aggregates. A value is a number, null, or a string for a number that JSON
// cannot represent.
type AggregateRow struct {
	Time   time.Time      `json:"time,omitzero"`
	Group  map[string]any `json:"group"`
	Values []any          `json:"values"`
}

// Query returns one page. For the next page, repeat the request with the result's Snapshot and NextCursor.
func (c *Client) Query(ctx context.Context, request QueryRequest) (result QueryResult, err error) {
	result.Response, err = c.Call(ctx, http.MethodPost, "/api/v1/query", request, &result)
	return result, err
}

// CountRecords returns the number of records that the snapshot, signal, time range and filter of request select.
func (c *Client) CountRecords(ctx context.Context, request QueryRequest) (int64, error) {
	result, err := c.Query(ctx, QueryRequest{
		Snapshot: request.Snapshot, Signal: request.Signal, Start: request.Start, End: request.End,
		Filter:     request.Filter,
		Aggregates: []Aggregate{{Op: "count"}},
	})
	if err != nil || len(result.Rows) == 0 {
		return 0, err
	}
	var row struct{ Values [1]int64 }
	if err := json.Unmarshal(result.Rows[0], &row); err != nil {
		return 0, fmt.Errorf("decode count row=%s: %w", result.Rows[0], err)
	}
	return row.Values[0], nil
}
