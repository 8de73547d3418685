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

// findNamedServices finds the services in scope whose current records have the fields or the metric of the symptom.
func (a *namedStage) findNamedServices(ctx context.Context) error {
	namedSymptom := a.request.Symptom
	if namedSymptom.IsZero() || len(a.scope.Services) == 0 {
		return nil
	}
	request := query.Request{
		Signal: getNamedSignal(namedSymptom), Filter: report.ListPopulationFilters("", namedSymptom.Filter),
		GroupBy:    []string{"service"},
		Aggregates: []query.Aggregate{{Op: query.OpCount, Filter: namedSymptom.Filter}}, Limit: query.MaxLimit,
	}
	if namedSymptom.Metric != "" {
		request.Filter = append(request.Filter, report.FilterEqual("name", namedSymptom.Metric))
	}
	if !a.isFleetWide && len(a.scope.Services) <= maxDetailedServices {
		request.Filter = append(request.Filter, filterIn("service", a.scope.ListServices()))
	}
	rows, err := a.queryRows(ctx, request, a.windows.current)
	slices.SortStableFunc(rows, func(left, right query.Row) int { return cmp.Compare(right.Values[0], left.Values[0]) })
	for _, row := range rows {
		if row.Values[0] == 0 && len(a.namedServices) >= smallScopeSize {
			break // The remaining services have no current record with the symptom.
		}
		if name, _ := row.Group[0].(string); a.scope.Services[name] != nil {
			a.namedServices = append(a.namedServices, name)
		}
	}
	if len(a.namedServices) > smallScopeSize {
		a.omissions = append(a.omissions, fmt.Sprintf("The symptom %s was examined in only %d of %d services.",
			formatNamedSymptom(namedSymptom), smallScopeSize, len(a.namedServices)))
		a.namedServices = a.namedServices[:smallScopeSize]
	}
	if len(a.namedServices) == 0 {
		a.omissions = append(a.omissions, fmt.Sprintf("No current %s in scope can match the symptom %s.",
			request.Signal, formatNamedSymptom(namedSymptom)))
	}
	return err
}

// examineNamedFilter tests the share of the records that match the symptom's filter, among those with its fields.
func (a *namedStage) examineNamedFilter(ctx context.Context) error {
	filter, signal, timeline := a.request.Symptom.Filter, getNamedSignal(a.request.Symptom), a.scope.Timeline
	a.hasUnreadHistory = a.hasUnreadHistory || len(a.namedServices) > 0 && a.hasRecordsBefore(a.getRawLookbackStart())
	if len(filter) == 0 || len(a.namedServices) == 0 {
		return nil
	}
	seriesByService, err := a.readShares(ctx, signal, a.namedServices, filter, report.ListPopulationFilters("", filter)...)
	if err != nil {
		return err
	}
	for _, name := range a.namedServices {
		allShares := seriesByService[name][1]
		symptom := detect.FindNamedShare(timeline, seriesByService[name][0], allShares)
		symptom.Service, symptom.Signal, symptom.Filter = name, signal, filter
		if symptom.Name = formatNamedSymptom(a.request.Symptom); symptom.IsSignificant() {
			symptom.Severity = detect.ComputeSeverity(&symptom.Shift, detect.NamedSeverity)
			a.scope.AddSymptom(symptom)
		} else if allShares.Sum(changepoint.Interval{End: timeline.CurrentStart}).Weight == 0 &&
			allShares.Sum(timeline.GetCurrent()).Sum > 0 {
			a.omissions = append(a.omissions, fmt.Sprintf("The symptom %s has no baseline in %s.", symptom.Name, name))
		}
	}
	return nil
}

// readShares returns, for each of services, the share of the records that match filter: among those that match
// population, and then among all.
func (a *scopeReader) readShares(
	ctx context.Context, signal model.Signal, services []string, filter []query.Filter, population ...query.Filter,
) (map[any][2]changepoint.Series, error) {
	timeline := a.scope.Timeline
	request := query.Request{
		Signal: signal, GroupBy: []string{"service"}, Limit: query.MaxLimit,
		Filter: []query.Filter{filterIn("service", services)},
		Aggregates: []query.Aggregate{
			{Op: query.OpCount, Filter: filter}, {Op: query.OpCount, Filter: population},
			{Op: query.OpCount},
		},
	}
	seriesByService := map[any][2]changepoint.Series{}
	for _, name := range services {
		seriesByService[name] = [2]changepoint.Series{
			make(changepoint.Series, len(timeline.Cells)), make(changepoint.Series, len(timeline.Cells)),
		}
	}
	reads := a.planShareReads(a.scope.SumRates(signal, services...))
	return seriesByService, admission.ForEach(ctx, len(reads), readConcurrency, func(ctx context.Context,
		index int) error {
		read, request := reads[index], request
		request.Step = time.Duration(read.grid.StepNanos).String()
		rows, err := a.queryRows(ctx, request, read.times)
		for _, row := range rows {
			cell := read.firstCell + int((int64(row.Time)-read.grid.StartNanos)/read.grid.StepNanos)
			for index, series := range seriesByService[row.Group[0]] {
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
