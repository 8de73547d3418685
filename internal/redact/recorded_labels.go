package redact

import (
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/block"
)

// A rule can copy a value, or a part of it, into a label that no rule of an erasure selects. Such a label can also come
// from other rows, and a mask is irreversible. So an erasure keeps it, names it, and is incomplete.

// maxLabelNameCount limits each field of LabelMatches.
const maxLabelNameCount = 256

// LabelMatches has the sorted names of what can keep a copy of a selected value. The zero value is empty.
type LabelMatches struct {
	// Only release 0.6.0 has set Explained and Recorded. A name of Recorded counts unless Explained has it.
	Explained, Recorded []string `cbor:",omitempty"`
	Derived             []string `cbor:",omitempty"` // Labels of recorded series.
	Rules               []string `cbor:",omitempty"` // Recording and alerting rules, from model.Version070 on.
}

// Union does not change the slices of l. Beyond the limit, Recorded continues in Derived, so that no match is lost.
func (l LabelMatches) Union(other LabelMatches) LabelMatches {
	join := func(lists ...[]string) (names, excessNames []string) {
		names = slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))
		count := min(len(names), maxLabelNameCount)
		return names[:count], names[count:]
	}
	var excessNames []string
	l.Explained, _ = join(l.Explained, other.Explained)
	l.Recorded, excessNames = join(l.Recorded, other.Recorded)
	l.Derived, _ = join(l.Derived, other.Derived, excessNames)
	l.Rules, _ = join(l.Rules, other.Rules)
	return l
}

// ListUnexplained returns the names of the labels that can have a copy of a selected value.
func (l LabelMatches) ListUnexplained() []string {
	isExplained := func(name string) bool { return slices.Contains(l.Explained, name) }
	names := append(slices.DeleteFunc(slices.Clone(l.Recorded), isExplained), l.Derived...)
	for index, name := range names {
		names[index] = strings.TrimSuffix(name, "*") // Release 0.6.0 has marked the parts of values.
	}
	return slices.Compact(slices.Sorted(slices.Values(names)))
}

// FindCopiedLabels returns the labels of the recorded series in points that contain a collected value, or are whole
// words of one. Before uncollectedEnd, a sample can come from values that were not collected, so anything that the rules
// select counts too. m is a result of ForRuleRows, and has masked points.
func (m *Masker) FindCopiedLabels(points *block.Block, uncollectedEnd int64) LabelMatches {
	const maxNameLength = 100
	type seriesKey struct {
		code        uint32
		lacksValues bool
	}
	series, times := points.FindColumn(block.ColumnSeries, block.Bytes), points.GetTimes()
	searcher, isVisited, names := m.forSearch(), map[seriesKey]bool{}, map[string]bool{}
	for row, isSelected := range m.scope.selectRows(points) {
		key := seriesKey{series.Codes[row], times[row] < uncollectedEnd}
		if !isSelected || isVisited[key] {
			continue
		}
		isVisited[key] = true
		_, _, attributes := block.ParseDescriptor(series.Dictionary.Get(key.code))
		for _, label := range block.ParseAttributes(attributes, block.SeriesAttributeField) {
			value := string(label.Value.AppendText(nil))
			if names[label.Key] || slices.Contains(structuralLabels, label.Key) || isMask([]byte(value)) {
				continue
			}
			if m.collectedValues.hasValue(value) || m.overlapsCollectedMatch(value) || key.lacksValues &&
				(searcher.findRanges([]byte(value)) != nil || m.isSelectedLabel([]byte(label.Key)) && isQuotable(value)) {
				names[label.Key] = true
			}
		}
	}
	var matches LabelMatches
	for name := range names {
		name = searcher.MaskString(name) // The name itself can have a value.
		matches.Derived = append(matches.Derived, strings.ToValidUTF8(name[:min(len(name), maxNameLength)], ""))
	}
	return LabelMatches{}.Union(matches)
}

// structuralLabels come from the name of a rule or from the layout of a histogram.
var structuralLabels = []string{"alertname", "alertstate", "le", "quantile"}
