package logbody

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"github.com/epochstore/epochstore/internal/block"
)

// A token is a maximal run of ASCII letters and digits. Its keys are prefixes, because a substring can end inside it.
const (
	// ShortKeyBytes is the length of the shortest indexed token. Shorter ones are too frequent to exclude a block.
	ShortKeyBytes = 8
	longKeyBytes  = 10
)

// HasShortKey reports whether the first ShortKeyBytes of token are a key. They are not if they lack a digit, as words
// do, or are hexadecimal with a letter, which would give each UUID and hash a second key.
func HasShortKey(token []byte) bool {
	prefix := binary.LittleEndian.Uint64(token)
	const letterBits = 0x40 * ones
	return prefix&letterBits == 0 ||
		prefix&letterBits != letterBits && getWordClasses(token[:ShortKeyBytes])&(classLowerHex|classUpperHex) == 0
}

// Tokens collects the filter keys of text. Keys are not hashed, and can repeat.
type Tokens struct {
	Keys      []uint64
	MaxLength int // Of an indexed token.

	lastShortKey uint64
}

func getShortKey(token []byte) uint64 { return binary.LittleEndian.Uint64(token) }

func getLongKey(token []byte) uint64 {
	const oddMultiplier = 0x9e3779b97f4a7c15
	return getShortKey(token) + uint64(binary.LittleEndian.Uint16(token[ShortKeyBytes:]))*oddMultiplier
}

func (t *Tokens) addToken(token []byte) {
	if len(token) < ShortKeyBytes {
		return
	}
	if t.MaxLength = max(t.MaxLength, len(token)); len(token) >= longKeyBytes {
		t.Keys = append(t.Keys, getLongKey(token))
	}
	// Consecutive timestamps and sequence numbers share their prefix.
	if key := getShortKey(token); key != t.lastShortKey && HasShortKey(token) {
		t.Keys, t.lastShortKey = append(t.Keys, key), key
	}
}

func (t *Tokens) addText(text []byte) {
	for start := 0; len(text)-start >= ShortKeyBytes; {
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

// SearchKey is a filter key of every body that contains a substring, and has no token above MaxTokenLength.
type SearchKey struct {
	Key            uint64
	IsShort        bool
	MaxTokenLength int
}

// ListSearchKeys returns the filter keys of substring, from the last token, because an identifier usually follows its
// field name. A body can have the token at the start of substring as the end of a longer one.
func ListSearchKeys(substring []byte) (keys []SearchKey) {
	for start := 0; len(substring)-start >= ShortKeyBytes; {
		end := skipClass(substring, start, classAlphanumeric)
		token, maxTokenLength := substring[start:end], math.MaxInt
		if start == 0 {
			maxTokenLength = len(token)
		}
		if len(token) >= longKeyBytes {
			keys = append(keys, SearchKey{getLongKey(token), false, maxTokenLength})
		} else if len(token) >= ShortKeyBytes && HasShortKey(token) {
			keys = append(keys, SearchKey{getShortKey(token), true, maxTokenLength})
		}
		start = end + 1
	}
	slices.Reverse(keys)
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
