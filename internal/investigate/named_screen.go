package investigate

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/detect/metrics"
	"github.com/epochstore/epochstore/internal/investigate/named"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/wire"
)

// A scan of rows runs on every node, so the owners of the rollups screen each service for a named symptom first.

var namedStep = remoteStep[named.Screen]{"investigate.named.1", reader.screenNamedRollups}

// namedTask is the Argument of the namedStep.
type namedTask struct {
	Symptom json.RawMessage `cbor:"1,keyasint"` // A client.NamedSymptom.
	// FirstRecentCell is the first cell that a search without followUp.readsHistory reads.
	FirstRecentCell int `cbor:"2,keyasint"`
	// ScannedCellCount is the length of Screen.Populations.
	ScannedCellCount int `cbor:"3,keyasint"`
}

// layOutNamedCells returns the cells of the namedStep, and the last of those, whose rows are scanned for an Undecided
// filter. On an open timeline these include the finest cells before the current window.
func (a *scopeReader) layOutNamedCells() (layout, scanned cellLayout) {
	layout = detailPrecision.extendTo(day).layOutCells(a.windows)
	for scanned = layout; scanned.CurrentStart > 0; scanned.Grids = scanned.Grids[1:] {
		first := scanned.Grids[0]
		if layout.IsOpen && first.CellCount == scanned.CurrentStart && first.StepNanos == summary.BucketNanos {
			break
		}
		scanned.CurrentStart -= first.CellCount
	}
	return layout, scanned
}

// screenRollups returns the screen of each of services for symptom, sorted by service.
func (a *scopeReader) screenRollups(
	ctx context.Context, symptom client.NamedSymptom, services []string,
) ([]named.Screen, error) {
	encodedSymptom, err := json.Marshal(symptom)
	if err != nil {
		return nil, fmt.Errorf("encode the symptom: %w", err)
	}
	layout, scanned := a.layOutNamedCells()
	argument := namedTask{Symptom: encodedSymptom, ScannedCellCount: scanned.Grids.CountCells()}
	if layout.IsOpen {
		history := changepoint.Interval{End: layout.CurrentStart}
		argument.FirstRecentCell = layout.buildTimeline().FindCell(history, a.getRawLookbackStart())
	}
	task := servicesTask{
		Services: services, Layout: layout, Argument: wire.Marshal(argument),
		MinEvidence: detect.ComputeMinEvidence(len(a.scope.Services)),
	}
	screens, err := namedStep.dispatchTask(ctx, a.reader, task, stragglerDelay)
	slices.SortFunc(screens, func(left, right named.Screen) int { return strings.Compare(left.Service, right.Service) })
	return screens, err
}

func (r reader) screenNamedRollups(ctx context.Context, task servicesTask) ([]named.Screen, error) {
	var argument namedTask
	var symptom client.NamedSymptom
	if err := wire.Unmarshal(task.Argument, &argument); err != nil {
		return nil, err
	} else if err := json.Unmarshal(argument.Symptom, &symptom); err != nil {
		return nil, fmt.Errorf("decode the symptom: %w", err)
	}
	if task.isSmall() {
		ctx = admission.WithoutQueueing(ctx)
	}
	if symptom.Metric == "" {
		return r.screenCounts(ctx, task, argument, symptom)
	}
	timeline := task.Layout.buildTimeline()
	return mapRollups(ctx, r, task, summary.Health, func(rollups *summary.Summary) named.Screen {
		screen := named.Screen{Service: rollups.Service, ScopeEvidence: task.MinEvidence}
		hasPoints := func(cell summary.ActivityCell) bool { return cell.PointCount > 0 }
		if slices.ContainsFunc(rollups.Activity[timeline.CurrentStart:], hasPoints) {
			screen.Outcome = named.Undecided
			screen.TestHealthMetric(timeline, rollups.HealthMetrics, symptom.Metric, getNamedChange(symptom))
		}
		return screen
	})
}

func getNamedChange(symptom client.NamedSymptom) metrics.NamedChange {
	return metrics.NamedChange{Labels: symptom.Labels, Ratio: symptom.Ratio}
}

