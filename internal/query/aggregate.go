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
	units, release, err := c.planUnits(ctx, times)
	defer release()
	if err != nil {
		return err
	}
	table, ranges, err := c.aggregateCounts(ctx, units, times, retainedPage)
	if err != nil {
		return err
	}
	partials, err := c.fetchPartials(ctx, dispatch.Task{
		Kind: dispatch.KindAggregate, Units: dispatch.SelectUnits(units, ranges), Ranges: ranges, Page: retainedPage,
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
		use(table)
		table.Release()
		return nil
	})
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
