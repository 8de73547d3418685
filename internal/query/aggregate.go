package query

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/cache"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query/dispatch"
	"github.com/epochstore/epochstore/internal/query/kernel"
	"github.com/epochstore/epochstore/internal/query/scan"
	"github.com/epochstore/epochstore/internal/wire"
)

const minuteNanos = int64(time.Minute)

// maxSplitMinutes is the longest window whose aggregates are cached by minute. It can overlap one more minute.
const maxSplitMinutes = min(180, kernel.MaxRangeCount-1)

// splitByMinute returns the intersections of times with the minutes that it overlaps.
func splitByMinute(times model.TimeRange) []model.TimeRange {
	var ranges []model.TimeRange
	for start := times.Start; start < times.End; start = ranges[len(ranges)-1].End {
		end := times.End
		if remainingNanos := minuteNanos - (start%minuteNanos+minuteNanos)%minuteNanos; uint64(end-start) > uint64(remainingNanos) {
			end = start + remainingNanos
		}
		ranges = append(ranges, model.TimeRange{Start: start, End: end})
	}
	return ranges
}

// listGroups returns a page of an aggregate query. A query about particular services is computed and cached by
// minute, so that the overlapping windows of concurrent investigations share their scans. In any other, each node keeps
// only its own first groups of the page, which include its share of every group on the page.
func (c *coordinator) listGroups(ctx context.Context, times model.TimeRange, requested kernel.Page) (rows []Row, nextKey []byte, err error) {
	if c.distinctSpans != nil {
		return c.listDistinctGroups(ctx, times, requested)
	}
	units, release, err := c.planUnits(ctx, times)
	defer release()
	if err != nil {
		return nil, nil, err
	}
	ranges, retained := []model.TimeRange{times}, requested
	if c.program.Aggregation.IsWildcard() {
		retained = kernel.Page{}
	}
	counted, err := c.aggregateCounts(ctx, units, times, retained)
	if err != nil {
		return nil, nil, err
	}
	if counted != nil {
		rows, nextKey = counted.ListRows(requested)
		return rows, nextKey, nil
	}
	if len(c.program.Services) > 0 && uint64(times.End-times.Start) <= uint64(maxSplitMinutes*minuteNanos) {
		ranges, retained = splitByMinute(times), kernel.Page{}
	}
	keys, computation := make([]scan.ResultKey, len(ranges)), c.program.HashPage(retained)
	for index, hash := range dispatch.HashUnits(units, ranges) {
		keys[index] = scan.ResultKey{Kind: dispatch.KindAggregate, Tenant: c.tenant, Computation: computation, Times: ranges[index], Units: hash}
	}
	partials, err := c.engine.results.GetOrComputeBatch(ctx, keys, func(ctx context.Context, indexes []int) ([]cache.Sized[[]byte], error) {
		return c.fetchPartials(ctx, units, scan.PickElements(ranges, indexes), retained)
	})
	if err != nil {
		return nil, nil, err
	}
	table := scan.NewTable(c.program, []model.TimeRange{times}, retained, c.memory)
	err = admission.Run(ctx, func(ctx context.Context) error {
		for _, partial := range partials {
			if err := cmp.Or(table.Merge(0, partial), admission.Yield(ctx)); err != nil {
				return err
			}
		}
		rows, nextKey = table.ListRows(requested)
		return nil
	})
	return rows, nextKey, err
}

// fetchPartials returns the partial result of each range.
func (c *coordinator) fetchPartials(ctx context.Context, units []dispatch.Unit, ranges []model.TimeRange, retained kernel.Page) ([]cache.Sized[[]byte], error) {
	responses, err := c.dispatch(ctx, dispatch.Task{Kind: dispatch.KindAggregate, Units: dispatch.SelectUnits(units, ranges), Ranges: ranges, Page: retained})
	if err != nil {
		return nil, err
	}
	pieces := make([][][]byte, len(ranges))
	for _, received := range responses {
		reader := wire.NewReader(received.Payload)
		for index := range ranges {
			pieces[index] = append(pieces[index], reader.ReadBytes())
		}
		if err := reader.Err(); err != nil {
			return nil, err
		}
	}
	if len(ranges) == 1 {
		return scan.AttachSizes([][]byte{slices.Concat(pieces[0]...)}), nil // The caller merges it next.
	}
	partials, err := scan.MergePartials(c.program, ranges, retained, pieces, c.memory)
	return scan.AttachSizes(partials), err
}
