package scan

import (
	"context"
	"slices"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/part/logbody"
	"github.com/epochstore/epochstore/internal/query/kernel"
)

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
	bodies, err := c.reader.ReadRows(ctx, c.blockIndex, []string{block.ColumnBody}, rows)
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
