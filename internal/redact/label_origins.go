package redact

import (
	"maps"
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/semconv"
)

// A rule that has been changed or deleted no longer says from where its labels come. If such a label has a selected
// value, it is a copy unless a sender or a current rule gives a label of that name such a value too.

// MaxLabelNameCount limits each field of LabelMatches.
const MaxLabelNameCount = 256

// partSuffix follows a name in LabelMatches if the label has only a part of a value. A whole one needs its own explanation.
const partSuffix = "*"

// LabelMatches has the sorted names of labels in which selected values remain. The zero value is empty.
type LabelMatches struct {
	Explained []string `cbor:",omitempty"` // A sender or a current rule has set them from data that is not selected.
	Recorded  []string `cbor:",omitempty"` // The series of rules have them.
	Derived   []string `cbor:",omitempty"` // A rule can have derived them from selected data, and they are not masked.
}

// Union does not change the slices of l. Beyond the limit, Recorded continues in Derived, so that no match is lost.
func (l LabelMatches) Union(other LabelMatches) LabelMatches {
	join := func(lists ...[]string) (names, excessNames []string) {
		names = slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))
		count := min(len(names), MaxLabelNameCount)
		return names[:count], names[count:]
	}
	var excessNames []string
	l.Explained, _ = join(l.Explained, other.Explained)
	l.Recorded, excessNames = join(l.Recorded, other.Recorded)
	l.Derived, _ = join(l.Derived, other.Derived, excessNames)
	return l
}

// ListUnexplained returns the names of the labels that can have a copy of a selected value.
func (l LabelMatches) ListUnexplained() []string {
	names := slices.DeleteFunc(slices.Clone(l.Recorded), func(name string) bool { return slices.Contains(l.Explained, name) })
	names = append(names, l.Derived...)
	for index, name := range names {
		names[index] = strings.TrimSuffix(name, partSuffix)
	}
	return slices.Compact(slices.Sorted(slices.Values(names)))
}

// CollectionGaps says which results of rules can come from values of the scope that an erasure has not collected.
type CollectionGaps struct {
	HasOmittedMatches bool  // See ValueCollector.
	ExpiredLogsEnd    int64 // An earlier result can come from logs of the scope that have expired.
}

// FindLabelMatches searches a block of metrics that MaskBlock has returned. m is a result of ForRuleRows.
func (m *Masker) FindLabelMatches(points *block.Block, gaps CollectionGaps) (matches LabelMatches) {
	origins, series := points.FindColumn(block.ColumnOrigin, block.Bytes), points.FindColumn(block.ColumnSeries, block.Bytes)
	searcher := labelSearcher{Masker: m, gaps: gaps, matches: &matches, hasValueByText: map[string]bool{}, valueMasker: m.forSearch()}
	type resultKey struct {
		originCode, seriesCode uint32
		hasExpiredLogs         bool
	}
	isSelected, isVisited, times := m.scope.selectRows(points), map[resultKey]bool{}, points.GetTimes()
	isOriginVisited := make([]bool, origins.Dictionary.Len())
	isSeriesVisited := make([]bool, series.Dictionary.Len())
	for row := range points.RowCount {
		originCode, seriesCode := origins.Codes[row], series.Codes[row]
		origin := origins.Dictionary.Get(originCode)
		if key := (resultKey{originCode, seriesCode, times[row] < gaps.ExpiredLogsEnd}); isSelected[row] && !isVisited[key] {
			isVisited[key] = true
			seriesLabels := readSeriesLabels(series.Dictionary.Get(seriesCode))
			maps.Copy(seriesLabels, readOriginLabels(origin))
			searcher.searchResult(seriesLabels, key.hasExpiredLogs)
		}
		if isSelected[row] || isOriginVisited[originCode] && isSeriesVisited[seriesCode] || isRuleOrigin(origin) {
			continue
		}
		if !isOriginVisited[originCode] {
			searcher.searchSentLabels(readOriginLabels(origin))
			searcher.searchSentLabels(convertAttributes(block.ParseAttributes(block.GetOriginResource(origin), resourceNumber)))
		}
		if !isSeriesVisited[seriesCode] {
			searcher.searchSentLabels(readSeriesLabels(series.Dictionary.Get(seriesCode)))
		}
		isOriginVisited[originCode], isSeriesVisited[seriesCode] = true, true
	}
	return LabelMatches{}.Union(matches)
}

func convertAttributes(attributes []block.Attribute) map[string]string {
	result := make(map[string]string, len(attributes))
	for _, attribute := range attributes {
		result[attribute.Key] = string(attribute.Value.AppendText(nil))
	}
	return result
}

