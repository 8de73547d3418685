package logbody

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/block"
)

// span is a range of the miner's text.
type span struct{ start, end uint32 }

func newSpan(start, end int) span { return span{uint32(start), uint32(end)} }

// template is a first body, and the words of it in which later bodies differed.
type template struct {
	first     span
	slots     []span // The words of first, ascending.
	words     []span // For each body, its word in each slot.
	bodyCount int

	wideningCount int
}

// The limits of a template, beyond which bodies with its skeleton start another. Each widening moves all its words.
const (
	maxWideningCount = 64
	maxTemplateWords = 2 << 20
)

func (t *template) isFull() bool {
	return t.wideningCount >= maxWideningCount || len(t.words) >= maxTemplateWords
}

func (t *template) getWord(bodyIndex, slotIndex int) span {
	return t.words[bodyIndex*len(t.slots)+slotIndex]
}

// maxRetainedSpans bounds the buffers that a miner keeps for the next block.
const maxRetainedSpans = 2 << 20

// candidateCount is the number of recent templates that a body is compared with before its skeleton is hashed.
const candidateCount = 3

// miner assigns the bodies of one hint to templates. Bodies share a template if they have the same skeleton, which is
// what remains of a body without its words. It works on a copy of the bodies, which stays in the processor's cache
// until their words are encoded.
type miner struct {
	text      []byte // Each body is followed by a zero byte, and the last by vectorBytes of them.
	bodies    []span
	templates []template

	candidates [candidateCount]int32 // Template indexes plus 1, most recent first.
	bySkeleton map[uint64]int32      // Nil while all templates are candidates.

	loadedSum byte // Keeps the compiler from removing the loads of loadBodies.
	skeleton  []byte
	slots     []span // Scratch: the words of the first body that correspond to words.
	words     []span // Scratch: the words of one body.
}

// reset discards the bodies and templates, and keeps their buffers.
func (m *miner) reset() {
	m.text, m.bodies, m.templates = m.text[:0], m.bodies[:0], m.templates[:0]
	m.candidates, m.bySkeleton = [candidateCount]int32{}, nil
}

// endBody makes a body of the text from start.
func (m *miner) endBody(start int) {
	m.bodies, m.text = append(m.bodies, newSpan(start, len(m.text))), append(m.text, 0)
}

// padText follows the last endBody. It permits loads of several bytes at any position of a body.
func (m *miner) padText() { m.text = append(m.text, make([]byte, vectorBytes)...) }

// loadBodies replaces the bodies with the given values of column.
func (m *miner) loadBodies(column *block.Column, valueIndexes []uint32) {
	const cacheLineBytes, batchSize = 64, 32
	m.reset()
	for indexes := range slices.Chunk(valueIndexes, batchSize) {
		// The bodies are scattered and not in the cache. Unlike the copies, these loads wait for memory together.
		var bodies [batchSize][]byte
		for position, index := range indexes {
			bodies[position] = column.GetBytes(int(index))
		}
		var sum byte
		for _, body := range bodies[:len(indexes)] {
			for offset := len(body) - 1; offset >= 0; offset -= cacheLineBytes {
				sum += body[offset]
			}
		}
		m.loadedSum = sum
		for _, body := range bodies[:len(indexes)] {
			start := len(m.text)
			m.text = append(m.text, body...)
			m.endBody(start)
		}
	}
	m.padText()
}

// trimBuffers drops the buffers of the templates if they are too large to keep.
func (m *miner) trimBuffers() {
	const spansPerTemplate = 8 // The size of a template itself.
	spanCount := 0
	for _, retainedTemplate := range m.templates[:cap(m.templates)] {
		spanCount += spansPerTemplate + cap(retainedTemplate.slots) + cap(retainedTemplate.words)
	}
	if spanCount > maxRetainedSpans {
		m.templates = nil
	}
}

func (m *miner) getText(s span) []byte { return m.text[s.start:s.end] }

// addBody returns the index of the template that body joins.
func (m *miner) addBody(body span) int32 {
	for _, candidate := range m.candidates {
		if candidate != 0 && !m.templates[candidate-1].isFull() && m.matchBody(&m.templates[candidate-1], body) {
			return candidate - 1
		}
	}
	index := m.widenAnyTemplate(body)
	if index < 0 {
		index = int32(len(m.templates))
		m.templates = slices.Grow(m.templates, 1)[:index+1]
		m.templates[index] = template{
			first: body, slots: m.templates[index].slots[:0], words: m.templates[index].words[:0], bodyCount: 1,
		}
	}
	if !slices.Contains(m.candidates[:], index+1) {
		copy(m.candidates[1:], m.candidates[:])
		m.candidates[0] = index + 1
	}
	return index
}

// widenAnyTemplate adds body to the template that has its skeleton, and returns the index of that template, or -1.
func (m *miner) widenAnyTemplate(body span) int32 {
	if len(m.templates) <= candidateCount {
		for index := range m.templates {
			if m.widenWithinLimits(&m.templates[index], body) {
				return int32(index)
			}
		}
		return -1
	}
	if m.bySkeleton == nil {
		m.bySkeleton = map[uint64]int32{}
		for index := range m.templates {
			m.bySkeleton[m.hashSkeleton(m.templates[index].first)] = int32(index)
		}
	}
	key := m.hashSkeleton(body)
	if index, isKnown := m.bySkeleton[key]; isKnown && m.widenWithinLimits(&m.templates[index], body) {
		return index
	}
	m.bySkeleton[key] = int32(len(m.templates))
	return -1
}

