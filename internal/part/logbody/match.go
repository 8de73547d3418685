package logbody

import (
	"slices"
	"unicode/utf8"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/dfa"
)

// matcher runs an automaton over all bodies of a template at once. Bodies that are in the same state form a group.
// A slot is decoded only if its values can lead the bodies of a group to different states.
type matcher struct {
	automaton     *dfa.Automaton
	classesByKind [kindDictionary]dfa.Classes

	*scratch               // ordinals has the undecided bodies of the current template.
	groups     []uint32    // By position in ordinals.
	states     []dfa.State // By group.
	nextStates []dfa.State

	reachable    []dfa.State
	entryResults []entryResult
	// By state: the group plus 1 of the bodies that are in it after the current slot, and after the literal that
	// follows.
	groupsAfterSlot, groupsAfterLiteral []uint32
}

// entryResult memoizes the group that an entry of a slot's dictionary leads to from one state.
type entryResult struct {
	from  dfa.State // dfa.Rejected marks an unused element.
	group uint32
}

// Match removes from the ascending indexes the bodies that automaton does not match, and returns the shortened slice.
func (b *Bodies) Match(automaton *dfa.Automaton, indexes []uint32) ([]uint32, error) {
	m := &matcher{
		automaton: automaton, scratch: scratchPool.Get().(*scratch),
		groupsAfterSlot:    make([]uint32, automaton.StateCount()),
		groupsAfterLiteral: make([]uint32, automaton.StateCount()),
	}
	defer scratchPool.Put(m.scratch)
	for kind, class := range [kindDictionary]uint8{
		kindText: classWord, kindDecimal: classDigit, kindLowerHex: classLowerHex, kindUpperHex: classUpperHex,
	} {
		m.classesByKind[kind] = automaton.ListClasses(listClassMembers(class))
	}
	return b.filterByTemplate(indexes, m.matchTemplate)
}

func listClassMembers(class uint8) (members []byte) {
	for value, classes := range &byteClasses {
		if classes&class != 0 {
			members = append(members, byte(value))
		}
	}
	return members
}

func isDecided(state dfa.State) bool { return state <= dfa.Accepted }

func (m *matcher) matchTemplate(t *storedTemplate, isMatch []bool) error {
	m.ordinals, m.groups = append(m.ordinals[:0], block.GetRowSequence(len(isMatch))...), block.Resize(m.groups,
		len(isMatch))
	clear(m.groups)
	m.states = append(m.states[:0], m.advanceLiteral(t, 0, m.automaton.Start))
	for slotIndex := range t.slots {
		if m.skipSlot(t, slotIndex) {
			continue
		}
		m.removeDecided(isMatch)
		if err := m.readSlot(t, slotIndex); err != nil {
			return err
		}
	}
	if slices.Contains(m.states, dfa.Accepted) {
		m.removeDecided(isMatch)
	}
	return nil
}

// advanceLiteral returns a decided state for the last literal.
func (m *matcher) advanceLiteral(t *storedTemplate, literalIndex int, state dfa.State) dfa.State {
	state = m.automaton.Advance(state, t.literals[literalIndex])
	if literalIndex == len(t.slots) {
		return m.automaton.Finish(state)
	}
	return state
}

// skipSlot advances every group over a slot and the literal after it, if the kind and length of the slot determine the
// results.
func (m *matcher) skipSlot(t *storedTemplate, slotIndex int) bool {
	const maxReachableCount = 64 // With more, the test can cost as much as decoding.
	storedSlot, head := &t.slots[slotIndex], getHead(t.literals[slotIndex+1])
	m.nextStates = m.nextStates[:0]
	for _, state := range m.states {
		var isComplete bool
		state = m.automaton.Advance(state, storedSlot.prefix)
		m.reachable, isComplete = m.automaton.ListReachable(m.reachable, state, m.classesByKind[storedSlot.kind],
			storedSlot.maxLength, maxReachableCount)
		if !isComplete {
			return false
		}
		afterHead, next := m.automaton.Advance(state, head), m.advanceLiteral(t, slotIndex+1, state)
		for _, other := range m.reachable[1:] {
			if m.automaton.Advance(other, head) != afterHead && m.advanceLiteral(t, slotIndex+1, other) != next {
				return false
			}
		}
		m.nextStates = append(m.nextStates, next)
	}
	m.states, m.nextStates = m.nextStates, m.states
	return true
}

