package logbody

import (
	"bytes"
	"encoding/binary"

	"github.com/epochstore/epochstore/internal/block"
)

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

func (t *Tokens) addToken(token []byte) {
	if len(token) >= keyBytes {
		t.Keys, t.MaxLength = append(t.Keys, getKey(token)), max(t.MaxLength, len(token))
	}
}

func (t *Tokens) addText(text []byte) {
	for start := 0; len(text)-start >= keyBytes; {
		end := skipClass(text, start, classAlphanumeric)
		t.addToken(text[start:end])
		start = end + 1
	}
}

// addWords is addText for each of words, in which underscores are the only delimiters.
func (t *Tokens) addWords(words *block.Dictionary) {
	hasUnderscore := bytes.IndexByte(words.Data, '_') >= 0
	for index := range uint32(words.Len()) {
		word := words.Get(index)
		for hasUnderscore {
			token, rest, isCut := bytes.Cut(word, []byte{'_'})
			if !isCut {
				break
			}
			t.addToken(token)
			word = rest
		}
		t.addToken(word)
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

// VisitWords calls visit with texts that together have each word of at least minLength bytes. None divides a word.
func (b *Bodies) VisitWords(minLength int, visit func(text []byte)) error {
	s := scratchPool.Get().(*scratch)
	defer scratchPool.Put(s)
	var decoded words
	for index := range b.templates {
		t := &b.templates[index]
		for _, literal := range t.literals {
			visit(literal)
		}
		for slotIndex := range t.slots {
			current := &t.slots[slotIndex]
			if len(current.prefix)+current.maxLength < minLength {
				continue
			}
			decoded.text = decoded.text[:0]
			if err := current.decodeEntries(&decoded, block.GetRowSequence(current.entryCount), s); err != nil {
				return err
			}
			for position := range current.entryCount {
				visit(decoded.get(position))
			}
		}
	}
	return nil
}
