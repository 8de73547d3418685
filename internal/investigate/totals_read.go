package investigate

import (
	"context"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/totals"
	"github.com/epochstore/epochstore/internal/rollup"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// minLargeScopeEvidence is the lowest threshold of a scope whose totals are compared.
var minLargeScopeEvidence = detect.ComputeMinEvidence(smallScopeSize)

var (
	// vectorExamination has the totals of each service in one cell, which serve every window with that cell.
	vectorExamination = examination{"totals", reader.buildVectors}
	// regressionExamination has an entry for each service whose totals differ between the windows of a layout.
	regressionExamination = examination{"regressions", reader.compareVectors}
)

// listRegressedServices returns those of the services of task whose totals are worse in the current window.
func (r reader) listRegressedServices(ctx context.Context, task servicesTask) (names []string, _ error) {
	partitionTask := servicesTask{Partitions: task.Partitions, Layout: task.Layout, MinEvidence: task.MinEvidence}
	if len(task.Services) > 0 { // Scopes of all sizes share the entries of the lowest threshold.
		partitionTask.MinEvidence = minLargeScopeEvidence
		for _, service := range task.Services {
			partitionTask.Partitions = append(partitionTask.Partitions, rollup.GetPartition(r.snapshot.Tenant, service))
		}
		partitionTask.Partitions = slices.Compact(slices.Sorted(slices.Values(partitionTask.Partitions)))
	}
	lists, err := regressionExamination.loadEntries(ctx, r, partitionTask)
	for _, entry := range slices.Concat(lists...) {
		if len(task.Services) == 0 || slices.Contains(task.Services, entry.service) {
			names = append(names, entry.service)
		}
	}
	return names, err
}

func (r reader) buildVectors(ctx context.Context, task servicesTask) ([]findingsEntry, error) {
	timeline := task.Layout.buildTimeline()
	return mapRollups(ctx, r, task, detailTables, func(rollups *summary.Summary) findingsEntry {
		return findingsEntry{service: rollups.Service, totals: totals.BuildVector(timeline, rollups)}
	})
}

// loadVectors returns the entries of each cell of task.Layout, and of each of task.Partitions.
func (r reader) loadVectors(ctx context.Context, task servicesTask) ([][][]findingsEntry, error) {
	entriesByCell := make([][][]findingsEntry, task.Layout.Grids.CountCells())
	return entriesByCell, admission.ForEach(ctx, len(entriesByCell), readConcurrency, func(ctx context.Context, cell int) (err error) {
		times := task.Layout.Grids.GetCellTimes(cell)
		entriesByCell[cell], err = vectorExamination.loadEntries(ctx, r, servicesTask{
			Partitions: task.Partitions, isReadOnce: true,
			Layout: cellLayout{Grids: summary.Grids{summary.NewGrid(times, times.End-times.Start)}},
		})
		return err
	})
}

func (r reader) compareVectors(ctx context.Context, task servicesTask) (regressed []findingsEntry, _ error) {
	entriesByCell, err := r.loadVectors(ctx, task)
	if err != nil {
		return nil, err
	}
	cells := make([]totals.Cell, len(entriesByCell))
	hasRegression := func(partitionIndex int, service string) bool {
		for cell := range cells {
			times := task.Layout.Grids.GetCellTimes(cell)
			cells[cell] = totals.Cell{Seconds: time.Duration(times.End - times.Start).Seconds()}
			if entry := findEntry(entriesByCell[cell][partitionIndex], service); entry != nil {
				cells[cell].Vector = entry.totals
			}
		}
		return totals.HasRegression(cells, task.Layout.CurrentStart, task.MinEvidence)
	}
	err = admission.Run(ctx, func(context.Context) error {
		for partitionIndex := range task.Partitions {
			for _, service := range listBaselineServices(entriesByCell[:task.Layout.CurrentStart], partitionIndex) {
				if hasRegression(partitionIndex, service) {
					regressed = append(regressed, findingsEntry{service: service})
				}
			}
		}
		return nil
	})
	return regressed, err
}

func listBaselineServices(entriesByCell [][][]findingsEntry, partitionIndex int) (names []string) {
	for _, lists := range entriesByCell {
		for _, entry := range lists[partitionIndex] {
			names = append(names, entry.service)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}
