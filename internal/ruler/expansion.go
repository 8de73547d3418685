package ruler

import (
	"context"
	"fmt"
	"maps"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/rules"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/ruler/rulefile"
	"github.com/epochstore/epochstore/internal/ruler/templates"
)

// expansionTimeout limits the templates of all alerts of one rule, with their queries.
const expansionTimeout = time.Minute

// expandAlerts returns the labels, annotations and value of the alert of each of samples, by formatAlertKey. One
// overflow alert replaces those that quota refuses.
func (e *evaluation) expandAlerts(
	ctx context.Context, rule *rulefile.Rule, samples promql.Vector, quota *alertQuota,
) (map[string]*alert, error) {
	switch {
	case len(samples) == 0:
		return nil, nil
	case e.group.Limit > 0 && len(samples) > e.group.Limit:
		return nil, fmt.Errorf("exceeded limit of %d with %d alerts", e.group.Limit, len(samples))
	}
	ctx, cancel := context.WithTimeout(ctx, expansionTimeout)
	defer cancel()
	expander := alertExpander{compiled: map[string]templates.Template{}, rule: rule, Environment: templates.Environment{
		ExternalLabels: e.options.Config.ExternalLabels, ExternalURL: e.sender.externalURL, Time: e.time,
		RunQuery: func(slotContext context.Context, text string, queryTime time.Time) (promql.Vector, error) {
			defer admission.Suspend(slotContext).Resume()
			// As in Loki, a template has the language of its rule. That of a log rule can still query metrics.
			if rule.LogQuery != nil {
				if parsed, err := rulefile.ParseLogQL(text, e.options.PromQL.GetParser()); err == nil {
					return e.runLogQL(ctx, parsed.LogQuery, queryTime)
				}
			}
			return e.runPromQL(ctx, text, queryTime)
		},
	}}
	var byKey map[string]*alert
	err := admission.Run(ctx, func(ctx context.Context) (err error) {
		byKey, err = expander.expandSamples(ctx, samples, quota)
		return err
	})
	if err != nil && ctx.Err() != nil {
		err = fmt.Errorf("the templates of alert_count=%d have exceeded timeout=%s", len(samples), expansionTimeout)
	}
	return byKey, err
}

// expandKnownAlerts is expandAlerts for the samples that give the labels of one of alerts.
func (e *evaluation) expandKnownAlerts(
	ctx context.Context, rule *rulefile.Rule, samples promql.Vector, alerts []*alert,
) (map[string]*alert, error) {
	quota := alertQuota{isKnown: map[string]bool{}}
	for _, current := range alerts {
		quota.isKnown[formatAlertKey(current)] = true
	}
	active, err := e.expandAlerts(ctx, rule, samples, &quota)
	delete(active, formatAlertKey(newOverflowAlert(rule, 0))) // This quota has left out the other alerts, so they show no overflow.
	return active, err
}

func formatAlertKey(current *alert) string { return labels.FromMap(current.Labels).String() }

// alertExpander expands the templates of one rule.
type alertExpander struct {
	templates.Environment
	rule     *rulefile.Rule
	compiled map[string]templates.Template // By text.
}

func (x *alertExpander) expandSamples(
	ctx context.Context, samples promql.Vector, quota *alertQuota,
) (map[string]*alert, error) {
	byKey, sizeBytes := map[string]*alert{}, int64(0)
	for _, sample := range samples {
		current := &alert{Labels: sample.Metric.Map(), Annotations: map[string]string{}, Value: sample.F}
		delete(current.Labels, nameLabel)
		if err := x.expandTexts(ctx, current.Labels, x.rule.Labels, sample); err != nil {
			return nil, err
		}
		maps.DeleteFunc(current.Labels, func(_, value string) bool { return value == "" })
		current.Labels[labels.AlertName] = x.rule.Alert
		key := formatAlertKey(current)
		if byKey[key] != nil {
			return nil, rules.ErrDuplicateAlertLabelSet
		}
		if !quota.canAdmit(key) {
			continue
		}
		if err := x.expandTexts(ctx, current.Annotations, x.rule.Annotations, sample); err != nil {
			return nil, err
		}
		if quota.admitAlert(key, current) {
			byKey[key], sizeBytes = current, sizeBytes+current.getSizeBytes()
		}
		if sizeBytes > maxGroupBytes { // Those of known alerts have grown.
			return nil, fmt.Errorf("the annotations of the alerts exceed limit_bytes=%d", maxGroupBytes)
		}
	}
	if omittedCount := len(samples) - len(byKey); omittedCount > 0 {
		overflow := newOverflowAlert(x.rule, omittedCount)
		byKey[formatAlertKey(overflow)] = overflow
	}
	return byKey, nil
}

func (x *alertExpander) expandTexts(ctx context.Context, results, texts map[string]string, sample promql.Sample) (err error) {
	sizeBytes := 0
	for name, text := range texts {
		if _, isCompiled := x.compiled[text]; !isCompiled {
			if x.compiled[text], err = templates.Compile(x.rule.Alert, text); err != nil {
				return err
			}
		}
		if results[name], err = x.compiled[text].Expand(ctx, &x.Environment, sample); err != nil {
			return fmt.Errorf("expand %q: %w", name, err)
		}
		if sizeBytes += len(results[name]); sizeBytes > maxGroupBytes {
			return fmt.Errorf("the texts of one alert exceed limit_bytes=%d at %q", maxGroupBytes, name)
		}
	}
	return admission.Yield(ctx)
}
