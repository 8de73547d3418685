package scan

import (
	"context"
	"slices"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/part/logbody"
	"github.com/epochstore/epochstore/internal/query/kernel"
)

// pathView omits the String bodies, in which no field body.<path> has a value.
var pathView = new(logbody.View)

// selectBodyView returns what the result of p needs of bodies, or nil if that is their whole text.
func (p *Program) selectBodyView() *logbody.View {
	if p.Subset != nil { // Its hash must be equal in a memtable and a part, unlike a projection.
		return nil
	}
	if p.Grouping == nil {
		return p.selector.BodyView
	}
	fields := slices.Clone(p.Grouping.GroupBy)
	for _, measure := range p.Grouping.Measures {
		fields = append(fields, measure.Field)
		for _, condition := range measure.Conditions {
			fields = append(fields, condition.Field)
		}
	}
	if slices.Contains(fields, kernel.FieldBody) {
		return nil
	}
	return pathView
}

// readRows returns a block with the columns that match patterns, whose row i is rows[i] of c. view is optional.
func (c *chunk) readRows(
	ctx context.Context, patterns []string, rows []uint32, view *logbody.View,
) (*block.Block, error) {
	if c.memtable == nil {
		return c.reader.ReadRowsWithView(ctx, c.blockIndex, listColumnNames(c.getInfo(), patterns), rows, view)
	}
	source := c.memtable.Project(func(name string) bool { return matchColumnName(patterns, name) })
	if view == nil {
		return source.Take(rows), nil
	}
	return view.TakeRows(source, rows), nil
}

func (f *BodyFilter) filterChunk(ctx context.Context, c *chunk, rows []uint32) ([]uint32, error) {
	source, err := c.readRows(ctx, f.Columns, rows, f.View)
	if err != nil {
		return nil, err
	}
	return f.FilterRows(ctx, source, rows)
}

// filterPartBodies evaluates predicates on the encoded bodies where it can, and rebuilds only those that remain
// undecided.
func filterPartBodies(
	ctx context.Context, evaluator *kernel.Evaluator, c *chunk, predicates []*kernel.Predicate, rows []uint32,
) ([]uint32, error) {
	var searchPredicates, rowPredicates []*kernel.Predicate
	for _, predicate := range predicates {
		isDecided := predicate.Op == kernel.OpContains || predicate.GetAutomaton() != nil
		isSearched := predicate.Field == kernel.FieldBody && hasOnlyStringBodies(c.getInfo()) &&
			(isDecided || len(predicate.GetRequiredStrings()) > 0)
		if isSearched {
			searchPredicates = append(searchPredicates, predicate)
		}
		if !isSearched || !isDecided {
			rowPredicates = append(rowPredicates, predicate)
		}
	}
	var err error
	if len(searchPredicates) > 0 && len(rows) > 0 {
		rows, err = c.reader.FilterBodies(ctx, c.blockIndex, rows,
			func(bodies *logbody.Bodies, indexes []uint32) ([]uint32, error) {
				return searchBodies(bodies, searchPredicates, indexes)
			})
	}
	if err != nil || len(rowPredicates) == 0 || len(rows) == 0 {
		return rows, err
	}
	var view *logbody.View
	if !slices.ContainsFunc(rowPredicates, func(p *kernel.Predicate) bool { return p.Field == kernel.FieldBody }) {
		view = pathView
	}
	bodies, err := c.readRows(ctx, []string{block.ColumnBody}, rows, view)
	if err != nil {
		return nil, err
	}
	positions := applyPredicates(evaluator, rowPredicates, bodies, slices.Clone(block.GetRowSequence(len(rows))))
	for index, position := range positions {
		rows[index] = rows[position]
	}
	return rows[:len(positions)], nil
}

// searchBodies keeps the bodies that, for each predicate, match its automaton or else contain its longest required
// string.
func searchBodies(bodies *logbody.Bodies, predicates []*kernel.Predicate, indexes []uint32) (_ []uint32, err error) {
	for _, predicate := range predicates {
		if automaton := predicate.GetAutomaton(); automaton != nil {
			indexes, err = bodies.Match(automaton, indexes)
		} else {
			indexes, err = bodies.Search(predicate.GetRequiredStrings()[0], indexes)
		}
		if err != nil {
			return nil, err
		}
	}
	return indexes, nil
}
