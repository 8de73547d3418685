package redact

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	metricspb "go.opentelemetry.io/proto/otlp/metrics/v1"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/logtemplate"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/semconv"
	"github.com/epochstore/epochstore/internal/wire"
)

// pointSchemas describes block.ColumnExtra by block.MetricKind.
var pointSchemas = [...]*schema{
	block.Gauge:                getSchema(&metricspb.NumberDataPoint{}),
	block.Sum:                  getSchema(&metricspb.NumberDataPoint{}),
	block.Histogram:            getSchema(&metricspb.HistogramDataPoint{}),
	block.ExponentialHistogram: getSchema(&metricspb.ExponentialHistogramDataPoint{}),
	block.Summary:              getSchema(&metricspb.SummaryDataPoint{}),
}

// cell is one value of a block, with the name of its column.
type cell struct {
	name  string
	row   int
	value block.Value
}

// blockMasker is the state of one MaskBlock call.
type blockMasker struct {
	masker       *Masker
	source       *block.Block
	isSelected   []bool // By row.
	isRowChanged []bool
	// changedCells has the new values, and replacedRows the rows of the old ones, by the index of their column.
	changedCells []cell
	replacedRows map[int][]int
}

// RowCounts is the outcome of MaskBlock.
type RowCounts struct {
	Changed int
	// ChangedServices, which is sorted, and ChangedTimes are those of the changed rows.
	ChangedServices []string
	ChangedTimes    model.TimeRange
	// KeptIdentity counts the rows whose service, host, source or instance the rules select. MaskBlock masks the
	// resource, but keeps those names, by which parts are sorted and coverage knows the sender.
	KeptIdentity int
}

func (c *RowCounts) addChangedRow(service []byte, timeNanos int64) {
	c.Changed, c.ChangedTimes = c.Changed+1, c.ChangedTimes.Union(model.TimeRange{Start: timeNanos, End: timeNanos + 1})
	if index, exists := slices.BinarySearch(c.ChangedServices, string(service)); !exists {
		c.ChangedServices = slices.Insert(c.ChangedServices, index, string(service))
	}
}

// MaskBlock masks the rows in the scope. source must have all of its columns.
//
// If no row changes, it returns source. Otherwise the result has the same rows in the same order, and no unreferenced
// dictionary entry. It needs a Sort for part order, because origins and series can change, although no service does.
func (m *Masker) MaskBlock(source *block.Block) (_ *block.Block, counts RowCounts) {
	if m == nil || source.RowCount == 0 || !m.scope.HasSignal(source.Signal) {
		return source, counts
	}
	b := newBlockMasker(source)
	b.masker, b.isSelected = m, m.scope.selectRows(source)
	for index := range source.Columns {
		b.maskColumn(index)
	}
	origins, hasKeptIdentity := source.FindColumn(block.ColumnOrigin, block.Bytes), map[uint32]bool{}
	times := source.GetTimes()
	for row, code := range origins.Codes {
		if !b.isSelected[row] { // The collector must not get its values.
			continue
		}
		if _, isKnown := hasKeptIdentity[code]; !isKnown {
			hasKeptIdentity[code] = m.selectsIdentity(source.Signal, origins.Dictionary.Get(code))
		}
		if hasKeptIdentity[code] {
			counts.KeptIdentity++
		}
		if b.isRowChanged[row] {
			counts.addChangedRow(block.GetOriginService(origins.Dictionary.Get(code)), times[row])
		}
	}
	if counts.Changed == 0 {
		return source, counts
	}
	return block.Concatenate(b.buildBlock()), counts
}

func newBlockMasker(source *block.Block) *blockMasker {
	return &blockMasker{source: source, isRowChanged: make([]bool, source.RowCount), replacedRows: map[int][]int{}}
}

