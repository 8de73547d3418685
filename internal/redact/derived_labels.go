package redact

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/block"
)

// A rule can move a value to a label that no attribute rule selects, as label_replace does. The results of rules
// therefore lose the collected values in each label that the tenant's rules derive from a selected one. A mask is
// irreversible, so a label whose source is only possible is kept, and FindLabelMatches can report it.

// Derivation is an operation of a rule that sets Label.
type Derivation struct {
	Label string
	// IsAlertTemplate is true if Label is composed of the labels that the alert keeps.
	IsAlertTemplate bool
	// Sources are labels or keys. With HasUnknownSource, it can be any text of the input.
	Sources          []string
	HasUnknownSource bool
	// Compute returns the value of Label for the other labels. It is nil for a stage of RuleLabels.LogQueries.
	Compute func(ctx context.Context, labels map[string]string) string
}

// OpenLabelReader applies a log query to rows.
type OpenLabelReader func(ctx context.Context, rows *block.Block) (LabelReader, error)

// RuleLabels says from where the labels of the results of a recording or alerting rule come.
type RuleLabels struct {
	Name string // Of the metric or the alert.
	Text string // Its expression and the values of its labels.
	// Inputs are the metrics that it reads. With ReadsAnyRule, those can be the results of any other rule.
	Inputs       []string
	ReadsAnyRule bool
	FixedLabels  []string
	Derivations  []Derivation // Those with Compute are in the order of their evaluation.
	// ResultLabels is a superset of the labels of the result of its expression, or nil for any.
	ResultLabels []string
	// ReadsLogs is true for LogQL. LogServices is then the services that LogQueries select, or nil for any.
	ReadsLogs   bool
	LogQueries  []OpenLabelReader
	LogServices []string
	// FlattensKeys is true if a label can be the path of a key in a log line, joined by '_'.
	FlattensKeys bool
}

// canHaveLabel reports whether a result of r can have the label name.
func (r *RuleLabels) canHaveLabel(name string) bool {
	return r.ResultLabels == nil || slices.Contains(r.ResultLabels, name) || r.setsLabel(name)
}

// labelSource is the selected data from which a label can come.
type labelSource struct {
	attributeKey string // The selected key that the rule names. Empty if the source is only possible.
}

// resultSources says which labels of the rules with one name can come from selected data.
type resultSources struct {
	byLabel      map[string]labelSource
	flattensKeys bool // See RuleLabels.
}

// add reports whether that has changed s.
func (s *resultSources) add(label string, source labelSource) (isChanged bool) {
	known, exists := s.byLabel[label]
	s.byLabel[label] = labelSource{cmp.Or(known.attributeKey, source.attributeKey)}
	return !exists || s.byLabel[label] != known
}

// labelProvenance is what the rules of a tenant say to one Masker. It is immutable.
type labelProvenance struct {
	rules         []RuleLabels
	rulesByName   map[string][]RuleLabels
	sourcesByRule map[string]*resultSources // Only of the rules that can have such a label.
}

// WithRuleLabels returns a Masker that knows the recording and alerting rules of the tenant.
func (m *Masker) WithRuleLabels(rules []RuleLabels) *Masker {
	result := *m
	result.templatedLabels = nil
	result.provenance = labelProvenance{rules, map[string][]RuleLabels{}, map[string]*resultSources{}}
	provenance := &result.provenance
	for _, rule := range rules {
		provenance.rulesByName[rule.Name] = append(provenance.rulesByName[rule.Name], rule)
		for _, derivation := range rule.Derivations {
			if derivation.IsAlertTemplate {
				result.templatedLabels = append(result.templatedLabels, derivation.Label)
			}
		}
	}
	for hasProgress := true; hasProgress; {
		hasProgress = false
		for index := range rules {
			hasProgress = result.addResultSources(&rules[index]) || hasProgress
		}
	}
	return &result
}

