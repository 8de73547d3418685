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

// The keys of a text are the first keyBytes of each token, which is a maximal run of ASCII letters and digits, and each
// keyBytes consecutive digits. A search for a bare number thus has a key although it can be the end of a longer token.
const keyBytes = 12

// The limits on the reads of one search.
const maxTraceIDCount, maxTermCount = 16, 2

func isDigit(character byte) bool { return character-'0' < 10 }

// appendTextHashes appends the hashes of the keys of text. Unless isWhole, those are the keys of all texts that
// contain it.
func appendTextHashes(hashes []int64, text []byte, isWhole bool) []int64 {
	tokenLength, digitCount := 0, 0
	if !isWhole {
		tokenLength = keyBytes
	}
	for index, character := range text {
		switch {
		case isDigit(character):
			tokenLength, digitCount = tokenLength+1, digitCount+1
		case (character|0x20)-'a' < 26:
			tokenLength, digitCount = tokenLength+1, 0
		default:
			tokenLength, digitCount = 0, 0
		}
		if tokenLength == keyBytes || digitCount >= keyBytes {
			hashes = append(hashes, hashKey(text[index+1-keyBytes:index+1]))
		}
	}
	return hashes
}

// listSearchTerms returns lists of hashes. A part with a selected row has one hash of each list.
func listSearchTerms(selector *catalog.Selector) (terms [][]int64) {
	var hashes []int64
	if count := len(selector.TraceIDs); 0 < count && count <= maxTraceIDCount {
		for _, traceID := range selector.TraceIDs {
			hashes = append(hashes, hashKey(traceID))
		}
		return [][]int64{hashes}
	}
	for _, substring := range selector.Substrings {
		hashes = appendTextHashes(hashes, substring, false)
	}
	slices.Reverse(hashes) // An identifier usually follows its field name.
	return slices.Collect(slices.Chunk(hashes[:min(len(hashes), maxTermCount)], 1))
}

// readBlockHashes returns the hashes of the keys of a block, with repetitions.
func readBlockHashes(ctx context.Context, reader *part.Reader, blockIndex int) (hashes []int64, err error) {
	addText := func(text []byte) { hashes = appendTextHashes(hashes, text, true) }
	rows := block.GetRowSequence(reader.ListBlocks()[blockIndex].RowCount)
	source, err := reader.ReadRowsWithView(ctx, blockIndex, []string{block.ColumnBody, block.ColumnTraceID}, rows, &logbody.View{})
	if err != nil {
		return nil, err
	}
	for index := range source.Columns {
		column := &source.Columns[index]
		for valueIndex := range column.Len() {
			if value := column.GetValue(valueIndex); column.Name == block.ColumnTraceID {
				hashes = append(hashes, hashKey(value.Bytes))
			} else {
				kernel.VisitSearchedTexts(value, addText)
			}
		}
	}
	_, err = reader.FilterBodies(ctx, blockIndex, nil, func(bodies *logbody.Bodies, _ []uint32) ([]uint32, error) {
		return nil, bodies.VisitWords(keyBytes, addText)
	})
	return hashes, err
}
