package logbody

import "encoding/binary"

// keyBytes is the length of the shortest indexed token, and of the prefix that identifies a token. A token is a
// maximal run of ASCII letters and digits. Shorter tokens are too frequent to exclude a block.
const keyBytes = 10

// Tokens collects the filter keys of text. Keys are not hashed, and can repeat.
type Tokens struct {
	Keys      []uint64
	MaxLength int // Of an indexed token.
}

func getKey(token []byte) uint64 {
	const oddMultiplier = 0x9e3779b97f4a7c15
	return binary.LittleEndian.Uint64(token) + uint64(binary.LittleEndian.Uint16(token[8:]))*oddMultiplier
}

func (t *Tokens) addText(text []byte) {
	for start := 0; len(text)-start >= keyBytes; {
		end := skipClass(text, start, classAlphanumeric)
		if end-start >= keyBytes {
			t.Keys = append(t.Keys, getKey(text[start:]))
			t.MaxLength = max(t.MaxLength, end-start)
		}
		start = end + 1
	}
}

// SearchKeys are the filter keys that every body containing a substring has.
type SearchKeys struct {
	// Delimited has the keys of the tokens that follow a delimiter inside the substring.
	Delimited []uint64
	// Leading is the key of the token at the start of the substring, and LeadingLength is its length, or 0. A body can
	// have it as the end of a longer token, so it applies only where no token is longer.
	Leading       uint64
	LeadingLength int
}

// GetSearchKeys returns the filter keys of substring.
func GetSearchKeys(substring []byte) SearchKeys {
	leadingLength := skipClass(substring, 0, classAlphanumeric)
	var tokens Tokens
	tokens.addText(substring[leadingLength:])
	keys := SearchKeys{Delimited: tokens.Keys}
	if leadingLength >= keyBytes {
		keys.Leading, keys.LeadingLength = getKey(substring), leadingLength
	}
	return keys
}
