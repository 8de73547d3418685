package scan

import (
	"context"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/part"
	"github.com/epochstore/epochstore/internal/part/logbody"
	"github.com/epochstore/epochstore/internal/query/kernel"
	"github.com/epochstore/epochstore/internal/wire"
)

// Shape is a typed request without its tenant, snapshot, times and page. It is sent to other nodes.
type Shape struct {
	Signal           model.Signal
	Conditions       []kernel.Condition `cbor:",omitempty"`
	Selector         string             `cbor:",omitempty"`
	SelectorArgument []byte             `cbor:",omitempty"`
	Grouping         *kernel.Grouping   `cbor:",omitempty"`
	Fields           []string           `cbor:",omitempty"`
	Columns          []string           `cbor:",omitempty"`
	Distinct         bool               `cbor:",omitempty"`
	// SelectsRecordedPoints gives staleness markers no values, and omits from an aggregate the rows that are no points.
	SelectsRecordedPoints bool `cbor:",omitempty"`
	// SelectorRegexBytes is the memory of the regular expressions in SelectorArgument.
	SelectorRegexBytes int64 `cbor:",omitempty"`
	// RejectsReplicas fails an aggregate that selects a point with a replica label; see NeedsReplicaSelection.
	// Replicas also belongs to an aggregate, and Subset to a scan.
	RejectsReplicas bool              `cbor:",omitempty"`
	Replicas        *ReplicaSelection `cbor:",omitempty"`
	Subset          *RowSubset        `cbor:",omitempty"`
}

// Program is a compiled shape. It is immutable.
type Program struct {
	Shape
	Encoded []byte
	hash    xxh3.Uint128
	// The hashes of an aggregate without its filters on the service, and also without its step.
	partialHash, indexHash xxh3.Uint128

	servicePredicates []*kernel.Predicate // A part evaluates these on its index.
	traceIDPredicates []*kernel.Predicate // Lists and samples, which a part evaluates on its encoded IDs.
	columnPredicates  []*kernel.Predicate
	bodyPredicates    []*kernel.Predicate // Evaluated last, because a part has to rebuild each body.
	valueSearches     []model.ValueSearch // Implied by columnPredicates and selector.
	selector          Selector
	bodyView          *logbody.View
	Aggregation       *kernel.Aggregation
	projection        *kernel.Projection
	regexBytes        int64

	filterColumns []string // What columnPredicates and selector read.
	Services      []string // Sorted and distinct. If not empty, no other service matches.
}

// Compile validates source.
func (e *Executor) Compile(source Shape) (*Program, error) {
	p := &Program{Shape: source, Encoded: wire.Marshal(source)}
	p.hash = xxh3.Hash128(p.Encoded)
	if source.Signal >= model.SignalCount {
		return nil, model.Errorf(model.CodeInvalidArgument, "signal=%d is not one of metrics, traces, logs",
			source.Signal)
	}
	var err error
	if p.regexBytes, err = source.measureRegexes(); err != nil {
		return nil, err
	}
	predicates, err := kernel.CompilePredicates(source.Signal, source.Conditions)
	if err != nil {
		return nil, err
	}
	for _, predicate := range predicates {
		p.addPredicate(predicate)
	}
	if source.Selector != "" {
		p.selector, err = e.compileSelector(source.Selector, source.SelectorArgument)
		if err != nil {
			return nil, err
		}
	}
	p.valueSearches = append(p.valueSearches, p.selector.Values...)
	if source.Subset != nil && p.selector.Runs != nil {
		p.selector.Runs = source.Subset.restrictRuns(p.selector.Runs)
	}
	if source.Replicas != nil {
		p.filterColumns = append(p.filterColumns, replicaColumns...)
	}
	if p.selector.Narrow != nil {
		sharedShape := source
		sharedShape.SelectorArgument = p.selector.SharedArgument
		p.hash = xxh3.Hash128(wire.Marshal(sharedShape))
	}
	p.filterColumns = append(p.filterColumns, p.selector.FilterColumns...)
	if p.selector.MatchOrigin != nil || source.Distinct {
		p.filterColumns = append(p.filterColumns, block.ColumnOrigin, block.ColumnSeries)
	}
	if source.Grouping != nil {
		p.partialHash, p.indexHash = hashAggregate(source)
		p.Aggregation, err = kernel.CompileAggregation(source.Signal, *source.Grouping)
	} else {
		p.projection, err = kernel.CompileProjection(source.Signal, source.Fields)
	}
	if err != nil {
		return nil, err
	}
	p.bodyView = p.selectBodyView()
	return p, nil
}

