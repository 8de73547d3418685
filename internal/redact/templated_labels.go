package redact

import (
	"maps"
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/wire"
)

// An alerting rule can copy a label into another, as in customer: "{{ $labels.user_email }}". The copy gets the mask of
// its source, so it equals what the template yields for the masked series.

const metricNameLabel, alertNameLabel = "__name__", "alertname"

// maskTemplatedLabels changes maskedLabels, which the rules have made of labels.
func (m *Masker) maskTemplatedLabels(labels, maskedLabels map[string]string) {
	defer m.maskDerivedLabels(maskedLabels)
	if len(m.templatedLabels) == 0 || labels[alertNameLabel] == "" {
		return
	}
	var replacements []string
	for _, name := range slices.SortedFunc(maps.Keys(labels), func(a, b string) int {
		return len(labels[b]) - len(labels[a]) // A value can contain a shorter one.
	}) {
		maskedValue, exists := maskedLabels[name]
		if exists && maskedValue != labels[name] && isQuotable(labels[name]) {
			replacements = append(replacements, maskedValue, maskedValue, labels[name], maskedValue)
		}
	}
	replacer := strings.NewReplacer(replacements...)
	for _, name := range m.templatedLabels {
		if value, exists := maskedLabels[name]; exists {
			maskedLabels[name] = replacer.Replace(value)
		}
	}
}

// maskTemplatedAttributes is maskTemplatedLabels for a stored series.
func (m *Masker) maskTemplatedAttributes(series []byte, maskedAttributes []block.Attribute) (isChanged bool) {
	if len(m.templatedLabels) == 0 && !m.masksDerivedLabels() {
		return false
	}
	seriesLabels, maskedLabels := readSeriesLabels(series), convertAttributes(maskedAttributes)
	maskedLabels[metricNameLabel] = seriesLabels[metricNameLabel]
	m.maskTemplatedLabels(seriesLabels, maskedLabels)
	for index := range maskedAttributes {
		if value := &maskedAttributes[index].Value; value.Type == block.String && maskedAttributes[index].Key != metricNameLabel &&
			maskedLabels[maskedAttributes[index].Key] != string(value.Bytes) {
			value.Bytes, isChanged = []byte(maskedLabels[maskedAttributes[index].Key]), true
		}
	}
	return isChanged
}

// maskTemplatedSeries is maskTemplatedLabels for a TimeSeries of remote write 1.0, in which rules write their results.
func (m *Masker) maskTemplatedSeries(series, maskedSeries []byte) (_ []byte, isChanged bool) {
	if len(m.templatedLabels) == 0 && !m.masksDerivedLabels() {
		return maskedSeries, false
	}
	readLabels := func(data []byte) map[string]string {
		labels := map[string]string{}
		for message := wire.NewMessage(data); message.Next(); {
			if message.Tag == labelsNumber<<3|wire.Delimited {
				name, value := parseLabel(message.Bytes())
				labels[string(name)] = string(value)
			}
		}
		return labels
	}
	maskedLabels := readLabels(maskedSeries)
	m.maskTemplatedLabels(readLabels(series), maskedLabels)
	return rewriteFields(maskedSeries, func(number uint64, label []byte) ([]byte, bool) {
		if number != labelsNumber {
			return label, false
		}
		name, value := parseLabel(label)
		return wire.AppendDelimitedField(wire.AppendDelimitedField(nil, labelNameNumber, name), labelValueNumber,
			maskedLabels[string(name)]), maskedLabels[string(name)] != string(value)
	})
}
