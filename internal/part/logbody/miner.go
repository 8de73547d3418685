package logbody

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"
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
}

func (t *template) getWord(bodyIndex, slotIndex int) span {
	return t.words[bodyIndex*len(t.slots)+slotIndex]
}

// maxRetainedSpans bounds the buffers that a miner keeps for the next block.
const maxRetainedSpans = 2 << 20

// candidateCount is the number of templates per hint that a body is compared with before it is tokenized.
const candidateCount = 3

// miner assigns bodies to templates. Bodies share a template if they have the same hint and the same skeleton,
// which is what remains of a body without its words.
type miner struct {
	text       []byte
	templates  []template
	bySkeleton map[uint64]int32
	candidates [][candidateCount]int32 // By hint: template indexes plus 1, most recent first.
	skeleton   []byte
	slots      []span // Scratch: the words of the first body that correspond to words.
	words      []span // Scratch: the words of one body.
}

func (m *miner) start(text []byte, hintCount int) {
	m.text, m.bySkeleton = slices.Clip(text), map[uint64]int32{}
	m.candidates = append(m.candidates[:0], make([][candidateCount]int32, hintCount)...)
}

// finish discards the templates and keeps their buffers.
func (m *miner) finish() {
	const spansPerTemplate = 8 // The size of a template itself.
	spanCount := 0
	for _, retained := range m.templates[:cap(m.templates)] {
		spanCount += spansPerTemplate + cap(retained.slots) + cap(retained.words)
	}
	if m.text, m.templates = nil, m.templates[:0]; spanCount > maxRetainedSpans {
		m.templates = nil
	}
}

func (m *miner) getText(s span) []byte { return m.text[s.start:s.end] }

// addBody returns the index of the template that body joins.
func (m *miner) addBody(body span, hint uint32) int32 {
	candidates := &m.candidates[hint]
	for _, candidate := range candidates {
		if candidate != 0 && m.matchBody(&m.templates[candidate-1], body) {
			return candidate - 1
		}
	}
	key := m.hashSkeleton(body, hint)
	index, isKnown := m.bySkeleton[key]
	if !isKnown || !m.widenTemplate(&m.templates[index], body) {
		index = int32(len(m.templates))
		m.bySkeleton[key] = index
		m.templates = slices.Grow(m.templates, 1)[:index+1]
		m.templates[index] = template{first: body, slots: m.templates[index].slots[:0], words: m.templates[index].words[:0], bodyCount: 1}
	}
	if !slices.Contains(candidates[:], index+1) {
		copy(candidates[1:], candidates[:])
		candidates[0] = index + 1
	}
	return index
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
		if length <= 8 && max(position, literalStart)+8 <= len(text) {
			if (binary.LittleEndian.Uint64(text[position:])^binary.LittleEndian.Uint64(text[literalStart:]))<<uint(64-8*length) != 0 {
				return false
			}
		} else if string(text[position:wordStart]) != string(text[literalStart:slot.start]) {
			return false
		}
		if position = min(skipWord(text, wordStart), end); position == wordStart {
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

func (m *miner) hashSkeleton(body span, hint uint32) uint64 {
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
	return xxh3.HashSeed(skeleton[:length], uint64(hint))
}

// widenTemplate adds body to t, with a new slot for each further word that differs. It returns false, and leaves t
// unchanged, if their skeletons differ.
func (m *miner) widenTemplate(t *template, body span) bool {
	first, text := m.text[:t.first.end], m.text[:body.end]
	m.slots, m.words = m.slots[:0], m.words[:0]
	oldSlots := t.slots
	for firstPosition, position := int(t.first.start), int(body.start); ; {
		firstStart, start := findWord(first, firstPosition), findWord(text, position)
		if string(first[firstPosition:firstStart]) != string(text[position:start]) || (firstStart == len(first)) != (start == len(text)) {
			return false
		}
		if start == len(text) {
			break
		}
		firstPosition, position = skipWord(first, firstStart), skipWord(text, start)
		isSlot := len(oldSlots) > 0 && int(oldSlots[0].start) == firstStart
		if isSlot {
			oldSlots = oldSlots[1:]
		}
		if isSlot || string(first[firstStart:firstPosition]) != string(text[start:position]) {
			m.slots, m.words = append(m.slots, newSpan(firstStart, firstPosition)), append(m.words, newSpan(start, position))
		}
	}
	if len(m.slots) > len(t.slots) {
		t.insertSlots(m.slots)
	}
	t.words, t.bodyCount = append(t.words, m.words...), t.bodyCount+1
	return true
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
