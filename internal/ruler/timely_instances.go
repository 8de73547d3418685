package ruler

import (
	"context"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/epochstore/epochstore/internal/promquery"
	"github.com/epochstore/epochstore/internal/ruler/rulefile"
)

// listTimelyInstances returns the sorted instance values of alerts for which every series of selector since startTime has
// a sample at or after the query time, or a staleness marker. Several origins can share an instance value, so one timely
// series is not sufficient. If a query fails, no instance is timely, and the rule can still fire.
func (f *lateOriginFinder) listTimelyInstances(
	ctx context.Context, selector rulefile.Selector, startTime time.Time, alerts []*alert,
) []string {
	patterns, firstActiveAt := map[string]bool{}, f.time.UnixMilli()
	for _, current := range alerts {
		if instance := getInputLabel(current, selector, instanceLabel); instance != "" {
			patterns[regexp.QuoteMeta(instance)], firstActiveAt = true, min(firstActiveAt, current.ActiveAt)
		}
	}
	matcher, err := labels.NewMatcher(labels.MatchRegexp, instanceLabel, strings.Join(slices.Sorted(maps.Keys(patterns)), "|"))
	if err != nil || len(patterns) == 0 {
		return nil
	}
	queryTime, matchers := f.getQueryTime(), append(slices.Clip(selector.Matchers), matcher)
	lookbackDelta := min(queryTime.Sub(startTime), f.time.Sub(time.UnixMilli(firstActiveAt))+f.window.raw+time.Millisecond)
	timelySeries, isTimely := seriesSet{}, map[string]bool{}
	if err := f.useReader(ctx, func(reader *promquery.Reader) error {
		labelSets, err := reader.ListSeries(ctx, f.newSelection(queryTime, matchers))
		if err != nil || len(labelSets) == 0 {
			return err
		}
		for _, labelSet := range labelSets {
			timelySeries.add(promql.Sample{Metric: labelSet})
			isTimely[strings.Clone(labelSet.Get(instanceLabel))] = true
		}
		steps := promquery.Steps{Start: queryTime.UnixMilli(), End: queryTime.UnixMilli()}
		result, _, err := reader.Evaluate(ctx, (&parser.VectorSelector{LabelMatchers: matchers}).String(), steps, lookbackDelta)
		for _, sample := range slices.DeleteFunc(copySamples(result, queryTime), timelySeries.contains) {
			delete(isTimely, sample.Metric.Get(instanceLabel))
		}
		return err
	}); err != nil {
		f.options.Logger.Debug("the timely instances of a rule are unknown", "tenant", f.group.tenant, "error", err)
		return nil
	}
	return slices.Sorted(maps.Keys(isTimely))
}
