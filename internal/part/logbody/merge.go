package logbody

import (
	"slices"

	"github.com/epochstore/epochstore/internal/block"
)

// Reference is one body of an earlier encoding.
type Reference struct {
	Source *Bodies
	Index  uint32
}

// group is the merged bodies that have one template of one source.
type group struct {
	stored *storedTemplate
	// The group's bodies are [firstMember, firstMember+memberCount) of merger.bodyIndexes and merger.ordinals.
	firstMember, memberCount int

	example int // The index of the first of the group's two examples among the bodies of its merged template.
}

// merger encodes bodies from their templates and variables, without rebuilding their text. It mines only two examples
// of each source template, which differ in every slot. The result has a slot wherever any source has one.
type merger struct {
	groups      []group
	hints       []uint32 // By group.
	groupOf     []uint32 // By body.
	bodyIndexes []uint32 // By member.
	ordinals    []uint32 // By member: the index of the body among those of its source template.

	byTemplate [][]uint32 // The groups of each template of the miner.
	// Of the current merged template.
	sorted    []uint32 // Its body indexes.
	positions []uint32 // By body: its index in sorted.
	words     []span   // For each slot, its word of decoded.text in each body.

	decoded words
	scratch scratch
}

func (m *merger) groupReferences(references []Reference, hints []uint32) {
	m.groups, m.hints, m.groupOf = m.groups[:0], m.hints[:0], block.Resize(m.groupOf, len(references))
	groupsBySource := map[*Bodies][]uint32{} // By template: the group plus 1.
	var sourceGroups []uint32
	for index, reference := range references {
		source := reference.Source
		if index == 0 || source != references[index-1].Source {
			if sourceGroups = groupsBySource[source]; sourceGroups == nil {
				sourceGroups = make([]uint32, len(source.templates))
				groupsBySource[source] = sourceGroups
			}
		}
		templateIndex := source.templateIndexes[reference.Index]
		if sourceGroups[templateIndex] == 0 {
			m.groups, m.hints = append(m.groups, group{stored: &source.templates[templateIndex]}), append(m.hints, hints[index])
			sourceGroups[templateIndex] = uint32(len(m.groups))
		}
		m.groupOf[index] = sourceGroups[templateIndex] - 1
		m.groups[m.groupOf[index]].memberCount++
	}
	memberCount := 0
	for index := range m.groups {
		current := &m.groups[index]
		current.firstMember, memberCount, current.memberCount = memberCount, memberCount+current.memberCount, 0
	}
	m.bodyIndexes, m.ordinals = block.Resize(m.bodyIndexes, memberCount), block.Resize(m.ordinals, memberCount)
	m.positions = block.Resize(m.positions, memberCount)
	for index, reference := range references {
		current := &m.groups[m.groupOf[index]]
		member := current.firstMember + current.memberCount
		m.bodyIndexes[member], m.ordinals[member] = uint32(index), reference.Source.ordinals[reference.Index]
		current.memberCount++
	}
}

// mineExamples assigns the groups of one hint to templates of target.
func (m *merger) mineExamples(target *miner, groupIndexes []uint32) {
	target.reset()
	for _, index := range groupIndexes {
		for _, word := range []byte("01") {
			start, text := len(target.text), target.text
			for _, literal := range m.groups[index].stored.literals {
				text = append(appendShort(text, literal), word)
			}
			target.text = text[:len(text)-1]
			target.endBody(start)
		}
	}
	target.padText()
	m.byTemplate = m.byTemplate[:0]
	for position, index := range groupIndexes {
		templateIndex := int(target.addBody(target.bodies[2*position]))
		mined := &target.templates[templateIndex]
		m.groups[index].example = mined.bodyCount - 1
		target.widenTemplate(mined, target.bodies[2*position+1]) // The examples have one skeleton, so this succeeds.
		if templateIndex == len(m.byTemplate) {
			m.byTemplate = slices.Grow(m.byTemplate, 1)[:templateIndex+1]
			m.byTemplate[templateIndex] = m.byTemplate[templateIndex][:0]
		}
		m.byTemplate[templateIndex] = append(m.byTemplate[templateIndex], index)
	}
}

// sortMembers sets m.sorted and m.positions for the groups of a merged template.
func (m *merger) sortMembers(groupIndexes []uint32) {
	m.sorted = m.sorted[:0]
	for _, index := range groupIndexes {
		current := &m.groups[index]
		m.sorted = append(m.sorted, m.bodyIndexes[current.firstMember:][:current.memberCount]...)
	}
	slices.Sort(m.sorted)
	for position, bodyIndex := range m.sorted {
		m.positions[bodyIndex] = uint32(position)
	}
}

// decodeGroups sets m.words for a merged template. It reads a group at a time, as the sources store them.
func (m *merger) decodeGroups(examples *miner, mined *template, groupIndexes []uint32) error {
	m.words = block.Resize(m.words, len(mined.slots)*len(m.sorted))
	decoded := &m.decoded
	decoded.text = decoded.text[:0]
	for _, groupIndex := range groupIndexes {
		current := &m.groups[groupIndex]
		bodyIndexes, ordinals := m.bodyIndexes[current.firstMember:][:current.memberCount], m.ordinals[current.firstMember:][:current.memberCount]
		storedSlots := current.stored.slots
		for slotIndex := range mined.slots {
			merged := m.words[slotIndex*len(m.sorted):]
			word, other := examples.getText(mined.getWord(current.example, slotIndex)), examples.getText(mined.getWord(current.example+1, slotIndex))
			if word[0] == other[0] { // The source has it in a literal.
				decoded.text = append(decoded.text, word...)
				for _, bodyIndex := range bodyIndexes {
					merged[m.positions[bodyIndex]] = newSpan(len(decoded.text)-len(word), len(decoded.text))
				}
				continue
			}
			if err := storedSlots[0].decodeWords(decoded, ordinals, &m.scratch); err != nil {
				return err
			}
			storedSlots = storedSlots[1:]
			for member, bodyIndex := range bodyIndexes {
				merged[m.positions[bodyIndex]] = span{decoded.bounds[member][0], decoded.bounds[member][1]}
			}
		}
	}
	return nil
}

// AppendMerged is Append for bodies of earlier encodings. The references to one source must ascend.
func (e *Encoder) AppendMerged(buffer []byte, references []Reference, hints []uint32, hintCount int) ([]byte, error) {
	m := &e.merger
	m.groupReferences(references, hints)
	defer clear(m.groups)
	e.reset(len(references))
	for groupIndexes := range e.order.listGroups(m.hints, hintCount) {
		m.mineExamples(&e.miner, groupIndexes)
		for index, templateGroups := range m.byTemplate {
			mined := &e.miner.templates[index]
			m.sortMembers(templateGroups)
			if err := m.decodeGroups(&e.miner, mined, templateGroups); err != nil {
				return nil, err
			}
			for _, bodyIndex := range m.sorted {
				e.templateOf[bodyIndex] = uint32(e.templateCount)
			}
			bodyCount := len(m.sorted)
			e.appendTemplate(mined, bodyCount, func(slotIndex int) { e.collectWords(m.decoded.text, m.words[slotIndex*bodyCount:], 1, bodyCount) })
		}
	}
	return e.appendStreams(buffer), nil
}
