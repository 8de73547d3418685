package attribution

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/investigate/callgraph"
	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query/kernel"
	"github.com/epochstore/epochstore/internal/semconv"
)

// Contrast is what distinguishes the bad records of a candidate from its good ones.
type Contrast struct {
	// Separators are more likely at fault than all records. WeakSeparators are so only with the prior of their key, or
	// with the records of other services. Both are sorted by descending deviance.
	Separators, WeakSeparators []*Separator
	// Degradation reaches 1 where the records of the first separator, or without one all, are clearly degraded, however
	// little that adds to the requests of their service.
	Degradation float64
	// Deviance is that between the shares of bad spans in both windows, if there is no separator.
	Deviance float64
	// VersionCounts has the records of each version of Service.
	VersionCounts map[string]Counts
	HostCounts    map[string]Counts   // The same for its hosts.
	HostsByNode   map[string][]string // The keys of HostCounts, by the node that their records state.
	Service       string
	// Onset, if not empty, is the range in which the first bad records date the fault.
	Onset model.TimeRange
	// Releases are those around the onset, of any service on the bad traces.
	Releases []ReleaseContrast
	// SwitchedFlags have a new variant in nearly all spans.
	SwitchedFlags []*Separator
	// HasLostTargets means that the server rejects URLs that it served in the baseline.
	HasLostTargets bool
	// Load is the additional work that reaches the candidate, or nil.
	Load *Load `cbor:"-"`
	// LosingCallers are those callers with a rollout whose own calls have fallen with the requests of the candidate.
	LosingCallers []string `cbor:"-"`
}

// GetEvidence returns about the log Bayes factor of c.Deviance.
func (c *Contrast) GetEvidence() float64 { return convertDeviance(c.Deviance) }

// DivideVersions returns the records of version, and those of all others.
func (c *Contrast) DivideVersions(version string) (own, others Counts) {
	for _, other := range slices.Sorted(maps.Keys(c.VersionCounts)) {
		if other != version {
			others = others.add(c.VersionCounts[other], 1)
		}
	}
	return c.VersionCounts[version], others
}

// minMedianCount is the number of spans whose median is trusted.
const minMedianCount = 8

// ContrastSpans compares the attributes of bad and good spans, within the current window and against the baseline.
func ContrastSpans(baseline, current []localize.LabeledSpan) Contrast {
	contrast := Contrast{VersionCounts: map[string]Counts{}, HostCounts: map[string]Counts{}, HostsByNode: map[string][]string{}}
	windows := [...][]localize.LabeledSpan{baseline, current}
	table := Table{Values: map[Key]map[any]Counts{}}
	countsByOrigin := countSpans(windows, (*callgraph.Span).GetOrigin)
	for origin, counts := range countsByOrigin {
		table.AddTotal(counts)
		contrast.Service = origin.Service
		contrast.VersionCounts[origin.Version] = contrast.VersionCounts[origin.Version].add(counts, 1)
		contrast.HostCounts[origin.Host] = contrast.HostCounts[origin.Host].add(counts, 1)
		if node, isStated := findResourceValue(origin, semconv.NodeName).(string); isStated {
			contrast.HostsByNode[node] = sortUnique(append(contrast.HostsByNode[node], origin.Host))
		}
	}
	contrast.SwitchedFlags = listSwitchedFlags(baseline, current)
	contrast.HasLostTargets = hasLostTargets(baseline, current)
	for _, key := range selectKeys(current) {
		if !canSeparate(semconv.ClassifyKey(key.Name)) {
			continue
		}
		if key.IsResource && !key.IsIndirect {
			for origin, counts := range countsByOrigin {
				table.AddCounts(key, findResourceValue(origin, key.Name), counts)
			}
		} else {
			table.Values[key] = countSpans(windows, newValueFinder(key))
		}
		delete(table.Values[key], nil)
	}
	separators := slices.DeleteFunc(table.listHypotheses(), func(separator *Separator) bool {
		affectedSpans, others := separator.divideSpans(current)
		earlier, _ := separator.divideSpans(baseline)
		// A value of another service needs a control group from that service, or all of its attributes would qualify.
		others = slices.DeleteFunc(others, func(span localize.LabeledSpan) bool {
			return !involvesService(span.Span, separator.Service)
		})
		return separator.isOutcome(append(earlier, affectedSpans...), others) ||
			!separator.hasConcurrentControl(affectedSpans, others)
	})
	if contrast.Separators, contrast.WeakSeparators = divideSeparators(separators); len(contrast.Separators) > 0 {
		contrast.Degradation = measureDegradation(contrast.Separators[0].divideSpans(current))
	} else if min(len(baseline), len(current)) > 0 {
		// A process that is warming up slows its own code more than its calls.
		minRatio := int64(2)
		if current[0].IsEntry {
			minRatio = 5
		}
		contrast.Deviance = changepoint.ComputeBinomialDeviance(table.Total.Baseline, table.Total.Current)
		contrast.Degradation = min(contrast.Deviance/minSeparatorDeviance, measureSlowdown(current, baseline, minRatio))
	}
	return contrast
}

