package ruler

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/rules"

	"github.com/epochstore/epochstore/internal/logql"
	"github.com/epochstore/epochstore/internal/logql/syntax"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/promquery"
	"github.com/epochstore/epochstore/internal/ruler/rulefile"
)

// maxGroupBytes keeps the results of a group, with the markers of the previous ones, within one batch.
const maxGroupBytes = 24 << 20

// evaluation computes the state of a group at one time, under one epoch.
type evaluation struct {
	*Service
	inputs

	group *group
	time  time.Time
	// canRetry makes a transient failure of a rule that was healthy an error of the whole evaluation.
	canRetry  bool
	freeBytes int64
	// laterBytes is the part of freeBytes that the previous results of the rules after the current one have taken.
	laterBytes int64
	delivered  deliveryTimes

	editedAlerts map[string]alert // The result of listEditedAlerts.

	overlay      promquery.Overlay
	series       seriesSet // Those with a sample.
	staleMarkers promql.Vector
}

// listRuleKeys returns the ruleState.Key of each rule.
func (g *group) listRuleKeys() []string {
	keys, counts := make([]string, len(g.Rules)), map[string]int{}
	for index, rule := range g.Rules {
		identity := rule.Record + "/" + rule.Alert + labels.FromMap(rule.Labels).String()
		keys[index] = fmt.Sprint(identity, counts[identity])
		counts[identity]++
	}
	return keys
}

func (e *evaluation) getQueryTime() time.Time { return e.time.Add(-e.group.QueryOffset) }

func (e *evaluation) computeState(ctx context.Context, previous *groupState) (_ *groupState, err error) {
	e.overlay, e.series, e.editedAlerts = promquery.Overlay{}, seriesSet{}, e.group.listEditedAlerts(previous)
	state := &groupState{Time: e.time.UnixMilli(), IsDeleted: e.group.isDeleted}
	state.IsIncomplete = !e.isCovered || e.group.hasExpiredInputs(e.snapshot, e.getQueryTime())
	previousByKey, keys := previous.indexRules(), e.group.listRuleKeys()
	for _, key := range keys {
		earlier := previousByKey[key]
		e.laterBytes += earlier.getSizeBytes()
	}
	for index, key := range keys {
		startTime, earlier := time.Now(), previousByKey[key]
		e.laterBytes -= earlier.getSizeBytes()
		delete(previousByKey, key)
		result, err := e.evaluateRule(ctx, e.group.Rules[index], earlier)
		if coded, isCoded := errors.AsType[*model.Error](err); ctx.Err() != nil ||
			isCoded && coded.IsRetryable() && e.canRetry && earlier.Error == "" {
			return nil, cmp.Or(err, ctx.Err())
		} else if err != nil {
			result = earlier
			result.Error = fmt.Sprintf("%.2000s", err)
		}
		result.Key, result.Duration = key, time.Since(startTime)
		state.Rules, state.Duration = append(state.Rules, result), state.Duration+result.Duration
	}
	for _, earlier := range previous.Rules {
		if _, isRemoved := previousByKey[earlier.Key]; isRemoved {
			if err := e.endRule(ctx, state, earlier); err != nil {
				return nil, err
			}
		}
	}
	e.advanceEarlyRules(state, previous.EarlyRules)
	state.StaleMarkers, err = encodeSamples(slices.DeleteFunc(e.staleMarkers, e.series.add))
	return state, err
}

func (e *evaluation) evaluateRule(
	ctx context.Context, rule *rulefile.Rule, previous ruleState,
) (result ruleState, err error) {
	var samples promql.Vector
	if rule.Record != "" {
		samples, err = e.recordSamples(ctx, rule)
	} else {
		result, err = e.computeAlerts(ctx, rule, previous)
		samples = buildAlertSamples(result.Alerts, e.getQueryTime().UnixMilli())
	}
	if err != nil {
		return result, err
	}
	if len(result.Alerts) > 0 || result.FalseUntil != 0 {
		result.Query = rule.Expr
	}
	err = e.addSamples(&result, samples, previous)
	return result, err
}

// recordSamples passes the result of the expression, which can be LogQL, to Prometheus's recording rule.
func (e *evaluation) recordSamples(ctx context.Context, rule *rulefile.Rule) (promql.Vector, error) {
	runQuery := func(context.Context, string, time.Time) (promql.Vector, error) { return e.runRuleQuery(ctx, rule) }
	return rules.NewRecordingRule(rule.Record, &parser.StringLiteral{}, labels.FromMap(rule.Labels)).
		Eval(ctx, e.group.QueryOffset, e.time, runQuery, nil, e.group.Limit)
}

