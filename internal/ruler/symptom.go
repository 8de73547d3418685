package ruler

import (
	"cmp"
	"context"
	"regexp"
	"strings"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/logql"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/ruler/rulefile"
)

// FindSymptom returns what the condition of an alert measures: its first metric or log filter, followed through recording
// rules. It is zero if that has no native form. service is optional.
func (s *Service) FindSymptom(ctx context.Context, tenant, service, condition string) (symptom client.NamedSymptom, _ error) {
	expression, err := rulefile.ParseExpression(condition, s.options.PromQL.GetParser())
	inputs := cmp.Or(s.getRuleSets()[tenant], &ruleSet{}).listInputs(&rulefile.Rule{Expression: expression})
	switch {
	case err != nil || len(inputs) == 0:
	case inputs[0].Signal == model.Logs:
		if filters := logql.ListLineFilters(ctx, inputs[0].Log); len(filters) > 0 {
			symptom.Signal, symptom.Filter = client.Logs, filters
		}
	default:
		symptom.Metric, err = s.findStoredName(ctx, tenant, service, inputs[0].GetRequiredValue(nameLabel))
	}
	return symptom, err
}

var wordPattern = regexp.MustCompile(`[[:alnum:]]+`)

// findStoredName returns the stored name of a recent metric, or "". Its PromQL name can have other separators, and
// suffixes for its unit and type.
func (s *Service) findStoredName(ctx context.Context, tenant, service, promQLName string) (longest string, _ error) {
	const separator, maxAge = `[^[:alnum:]]+`, 10 * time.Minute
	words := wordPattern.FindAllString(promQLName, -1)
	snapshot, err := s.options.Control.ResolveSnapshot(ctx, tenant, "")
	if err != nil || len(words) == 0 {
		return "", err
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
