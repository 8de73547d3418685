package promquery

import (
	"slices"
	"strings"
	"unicode/utf8"
	"unsafe"

	"github.com/prometheus/otlptranslator"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"
	"go.opentelemetry.io/collector/pdata/pcommon"

	"github.com/epochstore/epochstore/internal/block"
)

const (
	nameLabel     = "__name__"
	jobLabel      = "job"
	instanceLabel = "instance"
	quantileLabel = "quantile"
	targetInfo    = otlptranslator.TargetInfoMetricName
)

// metadataLabels are the labels that most functions drop.
var metadataLabels = []string{nameLabel, "__type__", "__unit__"}

// hashLabels returns the sum of the hashes of the labels with a value, so that the hashes of disjoint lists add up.
// The job decides the highest bits and the instance the next. In hash order, the series of an instance, which share
// their sample times, are thus adjacent, and a partition has few of the groups of an aggregation by service.
func hashLabels(list ...labels.Label) (sum uint64) {
	const jobBits, instanceBits = 12, 20
	for _, label := range list {
		switch hash := xxh3.HashStringSeed(label.Value, xxh3.HashString(label.Name)); {
		case isEmptyLabel(label):
		case label.Name == jobLabel:
			sum += hash
		case label.Name == instanceLabel:
			sum += hash >> jobBits
		default:
			sum += hash >> (jobBits + instanceBits)
		}
	}
	return sum
}

func findLabel(list []labels.Label, name string) string {
	for index := range list {
		if list[index].Name == name {
			return list[index].Value
		}
	}
	return ""
}

func toValidUTF8(text string) string {
	if utf8.ValidString(text) { // Several times as fast as the check in ToValidUTF8.
		return text
	}
	return strings.ToValidUTF8(text, "\ufffd")
}

func isEmptyLabel(label labels.Label) bool { return label.Value == "" }

func compareLabelNames(a, b labels.Label) int { return strings.Compare(a.Name, b.Name) }

// formatValue returns the label value of an attribute value, whose bytes it can alias.
func formatValue(value block.Value) string {
	if value.Type == block.String {
		return toValidUTF8(aliasString(value.Bytes))
	}
	converted := pcommon.NewValueEmpty()
	_ = converted.FromRaw(convertToRaw(value)) // It accepts each of these types.
	return toValidUTF8(converted.AsString())
}

// convertToRaw returns value as the argument of pcommon.Value.FromRaw.
func convertToRaw(value block.Value) any {
	switch {
	case value.Type == block.Int:
		return value.Int
	case value.Type == block.Float:
		return value.Float()
	case value.Type == block.Bool:
		return value.Int != 0
	case value.IsArray():
		elements := []any{}
		for element := range value.Elements() {
			elements = append(elements, convertToRaw(element))
		}
		return elements
	case value.IsMap():
		fields := map[string]any{}
		for key, field := range value.Fields() {
			fields[string(key)] = convertToRaw(field)
		}
		return fields
	case value.Type == block.Nested:
		return nil
	default:
		return value.String()
	}
}

// aliasString returns bytes, which must never change, without a copy.
func aliasString(bytes []byte) string { return unsafe.String(unsafe.SliceData(bytes), len(bytes)) }

func translateKey(key string) string {
	//nolint:staticcheck // The deprecated option is Prometheus's default.
	namer := otlptranslator.LabelNamer{PreserveMultipleUnderscores: true, UnderscoreLabelSanitization: true}
	name, err := namer.Build(key)
	if err != nil { // The key has no letter or digit.
		return "key" + strings.Repeat("_", len(key))
	}
	return name
}

// translateAttributes returns normalized labels, which can alias the values of attributes.
func translateAttributes(attributes []block.Attribute, keepsKeys bool) []labels.Label {
	labelList := make([]labels.Label, 0, len(attributes))
	for _, attribute := range attributes {
		labelList = append(labelList, labels.Label{Name: attribute.Key, Value: formatValue(attribute.Value)})
	}
	if !keepsKeys {
		slices.SortStableFunc(labelList, compareLabelNames) // The order in which normalizeLabels joins values.
		for index := range labelList {
			labelList[index].Name = translateKey(labelList[index].Name)
		}
	}
	return normalizeLabels(labelList)
}

// normalizeLabels sorts labels, removes the empty ones and joins the values of equal names with ";".
func normalizeLabels(labelList []labels.Label) []labels.Label {
	labelList = slices.DeleteFunc(labelList, isEmptyLabel)
	slices.SortStableFunc(labelList, compareLabelNames)
	result := labelList[:0]
	for _, label := range labelList {
		if last := len(result) - 1; last >= 0 && result[last].Name == label.Name {
			result[last].Value += ";" + label.Value
		} else {
			result = append(result, label)
		}
	}
	return result
}