// hasLostTargets reports whether most rejected URLs that the baseline has were served then, and are no longer.
func hasLostTargets(baseline, current []localize.LabeledSpan) bool {
	const minLostCount = 5
	isRejected := func(span localize.LabeledSpan) bool { return span.IsBad && span.Outcome == semconv.OutcomeRejected }
	if !slices.ContainsFunc(current, isRejected) {
		return false
	}
	var lostCount, knownCount float64
	for target, counts := range countSpans([...][]localize.LabeledSpan{baseline, current}, getTarget) {
		if target == "" || counts.Baseline.Weight == 0 {
			continue
		}
		// The first requests after the estimated onset can still succeed.
		if knownCount += counts.Current.Sum; counts.Baseline.GetLevel() < 0.5 && counts.Current.GetLevel() >= 0.9 {
			lostCount += counts.Current.Sum
		}
	}
	return lostCount >= max(minLostCount, knownCount/2)
}

// getTarget returns the URL or the path that span requests, or "".
func getTarget(span *callgraph.Span) (target string) {
	for _, key := range [...]string{"url.full", "http.url", "http.target", "url.path", "url.query"} {
		if value, isFound := span.Block.FindValue(block.AttributePrefix+key, span.Row); isFound {
			target += value.String()
		}
	}
	return target
}

// countSpans groups the spans of the baseline and of the current window.
func countSpans[Group comparable](
	windows [2][]localize.LabeledSpan, getGroup func(*callgraph.Span) Group,
) map[Group]Counts {
	samples := map[Group]*[len(windows)]changepoint.Sample{}
	for window, spans := range windows {
		for _, span := range spans {
			group := getGroup(span.Span)
			totals := samples[group]
			if totals == nil {
				totals = new([len(windows)]changepoint.Sample)
				samples[group] = totals
			}
			totals[window].Sum += toSample(span).Sum
			totals[window].Weight++
		}
	}
	counts := make(map[Group]Counts, len(samples))
	for group, totals := range samples {
		counts[group] = Counts{totals[0], totals[1]}
	}
	return counts
}

func toSample(span localize.LabeledSpan) changepoint.Sample {
	if span.IsBad {
		return changepoint.Sample{Sum: 1, Weight: 1}
	}
	return changepoint.Sample{Weight: 1}
}

// selectKeys returns the keys with a value that is much more frequent in a few bad spans than in a few good ones, and
// the versions. A rollout can leave the old version so early that it has few of the good spans.
func selectKeys(spans []localize.LabeledSpan) (keys []Key) {
	const maxExamined, minDifference = 100, 0.15
	type attribute struct {
		key   Key
		value any
	}
	differences := map[attribute]float64{}
	for _, sign := range [...]float64{1, -1} {
		group := slices.DeleteFunc(slices.Clone(spans), func(span localize.LabeledSpan) bool {
			return span.IsBad != (sign > 0)
		})
		examinedCount := min(len(group), maxExamined)
		for index := range examinedCount {
			visitAttributes(group[index*len(group)/examinedCount].Span, func(key Key, value block.Value) {
				differences[attribute{key, convertValue(value)}] += sign / float64(examinedCount)
			})
		}
	}
	for candidate, difference := range differences {
		isVersion := candidate.key.IsResource && semconv.ClassifyKey(candidate.key.Name) == semconv.KeyVersion
		if (difference >= minDifference || isVersion) && candidate.value != nil &&
			!slices.Contains(keys, candidate.key) {
			keys = append(keys, candidate.key)
		}
	}
	return keys
}

