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
	source      *Bodies
	stored      *storedTemplate
	memberCount int
	// By member: the index of the body among those of stored, and that among the references, which sortMembers
	// replaces by its index in merger.sorted.
	ordinals, positions []uint32

	example int // The index of the first of the group's two examples among the bodies of its merged template.
}

// slotSource is the words that one group contributes to a slot of its merged template.
type slotSource struct {
	group   *group
	stored  *slot  // Nil if the source template has the word in a literal.
	literal []byte // That word.
	kind    int    // Of stored, which includes kindDictionary. It is kindText for a literal.
}

// merger encodes bodies from their templates and variables, without rebuilding their text. It mines only two examples
// of each source template, which differ in every slot. The result has a slot wherever any source has one.
type merger struct {
	groups  []group
	hints   []uint32 // By group.
	groupOf []uint32 // By body.
	members []uint32 // The memory of the ordinals and positions of the groups.

	byTemplate [][]uint32 // The groups of each template of the miner.

	// Of the current merged template.
	sorted       []uint32     // Its body indexes.
	positions    []uint32     // By body: its index in sorted.
	sources      []slotSource // For each slot, those of its groups.
	largestGroup int          // The index among its groups.
	words        []span       // Of the current slot: the word of decoded.text in each body.

	decoded words
	digits  []byte
	scratch scratch
}

func (m *merger) groupReferences(references []Reference, hints []uint32) {
	m.groups, m.hints, m.groupOf = m.groups[:0], m.hints[:0], block.Resize(m.groupOf, len(references))
	groupsBySource := map[*Bodies][]uint32{} // By template: the group plus 1.
	var sourceGroups []uint32
	for index, reference := range references {
		source := reference.Source
		if index == 0 || source != references[index-1].Source {
			sourceGroups = groupsBySource[source]
			if sourceGroups == nil {
				sourceGroups = make([]uint32, len(source.templates))
				groupsBySource[source] = sourceGroups
			}
		}
		templateIndex := source.templateIndexes[reference.Index]
		if sourceGroups[templateIndex] == 0 {
			m.groups = append(m.groups, group{source: source, stored: &source.templates[templateIndex]})
			m.hints = append(m.hints, hints[index])
			sourceGroups[templateIndex] = uint32(len(m.groups))
		}
		m.groupOf[index] = sourceGroups[templateIndex] - 1
		m.groups[m.groupOf[index]].memberCount++
	}
	m.members, m.positions = block.Resize(m.members, 2*len(references)), block.Resize(m.positions, len(references))
	unusedMembers := m.members
	for index := range m.groups {
		current := &m.groups[index]
		current.ordinals, current.positions = unusedMembers[:0], unusedMembers[current.memberCount:][:0]
		unusedMembers = unusedMembers[2*current.memberCount:]
	}
	for index, reference := range references {
		current := &m.groups[m.groupOf[index]]
		current.ordinals = append(current.ordinals, reference.Source.ordinals[reference.Index])
		current.positions = append(current.positions, uint32(index))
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
		minedTemplate := &target.templates[templateIndex]
		m.groups[index].example = minedTemplate.bodyCount - 1
		target.findSlots(minedTemplate, target.bodies[2*position+1]) // The examples have one skeleton, so it succeeds.
		target.widenTemplate(minedTemplate)
		if templateIndex == len(m.byTemplate) {
			m.byTemplate = slices.Grow(m.byTemplate, 1)[:templateIndex+1]
			m.byTemplate[templateIndex] = m.byTemplate[templateIndex][:0]
		}
		m.byTemplate[templateIndex] = append(m.byTemplate[templateIndex], index)
	}
}

// sortMembers sets m.sorted, m.largestGroup and the positions of the groups of a merged template.
func (m *merger) sortMembers(groupIndexes []uint32) {
	m.sorted, m.largestGroup = m.sorted[:0], 0
	for position, index := range groupIndexes {
		m.sorted = append(m.sorted, m.groups[index].positions...)
		if m.groups[index].memberCount > m.groups[groupIndexes[m.largestGroup]].memberCount {
			m.largestGroup = position
		}
	}
	slices.Sort(m.sorted)
	for position, bodyIndex := range m.sorted {
		m.positions[bodyIndex] = uint32(position)
	}
	for _, index := range groupIndexes {
		positions := m.groups[index].positions
		for member, bodyIndex := range positions {
			positions[member] = m.positions[bodyIndex]
		}
	}
}

