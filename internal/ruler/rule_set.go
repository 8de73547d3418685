package ruler

import (
	"cmp"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/recordlog"
	"github.com/epochstore/epochstore/internal/ruler/rulefile"
	"github.com/epochstore/epochstore/internal/wire"
)

const nameLabel, jobLabel, instanceLabel, serviceLabel = "__name__", "job", "instance", "service_name"

// ruleSet is all rules of one tenant. It is immutable.
type ruleSet struct {
	files       []*parsedFile
	groups      []*group
	groupsByKey map[string]*group
	producers   map[string][]producer // By the name of the recorded metric.
}

var emptyRuleSet = &ruleSet{}

type producer struct {
	group *group
	rule  *rulefile.Rule
}

// group is a rule group with its relations to the others of its ruleSet.
type group struct {
	rulefile.Group
	set       *ruleSet
	tenant    string
	key       string // A hash of the file and the name.
	updatedAt time.Time
	// createdAt, in Unix nanoseconds, precedes its records. It is zero if it is unknown.
	createdAt int64
	index     int // In set.groups.
	// upstreamBits has the index of each other group whose metrics it can read. It is nil without any. Lists would take
	// gigabytes for thousands of groups that all can.
	upstreamBits *big.Int
	// placementKey is equal for groups that are connected through upstreamBits, so that one node runs them.
	placementKey string
	isDeleted    bool
	// isSuspended accompanies isDeleted if the group can be in an invalid file. It then keeps its state.
	isSuspended bool
}

func newRuleSet(files []*parsedFile, defaultInterval time.Duration) *ruleSet {
	set := &ruleSet{files: files, groupsByKey: map[string]*group{}, producers: map[string][]producer{}}
	for _, file := range files {
		for index, definition := range file.groups {
			key := computeGroupKey(definition)
			current := &group{Group: *definition, set: set, tenant: file.Tenant, key: key, updatedAt: time.Unix(0, file.UpdatedAt)}
			if len(file.GroupCreationSeconds) == len(file.groups) {
				current.createdAt = file.GroupCreationSeconds[index] * int64(time.Second)
			}
			current.Interval, current.index = cmp.Or(current.Interval, defaultInterval), len(set.groups)
			set.groups, set.groupsByKey[key] = append(set.groups, current), current
			for _, rule := range current.Rules {
				if rule.Record != "" {
					set.producers[rule.Record] = append(set.producers[rule.Record], producer{current, rule})
				}
			}
		}
	}
	set.connectGroups()
	return set
}

func computeGroupKey(definition *rulefile.Group) string {
	return fmt.Sprintf("%x", xxh3.Hash128(wire.Marshal([]string{definition.File, definition.Name})).Bytes())
}

// listCreationSeconds returns the catalog.RuleFile.GroupCreationSeconds of file, which changes s.
func (s *ruleSet) listCreationSeconds(file *parsedFile) []int64 {
	seconds := make([]int64, len(file.groups))
	for index, definition := range file.groups {
		createdAt := file.UpdatedAt
		if earlier := s.groupsByKey[computeGroupKey(definition)]; earlier != nil {
			createdAt = earlier.createdAt
		}
		seconds[index] = createdAt / int64(time.Second)
	}
	return seconds
}

// connectGroups sets upstreamBits and placementKey.
func (s *ruleSet) connectGroups() {
	parents := slices.Clone(s.groups) // A disjoint-set forest, in which a root is the first group of its tree.
	findRoot := func(current *group) *group {
		for parents[current.index] != current {
			parents[current.index] = parents[parents[current.index].index]
			current = parents[current.index]
		}
		return current
	}
	for _, current := range s.groups {
		for _, rule := range current.Rules {
			for _, source := range s.listProducers(rule.Selectors...) {
				if source.group == current {
					continue
				}
				if current.upstreamBits == nil {
					current.upstreamBits = new(big.Int)
				}
				current.upstreamBits.SetBit(current.upstreamBits, source.group.index, 1)
				left, right := findRoot(current).index, findRoot(source.group).index
				parents[max(left, right)] = s.groups[min(left, right)]
			}
		}
	}
	for _, current := range s.groups {
		current.placementKey = current.tenant + findRoot(current).key
	}
}

// iterateUpstream yields the other groups whose metrics g can read.
func (g *group) iterateUpstream(yield func(*group) bool) {
	for index := 0; g.upstreamBits != nil && index < len(g.set.groups); index++ {
		if g.upstreamBits.Bit(index) == 1 && !yield(g.set.groups[index]) {
			return
		}
	}
}

// listProducers returns the recording rules whose series selectors can select by name.
func (s *ruleSet) listProducers(selectors ...rulefile.Selector) (result []producer) {
	for _, selector := range selectors {
		for _, candidate := range s.producers[selector.GetRequiredValue(nameLabel)] {
			if !candidate.rule.IsExcludedBy(&selector) {
				result = append(result, candidate)
			}
		}
	}
	return result
}

