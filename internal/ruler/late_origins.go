package ruler

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/coverage"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/promquery"
	"github.com/epochstore/epochstore/internal/ruler/rulefile"
)

// maxAwaitedOriginCount bounds alert.WaitingFor.
const maxAwaitedOriginCount = 32

// lateOrigin is an origin, or several, whose records an evaluation lacks.
type lateOrigin struct {
	name    string
	signal  model.Signal
	service string          // Empty if any rule can depend on it.
	stop    model.TimeRange // Contains the time through which it has delivered.
	// isLagging means that it can deliver later times, and still lack those of later evaluations.
	isLagging bool
	// canBeQuiet marks the logs of one unaccounted instance on host that has no other signal.
	canBeQuiet bool
	host       string
	// loss is set for the records that a restore or recovery has lost. They matter while a rule's window reaches loss.End.
	loss model.TimeRange
}

func newUnscopedOrigin(name string) lateOrigin { return lateOrigin{name: name, stop: model.AllTime} }

// appendLateOrigins appends the origins of entry, an element of coverages, that have not delivered through timeNanos.
func appendLateOrigins(
	origins []lateOrigin, coverages []coverage.Coverage, entry *coverage.Coverage, timeNanos int64,
) []lateOrigin {
	add := func(instances string, firstStop, lastStop int64, isLagging bool) {
		if firstStop < timeNanos {
			origins = append(origins, lateOrigin{
				name: fmt.Sprintf("%s of %s from %s", entry.Signal, entry.Service, instances), signal: entry.Signal, service: entry.Service,
				stop: model.TimeRange{Start: firstStop, End: max(firstStop, lastStop) + 1}, isLagging: isLagging,
			})
		}
	}
	addList := func(listed []coverage.SourceProgress, count int, lastStop int64, state coverage.Status) {
		for _, origin := range listed {
			index := len(origins)
			add(origin.Source, origin.Watermark, origin.Watermark, state == coverage.StatusLagging)
			if index < len(origins) && entry.Signal == model.Logs && state == coverage.StatusUnaccounted {
				origins[index].host, origins[index].canBeQuiet = origin.Host, hasOnlyLogsStopped(coverages, entry, origin.Source)
			}
		}
		if count > len(listed) && len(listed) > 0 {
			add(fmt.Sprintf("further %s instances", state), listed[len(listed)-1].Watermark, lastStop, state == coverage.StatusLagging)
		}
	}
	addList(entry.Lagging, entry.LaggingCount, timeNanos, coverage.StatusLagging)
	addList(entry.Unaccounted, entry.UnaccountedCount, entry.LastStopTime, coverage.StatusUnaccounted)
	switch {
	case entry.Status == coverage.StatusLost:
		add("before a recovery", 0, timeNanos, false)
	case entry.LaggingCount == 0: // An origin is not overdue yet, or a shard does not report.
		add("its instances", entry.DeliveredWithoutStops, entry.DeliveredWithoutStops, false)
	}
	return origins
}

func (i *inputs) addLateOrigins(origins []lateOrigin) {
	if len(origins) == 0 {
		return
	}
	isListed := make(map[lateOrigin]bool, len(i.lateOrigins))
	for _, origin := range i.lateOrigins {
		isListed[origin] = true
	}
	for _, origin := range origins {
		if !isListed[origin] {
			i.lateOrigins = append(i.lateOrigins, origin)
		}
	}
}

// lateOriginFinder finds the late origins on which the alerts of one rule depend.
type lateOriginFinder struct {
	*evaluation
	rule    *rulefile.Rule
	window  inputWindow
	sources []selectorSources
	// Of checkQuiet.
	isQuiet       map[lateOrigin]bool
	quietDeadline time.Time
}

// selectorSources is who has sent the series of one selector. All lists are sorted, and empty for logs.
type selectorSources struct {
	rulefile.Selector
	jobs []string
	// timelyInstances is the result of listTimelyInstances.
	timelyInstances []string
}

// holdAlerts sets WaitingFor of each of unresolved whose condition is false.
func (f *lateOriginFinder) holdAlerts(ctx context.Context, unresolved []*alert) error {
	if len(unresolved) == 0 {
		return nil
	}
	f.window = f.group.set.computeInputWindow(f.rule, map[*rulefile.Rule]inputWindow{})
	alerts := slices.DeleteFunc(unresolved, func(current *alert) bool { return current.FirstFalseAt == 0 && !f.window.hasRecordedRange })
	if len(alerts) > 0 && len(f.lateOrigins) > 0 {
		if err := f.loadSources(ctx, alerts); err != nil {
			return err
		}
	}
	for _, current := range alerts {
		names, firstStop := f.listOrigins(ctx, current)
		if len(names) > 0 && f.window.recorded > 0 {
			// A recording rule can be incomplete until the next evaluation.
			current.IncompleteTimes = current.IncompleteTimes.Union(
				model.TimeRange{Start: firstStop, End: f.getQueryTime().Add(f.group.Interval).UnixNano()})
		}
		if current.FirstFalseAt != 0 {
			current.WaitingFor = names
		}
	}
	f.holdCorrectedAlerts(ctx, alerts)
	return nil
}

