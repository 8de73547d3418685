package query

import (
	"bytes"
	"encoding/json"
	"math"

	"github.com/epochstore/epochstore/internal/model"
)

// The limits of Request.Limit.
const (
	DefaultLimit = 1000
	MaxLimit     = 100_000
)

// The values of Filter.Op.
const (
	OpEqual          = "="
	OpNotEqual       = "!=" // Also matches rows without the field.
	OpLess           = "<"
	OpLessOrEqual    = "<="
	OpGreater        = ">"
	OpGreaterOrEqual = ">="
	OpIn             = "in"
	OpContains       = "contains"
	OpRegex          = "regex"  // RE2, unanchored.
	OpExists         = "exists" // Value is absent, true or false.
)

// The values of Aggregate.Op.
const (
	OpCount    = "count"
	OpSum      = "sum"
	OpMin      = "min"
	OpMax      = "max"
	OpAvg      = "avg"
	OpQuantile = "quantile"
)

// The values of Request.Order.
const (
	OrderAscending  = "asc"
	OrderDescending = "desc"
)

// Request is the body of POST /api/v1/query.
type Request struct {
	Snapshot   string       `json:"snapshot,omitempty"` // Resolved by the caller; the Engine ignores it.
	Signal     model.Signal `json:"signal"`
	Start      model.Time   `json:"start"`
	End        model.Time   `json:"end"`
	Filter     []Filter     `json:"filter,omitempty"`
	GroupBy    []string     `json:"group_by,omitempty"`
	Step       string       `json:"step,omitempty"` // A Go duration string.
	Aggregates []Aggregate  `json:"aggregates,omitempty"`
	Fields     []string     `json:"fields,omitempty"` // Restricts record rows to time and these fields.
	Order      string       `json:"order,omitempty"`  // Default OrderAscending.
	Limit      int          `json:"limit,omitempty"`  // Default DefaultLimit.
	Cursor     string       `json:"cursor,omitempty"`
}

// UnmarshalJSON requires signal, and makes an absent start or end unbounded.
func (r *Request) UnmarshalJSON(encoded []byte) error {
	type plainRequest Request
	const absentSignal = model.Signal(math.MaxUint8)
	decoded := plainRequest{Signal: absentSignal, Start: math.MinInt64, End: math.MaxInt64}
	decoder := json.NewDecoder(bytes.NewReader(encoded))
	decoder.UseNumber()
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&decoded); err != nil {
		return err
	}
	if decoded.Signal == absentSignal {
		return model.Errorf(model.CodeInvalidArgument, "signal is required: one of metrics, traces, logs")
	}
	*r = Request(decoded)
	return nil
}

// Filter is a condition on one field.
type Filter struct {
	Field string `json:"field"`
	Op    string `json:"op"`
	// Value is a string, bool, json.Number, int, int64, float64 or model.Time. For OpIn it is a []any or []string.
	Value any `json:"value,omitempty"`
}

// Aggregate is one number computed for each group.
type Aggregate struct {
	Op     string   `json:"op"`
	Field  string   `json:"field,omitempty"`  // Optional for OpCount, which then counts the rows that have it.
	Q      *float64 `json:"q,omitempty"`      // OpQuantile only.
	Filter []Filter `json:"filter,omitempty"` // Restricts the rows of this aggregate alone.
}

// Result is the response of POST /api/v1/query.
type Result struct {
	Snapshot   string `json:"snapshot"`
	Rows       []Row  `json:"rows"`
	NextCursor string `json:"next_cursor"`
}

// Row is one record or group. Its JSON form is the JSON field; the other fields are conveniences for callers
// in this process, and are not set by UnmarshalJSON.
type Row struct {
	JSON   json.RawMessage
	Time   model.Time // The time of the record, or the start of the step.
	Group  []any      // By index into GroupBy: nil, string, int64, float64, bool, or json.RawMessage for an array or map.
	Values []float64  // By index into Aggregates. NaN stands for null.
}

// MarshalJSON implements json.Marshaler.
func (r Row) MarshalJSON() ([]byte, error) { return r.JSON, nil }

// UnmarshalJSON implements json.Unmarshaler.
func (r *Row) UnmarshalJSON(encoded []byte) error {
	*r = Row{JSON: bytes.Clone(encoded)}
	return nil
}

// ScanRequest selects rows for Engine.Scan.
type ScanRequest struct {
	Signal model.Signal
	Times  model.TimeRange
	Filter []Filter
	// Columns lists block column names; nil selects all. A name that ends in "*" is a prefix. Time and origin are
	// always included, and series for metrics.
	Columns []string
	// Selector names a function given to Engine.RegisterSelector, which receives SelectorArgument. Optional.
	Selector         string
	SelectorArgument []byte
	// Distinct permits omitting all but one row of each (origin, series) pair, for label listings.
	Distinct bool
	// Limit, if positive, permits omitting all but the Limit oldest rows, or the newest if Descending. Rows that tie
	// with the last of these in time are all delivered. The caller still sorts and truncates.
	Limit      int
	Descending bool
}
