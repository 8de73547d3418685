package redact

import (
	"bytes"
	"context"
	"encoding/binary"
	"maps"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
)

// A rule can cut, extend or respell a value, so that no search finds it in the rule's results. An erasure therefore
// applies the tenant's rules to each row that it masks, before and after the mask. A label that differs is a copy.

// LabelReader returns the labels that a log query gives the rows of one block, or nil for a row that it filters out.
type LabelReader interface {
	ReadLabels(row int, appliesFilters bool) (map[string]string, error)
	Close()
}

// labelChange is the labels of a row, or of a result of it, before and after its mask.
type labelChange struct{ before, after map[string]string }

func (c labelChange) isChanged(name string) bool { return c.before[name] != c.after[name] }

// copyFinder is the state of one CollectCopies call.
type copyFinder struct {
	*Masker
	rows, maskedRows *block.Block
	row              int
	isApplied        map[ruleInput]bool // For row. Rules can read each other's results in a cycle.
}

type ruleInput struct {
	rule      *RuleLabels
	inputName string
}

func (f *copyFinder) selectRow(row int) {
	f.row = row
	clear(f.isApplied)
}

// CollectCopies adds the copies of what MaskBlock has changed in rows to the collector of m.
func (m *Masker) CollectCopies(ctx context.Context, rows, maskedRows *block.Block, counts RowCounts) error {
	finder := copyFinder{Masker: m, rows: rows, maskedRows: maskedRows, isApplied: map[ruleInput]bool{}}
	if counts.Changed == 0 || len(m.provenance.rules) == 0 {
		return nil
	}
	if rows.Signal == model.Metrics {
		return finder.visitSeries(ctx, counts.isRowChanged)
	}
	for index := 0; rows.Signal == model.Logs && index < len(m.provenance.rules); index++ {
		rule := &m.provenance.rules[index]
		for _, openReader := range rule.LogQueries {
			if err := finder.visitLines(ctx, rule, openReader, counts.isRowChanged); err != nil {
				return err
			}
		}
	}
	return nil
}

