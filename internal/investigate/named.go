package investigate

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

const (
	// namedLookbackNanos is the time before the current window in which all raw records are matched with a filter.
	// Older ones are read only with followUp.readsHistory, and then at most about maxRawRecordCount of them.
	namedLookbackNanos = hour
	maxRawRecordCount  = 20_000_000
)

// getRawLookbackStart returns the time from which an open timeline has all raw records read.
func (a *scopeReader) getRawLookbackStart() int64 {
	return model.FloorTime(a.windows.current.Start-namedLookbackNanos, summary.FiveMinuteNanos)
}

// hasRecordsBefore reports whether the request has no baseline, and the scope has records before timeNanos.
func (a *scopeReader) hasRecordsBefore(timeNanos int64) bool {
	return a.scope.Timeline.IsOpen && a.historyStart < timeNanos
}

func getNamedSignal(symptom client.NamedSymptom) model.Signal {
	switch {
	case symptom.Metric != "":
		return model.Metrics
	case symptom.Signal == client.Logs:
		return model.Logs
	default:
		return model.Traces
	}
}

func formatNamedSymptom(symptom client.NamedSymptom) string {
	conditions := make([]string, len(symptom.Filter))
	for index, filter := range symptom.Filter {
		conditions[index] = strings.TrimSpace(fmt.Sprintln(filter.Field, filter.Op,
			cmp.Or(fmt.Sprint(filter.Value), `""`)))
	}
	return symptom.Metric + symptom.Labels + strings.ReplaceAll(strings.Join(conditions, " and "), " <nil>", "")
}

// describeNamedChange returns "" for a zero symptom.
func describeNamedChange(symptom client.NamedSymptom) string {
	switch name := formatNamedSymptom(symptom); {
	case symptom.IsZero():
		return ""
	case symptom.Ratio > 1:
		return fmt.Sprintf("a rise of %s by %.0f%% or more", name, 100*(symptom.Ratio-1))
	case symptom.Ratio != 0:
		return fmt.Sprintf("a fall of %s by %.0f%% or more", name, 100*(1-symptom.Ratio))
	default:
		return "a change of " + name
	}
}

// findNamedServices finds the services in scope whose current records can have the symptom's fields or metric.
// It scans records only if the rollups leave more than smallScopeSize services, or lack the metric.
func (a *namedStage) findNamedServices(ctx context.Context) (err error) {
	symptom := a.request.Symptom
	if symptom.IsZero() || len(a.scope.Services) == 0 {
		return nil
	}
	services := a.scope.ListServices()
	if symptom.Metric == "" {
		a.namedServices, err = a.screenDurations(ctx, services)
		if err != nil || len(a.namedServices) <= smallScopeSize {
			return err
		}
		services = a.namedServices
	} else if len(services) <= smallScopeSize {
		if a.namedServices, err = a.findHealthMetricServices(ctx, services); err != nil || len(a.namedServices) > 0 {
			return err
		}
	}
	a.namedServices, err = a.rankNamedServices(ctx, services)
	return err
}

// rankNamedServices returns up to smallScopeSize of the sorted services, by their current records with the symptom.
func (a *namedStage) rankNamedServices(ctx context.Context, services []string) (ranked []string, _ error) {
	symptom := a.request.Symptom
	request := query.Request{
		Signal: getNamedSignal(symptom), Filter: listSelectiveFilters(symptom), GroupBy: []string{"service"},
		Aggregates: []query.Aggregate{{Op: query.OpCount, Filter: symptom.Filter}}, Limit: query.MaxLimit,
	}
	if symptom.Metric != "" {
		request.Filter = append(request.Filter, report.FilterEqual("name", symptom.Metric))
	}
	if len(services) <= maxDetailedServices {
		request.Filter = append(request.Filter, filterIn("service", services))
	}
	// With whole cells, a query.CountIndex leaves no edge to scan.
	rows, err := a.queryRows(ctx, request, a.layOutCurrentCells().getBounds())
	slices.SortStableFunc(rows, func(left, right query.Row) int { return cmp.Compare(right.Values[0], left.Values[0]) })
	for _, row := range rows {
		if row.Values[0] == 0 && len(ranked) >= smallScopeSize {
			break // The remaining services have no current record with the symptom.
		}
		name, _ := row.Group[0].(string)
		if _, exists := slices.BinarySearch(services, name); exists {
			ranked = append(ranked, name)
		}
	}
	if len(ranked) > smallScopeSize {
		a.omissions = append(a.omissions, fmt.Sprintf("The symptom %s was examined in only %d of %d services.",
			formatNamedSymptom(symptom), smallScopeSize, len(ranked)))
	}
	return ranked[:min(len(ranked), smallScopeSize)], err
}