func load64(text []byte, position int) uint64 {
	return binary.LittleEndian.Uint64(text[position : position+8 : position+8])
}

// matchBody adds body to t if they differ only in the slots of t.
func (m *miner) matchBody(t *template, body span) bool {
	t.words = slices.Grow(t.words, len(t.slots))
	text, words := m.text, t.words[len(t.words):][:len(t.slots)]
	position, end, literalStart := int(body.start), int(body.end), int(t.first.start)
	for index, slot := range t.slots {
		length := int(slot.start) - literalStart
		wordStart := position + length
		if wordStart >= end {
			return false
		}
		difference := load64(text, position) ^ load64(text, literalStart)
		if length <= 8 {
			difference <<= uint(64 - 8*length)
		} else {
			for offset := length - 8; offset > 0; offset -= 8 {
				difference |= load64(text, position+offset) ^ load64(text, literalStart+offset)
			}
		}
		position = wordStart
		if difference != 0 {
			return false
		}
		for { // This is skipWord, which is not inlined. The zero byte after the body ends the loop.
			if others := findNonWordBytes(load64(text, position)); others != 0 {
				position += bits.TrailingZeros64(others) / 8
				break
			}
			position += 8
		}
		if position == wordStart {
			return false
		}
		words[index], literalStart = newSpan(wordStart, position), int(slot.end)
	}
	if string(text[position:end]) != string(text[literalStart:t.first.end]) {
		return false
	}
	t.words, t.bodyCount = t.words[:len(t.words)+len(words)], t.bodyCount+1
	return true
}

func (m *miner) hashSkeleton(body span) uint64 {
	text := m.getText(body)
	skeleton := slices.Grow(m.skeleton[:0], len(text)+1)[:len(text)+1]
	length := 0
	var wasWord uint8
	// Without branches, because word boundaries are unpredictable: each word leaves one zero byte.
	for _, value := range text {
		isWord := byteClasses[value] & classWord
		skeleton[length] = value & (isWord - 1)
		length += int(1 - isWord&wasWord)
		wasWord = isWord
	}
	m.skeleton = skeleton
	return xxh3.Hash(skeleton[:length])
}

// countEqualBytes returns the length of the common prefix of the texts at two positions, at most limit.
func countEqualBytes(text []byte, first, second, limit int) int {
	for count := 0; count < limit; count += 8 {
		if difference := load64(text, first+count) ^ load64(text, second+count); difference != 0 {
			return min(limit, count+bits.TrailingZeros64(difference)/8)
		}
	}
	return limit
}

// widenWithinLimits adds body to t, with a new slot for each further word that differs. It returns false, and leaves t
// unchanged, if their skeletons differ or t would exceed its limits.
func (m *miner) widenWithinLimits(t *template, body span) bool {
	if t.isFull() || !m.findSlots(t, body) || t.bodyCount*len(m.slots) > maxTemplateWords {
		return false
	}
	m.widenTemplate(t)
	return true
}

// findSlots sets m.slots to the slots that t needs for body, and m.words to its words in them. It returns false if
// their skeletons differ.
func (m *miner) findSlots(t *template, body span) bool {
	text, oldSlots := m.text, t.slots
	m.slots, m.words = m.slots[:0], m.words[:0]
	for firstPosition, position := int(t.first.start), int(body.start); ; {
		literalEnd := int(t.first.end)
		if len(oldSlots) > 0 {
			literalEnd = int(oldSlots[0].start)
		}
		count := countEqualBytes(text, firstPosition, position, min(literalEnd-firstPosition, int(body.end)-position))
		isWholeLiteral := firstPosition+count == literalEnd
		if isWholeLiteral && len(oldSlots) == 0 && position+count == int(body.end) {
			return true
		}
		if isWholeLiteral && len(oldSlots) > 0 {
			oldSlots = oldSlots[1:]
		} else { // The word that contains or precedes the difference becomes a slot.
			for count > 0 && byteClasses[text[position+count-1]]&classWord != 0 {
				count--
			}
		}
		firstStart, start := firstPosition+count, position+count
		firstPosition, position = skipWord(text, firstStart), skipWord(text, start)
		if firstPosition == firstStart || position == start {
			return false
		}
		m.slots, m.words = append(m.slots, newSpan(firstStart, firstPosition)), append(m.words,
			newSpan(start, position))
	}
}

// widenTemplate adds the body of the last findSlots to t.
func (m *miner) widenTemplate(t *template) {
	if len(m.slots) > len(t.slots) {
		t.insertSlots(m.slots)
		t.wideningCount++
	}
	t.words, t.bodyCount = append(t.words, m.words...), t.bodyCount+1
}

// insertSlots replaces the slots with a superset. In a new slot, every earlier body has the word of the first.
func (t *template) insertSlots(slots []span) {
	source, destination := len(t.words), t.bodyCount*len(slots)
	t.words = slices.Grow(t.words, destination-source)[:destination]
	for range t.bodyCount {
		oldIndex := len(t.slots) - 1
		for _, word := range slices.Backward(slots) {
			if oldIndex >= 0 && t.slots[oldIndex] == word {
				oldIndex, source = oldIndex-1, source-1
				word = t.words[source]
			}
			destination--
			t.words[destination] = word
		}
	}
	t.slots = append(t.slots[:0], slots...)
}