// addResultSources adds the labels that rule derives, and those of the rules whose results it reads.
func (m *Masker) addResultSources(rule *RuleLabels) (isChanged bool) {
	sourcesByRule, inputs := m.provenance.sourcesByRule, rule.Inputs
	sources := cmp.Or(sourcesByRule[rule.Name], &resultSources{byLabel: map[string]labelSource{}})
	if rule.ReadsAnyRule {
		inputs = slices.Sorted(maps.Keys(sourcesByRule))
	}
	flattensKeys := sources.flattensKeys || rule.FlattensKeys
	for _, name := range inputs {
		if input := sourcesByRule[name]; input != nil {
			flattensKeys = flattensKeys || input.flattensKeys
			for label, source := range input.byLabel {
				isChanged = !slices.Contains(rule.FixedLabels, label) && sources.add(label, source) || isChanged
			}
		}
	}
	isChanged, sources.flattensKeys = isChanged || flattensKeys != sources.flattensKeys, flattensKeys
	for _, derivation := range rule.Derivations {
		if source, isSelected := m.findDerivationSource(sources, derivation); isSelected {
			isChanged = sources.add(derivation.Label, source) || isChanged
		}
	}
	if isChanged {
		sourcesByRule[rule.Name] = sources
	}
	return isChanged
}

func (m *Masker) findDerivationSource(sources *resultSources, derivation Derivation) (result labelSource, isSelected bool) {
	isSelected = derivation.HasUnknownSource || m.hasContextPattern() && len(derivation.Sources) > 0
	for _, name := range derivation.Sources {
		if source, exists := m.findLabelSource(sources, name); exists {
			result.attributeKey, isSelected = cmp.Or(result.attributeKey, source.attributeKey), true
		}
	}
	return result, isSelected
}

// hasContextPattern reports whether a pattern can miss its value once a rule has taken that out of any text.
func (m *Masker) hasContextPattern() bool {
	return slices.ContainsFunc(m.patterns, func(current pattern) bool { return current.needsContext && current.value == "" })
}

func (m *Masker) findLabelSource(sources *resultSources, name string) (_ labelSource, exists bool) {
	if m.isSelectedLabel([]byte(name)) {
		return labelSource{name}, true
	}
	if source, exists := sources.byLabel[name]; exists || !sources.flattensKeys {
		return source, exists
	}
	key := strings.TrimSuffix(name, "_extracted") // LogQL appends the suffix to a key that the stream has too.
	if m.MatchesKey(key) {
		return labelSource{key}, true
	}
	for path, hasPath := key, true; hasPath; _, path, hasPath = strings.Cut(path, "_") {
		if m.MatchesKey(path) { // order_id can be the key id of the object order, or another key.
			return labelSource{}, true
		}
	}
	return labelSource{}, m.hasContextPattern()
}

// listRulesOf returns the rules that can have produced a series or an alert.
func (m *Masker) listRulesOf(seriesLabels map[string]string) []RuleLabels {
	rulesByName := m.provenance.rulesByName
	if rules := rulesByName[seriesLabels[metricNameLabel]]; rules != nil {
		return rules
	}
	return rulesByName[seriesLabels[alertNameLabel]]
}

// findResultLabelSource is findLabelSource for a result of rules, which have one name.
func (m *Masker) findResultLabelSource(rules []RuleLabels, name string) (_ labelSource, exists bool) {
	if isStructuralLabel(name) || m.isSelectedLabel([]byte(name)) ||
		!slices.ContainsFunc(rules, func(rule RuleLabels) bool { return !slices.Contains(rule.FixedLabels, name) }) {
		return labelSource{}, false
	}
	if sources := m.provenance.sourcesByRule[rules[0].Name]; sources != nil {
		return m.findLabelSource(sources, name)
	}
	return labelSource{}, false
}

// isStructuralLabel reports whether the store sets the label name from a rule's name or a histogram's layout.
func isStructuralLabel(name string) bool {
	return slices.Contains([]string{metricNameLabel, alertNameLabel, "alertstate", "le", "quantile"}, name)
}

// masksDerivedLabels reports whether a series that no rule changes can still have a value to mask.
func (m *Masker) masksDerivedLabels() bool {
	return m.scope.isRuleOutput && len(m.collectedValues) > 0 && len(m.provenance.sourcesByRule) > 0
}

// maskDerivedLabels changes the labels of a result of rules. A copy gets the mask of its source.
func (m *Masker) maskDerivedLabels(seriesLabels map[string]string) {
	if !m.masksDerivedLabels() {
		return
	}
	rules := m.listRulesOf(seriesLabels)
	for name, value := range seriesLabels {
		source, _ := m.findResultLabelSource(rules, name)
		if source.attributeKey == "" {
			continue
		}
		masker := &Masker{key: m.key, quotedValues: m.collectedValues, isProse: true, isUntruncated: true}
		if m.tenantRules.MatchesKey(source.attributeKey) {
			masker.key = m.tenantRules.key
		}
		seriesLabels[name] = masker.MaskIdentifier(value)
	}
}