// appendRelatedSpans appends span, the request during which it ran, and the requests of other services that led to
// that. Each request is followed by its inner spans.
func appendRelatedSpans(relatedSpans []*callgraph.Span, span *callgraph.Span) []*callgraph.Span {
	relatedSpans = append(append(relatedSpans, span), span.InnerSpans...)
	for entry := span.Parent.GetEntry(); entry != nil; entry = entry.Parent.GetEntry() {
		relatedSpans = append(append(relatedSpans, entry), entry.InnerSpans...)
	}
	return relatedSpans
}

// getCounterpart returns the handler of a call, or the span of the service that sent a request, or nil.
func getCounterpart(span *callgraph.Span) *callgraph.Span {
	if span.IsEntry && span.Parent != nil && span.Parent.Service != span.Service {
		return span.Parent
	}
	return span.GetHandler()
}

// appendNeighbours appends the spans of the callers on the path to span, and the requests that the request of span has
// made to other services, directly or through one more.
func appendNeighbours(neighbours []*callgraph.Span, span *callgraph.Span) []*callgraph.Span {
	const maxDistance = 2
	for caller := span.Parent; caller != nil; caller = caller.Parent {
		if caller.Service != span.Service && caller.IsEntry {
			neighbours = append(neighbours, caller)
		}
	}
	return appendHandlers(neighbours, cmp.Or(span.GetEntry(), span), maxDistance)
}

func appendHandlers(handlers []*callgraph.Span, span *callgraph.Span, maxDistance int) []*callgraph.Span {
	const maxCount = 64
	for _, child := range span.Children {
		switch {
		case maxDistance == 0 || len(handlers) >= maxCount:
			return handlers
		case child.IsEntry:
			handlers = appendHandlers(append(handlers, child), child, maxDistance-1)
		default:
			handlers = appendHandlers(handlers, child, maxDistance)
		}
	}
	return handlers
}

// findNeighbour returns the span of service at the other end of span, or else its first of appendNeighbours, or nil.
func findNeighbour(span *callgraph.Span, service string) *callgraph.Span {
	if counterpart := getCounterpart(span); counterpart != nil && counterpart.Service == service {
		return counterpart
	}
	var storage [16]*callgraph.Span
	for _, neighbour := range appendNeighbours(storage[:0], span) {
		if neighbour.Service == service {
			return neighbour
		}
	}
	return nil
}

func involvesService(span *callgraph.Span, service string) bool {
	return span.Service == service || findNeighbour(span, service) != nil
}

// visitAttributes calls visit with the attributes of appendRelatedSpans, those of the resources at both ends of span,
// and the versions of appendNeighbours.
func visitAttributes(span *callgraph.Span, visit func(Key, block.Value)) {
	for _, owner := range [...]*callgraph.Span{span, getCounterpart(span)} {
		if owner == nil {
			continue
		}
		for _, attribute := range owner.GetOrigin().Attributes {
			visit(
				Key{Service: owner.Service, Name: attribute.Key, IsResource: true, IsIndirect: owner != span},
				attribute.Value,
			)
		}
	}
	visitedServices := []string{span.Service, cmp.Or(getCounterpart(span), span).Service}
	for _, owner := range appendNeighbours(nil, span) {
		version, isFound := block.FindAttribute(owner.GetOrigin().Attributes, semconv.ServiceVersion)
		if isFound && !slices.Contains(visitedServices, owner.Service) {
			visit(
				Key{Service: owner.Service, Name: semconv.ServiceVersion, IsResource: true, IsIndirect: true},
				version,
			)
			visitedServices = append(visitedServices, owner.Service)
		}
	}
	for _, owner := range appendRelatedSpans(nil, span) {
		for _, attribute := range owner.Block.ListAttributes(owner.Row) {
			visit(Key{Service: owner.Service, Name: attribute.Key, IsIndirect: owner != span}, attribute.Value)
		}
		block.VisitFeatureFlags(owner.GetExtra(), func(flag, variant string) {
			key := Key{
				Service:    owner.Service,
				Name:       kernel.FeatureFlagPrefix + flag,
				IsIndirect: owner != span,
				IsEvent:    true,
			}
			visit(key, block.NewString(variant))
		})
	}
}

