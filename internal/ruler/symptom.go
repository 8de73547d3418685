package ruler

import (
	"cmp"
	"context"
	"math"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/logql"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/ruler/rulefile"
)

// Condition is what an investigation gets of the condition of an alert.
type Condition struct {
	// Symptom is its first metric or log filter, followed through recording rules, or zero if that has no native form.
	Symptom     client.NamedSymptom
	Description string // Its text and, if it has a threshold, the values on both sides of that.
}

// ExamineCondition takes the text of a rule, and an optional service. With an error, the result has what is known.
func (s *Service) ExamineCondition(ctx context.Context, tenant, service, text string) (result Condition, err error) {
	result.Description = strings.Join(strings.Fields(text), " ")
	rule, e := &rulefile.Rule{}, &evaluation{Service: s}
	rule.Expr = text
	if rule.Expression, err = rulefile.ParseExpression(text, s.options.PromQL.GetParser()); err != nil {
		return result, err
	}
	if e.snapshot, err = s.options.Control.ResolveSnapshot(ctx, tenant, ""); err != nil {
		return result, err
	}
	var found *crossing
	var direction rulefile.Direction
	if threshold := rulefile.FindThreshold(rule, s.options.PromQL.GetParser()); threshold != nil {
		rule, direction, e.time = threshold.Measurement, threshold.Direction, time.Unix(0, e.snapshot.Epoch.SealedAt)
		found, err = e.measureCrossing(ctx, threshold, service)
		result.Description += found.describe()
	}
	inputs := s.getRuleSet(tenant).listInputs(rule)
	switch {
	case len(inputs) == 0:
	case inputs[0].Signal == model.Logs:
		if filters := logql.ListLineFilters(ctx, inputs[0].Log); len(filters) > 0 {
			result.Symptom = client.NamedSymptom{Signal: client.Logs, Filter: filters}
		}
	default:
		name, nameErr := s.findStoredName(ctx, e.snapshot, service, inputs[0].GetRequiredValue(nameLabel))
		if err = cmp.Or(err, nameErr); name != "" {
			result.Symptom = newMetricSymptom(name, inputs[0], direction, found.getMinRatio())
		}
	}
	return result, err
}

// ConditionInput is what the first selector of a condition reads, followed through recording rules.
type ConditionInput struct {
	Metric   string // Its PromQL name, if it has one.
	IsLogs   bool
	Services []string // Nil if it accepts any.
	Matchers []*labels.Matcher
	HasRange bool // It is read over a range of time, as a counter is.
}

// NewConditionInput takes a selector that no recording rule produces.
func NewConditionInput(selector rulefile.Selector) ConditionInput {
	return ConditionInput{
		Metric: selector.GetRequiredValue(nameLabel), IsLogs: selector.Signal == model.Logs,
		Services: listSelectedServices(selector), Matchers: selector.Matchers, HasRange: selector.Range > 0,
	}
}

// FindConditionInput returns zero for a text that is invalid or selects nothing.
func (s *Service) FindConditionInput(tenant, text string) ConditionInput {
	expression, err := rulefile.ParseExpression(text, s.options.PromQL.GetParser())
	if err != nil {
		return ConditionInput{}
	}
	inputs := s.getRuleSet(tenant).listInputs(&rulefile.Rule{Expression: expression})
	if len(inputs) == 0 {
		return ConditionInput{}
	}
	return NewConditionInput(inputs[0])
}

// CanRead reports whether i.Metric is storedName, apart from its separators and suffixes.
func (i ConditionInput) CanRead(storedName string) bool {
	words, storedWords := wordPattern.FindAllString(i.Metric, -1), wordPattern.FindAllString(storedName, -1)
	return len(storedWords) > 0 && slices.Equal(words[:min(len(words), len(storedWords))], storedWords)
}

// newMetricSymptom returns the change of selector that moves its rule in direction, by minRatio.
func newMetricSymptom(storedName string, selector rulefile.Selector, direction rulefile.Direction, minRatio float64) client.NamedSymptom {
	symptom := client.NamedSymptom{Metric: storedName}
	// A histogram is examined by its mean, which these series do not follow.
	isCount := selector.GetRequiredValue(labels.BucketLabel) != "" ||
		strings.HasSuffix(selector.GetRequiredValue(nameLabel), "_count") && !strings.HasSuffix(storedName, "count")
	if direction *= selector.Slope; direction != 0 && !isCount {
		symptom.Ratio = math.Pow(minRatio, float64(direction))
	}
	matchers := slices.DeleteFunc(slices.Clone(selector.Matchers), func(matcher *labels.Matcher) bool {
		return matcher.Name == nameLabel || rulefile.AllOriginLabels.Contains(matcher.Name)
	})
	if text := (&parser.VectorSelector{LabelMatchers: matchers}).String(); len(text) <= client.MaxSymptomLabelsBytes {
		symptom.Labels = text
	}
	return symptom
}

var wordPattern = regexp.MustCompile(`[[:alnum:]]+`)

// findStoredName returns the stored name of a recent metric, or "". Its PromQL name can have other separators, and
// suffixes for its unit and type.
func (s *Service) findStoredName(ctx context.Context, snapshot catalog.Snapshot, service, promQLName string) (longest string, _ error) {
	const separator, maxAge = `[^[:alnum:]]+`, 10 * time.Minute
	words := wordPattern.FindAllString(promQLName, -1)
	if len(words) == 0 {
		return "", nil
	}
	prefixPattern := "^" + strings.Join(words, "(?:"+separator) + strings.Repeat(")?", len(words)-1) + "$"
	request := query.Request{
		Signal: model.Metrics, Start: model.Time(snapshot.Epoch.SealedAt - int64(maxAge)), End: model.Time(snapshot.Epoch.SealedAt),
		Filter:  []query.Filter{{Field: "name", Op: query.OpRegex, Value: prefixPattern}},
		GroupBy: []string{"name"}, Aggregates: []query.Aggregate{{Op: query.OpCount}},
	}
	if service != "" {
		request.Filter = append(request.Filter, query.Filter{Field: "service", Op: query.OpEqual, Value: service})
	}
	result, err := s.options.Log.Queries.Execute(ctx, snapshot, request)
	if err != nil {
		return "", err
	}
	for _, row := range result.Rows {
		if name, _ := row.Group[0].(string); len(name) > len(longest) {
			longest = name
		}
	}
	return longest, nil
}
