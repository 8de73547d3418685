package query

import (
	"bytes"
	"encoding/json"
	"errors"
	"math"
	"time"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query/kernel"
)

// The limits of Request.Limit.
const (
	DefaultLimit = 1000
	MaxLimit     = 100_000
)

// The values of Filter.Op.
const (
	OpEqual          = kernel.OpEqual
	OpNotEqual       = kernel.OpNotEqual // Also matches rows without the field.
	OpLess           = kernel.OpLess
	OpLessOrEqual    = kernel.OpLessOrEqual
	OpGreater        = kernel.OpGreater
	OpGreaterOrEqual = kernel.OpGreaterOrEqual
	OpIn             = kernel.OpIn
	OpNotIn          = "not in" // Also matches rows without the field.
	OpContains       = kernel.OpContains
	OpRegex          = kernel.OpRegex  // RE2, unanchored.
	OpExists         = kernel.OpExists // Value is absent, true or false.
	OpSample         = kernel.OpSample // Value is the fraction of the distinct strings, such as trace IDs, that match.
)

// The values of Aggregate.Op.
const (
	OpCount    = kernel.OpCount
	OpSum      = kernel.OpSum
	OpMin      = kernel.OpMin
	OpMax      = kernel.OpMax
	OpAvg      = kernel.OpAvg
	OpQuantile = kernel.OpQuantile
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
	Step       string       `json:"step,omitempty"` // In a form of model.ParseDuration.
	Aggregates []Aggregate  `json:"aggregates,omitempty"`
	Fields     []string     `json:"fields,omitempty"` // Restricts record rows to time and these fields.
	Order      string       `json:"order,omitempty"`  // Default OrderAscending.
	Limit      int          `json:"limit,omitempty"`  // Default DefaultLimit.
	Cursor     string       `json:"cursor,omitempty"`
}

// ParseRequest decodes a request whose times, in filters too, can be offsets from now.
func ParseRequest(encoded []byte, now model.Time) (request Request, err error) {
	if err := request.decodeJSON(encoded, now); err != nil {
		return request, err
	}
	err = resolveFilterTimes(request.Filter, now)
	for index := 0; index < len(request.Aggregates) && err == nil; index++ {
		err = resolveFilterTimes(request.Aggregates[index].Filter, now)
	}
	return request, err
}

// UnmarshalJSON requires signal, and makes an absent start or end unbounded.
func (r *Request) UnmarshalJSON(encoded []byte) error {
	return r.decodeJSON(encoded, model.Time(time.Now().UnixNano()))
}

func (r *Request) decodeJSON(encoded []byte, now model.Time) error {
	type plainRequest Request
	const absentSignal = model.Signal(math.MaxUint8)
	decoded := struct {
		plainRequest
		Start model.TimeText `json:"start"`
		End   model.TimeText `json:"end"`
	}{plainRequest: plainRequest{Signal: absentSignal}}
	encoded = bytes.TrimPrefix(encoded, []byte("\ufeff"))
	decoder := json.NewDecoder(bytes.NewReader(encoded))
	decoder.UseNumber()
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&decoded); err != nil {
		return model.Errorf(model.CodeInvalidArgument, "the query is not valid JSON of the expected form: %v", err)
	}
	if len(bytes.TrimSpace(encoded[decoder.InputOffset():])) > 0 {
		return model.Errorf(model.CodeInvalidArgument, "the query has data after its JSON object, at offset=%d", decoder.InputOffset())
	}
	if decoded.Signal == absentSignal {
		return model.Errorf(model.CodeInvalidArgument, "signal is required: one of metrics, traces, logs")
	}
	start, startErr := decoded.Start.Resolve(now, math.MinInt64)
	end, endErr := decoded.End.Resolve(now, math.MaxInt64)
	*r = Request(decoded.plainRequest)
	r.Start, r.End = start, end
	return errors.Join(startErr, endErr)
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

// Row is one record or group.
type Row = kernel.Row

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
	// Limit, if positive, selects the Limit oldest rows, or the newest if Descending, and all that tie with the last
	// of these in time. The result is thus every selected row of a prefix of Times. The caller still sorts it.
	Limit      int
	Descending bool
}
