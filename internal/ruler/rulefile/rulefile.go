// Package rulefile parses and validates files of recording and alerting rules.
package rulefile

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	commonmodel "github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/rulefmt"
	"github.com/prometheus/prometheus/promql/parser"
	"go.yaml.in/yaml/v3"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/ruler/templates"
)

const (
	// MinInterval and MaxInterval bound the interval of a group.
	MinInterval, MaxInterval = time.Second, model.Day

	maxRuleCount        = 20_000
	maxReportedProblems = 10
)

// Group is a list of rules that are evaluated in order.
type Group struct {
	// File is the name of the rule file. For a Kubernetes manifest, its namespace and name follow, after slashes.
	File, Name            string
	Interval, QueryOffset time.Duration // A zero Interval selects the default.
	Limit                 int
	Rules                 []*Rule
}

// Rule is a recording or an alerting rule. Its labels include those of its group.
type Rule struct {
	rulefmt.Rule
	Expression

	line int // Of Expr.
}

// GetName returns the name of the recorded metric or of the alert.
func (r *Rule) GetName() string { return cmp.Or(r.Record, r.Alert) }

// fileParser collects the groups and the problems of one file.
type fileParser struct {
	name         string
	groups       []*Group
	rules        []*Rule
	isGroupNamed map[[2]string]bool
	problems     []string
}

// Parse reads the YAML documents of content. Each is a rule file of Prometheus, Mimir, Thanos or Loki, a manifest with
// such a file as its spec, or a list of manifests. An empty language is detected. The error names lines.
func Parse(name string, content []byte, language string, promQL parser.Parser) ([]*Group, error) {
	if language != "" && language != PromQL && language != LogQL {
		return nil, model.Errorf(model.CodeInvalidArgument, "language=%.40q is neither %s nor %s", language, PromQL, LogQL)
	}
	p, documentCount := fileParser{name: name, isGroupNamed: map[[2]string]bool{}}, 0
	for decoder := yaml.NewDecoder(bytes.NewReader(content)); ; {
		var document yaml.Node
		var value any
		err := decoder.Decode(&document)
		if errors.Is(err, io.EOF) {
			break
		}
		if err == nil {
			err = document.Decode(&value) // It refuses repeated keys and excessive aliasing.
		}
		if err != nil {
			return nil, model.Errorf(model.CodeInvalidArgument, "rule file %s: %.2000s", name, describeSyntaxError(err))
		}
		if value != nil {
			p.parseDocument(document.Content[0])
			documentCount++
		}
	}
	if documentCount == 0 { // A failed template must not delete all rules.
		p.addProblem(1, `the file is empty; write "groups: []" or delete the file to remove its rules`)
	}
	p.parseExpressions(language, promQL)
	if len(p.problems) > 0 {
		return nil, model.Errorf(model.CodeInvalidArgument, "rule file %s: %s", name, strings.Join(p.problems, "; "))
	}
	return p.groups, nil
}

func describeSyntaxError(err error) string {
	message := strings.TrimPrefix(err.Error(), "yaml: ")
	return strings.Join(strings.Fields(strings.TrimPrefix(message, "unmarshal errors:")), " ")
}

func (p *fileParser) addProblem(line int, format string, arguments ...any) {
	if len(p.problems) < maxReportedProblems {
		p.problems = append(p.problems, fmt.Sprintf("line %d: %.600s", line, fmt.Sprintf(format, arguments...)))
	}
}

// decodeFields decodes each entry of the mapping node into the destination of its key. It ignores the keys whose
// destination is nil, and reports whether there was no problem.
func (p *fileParser) decodeFields(node *yaml.Node, destinations map[string]any) (isValid bool) {
	var entries map[string]yaml.Node
	describeKeys := func() string { return strings.Join(slices.Sorted(maps.Keys(destinations)), ", ") }
	if node.Decode(&entries) != nil {
		p.addProblem(node.Line, "expected a mapping with the keys %s", describeKeys())
		return false
	}
	isValid = true
	for _, key := range slices.Sorted(maps.Keys(entries)) {
		value := entries[key]
		var err error
		if destination, isKnown := destinations[key]; !isKnown {
			err = fmt.Errorf("unknown key; expected one of %s", describeKeys())
		} else if destination != nil && !isEmptyDuration(&value, destination) {
			err = value.Decode(destination)
		}
		if err != nil {
			p.addProblem(value.Line, "%q: %s", key, describeSyntaxError(err))
			isValid = false
		}
	}
	return isValid
}

// isEmptyDuration reports whether value is "" for a duration. The schema of PrometheusRule permits that, and its
// operator takes it for absent.
func isEmptyDuration(value *yaml.Node, destination any) bool {
	_, isDuration := destination.(*commonmodel.Duration)
	var text string
	return isDuration && value.Decode(&text) == nil && text == ""
}

