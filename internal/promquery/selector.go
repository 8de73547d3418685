package promquery

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/part"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/wire"
)

// selector is what the nodes with the data execute for a series selector. It is safe for concurrent use.
type selector struct {
	reduction    reduction
	labelName    string     // With reduceToLabelValues.
	cuts         digestCuts // With reduceToDigests.
	matchers     []*labels.Matcher
	matchedNames []string // Distinct.
	// required is an equality matcher of one of promotedLabels, or nil. Most resources fail it after a few bytes.
	required *labels.Matcher
	// isTargetInfo selects target_info, which has a sample wherever a resource has an OTLP point.
	isTargetInfo bool

	selectedFamilies sync.Map // Of *family to *selectedFamily.
	familyCount      atomic.Int64
}

// compileSelector reverses newScanRequests.
func compileSelector(data []byte) (query.Selector, error) {
	var argument selectorArgument
	if err := wire.Unmarshal(data, &argument); err != nil {
		return query.Selector{}, err
	}
	s := &selector{reduction: argument.Reduction,
		labelName: argument.LabelName, matchers: make([]*labels.Matcher, len(argument.Matchers))}
	if argument.Cuts != nil {
		s.cuts = *argument.Cuts
	}
	for index, matcher := range argument.Matchers {
		var err error
		s.matchers[index], err = labels.NewMatcher(matcher.Type, matcher.Name, matcher.Value)
		if err != nil {
			return query.Selector{}, model.Errorf(model.CodeInvalidArgument, "matcher of label=%q: %v", matcher.Name,
				err)
		}
		if matcher.Type == labels.MatchEqual && matcher.Value != "" && !strings.Contains(matcher.Value, ";") &&
			slices.Contains(promotedLabels, matcher.Name) {
			s.required = s.matchers[index]
		}
		if !slices.Contains(s.matchedNames, matcher.Name) {
			s.matchedNames = append(s.matchedNames, matcher.Name)
		}
	}
	s.isTargetInfo = findRequiredValue(s.matchers, nameLabel) == targetInfo
	result := query.Selector{Runs: &query.RunSelector{GetDetail: s.getDetail, FilterRuns: s.filterRuns,
		ListColumns: s.listColumns, Reduce: s.reduceRuns}}
	if s.reduction == reduceToDigests {
		result.Runs.AddColumns, result.Runs.ReduceDigests = markBucketDecreases, s.reduceStoredDigests
	}
	if s.reduction == reduceToLabelValues || s.reduction == reduceToMetadata {
		result.Runs.ClassifyRuns = s.classifyRuns
	}
	result.Runs.SelectsSeries = s.reduction.readsSamples()
	result.Runs.NeedsScopes = !s.reduction.returnsStrings() || isScopeLabel(s.labelName) ||
		slices.ContainsFunc(s.matchedNames, isScopeLabel)
	if len(s.matchers) == 0 && s.reduction.returnsStrings() && !result.Runs.NeedsScopes {
		result.Runs.ReduceKeys = s.reduceKeys
	}
	return result, nil
}

// findRequiredValue returns the value of an equality matcher of name, or "".
func findRequiredValue(matchers []*labels.Matcher, name string) string {
	for _, matcher := range matchers {
		if matcher.Name == name && matcher.Type == labels.MatchEqual {
			return matcher.Value
		}
	}
	return ""
}

// getFamily returns the family that s reads for an encoded series.
func (s *selector) getFamily(encodedSeries []byte) *family {
	result := familyCache.Get(encodedSeries)
	if s.isTargetInfo && !result.series.RemoteWrite && result.name != targetInfo {
		return targetInfoFamily
	}
	return result
}

// canMatchName translates only the descriptor, which all series of a metric share.
func (s *selector) canMatchName(encodedSeries []byte) bool {
	descriptor, _ := block.SplitSeries(encodedSeries)
	outputs := s.getFamily(descriptor).outputs
	for index := range outputs {
		if !slices.ContainsFunc(s.matchers, func(matcher *labels.Matcher) bool {
			return matcher.Name == nameLabel && !matcher.Matches(outputs[index].name)
		}) {
			return true
		}
	}
	return false
}

// canMatchOutput applies the matchers that filterRuns does not, except to a quantile that is not yet known.
func (s *selector) canMatchOutput(o *output) bool {
	return !slices.ContainsFunc(s.matchers, func(matcher *labels.Matcher) bool {
		isUnknown := o.family.canTargetHave(matcher.Name) || o.family.isOptionalLabel(matcher.Name) ||
			(matcher.Name == o.label.Name && o.label.Value == "")
		return !isUnknown && !matcher.Matches(o.getLabel(emptyTarget, matcher.Name))
	})
}

