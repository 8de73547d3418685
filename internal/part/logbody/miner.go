package logbody

import (
	"slices"

	"github.com/zeebo/xxh3"
)

// span is a range of the miner's text.
type span struct{ start, end uint32 }

// template is a first body, and the words of it in which later bodies differed.
type template struct {
	first     span
	slots     []span // The words of first, ascending.
	values    []span // For each slot, the words of each body; body-major.
	bodyCount int
}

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
	slots      []span
	values     []span
}

func (m *miner) reset(text []byte, hintCount int) {
	m.text, m.templates = text, m.templates[:0]
	m.candidates = append(m.candidates[:0], make([][candidateCount]int32, hintCount)...)
	if m.bySkeleton == nil {
		m.bySkeleton = map[uint64]int32{}
	}
	clear(m.bySkeleton)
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
		created := &m.templates[index]
		*created = template{first: body, slots: created.slots[:0], values: created.values[:0], bodyCount: 1}
	}
	if !slices.Contains(candidates[:], index+1) {
		copy(candidates[1:], candidates[:])
		candidates[0] = index + 1
	}
	return index
}

// matchBody adds body to t if they differ only in the slots of t.
func (m *miner) matchBody(t *template, body span) bool {
	text := m.text[:body.end]
	values := slices.Grow(t.values, len(t.slots))
	position, literalStart := int(body.start), t.first.start
	for _, slot := range t.slots {
		literal := m.text[literalStart:slot.start]
		wordStart := position + len(literal)
		if wordStart >= len(text) || string(text[position:wordStart]) != string(literal) {
			return false
		}
		if position = skipClass(text, wordStart, classWord); position == wordStart {
			return false
		}
		values = append(values, span{uint32(wordStart), uint32(position)})
		literalStart = slot.end
	}
	if string(text[position:]) != string(m.text[literalStart:t.first.end]) {
		return false
	}
	t.values = values
	t.bodyCount++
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
	m.slots, m.values = m.slots[:0], m.values[:0]
	oldSlots := t.slots
	for firstPosition, position := int(t.first.start), int(body.start); ; {
		firstStart, start := findClass(first, firstPosition, classWord), findClass(text, position, classWord)
		if string(first[firstPosition:firstStart]) != string(text[position:start]) || (firstStart == len(first)) != (start == len(text)) {
			return false
		}
		if start == len(text) {
			break
		}
		firstPosition, position = skipClass(first, firstStart, classWord), skipClass(text, start, classWord)
		isSlot := len(oldSlots) > 0 && int(oldSlots[0].start) == firstStart
		if isSlot {
			oldSlots = oldSlots[1:]
		}
		if isSlot || string(first[firstStart:firstPosition]) != string(text[start:position]) {
			m.slots = append(m.slots, span{uint32(firstStart), uint32(firstPosition)})
			m.values = append(m.values, span{uint32(start), uint32(position)})
		}
	}
	if len(m.slots) > len(t.slots) {
		t.insertSlots(m.slots)
	}
	t.values = append(t.values, m.values...)
	t.bodyCount++
	return true
}

// insertSlots replaces the slots with a superset. In a new slot, every earlier body has the word of the first.
func (t *template) insertSlots(slots []span) {
	source := len(t.values)
	destination := t.bodyCount * len(slots)
	t.values = slices.Grow(t.values, destination-source)[:destination]
	for range t.bodyCount {
		oldIndex := len(t.slots) - 1
		for _, slot := range slices.Backward(slots) {
			if oldIndex >= 0 && t.slots[oldIndex] == slot {
				oldIndex, source = oldIndex-1, source-1
				slot = t.values[source]
			}
			destination--
			t.values[destination] = slot
		}
	}
	t.slots = append(t.slots[:0], slots...)
}
