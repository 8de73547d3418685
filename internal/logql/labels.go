package logql

import (
	"encoding/binary"
	"encoding/hex"
	"slices"
	"strconv"
	"strings"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/semconv"
)

// The labels that do not come from an attribute.
const (
	labelService      = "service_name"
	labelLevel        = "detected_level"
	labelTraceID      = "trace_id"
	labelScope        = "scope_name"
	labelScopeVersion = "scope_version"
	labelEventName    = "event_name"
	labelError        = "__error__"
	labelErrorDetails = "__error_details__"

	// collisionSuffix follows the name of a label that would otherwise hide a stream label or a record field.
	collisionSuffix = "_extracted"
	// labelSentService has the pushed labelService of a stream whose origin has another service.
	labelSentService = labelService + collisionSuffix
	// maxCollisionCount is the most suffixes of a name. A label that would need more is absent.
	maxCollisionCount = 16
	// maxNameBytes bounds a flattened name, which repeats the keys of all enclosing maps. A longer one is absent.
	maxNameBytes = 1024
)

// findUnusedName returns name with as many collision suffixes as make isUsed false, or "".
func findUnusedName(name string, isUsed func(string) bool) string {
	for range maxCollisionCount + 1 {
		if !isUsed(name) {
			return name
		}
		name += collisionSuffix
	}
	return ""
}

// hasSortedLabel searches labels that are sorted by name.
func hasSortedLabel(labels []Label, name string) bool {
	_, exists := slices.BinarySearchFunc(labels, name, func(label Label, name string) int {
		return strings.Compare(label.Name, name)
	})
	return exists
}

// Category is where a label comes from.
type Category uint8

// The categories.
const (
	CategoryStream   Category = iota // A resource attribute.
	CategoryMetadata                 // Structured metadata: a field or attribute of the record.
	CategoryParsed                   // The result of a pipeline stage.
)

// Label is a name and a value.
type Label struct {
	Name     string   `cbor:"1,keyasint"`
	Value    string   `cbor:"2,keyasint"`
	Category Category `cbor:"3,keyasint"`
}

func compareLabels(a, b Label) int {
	if order := strings.Compare(a.Name, b.Name); order != 0 {
		return order
	}
	return strings.Compare(a.Value, b.Value)
}

// CompareLabelSets orders lists that are sorted by name.
func CompareLabelSets(a, b []Label) int { return slices.CompareFunc(a, b, compareLabels) }

func findLabel(labels []Label, name string) int {
	return slices.IndexFunc(labels, func(label Label) bool { return label.Name == name })
}

// getLabel returns "" for an absent label.
func getLabel(labels []Label, name string) string {
	if index := findLabel(labels, name); index >= 0 {
		return labels[index].Value
	}
	return ""
}

func isDigit(character rune) bool { return character >= '0' && character <= '9' }

// normalizeName replaces the characters that a label name cannot have.
func normalizeName(key string) string {
	name := strings.Map(func(character rune) rune {
		if isDigit(character) || character >= 'a' && character <= 'z' || character >= 'A' && character <= 'Z' {
			return character
		}
		return '_'
	}, key)
	if name == "" || isDigit(rune(name[0])) {
		return "_" + name
	}
	return name
}

// visitAttribute calls visit with the label of an attribute, or with one for each field of a map. Empty values are
// absent.
func visitAttribute(name string, value block.Value, visit func(name, value string)) {
	if !value.IsMap() {
		if text := value.String(); text != "" {
			visit(name, text)
		}
		return
	}
	for key, field := range value.Fields() {
		if len(name)+len(key) < maxNameBytes {
			visitAttribute(normalizeName(name+"_"+string(key)), field, visit)
		}
	}
}

// recordField is structured metadata that is not an attribute.
type recordField struct {
	name    string
	columns []string
	// bind returns the function that gives the value of a row of source.
	bind func(source *block.Block) func(row int) string
}

func newTextField(column string) recordField {
	return recordField{column, []string{column}, func(source *block.Block) func(int) string {
		texts := source.FindColumn(column, block.String)
		return func(row int) string { return string(texts.GetRowBytes(row)) }
	}}
}

func newIntField(column string, format func(int64) string) recordField {
	return recordField{column, []string{column}, func(source *block.Block) func(int) string {
		integers := source.FindColumn(column, block.Int).ExpandInts(0, source.RowCount)
		return func(row int) string {
			if integers[row] == 0 {
				return ""
			}
			return format(integers[row])
		}
	}}
}

var recordFields = []recordField{
	{labelLevel, []string{block.ColumnSeverityNumber, block.ColumnSeverityText}, bindLevel},
	newTextField(block.ColumnSeverityText),
	newIntField(block.ColumnSeverityNumber, func(number int64) string { return strconv.FormatInt(number, 10) }),
	newIntField(block.ColumnSpanID, func(id int64) string {
		return hex.EncodeToString(binary.BigEndian.AppendUint64(nil, uint64(id)))
	}),
	{labelTraceID, []string{block.ColumnTraceID}, func(source *block.Block) func(int) string {
		ids := source.FindColumn(block.ColumnTraceID, block.Bytes)
		return func(row int) string { return hex.EncodeToString(ids.GetRowBytes(row)) }
	}},
	{labelScope, nil, func(source *block.Block) func(int) string {
		return func(row int) string { return source.GetOrigin(row).ScopeName }
	}},
}

func isRecordField(name string) bool {
	return slices.ContainsFunc(recordFields, func(field recordField) bool { return field.name == name })
}

func bindLevel(source *block.Block) func(row int) string {
	numbers := source.FindColumn(block.ColumnSeverityNumber, block.Int).ExpandInts(0, source.RowCount)
	texts := source.FindColumn(block.ColumnSeverityText, block.String)
	return func(row int) string {
		text := texts.GetRowBytes(row)
		level := semconv.GetLevel(numbers[row], text)
		if level == semconv.LevelFatal && semconv.IsCritical(numbers[row], text) {
			return semconv.CriticalLevelName
		}
		return level.String()
	}
}

const streamCacheBytes = 32 << 20

var (
	streamLabels = block.NewParseCache(streamCacheBytes, buildStreamLabels)
)

// buildStreamLabels omits an attribute whose label an earlier one has, if the value is the same.
func buildStreamLabels(data []byte) []Label {
	origin := block.ParseOrigin(data)
	values := map[string]string{labelService: origin.Service}
	hiddenKeys := []string{semconv.ServiceName} // origin.Service stands for it.
	for _, attribute := range origin.Attributes {
		if attribute.Key == semconv.DerivedKeysKey {
			hiddenKeys = slices.Concat(hiddenKeys, strings.Split(attribute.Value.String(), ","), []string{attribute.Key})
		}
	}
	for _, attribute := range origin.Attributes {
		if slices.Contains(hiddenKeys, attribute.Key) {
			continue
		}
		visitAttribute(normalizeName(attribute.Key), attribute.Value, func(name, value string) {
			name = findUnusedName(name, func(name string) bool {
				otherValue, exists := values[name]
				return exists && otherValue != value
			})
			if _, exists := values[name]; !exists && name != "" {
				values[name] = value
			}
		})
	}
	labels := make([]Label, 0, len(values))
	for name, value := range values {
		labels = append(labels, Label{Name: name, Value: value})
	}
	slices.SortFunc(labels, compareLabels)
	return labels
}
