package part

import (
	"encoding/hex"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/part/logbody"
)

// A value key is the hash of the text form of an attribute value of a row, its resource or its scope, or of a value in
// such an array or map. It omits the name, which each query language resolves in its own way. Values below
// minValueBytes and fractions have none.
const (
	minValueBytes = logbody.ShortKeyBytes
	// The integers in [minShortInteger, maxShortInteger] have fewer bytes.
	minShortInteger, maxShortInteger = -999_999, 9_999_999
)

// getValueKey gives a trace ID in hexadecimal the key of its bytes, so that one search finds both.
func getValueKey(text []byte) uint64 {
	var traceID [traceIDBytes]byte
	if len(text) == hex.EncodedLen(traceIDBytes) {
		if _, err := hex.Decode(traceID[:], text); err == nil {
			return getTraceKey(traceID[:])
		}
	}
	return xxh3.Hash(text)
}

// NewValueSearch returns the search for the values that have one of texts as their text form, and for the rows with
// such a trace ID if matchesTraceID. It fails if one of those can lack a key.
func NewValueSearch(texts [][]byte, matchesTraceID bool) (_ model.ValueSearch, ok bool) {
	const maxTextCount = 16
	if len(texts) == 0 || len(texts) > maxTextCount {
		return model.ValueSearch{}, false
	}
	search := model.ValueSearch{MatchesTraceID: matchesTraceID}
	for _, text := range texts {
		number, err := strconv.ParseFloat(string(text), 64)
		isFraction := err == nil && number != math.Trunc(number) && block.NewFloat(number).String() == string(text)
		if len(text) < minValueBytes || text[0] == '[' || isFraction { // An array has only the keys of its elements.
			return model.ValueSearch{}, false
		}
		search.Keys = append(search.Keys, getValueKey(text))
		if traceID, err := hex.AppendDecode(nil, text); err == nil && matchesTraceID {
			search.Keys = append(search.Keys, getTraceKey(traceID))
		}
	}
	slices.Sort(search.Keys)
	search.Keys = slices.Compact(search.Keys)
	return search, true
}

// HasValueKeys reports whether a value of a column of spans or logs can have a key.
func (c *ColumnInfo) HasValueKeys() bool {
	if c.Type == block.Bool || c.Type == block.IntList ||
		c.Type == block.Int && c.Min >= minShortInteger && c.Max <= maxShortInteger {
		return false
	}
	return c.Name == block.ColumnOrigin || strings.HasPrefix(c.Name, block.AttributePrefix)
}

// ValueKeys collects the value keys of a block. The zero value is empty.
type ValueKeys struct {
	Keys []uint64 // A few can repeat.

	recentKeys [1024]uint64 // By their low bits. Most attributes of the origins of a block are equal.
	text       []byte
}

// Reset empties k.
func (k *ValueKeys) Reset() {
	k.Keys = k.Keys[:0]
	clear(k.recentKeys[:])
}

// AddColumn adds the dictionary entries or the numbers of a column with HasValueKeys.
func (k *ValueKeys) AddColumn(column *block.Column) {
	if !column.Type.HasDictionary() {
		for _, bits := range column.Ints {
			k.addValue(block.Value{Type: column.Type, Int: bits})
		}
		return
	}
	for code := range uint32(column.Dictionary.Len()) {
		switch entry := column.Dictionary.Get(code); {
		case column.Name == block.ColumnOrigin:
			block.VisitOriginValues(entry, k.addValue)
		case column.Type == block.String:
			k.addText(entry)
		default:
			k.addValue(block.Value{Type: column.Type, Bytes: entry})
		}
	}
}

func (k *ValueKeys) addValue(value block.Value) {
	switch value.Type {
	case block.String:
		k.addText(value.Bytes)
		return
	case block.Nested:
		for element := range value.Elements() {
			k.addValue(element)
		}
		for _, field := range value.Fields() {
			k.addValue(field)
		}
		return
	case block.Float:
		number := value.Float()
		if number != math.Trunc(number) {
			return
		}
		// From 2^53, the text form has other digits than the integer that equals it.
		if math.Abs(number) > 1<<53 && number >= math.MinInt64 && number < 1<<63 {
			k.addValue(block.NewInt(int64(number)))
		}
	}
	k.text = value.AppendText(k.text[:0])
	k.addText(k.text)
}

func (k *ValueKeys) addText(text []byte) {
	if len(text) < minValueBytes {
		return
	}
	key := getValueKey(text)
	if recent := &k.recentKeys[key%uint64(len(k.recentKeys))]; *recent != key || key == 0 {
		k.Keys, *recent = append(k.Keys, key), key
	}
}
