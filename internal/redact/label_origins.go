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
	return slices.Compact(slices.Sorted(slices.Values(append(names, l.Derived...))))
}

// FindLabelMatches searches a block of metrics that MaskBlock has returned. m is a result of ForRuleRows.
func (m *Masker) FindLabelMatches(points *block.Block) (matches LabelMatches) {
	origins, series := points.FindColumn(block.ColumnOrigin, block.Bytes), points.FindColumn(block.ColumnSeries, block.Bytes)
	searcher := labelSearcher{Masker: m, valueMasker: m.forCollectedValues(), matches: &matches, hasValueByText: map[string]bool{}}
	searcher.valueMasker.quotedValues = slices.DeleteFunc(slices.Clone(m.quotedValues), isShortNumber)
	searcher.valueMasker.findsCards, searcher.valueMasker.patterns = m.findsCards, m.patterns
	searcher.valueMasker.isProse, searcher.valueMasker.isUntruncated = true, true
	isSelected, isVisited := m.scope.selectRows(points), map[[2]uint32]bool{}
	isOriginVisited := make([]bool, origins.Dictionary.Len())
	isSeriesVisited := make([]bool, series.Dictionary.Len())
	for row := range points.RowCount {
		originCode, seriesCode := origins.Codes[row], series.Codes[row]
		origin := origins.Dictionary.Get(originCode)
		if isSelected[row] && !isVisited[[2]uint32{originCode, seriesCode}] {
			isVisited[[2]uint32{originCode, seriesCode}] = true
			seriesLabels := readSeriesLabels(series.Dictionary.Get(seriesCode))
			maps.Copy(seriesLabels, readOriginLabels(origin))
			searcher.searchResult(seriesLabels)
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
	valueMasker    *Masker // It finds the collected values other than short numbers, and all matches of patterns.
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

// addName adds name as PromQL spells it. The name itself can have a value.
func (s labelSearcher) addName(names *[]string, name string) {
	const maxNameLength = 100
	name = strings.Map(func(character rune) rune {
		if character < 0x80 && isAlphanumeric(byte(character)) {
			return character
		}
		return '_'
	}, s.valueMasker.MaskString(name))
	if name = name[:min(len(name), maxNameLength)]; !slices.Contains(*names, name) {
		*names = append(*names, name)
	}
}

func (s labelSearcher) searchSentLabels(seriesLabels map[string]string) {
	for name, value := range seriesLabels {
		if s.hasValue(value) {
			s.addName(&s.matches.Explained, name)
		}
	}
}

func (s labelSearcher) searchResult(seriesLabels map[string]string) {
	rules := s.listRulesOf(seriesLabels)
	for name, value := range seriesLabels {
		source, canBeDerived := s.findResultLabelSource(rules, name)
		_, isCollected := slices.BinarySearch(s.valueMasker.quotedValues, foldText(value))
		switch {
		case isStructuralLabel(name):
		case canBeDerived && isCollected, source.attributeKey != "" && s.appendQuotedRanges(nil, []byte(value)) != nil:
			s.addName(&s.matches.Derived, name)
		case !s.hasValue(value):
		case slices.ContainsFunc(rules, func(rule RuleLabels) bool { return rule.setsLabel(name) }):
			s.addName(&s.matches.Explained, name)
		default:
			s.addName(&s.matches.Recorded, name)
		}
	}
}

// setsLabel reports whether r takes the label name from elsewhere than a series with that label.
func (r *RuleLabels) setsLabel(name string) bool {
	return slices.Contains(r.FixedLabels, name) || r.ReadsLogs && (r.LogLabels == nil || slices.Contains(r.LogLabels, name)) ||
		slices.ContainsFunc(r.Derivations, func(derivation Derivation) bool { return derivation.Label == name })
}
