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

const alertNameLabel = "alertname"

// WithTemplatedLabels returns a Masker that takes the labels of alerts with those names for copies of their others.
func (m *Masker) WithTemplatedLabels(names []string) *Masker {
	result := *m
	result.templatedLabels = names
	return &result
}

// maskTemplatedLabels changes maskedLabels, which the rules have made of labels.
func (m *Masker) maskTemplatedLabels(labels, maskedLabels map[string]string) {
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
func (m *Masker) maskTemplatedAttributes(encodedAttributes []byte, maskedAttributes []block.Attribute) {
	if len(m.templatedLabels) == 0 {
		return
	}
	convertAttributes := func(attributes []block.Attribute) map[string]string {
		labels := map[string]string{}
		for _, attribute := range attributes {
			if attribute.Value.Type == block.String {
				labels[attribute.Key] = string(attribute.Value.Bytes)
			}
		}
		return labels
	}
	maskedLabels := convertAttributes(maskedAttributes)
	m.maskTemplatedLabels(convertAttributes(block.ParseAttributes(encodedAttributes, block.SeriesAttributeField)),
		maskedLabels)
	for index := range maskedAttributes {
		if attribute := &maskedAttributes[index]; attribute.Value.Type == block.String {
			attribute.Value.Bytes = []byte(maskedLabels[attribute.Key])
		}
	}
}

// maskTemplatedSeries is maskTemplatedLabels for a TimeSeries of remote write 1.0, in which rules write their results.
func (m *Masker) maskTemplatedSeries(series, maskedSeries []byte) []byte {
	if len(m.templatedLabels) == 0 {
		return maskedSeries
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
	maskedSeries, _ = rewriteFields(maskedSeries, func(number uint64, label []byte) ([]byte, bool) {
		if number != labelsNumber {
			return label, false
		}
		name, _ := parseLabel(label)
		return wire.AppendDelimitedField(wire.AppendDelimitedField(nil, labelNameNumber, name), labelValueNumber,
			maskedLabels[string(name)]), slices.Contains(m.templatedLabels, string(name))
	})
	return maskedSeries
}
