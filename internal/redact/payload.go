package redact

import (
	"bytes"
	"encoding/binary"

	logspb "go.opentelemetry.io/proto/otlp/logs/v1"
	metricspb "go.opentelemetry.io/proto/otlp/metrics/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/semconv"
	"github.com/epochstore/epochstore/internal/wire"
)

var requestSchemas = [model.SignalCount]*schema{
	model.Metrics: getSchema(&metricspb.MetricsData{}),
	model.Traces:  getSchema(&tracepb.TracesData{}),
	model.Logs:    getSchema(&logspb.LogsData{}),
}

// remoteWrite1Schema describes WriteRequest. Samples and histograms have only numbers.
var remoteWrite1Schema = &schema{fields: []field{
	1: {messageField, &schema{fields: []field{ // TimeSeries.
		1: {kind: labelField}, 2: {kind: numberField}, 4: {kind: numberField},
		3: {messageField, &schema{fields: []field{1: {kind: labelField}}}}, // Exemplar.
	}}},
	3: {messageField, &schema{isIdentifier: true, fields: []field{ // MetricMetadata.
		2: {kind: textField}, 4: {kind: textField}, 5: {kind: textField},
	}}},
}}

// MaskPayload masks an uncompressed protobuf request, including the records that a decoder would reject. It returns
// payload itself if nothing changes.
//
// The unit of a scope is a resource of OTLP, a time series of remote write 1.0 and a request of remote write 2.0: all of
// it is masked if one of its records is in the scope.
func (m *Masker) MaskPayload(
	format otlp.Format, signal model.Signal, payload []byte,
) (maskedPayload []byte, isChanged bool) {
	if m == nil || signal >= model.SignalCount || !m.scope.HasSignal(signal) {
		return payload, false
	}
	requestSchema, exactPayload := remoteWrite1Schema, payload
	switch format {
	case otlp.FormatRemoteWrite2:
		maskedPayload, isChanged = m.maskRemoteWrite2(payload)
		if !isChanged || !m.scope.hasRecordOf(format, signal, payload) {
			return payload, false
		}
		return maskedPayload, true
	case otlp.FormatOTLP:
		requestSchema, exactPayload = requestSchemas[signal], otlp.GetExactBytes(payload)
	case otlp.FormatRemoteWrite1:
	}
	context := position{candidates: m.indexCandidates(format, exactPayload)}
	if context.candidates != nil && context.candidates.excludes(exactPayload) {
		return payload, false
	}
	maskedPayload, isChanged = rewriteFields(exactPayload, func(number uint64, content []byte) ([]byte, bool) {
		maskedContent, isChanged := m.maskField(requestSchema.getField(number), content, context)
		return maskedContent, isChanged &&
			(m.scope.hasAllRecords() || m.scope.hasRecordOf(format, signal, wire.AppendDelimitedField(nil, int(number), content)))
	})
	if !isChanged {
		return payload, false
	}
	return maskedPayload, true
}

// isSelectedLabel reports whether an attribute rule selects a label, or the attribute that the label becomes.
func (m *Masker) isSelectedLabel(name []byte) bool {
	return len(m.attributeKeys) > 0 && (matchesKey(m.attributeKeys, name) ||
		string(name) == "job" && m.MatchesKey(semconv.ServiceName) ||
		string(name) == "instance" && m.MatchesKey(semconv.ServiceInstanceID))
}

func (m *Masker) maskWholeLabel(value []byte) ([]byte, bool) {
	maskedValue, isChanged := m.maskWholeValue(block.Value{Type: block.String, Bytes: value}, true)
	return maskedValue.Bytes, isChanged
}

func (m *Masker) maskLabel(label []byte) ([]byte, bool) {
	const nameNumber, valueNumber = 1, 2
	isSelected := false
	for message := wire.NewMessage(label); len(m.attributeKeys) > 0 && message.Next(); {
		if message.Tag == nameNumber<<3|wire.Delimited {
			isSelected = m.isSelectedLabel(message.Bytes())
		}
	}
	return rewriteFields(label, func(number uint64, content []byte) ([]byte, bool) {
		if isSelected && number == valueNumber {
			return m.maskWholeLabel(content)
		}
		return m.maskText(content, true)
	})
}

// The field numbers of remote write 2.0.
const (
	symbolNumber, timeSeriesNumber               = 4, 5    // In Request.
	labelsNumber, exemplarNumber, metadataNumber = 1, 4, 5 // In TimeSeries. Exemplar has labelsNumber too.
)

// maskRemoteWrite2 masks the symbols. A symbol can serve several labels, so a selected label refers to a new one.
func (m *Masker) maskRemoteWrite2(payload []byte) ([]byte, bool) {
	var table symbolTable
	hasNewSymbols := false
	if len(m.attributeKeys) > 0 {
		table = newSymbolTable(m, payload)
		payload, hasNewSymbols = rewriteFields(payload, func(number uint64, content []byte) ([]byte, bool) {
			if number != timeSeriesNumber {
				return content, false
			}
			return table.replaceReferences(content, true)
		})
		if hasNewSymbols {
			payload = append(payload, table.newFields...)
		}
	}
	symbolIndex := -1
	payload, isChanged := rewriteFields(payload, func(number uint64, content []byte) ([]byte, bool) {
		switch number {
		case timeSeriesNumber:
			return content, false
		case symbolNumber:
			if symbolIndex++; table.isObsolete(symbolIndex) {
				return nil, true
			}
			return m.maskText(content, true)
		default:
			return m.overwriteText(content)
		}
	})
	return payload, isChanged || hasNewSymbols
}

