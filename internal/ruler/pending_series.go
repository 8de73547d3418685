package ruler

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/epochstore/epochstore/internal/promquery"
	"github.com/epochstore/epochstore/internal/ruler/rulefile"
)

// pendingEvaluation is one that can still be waiting for its inputs, although the previous one has left the lookback.
type pendingEvaluation struct {
	group     *group
	time      time.Time
	queryTime time.Time
	// Unlike the lookback of the query, extendedLookback reaches the samples of the previous evaluation.
	lookback, extendedLookback time.Duration
}

// listPendingEvaluations returns those whose samples a query at queryTime would read, if they were stored at now.
func (s *ruleSet) listPendingEvaluations(
	queryTime, now time.Time, lookback, maxDelay time.Duration,
) (pending []pendingEvaluation) {
	for _, current := range s.groups {
		if current.Interval+maxDelay <= lookback { // This spares most queries the schedules.
			continue
		}
		dueTime := current.getTimeAfter(queryTime.Add(current.QueryOffset)).Add(-current.Interval)
		age := queryTime.Sub(dueTime.Add(-current.QueryOffset))
		if delay := now.Sub(dueTime); delay >= 0 && delay < maxDelay && age < lookback && age+current.Interval >= lookback {
			pending = append(pending,
				pendingEvaluation{current, dueTime, queryTime, lookback, age + current.Interval + time.Millisecond})
		}
	}
	return pending
}

// DescribePendingSeries returns a warning if the PromQL expression text lacks a recorded series at queryTime only
// because the evaluation that is due has not been stored, and otherwise "". A zero lookback selects the default.
func (s *Service) DescribePendingSeries(
	ctx context.Context, reader *promquery.Reader, tenant, text string, queryTime time.Time, lookback time.Duration,
) (string, error) {
	if lookback <= 0 {
		lookback = rulefile.LookbackDelta
	}
	maxDelay := s.options.Config.MaxWait + upstreamTimeout
	pending := s.getRuleSet(tenant).listPendingEvaluations(queryTime, s.getTime(), lookback, maxDelay)
	if len(pending) == 0 {
		return "", nil
	}
	expression, _ := rulefile.ParseExpression(text, s.options.PromQL.GetParser()) // A range vector gives no selectors.
	const maxCheckCount = 50
	checkCount := 0
	for _, selector := range expression.Selectors {
		for _, evaluation := range pending {
			for _, rule := range evaluation.group.Rules {
				if checkCount == maxCheckCount || !canSelectLatest(selector, rule) {
					continue
				}
				checkCount++
				if warning, err := evaluation.checkSeries(ctx, reader, selector, rule.Record); warning != "" || err != nil {
					return warning, err
				}
			}
		}
	}
	return "", nil
}

// canSelectLatest reports whether selector has no range or offset, and can match the series that rule records.
func canSelectLatest(selector rulefile.Selector, rule *rulefile.Rule) bool {
	isExcluding := func(matcher *labels.Matcher) bool {
		return matcher.Name == nameLabel && !matcher.Matches(rule.Record)
	}
	return rule.Record != "" && selector.Range == 0 && !slices.ContainsFunc(selector.Matchers, isExcluding) &&
		!rule.IsExcludedBy(&selector)
}

// checkSeries returns a warning if the extended lookback gives selector more series of the metric name.
func (p pendingEvaluation) checkSeries(
	ctx context.Context, reader *promquery.Reader, selector rulefile.Selector, name string,
) (string, error) {
	matchers := append(slices.Clip(selector.Matchers), labels.MustNewMatcher(labels.MatchEqual, nameLabel, name))
	text := "count(" + (&parser.VectorSelector{LabelMatchers: matchers}).String() + ")"
	steps := promquery.Steps{Start: p.queryTime.UnixMilli(), End: p.queryTime.UnixMilli()}
	var counts [2]float64
	for index, lookback := range []time.Duration{p.lookback, p.extendedLookback} {
		result, _, err := reader.Evaluate(ctx, text, steps, lookback)
		if err != nil {
			return "", err
		}
		if vector, _ := result.(promql.Vector); len(vector) > 0 {
			counts[index] = vector[0].F
		}
	}
	if counts[1] <= counts[0] {
		return "", nil
	}
	return fmt.Sprintf("the result can lack series of %s, because group %q has not yet stored its evaluation of %s",
		name, p.group.Name, p.time.UTC().Format(time.RFC3339)), nil
}