// selectedFamily is a family and what a selector makes of it.
type selectedFamily struct {
	*family

	matching           []*output         // Those that pass canMatchOutput.
	targetMatchers     []*labels.Matcher // Those whose result can depend on the target.
	optionalMatchers   []*labels.Matcher // Those of optional labels.
	listsOptionalLabel bool              // The listed label is optional.
	needsRequiredValue bool              // Only the resource can satisfy selector.required.
	listsTargetLabel   bool              // The listed label can come from the target.
	isListed           bool              // A listing has added what does not depend on the target.
}

// getSelectedFamily is selectFamily, memoized for the blocks of one task that reads samples.
func (s *selector) getSelectedFamily(encodedSeries []byte) *selectedFamily {
	if !s.reduction.readsSamples() { // A listing modifies the result.
		return s.selectFamily(encodedSeries)
	}
	const maxMemoizedCount = 4096
	key := s.getFamily(encodedSeries)
	if metricFamily, exists := s.selectedFamilies.Load(key); exists {
		return metricFamily.(*selectedFamily)
	}
	metricFamily := s.selectFamily(encodedSeries)
	if s.familyCount.Add(1) <= maxMemoizedCount {
		s.selectedFamilies.Store(key, metricFamily)
	}
	return metricFamily
}

func (s *selector) selectFamily(encodedSeries []byte) *selectedFamily {
	metricFamily := &selectedFamily{family: s.getFamily(encodedSeries)}
	metricFamily.matching, metricFamily.listsTargetLabel = make([]*output, 0, len(metricFamily.outputs)),
		s.labelName != "" && metricFamily.canTargetHave(s.labelName)
	for index := range metricFamily.outputs {
		if o := &metricFamily.outputs[index]; s.canMatchOutput(o) {
			metricFamily.matching = append(metricFamily.matching, o)
		}
	}
	for _, matcher := range s.matchers {
		if metricFamily.canTargetHave(matcher.Name) {
			metricFamily.targetMatchers = append(metricFamily.targetMatchers, matcher)
		} else if metricFamily.isOptionalLabel(matcher.Name) {
			metricFamily.optionalMatchers = append(metricFamily.optionalMatchers, matcher)
		}
	}
	metricFamily.listsOptionalLabel = metricFamily.isOptionalLabel(s.labelName)
	metricFamily.needsRequiredValue = s.required != nil && metricFamily.family != targetInfoFamily &&
		findLabel(metricFamily.labels, s.required.Name) == ""
	return metricFamily
}

func (f *selectedFamily) matchTarget(origin *target) bool {
	for _, matcher := range f.targetMatchers {
		if !matcher.Matches(f.getSharedLabel(origin, matcher.Name)) {
			return false
		}
	}
	return true
}

// getDetail implements query.RunSelector.
func (s *selector) getDetail(encodedSeries []byte) part.Detail {
	if len(s.matchers) > 0 && !s.canMatchName(encodedSeries) {
		return part.DetailNone
	}
	example := s.selectFamily(encodedSeries)
	variesInSchema := func(name string) bool {
		return example.hasAttributeFor(name) || (name == labels.BucketLabel && example.series.Kind == block.Histogram)
	}
	switch {
	case slices.ContainsFunc(s.matchedNames, variesInSchema):
		return part.DetailSeries
	case s.reduction == reduceToMetadata && example.isMetadata:
		return part.DetailSeries
	case len(example.matching) == 0, s.reduction == reduceToExemplars && example.family == targetInfoFamily:
		return part.DetailNone
	case s.reduction == reduceToLabelNames, s.reduction == reduceToMetadata, s.reduction == reduceToLabelValues &&
		!variesInSchema(s.labelName),
		s.reduction == reduceToSeries && example.family == targetInfoFamily:
		return part.DetailSchema
	default:
		return part.DetailSeries
	}
}

