package investigate

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/investigate/named"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/rollup"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// namedScan decides screens that the rollups have left Undecided, with one scan of recent rows for all their services.
// Those that remain Undecided need the rows of their history.
type namedScan struct {
	*scopeReader
	screens map[string]*named.Screen
}

func (s namedScan) decideScreens(ctx context.Context) error {
	if s.request.Symptom.Metric == "" {
		maps.DeleteFunc(s.screens, func(_ string, screen *named.Screen) bool { return screen.Populations == nil })
		return s.scanMatches(ctx)
	}
	layout, recent := s.layOutNamedCells()
	if layout.IsOpen {
		if err := s.scanMetric(ctx, recent, false); err != nil {
			return err
		}
	}
	return s.scanMetric(ctx, layout, true)
}

// listUndecided returns the sorted services whose screens are Undecided.
func (s namedScan) listUndecided() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.screens)), func(name string) bool {
		return s.screens[name].Outcome != named.Undecided
	})
}

// scanMetric tests the series of the named metric in the cells of layout, which are all that count if isComplete.
func (s namedScan) scanMetric(ctx context.Context, layout cellLayout, isComplete bool) error {
	symptom, timeline := s.request.Symptom, layout.buildTimeline()
	request := rollup.Request{
		Services: s.listUndecided(), Grids: layout.Grids, Tables: summary.Metrics, MetricName: symptom.Metric,
		Signals: []model.Signal{model.Metrics},
	}
	return s.Rollups.Visit(ctx, s.snapshot, request, func(rollups *summary.Summary) error {
		screen := s.screens[rollups.Service]
		if screen.HasRecords = named.HasCurrentPoints(timeline, rollups.Metrics); !screen.HasRecords {
			screen.Outcome = named.NoRecords
			return nil
		} else if isComplete || screen.HasSteadyProxy {
			screen.Outcome = named.Absent
		}
		screen.TestMetric(timeline, rollups.Metrics, getNamedChange(symptom))
		return nil
	})
}

// recentMatches is the records of one service that match the named filter.
type recentMatches struct {
	counts    []int64  // By cell.
	templates []string // Of current log records.
}

func (s namedScan) scanMatches(ctx context.Context) error {
	_, layout := s.layOutNamedCells()
	matches, err := s.countMatches(ctx, layout)
	if matches == nil {
		return err
	}
	timeline, currentCounts := layout.buildTimeline(), map[string]int64{}
	var templates []string
	for name, screen := range s.screens {
		shares := named.NewShares(matches[name].counts, screen.Populations)
		screen.TestRecentShares(timeline, shares)
		if screen.Outcome == named.Undecided && layout.IsOpen && !named.LacksBaseline(timeline, shares) {
			currentCounts[name] = int64(shares.Sum(timeline.GetCurrent()).Sum)
			templates = append(templates, matches[name].templates...)
		}
	}
	return s.screenTemplates(ctx, slices.Compact(slices.Sorted(slices.Values(templates))), currentCounts)
}

// countMatches returns nil without screens, or if the groups exceed one page. As the filter of the query instead of an
// aggregate, the symptom skips blocks by their statistics and tokens, and is matched with encoded bodies.
func (s namedScan) countMatches(ctx context.Context, layout cellLayout) (map[string]*recentMatches, error) {
	if len(s.screens) == 0 {
		return nil, nil
	}
	services, matches := s.listUndecided(), map[string]*recentMatches{}
	for _, name := range services {
		matches[name] = &recentMatches{counts: make([]int64, layout.Grids.CountCells())}
	}
	request := query.Request{
		Signal: getNamedSignal(s.request.Symptom), GroupBy: []string{"service"}, Limit: query.MaxLimit,
		Filter:     append(slices.Clip(s.request.Symptom.Filter), report.FilterIn("service", services)),
		Aggregates: []query.Aggregate{{Op: query.OpCount}},
	}
	if request.Signal == model.Logs {
		request.GroupBy = append(request.GroupBy, block.ColumnTemplate)
	}
	var mutex sync.Mutex
	grids, isTruncated := joinGrids(layout.Grids), false
	err := admission.ForEach(ctx, len(grids), readConcurrency, func(ctx context.Context, index int) error {
		grid, request := grids[index], request
		request.Step = time.Duration(grid.StepNanos).String()
		rows, err := s.queryRows(ctx, request, grid.GetTimes())
		mutex.Lock()
		defer mutex.Unlock()
		isTruncated = isTruncated || len(rows) == query.MaxLimit
		for _, row := range rows {
			service, _ := row.Group[0].(string)
			cell := grids[:index].CountCells() + int((int64(row.Time)-grid.StartNanos)/grid.StepNanos)
			matches[service].counts[cell] += int64(row.Values[0])
			if template, _ := row.Group[len(row.Group)-1].(string); len(row.Group) > 1 && cell >= layout.CurrentStart {
				matches[service].templates = append(matches[service].templates, template)
			}
		}
		return err
	})
	if err != nil || isTruncated {
		return nil, err
	}
	return matches, nil
}

// joinGrids returns the same cells with one grid for adjacent ones of equal steps.
func joinGrids(grids summary.Grids) (joined summary.Grids) {
	for _, grid := range grids {
		if last := len(joined) - 1; last >= 0 && joined[last].StepNanos == grid.StepNanos &&
			joined[last].GetTimes().End == grid.StartNanos {
			joined[last].CellCount += grid.CellCount
		} else {
			joined = append(joined, grid)
		}
	}
	return joined
}

// screenTemplates takes the templates of the current matches as the proxy of a filter of logs, in each service of
// currentCounts in which most of their records match.
func (s namedScan) screenTemplates(ctx context.Context, templates []string, currentCounts map[string]int64) error {
	const maxTemplateCount, minMatchShare = 256, 0.9
	if len(templates) == 0 || len(templates) > maxTemplateCount {
		return nil
	}
	proxy := client.NamedSymptom{Signal: client.Logs, Filter: []query.Filter{report.FilterIn(block.ColumnTemplate, templates)}}
	proxyScreens, err := s.screenRollups(ctx, proxy, slices.Sorted(maps.Keys(currentCounts)))
	for _, proxyScreen := range proxyScreens {
		screen := s.screens[proxyScreen.Service]
		if proxyScreen.Outcome != named.NoRecords &&
			float64(currentCounts[screen.Service]) >= minMatchShare*float64(proxyScreen.MatchCount) {
			*screen = proxyScreen
			screen.HasRecords = true
		}
	}
	return err
}
