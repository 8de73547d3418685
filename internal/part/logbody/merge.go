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

	templateIndex int32  // Of the miner.
	example       uint32 // The index of the first of the group's two examples among the bodies of that template.
	nextSlot      int    // Of stored.
}

// merger encodes bodies from their templates and variables, without rebuilding their text. It mines only two examples
// of each source template, which differ in every slot. The result has a slot wherever any source has one.
type merger struct {
	groups    []group
	examples  []byte
	groupOf   []uint32 // By reference.
	ordinals  []uint32 // By member: the index of the body among those of its source template.
	positions []uint32 // By member: the index of the body among those of its merged template.
	decoded   words
	bounds    [][2]uint32 // By position: a range of text.
	text      []byte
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
			spans = append(spans, span{start, len(m.examples)})
		}
	}
	target.start(m.examples, hintCount)
	for index := range m.groups {
		current := &m.groups[index]
		current.templateIndex = target.addBody(spans[2*index], current.hint)
		mined := &target.templates[current.templateIndex]
		current.example = uint32(mined.bodyCount - 1)
		if !target.matchBody(mined, spans[2*index+1]) {
			target.widenTemplate(mined, spans[2*index+1]) // The examples have one skeleton, so this succeeds.
		}
	}
}

// collectSlot returns the words that one slot of a merged template has in each of its bodyCount bodies.
func (m *merger) collectSlot(mined *minedSlot, groups []*group, bodyCount int) (*block.Dictionary, error) {
	m.text, m.bounds = m.text[:0], pack.Resize(m.bounds, bodyCount)
	for _, current := range groups {
		positions, start := m.positions[current.firstMember:][:current.memberCount], uint32(len(m.text))
		word := mined.values.Get(current.example)
		if bytes.Equal(word, mined.values.Get(current.example+1)) { // The source has it in a literal.
			m.text = append(m.text, word...)
			for _, position := range positions {
				m.bounds[position] = [2]uint32{start, uint32(len(m.text))}
			}
			continue
		}
		ordinals := m.ordinals[current.firstMember:][:current.memberCount]
		if err := current.stored.slots[current.nextSlot].decodeWords(&m.decoded, ordinals, &m.scratch); err != nil {
			return nil, err
		}
		m.text, current.nextSlot = append(m.text, m.decoded.text...), current.nextSlot+1
		for member, position := range positions {
			m.bounds[position] = [2]uint32{start + m.decoded.bounds[member][0], start + m.decoded.bounds[member][1]}
		}
	}
	text, data, ends := slices.Grow(m.text, vectorBytes), m.values.Data[:0], pack.Resize(m.values.Ends, bodyCount)
	for position, bounds := range m.bounds {
		data = appendShort(data, text[bounds[0]:bounds[1]])
		ends[position] = uint32(len(data))
	}
	m.text, m.values = text, block.Dictionary{Data: data, Ends: ends}
	return &m.values, nil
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
		err := e.appendTemplate(&e.miner.templates[index], bodyCounts[index], func(mined *minedSlot) (*block.Dictionary, error) {
			return m.collectSlot(mined, groupsByTemplate[index], bodyCounts[index])
		})
		if err != nil {
			return nil, err
		}
	}
	return e.appendStreams(buffer), nil
}
