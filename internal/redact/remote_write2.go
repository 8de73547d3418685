package redact

import (
	"encoding/binary"

	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/wire"
)

// The field numbers of remote write 2.0.
const (
	symbolNumber, timeSeriesNumber               = 4, 5    // In Request.
	labelsNumber, exemplarNumber, metadataNumber = 1, 4, 5 // In TimeSeries. Exemplar has labelsNumber too.
	helpNumber, unitNumber                       = 3, 4    // In Metadata.
)

// maskRemoteWrite2 gives each mask a new symbol, because the old one can also serve another label, or a series outside
// the scope. If it does not, it is emptied.
func (m *Masker) maskRemoteWrite2(payload []byte) ([]byte, bool) {
	table := newSymbolTable(m, payload)
	payload, isChanged := replaceFields(payload, func(number uint64, content []byte) ([]byte, bool) {
		if number != timeSeriesNumber {
			return nil, false
		}
		runs := m.scope.splitSeries(otlp.FormatRemoteWrite2, content, table.findJob(content))
		for _, current := range runs {
			if !current.isSelected {
				table.replaceReferences(nil, current.data, true)
			}
		}
		if len(runs) == 1 && runs[0].isSelected {
			if series, isChanged := table.replaceReferences(m, content, true); isChanged {
				return wire.AppendDelimitedField(nil, timeSeriesNumber, series), true
			}
			return nil, false
		}
		return maskRuns(runs, number, func(series []byte) ([]byte, bool) {
			return table.replaceReferences(m, series, true)
		})
	})
	symbolIndex := -1
	payload, hasChangedSymbol := rewriteFields(payload, func(number uint64, content []byte) ([]byte, bool) {
		switch number {
		case timeSeriesNumber:
			return content, false
		case symbolNumber:
			if symbolIndex++; symbolIndex < len(table.symbols) && table.symbols[symbolIndex].isReferenced {
				return content, false
			}
			return nil, symbolIndex < len(table.symbols) && table.symbols[symbolIndex].isReplaced ||
				m.findRanges(content) != nil
		default:
			return m.overwriteText(content)
		}
	})
	if len(table.newFields) > 0 {
		payload = append(payload, table.newFields...) // replaceFields has copied it.
	}
	return payload, isChanged || hasChangedSymbol
}

// symbolTable is the symbols of a remote write 2.0 request, and their masks.
type symbolTable struct {
	symbols      []symbol
	hasServices  bool // The scope needs the job of each series.
	replacements map[symbolUse]uint64
	newFields    []byte
}

type symbol struct {
	text                     []byte
	isReferenced, isReplaced bool
	hasNoMatch               bool
}

type symbolUse struct {
	reference  uint64
	isSelected bool // It is the value of a label that an attribute rule selects.
}

func newSymbolTable(m *Masker, payload []byte) *symbolTable {
	table := &symbolTable{replacements: map[symbolUse]uint64{}, hasServices: len(m.scope.Services) > 0}
	for message := wire.NewMessage(payload); message.Next() && len(table.symbols) <= otlp.MaxSymbolCount; {
		if message.Tag == symbolNumber<<3|wire.Delimited {
			table.symbols = append(table.symbols, symbol{text: message.Bytes()})
		}
	}
	return table
}

func (t *symbolTable) getText(reference uint64) []byte {
	if reference >= uint64(len(t.symbols)) {
		return nil
	}
	return t.symbols[reference].text
}

// appendReferences appends those of the current field of message, which can be packed or not.
func appendReferences(references []uint64, message *wire.Message) (_ []uint64, isValid bool) {
	switch message.Tag {
	case labelsNumber<<3 | wire.Varint:
		return append(references, message.Scalar), true
	case labelsNumber<<3 | wire.Delimited:
		reader := wire.NewReader(message.Bytes())
		for len(reader.Remaining()) > 0 {
			references = append(references, reader.ReadUvarint())
		}
		return references, reader.Err() == nil
	default:
		return references, false
	}
}

