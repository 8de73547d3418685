package redact

import (
	"bytes"
	"encoding/base64"
	"iter"
	"slices"
)

var isBase64Byte = newByteSet("ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/-_")

// digitQuadBytes has the bytes at each index of the base64 of three digits, which every card number has in any
// alignment.
var digitQuadBytes = [...][256]bool{newByteSet("MNO"), newByteSet("DTjz"), newByteSet("AEIMQUYcgk"),
	newByteSet("wxyz012345")}

// findDigitQuads yields the offset of each base64 of three digits, in no order.
func findDigitQuads(text []byte) iter.Seq[int] {
	return func(yield func(int) bool) {
		for _, firstByte := range [...]byte{'M', 'N', 'O'} {
			for offset := 0; offset+4 <= len(text); offset++ {
				distance := bytes.IndexByte(text[offset:len(text)-3], firstByte)
				if distance < 0 {
					break
				}
				if offset += distance; digitQuadBytes[1][text[offset+1]] && digitQuadBytes[2][text[offset+2]] &&
					digitQuadBytes[3][text[offset+3]] && !yield(offset) {
					return
				}
			}
		}
	}
}

// decodeBase64 accepts both alphabets, and ignores an incomplete last byte. word has only bytes of isBase64Byte.
func decodeBase64(word []byte) []byte {
	word = bytes.ReplaceAll(bytes.ReplaceAll(word, []byte("-"), []byte("+")), []byte("_"), []byte("/"))
	if len(word)%4 == 1 {
		word = word[:len(word)-1]
	}
	decoded, _ := base64.RawStdEncoding.AppendDecode(nil, word) // It has a valid length and alphabet.
	return decoded
}

// locateInBase64 returns the whole groups of four, in the word that starts at start, that encode decodedRange.
func locateInBase64(text []byte, start int, decodedRange byteRange) byteRange {
	result := byteRange{start + decodedRange.start/3*4, start + decodedRange.end/3*4}
	for limit := min(start+(decodedRange.end+2)/3*4, len(text)); result.end < limit &&
		(isBase64Byte[text[result.end]] || text[result.end] == '='); {
		result.end++
	}
	return result
}

// contextLength holds a card number with its separators, and what tells it from a hash.
const contextLength = 96

// appendEncodedCardRanges appends the base64 of the card numbers in text.
func appendEncodedCardRanges(ranges []byteRange, text []byte) []byteRange {
	for offset := range findDigitQuads(text) {
		start, end := offset, offset
		for start > max(offset-contextLength, 0) && isBase64Byte[text[start-1]] {
			start--
		}
		for end < min(offset+contextLength, len(text)) && isBase64Byte[text[end]] {
			end++
		}
		start += (offset - start) % 4
		for _, card := range appendCardRanges(nil, decodeBase64(text[start:end])) {
			if location := locateInBase64(text, start, card); location.start <= offset && offset < location.end {
				ranges = append(ranges, location)
			}
		}
		ranges = appendWrappedCardRanges(ranges, text, offset)
	}
	return ranges
}

// lineBreaks are those of MIME and PEM, also as JSON escapes them. No suffix precedes a longer one.
var lineBreaks = [...][]byte{[]byte("\r\n"), []byte("\n"), []byte(`\r\n`), []byte(`\n`)}

// measureLineBreak returns the length of the line break that hasAffix finds in text, or zero.
func measureLineBreak(text []byte, hasAffix func(text, affix []byte) bool) int {
	for _, lineBreak := range lineBreaks {
		if hasAffix(text, lineBreak) {
			return len(lineBreak)
		}
	}
	return 0
}

// listWrappedOffsets returns the offsets of the base64 around the group at groupOffset, across line breaks, from the
// start of a group on.
func listWrappedOffsets(text []byte, groupOffset int) (offsets []int) {
	for end := groupOffset; len(offsets) < contextLength; end-- {
		if end -= measureLineBreak(text[:end], bytes.HasSuffix); end == 0 || !isBase64Byte[text[end-1]] {
			break
		}
		offsets = append(offsets, end-1)
	}
	offsets = offsets[:len(offsets)/4*4]
	slices.Reverse(offsets)
	for offset, limit := groupOffset, len(offsets)+contextLength; len(offsets) < limit; offset++ {
		if offset += measureLineBreak(text[offset:], bytes.HasPrefix); offset == len(text) || !isBase64Byte[text[offset]] {
			break
		}
		offsets = append(offsets, offset)
	}
	return offsets
}

// appendWrappedCardRanges appends the lines of a card number that has the group at groupOffset and a line break.
func appendWrappedCardRanges(ranges []byteRange, text []byte, groupOffset int) []byteRange {
	if !bytes.ContainsAny(text[max(groupOffset-contextLength, 0):min(groupOffset+contextLength, len(text))], "\n\\") {
		return ranges
	}
	offsets := listWrappedOffsets(text, groupOffset)
	word := make([]byte, len(offsets))
	for index, offset := range offsets {
		word[index] = text[offset]
	}
	for _, card := range appendCardRanges(nil, decodeBase64(word)) {
		location := locateInBase64(word, 0, card)
		cardOffsets := offsets[location.start:location.end]
		if !slices.Contains(cardOffsets, groupOffset) {
			continue
		}
		for index, offset := range cardOffsets {
			if index == 0 || offset != cardOffsets[index-1]+1 {
				ranges = append(ranges, byteRange{offset, offset})
			}
			ranges[len(ranges)-1].end++
		}
	}
	return ranges
}
