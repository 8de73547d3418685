package query

import (
	"bytes"
	"context"
	"slices"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query/kernel"
	"github.com/epochstore/epochstore/internal/query/scan"
)

// A wildcard omits the fields that have too many values, so a table holds all fields, each with the values that arrive
// first. If that exceeds the limit of a request, the groups are read in steps, twice: to count the values of each field,
// and for the rows. Only the size of the page then decides on a refusal.

// firstWildcardStepLimit lets one step show that a field has too many values.
const firstWildcardStepLimit = 2 * kernel.MaxWildcardValues

func (c *coordinator) canWalkWildcard() bool {
	return c.program.Aggregation != nil && c.program.Aggregation.IsWildcard() && c.distinctSpans == nil
}

// assembleWildcardPage is assemblePage for a wildcard. It reserves the rows in pageMemory.
func (c *coordinator) assembleWildcardPage(
	ctx context.Context, times model.TimeRange, page kernel.Page, pageMemory *admission.Account,
) (rows []Row, nextKey []byte, err error) {
	isOmitted := map[string]bool{} // By the prefix of a field's keys.
	var field []byte
	var rowCount, valueCount int // Of the fields before field, and of field.
	err = c.walkWildcard(ctx, times, page, isOmitted, func(key []byte, _ Row) (shouldContinue bool) {
		prefix, hasTooManyValues := kernel.SplitWildcardKey(key)
		if !bytes.Equal(prefix, field) {
			field, rowCount, valueCount = prefix, rowCount+valueCount, 0
		}
		if valueCount++; hasTooManyValues || valueCount > kernel.MaxWildcardValues {
			isOmitted[string(prefix)], valueCount = true, 0
		}
		return rowCount <= page.Limit
	})
	if err != nil {
		return nil, nil, err
	}
	rows = []Row{}
	var lastKey []byte
	var reserveErr error
	err = c.walkWildcard(ctx, times, page, isOmitted, func(key []byte, row Row) (shouldContinue bool) {
		if len(rows) == page.Limit {
			nextKey = lastKey
			return false
		}
		row.JSON = bytes.Clone(row.JSON) // It would retain the other rows of its step.
		rows, lastKey, reserveErr = append(rows, row), key, pageMemory.Reserve(int64(len(row.JSON)))
		return reserveErr == nil
	})
	if err != nil {
		return nil, nil, err
	}
	return rows, nextKey, reserveErr
}

// walkWildcard visits the groups after page.AfterKey in order, except those of the fields in isOmitted, which visit can
// extend.
func (c *coordinator) walkWildcard(
	ctx context.Context, times model.TimeRange, page kernel.Page, isOmitted map[string]bool,
	visit func(key []byte, row Row) (shouldContinue bool),
) error {
	for page.Limit = firstWildcardStepLimit; ; {
		var rows []Row
		var keys [][]byte
		var nextKey []byte
		err := c.aggregateRows(ctx, times, page, func(table *scan.Table) {
			rows, nextKey = table.ListRows(page)
			keys = table.ListKeys(page)
		})
		c.memory.ReleaseAll()
		if page.Limit > 1 && (admission.IsOverRequestLimit(err) || model.HasCode(err, model.CodeRateLimited)) {
			page.Limit = max(page.Limit/stepDivisor, 1)
			continue
		} else if err != nil {
			return err
		}
		for index, key := range keys {
			if prefix, _ := kernel.SplitWildcardKey(key); !isOmitted[string(prefix)] && !visit(key, rows[index]) {
				return nil
			}
		}
		if page.AfterKey = nextKey; nextKey == nil {
			return nil
		}
		if prefix, _ := kernel.SplitWildcardKey(nextKey); isOmitted[string(prefix)] && page.Descending {
			page.AfterKey = prefix
		} else if isOmitted[string(prefix)] {
			page.AfterKey = append(slices.Clip(prefix), 0xff)
		}
		if canGrowStep(ctx, measureRows(rows)) {
			page.Limit = min(2*page.Limit, MaxLimit)
		}
	}
}
