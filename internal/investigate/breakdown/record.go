// Package breakdown finds the attribute values that account for a rise of records, or of the share of bad ones. It does
// no I/O.
//
// Invariant: no result depends on the order of the records, whose counts are whole numbers.
package breakdown

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/semconv"
)

// Condition is one value of an attribute: a string, an int64 or a bool.
type Condition struct {
	Key   string `cbor:"1,keyasint"`
	Value any    `cbor:"2,keyasint"`
	// Text is set if the attribute is that part of a log's text, and IsInBody if it is a member of a structured body.
	Text     string `cbor:"3,keyasint,omitempty"`
	IsInBody bool   `cbor:"4,keyasint,omitempty"`
}

func (c Condition) String() string { return fmt.Sprintf("%s=%v", c.Key, c.Value) }

// GetField returns the name of the attribute in a query.
func (c Condition) GetField() string {
	switch {
	case c.Text != "":
		return "body"
	case c.IsInBody:
		return "body." + c.Key
	default:
		return "attr." + c.Key
	}
}

// FilterAny selects the spans or log records with any of conditions, which have one key.
func FilterAny(conditions ...Condition) query.Filter {
	var values []any
	var patterns []string
	for _, c := range conditions {
		values, patterns = append(values, c.Value), append(patterns, regexp.QuoteMeta(c.Text))
	}
	if conditions[0].Text == "" {
		return query.Filter{Field: conditions[0].GetField(), Op: query.OpIn, Value: values}
	}
	if conditions[0].Text == conditions[0].Value {
		return query.Filter{Field: "body", Op: query.OpRegex, Value: strings.Join(patterns, "|")}
	}
	pattern := `(^|[^\w.-])(` + strings.Join(patterns, "|") + `)($|[` + valueEnds + `])`
	return query.Filter{Field: "body", Op: query.OpRegex, Value: pattern}
}

// FilterKey selects the spans or log records with any value of the key of c.
func (c Condition) FilterKey() query.Filter {
	if c.Text != "" && c.Text != c.Value {
		return query.Filter{Field: "body", Op: query.OpContains, Value: c.Text[:len(c.Key)+1]}
	}
	return query.Filter{Field: c.GetField(), Op: query.OpExists}
}

// ListFilters selects the spans or log records with all of conditions.
func ListFilters(conditions []Condition) (filters []query.Filter) {
	for _, c := range conditions {
		filters = append(filters, FilterAny(c))
	}
	return filters
}

func compareConditions(left, right Condition) int {
	return cmp.Compare(fmt.Sprintf("%#v", left), fmt.Sprintf("%#v", right))
}

// Record is a span, a log record or the increase of a metric stream.
type Record struct {
	Conditions      []Condition
	Count, BadCount float64
	DurationMicros  float64 // Of a span.
}

// Windows is the records of the baseline, and then those of the anomaly.
type Windows [2][]Record

func (r *Record) hasAll(conditions []Condition) bool {
	return !slices.ContainsFunc(conditions, func(c Condition) bool { return !slices.Contains(r.Conditions, c) })
}

// A record has up to maxConditions, each with up to maxValueBytes, from its attributes and maxBodyBytes of its body.
const maxConditions, maxValueBytes, maxBodyBytes = 48, 200, 1024

// textKey is the Condition.Key of a word in free text.
const textKey = "text"

const valueEnds = `\s,;"})\]`

// addTextFields adds the fields of logfmt and JSON in text. A regular expression takes several times as long.
func (r *Record) addTextFields(text string) {
	isKeyByte := func(b byte) bool {
		return 'a' <= b|0x20 && b|0x20 <= 'z' || '0' <= b && b <= '9' || b == '_' || b == '.' || b == '-'
	}
	for index := strings.IndexAny(text, "=:"); index >= 0; index = strings.IndexAny(text, "=:") {
		keyEnd, rest := index, text[index+1:]
		if text[index] == ':' {
			if !strings.HasSuffix(text[:index], `"`) {
				text = rest
				continue
			}
			keyEnd, rest = index-1, strings.TrimPrefix(rest, " ")
		}
		keyStart := keyEnd
		for keyStart > 0 && isKeyByte(text[keyStart-1]) {
			keyStart--
		}
		var value string
		if quoted, isQuoted := strings.CutPrefix(rest, `"`); isQuoted {
			value, rest, _ = strings.Cut(quoted, `"`)
		} else if length := strings.IndexAny(rest, " \t\r\n\f,;\"})]"); length >= 0 {
			value, rest = rest[:length], rest[length:]
		} else {
			value, rest = rest, ""
		}
		if keyStart < keyEnd && value != "" && value[0] != '{' && value[0] != '[' {
			r.addValue(Condition{Key: text[keyStart:keyEnd], Text: text[keyStart : len(text)-len(rest)]}, block.NewString(value))
		}
		text = rest
	}
}