func (p *fileParser) parseDocument(node *yaml.Node) {
	var manifest struct {
		Kind     string
		Metadata struct{ Namespace, Name string }
		Spec     yaml.Node
		Items    []yaml.Node
	}
	switch err := node.Decode(&manifest); {
	case manifest.Kind == "":
		p.parseGroups(p.name, node)
	case err != nil:
		p.addProblem(node.Line, "%s", describeSyntaxError(err))
	case strings.HasSuffix(manifest.Kind, "List"):
		for index := range manifest.Items {
			p.parseDocument(&manifest.Items[index])
		}
	case !slices.Contains([]string{"PrometheusRule", "AlertingRule", "RecordingRule"}, manifest.Kind):
		p.addProblem(node.Line, "kind=%q is not PrometheusRule, AlertingRule, RecordingRule or List", manifest.Kind)
	case manifest.Spec.IsZero():
		p.addProblem(node.Line, "the manifest has no spec")
	default:
		p.parseGroups(path.Join(p.name, manifest.Metadata.Namespace, manifest.Metadata.Name), &manifest.Spec)
	}
}

func (p *fileParser) parseGroups(file string, node *yaml.Node) {
	var groupNodes []yaml.Node
	p.decodeFields(node, map[string]any{"groups": &groupNodes, "namespace": nil, "tenantID": nil})
	for index := range groupNodes {
		p.parseGroup(file, &groupNodes[index])
	}
}

func (p *fileParser) parseGroup(file string, node *yaml.Node) {
	group := &Group{File: file}
	var interval, queryOffset commonmodel.Duration
	var groupLabels map[string]string
	var ruleNodes []yaml.Node
	p.decodeFields(node, map[string]any{
		"name": &group.Name, "interval": &interval, "query_offset": &queryOffset, "limit": &group.Limit,
		"labels": &groupLabels, "rules": &ruleNodes, "partial_response_strategy": nil,
	})
	group.Interval, group.QueryOffset = time.Duration(interval), time.Duration(queryOffset)
	switch key := [2]string{file, group.Name}; {
	case group.Name == "":
		p.addProblem(node.Line, "the group has no name")
	case p.isGroupNamed[key]:
		p.addProblem(node.Line, "group name=%q is repeated", group.Name)
	case group.Interval != 0 && (group.Interval < MinInterval || group.Interval > MaxInterval):
		p.addProblem(node.Line, "group name=%q has interval=%s, which is not from 1s to 1d", group.Name, interval)
	case len(p.rules)+len(ruleNodes) > maxRuleCount:
		p.addProblem(node.Line, "the file has more than %d rules", maxRuleCount)
		return
	default:
		p.isGroupNamed[key] = true
	}
	for index := range ruleNodes {
		if rule := p.parseRule(&ruleNodes[index], groupLabels); rule != nil {
			group.Rules = append(group.Rules, rule)
		}
	}
	p.groups, p.rules = append(p.groups, group), append(p.rules, group.Rules...)
}

// skippingParser leaves the expression to parseExpressions.
type skippingParser struct{ parser.Parser }

func (skippingParser) ParseExpr(string) (parser.Expr, error) { return &parser.NumberLiteral{}, nil }

// parseRule returns nil for an invalid rule.
func (p *fileParser) parseRule(node *yaml.Node, groupLabels map[string]string) *Rule {
	rule := &Rule{}
	var expression yaml.Node
	var ownLabels map[string]string
	if !p.decodeFields(node, map[string]any{
		"record": &rule.Record, "alert": &rule.Alert, "expr": &expression, "for": &rule.For,
		"keep_firing_for": &rule.KeepFiringFor, "labels": &ownLabels, "annotations": &rule.Annotations,
	}) {
		return nil
	}
	rule.Labels, rule.line = map[string]string{}, cmp.Or(expression.Line, node.Line)
	maps.Copy(rule.Labels, groupLabels)
	maps.Copy(rule.Labels, ownLabels)
	if expression.Decode(&rule.Expr) != nil {
		p.addProblem(rule.line, "expr is not a string; quote an expression that starts with a brace")
		return nil
	}
	for _, text := range slices.AppendSeq(slices.Collect(maps.Values(rule.Labels)), maps.Values(rule.Annotations)) {
		if len(text) > templates.MaxTextBytes {
			p.addProblem(node.Line, "rule %q: a label or annotation has size_bytes=%d, above the limit %d",
				rule.GetName(), len(text), templates.MaxTextBytes)
			return nil
		}
	}
	problems := rule.Validate(rulefmt.RuleNode{}, commonmodel.UTF8Validation, skippingParser{})
	for _, problem := range problems {
		p.addProblem(node.Line, "rule %q: %v", rule.GetName(), problem.Unwrap())
	}
	if len(problems) > 0 {
		return nil
	}
	return rule
}
