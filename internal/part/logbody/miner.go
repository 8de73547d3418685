package logbody

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/block"
)

// span is a range of the miner's text.
type span struct{ start, end int }

// template is a first body, and the words of it in which later bodies differed.
type template struct {
	first     span
	slots     []minedSlot // Ascending.
	bodyCount int
}

// minedSlot has a copy of the slot's word in each body. Encoding from the bodies themselves would miss the CPU cache.
type minedSlot struct {
	span   // The word of the first body.
	values block.Dictionary
}

// maxRetainedBytes bounds the buffers that a miner keeps for the next block.
const maxRetainedBytes = 16 << 20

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
	freeValues []block.Dictionary
}

func (m *miner) start(text []byte, hintCount int) {
	m.text, m.bySkeleton = slices.Clip(text), map[uint64]int32{}
	m.candidates = append(m.candidates[:0], make([][candidateCount]int32, hintCount)...)
}

// finish discards the templates and keeps the buffers of their slots.
func (m *miner) finish() {
	for index := range m.templates {
		for _, slot := range m.templates[index].slots {
			m.freeValues = append(m.freeValues, block.Dictionary{Data: slot.values.Data[:0], Ends: slot.values.Ends[:0]})
		}
	}
	retainedBytes := 0
	m.freeValues = slices.DeleteFunc(m.freeValues, func(values block.Dictionary) bool {
		retainedBytes += cap(values.Data) + 4*cap(values.Ends)
		return retainedBytes > maxRetainedBytes
	})
	m.text, m.templates = nil, nil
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
		m.templates = append(m.templates, template{first: body, bodyCount: 1})
	}
	if !slices.Contains(candidates[:], index+1) {
		copy(candidates[1:], candidates[:])
		candidates[0] = index + 1
	}
	return index
}

// matchBody adds body to t if they differ only in the slots of t.
func (m *miner) matchBody(t *template, body span) bool {
	text := m.text
	words := slices.Grow(m.words[:0], len(t.slots))[:len(t.slots)]
	m.words = words
	position, literalStart := body.start, t.first.start
	for index := range t.slots {
		slot := &t.slots[index]
		length := slot.start - literalStart
		wordStart := position + length
		if wordStart >= body.end {
			return false
		}
		if length <= 8 && max(position, literalStart)+8 <= len(text) {
			if (binary.LittleEndian.Uint64(text[position:])^binary.LittleEndian.Uint64(text[literalStart:]))<<uint(64-8*length) != 0 {
				return false
			}
		} else if string(text[position:wordStart]) != string(text[literalStart:slot.start]) {
			return false
		}
		if position = min(skipWord(text, wordStart), body.end); position == wordStart {
			return false
		}
		words[index], literalStart = span{wordStart, position}, slot.end
	}
	if string(text[position:body.end]) != string(text[literalStart:t.first.end]) {
		return false
	}
	m.appendWords(t)
	return true
}

// appendWords adds the body whose slots hold m.words to t.
func (m *miner) appendWords(t *template) {
	for index, word := range m.words {
		values := &t.slots[index].values
		values.Data = appendShort(values.Data, m.text[word.start:word.end])
		values.Ends = append(values.Ends, uint32(len(values.Data)))
	}
	t.bodyCount++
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
	for firstPosition, position := t.first.start, body.start; ; {
		firstStart, start := findWord(first, firstPosition), findWord(text, position)
		if string(first[firstPosition:firstStart]) != string(text[position:start]) || (firstStart == len(first)) != (start == len(text)) {
			return false
		}
		if start == len(text) {
			break
		}
		firstPosition, position = skipWord(first, firstStart), skipWord(text, start)
		isSlot := len(oldSlots) > 0 && oldSlots[0].start == firstStart
		if isSlot {
			oldSlots = oldSlots[1:]
		}
		if isSlot || string(first[firstStart:firstPosition]) != string(text[start:position]) {
			m.slots, m.words = append(m.slots, span{firstStart, firstPosition}), append(m.words, span{start, position})
		}
	}
	if len(m.slots) > len(t.slots) {
		m.insertSlots(t)
	}
	m.appendWords(t)
	return true
}

// insertSlots extends the slots of t to m.slots. In a new slot, every earlier body has the word of the first.
func (m *miner) insertSlots(t *template) {
	oldSlots := t.slots
	t.slots = make([]minedSlot, len(m.slots))
	for index, word := range m.slots {
		slot := &t.slots[index]
		if len(oldSlots) > 0 && oldSlots[0].span == word {
			*slot, oldSlots = oldSlots[0], oldSlots[1:]
			continue
		}
		slot.span = word
		if last := len(m.freeValues) - 1; last >= 0 {
			slot.values, m.freeValues = m.freeValues[last], m.freeValues[:last]
		}
		for range t.bodyCount {
			slot.values.Append(m.getText(word))
		}
	}
}
