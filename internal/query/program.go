package query

import (
	"cmp"
	"slices"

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
	traceIDPredicates []*kernel.Predicate // Lists and samples, which a part evaluates on its encoded IDs.
	columnPredicates  []*kernel.Predicate
	bodyPredicates    []*kernel.Predicate // Evaluated last, because a part has to rebuild each body.
	selector          Selector
	aggregation       *kernel.Aggregation
	projection        *kernel.Projection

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
	case predicate.Field == kernel.FieldTraceID && (isList || predicate.Op == OpSample):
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
		step, err := model.ParseDuration(request.Step)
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