// listSelectiveFilters is report.ListPopulationFilters without the fields that every span has, whose filters
// would keep a query.CountIndex from answering.
func listSelectiveFilters(symptom client.NamedSymptom) []query.Filter {
	return slices.DeleteFunc(report.ListPopulationFilters("", symptom.Filter), func(filter query.Filter) bool {
		return getNamedSignal(symptom) == model.Traces &&
			slices.Contains([]string{block.ColumnStatus, block.ColumnKind, block.ColumnDuration}, filter.Field)
	})
}

// examineNamedSymptom tests the filter of the symptom. The detailStep has tested a metric.
func (a *namedStage) examineNamedSymptom(ctx context.Context) (err error) {
	symptom, services := a.request.Symptom, a.namedServices
	if symptom.IsZero() || len(a.scope.Services) == 0 {
		return nil
	}
	if len(symptom.Filter) > 0 && len(services) > 0 {
		services, err = a.examineNamedFilter(ctx)
	}
	a.hasUnreadHistory = a.hasUnreadHistory || len(services) > 0 && a.hasRecordsBefore(a.getRawLookbackStart())
	if a.namedServices = slices.Concat(a.namedServices, a.screenedServices); len(a.namedServices) == 0 {
		a.omissions = append(a.omissions, fmt.Sprintf("No current %s in scope can match the symptom %s.",
			getNamedSignal(symptom), formatNamedSymptom(symptom)))
	}
	return err
}

// examineNamedFilter tests the share of the records that match the symptom's filter, among those with its fields. It
// reads the current window first, and then the baseline of the suspects, in which that share can have risen.
func (a *namedStage) examineNamedFilter(ctx context.Context) (suspects []string, _ error) {
	filter, signal, timeline := a.request.Symptom.Filter, getNamedSignal(a.request.Symptom), a.scope.Timeline
	shares := a.newShareReader(signal, a.namedServices, filter, listSelectiveFilters(a.request.Symptom))
	if err := shares.readCells(ctx, a.namedServices, timeline.GetCurrent()); err != nil {
		return nil, err
	}
	a.namedServices = slices.DeleteFunc(slices.Clone(a.namedServices), func(name string) bool {
		return shares.seriesByService[name][0].Sum(timeline.GetCurrent()).Weight == 0
	})
	suspects = slices.DeleteFunc(slices.Clone(a.namedServices), func(name string) bool {
		return isShareNegligible(shares.seriesByService[name][0][timeline.CurrentStart:])
	})
	if len(suspects) == 0 {
		return nil, nil
	}
	if !shares.buildRequest(suspects, a.planShareReads(0)[0]).IsIndexable() {
		if err := waitForTurn(ctx, false); err != nil {
			return nil, err
		}
	}
	if err := shares.readCells(ctx, suspects, changepoint.Interval{End: timeline.CurrentStart}); err != nil {
		return nil, err
	}
	for _, name := range suspects {
		allShares := shares.seriesByService[name][1]
		symptom := detect.FindNamedShare(timeline, shares.seriesByService[name][0], allShares)
		symptom.Service, symptom.Signal, symptom.Filter = name, signal, filter
		if symptom.Name = formatNamedSymptom(a.request.Symptom); symptom.IsSignificant() {
			symptom.Severity = detect.ComputeSeverity(&symptom.Shift, detect.NamedSeverity)
			a.scope.AddSymptom(symptom)
		} else if allShares.Sum(changepoint.Interval{End: timeline.CurrentStart}).Weight == 0 &&
			allShares.Sum(timeline.GetCurrent()).Sum > 0 {
			a.omissions = append(a.omissions, fmt.Sprintf("The symptom %s has no baseline in %s.", symptom.Name, name))
		}
	}
	return suspects, nil
}

