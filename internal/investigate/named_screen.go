package investigate

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// A scan of records runs on every node. The current rollups show which services need one for a named symptom.

// isShareNegligible reports whether no baseline can make a rise of the shares of the current cells.
func isShareNegligible(shares changepoint.Series) bool {
	// Fewer records can lack a symptom that has started before them and is still going on.
	const minRecordCount = 100
	return shares.Sum(changepoint.Interval{End: len(shares)}).Weight >= minRecordCount &&
		!slices.ContainsFunc(shares, func(share changepoint.Sample) bool {
			return share.Sum > 0 && share.Sum >= detect.NamedShareTest.MinDifference*share.Weight
		})
}

// layOutCurrentCells returns the cells that the details have in the current window.
func (a *scopeReader) layOutCurrentCells() cellLayout {
	layout := detailPrecision.layOutCells(a.windows)
	for ; layout.CurrentStart > 0; layout.Grids = layout.Grids[1:] {
		layout.CurrentStart -= layout.Grids[0].CellCount
	}
	return layout
}

// selectByRollups returns the sorted services for whose current tables isSelected is true.
func (a *scopeReader) selectByRollups(
	ctx context.Context, services []string, tables summary.Tables, isSelected func(*summary.Summary) bool,
) ([]string, error) {
	task := servicesTask{Services: services, Layout: a.layOutCurrentCells()}
	names, err := mapRollups(ctx, a.reader, task, tables, func(rollups *summary.Summary) []string {
		if isSelected(rollups) {
			return []string{rollups.Service}
		}
		return nil
	})
	return slices.Sorted(slices.Values(slices.Concat(names...))), err
}

// findMinDuration returns a duration that every span with symptom has at least, or 0.
func findMinDuration(symptom client.NamedSymptom) (minNanos int64) {
	for _, filter := range symptom.Filter {
		if getNamedSignal(symptom) == model.Traces && filter.Field == block.ColumnDuration &&
			(filter.Op == query.OpGreater || filter.Op == query.OpGreaterOrEqual) {
			if nanos, err := strconv.ParseFloat(fmt.Sprint(filter.Value), 64); err == nil && nanos > 0 {
				minNanos = max(minNanos, int64(min(nanos, math.MaxInt64/2)))
			}
		}
	}
	return minNanos
}

// screenDurations sets a.screenedServices to those of services with too few spans that are as slow as the symptom
// requires, and returns the others. It keeps all if the filter has optional fields, whose population the rollups lack.
func (a *namedStage) screenDurations(ctx context.Context, services []string) (_ []string, err error) {
	minNanos := findMinDuration(a.request.Symptom)
	if minNanos == 0 || len(listSelectiveFilters(a.request.Symptom)) > 0 {
		return services, nil
	}
	cellCount := a.layOutCurrentCells().Grids.CountCells()
	a.screenedServices, err = a.selectByRollups(ctx, services, summary.Operations, func(rollups *summary.Summary) bool {
		shares := make(changepoint.Series, cellCount)
		for _, operation := range rollups.Operations {
			for index := range operation.Cells {
				shares[index].Sum += float64(operation.Cells[index].CountPossiblySlower(minNanos))
				shares[index].Weight += float64(operation.Cells[index].Count)
			}
		}
		return isShareNegligible(shares)
	})
	return slices.DeleteFunc(slices.Clone(services), func(name string) bool {
		_, isScreened := slices.BinarySearch(a.screenedServices, name)
		return isScreened
	}), err
}

// findHealthMetricServices returns those of services whose rollups have a current point of the symptom's metric.
func (a *namedStage) findHealthMetricServices(ctx context.Context, services []string) ([]string, error) {
	return a.selectByRollups(ctx, services, summary.HealthMetrics, func(rollups *summary.Summary) bool {
		return slices.ContainsFunc(rollups.HealthMetrics, func(metric summary.Metric) bool {
			return metric.Name == a.request.Symptom.Metric
		})
	})
}
