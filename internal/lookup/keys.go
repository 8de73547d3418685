package lookup

import (
	"context"
	"slices"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/part"
	"github.com/epochstore/epochstore/internal/part/logbody"
	"github.com/epochstore/epochstore/internal/query/kernel"
)

// The long keys of a text are the first keyBytes of each token, which is a maximal run of ASCII letters and digits, and
// each keyBytes consecutive digits. A search for a bare number thus has a key although it can be the end of a longer
// token. Its short keys are those of the filters of parts.
const keyBytes = 12

// keySet is the keys that the index has of a part. Each has those of the sets before it.
type keySet int

const (
	longKeys keySet = iota // Trace IDs and long keys, as up to release 0.6.0.
	allKeys                // Also short keys and value keys.
	keySetCount
)

// The limits on the reads of one search.
const maxTraceIDCount, maxTermCount = 16, 2

func isDigit(character byte) bool { return character-'0' < 10 }

func isAlphanumeric(character byte) bool { return isDigit(character) || (character|0x20)-'a' < 26 }

// visitTextKeys calls visit with the keys of text. Unless isWhole, only with some of each text that contains it.
func visitTextKeys(text []byte, isWhole bool, visit func(key []byte)) {
	for start := 0; start+logbody.ShortKeyBytes <= len(text); {
		end := start
		for end < len(text) && isAlphanumeric(text[end]) {
			end++
		}
		token, isDelimited := text[start:end], isWhole || start > 0
		if isDelimited && len(token) >= logbody.ShortKeyBytes && (isWhole || len(token) < keyBytes) &&
			logbody.HasShortKey(token) {
			visit(token[:logbody.ShortKeyBytes])
		}
		for index, digitCount := 0, 0; len(token) >= keyBytes && index < len(token); index++ {
			if digitCount++; !isDigit(token[index]) {
				digitCount = 0
			}
			if isDelimited && index+1 == keyBytes || digitCount >= keyBytes {
				visit(token[index+1-keyBytes : index+1])
			}
		}
		start = end + 1
	}
}

// listSearchTerms returns lists of hashes, by the first set that has their keys. A part with a selected row has one
// hash of each list.
func listSearchTerms(selector *catalog.Selector) (terms [keySetCount][][]int64) {
	if count := len(selector.TraceIDs); 0 < count && count <= maxTraceIDCount {
		var hashes []int64
		for _, traceID := range selector.TraceIDs {
			hashes = append(hashes, hashKey(traceID))
		}
		return [keySetCount][][]int64{longKeys: {hashes}}
	}
	for _, substring := range selector.Substrings {
		visitTextKeys(substring, false, func(key []byte) {
			set := longKeys
			if len(key) < keyBytes {
				set = allKeys
			}
			terms[set] = append(terms[set], []int64{hashKey(key)})
		})
	}
	for _, search := range selector.Values {
		terms[allKeys] = append(terms[allKeys], appendValueHashes(nil, search.Keys))
	}
	for set := range terms {
		slices.Reverse(terms[set]) // An identifier usually follows its field name.
		terms[set] = terms[set][:min(len(terms[set]), maxTermCount)]
	}
	return terms
}

func appendValueHashes(hashes []int64, keys []uint64) []int64 {
	for _, key := range keys {
		hashes = append(hashes, int64(key)&^minuteMask)
	}
	return hashes
}

// readBlockHashes returns the hashes of allKeys of a block, with repetitions.
func readBlockHashes(ctx context.Context, reader *part.Reader, blockIndex int) (hashes []int64, err error) {
	addText := func(text []byte) {
		visitTextKeys(text, true, func(key []byte) { hashes = append(hashes, hashKey(key)) })
	}
	info, names := &reader.ListBlocks()[blockIndex], []string{block.ColumnBody, block.ColumnTraceID}
	for index := range info.Columns {
		if info.Columns[index].HasValueKeys() {
			names = append(names, info.Columns[index].Name)
		}
	}
	source, err := reader.ReadRowsWithView(ctx, blockIndex, names, block.GetRowSequence(info.RowCount), &logbody.View{})
	if err != nil {
		return nil, err
	}
	var values part.ValueKeys
	for index := range source.Columns {
		switch column := &source.Columns[index]; column.Name {
		case block.ColumnTraceID:
			for valueIndex := range column.Len() {
				hashes = append(hashes, hashKey(column.GetValue(valueIndex).Bytes))
			}
		case block.ColumnBody:
			for valueIndex := range column.Len() {
				kernel.VisitSearchedTexts(column.GetValue(valueIndex), addText)
			}
		default:
			values.AddColumn(column)
		}
	}
	_, err = reader.FilterBodies(ctx, blockIndex, nil, func(bodies *logbody.Bodies, _ []uint32) ([]uint32, error) {
		return nil, bodies.VisitWords(logbody.ShortKeyBytes, addText)
	})
	return appendValueHashes(hashes, values.Keys), err
}
