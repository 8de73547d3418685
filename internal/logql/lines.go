package logql

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/part/logbody"
)

// demand is the part of each line that a query reads.
type demand struct {
	needsText, needsTime bool
	needsLength          bool // It implies needsText.
	needsOrdinal         bool
	// names has the labels that the query mentions.
	names map[string]bool
	// namesAttribute is false if all of names are the service or record fields.
	namesAttribute bool
	// hasLaterNames is false if only the filters before the first transformation mention labels.
	hasLaterNames bool
	// The other labels that it needs, by category.
	needsStream, needsMetadata, needsParsed bool
}

func (d *demand) isNamed(name string) bool { return d.names[name] }

// addNames also adds the labels that get those names through a collision.
func (d *demand) addNames(names ...string) {
	for _, name := range names {
		d.hasLaterNames, d.namesAttribute = true, d.namesAttribute || name != labelService && !isRecordField(name)
		for d.names[name] = true; strings.HasSuffix(name, collisionSuffix); d.names[name] = true {
			name = strings.TrimSuffix(name, collisionSuffix)
		}
	}
}

// appendStreamLabels appends those of an encoded origin that d needs, sorted by name.
func (d *demand) appendStreamLabels(labels []Label, origin []byte) []Label {
	// A fleet has more origins than the cache of their labels holds.
	if !d.needsStream && !d.namesAttribute && !d.canNameStreamLabel(origin) {
		if d.isNamed(labelService) {
			labels = append(labels, Label{Name: labelService, Value: string(block.GetOriginService(origin))})
		}
		return labels
	}
	for _, label := range streamLabels.Get(origin) {
		if d.needsStream || d.isNamed(label.Name) {
			labels = append(labels, label)
		}
	}
	return labels
}

// appendScopeLabels appends the version and attributes of the scope of an encoded origin that d needs.
func (d *demand) appendScopeLabels(labels []Label, origin []byte) []Label {
	if !d.needsMetadata && !d.namesAttribute {
		return labels
	}
	addLabel := func(name, value string) {
		if value != "" && (d.needsMetadata || d.isNamed(name)) {
			labels = append(labels, Label{Name: name, Value: value, Category: CategoryMetadata})
		}
	}
	parsed := block.ParseOrigin(origin)
	addLabel(labelScopeVersion, parsed.ScopeVersion)
	for _, attribute := range parsed.ScopeAttributes {
		visitAttribute(normalizeName(attribute.Key), attribute.Value, addLabel)
	}
	return labels
}

// canNameStreamLabel reports whether an attribute of an encoded origin can have the name of a record field in d.
func (d *demand) canNameStreamLabel(origin []byte) bool {
	return slices.ContainsFunc(recordFields, func(field recordField) bool {
		firstWord, _, _ := strings.Cut(field.name, "_")
		return d.isNamed(field.name) && bytes.Contains(origin, []byte(firstWord))
	})
}

// listColumns returns the column patterns of a scan.
func (d *demand) listColumns() []string {
	if d.needsMetadata {
		return nil
	}
	columns := []string{}
	if d.needsText {
		columns = append(columns, block.ColumnBody, logbody.ColumnLength)
	}
	if d.needsOrdinal {
		columns = append(columns, block.ColumnOrdinal)
	}
	for _, field := range recordFields {
		if d.isNamed(field.name) {
			columns = append(columns, field.columns...)
		}
	}
	if d.isNamed(labelEventName) {
		columns = append(columns, block.ColumnExtra)
	}
	for name := range d.names {
		// Any character of a key can have become an underscore in name.
		if prefix, _, _ := strings.Cut(name, "_"); name != labelError && name != labelErrorDetails {
			columns = append(columns, block.AttributePrefix+prefix+"*")
		}
	}
	slices.Sort(columns)
	return slices.Compact(columns)
}