// newValueFinder returns a function that returns the first value that visitAttributes has for key, or nil.
func newValueFinder(key Key) func(*callgraph.Span) any {
	if !key.IsResource {
		finder := &spanValueFinder{key, map[*block.Block][]block.Column{}, map[string]any{}}
		return finder.findValue
	}
	values := resourceValues{}
	return func(span *callgraph.Span) any {
		if key.IsIndirect {
			span = findNeighbour(span, key.Service)
		}
		if span == nil || span.Service != key.Service {
			return nil
		}
		return values.findValue(span.GetOrigin(), key.Name)
	}
}

// resourceValues caches findResourceValue for one name, because thousands of spans have a few origins.
type resourceValues map[*block.Origin]any

func (v resourceValues) findValue(origin *block.Origin, name string) any {
	value, isKnown := v[origin]
	if !isKnown {
		value = findResourceValue(origin, name)
		v[origin] = value
	}
	return value
}

func findResourceValue(origin *block.Origin, name string) any {
	if value, isFound := block.FindAttribute(origin.Attributes, name); isFound {
		return convertValue(value)
	}
	return nil
}

// spanValueFinder reads one attribute of many spans, without a search by name or an allocation for each.
type spanValueFinder struct {
	key     Key
	columns map[*block.Block][]block.Column
	texts   map[string]any
}

func (f *spanValueFinder) findValue(span *callgraph.Span) any {
	if !f.key.IsIndirect {
		return f.findOwnValue(span)
	}
	var storage [16]*callgraph.Span
	for _, owner := range appendRelatedSpans(storage[:0], span) {
		if owner.Service != f.key.Service {
			continue
		}
		if value := f.findOwnValue(owner); value != nil {
			return value
		}
	}
	return nil
}

func (f *spanValueFinder) findOwnValue(span *callgraph.Span) (result any) {
	columns, isKnown := f.columns[span.Block]
	if !isKnown {
		columns = span.Block.FindColumns(block.AttributePrefix + f.key.Name)
		f.columns[span.Block] = columns
	}
	for index := range columns {
		if valueIndex, isFound := columns[index].FindValueIndex(span.Row); isFound {
			return f.internValue(columns[index].GetValue(valueIndex))
		}
	}
	if expectedFlag, isFlag := strings.CutPrefix(f.key.Name, kernel.FeatureFlagPrefix); isFlag && f.key.IsEvent {
		block.VisitFeatureFlags(span.GetExtra(), func(flag, variant string) {
			if flag == expectedFlag {
				result = variant
			}
		})
	}
	return result
}

func (f *spanValueFinder) internValue(value block.Value) any {
	if value.Type != block.String {
		return convertValue(value)
	}
	internedText := f.texts[string(value.Bytes)]
	if internedText == nil {
		text := string(value.Bytes)
		internedText = text
		f.texts[text] = internedText
	}
	return internedText
}

// convertValue returns nil for a value that is not a finite scalar.
func convertValue(value block.Value) any {
	switch {
	case value.Type == block.String:
		return string(value.Bytes)
	case value.Type == block.Int:
		return value.Int
	case value.Type == block.Bool:
		return value.Int != 0
	case value.Type == block.Float && math.Abs(value.Float()) <= math.MaxFloat64:
		return value.Float()
	default:
		return nil
	}
}

func (s *Separator) divideSpans(spans []localize.LabeledSpan) (affectedSpans, others []localize.LabeledSpan) {
	findValue := newValueFinder(s.Key)
	for _, span := range spans {
		if slices.Contains(s.Values, findValue(span.Span)) {
			affectedSpans = append(affectedSpans, span)
		} else {
			others = append(others, span)
		}
	}
	return affectedSpans, others
}