// countScreen screens services for the filter of a symptom.
type countScreen struct {
	namedTask
	symptom             client.NamedSymptom
	scopeEvidence       float64
	timeline            *changepoint.Timeline
	matches, population *query.CountFilter
	field               query.CountField // Of the counts that are read.
	minNanos            int64            // See findMinDuration.
}

func (r reader) screenCounts(
	ctx context.Context, task servicesTask, argument namedTask, symptom client.NamedSymptom,
) (screens []named.Screen, err error) {
	signal := getNamedSignal(symptom)
	c := countScreen{
		namedTask: argument, symptom: symptom, scopeEvidence: task.MinEvidence, timeline: task.Layout.buildTimeline(),
	}
	if c.matches, err = r.Queries.CompileCountFilter(signal, symptom.Filter); err != nil {
		return nil, err
	} else if c.population, err = r.Queries.CompileCountFilter(signal, listSelectiveFilters(symptom)); err != nil {
		return nil, err
	}
	c.field = cmp.Or(c.matches.Field, c.population.Field, query.CountByStatus)
	tables := summary.Activity
	if c.minNanos = findMinDuration(symptom); c.minNanos > 0 && c.field == query.CountByStatus {
		tables |= summary.Operations
	}
	var mutex sync.Mutex
	request := query.CountRequest{Signal: signal, Field: c.field, Services: task.Services}
	err = r.Rollups.VisitCellCounts(ctx, r.snapshot, request, task.Layout.Grids, tables,
		func(rollups *summary.Summary, counts []query.Count, isCounted bool) {
			screen := c.screenService(rollups, counts, isCounted)
			mutex.Lock()
			defer mutex.Unlock()
			screens = append(screens, screen)
		})
	return screens, err
}

func (c *countScreen) screenService(rollups *summary.Summary, counts []query.Count, isCounted bool) named.Screen {
	screen, cellCount := named.Screen{Service: rollups.Service, ScopeEvidence: c.scopeEvidence}, len(c.timeline.Cells)
	recordCounts := make([]int64, cellCount)
	for cell := range recordCounts {
		recordCounts[cell] = rollups.Activity[cell].CountRecords(getNamedSignal(c.symptom))
	}
	populations, hasPopulations := recordCounts, isCounted && c.population.Field != 0
	if hasPopulations {
		populations = c.population.SumCells(screen.Service, c.field, counts, cellCount)
	}
	if slices.Max(populations[c.timeline.CurrentStart:]) == 0 {
		return screen
	}
	if screen.Outcome, screen.HasRecords = named.Undecided, hasPopulations; !hasPopulations {
		return screen
	}
	if c.matches.Field != 0 {
		shares := named.NewShares(c.matches.SumCells(screen.Service, c.field, counts, cellCount), populations)
		screen.TestCounts(c.timeline, shares, recordCounts, c.FirstRecentCell)
		return screen
	}
	if rollups.Operations != nil {
		screen.TestDurations(c.timeline, rollups.Operations, c.minNanos, len(c.symptom.Filter) == 1, c.FirstRecentCell)
	}
	if screen.Outcome == named.Undecided {
		screen.Populations = populations[cellCount-c.ScannedCellCount:]
	}
	return screen
}

// findMinDuration returns a duration that every span with symptom has at least, or 0.
func findMinDuration(symptom client.NamedSymptom) (minNanos int64) {
	for _, filter := range symptom.Filter {
		if getNamedSignal(symptom) != model.Traces || filter.Field != block.ColumnDuration ||
			filter.Op != query.OpGreater && filter.Op != query.OpGreaterOrEqual {
			continue
		}
		text := fmt.Sprint(filter.Value)
		nanos, err := strconv.ParseFloat(text, 64)
		if err != nil {
			duration, _ := model.ParseDuration(text) // The query reports an invalid value.
			nanos = float64(duration)
		}
		if nanos > 0 {
			minNanos = max(minNanos, int64(min(nanos, math.MaxInt64/4)))
		}
	}
	return minNanos
}
