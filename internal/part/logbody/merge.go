package logbody

import (
	"bytes"
	"slices"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/part/pack"
)

// Reference is one body of an earlier encoding.
type Reference struct {
	Source *Bodies
	Index  uint32
}

// group is the merged bodies that have one template of one source.
type group struct {
	stored *storedTemplate
	hint   uint32
	// The group's bodies are [firstMember, firstMember+memberCount) of merger.ordinals and merger.positions.
	firstMember, memberCount int

	templateIndex int32 // Of the miner.
	example       int   // The index of the first of the group's two examples among the bodies of that template.
}

// merger encodes bodies from their templates and variables, without rebuilding their text. It mines only two examples
// of each source template, which differ in every slot. The result has a slot wherever any source has one.
type merger struct {
	groups    []group
	examples  []byte
	groupOf   []uint32 // By reference.
	ordinals  []uint32 // By member: the index of the body among those of its source template.
	positions []uint32 // By member: the index of the body among those of its merged template.
	slots     []words  // Of the current merged template, with bounds by position.
	decoded   words
	values    block.Dictionary
	scratch   scratch
}

func (m *merger) groupReferences(references []Reference, hints []uint32) {
	m.groups, m.groupOf = m.groups[:0], pack.Resize(m.groupOf, len(references))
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
			m.groups = append(m.groups, group{stored: &source.templates[templateIndex], hint: hints[index]})
			sourceGroups[templateIndex] = uint32(len(m.groups))
		}
		m.groupOf[index] = sourceGroups[templateIndex] - 1
		m.groups[m.groupOf[index]].memberCount++
	}
}

// mineExamples assigns each group to a template of target.
func (m *merger) mineExamples(target *miner, hintCount int) {
	m.examples = m.examples[:0]
	spans := make([]span, 0, 2*len(m.groups))
	for index := range m.groups {
		for _, word := range []byte("01") {
			start := len(m.examples)
			for _, literal := range m.groups[index].stored.literals {
				m.examples = append(append(m.examples, literal...), word)
			}
			m.examples = m.examples[:len(m.examples)-1]
			spans = append(spans, newSpan(start, len(m.examples)))
		}
	}
	target.start(m.examples, hintCount)
	for index := range m.groups {
		current := &m.groups[index]
		current.templateIndex = target.addBody(spans[2*index], current.hint)
		mined := &target.templates[current.templateIndex]
		current.example = mined.bodyCount - 1
		if !target.matchBody(mined, spans[2*index+1]) {
			target.widenTemplate(mined, spans[2*index+1]) // The examples have one skeleton, so this succeeds.
		}
	}
}

// decodeGroups sets m.slots to the words of a merged template. It reads a group at a time, as the sources store them.
func (m *merger) decodeGroups(mined *template, groups []*group, bodyCount int) error {
	m.slots = slices.Grow(m.slots[:0], len(mined.slots))[:len(mined.slots)]
	for index := range m.slots {
		m.slots[index] = words{m.slots[index].text[:0], pack.Resize(m.slots[index].bounds, bodyCount)}
	}
	decoded := &m.decoded
	for _, current := range groups {
		positions, ordinals := m.positions[current.firstMember:][:current.memberCount], m.ordinals[current.firstMember:][:current.memberCount]
		storedSlots := current.stored.slots
		for index := range m.slots {
			merged, first, second := &m.slots[index], mined.getWord(current.example, index), mined.getWord(current.example+1, index)
			if word := m.examples[first.start:first.end]; bytes.Equal(word, m.examples[second.start:second.end]) { // The source has it in a literal.
				merged.text = append(merged.text, word...)
				for _, position := range positions {
					merged.bounds[position] = [2]uint32{uint32(len(merged.text) - len(word)), uint32(len(merged.text))}
				}
				continue
			}
			decoded.text = merged.text
			if err := storedSlots[0].decodeWords(decoded, ordinals, &m.scratch); err != nil {
				return err
			}
			merged.text, storedSlots = decoded.text, storedSlots[1:]
			for member, position := range positions {
				merged.bounds[position] = decoded.bounds[member]
			}
		}
	}
	return nil
}

// orderWords returns the words of one of m.slots in the order of their bodies.
func (m *merger) orderWords(slotIndex int) *block.Dictionary {
	merged := &m.slots[slotIndex]
	data, ends := m.values.Data[:0], pack.Resize(m.values.Ends, len(merged.bounds))
	for position := range merged.bounds {
		data = appendShort(data, merged.get(position))
		ends[position] = uint32(len(data))
	}
	m.values = block.Dictionary{Data: data, Ends: ends}
	return &m.values
}

// AppendMerged is Append for bodies of earlier encodings. The references to one source must ascend.
func (e *Encoder) AppendMerged(buffer []byte, references []Reference, hints []uint32, hintCount int) ([]byte, error) {
	m := &e.merger
	m.groupReferences(references, hints)
	defer clear(m.groups)
	e.reset()
	m.mineExamples(&e.miner, hintCount)
	defer e.miner.finish()

	groupsByTemplate, bodyCounts := make([][]*group, len(e.miner.templates)), make([]int, len(e.miner.templates))
	memberCount := 0
	for index := range m.groups {
		current := &m.groups[index]
		groupsByTemplate[current.templateIndex] = append(groupsByTemplate[current.templateIndex], current)
		current.firstMember, memberCount, current.memberCount = memberCount, memberCount+current.memberCount, 0
	}
	m.ordinals, m.positions = pack.Resize(m.ordinals, memberCount), pack.Resize(m.positions, memberCount)
	for index, reference := range references {
		current := &m.groups[m.groupOf[index]]
		member := current.firstMember + current.memberCount
		m.ordinals[member], m.positions[member] = reference.Source.ordinals[reference.Index], uint32(bodyCounts[current.templateIndex])
		current.memberCount++
		bodyCounts[current.templateIndex]++
		e.appendNumber(streamTemplates, int(current.templateIndex))
	}
	for index := range e.miner.templates {
		mined := &e.miner.templates[index]
		if err := m.decodeGroups(mined, groupsByTemplate[index], bodyCounts[index]); err != nil {
			return nil, err
		}
		e.appendTemplate(mined, bodyCounts[index], m.orderWords)
	}
	return e.appendStreams(buffer), nil
}