// findSources sets m.sources for a merged template.
func (m *merger) findSources(examples *miner, minedTemplate *template, groupIndexes []uint32) {
	m.sources = block.Resize(m.sources, len(minedTemplate.slots)*len(groupIndexes))
	for position, groupIndex := range groupIndexes {
		current := &m.groups[groupIndex]
		storedSlots := current.stored.slots
		for slotIndex := range minedTemplate.slots {
			source := slotSource{
				group: current, literal: examples.getText(minedTemplate.getWord(current.example, slotIndex)),
			}
			if source.literal[0] != examples.getText(minedTemplate.getWord(current.example+1, slotIndex))[0] {
				source.stored, storedSlots = &storedSlots[0], storedSlots[1:]
				source.kind = source.stored.getStoredKind()
			}
			m.sources[slotIndex*len(groupIndexes)+position] = source
		}
	}
}

// decodeWords appends to m.decoded.text, and sets m.decoded.bounds to the word of each member of source.
func (m *merger) decodeWords(source slotSource) error {
	decodedWords := &m.decoded
	if source.stored != nil {
		return source.stored.decodeWords(decodedWords, source.group.ordinals, &m.scratch)
	}
	start := len(decodedWords.text)
	decodedWords.text = append(decodedWords.text, source.literal...)
	decodedWords.bounds = block.Resize(decodedWords.bounds, source.group.memberCount)
	for member := range decodedWords.bounds {
		decodedWords.bounds[member] = [2]uint32{uint32(start), uint32(len(decodedWords.text))}
	}
	return nil
}

// appendMergedSlot stores the words of sources as one slot.
func (e *Encoder) appendMergedSlot(sources []slotSource) error {
	if e.appendMergedNumbers(sources) {
		return nil
	}
	m := &e.merger
	m.words, m.decoded.text = block.Resize(m.words, len(m.sorted)), m.decoded.text[:0]
	for _, source := range sources {
		if err := m.decodeWords(source); err != nil {
			return err
		}
		for member, position := range source.group.positions {
			m.words[position] = span{m.decoded.bounds[member][0], m.decoded.bounds[member][1]}
		}
	}
	e.appendSlot(m.decoded.text, m.words, 1, len(m.words))
	return nil
}

// appendLiteralGroups rebuilds the members of groups, and stores each as a template without slots.
func (e *Encoder) appendLiteralGroups(groupIndexes []uint32) error {
	buffers := scratchPool.Get().(*scratch)
	defer scratchPool.Put(buffers)
	for _, index := range groupIndexes {
		current := &e.merger.groups[index]
		var bodies block.Dictionary
		if err := current.source.appendBodies(&bodies, current.stored, current.ordinals, buffers); err != nil {
			return err
		}
		for member, bodyIndex := range current.positions {
			e.appendLiteralBody(bodyIndex, bodies.Get(uint32(member)))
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
			minedTemplate, bodyCount := &e.miner.templates[index], 0
			for _, groupIndex := range templateGroups {
				bodyCount += m.groups[groupIndex].memberCount
			}
			if !e.reserveSlots(len(minedTemplate.slots), bodyCount) {
				if err := e.appendLiteralGroups(templateGroups); err != nil {
					return nil, err
				}
				continue
			}
			m.sortMembers(templateGroups)
			m.findSources(&e.miner, minedTemplate, templateGroups)
			for _, bodyIndex := range m.sorted {
				e.templateOf[bodyIndex] = uint32(e.templateCount)
			}
			e.appendLiterals(minedTemplate, len(m.sorted))
			for sources := range slices.Chunk(m.sources, len(templateGroups)) {
				if err := e.appendMergedSlot(sources); err != nil {
					return nil, err
				}
			}
			clear(m.sources)
		}
	}
	return e.appendStreams(buffer), nil
}