// isOutcome reports whether the values state a failure instead of causing it, like an error code under an unknown key.
// Such a value occurs only in unsuccessful requests. So can a new input, but that is a name under a key that others
// have.
func (s *Separator) isOutcome(affectedSpans, others []localize.LabeledSpan) bool {
	if s.IsResource || s.Class == semconv.KeyFlag ||
		slices.ContainsFunc(affectedSpans, func(span localize.LabeledSpan) bool {
			return !slices.ContainsFunc(appendRelatedSpans(nil, span.Span), func(relatedSpan *callgraph.Span) bool {
				return relatedSpan.Outcome != semconv.OutcomeOK && (relatedSpan.IsEntry || relatedSpan == span.Span)
			})
		}) {
		return false
	}
	text, isText := s.Values[0].(string)
	findValue := newValueFinder(s.Key)
	return !isText || !strings.ContainsFunc(text, unicode.IsLetter) ||
		semconv.ClassifyKey(text) == semconv.KeyOutcome ||
		s.Affected.Baseline.Weight > 0 ||
		!slices.ContainsFunc(others, func(span localize.LabeledSpan) bool { return findValue(span.Span) != nil })
}

// hasConcurrentControl reports whether others are good at the times at which affectedSpans are bad. Otherwise the
// values may only have replaced the others, in a rollout or a restart, before an unrelated fault.
func (s *Separator) hasConcurrentControl(affectedSpans, others []localize.LabeledSpan) bool {
	const minExpectedCount = 4
	stratumNanos := int64(10 * time.Second)
	if !s.IsResource && s.Class == semconv.KeyOther { // No rollout replaces such values within seconds.
		stratumNanos = int64(time.Minute)
	}
	strata := map[int64]Counts{}
	var times model.TimeRange
	for _, span := range affectedSpans {
		times = times.Union(model.TimeRange{Start: span.GetStart(), End: span.EndNanos + 1})
		strata[span.EndNanos/stratumNanos] = strata[span.EndNanos/stratumNanos].add(Counts{Current: toSample(span)}, 1)
	}
	var expectedCount, badCount float64
	for _, span := range others {
		if stratum := strata[span.EndNanos/stratumNanos].Current; stratum.Weight > 0 &&
			times.Contains(span.GetStart()) {
			expectedCount, badCount = expectedCount+stratum.GetLevel(), badCount+toSample(span).Sum
		}
	}
	return expectedCount >= minExpectedCount && badCount <= expectedCount/2
}

// measureDegradation returns 1 if affectedSpans fail often, or take much longer than others, for longer than a process
// needs to warm up. It is less by the share that is missing.
func measureDegradation(affectedSpans, others []localize.LabeledSpan) float64 {
	const minFailureShare, minRatio, minDuration = 0.03, 2, 25 * time.Second
	var badTimes []int64
	failureCount := 0.0
	for _, span := range affectedSpans {
		if span.IsBad {
			badTimes = append(badTimes, span.EndNanos)
		}
		if span.IsBad && span.Outcome != semconv.OutcomeOK {
			failureCount++
		}
	}
	var sampledRange model.TimeRange
	for _, span := range others {
		sampledRange = sampledRange.Union(model.TimeRange{Start: span.EndNanos, End: span.EndNanos + 1})
	}
	return min(float64(slices.Max(badTimes)-slices.Min(badTimes))/float64(1+min(int64(minDuration), (sampledRange.End-sampledRange.Start)/2)),
		max(failureCount/float64(len(affectedSpans))/minFailureShare, measureSlowdown(affectedSpans, others, minRatio)), 1)
}

// measureSlowdown rises from 0 to 1 as the median of spans reaches minRatio times that of others, plus a margin: a
// small one in their duration, or a larger one in their own time.
func measureSlowdown(spans, others []localize.LabeledSpan, minRatio int64) float64 {
	const durationMargin, ownMargin = int64(3 * time.Millisecond), int64(25 * time.Millisecond)
	duration, ownTime := getMedianTimes(spans)
	otherDuration, otherOwnTime := getMedianTimes(others)
	durationRise := (minRatio-1)*otherDuration + min(durationMargin, minRatio*otherDuration+durationMargin/3)
	return min(max(float64(duration-otherDuration)/float64(durationRise),
		float64(ownTime-otherOwnTime)/float64(minRatio/2*otherOwnTime+ownMargin), 0), 1)
}

func getMedianTimes(spans []localize.LabeledSpan) (duration, ownTime int64) {
	durations, ownTimes := make([]int64, len(spans)), make([]int64, len(spans))
	for index, span := range spans {
		durations[index], ownTimes[index] = span.Duration, span.OwnNanos
	}
	slices.Sort(durations)
	slices.Sort(ownTimes)
	return durations[len(spans)/2], ownTimes[len(spans)/2]
}
