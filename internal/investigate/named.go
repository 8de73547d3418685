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
	"github.com/epochstore/epochstore/internal/investigate/named"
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

// namedScreening is the outcome of the screens of a scope.
type namedScreening struct {
	// suspects are Suspect or Undecided, and at most smallScopeSize.
	suspects []named.Screen
	// absentServices have the records of the symptom, but not the symptom.
	absentServices []string
	// omittedCount is the number of further services that can have it.
	omittedCount int
}

// findNamedServices finds the services in scope that can have the symptom.
func (a *namedStage) findNamedServices(ctx context.Context) (err error) {
	if a.request.Symptom.IsZero() || len(a.scope.Services) == 0 {
		return nil
	} else if a.screening, err = a.screenNamedSymptom(ctx); err != nil {
		return err
	}
	for _, screen := range a.screening.suspects {
		a.namedServices = append(a.namedServices, screen.Service)
	}
	if a.screening.omittedCount == 0 {
		return nil
	}
	examined := slices.Concat(a.namedServices, a.screening.absentServices)
	gap := fmt.Sprintf("The symptom %s was examined in only %d of %d services.", formatNamedSymptom(a.request.Symptom),
		len(examined), len(examined)+a.screening.omittedCount)
	if slices.Contains(examined, a.scope.Root) {
		a.notes = append(a.notes, gap+" They include "+a.scope.Root+".")
	} else {
		a.omissions = append(a.omissions, gap)
	}
	return nil
}

// screenNamedSymptom reads the rollups of the scope, and the recent rows of the services that those leave Undecided.
func (a *scopeReader) screenNamedSymptom(ctx context.Context) (namedScreening, error) {
	services := a.scope.ListServices()
	layout, _ := a.layOutNamedCells()
	return readOnce(ctx, func(ctx context.Context) (screening namedScreening, _ error) {
		screens, err := a.screenRollups(ctx, a.request.Symptom, services)
		if err != nil {
			return screening, err
		} else if screens, screening.omittedCount, err = a.limitScreens(ctx, screens); err != nil {
			return screening, err
		}
		scan := namedScan{a, map[string]*named.Screen{}}
		for index := range screens {
			if screens[index].Outcome == named.Undecided {
				scan.screens[screens[index].Service] = &screens[index]
			}
		}
		err = scan.decideScreens(ctx)
		for _, screen := range screens {
			if screen.Outcome == named.Absent {
				screening.absentServices = append(screening.absentServices, screen.Service)
			} else if screen.Outcome != named.NoRecords {
				screening.suspects = append(screening.suspects, screen)
			}
		}
		return screening, err
	}, namedStep.method, services, layout)
}

// limitScreens keeps up to smallScopeSize of the screens that need rows, and counts the omitted ones that can have the
// symptom. It prefers the requested service, and then the clearest suspects. Where the rollups show that the requested
// service has the records, that decides, and no other Undecided one is kept.
func (a *scopeReader) limitScreens(
	ctx context.Context, screens []named.Screen,
) (kept []named.Screen, omittedCount int, err error) {
	var suspects []named.Screen
	var undecided []string
	hasRootRecords := false
	for _, screen := range screens {
		hasRootRecords = hasRootRecords || screen.Service == a.scope.Root && screen.HasRecords
		if screen.Outcome == named.Suspect {
			suspects = append(suspects, screen)
		}
		if screen.Outcome == named.Undecided {
			undecided = append(undecided, screen.Service)
		}
	}
	if len(suspects)+len(undecided) <= smallScopeSize {
		return screens, 0, nil
	}
	slices.SortStableFunc(suspects, func(left, right named.Screen) int {
		return cmp.Compare(right.Symptom.Evidence, left.Symptom.Evidence)
	})
	var ranked []string
	for _, screen := range suspects {
		ranked = append(ranked, screen.Service)
	}
	if hasRootRecords {
		omittedCount = len(undecided)
		undecided = slices.DeleteFunc(undecided, func(name string) bool { return name != a.scope.Root })
		omittedCount -= len(undecided)
	} else if len(undecided) > 0 {
		undecided, err = a.rankNamedServices(ctx, undecided)
	}
	ranked = append(ranked, undecided...)
	if index := slices.Index(ranked, a.scope.Root); index > 0 {
		ranked = slices.Insert(slices.Delete(ranked, index, index+1), 0, a.scope.Root)
	}
	omittedCount, ranked = omittedCount+max(len(ranked)-smallScopeSize, 0), ranked[:min(len(ranked), smallScopeSize)]
	return slices.DeleteFunc(screens, func(screen named.Screen) bool {
		return screen.Outcome != named.Absent && !slices.Contains(ranked, screen.Service)
	}), omittedCount, err
}