// RewriteValues is MaskBlock for the string and byte values of bodies and attributes, with any function.
func RewriteValues(
	source *block.Block, rewrite func(column string, row int, value []byte) (_ []byte, isChanged bool),
) (_ *block.Block, changedRowCount int) {
	b := newBlockMasker(source)
	for columnIndex := range source.Columns {
		column := &source.Columns[columnIndex]
		if column.Name != block.ColumnBody && !strings.HasPrefix(column.Name, block.AttributePrefix) ||
			column.Type != block.String && column.Type != block.Bytes {
			continue
		}
		for valueIndex := range column.Len() {
			row := column.GetRow(valueIndex)
			if value, isChanged := rewrite(column.Name, row, column.GetBytes(valueIndex)); isChanged {
				if !b.isRowChanged[row] {
					changedRowCount++
				}
				b.replaceValue(columnIndex, cell{column.Name, row, block.Value{Type: column.Type, Bytes: value}})
			}
		}
	}
	if changedRowCount == 0 {
		return source, 0
	}
	return block.Concatenate(b.buildBlock()), changedRowCount
}

// selectMask returns the function that masks a value of the column with name, or nil for a column without text.
func (b *blockMasker) selectMask(name string) func(value block.Value, row int) (block.Value, bool) {
	m := b.masker
	maskBytes := func(mask func(data []byte, row int) ([]byte, bool)) func(block.Value, int) (block.Value, bool) {
		return func(value block.Value, row int) (_ block.Value, isChanged bool) {
			value.Bytes, isChanged = mask(value.Bytes, row)
			return value, isChanged
		}
	}
	switch name {
	case block.ColumnOrigin:
		return maskBytes(func(data []byte, _ int) ([]byte, bool) { return m.maskOrigin(data) })
	case block.ColumnSeries:
		return maskBytes(func(data []byte, _ int) ([]byte, bool) { return m.maskSeries(data) })
	case block.ColumnExtra:
		return maskBytes(func(data []byte, row int) ([]byte, bool) {
			return m.maskMessage(b.getExtraSchema(row), data, position{})
		})
	case block.ColumnName:
		return func(value block.Value, _ int) (block.Value, bool) {
			maskedValue, isChanged := m.maskValue(value, position{})
			if isChanged && m.collector != nil {
				m.collectSpanName(value.Bytes, maskedValue.Bytes)
			}
			return maskedValue, isChanged
		}
	case block.ColumnBody, block.ColumnStatusMessage, block.ColumnSeverityText:
		return func(value block.Value, _ int) (block.Value, bool) { return m.maskValue(value, position{}) }
	}
	if key, isAttribute := strings.CutPrefix(name, block.AttributePrefix); isAttribute {
		return func(value block.Value, _ int) (block.Value, bool) { return m.maskAttributeValue(key, value, false) }
	}
	return nil
}

func (b *blockMasker) getExtraSchema(row int) *schema {
	switch b.source.Signal {
	case model.Traces:
		return spanSchema
	case model.Logs:
		return logSchema
	default:
		descriptor, _, _ := block.ParseDescriptor(b.source.FindColumn(block.ColumnSeries, block.Bytes).GetRowBytes(row))
		return pointSchemas[descriptor.Kind]
	}
}

func (b *blockMasker) maskColumn(columnIndex int) {
	column := &b.source.Columns[columnIndex]
	mask, name := b.selectMask(column.Name), column.Name
	if mask == nil || !b.hasSelectedValue(column) {
		return
	}
	if key, isAttribute := strings.CutPrefix(name, block.AttributePrefix); isAttribute {
		name = block.AttributePrefix + b.masker.MaskIdentifier(key)
	}
	// The meaning of the extra fields of a point depends on its series.
	isMaskedByEntry := column.Type.HasDictionary() && (name != block.ColumnExtra || b.source.Signal != model.Metrics)
	isEntryKnown, maskedEntries := make([]bool, column.Dictionary.Len()), map[uint32]block.Value{}
	for valueIndex := range column.Len() {
		row := column.GetRow(valueIndex)
		if !b.isSelected[row] {
			continue
		}
		var value block.Value
		var isChanged bool
		if isMaskedByEntry && isEntryKnown[column.Codes[valueIndex]] {
			value, isChanged = maskedEntries[column.Codes[valueIndex]]
		} else if value, isChanged = mask(column.GetValue(valueIndex), row); isMaskedByEntry {
			if isEntryKnown[column.Codes[valueIndex]] = true; isChanged {
				maskedEntries[column.Codes[valueIndex]] = value
			}
		}
		if !isChanged && name == column.Name {
			continue
		}
		if !isChanged {
			value = column.GetValue(valueIndex)
		}
		b.replaceValue(columnIndex, cell{name, row, value})
	}
}