// NewRecords returns the Record of each span or log record of source.
func NewRecords(source *block.Block) []Record {
	records, columns := make([]Record, source.RowCount), source.GetAttributeColumns()
	listRows := func(column *block.Column) []uint32 {
		if column.Rows == nil {
			return block.GetRowSequence(source.RowCount)
		}
		return column.Rows
	}
	attributeCounts, totalCount := make([]int, len(records)), 0
	for index := range columns {
		for _, row := range listRows(&columns[index]) {
			if attributeCounts[row] < maxConditions {
				attributeCounts[row], totalCount = attributeCounts[row]+1, totalCount+1
			}
		}
	}
	storage := make([]Condition, totalCount)
	for row, count := range attributeCounts {
		records[row], storage = Record{Count: 1, Conditions: storage[:0:count]}, storage[count:]
	}
	for index := range columns {
		column := &columns[index]
		key, valuesByCode := column.Name[len(block.AttributePrefix):], make([]any, column.Dictionary.Len())
		for valueIndex, row := range listRows(column) {
			var value any
			if column.Type != block.String {
				value = convertValue(column.GetValue(valueIndex))
			} else if value = valuesByCode[column.Codes[valueIndex]]; value == nil {
				value = convertValue(column.GetValue(valueIndex))
				valuesByCode[column.Codes[valueIndex]] = value
			}
			if record := &records[row]; value != nil && len(record.Conditions) < maxConditions {
				record.Conditions = append(record.Conditions, Condition{Key: key, Value: value})
			}
		}
	}
	for row := range records {
		duration, _ := source.FindValue(block.ColumnDuration, row)
		records[row].DurationMicros = float64(min(max(time.Duration(duration.Int), 0), time.Hour).Microseconds())
		if body, hasBody := source.FindValue(block.ColumnBody, row); hasBody {
			records[row].addBody(body)
		}
	}
	return records
}

func (r *Record) addBody(body block.Value) {
	switch {
	case body.Type == block.String:
		text := string(body.Bytes[:min(len(body.Bytes), maxBodyBytes)])
		r.addTextFields(text)
		if word := semconv.FindDeclineWord(text); word != "" && !slices.ContainsFunc(r.Conditions,
			func(c Condition) bool { return strings.Contains(c.Text, word) && semconv.IsDecline(c.Key, c.Value) }) {
			r.addValue(Condition{Key: textKey, Text: word}, block.NewString(word))
		}
	case body.IsMap():
		for key, value := range body.Fields() {
			r.addValue(Condition{Key: string(key), IsInBody: true}, value)
		}
	}
}

func (r *Record) addValue(c Condition, value block.Value) {
	if len(r.Conditions) == maxConditions || slices.ContainsFunc(r.Conditions, func(other Condition) bool { return other.Key == c.Key }) {
		return
	}
	if c.Value = convertValue(value); c.Value != nil {
		r.Conditions = append(r.Conditions, c)
	}
}

// convertValue returns value as a Condition.Value, or nil if it cannot be one.
func convertValue(value block.Value) any {
	switch {
	case value.Type == block.String && len(value.Bytes) <= maxValueBytes && utf8.Valid(value.Bytes):
		return string(value.Bytes)
	case value.Type == block.Int:
		return value.Int
	case value.Type == block.Bool:
		return value.Int != 0
	default:
		return nil
	}
}

// ParseLabels returns the conditions in the query field labels.
func ParseLabels(text string) (conditions []Condition) {
	for part := range strings.SplitSeq(text, ",") {
		if key, value, isPair := strings.Cut(part, "="); isPair {
			conditions = append(conditions, Condition{Key: key, Value: value})
		} else if len(conditions) > 0 {
			last := &conditions[len(conditions)-1]
			last.Value = fmt.Sprint(last.Value, ",", part)
		}
	}
	return conditions
}
