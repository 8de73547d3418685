package promquery

import (
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/semconv"
	"github.com/epochstore/epochstore/internal/wire"
)

// The resource attributes other than promotedKeys, and the scope, are the optional labels of an OTLP series. A series
// has one only if listNamedLabels returns it, or if it tells apart series that would collide (see collisions.go).
// All other results thus have the labels that Prometheus gives them.

const (
	scopePrefix    = "otel_scope_"
	scopeNameLabel = scopePrefix + "name"
)

// scope is the Prometheus form of an OTLP InstrumentationScope.
type scope struct {
	labels []labels.Label // Sorted by name.
}

func translateScope(data []byte) *scope {
	origin := block.ParseOrigin(block.AppendOriginScope(block.AppendOriginResource(nil, "", nil, nil), data, nil))
	attributes := slices.Concat(origin.ScopeAttributes, []block.Attribute{
		{Key: "name", Value: block.NewString(origin.ScopeName)},
		{Key: "version", Value: block.NewString(origin.ScopeVersion)},
	})
	for index := range attributes {
		attributes[index].Key = scopePrefix + attributes[index].Key
	}
	return &scope{translateAttributes(attributes, false)}
}

func isScopeLabel(name string) bool { return strings.HasPrefix(name, scopePrefix) }

// isOptionalLabel reports whether only an optional label can give the series of f a value for name.
func (f *family) isOptionalLabel(name string) bool {
	return f != targetInfoFamily && !f.series.RemoteWrite && name != "" && findLabel(f.labels, name) == "" &&
		name != labels.BucketLabel && name != quantileLabel && !slices.Contains(metadataLabels, name) &&
		!f.canTargetHave(name)
}

// findResourceLabel returns a label of the target_info of resource, or "". It translates few of the attributes.
func findResourceLabel(resource []byte, name string) string {
	var candidates []block.Attribute
	for message := wire.NewMessage(resource); message.Next(); {
		if message.Tag != resourceAttributesField<<3|wire.Delimited {
			continue
		}
		// translateKey replaces single characters, and can add the prefix "key".
		if key, value := block.ParseKeyValue(message.Bytes()); utf8.RuneCount(key) == len(name) ||
			strings.HasPrefix(name, "key") {
			candidates = append(candidates, block.Attribute{Key: aliasString(key), Value: value})
		}
	}
	return findLabel(translateAttributes(candidates, false), name)
}

// bindOptionalLabel returns the function that gives the optional label name of a run of table.
func bindOptionalLabel(table *block.RunTable, name string) func(block.SeriesRun) string {
	if isScopeLabel(name) {
		return func(run block.SeriesRun) string {
			return findLabel(scopeCache.Get(table.Scopes.Get(run.Scope)).labels, name)
		}
	}
	values := newCodeCache(&table.Resources, len(table.Runs), func(resource []byte) string {
		return findResourceLabel(resource, name)
	})
	return func(run block.SeriesRun) string { return values.get(run.Resource) }
}

// listNamedLabels returns the result of listMatchedLabels for the selectors of expression, and the scope and replica
// labels that it groups by, joins on or reads. For a resource attribute, those operations give Prometheus's result.
func listNamedLabels(expression parser.Node) (names []string) {
	switch node := expression.(type) {
	case *parser.VectorSelector:
		return listMatchedLabels(node.LabelMatchers)
	case *parser.AggregateExpr:
		if !node.Without {
			names = append(names, node.Grouping...)
		}
	case *parser.BinaryExpr:
		if node.VectorMatching != nil && node.VectorMatching.On {
			names = append(names, node.VectorMatching.MatchingLabels...)
		}
	case *parser.Call:
		var sources parser.Expressions
		switch node.Func.Name {
		case "info":
			return listNamedLabels(node.Args[0])
		case "label_replace":
			sources = node.Args[3:4]
		case "label_join":
			sources = node.Args[3:]
		}
		for _, source := range sources {
			if literal, isLiteral := source.(*parser.StringLiteral); isLiteral {
				names = append(names, literal.Val)
			}
		}
	}
	names = slices.DeleteFunc(names, func(name string) bool { return !isScopeLabel(name) && !semconv.IsReplicaLabel(name) })
	for child := range parser.ChildrenIter(expression) {
		names = append(names, listNamedLabels(child)...)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// listMatchedLabels returns the labels that selectors require, and the replica labels that they name. It omits the
// matchers of target_info, which do not concern the series that are joined with it.
func listMatchedLabels(selectors ...[]*labels.Matcher) (names []string) {
	for _, matchers := range selectors {
		if findRequiredValue(matchers, nameLabel) == targetInfo {
			continue
		}
		for _, matcher := range matchers {
			if !matcher.Matches("") || semconv.IsReplicaLabel(matcher.Name) {
				names = append(names, matcher.Name)
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// labelAdder gives chunks optional labels. It is not safe for concurrent use.
type labelAdder struct {
	names []string // Sorted.

	// values has the labels among names of the last target and scope.
	target *target
	scope  *scope
	values []labels.Label

	added           []labels.Label
	extendedTargets map[extendedTargetKey]*target
}

type extendedTargetKey struct {
	target *target
	added  string
}

// addLabels replaces the target of c with one that has those of a.names that are optional labels of c.
func (a *labelAdder) addLabels(c *chunk) {
	source := c.output.family
	if !slices.ContainsFunc(a.names, source.isOptionalLabel) {
		return
	}
	if c.target != a.target || c.scope != a.scope {
		a.target, a.scope, a.values = c.target, c.scope, a.values[:0]
		for _, name := range a.names {
			label := labels.Label{Name: name, Value: findLabel(c.scope.labels, name)}
			if !isScopeLabel(name) {
				label.Value = findResourceLabel(c.target.resource, name)
			}
			if label.Value != "" && findLabel(c.target.promoted, name) == "" {
				a.values = append(a.values, label)
			}
		}
	}
	var encoded []byte
	a.added = a.added[:0]
	for _, label := range a.values {
		if source.isOptionalLabel(label.Name) {
			a.added, encoded = append(a.added, label), wire.AppendBytes(wire.AppendBytes(encoded, label.Name), label.Value)
		}
	}
	if len(a.added) == 0 {
		return
	}
	key := extendedTargetKey{c.target, string(encoded)}
	if a.extendedTargets == nil {
		a.extendedTargets = map[extendedTargetKey]*target{}
	}
	if a.extendedTargets[key] == nil {
		extended := *c.target
		extended.promoted = normalizeLabels(slices.Concat(extended.promoted, a.added))
		extended.promotedHash += hashLabels(a.added...)
		a.extendedTargets[key] = &extended
	}
	c.target = a.extendedTargets[key]
}