// readShares returns shareReader.seriesByService for all cells.
func (a *scopeReader) readShares(
	ctx context.Context, signal model.Signal, services []string, filter []query.Filter, population ...query.Filter,
) (map[any][2]changepoint.Series, error) {
	shares := a.newShareReader(signal, services, filter, population)
	err := shares.readCells(ctx, services, changepoint.Interval{End: len(a.scope.Timeline.Cells)})
	return shares.seriesByService, err
}

// shareReader counts the records that match a filter.
type shareReader struct {
	*scopeReader
	counts query.Request // Without its services and times.
	// seriesByService has the share of those records among those that match a population, and then among all.
	seriesByService map[any][2]changepoint.Series
}

func (a *scopeReader) newShareReader(
	signal model.Signal, services []string, filter, population []query.Filter,
) shareReader {
	counts := query.Request{
		Signal: signal, GroupBy: []string{"service"}, Limit: query.MaxLimit,
		Aggregates: []query.Aggregate{
			{Op: query.OpCount, Filter: filter}, {Op: query.OpCount, Filter: population},
			{Op: query.OpCount},
		},
	}
	seriesByService, cellCount := map[any][2]changepoint.Series{}, len(a.scope.Timeline.Cells)
	for _, name := range services {
		seriesByService[name] = [2]changepoint.Series{
			make(changepoint.Series, cellCount), make(changepoint.Series, cellCount),
		}
	}
	return shareReader{a, counts, seriesByService}
}

func (s shareReader) buildRequest(services []string, read shareRead) *query.Request {
	request := setTimes(s.counts, read.grid.GetTimes())
	request.Filter = []query.Filter{filterIn("service", services)}
	request.Step = time.Duration(read.grid.StepNanos).String()
	return &request
}

// readCells sets cells, which are whole grids of the layout, in the series of services.
func (s shareReader) readCells(ctx context.Context, services []string, cells changepoint.Interval) error {
	reads := slices.DeleteFunc(s.planShareReads(s.scope.SumRates(s.counts.Signal, services...)),
		func(read shareRead) bool { return !cells.Contains(read.firstCell) })
	return admission.ForEach(ctx, len(reads), readConcurrency, func(ctx context.Context, index int) error {
		read := reads[index]
		rows, err := s.queryRows(ctx, *s.buildRequest(services, read), read.times)
		for _, row := range rows {
			cell := read.firstCell + int((int64(row.Time)-read.grid.StartNanos)/read.grid.StepNanos)
			for index, series := range s.seriesByService[row.Group[0]] {
				series[cell] = changepoint.Sample{Sum: row.Values[0], Weight: row.Values[1+index]}
			}
		}
		return err
	})
}

// shareRead is a part of grid, whose first cell has the index firstCell. No two reads share a cell.
type shareRead struct {
	grid      summary.Grid
	firstCell int
	times     model.TimeRange
}

// planShareReads returns the reads of a source of rate records a second. If its history has too many, the end of each
// old cell stands for that cell.
func (a *scopeReader) planShareReads(rate float64) (reads []shareRead) {
	start, firstCell := a.layout.Grids[0].StartNanos, 0
	if a.layout.IsOpen {
		start = a.getRawLookbackStart()
	}
	readShare := maxRawRecordCount / max(rate*time.Duration(start-a.layout.Grids[0].StartNanos).Seconds(), 1)
	for _, grid := range a.layout.Grids {
		times := grid.GetTimes()
		if a.layout.IsOpen && (!a.followUp.readsHistory || readShare < 1) {
			times.Start = max(times.Start, start)
		}
		reads = append(reads, shareRead{grid, firstCell, times})
		for end := grid.StartNanos + grid.StepNanos; a.followUp.readsHistory &&
			end <= min(times.Start, times.End); end += grid.StepNanos {
			length := max(int64(readShare*float64(grid.StepNanos)), second)
			reads = append(reads, shareRead{grid, firstCell, model.TimeRange{Start: end - length, End: end}})
		}
		firstCell += grid.CellCount
	}
	return reads
}
