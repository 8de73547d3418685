package logbody

import (
	"bytes"
	"slices"

	"github.com/epochstore/epochstore/internal/block"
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
	storedSlot := c.slot
	length := len(c.word) - len(storedSlot.prefix)
	if length > storedSlot.maxLength || length < storedSlot.minLength && !c.isOpenLeft && !c.isOpenEnd {
		return false
	}
	class := uint8(classDigit)
	switch storedSlot.kind {
	case kindText:
		return true
	case kindLowerHex:
		class = classLowerHex
	case kindUpperHex:
		class = classUpperHex
	}
	// The word up to its last byte that is no digit must lie in the prefix.
	digitsStart := len(c.word)
	for digitsStart > 0 && byteClasses[c.word[digitsStart-1]]&class != 0 {
		digitsStart--
	}
	return bytes.Contains(storedSlot.prefix, c.word[:digitsStart])
}

// searcher finds one substring.
type searcher struct {
	substring   []byte
	wordStarts  []int
	constraints []constraint
	*scratch
}

// Search removes from the ascending indexes the bodies that do not contain substring, and returns the shortened slice.
func (b *Bodies) Search(substring []byte, indexes []uint32) ([]uint32, error) {
	s := searcher{substring: substring, scratch: scratchPool.Get().(*scratch)}
	defer scratchPool.Put(s.scratch)
	for start := findWord(substring, 0); start < len(substring); {
		s.wordStarts = append(s.wordStarts, start)
		start = findWord(substring, skipWord(substring, start))
	}
	return b.filterByTemplate(indexes, s.searchTemplate)
}

// filterByTemplate calls match for each template of the given bodies, and keeps those whose ordinal it sets in isMatch.
func (b *Bodies) filterByTemplate(
	indexes []uint32, match func(t *storedTemplate, isMatch []bool) error,
) ([]uint32, error) {
	isSelected := slices.Repeat([]bool{len(indexes) == len(b.ordinals)}, len(b.templates))
	if len(indexes) < len(b.ordinals) {
		for _, index := range indexes {
			isSelected[b.templateIndexes[index]] = true
		}
	}
	isMatch := make([]bool, len(b.ordinals)) // By template, then ordinal.
	offsets := make([]uint32, len(b.templates))
	var offset uint32
	for index := range b.templates {
		current := &b.templates[index]
		offsets[index] = offset
		if isSelected[index] {
			if err := match(current, isMatch[offset:offset+current.bodyCount]); err != nil {
				return nil, err
			}
		}
		offset += current.bodyCount
	}
	if !slices.Contains(isMatch, true) {
		return indexes[:0], nil
	}
	keptCount := 0
	for _, index := range indexes {
		indexes[keptCount] = index
		if isMatch[offsets[b.templateIndexes[index]]+b.ordinals[index]] {
			keptCount++
		}
	}
	return indexes[:keptCount], nil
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
		end := skipWord(s.substring, start)
		addedConstraint := constraint{&t.slots[slotIndex], s.substring[start:end], start == 0, end == len(s.substring)}
		if end == start || !addedConstraint.isPossible() {
			return false
		}
		s.constraints = append(s.constraints, addedConstraint)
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
	// The longest word is likely to be the most selective.
	slices.SortStableFunc(s.constraints, func(a, b constraint) int { return len(b.word) - len(a.word) })
	s.ordinals = append(s.ordinals[:0], block.GetRowSequence(len(isMatch))...)
	for index := 0; index < len(s.constraints) && len(s.ordinals) > 0; index++ {
		if err := s.filterOrdinals(&s.constraints[index]); err != nil {
			return err
		}
	}
	for _, ordinal := range s.ordinals {
		isMatch[ordinal] = true
	}
	return nil
}

// filterOrdinals removes the bodies that do not satisfy c from s.ordinals.
func (s *searcher) filterOrdinals(c *constraint) error {
	s.words = slices.Grow(s.words[:0], 1)[:1]
	words, selectedRows := &s.words[0], s.ordinals
	words.text = words.text[:0]
	if c.slot.hasDictionary {
		selectedRows = block.GetRowSequence(c.slot.entryCount)
	}
	if err := c.slot.decodeEntries(words, selectedRows, s.scratch); err != nil || !bytes.Contains(words.text, c.word) {
		s.ordinals = s.ordinals[:0]
		return err
	}
	isSatisfied := make([]bool, c.slot.entryCount)
	for position, entry := range selectedRows {
		isSatisfied[entry] = c.isSatisfiedBy(words.get(position))
	}
	codes := block.GetRowSequence(c.slot.valueCount)
	if c.slot.hasDictionary {
		if err := c.slot.decodeCodes(s.scratch); err != nil {
			return err
		}
		codes = s.codes
	}
	s.ordinals = slices.DeleteFunc(s.ordinals, func(ordinal uint32) bool { return !isSatisfied[codes[ordinal]] })
	return nil
}
