package redact

import (
	"bytes"
	"encoding/base64"
	"iter"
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

// appendEncodedCardRanges appends the base64 of the card numbers in text.
func appendEncodedCardRanges(ranges []byteRange, text []byte) []byteRange {
	const contextLength = 96 // It holds a card number with its separators, and what tells it from a hash.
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
	}
	return ranges
}