func (e *evaluation) computeAlerts(ctx context.Context, rule *rulefile.Rule, earlier ruleState) (next ruleState, _ error) {
	samples, err := e.runRuleQuery(ctx, rule)
	if err != nil {
		return next, err
	}
	if earlier.Query != rule.Expr {
		earlier.clearProjections()
	}
	previous, projection := earlier.Alerts, e.newExpiryProjection(rule)
	samples, next.FalseUntil = projection.projectAbsence(ctx, samples, earlier.FalseUntil)
	active, err := e.expandAlerts(ctx, rule, samples, e.newAlertQuota(previous))
	if err != nil {
		return next, err
	}
	active = projection.projectPresence(ctx, active, previous)
	maskers, err := e.listMaskers(ctx)
	if err != nil {
		return next, err
	}
	removeMaskedProjections(maskers, active)
	for _, current := range active {
		current.Fingerprints = []uint32{e.ComputeFingerprint(current.Labels)}
	}
	previous = continueMaskedAlerts(maskers, continueEditedAlerts(e.editedAlerts, previous, active), active)
	finder := lateOriginFinder{evaluation: e, rule: rule}
	alerts := advanceAlerts(rule, previous, active, e.time.UnixMilli(), func(unresolved []*alert) {
		err = finder.holdAlerts(ctx, unresolved)
	})
	e.setDelays(alerts, e.getTime())
	next.Alerts = e.pruneAlerts(alerts, true)
	if next.getSizeBytes() > e.getAlertLimitBytes()/2 { // The repetition of a resolution is optional.
		next.Alerts = e.pruneAlerts(alerts, false)
	}
	return next, err
}

// addSamples sets result.Samples, and shows them to the later rules. Of several rules with one series, the first counts.
func (e *evaluation) addSamples(result *ruleState, samples promql.Vector, previous ruleState) (err error) {
	samples = slices.DeleteFunc(samples, e.series.contains)
	if result.Samples, err = encodeSamples(samples); err != nil {
		return err
	}
	if sizeBytes := result.getSizeBytes(); sizeBytes > max(e.freeBytes, 0) && len(result.Alerts) == 0 { // See alertQuota.
		return fmt.Errorf("the result has series_count=%d and size_bytes=%d, but its group and tenant have only free_bytes=%d",
			len(samples), sizeBytes, e.freeBytes)
	}
	e.freeBytes -= result.getSizeBytes()
	for _, sample := range samples {
		e.series.add(sample)
	}
	markers, err := listStaleMarkers(previous.Samples, e.series, e.getQueryTime().UnixMilli())
	e.overlay.Add(samples)
	e.overlay.Add(markers)
	e.staleMarkers = append(e.staleMarkers, markers...)
	return err
}

func (e *evaluation) runRuleQuery(ctx context.Context, rule *rulefile.Rule) (samples promql.Vector, err error) {
	return e.runRuleQueryAt(ctx, rule, e.getQueryTime())
}

func (e *evaluation) runRuleQueryAt(ctx context.Context, rule *rulefile.Rule, queryTime time.Time) (promql.Vector, error) {
	if rule.LogQuery == nil {
		return e.runPromQL(ctx, rule.Expr, queryTime)
	}
	return e.runLogQL(ctx, rule.LogQuery, queryTime)
}

func (e *evaluation) runLogQL(
	ctx context.Context, logQuery *syntax.Query, queryTime time.Time,
) (samples promql.Vector, err error) {
	steps := logql.Steps{StartNanos: queryTime.UnixNano(), IntervalNanos: int64(time.Second), Count: 1}
	err = e.options.LogQL.Evaluate(ctx, e.snapshot, logQuery, steps, true, func(result parser.Value) {
		samples = copySamples(result, queryTime)
	})
	return samples, err
}

func (e *evaluation) runPromQL(ctx context.Context, text string, queryTime time.Time) (samples promql.Vector, err error) {
	err = e.evaluatePromQL(ctx, text, promquery.Steps{Start: queryTime.UnixMilli(), End: queryTime.UnixMilli()}, func(result parser.Value) {
		samples = copySamples(result, queryTime)
	})
	return samples, err
}

// evaluatePromQL calls use with the result, which is valid only during that call.
func (e *evaluation) evaluatePromQL(ctx context.Context, text string, steps promquery.Steps, use func(parser.Value)) error {
	release, err := promquery.ReserveRegexMemory(ctx, []string{text})
	defer release()
	if err != nil {
		return err
	}
	return e.useReader(ctx, func(reader *promquery.Reader) error {
		result, _, err := reader.Evaluate(ctx, text, steps, 0)
		use(result)
		return err
	})
}

func (e *evaluation) useReader(ctx context.Context, read func(*promquery.Reader) error) error {
	reader, err := e.options.PromQL.NewReader(ctx, e.snapshot)
	if err != nil {
		return err
	}
	defer reader.Close()
	reader.SetOverlay(e.overlay)
	return reader.Run(func() error { return read(reader) })
}

// copySamples returns a vector or a scalar as samples at sampleTime that outlive the query.
func copySamples(result parser.Value, sampleTime time.Time) (samples promql.Vector) {
	switch typed := result.(type) {
	case promql.Vector:
		samples = slices.Clone(typed)
	case promql.Scalar:
		samples = promql.Vector{{F: typed.V}}
	}
	for index := range samples {
		sample := &samples[index]
		if sample.T, sample.Metric = sampleTime.UnixMilli(), sample.Metric.Copy(); sample.H != nil {
			sample.H = sample.H.Copy()
		}
	}
	return samples
}