// listInputs returns the selectors of rules, with each one of a recorded metric replaced by those of its rules. Their
// KeptLabels hold through all those rules, and their Slope through the first path.
func (s *ruleSet) listInputs(rules ...*rulefile.Rule) (inputs []rulefile.Selector) {
	type visitKey struct {
		rule       *rulefile.Rule
		keptLabels rulefile.OriginLabels
	}
	isVisited := map[visitKey]bool{}
	var visit func(*rulefile.Rule, rulefile.OriginLabels, rulefile.Direction)
	visit = func(rule *rulefile.Rule, keptLabels rulefile.OriginLabels, slope rulefile.Direction) {
		if isVisited[visitKey{rule, keptLabels}] {
			return
		}
		isVisited[visitKey{rule, keptLabels}] = true
		for _, selector := range rule.Selectors {
			selector.KeptLabels &= keptLabels &^ rule.GetFixedLabels()
			selector.Slope *= slope
			sources := s.listProducers(selector)
			for _, source := range sources {
				visit(source.rule, selector.KeptLabels, selector.Slope)
			}
			if len(sources) == 0 {
				inputs = append(inputs, selector)
			}
		}
	}
	for _, rule := range rules {
		visit(rule, rulefile.AllOriginLabels, 1)
	}
	return inputs
}

// inputWindow is the time for which data can affect a rule.
type inputWindow struct {
	raw              time.Duration // For the records of senders, also through recording rules.
	ranges           time.Duration // raw without the lookback of instant selectors, which newer samples end.
	recorded         time.Duration // For the samples of one evaluation of recording rules.
	hasRecordedRange bool          // The rule depends on recorded samples before the newest.
}

// computeInputWindow memoizes its results in byRule, which also ends cycles.
func (s *ruleSet) computeInputWindow(rule *rulefile.Rule, byRule map[*rulefile.Rule]inputWindow) inputWindow {
	window, isVisited := byRule[rule]
	if isVisited {
		return window
	}
	byRule[rule] = window
	for _, selector := range rule.Selectors {
		window.raw, window.ranges = max(window.raw, selector.Window), max(window.ranges, selector.Range)
		for _, source := range s.listProducers(selector) {
			upstream := s.computeInputWindow(source.rule, byRule)
			window.raw, window.ranges = max(window.raw, selector.Window+upstream.raw), max(window.ranges, selector.Range+upstream.ranges)
			window.recorded = max(window.recorded, selector.Range+source.group.Interval+upstream.recorded)
			window.hasRecordedRange = window.hasRecordedRange || upstream.hasRecordedRange || selector.Range > 0
		}
	}
	byRule[rule] = window
	return window
}

// findFile accepts a nil set.
func (s *ruleSet) findFile(name string) *parsedFile {
	if s != nil {
		if index := slices.IndexFunc(s.files, func(file *parsedFile) bool { return file.Name == name }); index >= 0 {
			return s.files[index]
		}
	}
	return nil
}

// withoutRules returns g as deleted from set. Its last evaluations end its series and alerts. The File of g is empty if
// it is unknown.
func (g *group) withoutRules(set *ruleSet) *group {
	if g.isDeleted && g.set == set {
		return g
	}
	deleted := *g
	deleted.Rules, deleted.upstreamBits, deleted.set, deleted.isDeleted = nil, nil, set, true
	fileName, _, _ := strings.Cut(g.File, "/")
	deleted.isSuspended = slices.ContainsFunc(set.files, func(file *parsedFile) bool {
		return file.err != nil && (fileName == "" || file.Name == fileName)
	})
	return &deleted
}

func (g *group) getStream() recordlog.Stream {
	return recordlog.Stream{Tenant: catalog.RuleStateTenantPrefix + g.tenant, Name: g.key}
}

// getTimeAfter returns the first evaluation time after previous. The times are Prometheus's for that file and name.
func (g *group) getTimeAfter(previous time.Time) time.Time {
	offset := time.Duration(labels.FromStrings("file", g.File, "name", g.Name).Hash() % uint64(g.Interval)).Truncate(time.Millisecond)
	return time.Unix(0, model.FloorTime(previous.Add(-offset).UnixNano(), int64(g.Interval))).Add(offset + g.Interval)
}

// canReadOwnResults reports whether an evaluation can depend on the samples of the previous one.
func (g *group) canReadOwnResults() bool {
	return slices.ContainsFunc(g.Rules, func(rule *rulefile.Rule) bool {
		return slices.ContainsFunc(rule.Selectors, func(selector rulefile.Selector) bool {
			name := selector.GetRequiredValue(nameLabel)
			return selector.Signal == model.Metrics && (name == "" || name == alertsMetric || name == activeTimeMetric ||
				slices.ContainsFunc(g.set.producers[name], func(source producer) bool { return source.group == g }))
		})
	})
}