// ReserveMemory accounts for the regular expressions of p until release is called, which it must be after an error too.
func (p *Program) ReserveMemory(ctx context.Context) (release func(), err error) {
	return kernel.ReserveRegexMemory(ctx, p.regexBytes)
}

// measureRegexes returns the memory of all regular expressions without compiling them, or the error of a limit.
func (s *Shape) measureRegexes() (sizeBytes int64, err error) {
	sizeBytes, err = kernel.CheckConditions(s.ListConditions())
	return sizeBytes + s.SelectorRegexBytes, err
}

// ListConditions returns the conditions of the filter and of all measures.
func (s *Shape) ListConditions() []kernel.Condition {
	conditions := slices.Clip(s.Conditions)
	for index := 0; s.Grouping != nil && index < len(s.Grouping.Measures); index++ {
		conditions = append(conditions, s.Grouping.Measures[index].Conditions...)
	}
	return conditions
}

func (p *Program) addPredicate(predicate *kernel.Predicate) {
	columns := predicate.AppendColumns(nil)
	acceptedTexts, isList := predicate.GetAcceptedStrings()
	switch {
	case predicate.Field == kernel.FieldService:
		p.servicePredicates = append(p.servicePredicates, predicate)
		if isList && len(p.Services) == 0 {
			for _, service := range acceptedTexts {
				p.Services = append(p.Services, string(service))
			}
			p.Services = slices.Compact(p.Services)
		}
	case predicate.Field == kernel.FieldTraceID && (isList || predicate.Op == kernel.OpSample):
		p.traceIDPredicates = append(p.traceIDPredicates, predicate)
	case slices.Contains(columns, block.ColumnBody):
		p.bodyPredicates = append(p.bodyPredicates, predicate)
	default:
		p.columnPredicates, p.filterColumns = append(p.columnPredicates, predicate), append(p.filterColumns, columns...)
		if search, ok := part.NewValueSearch(predicate.ListAttributeTexts(), false); ok && p.Signal != model.Metrics {
			p.valueSearches = append(p.valueSearches, search)
		}
	}
}

// BuildSelector returns the parts and log ranges to plan for the rows of p in times.
func (p *Program) BuildSelector(tenant string, times model.TimeRange) catalog.Selector {
	selector := catalog.Selector{
		Tenant: tenant, Signals: []model.Signal{p.Signal}, Times: times, Services: p.Services, Values: p.valueSearches,
	}
	for _, predicate := range p.traceIDPredicates {
		if traceIDs, isList := predicate.GetAcceptedStrings(); isList {
			selector.TraceIDs = traceIDs
		}
	}
	for _, predicate := range p.bodyPredicates {
		if predicate.Field == kernel.FieldBody && predicate.Op != kernel.OpEqual { // That can also match a number.
			selector.Substrings = append(selector.Substrings, predicate.GetRequiredStrings()...)
		}
	}
	return selector
}

// ListServices returns the sorted services to which conditions restrict a request, or nil if it can select any.
func ListServices(signal model.Signal, conditions []kernel.Condition) ([]string, error) {
	if _, err := kernel.CheckConditions(conditions); err != nil {
		return nil, err
	}
	var p Program
	predicates, err := kernel.CompilePredicates(signal, conditions)
	for _, predicate := range predicates {
		p.addPredicate(predicate)
	}
	return p.Services, err
}

func hashAggregate(source Shape) (partialHash, indexHash xxh3.Uint128) {
	grouping := *source.Grouping
	stepNanos := grouping.StepNanos
	source.Grouping, grouping.StepNanos = &grouping, 0
	source.Conditions = slices.DeleteFunc(slices.Clone(source.Conditions), func(condition kernel.Condition) bool {
		return condition.Field == kernel.FieldService
	})
	data := wire.Marshal(source)
	return xxh3.Hash128(binary.AppendVarint(data, stepNanos)), xxh3.Hash128(data)
}
