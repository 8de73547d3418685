package query

import (
	"bytes"
	"context"
	"math"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query/dispatch"
	"github.com/epochstore/epochstore/internal/query/kernel"
	"github.com/epochstore/epochstore/internal/query/scan"
)

// listRecords returns a page of records. If more follow, nextKey and nextSkipCount locate the next page.
func (c *coordinator) listRecords(
	ctx context.Context, times model.TimeRange, page kernel.Page,
) (rows []Row, nextKey []byte, nextSkipCount int, err error) {
	if len(page.AfterKey) > 0 {
		times = page.RestrictRanks(times, page.ToRank(kernel.GetKeyTime(page.AfterKey)), math.MaxInt64)
	}
	longerPage := page
	longerPage.Limit++ // One more row shows whether another page follows.
	records, err := c.fetchRecords(ctx, times, longerPage)
	rows, nextKey, nextSkipCount = selectPage(page, records)
	return rows, nextKey, nextSkipCount, err
}

// selectPage returns the results of listRecords, given the sorted records from the start of p on.
func selectPage(p kernel.Page, records []kernel.Record) (rows []Row, nextKey []byte, nextSkipCount int) {
	rows, nextKey = make([]Row, 0, len(records)), p.AfterKey
	for _, r := range records {
		if len(rows) == p.Limit {
			return rows, nextKey, nextSkipCount
		}
		if !bytes.Equal(r.Key, nextKey) {
			nextKey, nextSkipCount = r.Key, 0
		}
		nextSkipCount++
		if nextSkipCount > p.SkipCount || !bytes.Equal(r.Key, p.AfterKey) {
			rows = append(rows, Row{JSON: r.Encoded, Time: model.Time(r.TimeNanos)})
		}
	}
	return rows, nil, 0
}

// fetchRecords returns the first records at or after page.AfterKey, in order. They are cached by the times that
// they span, so that windows which start with the same records share them.
func (c *coordinator) fetchRecords(
	ctx context.Context, times model.TimeRange, page kernel.Page,
) (records []kernel.Record, err error) {
	if c.distinctSpans != nil {
		return c.fetchDistinctRecords(ctx, times, page)
	}
	err = c.visitFirstRows(ctx, times, page, func(first firstRows, stepPage kernel.Page) error {
		stepRecords, err := c.fetchStepRecords(ctx, first, stepPage)
		records = append(records, stepRecords...)
		return err
	})
	return records, err
}

// fetchStepRecords is fetchRecords for one step of the plan.
func (c *coordinator) fetchStepRecords(
	ctx context.Context, first firstRows, page kernel.Page,
) (records []kernel.Record, err error) {
	if len(first.Units) == 0 {
		return nil, nil
	}
	work := dispatch.Task{
		Kind: dispatch.KindListRecords, Units: first.Units, Ranges: []model.TimeRange{first.Times}, Page: page,
	}
	if page.Limit > scan.MaxCachedRecords {
		return c.mergeRecords(ctx, work)
	}
	payload, err := getResult(ctx, c, &work, func(ctx context.Context) ([]byte, int64, error) {
		firstRecords, err := c.mergeRecords(ctx, work)
		payload := scan.EncodeRecords(firstRecords)
		return payload, int64(cap(payload)), err
	})
	if err == nil {
		err = scan.DecodeRecords(payload, func(r kernel.Record) { records = append(records, r) })
	}
	return records, err
}

func (c *coordinator) mergeRecords(ctx context.Context, work dispatch.Task) ([]kernel.Record, error) {
	responses, err := c.dispatch(ctx, work)
	selection := work.Page.NewRecordSelection()
	for _, response := range responses {
		if err == nil {
			err = scan.DecodeRecords(response.Payload, func(r kernel.Record) { selection.Add(r) })
		}
	}
	return selection.ListSorted(), err
}