// holdCorrectedAlerts holds those of alerts that would resolve only because recorded samples lack data that came late.
func (f *lateOriginFinder) holdCorrectedAlerts(ctx context.Context, alerts []*alert) {
	var times model.TimeRange
	oldestTime := f.getQueryTime().Add(-f.window.recorded).UnixNano()
	alerts = slices.DeleteFunc(alerts, func(current *alert) bool {
		return current.FirstFalseAt == 0 || len(current.WaitingFor) > 0 || current.IncompleteTimes.End <= max(oldestTime, 0)
	})
	for _, current := range alerts {
		times = times.Union(current.IncompleteTimes)
	}
	if len(alerts) == 0 {
		return
	}
	corrected, err := f.expandCorrectedAlerts(ctx, f.rule, alerts,
		time.Unix(0, max(times.Start, oldestTime)), time.Unix(0, times.End))
	for _, current := range alerts {
		const name = "recorded samples that lack late data"
		if err != nil {
			current.WaitingFor = []string{fmt.Sprintf("%s (%.200s)", name, err)}
		} else if corrected[formatAlertKey(current)] != nil {
			current.WaitingFor = []string{name}
		}
	}
}

// listOrigins returns the names of the origins whose missing records can affect the condition of current, and the first time
// that those can lack. They stopped after the start of its first true window and before it became false, or have lagged since.
func (f *lateOriginFinder) listOrigins(ctx context.Context, current *alert) (names []string, firstStop int64) {
	scope := f.findScope(current)
	relevantTimes := model.TimeRange{
		Start: time.UnixMilli(current.ActiveAt).Add(-f.group.QueryOffset - f.window.raw).UnixNano(),
		End:   time.UnixMilli(cmp.Or(current.FirstFalseAt, f.time.UnixMilli())).Add(-f.group.QueryOffset).UnixNano(),
	}
	firstStop = math.MaxInt64
	for _, origin := range f.lateOrigins {
		if !origin.loss.IsEmpty() && (scope.isEmpty() || origin.loss.End <= f.getQueryTime().Add(-f.window.ranges).UnixNano()) {
			continue
		}
		if (origin.service == "" || scope.contains(origin.signal, origin.service)) &&
			(origin.stop.Overlaps(relevantTimes) || origin.isLagging && slices.Contains(current.WaitingFor, origin.name)) &&
			!f.checkQuiet(ctx, origin) {
			names, firstStop = append(names, origin.name), min(firstStop, max(origin.stop.Start, relevantTimes.Start))
		}
	}
	slices.Sort(names)
	names = slices.Compact(names)
	return slices.Clone(names[:min(len(names), maxAwaitedOriginCount)]), firstStop
}

func (f *lateOriginFinder) loadSources(ctx context.Context, alerts []*alert) error {
	oldestStop := f.getQueryTime().UnixNano()
	for _, origin := range f.lateOrigins {
		if oldestStop = min(oldestStop, origin.stop.End); !origin.loss.IsEmpty() {
			oldestStop = min(oldestStop, origin.loss.Start)
		}
	}
	startTime := time.Unix(0, oldestStop).Add(-max(f.window.raw, rulefile.LookbackDelta))
	for _, selector := range f.group.set.listInputs(f.rule) {
		source := selectorSources{Selector: selector}
		if selector.Signal == model.Metrics {
			if err := f.useReader(ctx, func(reader *promquery.Reader) (err error) {
				source.jobs, err = reader.ListLabelValues(ctx, f.newSelection(startTime, selector.Matchers), jobLabel)
				return err
			}); err != nil {
				return err
			}
			source.timelyInstances = f.listTimelyInstances(ctx, selector, startTime, alerts)
		}
		f.sources = append(f.sources, source)
	}
	return nil
}

func (f *lateOriginFinder) newSelection(startTime time.Time, matchers []*labels.Matcher) promquery.Selection {
	return promquery.Selection{
		Start: startTime.UnixMilli(), End: f.getQueryTime().Add(rulefile.LookbackDelta).UnixMilli(),
		Selectors: [][]*labels.Matcher{matchers},
	}
}

// getInputLabel returns the value of the label name in all series of selector on which current depends, or "".
func getInputLabel(current *alert, selector rulefile.Selector, name string) string {
	if !selector.KeptLabels.Contains(name) {
		return ""
	}
	return current.Labels[name]
}

// findScope returns the services on which current depends. The job, instance or service_name of an alert narrows them.
func (f *lateOriginFinder) findScope(current *alert) (scope serviceScope) {
	for _, source := range f.sources {
		getLabel := func(name string) string { return getInputLabel(current, source.Selector, name) }
		hasLabel := func(sortedValues []string, name string) bool {
			_, exists := slices.BinarySearch(sortedValues, getLabel(name))
			return exists
		}
		switch services := listSelectedServices(source.Selector); {
		case hasLabel(source.timelyInstances, instanceLabel):
		case source.Signal == model.Logs && services == nil && getLabel(serviceLabel) != "":
			scope.add(model.Logs, []string{getLabel(serviceLabel)})
		case source.Signal == model.Logs || services != nil:
			scope.add(source.Signal, services)
		case hasLabel(source.jobs, jobLabel):
			scope.add(model.Metrics, promquery.ListJobServices(getLabel(jobLabel)))
		default:
			scope.add(model.Metrics, []string{block.UnknownService})
			for _, job := range source.jobs {
				scope.add(model.Metrics, promquery.ListJobServices(job))
			}
		}
	}
	return scope
}