func (f *copyFinder) visitLines(ctx context.Context, rule *RuleLabels, openReader OpenLabelReader, isRowChanged []bool) error {
	var readers [2]LabelReader
	for index, rows := range [...]*block.Block{f.rows, f.maskedRows} {
		reader, err := openReader(ctx, rows)
		if err != nil {
			return ctx.Err() // A query that does not compile has no result.
		}
		defer reader.Close()
		readers[index] = reader
	}
	for row, isChanged := range isRowChanged {
		if !isChanged {
			continue
		}
		before, err := readers[0].ReadLabels(row, true)
		if err != nil && !model.HasCode(err, model.CodeInvalidArgument) { // A line above a limit has no result either.
			return err
		}
		if f.selectRow(row); before != nil {
			after, _ := readers[1].ReadLabels(row, false) // A filter can have selected the value itself.
			f.applyRule(ctx, rule, labelChange{before, after})
		}
		if err := admission.Yield(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (f *copyFinder) visitSeries(ctx context.Context, isRowChanged []bool) error {
	origins, series := f.rows.FindColumn(block.ColumnOrigin, block.Bytes), f.rows.FindColumn(block.ColumnSeries, block.Bytes)
	isVisited := map[[2]uint32]bool{}
	for row, isChanged := range isRowChanged {
		if codes := [2]uint32{origins.Codes[row], series.Codes[row]}; isChanged && !isVisited[codes] {
			isVisited[codes] = true
			f.selectRow(row)
			f.applyReaders(ctx, "", labelChange{readPointLabels(f.rows, row), readPointLabels(f.maskedRows, row)})
			if err := admission.Yield(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

// readPointLabels returns a superset of the labels of a point in PromQL, with those that a join of its resource adds.
func readPointLabels(points *block.Block, row int) map[string]string {
	origin := points.FindColumn(block.ColumnOrigin, block.Bytes).GetBytes(row)
	result := readOriginLabels(origin)
	for _, attributes := range []map[string]string{
		convertAttributes(block.ParseAttributes(block.GetOriginResource(origin), resourceNumber)),
		readSeriesLabels(points.FindColumn(block.ColumnSeries, block.Bytes).GetBytes(row)),
	} {
		for key, value := range attributes {
			result[key], result[normalizeLabelName(key)] = value, value
		}
	}
	return result
}

// applyReaders applies the rules that derive a label from a changed one. With inputName, those must read that rule.
func (f *copyFinder) applyReaders(ctx context.Context, inputName string, input labelChange) {
	readsChange := func(derivation Derivation) bool {
		return derivation.HasUnknownSource || slices.ContainsFunc(derivation.Sources, input.isChanged)
	}
	for index := range f.provenance.rules {
		rule := &f.provenance.rules[index]
		readsInput := rule.ReadsAnyRule || slices.Contains(rule.Inputs, inputName)
		if inputName == "" { // The name of an OTLP metric is not that of its series.
			readsInput = slices.ContainsFunc(rule.Derivations, readsChange)
		}
		if key := (ruleInput{rule, inputName}); readsInput && !rule.ReadsLogs && !f.isApplied[key] {
			f.isApplied[key] = true
			f.applyRule(ctx, rule, input)
		}
	}
}

func (f *copyFinder) applyRule(ctx context.Context, rule *RuleLabels, input labelChange) {
	output, hasChange := labelChange{rule.deriveLabels(ctx, input.before), rule.deriveLabels(ctx, input.after)}, false
	for name, value := range output.before {
		if value == "" || !output.isChanged(name) || !rule.canHaveLabel(name) {
			continue
		}
		// A label that a series passes on has the mask of that series.
		if hasChange = true; (rule.ReadsLogs || value != input.before[name]) && f.overlapsMask(rule, value) &&
			!isPlaceholder(value) && f.findRanges([]byte(value)) == nil && !f.isMaskedCopy(rule, name, value) {
			f.collector.add(AttributeValue{Kind: KindCopy, Text: hashLabel(name, value)})
		}
	}
	if hasChange {
		f.applyReaders(ctx, rule.Name, output)
	}
}

// overlapsMask is false for text that the masked row or the rule still has. A mask can change such a label too, as when
// a regular expression no longer matches the line.
func (f *copyFinder) overlapsMask(rule *RuleLabels, value string) bool {
	for _, needsWholeWords := range [...]bool{true, false} { // A word such as 1 is also inside many values.
		if count := countOccurrences(f.rows, f.row, value, needsWholeWords); count > 0 {
			return countOccurrences(f.maskedRows, f.row, value, needsWholeWords) < count
		}
	}
	return !strings.Contains(rule.Text, value)
}

// isMaskedCopy reports whether the label is a collected value that its name or maskDerivedLabels selects.
func (f *copyFinder) isMaskedCopy(rule *RuleLabels, name, value string) bool {
	source, _ := f.findResultLabelSource(f.provenance.rulesByName[rule.Name], name)
	return (source.attributeKey != "" || f.isSelectedLabel([]byte(name))) && f.collector.isSeen[valueKey{KindValue, value}]
}

func countOccurrences(rows *block.Block, row int, text string, needsWholeWords bool) (count int) {
	for index := range rows.Columns {
		column := &rows.Columns[index]
		valueIndex, exists := column.FindValueIndex(row)
		if !exists || !column.Type.HasDictionary() || column.Name == block.ColumnTemplate {
			continue
		}
		for data, end := column.GetBytes(valueIndex), 0; ; {
			distance := bytes.Index(data[end:], []byte(text))
			if distance < 0 {
				break
			}
			if end += distance + len(text); !needsWholeWords || !isInsideWord(data, end-len(text)) && !isInsideWord(data, end) {
				count++
			}
		}
	}
	return count
}

// deriveLabels returns the labels of the result that r computes from a series or a line with inputLabels.
func (r *RuleLabels) deriveLabels(ctx context.Context, inputLabels map[string]string) map[string]string {
	result := make(map[string]string, len(inputLabels))
	maps.Copy(result, inputLabels)
	for _, derivation := range r.Derivations {
		if derivation.Compute != nil {
			result[derivation.Label] = derivation.Compute(ctx, result)
		}
	}
	return result
}

func hashLabel(name, value string) string {
	return string(binary.BigEndian.AppendUint64(nil, xxh3.HashStringSeed(value, xxh3.HashString(name))))
}