// symbolTable applies the attribute rules to the references of a remote write 2.0 request.
type symbolTable struct {
	masker       *Masker
	symbols      [][]byte
	isReferenced []bool
	replacements map[uint64]uint64 // The new symbol of each selected value.
	newFields    []byte
}

func newSymbolTable(masker *Masker, payload []byte) symbolTable {
	table := symbolTable{masker: masker, replacements: map[uint64]uint64{}}
	for message := wire.NewMessage(payload); message.Next() && len(table.symbols) <= otlp.MaxSymbolCount; {
		if message.Tag == symbolNumber<<3|wire.Delimited {
			table.symbols = append(table.symbols, message.Bytes())
		}
	}
	table.isReferenced = make([]bool, len(table.symbols))
	return table
}

func (t *symbolTable) isObsolete(index int) bool {
	_, isReplaced := t.replacements[uint64(index)]
	return isReplaced && !t.isReferenced[index]
}

// replaceReferences rewrites a TimeSeries or an Exemplar. Its references can be packed or not, and in several fields.
func (t *symbolTable) replaceReferences(data []byte, isTimeSeries bool) (result []byte, isChanged bool) {
	var references []uint64
	message := wire.NewMessage(data)
	for message.Next() {
		switch {
		case message.Tag == labelsNumber<<3|wire.Varint:
			references = append(references, message.Scalar)
		case message.Tag == labelsNumber<<3|wire.Delimited:
			reader := wire.NewReader(message.Bytes())
			for len(reader.Remaining()) > 0 {
				references = append(references, reader.ReadUvarint())
			}
			if reader.Err() != nil {
				result = append(result, message.Raw()...) // The record stays malformed.
			}
		case message.Tag == exemplarNumber<<3|wire.Delimited && isTimeSeries:
			exemplar, isExemplarChanged := t.replaceReferences(message.Bytes(), false)
			result, isChanged = wire.AppendDelimitedField(result, exemplarNumber, exemplar), isChanged || isExemplarChanged
		default:
			if message.Tag == metadataNumber<<3|wire.Delimited {
				t.markMetadataReferences(message.Bytes())
			}
			result = append(result, message.Raw()...)
		}
	}
	var packedReferences []byte
	for index, reference := range references {
		if index%2 == 1 {
			reference = t.replaceValue(references[index-1], reference)
		}
		if reference == references[index] {
			t.markReference(reference)
		}
		packedReferences, isChanged = binary.AppendUvarint(packedReferences, reference), isChanged || reference != references[index]
	}
	if !isChanged {
		return data, false
	}
	if result = wire.AppendDelimitedField(result, labelsNumber, packedReferences); message.IsMalformed() {
		result = append(result, malformedTail...)
	}
	return result, true
}

func (t *symbolTable) markReference(reference uint64) {
	if reference < uint64(len(t.symbols)) {
		t.isReferenced[reference] = true
	}
}

func (t *symbolTable) markMetadataReferences(metadata []byte) {
	const helpNumber, unitNumber = 3, 4
	for message := wire.NewMessage(metadata); message.Next(); {
		if message.Tag == helpNumber<<3|wire.Varint || message.Tag == unitNumber<<3|wire.Varint {
			t.markReference(message.Scalar)
		}
	}
}

// replaceValue returns the reference to the value of a label. An invalid one stays beyond the new symbols.
func (t *symbolTable) replaceValue(name, value uint64) uint64 {
	symbolCount := uint64(len(t.symbols))
	if name >= symbolCount || value >= symbolCount {
		return max(value, 2*symbolCount)
	}
	if !t.masker.isSelectedLabel(t.symbols[name]) {
		return value
	}
	if replacement, exists := t.replacements[value]; exists {
		return replacement
	}
	symbol, isChanged := t.masker.maskWholeLabel(t.symbols[value])
	if !isChanged {
		return value
	}
	t.newFields = wire.AppendDelimitedField(t.newFields, symbolNumber, symbol)
	replacement := symbolCount + uint64(len(t.replacements))
	t.replacements[value] = replacement
	return replacement
}

// MasksFirstHost reports whether the rules change the host of the first resource of an OTLP payload.
func (m *Masker) MasksFirstHost(payload []byte) bool {
	const firstFieldTag = 1<<3 | wire.Delimited // Of a resource group in a request, and of the resource in that.
	for request := wire.NewMessage(payload); m != nil && request.Next(); {
		if request.Tag != firstFieldTag {
			continue
		}
		var resource []byte
		for group := wire.NewMessage(request.Bytes()); group.Next(); {
			if group.Tag == firstFieldTag {
				resource = append(resource, group.Bytes()...)
			}
		}
		maskedResource, isChanged := m.maskMessage(resourceSchema, resource, position{})
		return isChanged && !bytes.Equal(block.ParseIdentity(resource).Host, block.ParseIdentity(maskedResource).Host)
	}
	return false
}

// CheckPayloadSize returns CodeTooLarge if its masks have made a payload larger than a replica decodes.
func CheckPayloadSize(maskedPayload []byte) error {
	if len(maskedPayload) > otlp.MaxPayloadBytes {
		return model.Errorf(model.CodeTooLarge, "after redaction, the request has size_bytes=%d, above limit_bytes=%d",
			len(maskedPayload), otlp.MaxPayloadBytes)
	}
	return nil
}