func (t *symbolTable) findJob(series []byte) []byte {
	var references []uint64
	for message := wire.NewMessage(series); t.hasServices && message.Next(); {
		references, _ = appendReferences(references, &message)
	}
	for ; len(references) >= 2; references = references[2:] {
		if string(t.getText(references[0])) == jobLabel {
			return t.getText(references[1])
		}
	}
	return nil
}

// replaceReferences rewrites a TimeSeries or an Exemplar. With a nil m, it only records the references.
func (t *symbolTable) replaceReferences(m *Masker, data []byte, isTimeSeries bool) (result []byte, isChanged bool) {
	references, result := make([]uint64, 0, 64), make([]byte, 0, len(data))
	message := wire.NewMessage(data)
	for message.Next() {
		var isValid, isFieldChanged bool
		var content []byte
		switch references, isValid = appendReferences(references, &message); {
		case isValid:
			continue
		case message.Tag == exemplarNumber<<3|wire.Delimited && isTimeSeries:
			content, isFieldChanged = t.replaceReferences(m, message.Bytes(), false)
		case message.Tag == metadataNumber<<3|wire.Delimited && isTimeSeries:
			content, isFieldChanged = t.replaceMetadata(m, message.Bytes())
		}
		if isChanged = isChanged || isFieldChanged; isFieldChanged {
			result = wire.AppendDelimitedField(result, int(message.Tag>>3), content)
		} else {
			result = append(result, message.Raw()...) // With malformed references, the record stays malformed.
		}
	}
	packedReferences := make([]byte, 0, 128)
	for index, reference := range references {
		isSelected := m != nil && index%2 == 1 && m.isSelectedLabel(t.getText(references[index-1]))
		replacement := t.replaceSymbol(m, symbolUse{reference, isSelected})
		packedReferences, isChanged = binary.AppendUvarint(packedReferences, replacement), isChanged ||
			replacement != reference
	}
	if !isChanged {
		return data, false
	}
	if result = wire.AppendDelimitedField(result, labelsNumber, packedReferences); message.IsMalformed() {
		result = append(result, malformedTail...)
	}
	return result, true
}

func (t *symbolTable) replaceMetadata(m *Masker, metadata []byte) (result []byte, isChanged bool) {
	message := wire.NewMessage(metadata)
	for message.Next() {
		if message.Tag != helpNumber<<3|wire.Varint && message.Tag != unitNumber<<3|wire.Varint {
			result = append(result, message.Raw()...)
			continue
		}
		replacement := t.replaceSymbol(m, symbolUse{reference: message.Scalar})
		result = binary.AppendUvarint(binary.AppendUvarint(result, message.Tag), replacement)
		isChanged = isChanged || replacement != message.Scalar
	}
	if message.IsMalformed() {
		result = append(result, malformedTail...)
	}
	return result, isChanged
}

// replaceSymbol returns the reference to the masked symbol. An invalid one stays beyond the new symbols.
func (t *symbolTable) replaceSymbol(m *Masker, use symbolUse) uint64 {
	symbolCount := uint64(len(t.symbols))
	if use.reference >= symbolCount {
		return max(use.reference, 3*symbolCount)
	}
	current := &t.symbols[use.reference]
	if m != nil && (use.isSelected || !current.hasNoMatch) {
		if replacement, exists := t.replacements[use]; exists {
			return replacement
		}
		if text, isChanged := m.maskLabelText(current.text, use.isSelected); isChanged {
			t.newFields, current.isReplaced = wire.AppendDelimitedField(t.newFields, symbolNumber, text), true
			t.replacements[use] = symbolCount + uint64(len(t.replacements))
			return t.replacements[use]
		}
		current.hasNoMatch = current.hasNoMatch || !use.isSelected
	}
	current.isReferenced = true
	return use.reference
}
