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
	labelError        = "__error__"
	labelErrorDetails = "__error_details__"

	// collisionSuffix follows the name of a label that would otherwise hide a stream label or a record field.
	collisionSuffix = "_extracted"
)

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
		visitAttribute(normalizeName(name+"_"+string(key)), field, visit)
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
	{"scope_name", nil, func(source *block.Block) func(int) string {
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
		if level == semconv.LevelFatal && numbers[row] == 0 && strings.Contains(strings.ToLower(string(text)), "crit") {
			return "critical" // Loki has this level besides fatal.
		}
		return level.String()
	}
}

// streamLabels maps an encoded origin to its labels, sorted by name. Of equal names, the first attribute wins.
var streamLabels = block.NewParseCache(32<<20, func(data []byte) []Label {
	origin := block.ParseOrigin(data)
	labels := []Label{{Name: labelService, Value: origin.Service}}
	for _, attribute := range origin.Attributes {
		visitAttribute(normalizeName(attribute.Key), attribute.Value, func(name, value string) {
			if isRecordField(name) {
				name += collisionSuffix
			}
			labels = append(labels, Label{Name: name, Value: value})
		})
	}
	slices.SortStableFunc(labels, func(a, b Label) int { return strings.Compare(a.Name, b.Name) })
	return slices.CompactFunc(labels, func(a, b Label) bool { return a.Name == b.Name })
})