func (b *blockMasker) hasSelectedValue(column *block.Column) bool {
	for valueIndex := range column.Len() {
		if b.isSelected[column.GetRow(valueIndex)] {
			return true
		}
	}
	return false
}

func (b *blockMasker) replaceValue(columnIndex int, replacement cell) {
	row := replacement.row
	b.changedCells, b.isRowChanged[row] = append(b.changedCells, replacement), true
	b.replacedRows[columnIndex] = append(b.replacedRows[columnIndex], row)
	if replacement.name != block.ColumnBody {
		return
	}
	templateIndex, hasTemplate := slices.BinarySearchFunc(b.source.Columns, block.ColumnTemplate,
		func(column block.Column, name string) int { return strings.Compare(column.Name, name) })
	if text := replacement.value.Bytes; hasTemplate {
		if replacement.value.Type == block.Nested {
			text = replacement.value.AppendText(nil)
		}
		template := block.Value{Type: block.String, Bytes: logtemplate.Append(nil, text)}
		if b.masker != nil && b.masker.collector != nil {
			body, _ := b.source.FindValue(block.ColumnBody, row)
			b.masker.collectTemplate(b.source.Columns[templateIndex].GetRowBytes(row), body.AppendText(nil), text)
		}
		b.replaceValue(templateIndex, cell{block.ColumnTemplate, row, template})
	}
}

// buildBlock rebuilds all columns of each name that loses or gains a value, and shares the others.
func (b *blockMasker) buildBlock() *block.Block {
	result := &block.Block{Tenant: b.source.Tenant, Signal: b.source.Signal, RowCount: b.source.RowCount}
	cells, isNameChanged := b.changedCells, map[string]bool{}
	for index := range cells {
		isNameChanged[cells[index].name] = true
	}
	for index := range b.source.Columns {
		column, replacedRows := &b.source.Columns[index], b.replacedRows[index]
		if len(replacedRows) == 0 && !isNameChanged[column.Name] {
			result.Columns = append(result.Columns, *column)
			continue
		}
		slices.Sort(replacedRows)
		for valueIndex := range column.Len() {
			if row := column.GetRow(valueIndex); len(replacedRows) > 0 && replacedRows[0] == row {
				replacedRows = replacedRows[1:]
			} else {
				cells = append(cells, cell{column.Name, row, column.GetValue(valueIndex)})
			}
		}
	}
	slices.SortStableFunc(cells, func(x, y cell) int {
		return cmp.Or(strings.Compare(x.name, y.name), cmp.Compare(x.row, y.row))
	})
	// A masked key can equal another of the row, which can have only one value of a name.
	cells = slices.CompactFunc(cells, func(x, y cell) bool { return x.name == y.name && x.row == y.row })
	for len(cells) > 0 {
		count := 1
		for count < len(cells) && cells[count].name == cells[0].name {
			count++
		}
		result.Columns, cells = appendColumns(result.Columns, cells[:count]), cells[count:]
	}
	result.SortColumns()
	return result
}

// appendColumns appends a column for each type among cells, which have one name and ascending rows.
func appendColumns(columns []block.Column, cells []cell) []block.Column {
	var columnsByType [block.IntList]block.Column
	var tables [block.IntList]block.InternTable
	for index := range cells {
		value := &cells[index].value
		column := &columnsByType[value.Type]
		column.Name, column.Type, column.Rows = cells[index].name, value.Type, append(column.Rows, uint32(cells[index].row))
		switch previous := &cells[max(index-1, 0)].value; {
		case !value.Type.HasDictionary():
			column.Ints = append(column.Ints, value.Int)
		case index > 0 && previous.Type == value.Type && bytes.Equal(previous.Bytes, value.Bytes):
			column.Codes = append(column.Codes, column.Codes[len(column.Codes)-1])
		default:
			column.Codes = append(column.Codes, tables[value.Type].Intern(&column.Dictionary, value.Bytes))
		}
	}
	for index := range columnsByType {
		if columnsByType[index].Rows != nil {
			columns = append(columns, columnsByType[index])
		}
	}
	return columns
}