// rankNamedServices returns those of the sorted services that have the records of the symptom, by the number of current
// ones that match. Beyond smallScopeSize it omits those without any, apart from the requested one.
func (a *scopeReader) rankNamedServices(ctx context.Context, services []string) (ranked []string, _ error) {
	symptom := a.request.Symptom
	request := query.Request{
		Signal: getNamedSignal(symptom), Filter: listSelectiveFilters(symptom), GroupBy: []string{"service"},
		Aggregates: []query.Aggregate{{Op: query.OpCount, Filter: symptom.Filter}}, Limit: query.MaxLimit,
	}
	if symptom.Metric != "" {
		request.Filter = append(request.Filter, report.FilterEqual("name", symptom.Metric))
	}
	if len(services) <= maxDetailedServices {
		request.Filter = append(request.Filter, report.FilterIn("service", services))
	}
	// With whole cells, a query.CountIndex leaves no edge to scan.
	rows, err := a.queryRows(ctx, request, detailPrecision.layOutCells(a.windows).getWindows().current)
	slices.SortStableFunc(rows, func(left, right query.Row) int { return cmp.Compare(right.Values[0], left.Values[0]) })
	for _, row := range rows {
		name, _ := row.Group[0].(string)
		isNeeded := row.Values[0] > 0 || len(ranked) < smallScopeSize || name == a.scope.Root
		if _, exists := slices.BinarySearch(services, name); exists && isNeeded {
			ranked = append(ranked, name)
		}
	}
	return ranked, err
}

// listSelectiveFilters is report.ListPopulationFilters without the fields that every span has, and the body of
// logs. Their filters would keep a query.CountIndex from answering.
func listSelectiveFilters(symptom client.NamedSymptom) []query.Filter {
	return slices.DeleteFunc(report.ListPopulationFilters("", symptom.Filter), func(filter query.Filter) bool {
		if getNamedSignal(symptom) == model.Logs {
			return filter.Field == block.ColumnBody
		}
		return getNamedSignal(symptom) == model.Traces &&
			slices.Contains([]string{block.ColumnStatus, block.ColumnKind, block.ColumnDuration}, filter.Field)
	})
}

// runDetailStep runs task, and adds the request's metric for its suspects, whose points need a scan.
func (a *detectionStage) runDetailStep(ctx context.Context, task servicesTask) ([]*detect.Findings, error) {
	tasks := []servicesTask{task, task}
	tasks[0].Services, tasks[1].Services = nil, nil
	tasks[1].Metric, tasks[1].Change = a.request.Symptom.Metric, getNamedChange(a.request.Symptom)
	for _, name := range task.Services {
		if tasks[1].Metric != "" && slices.Contains(a.namedServices, name) {
			tasks[1].Services = append(tasks[1].Services, name)
		} else {
			tasks[0].Services = append(tasks[0].Services, name)
		}
	}
	tasks = slices.DeleteFunc(tasks, func(part servicesTask) bool { return len(part.Services) == 0 })
	findings := make([][]*detect.Findings, len(tasks))
	err := admission.ForEach(ctx, len(tasks), len(tasks), func(ctx context.Context, index int) (err error) {
		findings[index], err = detailStep.runOnOwners(ctx, a.reader, tasks[index])
		return err
	})
	return slices.Concat(findings...), err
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
	if a.namedServices = slices.Concat(a.namedServices, a.screening.absentServices); len(a.namedServices) == 0 {
		a.addUnmatchedOmission()
	}
	return err
}

func (a *namedStage) addUnmatchedOmission() {
	a.omissions = append(a.omissions, fmt.Sprintf("No current %s in scope can match the symptom %s.",
		getNamedSignal(a.request.Symptom), formatNamedSymptom(a.request.Symptom)))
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
		return named.IsShareNegligible(shares.seriesByService[name][0][timeline.CurrentStart:])
	})
	if len(suspects) == 0 {
		return nil, nil
	}
	if !shares.buildRequest(suspects, a.planShareReads(0)[0]).IsIndexable() {
		if err := waitForTurn(ctx, len(suspects)); err != nil {
			return nil, err
		}
	}
	if err := shares.readCells(ctx, suspects, changepoint.Interval{End: timeline.CurrentStart}); err != nil {
		return nil, err
	}
	for _, name := range suspects {
		allShares := shares.seriesByService[name][1]
		symptom := detect.FindNamedShare(timeline, shares.seriesByService[name][0], allShares)
		symptom.Service = name
		if a.nameSymptom(&symptom); symptom.IsSignificant() {
			a.scope.AddSymptom(symptom)
		} else if named.LacksBaseline(timeline, allShares) {
			a.omissions = append(a.omissions, fmt.Sprintf("The symptom %s has no baseline in %s.", symptom.Name, name))
		}
	}
	return suspects, nil
}

// nameSymptom makes symptom, a result of detect.FindNamedShare, that of the request's filter.
func (a *namedStage) nameSymptom(symptom *detect.Symptom) {
	requested := a.request.Symptom
	symptom.Name, symptom.Signal, symptom.Filter = formatNamedSymptom(requested), getNamedSignal(requested), requested.Filter
	symptom.Severity = detect.ComputeSeverity(&symptom.Shift, detect.NamedSeverity)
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
	request.Filter = []query.Filter{report.FilterIn("service", services)}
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
