package block

import (
	"bytes"
	"github.com/epochstore/epochstore/internal/wire"
)

// SeriesRun is consecutive rows of metrics with one resource, scope and series.
type SeriesRun struct {
	Resource, Scope, Series uint32 // Codes in the dictionaries of a RunTable.
	BlockIndex              uint32 // Within a part.
	FirstRow, RowCount      uint32
}

// RunTable describes rows of metrics by run instead of by row. Its dictionaries can have repeated and unreferenced
// entries.
type RunTable struct {
	Resources Dictionary // OTLP Resource messages.
	Scopes    Dictionary // OTLP InstrumentationScope messages. Empty while the scopes are unknown.
	Series    Dictionary // ColumnSeries values.
	Runs      []SeriesRun
}

// GetOriginResource returns the Resource message of an encoded Origin without parsing the rest. The result aliases
// data.
func GetOriginResource(data []byte) []byte {
	const precedingFieldCount = 4 // Service, version, host and source.
	reader := wire.NewReader(data)
	for range precedingFieldCount {
		reader.ReadBytes()
	}
	return reader.ReadBytes()
}

// GetOriginScope is GetOriginResource for the InstrumentationScope message.
func GetOriginScope(data []byte) []byte {
	_, _, rest := SplitOriginAtSource(data)
	reader := wire.NewReader(rest)
	reader.ReadBytes() // The resource.
	reader.ReadBytes() // Its schema URL.
	return reader.ReadBytes()
}

// SplitSeries returns the encoded Descriptor and the KeyValue fields of an encoded Series. Both alias data.
func SplitSeries(data []byte) (descriptor, attributes []byte) {
	reader := wire.NewReader(data)
	reader.ReadBytes()  // Name.
	reader.ReadFixed(3) // Kind, temporality and flags.
	for range 3 {
		reader.ReadBytes() // Unit, description and extra.
	}
	descriptor = data[:len(data)-len(reader.Remaining())]
	reader.ReadBytes() // Bounds.
	return descriptor, reader.Remaining()
}

// AppendSchemaKey appends the descriptor of an encoded series, and the keys of its attributes whose text is not empty.
func AppendSchemaKey(buffer, series []byte) []byte {
	descriptor, attributes := SplitSeries(series)
	buffer = append(buffer, descriptor...)
	for message := wire.NewMessage(attributes); message.Next(); {
		if message.Tag != SeriesAttributeField<<3|wire.Delimited {
			continue
		}
		if key, value := ParseKeyValue(message.Bytes()); len(value.Bytes) > 0 || !value.Type.HasDictionary() {
			buffer = wire.AppendBytes(buffer, key)
		}
	}
	return buffer
}

// SchemaMatcher recognizes the series that have the descriptor, the attribute keys and thus the AppendSchemaKey of one
// series. That is several times faster than parsing them. The zero value matches none.
type SchemaMatcher struct {
	series          []byte
	attributesStart int
}

// NewSchemaMatcher returns a matcher that retains an encoded Series.
func NewSchemaMatcher(series []byte) SchemaMatcher {
	_, attributes := SplitSeries(series)
	return SchemaMatcher{series, len(series) - len(attributes)}
}

// Matches can be false for a series of the same schema, if its bounds differ, or an attribute that is no short string.
func (m SchemaMatcher) Matches(series []byte) bool {
	if m.attributesStart == 0 || !bytes.HasPrefix(series, m.series[:m.attributesStart]) {
		return false
	}
	const tag = SeriesAttributeField<<3 | wire.Delimited
	expected, actual := m.series[m.attributesStart:], series[m.attributesStart:]
	for len(expected) >= 2 && len(actual) >= 2 {
		expectedEnd, actualEnd := 2+int(expected[1]), 2+int(actual[1])
		if expected[0] != tag || actual[0] != tag || expected[1]|actual[1] >= 0x80 ||
			expectedEnd > len(expected) || actualEnd > len(actual) {
			return false
		}
		if a, b := expected[2:expectedEnd], actual[2:actualEnd]; !bytes.Equal(a, b) {
			keyEnd := findShortKeyEnd(a)
			if keyEnd == 0 || keyEnd != findShortKeyEnd(b) || !bytes.Equal(a[:keyEnd], b[:keyEnd]) {
				return false
			}
		}
		expected, actual = expected[expectedEnd:], actual[actualEnd:]
	}
	return len(expected) == 0 && len(actual) == 0
}