func (m *Masker) maskOrigin(data []byte) ([]byte, bool) {
	reader := wire.NewReader(data)
	identity := semconv.Identity{Service: reader.ReadBytes(), Version: reader.ReadBytes(), Host: reader.ReadBytes()}
	source, resource, resourceURL := reader.ReadString(), reader.ReadBytes(), reader.ReadBytes()
	scope, scopeURL := reader.ReadBytes(), reader.ReadBytes()
	maskedResource, isResourceChanged := m.maskMessage(resourceSchema, resource, position{})
	if isResourceChanged && bytes.Equal(identity.Version, block.ParseIdentity(resource).Version) {
		identity.Version = block.ParseIdentity(maskedResource).Version
	}
	scope, _ = m.maskMessage(scopeSchema, scope, position{})
	for _, text := range [...]*[]byte{&identity.Version, &resourceURL, &scopeURL} {
		*text, _ = m.maskField(field{kind: textField}, *text, position{isIdentifier: true})
	}
	result := block.AppendOriginIdentity(nil, &identity, source, maskedResource, resourceURL)
	result = block.AppendOriginScope(result, scope, scopeURL)
	return result, !bytes.Equal(result, data)
}

// selectsIdentity reports whether the rules select the service, host, source or instance of an encoded origin.
func (m *Masker) selectsIdentity(signal model.Signal, data []byte) bool {
	identity := block.GetOriginIdentity(data)
	_, source, _ := block.SplitOriginAtSource(data)
	resource := block.GetOriginResource(data)
	m = m.withCopiedKeys(resource)
	maskedResource, _ := m.maskMessage(resourceSchema, resource, position{})
	before, after := block.ParseIdentity(resource), block.ParseIdentity(maskedResource)
	isUnmasked := func(name []byte) bool {
		return len(name) > 0 && !isMask(name) && string(name) != semconv.UnknownService
	}
	if signal == model.Metrics && (m.MatchesKey(jobLabel) && isUnmasked(before.Service) ||
		m.MatchesKey(instanceLabel) && isUnmasked(before.InstanceID)) { // PromQL shows them as those labels.
		return true
	}
	for _, attribute := range block.ParseAttributes(maskedResource, 1) { // An earlier erasure can have masked it.
		if text := attribute.Value.Bytes; m.MatchesKey(attribute.Key) && isMask(text) &&
			(bytes.Equal(text, after.Host) && !isMask(identity.Host) || bytes.Equal(text, after.Service) && !isMask(identity.Service)) {
			return true
		}
	}
	return m.findRanges(identity.Service) != nil || m.findRanges(identity.Host) != nil || m.findRanges(source) != nil ||
		!bytes.Equal(before.AppendProcess(nil), after.AppendProcess(nil))
}

func (m *Masker) maskSeries(data []byte) ([]byte, bool) {
	descriptor, bounds, encodedAttributes := block.ParseDescriptor(data)
	var isChanged, isPartChanged bool
	descriptor.Extra, isChanged = m.maskMessage(metricSchema, descriptor.Extra, position{})
	for _, text := range [...]*[]byte{&descriptor.Name, &descriptor.Unit, &descriptor.Description} {
		*text, isPartChanged = m.maskField(field{kind: textField}, *text, position{isIdentifier: true})
		isChanged = isChanged || isPartChanged
	}
	maskedAttributes, isPartChanged := m.maskMessage(resourceSchema, encodedAttributes, position{}) // The same field.
	if isChanged = isChanged || isPartChanged; !isChanged {
		return data, false
	}
	attributes := block.ParseAttributes(maskedAttributes, block.SeriesAttributeField)
	slices.SortStableFunc(attributes, func(a, b block.Attribute) int { return strings.Compare(a.Key, b.Key) })
	result := wire.AppendBytes(descriptor.AppendEncoded(nil), bounds)
	for _, attribute := range attributes {
		result = block.AppendKeyValue(result, block.SeriesAttributeField, attribute.Key, attribute.Value)
	}
	return result, true
}
