package query

import (
	"bytes"
	"encoding/json"
	"errors"
	"math"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/catalog"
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

	OpCountDistinct = kernel.OpCountDistinct
	OpIncrease      = kernel.OpIncrease
)

// The values of Request.Order.
const (
	OrderAscending  = "asc"
	OrderDescending = "desc"
)

// Request is a client.QueryRequest with its signal parsed and its times resolved. It has the same JSON form.
type Request struct {
	Snapshot   string // Resolved by the caller; the Engine ignores it.
	Signal     model.Signal
	Start      model.Time
	End        model.Time
	Filter     []Filter
	GroupBy    []string
	Step       string // In a form of model.ParseDuration.
	Aggregates []Aggregate
	Fields     []string // Restricts record rows to time and these fields.
	OrderBy    *int     // An index of Aggregates.
	Order      string   // Default OrderAscending, or OrderDescending with OrderBy.
	Limit      int      // Default DefaultLimit.
	Cursor     string

	// CountsEachReplica gives an aggregate the points of all redundant servers, as if it named an IsReplicaField.
	// It has no JSON form.
	CountsEachReplica bool `cbor:",omitempty"`
}

// ParseRequest decodes a request whose times, in filters too, can be offsets from now.
func ParseRequest(data []byte, now model.Time) (request Request, err error) {
	if err := request.decodeJSON(data, now); err != nil {
		return request, err
	}
	err = resolveFilterTimes(request.Filter, now)
	for index := 0; index < len(request.Aggregates) && err == nil; index++ {
		err = resolveFilterTimes(request.Aggregates[index].Filter, now)
	}
	return request, err
}

// MarshalJSON returns the body of POST /api/v1/query.
func (r Request) MarshalJSON() ([]byte, error) {
	return json.Marshal(client.QueryRequest{
		Snapshot: r.Snapshot, Signal: client.Signal(r.Signal.String()), Start: r.Start.UTC(), End: r.End.UTC(),
		Filter: r.Filter, GroupBy: r.GroupBy, Step: r.Step, Aggregates: r.Aggregates, Fields: r.Fields,
		OrderBy: r.OrderBy, Order: r.Order, Limit: r.Limit, Cursor: r.Cursor,
	})
}

// UnmarshalJSON requires signal, and makes an absent start or end unbounded.
func (r *Request) UnmarshalJSON(data []byte) error {
	return r.decodeJSON(data, model.Time(time.Now().UnixNano()))
}

func (r *Request) decodeJSON(data []byte, now model.Time) error {
	var body struct {
		client.QueryRequest
		Start model.TimeText `json:"start"`
		End   model.TimeText `json:"end"`
	}
	data = bytes.TrimPrefix(data, []byte("\ufeff"))
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.UseNumber()
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&body); err != nil {
		return model.Errorf(model.CodeInvalidArgument, "the query is not valid JSON of the expected form: %v", err)
	}
	if len(bytes.TrimSpace(data[decoder.InputOffset():])) > 0 {
		return model.Errorf(model.CodeInvalidArgument, "the query has data after its JSON object, at offset=%d",
			decoder.InputOffset())
	}
	if body.Signal == "" {
		return model.Errorf(model.CodeInvalidArgument, "signal is required: one of metrics, traces, logs")
	}
	signal, signalErr := model.ParseSignal(string(body.Signal))
	start, startErr := body.Start.Resolve(now, math.MinInt64)
	end, endErr := body.End.Resolve(now, math.MaxInt64)
	*r = Request{
		Snapshot: body.Snapshot, Signal: signal, Start: start, End: end, Filter: body.Filter, GroupBy: body.GroupBy,
		Step: body.Step, Aggregates: body.Aggregates, Fields: body.Fields, Order: body.Order, Limit: body.Limit,
		OrderBy: body.OrderBy, Cursor: body.Cursor,
	}
	return errors.Join(signalErr, startErr, endErr)
}

// Filter is a condition on one field. Its Value is a string, bool, json.Number, int, int64, float64 or model.Time, or
// for OpIn a []any or []string.
type Filter = client.Filter

// Aggregate is one number computed for each group.
type Aggregate = client.Aggregate

// Result is one page of rows.
type Result struct {
	Snapshot   string
	Rows       []Row
	NextCursor string
	// HasReplicas means that Rows also depend on the points outside the request's range, within AddReplicaMargin.
	HasReplicas bool `json:"-"`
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
	// AfterEpoch, unless it is nil, excludes the rows of that earlier epoch. The scan fails with CodeGone once merges
	// have replaced the parts that were flushed since, which takes at least catalog.RecentEpochLifetime.
	AfterEpoch *catalog.Epoch
	// SelectorRegexBytes is the memory of the regular expressions in SelectorArgument, which each node reserves.
	SelectorRegexBytes int64
	// ResponseBytes, if positive, is about how much all nodes together should send at once. The scan is then slower.
	ResponseBytes int64
}
