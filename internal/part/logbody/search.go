package logbody

import (
	"bytes"
	"slices"
)

// constraint is what one slot must hold for the substring to appear at one position of a template.
type constraint struct {
	slot       *slot
	word       []byte
	isOpenLeft bool // The word starts the substring, so the slot can have more bytes before it.
	isOpenEnd  bool // The word ends the substring.
}

func (c *constraint) isSatisfiedBy(value []byte) bool {
	switch {
	case c.isOpenLeft && c.isOpenEnd:
		return bytes.Contains(value, c.word)
	case c.isOpenLeft:
		return bytes.HasSuffix(value, c.word)
	case c.isOpenEnd:
		return bytes.HasPrefix(value, c.word)
	default:
		return bytes.Equal(value, c.word)
	}
}

// isPossible reports whether the kind and length of the slot permit the word, without decoding any value.
func (c *constraint) isPossible() bool {
	stored := c.slot
	if stored.kind == kindText {
		return true
	}
	class, maxLength := uint8(classDigit), maxDecimalDigits
	switch stored.kind {
	case kindLowerHex:
		class, maxLength = classLowerHex, stored.width
	case kindUpperHex:
		class, maxLength = classUpperHex, stored.width
	}
	if stored.kind != kindDecimal && !c.isOpenLeft && !c.isOpenEnd && len(c.word) != len(stored.prefix)+maxLength {
		return false
	}
	// The word up to its last byte that is no digit must lie in the prefix.
	digitsStart := len(c.word)
	for digitsStart > 0 && byteClasses[c.word[digitsStart-1]]&class != 0 {
		digitsStart--
	}
	return len(c.word) <= len(stored.prefix)+maxLength && bytes.Contains(stored.prefix, c.word[:digitsStart])
}

// searcher finds one substring.
type searcher struct {
	substring   []byte
	wordStarts  []int
	constraints []constraint
	ordinals    []uint32
	value       []byte
}

// Search returns the ascending indexes of the bodies that contain substring.
func (b *Bodies) Search(substring []byte) ([]uint32, error) {
	s := searcher{substring: substring}
	for start := findClass(substring, 0, classWord); start < len(substring); {
		s.wordStarts = append(s.wordStarts, start)
		start = findClass(substring, skipClass(substring, start, classWord), classWord)
	}
	isMatch := make([]bool, len(b.ordinals)) // By template, then ordinal.
	offsets := make([]uint32, len(b.templates))
	var offset uint32
	for index := range b.templates {
		current := &b.templates[index]
		if err := s.searchTemplate(current, isMatch[offset:offset+current.bodyCount]); err != nil {
			return nil, err
		}
		offsets[index] = offset
		offset += current.bodyCount
	}
	matches := []uint32{}
	if slices.Contains(isMatch, true) {
		for body, ordinal := range b.ordinals {
			if isMatch[offsets[b.templateIndexes[body]]+ordinal] {
				matches = append(matches, uint32(body))
			}
		}
	}
	return matches, nil
}

// searchTemplate sets isMatch for each body of t that contains the substring. An occurrence either lies in one
// literal, or has a word in a first slot, which fixes the position of all the rest.
func (s *searcher) searchTemplate(t *storedTemplate, isMatch []bool) error {
	if slices.ContainsFunc(t.literals, func(literal []byte) bool { return bytes.Contains(literal, s.substring) }) {
		for ordinal := range isMatch {
			isMatch[ordinal] = true
		}
		return nil
	}
	for slotIndex := range t.slots {
		for _, start := range s.wordStarts {
			if start > len(t.literals[slotIndex]) {
				break
			}
			if bytes.HasSuffix(t.literals[slotIndex], s.substring[:start]) && s.alignSubstring(t, slotIndex, start) {
				if err := s.evaluateConstraints(isMatch); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// alignSubstring sets the constraints under which the word at start lies in the given slot. It returns false if no
// values can satisfy them.
func (s *searcher) alignSubstring(t *storedTemplate, slotIndex, start int) bool {
	s.constraints = s.constraints[:0]
	for ; slotIndex < len(t.slots); slotIndex++ {
		end := skipClass(s.substring, start, classWord)
		added := constraint{&t.slots[slotIndex], s.substring[start:end], start == 0, end == len(s.substring)}
		if end == start || !added.isPossible() {
			return false
		}
		s.constraints = append(s.constraints, added)
		remaining, literal := s.substring[end:], t.literals[slotIndex+1]
		if len(remaining) <= len(literal) {
			return bytes.HasPrefix(literal, remaining)
		}
		if !bytes.HasPrefix(remaining, literal) {
			return false
		}
		start = end + len(literal)
	}
	return false
}

func (s *searcher) evaluateConstraints(isMatch []bool) error {
	ordinals := s.ordinals[:0]
	for ordinal := range isMatch {
		ordinals = append(ordinals, uint32(ordinal))
	}
	s.ordinals = ordinals
	for index := 0; index < len(s.constraints) && len(ordinals) > 0; index++ {
		current := &s.constraints[index]
		if err := current.slot.load(); err != nil {
			return err
		}
		ordinals = s.filterOrdinals(current, ordinals)
	}
	for _, ordinal := range ordinals {
		isMatch[ordinal] = true
	}
	return nil
}

func (s *searcher) filterOrdinals(c *constraint, ordinals []uint32) []uint32 {
	if c.slot.codes == nil {
		return slices.DeleteFunc(ordinals, func(ordinal uint32) bool {
			s.value = c.slot.appendValue(s.value[:0], int(ordinal))
			return !c.isSatisfiedBy(s.value)
		})
	}
	isSatisfied := make([]bool, c.slot.entryCount)
	for code := range isSatisfied {
		isSatisfied[code] = c.isSatisfiedBy(c.slot.entries.Get(uint32(code)))
	}
	if !slices.Contains(isSatisfied, true) {
		return nil
	}
	return slices.DeleteFunc(ordinals, func(ordinal uint32) bool { return !isSatisfied[c.slot.codes[ordinal]] })
}
