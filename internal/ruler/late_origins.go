package ruler

import (
	"cmp"
	"context"
	"fmt"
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
	loss      model.TimeRange // Set only for forgottenOriginsName.
}

func newUnscopedOrigin(name string) lateOrigin { return lateOrigin{name: name, stop: model.AllTime} }

// appendLateOrigins appends the origins of entry that have not delivered through timeNanos.
func appendLateOrigins(origins []lateOrigin, entry *coverage.Coverage, timeNanos int64) []lateOrigin {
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
			add(origin.Source, origin.Watermark, origin.Watermark, state == coverage.StatusLagging)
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
	sources []selectorSources
}

// selectorSources is who has sent the series of one selector. All lists are sorted, and empty for logs.
type selectorSources struct {
	rulefile.Selector
	jobs []string
	// timelyInstances is the result of listTimelyInstances.
	timelyInstances []string
}

// holdAlerts sets WaitingFor of each of unresolved whose condition is false. Recorded samples are never corrected, so
// those that lack an origin hold an alert until they have left its window, for at most coverage.StopHorizon.
func (f *lateOriginFinder) holdAlerts(ctx context.Context, unresolved []*alert) error {
	if len(unresolved) == 0 {
		return nil
	}
	recorded := f.group.set.computeRecordedWindow(f.rule, map[*rulefile.Rule]recordedWindow{})
	alerts := slices.DeleteFunc(unresolved, func(current *alert) bool { return current.FirstFalseAt == 0 && !recorded.hasRange })
	if len(alerts) > 0 && len(f.lateOrigins) > 0 {
		if err := f.loadSources(ctx, alerts); err != nil {
			return err
		}
	}
	for _, current := range alerts {
		names := f.listOrigins(ctx, current)
		if len(names) > 0 && recorded.duration > 0 {
			current.IncompleteAt = f.time.UnixMilli()
		} else if f.time.Sub(time.UnixMilli(current.IncompleteAt)) <= min(recorded.duration+f.group.Interval, coverage.StopHorizon) {
			// A recording rule can have been incomplete until the evaluation after IncompleteAt, one Interval later.
			names = append(names, "recorded samples that lack late data")
		}
		if current.FirstFalseAt != 0 {
			current.WaitingFor = names
		}
	}
	return nil
}

// listOrigins returns the names of the origins whose missing records can affect the condition of current. Those
// stopped after the start of its first true window and before it became false, or have lagged since.
func (f *lateOriginFinder) listOrigins(ctx context.Context, current *alert) (names []string) {
	scope, window := f.findScope(current)
	relevantTimes := model.TimeRange{
		Start: time.UnixMilli(current.ActiveAt).Add(-f.group.QueryOffset - window).UnixNano(),
		End:   time.UnixMilli(cmp.Or(current.FirstFalseAt, f.time.UnixMilli())).Add(-f.group.QueryOffset).UnixNano(),
	}
	awaitsForgottenOrigins := slices.Contains(current.WaitingFor, forgottenOriginsName) // Any lagging origin can be one.
	for _, origin := range f.lateOrigins {
		if origin.name == forgottenOriginsName && !f.canLackForgottenOrigin(ctx, origin.loss, scope, window) {
			continue
		}
		if (origin.service == "" || scope.contains(origin.signal, origin.service)) &&
			(origin.stop.Overlaps(relevantTimes) ||
				origin.isLagging && (awaitsForgottenOrigins || slices.Contains(current.WaitingFor, origin.name))) {
			names = append(names, origin.name)
		}
	}
	slices.Sort(names)
	names = slices.Compact(names)
	return slices.Clone(names[:min(len(names), maxAwaitedOriginCount)])
}

func (f *lateOriginFinder) loadSources(ctx context.Context, alerts []*alert) error {
	queryTime := f.getQueryTime()
	oldestStop := queryTime.UnixNano()
	for _, origin := range f.lateOrigins {
		if oldestStop = min(oldestStop, origin.stop.End); origin.name == forgottenOriginsName {
			oldestStop = min(oldestStop, origin.loss.Start)
		}
	}
	for _, selector := range f.group.set.listInputs(f.rule) {
		source := selectorSources{Selector: selector}
		if selector.Signal == model.Metrics {
			startTime := time.Unix(0, oldestStop).Add(-max(selector.Window, rulefile.LookbackDelta))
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

// getInputLabel returns the label name of current, or "" if the rule can set it.
func (f *lateOriginFinder) getInputLabel(current *alert, name string) string {
	if _, isFixed := f.rule.Labels[name]; isFixed || f.rule.CreatesLabels {
		return ""
	}
	return current.Labels[name]
}

// findScope returns the services on which current depends, and the longest window. The job, instance or service_name of
// an alert narrows them.
func (f *lateOriginFinder) findScope(current *alert) (scope serviceScope, window time.Duration) {
	getLabel := func(name string) string { return f.getInputLabel(current, name) }
	hasLabel := func(sortedValues []string, name string) bool {
		_, exists := slices.BinarySearch(sortedValues, getLabel(name))
		return exists
	}
	for _, source := range f.sources {
		window = max(window, source.Window)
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
	return scope, window
}
