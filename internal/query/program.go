package query

import (
	"cmp"
	"encoding/json"
	"slices"
	"strconv"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query/kernel"
	"github.com/epochstore/epochstore/internal/wire"
)

// maxListLength limits each list of a request: filters, group-by fields, aggregates and fields.
const maxListLength = 256

// shape is a typed request without its tenant, snapshot, times and page. It is sent to other nodes.
type shape struct {
	Signal           model.Signal
	Conditions       []kernel.Condition `cbor:",omitempty"`
	Selector         string             `cbor:",omitempty"`
	SelectorArgument []byte             `cbor:",omitempty"`
	Grouping         *kernel.Grouping   `cbor:",omitempty"`
	Fields           []string           `cbor:",omitempty"`
	Columns          []string           `cbor:",omitempty"`
	Distinct         bool               `cbor:",omitempty"`
}

// program is a compiled shape. It is immutable.
type program struct {
	shape
	encoded []byte
	hash    xxh3.Uint128

	servicePredicates []*kernel.Predicate // A part evaluates these on its index.
	traceIDPredicates []*kernel.Predicate // Lists of accepted IDs, which a part evaluates on its filters and encoded IDs.
	columnPredicates  []*kernel.Predicate
	bodyPredicates    []*kernel.Predicate // Evaluated last, because a part has to rebuild each body.
	selector          Selector
	aggregation       *kernel.Aggregation
	projection        *kernel.Projection
	summaryTable      summaryTable

	filterColumns []string // What columnPredicates and selector read.
	services      []string // Sorted and distinct. If not empty, no other service matches.
}

func (e *Engine) compileProgram(source shape) (*program, error) {
	p := &program{shape: source, encoded: wire.Marshal(source)}
	p.hash = xxh3.Hash128(p.encoded)
	if source.Signal >= model.SignalCount {
		return nil, model.Errorf(model.CodeInvalidArgument, "signal=%d is not one of metrics, traces, logs", source.Signal)
	}
	predicates, err := kernel.CompilePredicates(source.Signal, source.Conditions)
	if err != nil {
		return nil, err
	}
	for _, predicate := range predicates {
		p.addPredicate(predicate)
	}
	if source.Selector != "" {
		if p.selector, err = e.compileSelector(source.Selector, source.SelectorArgument); err != nil {
			return nil, err
		}
	}
	if p.selector.MatchOrigin != nil || source.Distinct {
		p.filterColumns = append(p.filterColumns, block.ColumnOrigin, block.ColumnSeries)
	}
	if source.Grouping != nil {
		p.aggregation, err = kernel.CompileAggregation(source.Signal, *source.Grouping)
	} else {
		p.projection, err = kernel.CompileProjection(source.Signal, source.Fields)
	}
	if err != nil {
		return nil, err
	}
	p.summaryTable = chooseSummaryTable(&source)
	return p, nil
}

func (p *program) addPredicate(predicate *kernel.Predicate) {
	columns := predicate.AppendColumns(nil)
	accepted, isList := predicate.GetAcceptedStrings()
	switch {
	case predicate.Field == kernel.FieldService:
		p.servicePredicates = append(p.servicePredicates, predicate)
		if isList && len(p.services) == 0 {
			for _, service := range accepted {
				p.services = append(p.services, string(service))
			}
			p.services = slices.Compact(p.services)
		}
	case predicate.Field == kernel.FieldTraceID && isList:
		p.traceIDPredicates = append(p.traceIDPredicates, predicate)
	case slices.Contains(columns, block.ColumnBody):
		p.bodyPredicates = append(p.bodyPredicates, predicate)
	default:
		p.columnPredicates, p.filterColumns = append(p.columnPredicates, predicate), append(p.filterColumns, columns...)
	}
}

func (p *program) buildSelector(tenant string, times model.TimeRange) catalog.Selector {
	return catalog.Selector{Tenant: tenant, Signals: []model.Signal{p.Signal}, Times: times, Services: p.services}
}

// convertRequest validates what compileProgram does not.
func convertRequest(request *Request) (shape, error) {
	converted := shape{Signal: request.Signal, Fields: request.Fields}
	if err := validateRequest(request); err != nil {
		return converted, err
	}
	var err error
	if converted.Conditions, err = convertFilters(request.Filter); err != nil || len(request.Aggregates) == 0 {
		return converted, err
	}
	converted.Grouping = &kernel.Grouping{GroupBy: request.GroupBy}
	if request.Step != "" {
		step, err := time.ParseDuration(request.Step)
		if err != nil || step <= 0 {
			return converted, model.Errorf(model.CodeInvalidArgument, "step=%q is not a positive duration such as 10s", request.Step)
		}
		converted.Grouping.StepNanos = int64(step)
	}
	for _, aggregate := range request.Aggregates {
		measure := kernel.Measure{Op: aggregate.Op, Field: aggregate.Field}
		if aggregate.Op == OpQuantile {
			if aggregate.Q == nil {
				return converted, model.Errorf(model.CodeInvalidArgument, "aggregate op=%q needs q, such as 0.99", aggregate.Op)
			}
			measure.Quantile = *aggregate.Q
		}
		if measure.Conditions, err = convertFilters(aggregate.Filter); err != nil {
			return converted, err
		}
		converted.Grouping.Measures = append(converted.Grouping.Measures, measure)
	}
	return converted, nil
}

