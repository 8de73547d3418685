package query

import (
	"cmp"
	"context"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query/dispatch"
	"github.com/epochstore/epochstore/internal/query/kernel"
	"github.com/epochstore/epochstore/internal/query/scan"
)

// listGroups returns a page of an aggregate query. Each node keeps only its own first groups of the page, which include
// its share of every group on the page. A wildcard and an order by an aggregate need all groups.
func (c *coordinator) listGroups(
	ctx context.Context, times model.TimeRange, page kernel.Page,
) (rows []Row, nextKey []byte, err error) {
	if c.distinctSpans != nil {
		return c.listDistinctGroups(ctx, times, page)
	}
	retainedPage := page
	if c.program.Aggregation.IsWildcard() || page.RankMeasure > 0 {
		retainedPage = kernel.Page{}
	}
	err = c.aggregateRows(ctx, times, retainedPage, func(table *scan.Table) { rows, nextKey = table.ListRows(page) })
	return rows, nextKey, err
}

// aggregateRows calls use with a table that has at least the groups of retainedPage, and is valid during the call.
func (c *coordinator) aggregateRows(
	ctx context.Context, times model.TimeRange, retainedPage kernel.Page, use func(*scan.Table),
) error {
	var table *scan.Table
	var ranges []model.TimeRange // Those that no step has read.
	return c.visitSteps(ctx, times, kernel.Page{}, func(step *dispatch.Plan) (err error) {
		if table == nil {
			if table, ranges, err = c.aggregateCounts(ctx, step, times, retainedPage); err != nil {
				return err
			}
		}
		stepRanges := intersectRanges(ranges, step.Times)
		if ranges, step.RemainingTimes = intersectRanges(ranges, step.RemainingTimes), (model.TimeRange{}); len(ranges) > 0 {
			step.RemainingTimes = ranges[0].Union(ranges[len(ranges)-1])
		}
		reader := *c // The partials of a step are not needed after it.
		reader.memory = admission.NewAccount(ctx)
		defer reader.memory.Close()
		partials, err := reader.fetchPartials(ctx, dispatch.Task{
			Kind: dispatch.KindAggregate, Units: dispatch.SelectUnits(step.Units, stepRanges), Ranges: stepRanges,
			Page: retainedPage,
		})
		if err != nil {
			return err
		}
		return admission.Run(ctx, func(ctx context.Context) error {
			for _, partial := range partials {
				if err := cmp.Or(table.MergePartial(partial), admission.Yield(ctx)); err != nil {
					return err
				}
			}
			if len(ranges) == 0 {
				use(table)
				table.Release()
			}
			return nil
		})
	})
}

// intersectRanges returns the nonempty intersections of times with the sorted and disjoint ranges.
func intersectRanges(ranges []model.TimeRange, times model.TimeRange) (intersections []model.TimeRange) {
	for _, current := range ranges {
		if current.Overlaps(times) {
			intersections = append(intersections, current.Intersect(times))
		}
	}
	return intersections
}

// fetchPartials returns the partial result of each node.
func (c *coordinator) fetchPartials(ctx context.Context, work dispatch.Task) ([][]byte, error) {
	return getResult(ctx, c, &work, func(ctx context.Context) (partials [][]byte, sizeBytes int64, err error) {
		responses, err := c.dispatch(ctx, work)
		for _, response := range responses {
			partials, sizeBytes = append(partials, response.Payload), sizeBytes+int64(len(response.Payload))
		}
		return partials, sizeBytes, err
	})
}