func readSeriesLabels(series []byte) map[string]string {
	descriptor, _, attributes := block.ParseDescriptor(series)
	result := convertAttributes(block.ParseAttributes(attributes, block.SeriesAttributeField))
	result[metricNameLabel] = string(descriptor.Name)
	return result
}

func readOriginLabels(origin []byte) map[string]string {
	identity := block.ParseIdentity(block.GetOriginResource(origin))
	result := map[string]string{jobLabel: string(identity.Service), instanceLabel: string(identity.InstanceID)}
	maps.DeleteFunc(result, func(_, value string) bool { return value == "" || value == semconv.UnknownService })
	return result
}

// labelSearcher is the state of one FindLabelMatches call.
type labelSearcher struct {
	*Masker
	valueMasker    *Masker // See forSearch.
	gaps           CollectionGaps
	matches        *LabelMatches
	hasValueByText map[string]bool
}

func (s labelSearcher) hasValue(text string) bool {
	hasValue, isKnown := s.hasValueByText[text]
	if !isKnown {
		hasValue = s.valueMasker.findRanges([]byte(text)) != nil
		s.hasValueByText[text] = hasValue
	}
	return hasValue
}

// normalizeLabelName returns key as PromQL spells it.
func normalizeLabelName(key string) string {
	return strings.Map(func(character rune) rune {
		if character < 0x80 && isAlphanumeric(byte(character)) {
			return character
		}
		return '_'
	}, key)
}

// addName adds name with suffix. The name itself can have a value.
func (s labelSearcher) addName(names *[]string, name, suffix string) {
	const maxNameLength = 100
	name = normalizeLabelName(s.valueMasker.MaskString(name))
	if name = name[:min(len(name), maxNameLength)] + suffix; !slices.Contains(*names, name) {
		*names = append(*names, name)
	}
}

func (s labelSearcher) searchSentLabels(seriesLabels map[string]string) {
	for name, value := range seriesLabels {
		if s.hasValue(value) {
			s.addName(&s.matches.Explained, name, "")
		}
		if s.isPartOfValue(value) {
			s.addName(&s.matches.Explained, name, partSuffix)
		}
	}
}

func (s labelSearcher) searchResult(seriesLabels map[string]string, hasExpiredLogs bool) {
	rules := s.listRulesOf(seriesLabels)
	lacksRows := s.scope.hasJob([]byte(seriesLabels["service_name"])) &&
		(s.gaps.HasOmittedMatches || hasExpiredLogs && (rules == nil || slices.ContainsFunc(rules, s.readsScopedLogs)))
	for name, value := range seriesLabels {
		source, canBeDerived := s.findResultLabelSource(rules, name)
		isCopiedField := source.attributeKey != ""
		switch {
		case isStructuralLabel(name):
		case s.copies[hashLabel(name, value)], canBeDerived && s.valueMasker.quotedValues.hasValue(value),
			isCopiedField && s.appendQuotedRanges(nil, []byte(value)) != nil,
			lacksRows && s.canHaveUncollectedValue(rules, name, value, isCopiedField):
			s.addName(&s.matches.Derived, name, "")
		case !s.hasValue(value):
			if !slices.ContainsFunc(rules, func(rule RuleLabels) bool { return rule.canHaveLabel(name) }) && s.isPartOfValue(value) {
				s.addName(&s.matches.Recorded, name, partSuffix)
			}
		case slices.ContainsFunc(rules, func(rule RuleLabels) bool { return rule.setsLabel(name) }):
			s.addName(&s.matches.Explained, name, "")
		default:
			s.addName(&s.matches.Recorded, name, "")
		}
	}
}

func (s labelSearcher) readsScopedLogs(rule RuleLabels) bool {
	return rule.ReadsLogs && (rule.LogServices == nil ||
		slices.ContainsFunc(rule.LogServices, func(service string) bool { return s.scope.hasService([]byte(service)) }))
}

// canHaveUncollectedValue reports whether the erasure would select the label in a row, and no rule has it as a constant.
func (s labelSearcher) canHaveUncollectedValue(rules []RuleLabels, name, value string, isCopiedField bool) bool {
	return (s.hasValue(value) || (isCopiedField || s.isSelectedLabel([]byte(name))) && isQuotable(value)) &&
		!slices.ContainsFunc(rules, func(rule RuleLabels) bool { return strings.Contains(rule.Text, value) })
}

// setsLabel reports whether r takes the label name from elsewhere than a series with that label.
func (r *RuleLabels) setsLabel(name string) bool {
	return slices.Contains(r.FixedLabels, name) || r.ReadsLogs && (r.ResultLabels == nil || slices.Contains(r.ResultLabels, name)) ||
		slices.ContainsFunc(r.Derivations, func(derivation Derivation) bool { return derivation.Label == name })
}