// line is the state of one record in a pipeline.
type line struct {
	timeNanos int64
	text      string
	labels    []Label // Not sorted. It lacks those that the query does not need.
	value     float64 // Set by unwrap.

	stream []Label // Sorted. A collision with another stream label affects no label that the query needs.
	demand *demand
}

func (l *line) getLabel(name string) string { return getLabel(l.labels, name) }

// setLabel sets a parsed label.
func (l *line) setLabel(name, value string) {
	label := Label{Name: name, Value: value, Category: CategoryParsed}
	if index := findLabel(l.labels, name); index >= 0 {
		l.labels[index] = label
	} else {
		l.labels = append(l.labels, label)
	}
}

func (l *line) deleteLabel(name string) {
	if index := findLabel(l.labels, name); index >= 0 {
		l.labels = slices.Delete(l.labels, index, index+1)
	}
}

// findParsedName returns the label for a name that a parser found, or "" if the query does not need it.
func (l *line) findParsedName(name string) string {
	if !l.demand.needsParsed && !l.demand.isNamed(name) {
		return ""
	}
	return findUnusedName(name, func(name string) bool {
		index := findLabel(l.labels, name)
		return index >= 0 && l.labels[index].Category != CategoryParsed || hasSortedLabel(l.stream, name)
	})
}

// extractLabel sets a label that a parser found. Of several values the first stays, as in Loki.
func (l *line) extractLabel(name, value string) {
	if name = l.findParsedName(name); name != "" && l.getLabel(name) == "" {
		l.setLabel(name, value)
	}
}

// extractNamedLabel sets a label for which the query gives a JSON path or a logfmt key.
func (l *line) extractNamedLabel(name, value string) {
	if name = l.findParsedName(name); name != "" {
		l.setLabel(name, value)
	}
}

// setError keeps the first error of a line.
func (l *line) setError(kind, details string) {
	if l.getLabel(labelError) == "" {
		l.setLabel(labelError, kind)
		l.setLabel(labelErrorDetails, details)
	}
}

type boundField struct {
	name     string
	getValue func(row int) string
}

type attributeColumn struct {
	name string
	*block.Column
}

// lineReader converts the rows of one block to lines.
type lineReader struct {
	line
	ctx        context.Context
	source     *block.Block
	times      []int64
	origins    *block.Column
	texts      *block.Column // Nil unless all bodies are strings.
	extras     *block.Column // Nil unless event names are needed.
	fields     []boundField
	attributes []attributeColumn

	originCode  int
	scopeLabels []Label // Of originCode.

	// For a line with many attributes: the names of its first indexedCount labels, and their memory.
	indexedNames map[string]bool
	indexedCount int
	indexedBytes int64
	memory       *growingReservation
}

// newLineReader returns a reader that the caller must close.
func newLineReader(ctx context.Context, source *block.Block, fieldDemand *demand) *lineReader {
	r := &lineReader{
		line: line{demand: fieldDemand}, ctx: ctx, source: source, times: source.GetTimes(),
		memory:  newGrowingReservation(ctx),
		origins: source.FindColumn(block.ColumnOrigin, block.Bytes), originCode: -1,
	}
	if texts := source.FindColumn(block.ColumnBody, block.String); texts != nil && texts.Rows == nil {
		r.texts = texts
	}
	for _, field := range recordFields {
		if fieldDemand.needsMetadata || fieldDemand.isNamed(field.name) {
			r.fields = append(r.fields, boundField{field.name, field.bind(source)})
		}
	}
	if fieldDemand.needsMetadata || fieldDemand.isNamed(labelEventName) {
		r.extras = source.FindColumn(block.ColumnExtra, block.Bytes)
	}
	columns := source.GetAttributeColumns()
	for index := range columns {
		name := normalizeName(strings.TrimPrefix(columns[index].Name, block.AttributePrefix))
		if fieldDemand.needsMetadata || fieldDemand.isNamed(name) || columns[index].Type == block.Nested {
			r.attributes = append(r.attributes, attributeColumn{name, &columns[index]})
		}
	}
	return r
}