func validateRequest(request *Request) error {
	switch isAggregate := len(request.Aggregates) > 0; {
	case request.End < request.Start:
		return model.Errorf(model.CodeInvalidArgument, "end=%s is before start=%s", request.End, request.Start)
	case request.Limit < 0 || request.Limit > MaxLimit:
		return model.Errorf(model.CodeInvalidArgument, "limit=%d is outside [1, %d]", request.Limit, MaxLimit)
	case !slices.Contains([]string{"", OrderAscending, OrderDescending}, request.Order):
		return model.Errorf(model.CodeInvalidArgument, "order=%q is neither %s nor %s", request.Order, OrderAscending, OrderDescending)
	case !isAggregate && (len(request.GroupBy) > 0 || request.Step != ""):
		return model.Errorf(model.CodeInvalidArgument, "group_by=%q and step=%q need aggregates", request.GroupBy, request.Step)
	case isAggregate && len(request.Fields) > 0:
		return model.Errorf(model.CodeInvalidArgument, "fields=%q applies only to a query without aggregates", request.Fields)
	case max(len(request.GroupBy), len(request.Aggregates), len(request.Fields)) > maxListLength:
		return model.Errorf(model.CodeInvalidArgument, "group_by, aggregates and fields have %d, %d and %d entries; the limit is %d each",
			len(request.GroupBy), len(request.Aggregates), len(request.Fields), maxListLength)
	default:
		return nil
	}
}

func convertFilters(filters []Filter) ([]kernel.Condition, error) {
	if len(filters) > maxListLength {
		return nil, model.Errorf(model.CodeInvalidArgument, "filter has %d entries; the limit is %d", len(filters), maxListLength)
	}
	var conditions []kernel.Condition
	for _, filter := range filters {
		values, isList := filter.Value.([]any)
		if texts, isTextList := filter.Value.([]string); isTextList {
			isList = true
			for _, text := range texts {
				values = append(values, text)
			}
		}
		if isList != (filter.Op == OpIn) {
			return nil, model.Errorf(model.CodeInvalidArgument,
				"filter on field=%q has op=%q and value=%v: op \"in\", and no other, takes an array", filter.Field, filter.Op, filter.Value)
		}
		if !isList {
			values = []any{filter.Value}
		}
		if filter.Op == OpExists && filter.Value == nil {
			values[0] = true
		}
		condition := kernel.Condition{Field: filter.Field, Op: filter.Op}
		for _, value := range values {
			literal, ok := convertLiteral(value)
			if !ok {
				return nil, model.Errorf(model.CodeInvalidArgument,
					"filter on field=%q has value=%v, which is not a string, number, boolean or null", filter.Field, value)
			}
			condition.Literals = append(condition.Literals, literal)
		}
		conditions = append(conditions, condition)
	}
	return conditions, nil
}

func convertLiteral(value any) (literal block.Value, ok bool) {
	switch typed := value.(type) {
	case nil:
		return block.Value{Type: block.Nested}, true
	case string:
		return block.NewString(typed), true
	case bool:
		return block.NewBool(typed), true
	case int:
		return block.NewInt(int64(typed)), true
	case int64:
		return block.NewInt(typed), true
	case model.Time:
		return block.NewInt(int64(typed)), true
	case float64:
		return block.NewFloat(typed), true
	case json.Number:
		if integer, err := strconv.ParseInt(string(typed), 10, 64); err == nil {
			return block.NewInt(integer), true
		}
		float, err := typed.Float64()
		return block.NewFloat(float), err == nil
	default:
		return literal, false
	}
}

// page is the position and size of the requested rows within the whole result.
type page struct {
	kernel.Page
	SkipCount int // The number of records with AfterKey on previous pages.
}

func newPage(request *Request) page {
	return page{Page: kernel.Page{Limit: cmp.Or(request.Limit, DefaultLimit), Descending: request.Order == OrderDescending}}
}

// hashComputation identifies the rows of the page within the result of compiled.
func (p *page) hashComputation(compiled *program) xxh3.Uint128 {
	if p.Limit == 0 {
		return compiled.hash
	}
	return xxh3.Hash128(append(wire.Marshal(p), compiled.encoded...))
}
