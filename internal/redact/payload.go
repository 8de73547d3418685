package redact

import (
	"bytes"
	"cmp"
	"maps"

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
	1: {messageField, timeSeriesSchema},
	3: {messageField, &schema{isIdentifier: true, fields: []field{ // MetricMetadata.
		2: {kind: textField}, 4: {kind: textField}, 5: {kind: textField},
	}}},
}}

var timeSeriesSchema = &schema{fields: []field{
	1: {kind: labelField}, 2: {kind: numberField}, 4: {kind: numberField},
	3: {messageField, &schema{fields: []field{1: {kind: labelField}}}}, // Exemplar.
}}

// MaskPayload masks an uncompressed protobuf request, including the records that a decoder would reject. It returns
// payload itself if nothing changes.
//
// The result has the records in their order, apart from the samples within a series of remote write. It needs
// CheckPayloadSize.
func (m *Masker) MaskPayload(
	format otlp.Format, signal model.Signal, payload []byte,
) (maskedPayload []byte, isChanged bool) {
	if m == nil || signal >= model.SignalCount || !m.scope.HasSignal(signal) {
		return payload, false
	}
	requestSchema, exactPayload := remoteWrite1Schema, payload
	switch format {
	case otlp.FormatRemoteWrite2:
		return m.maskRemoteWrite2(payload)
	case otlp.FormatOTLP:
		requestSchema, exactPayload = requestSchemas[signal], otlp.GetExactBytes(payload)
	case otlp.FormatRemoteWrite1:
	}
	context := position{candidates: m.indexCandidates(format, exactPayload)}
	if context.candidates != nil && context.candidates.excludes(exactPayload) {
		return payload, false
	}
	splitter := runSplitter{scope: &m.scope, signal: signal}
	maskedPayload, isChanged = replaceFields(exactPayload, func(number uint64, content []byte) ([]byte, bool) {
		current := requestSchema.getField(number)
		maskedContent, isChanged := m.maskField(current, content, context)
		var runs []run
		switch {
		case !isChanged:
			return nil, false
		// A request with only the metadata of remote write has rows without a job or a time.
		case m.scope.hasAllRecords(), number != resourceNumber && m.scope.hasJob(nil) &&
			m.scope.hasTime(m.scope.receiveTime):
			return wire.AppendDelimitedField(nil, int(number), maskedContent), true
		case number != resourceNumber:
			return nil, false
		case format == otlp.FormatOTLP:
			runs = splitter.splitGroup(content)
		default:
			runs = m.scope.splitSeries(format, content, findJob(content))
		}
		return maskRuns(runs, number, func(data []byte) ([]byte, bool) {
			return m.maskField(current, data, position{})
		})
	})
	switch {
	case splitter.copiedBytes > otlp.MaxPayloadBytes:
		return make([]byte, otlp.MaxPayloadBytes+1), true
	case !isChanged:
		return payload, false
	default:
		return maskedPayload, true
	}
}

// The labels of remote write that become attributes of the resource.
const jobLabel, instanceLabel = "job", "instance"

// findJob returns the label job of a TimeSeries of remote write 1.0.
func findJob(series []byte) []byte {
	for message := wire.NewMessage(series); message.Next(); {
		if message.Tag == labelsNumber<<3|wire.Delimited {
			if name, value := parseLabel(message.Bytes()); string(name) == jobLabel {
				return value
			}
		}
	}
	return nil
}

// The field numbers of a Label of remote write 1.0.
const labelNameNumber, labelValueNumber = 1, 2

func parseLabel(label []byte) (name, value []byte) {
	for message := wire.NewMessage(label); message.Next(); {
		switch message.Tag {
		case labelNameNumber<<3 | wire.Delimited:
			name = message.Bytes()
		case labelValueNumber<<3 | wire.Delimited:
			value = message.Bytes()
		}
	}
	return name, value
}

// isSelectedLabel reports whether an attribute rule selects a label, or the attribute that the label becomes.
func (m *Masker) isSelectedLabel(name []byte) bool {
	return len(m.attributeKeys) > 0 && (matchesKey(m.attributeKeys, name) ||
		string(name) == jobLabel && m.MatchesKey(semconv.ServiceName) ||
		string(name) == instanceLabel && m.MatchesKey(semconv.ServiceInstanceID))
}

// maskLabelText masks the name or the value of a label. isSelected is true for the value of one that passes
// isSelectedLabel.
func (m *Masker) maskLabelText(text []byte, isSelected bool) ([]byte, bool) {
	if !isSelected || m.isOutsideResultScope(text) {
		return m.maskText(text, true)
	}
	maskedValue, isChanged := m.maskWholeValue(block.Value{Type: block.String, Bytes: text}, true)
	return maskedValue.Bytes, isChanged
}

func (m *Masker) maskLabel(label []byte) ([]byte, bool) {
	name, _ := parseLabel(label)
	return rewriteFields(label, func(number uint64, content []byte) ([]byte, bool) {
		return m.maskLabelText(content, number == labelValueNumber && m.isSelectedLabel(name))
	})
}

// MaskLabels masks the labels of a result of rules as MaskBlock does. It returns labels itself if nothing changes.
func (m *Masker) MaskLabels(labels map[string]string) (maskedLabels map[string]string, isChanged bool) {
	if m == nil || !m.scope.hasJob([]byte(cmp.Or(labels[jobLabel], labels["service_name"]))) {
		return labels, false
	}
	maskedLabels = make(map[string]string, len(labels))
	for name, value := range labels {
		label := wire.AppendDelimitedField(wire.AppendDelimitedField(nil, labelNameNumber, name), labelValueNumber,
			value)
		label, _ = m.maskLikeTenantRules(label, (*Masker).maskLabel)
		maskedName, maskedValue := parseLabel(label)
		maskedLabels[string(maskedName)] = string(maskedValue)
	}
	if maps.Equal(labels, maskedLabels) {
		return labels, false
	}
	return maskedLabels, true
}

// MasksFirstHost reports whether the rules change the host of the first resource of an OTLP payload.
func (m *Masker) MasksFirstHost(payload []byte) bool {
	const firstFieldTag = 1<<3 | wire.Delimited // Of a resource group in a request, and of the resource in that.
	for request := wire.NewMessage(payload); m != nil && request.Next(); {
		if request.Tag != firstFieldTag {
			continue
		}
		resource := readResource(request.Bytes())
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
