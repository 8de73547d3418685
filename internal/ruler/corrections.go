package ruler

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/epochstore/epochstore/internal/logql"
	"github.com/epochstore/epochstore/internal/promquery"
	"github.com/epochstore/epochstore/internal/ruler/rulefile"
)

// maxCorrectedSampleCount limits the memory of a correction to about 30 MB.
const maxCorrectedSampleCount = 500_000

// correction evaluates rules as if the recording rules that they read had had the data that has arrived since. It stores
// nothing, because each time has one result.
type correction struct {
	evaluation // A copy, whose overlay has the corrected samples.
	// The recording rules can have lacked data in their evaluations from startTime through endTime.
	startTime, endTime time.Time
	isCorrected        map[*rulefile.Rule]bool
	windows            map[*rulefile.Rule]inputWindow
	sampleCount        int
}

// expandCorrectedAlerts is expandKnownAlerts for the corrected result of rule.
func (e *evaluation) expandCorrectedAlerts(
	ctx context.Context, rule *rulefile.Rule, alerts []*alert, startTime, endTime time.Time,
) (map[string]*alert, error) {
	c := correction{*e, startTime, endTime, map[*rulefile.Rule]bool{}, map[*rulefile.Rule]inputWindow{}, 0}
	c.overlay = maps.Clone(e.overlay)
	if err := c.correctInputs(ctx, rule); err != nil {
		return nil, err
	}
	samples, err := c.runRuleQuery(ctx, rule)
	if err != nil {
		return nil, err
	}
	return c.expandKnownAlerts(ctx, rule, samples, alerts)
}

// correctInputs adds the samples of each recording rule that rule reads to c.overlay, after those that this reads.
func (c *correction) correctInputs(ctx context.Context, rule *rulefile.Rule) error {
	for _, source := range c.group.set.listProducers(rule.Selectors...) {
		if c.isCorrected[source.rule] {
			continue
		}
		c.isCorrected[source.rule] = true
		if err := c.correctInputs(ctx, source.rule); err != nil {
			return err
		}
		if err := c.correctSamples(ctx, source); err != nil {
			return fmt.Errorf("correct the samples of %s: %w", source.rule.Record, err)
		}
	}
	return nil
}

func (c *correction) correctSamples(ctx context.Context, source producer) error {
	interval, offset := source.group.Interval, source.group.QueryOffset
	firstTime := source.group.getTimeAfter(c.startTime.Add(offset - time.Millisecond)).Add(-offset)
	lastTime := c.endTime.Add(interval + c.group.set.computeInputWindow(source.rule, c.windows).recorded)
	steps := promquery.Steps{
		Start: firstTime.UnixMilli(), End: min(lastTime.UnixMilli(), c.getQueryTime().UnixMilli()), Interval: interval.Milliseconds(),
	}
	if steps.End < steps.Start {
		return nil
	}
	var samples promql.Vector
	err := c.runRangeQuery(ctx, source.rule, steps, func(series promql.Series) error {
		if c.sampleCount += len(series.Floats) + len(series.Histograms); c.sampleCount > maxCorrectedSampleCount {
			return fmt.Errorf("they exceed sample_count=%d", maxCorrectedSampleCount)
		}
		builder := labels.NewBuilder(series.Metric.Copy()).Set(nameLabel, source.rule.Record)
		for name, value := range source.rule.Labels {
			builder.Set(name, value)
		}
		metric := builder.Labels()
		for _, point := range series.Floats {
			samples = append(samples, promql.Sample{Metric: metric, T: point.T, F: point.F})
		}
		for _, point := range series.Histograms {
			samples = append(samples, promql.Sample{Metric: metric, T: point.T, H: point.H.Copy()})
		}
		return nil
	})
	c.overlay.Replace(source.rule.Record, steps, samples)
	return err
}

// runRangeQuery calls visit for each series of the expression of rule, which is valid only during that call.
func (e *evaluation) runRangeQuery(ctx context.Context, rule *rulefile.Rule, steps promquery.Steps, visit func(promql.Series) error) error {
	var visitErr error
	visitMatrix := func(result parser.Value) {
		matrix, _ := result.(promql.Matrix)
		for index := 0; index < len(matrix) && visitErr == nil; index++ {
			if rule.LogQuery != nil { // The time of a point is the index of its step.
				matrix[index].Floats = slices.Clone(matrix[index].Floats)
				for position := range matrix[index].Floats {
					point := &matrix[index].Floats[position]
					point.T = steps.Start + point.T*steps.Interval
				}
			}
			visitErr = visit(matrix[index])
		}
	}
	if rule.LogQuery == nil {
		return cmp.Or(e.evaluatePromQL(ctx, rule.Expr, steps, visitMatrix), visitErr)
	}
	const nanosPerMilli = int64(time.Millisecond)
	logSteps := logql.Steps{
		StartNanos: steps.Start * nanosPerMilli, IntervalNanos: steps.Interval * nanosPerMilli,
		Count: int((steps.End-steps.Start)/steps.Interval) + 1,
	}
	return cmp.Or(e.options.LogQL.Evaluate(ctx, e.snapshot, rule.LogQuery, logSteps, false, visitMatrix), visitErr)
}