// filterRuns implements query.RunSelector.
func (s *selector) filterRuns(ctx context.Context, table *block.RunTable) {
	if len(s.matchers) == 0 {
		return
	}
	targets := newCodeCache(&table.Resources, len(table.Runs), func(resource []byte) *target {
		return translateResource(resource, s.matchedNames)
	})
	hasRequiredValue := newCodeCache(&table.Resources, len(table.Runs), func(resource []byte) bool {
		return findFirstValue(resource, s.required.Name) == s.required.Value
	})
	optionalLabels := map[string]func(block.SeriesRun) string{}
	rejectsRun := func(matcher *labels.Matcher, run block.SeriesRun) bool {
		if optionalLabels[matcher.Name] == nil {
			optionalLabels[matcher.Name] = bindOptionalLabel(table, matcher.Name)
		}
		isUnknown := isScopeLabel(matcher.Name) && table.Scopes.Len() == 0
		return !isUnknown && !matcher.Matches(optionalLabels[matcher.Name](run))
	}
	const runsPerYield = 128
	keptRuns, runCount := table.Runs[:0], 0
	hasInformation := newCodeCache(&table.Resources, len(table.Runs), hasTargetInfo)
	s.visitRuns(table, func(run block.SeriesRun, metricFamily *selectedFamily) {
		runCount++
		if runCount%runsPerYield == 0 {
			admission.YieldOrAbort(ctx)
		}
		switch {
		case len(metricFamily.matching) == 0:
		case metricFamily.family == targetInfoFamily && !hasInformation.get(run.Resource):
		case metricFamily.needsRequiredValue && !hasRequiredValue.get(run.Resource):
		case slices.ContainsFunc(metricFamily.optionalMatchers, func(matcher *labels.Matcher) bool {
			return rejectsRun(matcher, run)
		}):
		case len(metricFamily.targetMatchers) == 0 || metricFamily.matchTarget(targets.get(run.Resource)):
			keptRuns = append(keptRuns, run)
		}
	})
	table.Runs = keptRuns
}

// listColumns implements query.RunSelector.
func (s *selector) listColumns(encodedSeries []byte) (names []string, needsPoints bool) {
	metricFamily := s.selectFamily(encodedSeries)
	switch {
	case s.reduction == reduceToExemplars, !s.reduction.readsSamples() && s.needsQuantiles(metricFamily):
		return []string{block.ColumnExtra}, true
	case !s.reduction.readsSamples():
		return nil, false
	}
	for _, o := range metricFamily.matching {
		names = append(names, componentColumns[o.component]...)
	}
	if metricFamily.usesStartTimes() {
		names = append(names, block.ColumnStartTime)
	}
	return names, true
}

// needsQuantiles reports whether a listing depends on the quantiles that the points of a summary have.
func (s *selector) needsQuantiles(metricFamily *selectedFamily) bool {
	switch {
	case s.reduction == reduceToMetadata || len(metricFamily.matching) == 0 ||
		metricFamily.matching[0].component != componentQuantile:
		return false
	case s.reduction == reduceToLabelValues && s.labelName != nameLabel && s.labelName != quantileLabel:
		return len(metricFamily.matching) == 1 // Otherwise _count or _sum has the same value.
	default:
		return true
	}
}

var componentColumns = [...][]string{
	componentValue: {block.ColumnFlags, block.ColumnValue}, componentCount: {block.ColumnFlags, block.ColumnCount},
	componentSum: {block.ColumnFlags, block.ColumnSum}, componentBucket: {block.ColumnFlags, block.ColumnBuckets},
	componentQuantile: {block.ColumnFlags, block.ColumnExtra}, componentTargetInfo: nil,
	componentNativeHistogram: {block.ColumnFlags, block.ColumnCount, block.ColumnSum, block.ColumnExtra},
}

// reduceRuns implements query.RunSelector.
func (s *selector) reduceRuns(table *block.RunTable, points *block.Block) []byte {
	switch s.reduction {
	case reduceToSamples:
		return s.encodeSamples(table, points)
	case reduceToDigests:
		return s.encodeDigests(table, points)
	case reduceToExemplars:
		return s.encodeExemplars(table, points)
	case reduceToSeries:
		return s.encodeSeries(table, points)
	case reduceToMetadata:
		return s.encodeMetadata(table)
	case reduceToLabelNames:
		return s.encodeLabelNames(table, points)
	default:
		return s.encodeLabelValues(table, points)
	}
}

// visitRuns calls visit with each run of table and its family.
func (s *selector) visitRuns(table *block.RunTable, visit func(block.SeriesRun, *selectedFamily)) {
	families := newCodeCache(&table.Series, len(table.Runs), s.getSelectedFamily)
	for _, run := range table.Runs {
		visit(run, families.get(run.Series))
	}
}

// listOutputs returns the matching Prometheus series of a run that has passed filterRuns.
func (s *selector) listOutputs(run block.SeriesRun, metricFamily *selectedFamily, points *pointColumns) []*output {
	if len(metricFamily.matching) == 0 || metricFamily.matching[0].component != componentQuantile {
		return metricFamily.matching
	}
	var outputs []*output
	if s.needsQuantiles(metricFamily) {
		for _, quantile := range points.listQuantiles(run) {
			if quantileOutput := metricFamily.matching[0].withQuantile(quantile); s.canMatchOutput(quantileOutput) {
				outputs = append(outputs, quantileOutput)
			}
		}
	}
	return append(outputs, metricFamily.matching[1:]...)
}
