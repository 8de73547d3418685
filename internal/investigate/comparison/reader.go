package comparison

import (
	"context"
	"reflect"
	"slices"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/query/kernel"
)

const (
	// maxFieldValues is the number of a field's most frequent values that are read from each side.
	maxFieldValues  = 1000
	readConcurrency = 4
)

// counts is the numbers of some records in the two sides.
type counts struct{ selection, baseline float64 }

func (c counts) add(other counts, factor float64) counts {
	return counts{c.selection + float64(factor*other.selection), c.baseline + float64(factor*other.baseline)}
}

// toSample describes the records of the selection as the bad ones among all.
func (c counts) toSample() changepoint.Sample {
	return changepoint.Sample{Sum: c.selection, Weight: c.selection + c.baseline}
}

// fieldCounts is the numbers of the records that have a field, and of those that match each of its literals.
type fieldCounts struct {
	present counts
	byValue map[any]counts
}

// term is a set of records, and what each of them adds to the counts.
type term struct {
	records query.Request
	weight  counts
}

// reader counts the records of both sides. Filters have no negation, so it subtracts their overlap from the baseline.
type reader struct {
	engine   *query.Engine
	snapshot catalog.Snapshot
	terms    []term // The selection, the baseline and, unless it is empty or the selection, their overlap.
}

func newReader(engine *query.Engine, snapshot catalog.Snapshot, request *Request) *reader {
	selection, baseline := request.Selection, request.Baseline
	if selection.Signal == model.Metrics && slices.ContainsFunc(slices.Concat(selection.Filter, baseline.Filter),
		func(filter query.Filter) bool { return query.IsReplicaField(filter.Field) }) {
		selection.CountsEachReplica, baseline.CountsEachReplica = true, true
	}
	terms := []term{{selection, counts{selection: 1}}, {baseline, counts{baseline: 1}}}
	overlap := selection
	overlap.Start, overlap.End = max(selection.Start, baseline.Start), min(selection.End, baseline.End)
	for _, filter := range baseline.Filter {
		if !slices.ContainsFunc(selection.Filter, func(other query.Filter) bool { return reflect.DeepEqual(filter, other) }) {
			overlap.Filter = append(slices.Clip(overlap.Filter), filter)
		}
	}
	if reflect.DeepEqual(overlap, selection) {
		terms[0].weight.baseline = -1
	} else if overlap.Start < overlap.End {
		terms = append(terms, term{overlap, counts{baseline: -1}})
	}
	return &reader{engine, snapshot, terms}
}

// hasRedundantPoints reports whether total, the counts of all records, omits points of redundant servers.
func (r *reader) hasRedundantPoints(ctx context.Context, total counts) (bool, error) {
	if side := r.terms[0].records; side.CountsEachReplica || side.Signal != model.Metrics {
		return false, nil
	}
	unmerged, all := reader{r.engine, r.snapshot, slices.Clone(r.terms)}, &candidate{}
	for index := range unmerged.terms {
		unmerged.terms[index].records.CountsEachReplica = true
	}
	err := unmerged.countCandidates(ctx, all)
	return all.counts != total, err
}

// visitGroups runs the aggregation of shape on every term, and calls visit with the rows in a fixed order.
func (r *reader) visitGroups(ctx context.Context, shape query.Request, visit func(row query.Row, weight counts)) error {
	results := make([]*query.Result, len(r.terms))
	err := admission.ForEach(ctx, len(r.terms), len(r.terms), func(ctx context.Context, index int) (err error) {
		request := r.terms[index].records
		request.GroupBy, request.Aggregates = shape.GroupBy, shape.Aggregates
		request.OrderBy, request.Limit = shape.OrderBy, shape.Limit
		results[index], err = r.engine.Execute(ctx, r.snapshot, request)
		return err
	})
	for index := 0; index < len(results) && err == nil; index++ {
		for _, row := range results[index].Rows {
			visit(row, r.terms[index].weight)
		}
	}
	return err
}

// countCandidates sets the exact counts of candidates.
func (r *reader) countCandidates(ctx context.Context, candidates ...*candidate) error {
	if len(candidates) == 0 {
		return nil
	}
	var shape query.Request
	for _, c := range candidates {
		c.counts = counts{}
		shape.Aggregates = append(shape.Aggregates, query.Aggregate{Op: query.OpCount, Filter: c.filters})
	}
	return r.visitGroups(ctx, shape, func(row query.Row, weight counts) {
		for index, c := range candidates {
			c.counts = c.add(weight, row.Values[index])
		}
	})
}

// countValues returns the counts by field and value. They omit a side in which the value is rare.
func (r *reader) countValues(ctx context.Context, field string) (map[string]fieldCounts, error) {
	shape := query.Request{
		GroupBy: []string{field}, Aggregates: []query.Aggregate{{Op: query.OpCount}}, OrderBy: new(0), Limit: maxFieldValues,
	}
	isWildcard := kernel.IsWildcardField(field)
	if isWildcard {
		shape.Limit = query.MaxLimit
	}
	table := map[string]fieldCounts{}
	return table, r.visitGroups(ctx, shape, func(row query.Row, weight counts) {
		if isWildcard {
			field, _ = row.Group[0].(string)
		}
		entry, groupValue := table[field], row.Group[len(row.Group)-1]
		if entry.byValue == nil {
			entry.byValue = map[any]counts{}
		}
		if groupValue != nil {
			entry.present = entry.present.add(weight, row.Values[0])
		}
		for value := range collectLiterals(groupValue) {
			entry.byValue[value] = entry.byValue[value].add(weight, row.Values[0])
		}
		table[field] = entry
	})
}
