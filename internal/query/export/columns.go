package export

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/query/kernel"
)

type columnType uint8

const (
	typeText columnType = iota // A string as it is, and any other value as JSON.
	typeTime
	typeInteger
	typeDouble
)

// column is a column of a CSV or Parquet file.
type column struct {
	name      string
	valueType columnType
}

// remainderColumn is a JSON object with the members of a record that have no column: attributes, events, buckets, etc.
const remainderColumn = "attributes"

var fieldTypes = map[string]columnType{
	"time": typeTime, "start_time": typeTime, "duration_ns": typeInteger, "severity_number": typeInteger,
	"count": typeInteger,
	"value": typeDouble, "sum": typeDouble, "min": typeDouble, "max": typeDouble,
}

// listColumns returns the columns for a valid request.
func listColumns(request *query.Request) []column {
	var columns []column
	addColumn := func(name string, valueType columnType) {
		unique := name
		for number := 2; slices.ContainsFunc(columns, func(c column) bool { return c.name == unique }); number++ {
			unique = fmt.Sprint(name, "_", number)
		}
		columns = append(columns, column{unique, valueType})
	}
	names := request.GroupBy
	switch {
	case len(request.Aggregates) == 0 && len(request.Fields) == 0:
		names = append(kernel.ListIntrinsicFields(request.Signal), remainderColumn)
	case len(request.Aggregates) == 0:
		names = []string{kernel.FieldTime}
		for _, name := range request.Fields {
			if !slices.Contains(names, name) {
				names = append(names, name)
			}
		}
	case len(names) > 0 && kernel.IsWildcardField(names[0]):
		names = []string{"field", "field_value"}
	case request.Step != "":
		addColumn(kernel.FieldTime, typeTime)
	}
	for _, name := range names {
		addColumn(name, fieldTypes[name])
	}
	for _, aggregate := range request.Aggregates {
		name, valueType := aggregate.Op, typeDouble
		if aggregate.Op == query.OpQuantile {
			name = fmt.Sprintf("p%.6g", *aggregate.Q*100)
		}
		if aggregate.Op == query.OpCount || aggregate.Op == query.OpCountDistinct {
			valueType = typeInteger
		}
		addColumn(strings.TrimSuffix(name+"_"+aggregate.Field, "_"), valueType)
	}
	return columns
}

// rowSplitter divides the JSON of a row into the JSON of each column.
type rowSplitter struct {
	columns []column
	indexes map[string]int // By quoted name.
	cells   [][]byte
	text    []byte // The cells that are not slices of a row's JSON.
}

func newRowSplitter(columns []column) *rowSplitter {
	s := &rowSplitter{columns: columns, indexes: map[string]int{}, cells: make([][]byte, len(columns))}
	for index := range columns {
		s.indexes[string(kernel.AppendJSONString(nil, columns[index].name))] = index
	}
	return s
}

// split returns the text of each column, or nil for null. The list is valid until the next call, and its
// elements until text is emptied.
func (s *rowSplitter) split(row *query.Row) [][]byte {
	if row.Values != nil {
		s.splitGroup(row)
	} else {
		s.splitRecord(row)
	}
	for index, cell := range s.cells {
		s.cells[index] = s.decodeText(cell)
	}
	return s.cells
}

func (s *rowSplitter) splitRecord(row *query.Row) {
	clear(s.cells)
	start := len(s.text)
	for name, value := range iterateMembers(row.JSON) {
		if index, exists := s.indexes[string(name)]; exists {
			s.cells[index] = value
		} else {
			s.text = append(append(append(append(s.text, ','), name...), ':'), value...)
		}
	}
	if len(s.text) > start {
		s.text = append(s.text, '}')
		s.text[start], s.cells[len(s.cells)-1] = '{', s.text[start:]
	}
}

func (s *rowSplitter) splitGroup(row *query.Row) {
	s.cells = s.cells[:0]
	for name, value := range iterateMembers(row.JSON) {
		if string(name) == `"time"` {
			s.cells = append(s.cells, value)
			continue
		}
		for field, element := range iterateMembers(value) {
			if field != nil && s.columns[0].name == "field" {
				s.cells = append(s.cells, field)
			}
			s.cells = append(s.cells, element)
		}
	}
}

// iterateMembers yields the quoted name and the value of each member of a JSON object, or nil and each element of an
// array. container must be valid and have no white space.
func iterateMembers(container []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(name, value []byte) bool) {
		var name []byte
		start, depth := 1, 0
		for index := 1; index < len(container); index++ {
			switch character := container[index]; {
			case character == '"':
				for index++; container[index] != '"'; index++ {
					if container[index] == '\\' {
						index++
					}
				}
			case character == '{' || character == '[':
				depth++
			case depth > 0 && (character == '}' || character == ']'):
				depth--
			case depth == 0 && character == ':':
				name, start = container[start:index], index+1
			case depth == 0 && (character == ',' || index == len(container)-1):
				if index > start && !yield(name, container[start:index]) {
					return
				}
				start = index + 1
			}
		}
	}
}

// decodeText returns the contents of a string from kernel.AppendJSONString, nil for null, and any other value
// unchanged.
func (s *rowSplitter) decodeText(value []byte) []byte {
	switch {
	case len(value) == 0 || string(value) == "null":
		return nil
	case value[0] != '"':
		return value
	case bytes.IndexByte(value, '\\') < 0:
		return value[1 : len(value)-1]
	}
	start := len(s.text)
	for remaining := value[1 : len(value)-1]; ; {
		plain, escapedText, exists := bytes.Cut(remaining, []byte{'\\'})
		s.text = append(s.text, plain...)
		if !exists {
			return s.text[start:]
		}
		switch remaining = escapedText[1:]; escapedText[0] {
		case 'n':
			s.text = append(s.text, '\n')
		case 'u': // A control character, \u00XX.
			s.text, _ = hex.AppendDecode(s.text, remaining[2:4])
			remaining = remaining[4:]
		default:
			s.text = append(s.text, escapedText[0])
		}
	}
}