// getHead returns the first few ASCII bytes of literal. Most states converge within them, which saves reading the rest.
func getHead(literal []byte) []byte {
	const maxHeadBytes = 3
	length := 0
	for length < min(len(literal), maxHeadBytes) && literal[length] < utf8.RuneSelf {
		length++
	}
	return literal[:length]
}

// removeDecided sets isMatch for the bodies whose group is decided, and removes them from m.ordinals.
func (m *matcher) removeDecided(isMatch []bool) {
	if !slices.ContainsFunc(m.states, isDecided) {
		return
	}
	keptCount := 0
	for position, ordinal := range m.ordinals {
		group := m.groups[position]
		m.ordinals[keptCount], m.groups[keptCount], isMatch[ordinal] = ordinal, group, m.states[group] == dfa.Accepted
		if !isDecided(m.states[group]) {
			keptCount++
		}
	}
	m.ordinals, m.groups = m.ordinals[:keptCount], m.groups[:keptCount]
}

// readSlot advances every body over its value of a slot and the literal after it, and groups the bodies again.
func (m *matcher) readSlot(t *storedTemplate, slotIndex int) (err error) {
	m.nextStates, m.words = m.nextStates[:0], slices.Grow(m.words[:0], 1)[:1]
	m.words[0].text = m.words[0].text[:0]
	clear(m.groupsAfterSlot)
	clear(m.groupsAfterLiteral)
	storedSlot, values := &t.slots[slotIndex], &m.words[0]
	if storedSlot.hasDictionary {
		err = m.readDictionarySlot(t, slotIndex)
	} else {
		err = storedSlot.decodeEntries(values, m.ordinals, m.scratch)
		if err == nil {
			for position, group := range m.groups {
				m.groups[position] = m.findNextGroup(t, slotIndex, m.states[group], values.get(position))
			}
		}
	}
	m.states, m.nextStates = m.nextStates, m.states
	if len(m.states) == 1 {
		clear(m.groups)
	}
	return err
}

func (m *matcher) readDictionarySlot(t *storedTemplate, slotIndex int) error {
	storedSlot, entries := &t.slots[slotIndex], &m.words[0]
	if err := storedSlot.decodeEntries(entries, block.GetRowSequence(storedSlot.entryCount), m.scratch); err != nil {
		return err
	}
	m.entryResults = block.Resize(m.entryResults, storedSlot.entryCount)
	clear(m.entryResults)
	if from := m.states[0]; !slices.ContainsFunc(m.states, func(state dfa.State) bool { return state != from }) {
		for entry := range m.entryResults {
			m.entryResults[entry] = entryResult{from, m.findNextGroup(t, slotIndex, from, entries.get(entry))}
		}
		if len(m.nextStates) == 1 {
			return nil // The codes do not matter.
		}
	}
	if err := storedSlot.decodeCodes(m.scratch); err != nil {
		return err
	}
	for position, ordinal := range m.ordinals {
		entry, from := m.codes[ordinal], m.states[m.groups[position]]
		if m.entryResults[entry].from != from {
			m.entryResults[entry] = entryResult{from, m.findNextGroup(t, slotIndex, from, entries.get(int(entry)))}
		}
		m.groups[position] = m.entryResults[entry].group
	}
	return nil
}

// findNextGroup returns the index in m.nextStates of the state after a value of a slot and the literal that follows.
func (m *matcher) findNextGroup(t *storedTemplate, slotIndex int, state dfa.State, value []byte) uint32 {
	state = m.automaton.Advance(state, value)
	if m.groupsAfterSlot[state] == 0 {
		next := m.advanceLiteral(t, slotIndex+1, state)
		if m.groupsAfterLiteral[next] == 0 {
			m.nextStates = append(m.nextStates, next)
			m.groupsAfterLiteral[next] = uint32(len(m.nextStates))
		}
		m.groupsAfterSlot[state] = m.groupsAfterLiteral[next]
	}
	return m.groupsAfterSlot[state] - 1
}
