package investigate

import (
	"context"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/investigate/analysis"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/totals"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// minLargeScopeEvidence is the lowest threshold of a scope whose totals are compared.
var minLargeScopeEvidence = detect.ComputeMinEvidence(smallScopeSize)

var (
	// vectorExamination has the totals of each service in one cell, which serve every window with that cell.
	vectorExamination = examination{"totals", reader.buildVectors}
	// regressionExamination has an entry for each service whose totals are worse in the current window of a
	// layout, or that lacks a baseline.
	regressionExamination = examination{"regressions", reader.compareVectors}
)

// compareTotals returns the entries of the regressionExamination for the services of task. It omits the regressions
// that the record of the snapshot has judged, which in a wide fault are those of most services.
func (r reader) compareTotals(ctx context.Context, task servicesTask) ([]findingsEntry, error) {
	record, err := r.loadRecord(ctx)
	if err != nil {
		return nil, err
	}
	current := task.Layout.getWindows().current
	isJudged := func(service string) bool {
		return record != nil && (len(record.Signs[service]) > 0 && !task.ListsAllRegressions ||
			slices.ContainsFunc(record.Episodes, func(episode *analysis.Episode) bool {
				return episode.Times.Overlaps(current) && episode.HasMember(service)
			}))
	}
	partitionTask := servicesTask{Partitions: task.Partitions, Layout: task.Layout, MinEvidence: task.MinEvidence}
	if len(task.Services) > 0 { // Scopes of all sizes share the entries of the lowest threshold.
		partitionTask.MinEvidence = minLargeScopeEvidence
		for _, service := range task.Services {
			partitionTask.Partitions = append(partitionTask.Partitions, rollup.GetPartition(r.snapshot.Tenant, service))
		}
		partitionTask.Partitions = slices.Compact(slices.Sorted(slices.Values(partitionTask.Partitions)))
	}
	lists, err := regressionExamination.loadEntries(ctx, r, partitionTask)
	return slices.DeleteFunc(slices.Concat(lists...), func(entry findingsEntry) bool {
		return len(task.Services) > 0 && !slices.Contains(task.Services, entry.service) ||
			!entry.lacksBaseline && isJudged(entry.service)
	}), err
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
	loadCell := func(ctx context.Context, cell int) (err error) {
		times := task.Layout.Grids.GetCellTimes(cell)
		entriesByCell[cell], err = vectorExamination.loadEntries(ctx, r, servicesTask{
			Partitions: task.Partitions, isReadOnce: true,
			Layout: cellLayout{Grids: summary.Grids{summary.NewGrid(times, times.End-times.Start)}},
		})
		return err
	}
	return entriesByCell, admission.ForEach(ctx, len(entriesByCell), readConcurrency, loadCell)
}

// vectorStep computes the vectors of each cell of a layout ahead of the requests that compare them.
var vectorStep = remoteStep[struct{}]{"investigate.totals.1",
	func(r reader, ctx context.Context, task servicesTask) ([]struct{}, error) {
		_, err := r.loadVectors(ctx, task)
		return nil, err
	}}

func (r reader) compareVectors(ctx context.Context, task servicesTask) (regressed []findingsEntry, _ error) {
	entriesByCell, err := r.loadVectors(ctx, task)
	if err != nil {
		return nil, err
	}
	cells := make([]totals.Cell, len(entriesByCell))
	loadCells := func(partitionIndex int, service string) {
		for cell := range cells {
			times := task.Layout.Grids.GetCellTimes(cell)
			cells[cell] = totals.Cell{Seconds: time.Duration(times.End - times.Start).Seconds()}
			if entry := findEntry(entriesByCell[cell][partitionIndex], service); entry != nil {
				cells[cell].Vector = entry.totals
			}
		}
	}
	err = admission.Run(ctx, func(context.Context) error {
		for partitionIndex := range task.Partitions {
			for _, service := range listPartitionServices(entriesByCell, partitionIndex) {
				loadCells(partitionIndex, service)
				lacksBaseline := totals.LacksBaseline(cells, task.Layout.CurrentStart)
				if lacksBaseline || totals.HasRegression(cells, task.Layout.CurrentStart, task.MinEvidence) {
					regressed = append(regressed, findingsEntry{service: service, lacksBaseline: lacksBaseline})
				}
			}
		}
		return nil
	})
	return regressed, err
}

func listPartitionServices(entriesByCell [][][]findingsEntry, partitionIndex int) (names []string) {
	for _, lists := range entriesByCell {
		for _, entry := range lists[partitionIndex] {
			names = append(names, entry.service)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// layOutTotals returns the cells of selectBaselineTotals, and those of selectCurrentTotals that follow them. All
// requests of a minute with similar baselines share those.
func layOutTotals(windows windowPair, tickNanos int64) cellLayout {
	baseline, cells := selectBaselineTotals(windows.baseline), selectCurrentTotals(windows.current, tickNanos)
	current, baselineEnd := cells.GetTimes(), max(baseline.GetTimes().End, model.FloorTime(windows.baseline.End, minute))
	current.Start = max(current.Start, ceilTime(baselineEnd, cells.StepNanos))
	current.End = max(current.End, current.Start+cells.StepNanos)
	return cellLayout{
		Grids: summary.Grids{baseline, summary.NewGrid(current, cells.StepNanos)}, CurrentStart: baseline.CellCount,
	}
}

// selectBaselineTotals returns the last few of the longest cells that baseline contains, or else the minute of its
// middle. Each cell costs a read of every service, however long it is.
func selectBaselineTotals(baseline model.TimeRange) summary.Grid {
	const maxCellCount = 4
	for _, step := range slices.Backward(cellSteps[1:]) {
		times := model.TimeRange{Start: ceilTime(baseline.Start, step), End: model.FloorTime(baseline.End, step)}
		if times.Start = max(times.Start, times.End-maxCellCount*step); !times.IsEmpty() {
			return summary.NewGrid(times, step)
		}
	}
	middle := baseline.Start/2 + baseline.End/2
	return summary.NewGrid(model.TimeRange{Start: middle, End: middle + 1}, minute)
}

// selectCurrentTotals returns the last three settled cells before the tick or, if current has ended before those, of
// current. A regression without an onset is in any cells.
func selectCurrentTotals(current model.TimeRange, tickNanos int64) summary.Grid {
	const cellCount, longWindowNanos = 3, 20 * minute
	step, end := minute, tickNanos-minute/2
	if current.End-current.Start >= longWindowNanos {
		step = 5 * minute
	}
	if current.End < end-cellCount*step {
		end = current.End
	}
	end = model.FloorTime(end, step)
	return summary.NewGrid(model.TimeRange{Start: end - cellCount*step, End: end}, step)
}