func (r *lineReader) close() { r.memory.Close() }

// readLine returns a line that is valid until the next call.
func (r *lineReader) readLine(row int) *line {
	if code := r.origins.Codes[row]; int(code) != r.originCode {
		origin := r.origins.Dictionary.Get(code)
		r.originCode, r.stream = int(code), r.demand.appendStreamLabels(r.stream[:0], origin)
		r.scopeLabels = r.demand.appendScopeLabels(r.scopeLabels[:0], origin)
	}
	r.labels = append(r.labels[:0], r.stream...)
	r.indexedNames, r.indexedCount, r.indexedBytes = nil, 0, 0
	if r.times != nil {
		r.timeNanos = r.times[row]
	}
	if r.demand.needsText && r.texts != nil {
		r.text = string(r.texts.GetBytes(row))
	} else if r.demand.needsText {
		body, exists := r.source.FindValue(block.ColumnBody, row)
		r.text = ""
		if exists {
			r.text = body.String()
		}
	}
	for _, field := range r.fields {
		if value := field.getValue(row); value != "" {
			r.addField(field.name, value)
		}
	}
	for _, column := range r.attributes {
		if valueIndex, exists := column.FindValueIndex(row); exists {
			visitAttribute(column.name, column.GetValue(valueIndex), r.addAttribute)
		}
	}
	// The attribute event.name, which preceded this field in OTLP, keeps the label.
	if name := block.GetEventName(r.extras.GetRowBytes(row)); len(name) > 0 && r.getLabel(labelEventName) != string(name) {
		r.addAttribute(labelEventName, string(name))
	}
	for _, label := range r.scopeLabels {
		r.addAttribute(label.Name, label.Value)
	}
	return &r.line
}

// addField renames a stream label that has another value, so that a count by level equals that of the query.CountIndex.
func (r *lineReader) addField(name, value string) {
	if hasSortedLabel(r.stream, name) {
		label := &r.labels[findLabel(r.labels, name)]
		if label.Value == value {
			return
		}
		isUsed := func(name string) bool { return findLabel(r.labels, name) >= 0 }
		label.Name = cmp.Or(findUnusedName(name, isUsed), name)
	}
	r.labels = append(r.labels, Label{Name: name, Value: value, Category: CategoryMetadata})
}

func (r *lineReader) addAttribute(name, value string) {
	if !r.demand.needsMetadata && !r.demand.isNamed(name) {
		return
	}
	if name == labelTraceID || name == block.ColumnSpanID {
		index := findLabel(r.labels, name)
		if index >= 0 && r.labels[index].Category == CategoryMetadata &&
			strings.EqualFold(strings.TrimLeft(r.labels[index].Value, "0"), strings.TrimLeft(value, "0")) {
			r.labels[index].Value = value
			return
		}
	}
	isReserved := func(name string) bool { return name == labelError || hasSortedLabel(r.stream, name) }
	name = findUnusedName(name, func(name string) bool { return isReserved(name) || r.hasLabel(name) })
	if name != "" {
		r.labels = append(r.labels, Label{Name: name, Value: value, Category: CategoryMetadata})
	}
}

// hasLabel takes constant time. For a line with many labels it also reserves their memory, and yields.
func (r *lineReader) hasLabel(name string) bool {
	const maxSearchedLabels, labelOverheadBytes = 64, 160
	if len(r.labels) <= maxSearchedLabels {
		return findLabel(r.labels, name) >= 0
	}
	if r.indexedNames == nil {
		r.indexedNames = map[string]bool{}
	}
	for _, label := range r.labels[r.indexedCount:] {
		r.indexedNames[label.Name] = true
		r.indexedBytes += int64(labelOverheadBytes + len(label.Name) + len(label.Value))
	}
	r.indexedCount = len(r.labels)
	admission.YieldOrAbort(r.ctx)
	if err := r.memory.growTo(r.indexedBytes); err != nil {
		admission.Abort(err)
	}
	return r.indexedNames[name]
}
