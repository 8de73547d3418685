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

// expandAlerts returns the labels, annotations and value of the alert of each of samples, by formatAlertKey.
func (e *evaluation) expandAlerts(ctx context.Context, rule *rulefile.Rule, samples promql.Vector) (map[string]*alert, error) {
	switch {
	case len(samples) == 0:
		return nil, nil
	case len(samples) > maxRuleAlertCount:
		return nil, fmt.Errorf("the rule has alert_count=%d, above the limit %d", len(samples), maxRuleAlertCount)
	case e.group.Limit > 0 && len(samples) > e.group.Limit:
		return nil, fmt.Errorf("exceeded limit of %d with %d alerts", e.group.Limit, len(samples))
	}
	ctx, cancel := context.WithTimeout(ctx, expansionTimeout)
	defer cancel()
	expander := alertExpander{freeBytes: e.freeBytes, compiled: map[string]templates.Template{}, rule: rule, Environment: templates.Environment{
		ExternalLabels: e.options.Config.ExternalLabels, ExternalURL: e.sender.externalURL, Time: e.time,
		RunQuery: func(slotContext context.Context, text string, queryTime time.Time) (promql.Vector, error) {
			defer admission.Suspend(slotContext).Resume()
			return e.runPromQL(ctx, text, queryTime)
		},
	}}
	byKey := make(map[string]*alert, len(samples))
	err := admission.Run(ctx, func(ctx context.Context) error {
		for _, sample := range samples {
			current, err := expander.expandAlert(ctx, sample)
			if err != nil {
				return err
			}
			key := formatAlertKey(current)
			if byKey[key] != nil {
				return rules.ErrDuplicateAlertLabelSet
			}
			byKey[key] = current
		}
		return nil
	})
	if err != nil && ctx.Err() != nil {
		err = fmt.Errorf("the templates of alert_count=%d have exceeded timeout=%s", len(samples), expansionTimeout)
	}
	return byKey, err
}

func formatAlertKey(current *alert) string { return labels.FromMap(current.Labels).String() }

// alertExpander expands the templates of one rule, whose results may have freeBytes in all.
type alertExpander struct {
	templates.Environment
	rule      *rulefile.Rule
	compiled  map[string]templates.Template // By text.
	freeBytes int64
}

func (x *alertExpander) expandAlert(ctx context.Context, sample promql.Sample) (*alert, error) {
	result := &alert{Labels: sample.Metric.Map(), Annotations: map[string]string{}, Value: sample.F}
	delete(result.Labels, nameLabel)
	if err := x.expandTexts(ctx, result.Labels, x.rule.Labels, sample); err != nil {
		return nil, err
	}
	maps.DeleteFunc(result.Labels, func(_, value string) bool { return value == "" })
	result.Labels[labels.AlertName] = x.rule.Alert
	return result, x.expandTexts(ctx, result.Annotations, x.rule.Annotations, sample)
}

func (x *alertExpander) expandTexts(ctx context.Context, results, texts map[string]string, sample promql.Sample) (err error) {
	for name, text := range texts {
		if _, isCompiled := x.compiled[text]; !isCompiled {
			if x.compiled[text], err = templates.Compile(x.rule.Alert, text); err != nil {
				return err
			}
		}
		if results[name], err = x.compiled[text].Expand(ctx, &x.Environment, sample); err != nil {
			return fmt.Errorf("expand %q: %w", name, err)
		}
		if x.freeBytes -= int64(len(name) + len(results[name])); x.freeBytes < 0 {
			return fmt.Errorf("the labels and annotations of the alerts exceed the free memory of their group and tenant at %q", name)
		}
	}
	return admission.Yield(ctx)
}
