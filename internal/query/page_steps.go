package query

import (
	"bytes"
	"context"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query/kernel"
)

// The memory that a page takes on the way depends on how its rows are divided among nodes and blocks. A page that
// exceeds the limit of a request is therefore read again in steps, and only its own size decides on a refusal.
const stepDivisor = 4

// assemblePage returns a page of records or groups. If more follow, nextKey and nextSkipCount locate the next page.
func (c *coordinator) assemblePage(
	ctx context.Context, times model.TimeRange, page kernel.Page,
) (rows []Row, nextKey []byte, nextSkipCount int, err error) {
	pageMemory := admission.NewWorkingAccount(ctx)
	defer pageMemory.Close()
	for step := page; ; {
		var stepRows []Row
		stepRows, nextKey, nextSkipCount, err = c.readStep(ctx, times, step)
		if admission.IsOverRequestLimit(err) && c.canWalkWildcard() && page.RankMeasure == 0 {
			rows, nextKey, err = c.assembleWildcardPage(ctx, times, page, pageMemory)
			return rows, nextKey, 0, err
		}
		lacksMemory := admission.IsOverRequestLimit(err) ||
			step.Limit < page.Limit && model.HasCode(err, model.CodeRateLimited)
		if minLimit := c.getMinStepLimit(page); lacksMemory && step.Limit > minLimit {
			step.Limit = max(step.Limit/stepDivisor, minLimit)
			continue
		}
		stepBytes := measureRows(stepRows)
		if err == nil {
			err = pageMemory.Reserve(stepBytes)
		}
		if err != nil {
			return nil, nil, 0, err
		} else if step.Limit == page.Limit {
			return stepRows, nextKey, nextSkipCount, nil
		}
		if rows == nil {
			rows = make([]Row, 0, len(stepRows))
		}
		for _, row := range stepRows {
			row.JSON = bytes.Clone(row.JSON) // It would retain the records that other nodes offered.
			rows = append(rows, row)
		}
		if nextKey == nil || len(rows) == page.Limit {
			return rows, nextKey, nextSkipCount, nil
		}
		if canGrowStep(ctx, stepBytes) {
			step.Limit *= 2
		}
		step.AfterKey, step.SkipCount = bytes.Clone(nextKey), nextSkipCount
		step.Limit = min(step.Limit, page.Limit-len(rows))
	}
}

func canGrowStep(ctx context.Context, stepBytes int64) bool {
	return stepBytes < admission.GetRequestLimit(ctx)/(4*stepDivisor*stepDivisor)
}

// readStep is assemblePage in one attempt.
func (c *coordinator) readStep(
	ctx context.Context, times model.TimeRange, step kernel.Page,
) (rows []Row, nextKey []byte, nextSkipCount int, err error) {
	if c.distinctSpans == nil {
		defer c.memory.ReleaseAll()
	}
	if c.program.Aggregation == nil {
		return c.listRecords(ctx, times, step)
	}
	rows, nextKey, err = c.listGroups(ctx, times, step)
	return rows, nextKey, 0, err
}

// getMinStepLimit returns the limit of page if smaller steps would need as much memory.
func (c *coordinator) getMinStepLimit(page kernel.Page) int {
	if aggregation := c.program.Aggregation; aggregation != nil && (c.distinctSpans != nil || aggregation.IsWildcard() ||
		page.RankMeasure > 0 || len(aggregation.GroupBy) == 0 && aggregation.StepNanos == 0) {
		return page.Limit
	}
	return 1
}

func measureRows(rows []Row) (sizeBytes int64) {
	for index := range rows {
		sizeBytes += int64(len(rows[index].JSON))
	}
	return sizeBytes
}
