package logbody

import (
	"math"
	"slices"

	"github.com/epochstore/epochstore/internal/block"
)

// ColumnLength is the Int column with the length of each String body, which a View can add.
const ColumnLength = "body_length"

// View is what a query needs of String bodies. With the zero value they are not read at all.
type View struct {
	Project      Projection // Optional. Its result replaces each body.
	NeedsLengths bool
}

// Projection appends to ranges the ascending ranges of example that a query needs. No range may divide a word.
type Projection func(ranges []TextRange, example *Example) []TextRange

// TextRange is the bytes [Start, End) of an Example.
type TextRange struct{ Start, End int }

// Example stands for all bodies of a template, which differ only in the words of its slots.
type Example struct {
	// Text has a placeholder of one byte for each slot: "n" after a backslash, and otherwise "1".
	Text []byte
	// SlotOffsets has the ascending offsets of the placeholders.
	SlotOffsets []int

	slots   []slot
	buffers *scratch
}

// HasSlot reports whether the bodies can differ in the bytes [start, end).
func (e *Example) HasSlot(start, end int) bool {
	index, _ := slices.BinarySearch(e.SlotOffsets, start)
	return index < len(e.SlotOffsets) && e.SlotOffsets[index] < end
}

// HasOnlyDigits reports whether all words of a slot are known to consist of digits.
func (e *Example) HasOnlyDigits(slotIndex int) bool {
	s := &e.slots[slotIndex]
	return s.kind == kindDecimal && getWordClasses(s.prefix)&classDigit != 0
}

// MayHaveLeadingZero reports whether a word of a slot with only digits can start with a zero that it does not need.
func (e *Example) MayHaveLeadingZero(slotIndex int) bool {
	s := &e.slots[slotIndex]
	if len(s.prefix) > 0 || s.minLength == 1 {
		return len(s.prefix) > 0 && s.prefix[0] == '0'
	}
	leastValue := uint64(math.Pow10(s.minLength - 1))
	return s.decodeIntegers(e.buffers) != nil ||
		slices.ContainsFunc(e.buffers.integers, func(value int64) bool { return uint64(value) < leastValue })
}

// projector holds the result and the buffers of one projection of a column.
type projector struct {
	entries block.Dictionary
	table   block.InternTable

	example  Example
	ranges   []TextRange
	template storedTemplate
	text     []byte
}

// projectTemplate sets p.template to the ranges of t that project selects.
func (p *projector) projectTemplate(t *storedTemplate, project Projection) {
	example := &p.example
	example.Text, example.SlotOffsets, example.slots = example.Text[:0], example.SlotOffsets[:0], t.slots
	for _, literal := range t.literals[:len(t.slots)] {
		placeholder := byte('1')
		if len(literal) > 0 && literal[len(literal)-1] == '\\' {
			placeholder = 'n'
		}
		example.Text = append(append(example.Text, literal...), placeholder)
		example.SlotOffsets = append(example.SlotOffsets, len(example.Text)-1)
	}
	example.Text = append(example.Text, t.literals[len(t.slots)]...)
	p.ranges = project(p.ranges[:0], example)

	// Each literal is cut from the front of text, so the buffer must not grow.
	p.text = slices.Grow(p.text[:0], len(example.Text)+vectorBytes)
	literals, slots, text, slotIndex := p.template.literals[:0], p.template.slots[:0], p.text, 0
	for _, kept := range p.ranges {
		for ; slotIndex < len(t.slots) && example.SlotOffsets[slotIndex] < kept.End; slotIndex++ {
			if offset := example.SlotOffsets[slotIndex]; offset >= kept.Start {
				text = append(text, example.Text[kept.Start:offset]...)
				literals, slots = append(literals, text), append(slots, t.slots[slotIndex])
				text, kept.Start = text[len(text):], offset+1
			}
		}
		text = append(text, example.Text[kept.Start:kept.End]...)
	}
	literals = append(literals, text)
	p.template.literals, p.template.slots = literals, slots
}

// rebuildProjected is Rebuild for only the text that project selects. Equal results share an entry.
func (b *Bodies) rebuildProjected(indexes []uint32, project Projection) (block.Dictionary, []uint32, error) {
	s := scratchPool.Get().(*scratch)
	defer scratchPool.Put(s)
	codes, groupEnds := b.groupByTemplate(indexes, s)
	p := projector{example: Example{buffers: s}}
	var texts block.Dictionary
	for index, start := 0, uint32(0); index < len(b.templates); index, start = index+1, groupEnds[index] {
		group := s.ordinals[start:groupEnds[index]] // Each ordinal is replaced by the code of its entry.
		if len(group) == 0 {
			continue
		}
		p.projectTemplate(&b.templates[index], project)
		if len(p.template.slots) == 0 {
			code := p.table.Intern(&p.entries, p.template.literals[0])
			for position := range group {
				group[position] = code
			}
			continue
		}
		texts.Data, texts.Ends = texts.Data[:0], texts.Ends[:0]
		if err := b.appendBodies(&texts, &p.template, group, s); err != nil {
			return block.Dictionary{}, nil, err
		}
		for position := range group {
			group[position] = p.table.Intern(&p.entries, texts.Get(uint32(position)))
		}
	}
	for position, code := range codes {
		codes[position] = s.ordinals[code]
	}
	return p.entries, codes, nil
}

// measureLengths returns the length of each of the bodies with the given ascending indexes.
func (b *Bodies) measureLengths(indexes []uint32) ([]int64, error) {
	s := scratchPool.Get().(*scratch)
	defer scratchPool.Put(s)
	positions, groupEnds := b.groupByTemplate(indexes, s)
	groupedLengths := make([]uint32, len(indexes))
	for index, start := 0, uint32(0); index < len(b.templates); index, start = index+1, groupEnds[index] {
		t, ordinals, lengths := &b.templates[index], s.ordinals[start:groupEnds[index]], groupedLengths[start:]
		fixedBytes := len(t.literals[len(t.slots)])
		for slotIndex := 0; slotIndex < len(t.slots) && len(ordinals) > 0; slotIndex++ {
			current := &t.slots[slotIndex]
			fixedBytes += len(t.literals[slotIndex]) + len(current.prefix)
			if current.minLength == current.maxLength {
				fixedBytes += current.minLength
			} else if err := current.addLengths(lengths, ordinals, s); err != nil {
				return nil, err
			}
		}
		for position := range ordinals {
			lengths[position] += uint32(fixedBytes)
		}
	}
	lengths := make([]int64, len(indexes))
	for index, position := range positions {
		lengths[index] = int64(groupedLengths[position])
	}
	return lengths, nil
}

// addLengths adds to lengths those of the words with the given ascending ordinals, without the prefix.
func (s *slot) addLengths(lengths, ordinals []uint32, buffers *scratch) error {
	buffers.words = slices.Grow(buffers.words[:0], 1)[:1]
	decoded := &buffers.words[0]
	decoded.text = decoded.text[:0]
	if err := s.decodeWords(decoded, ordinals, buffers); err != nil {
		return err
	}
	for position, bounds := range decoded.bounds[:len(ordinals)] {
		lengths[position] += bounds[1] - bounds[0] - uint32(len(s.prefix))
	}
	return nil
}

// IsEmpty reports whether v has no column.
func (v *View) IsEmpty() bool { return v.Project == nil && !v.NeedsLengths }

// AppendDecoded appends the columns of v for the bodies with the given ascending indexes. rows becomes their Rows.
func (v *View) AppendDecoded(columns []block.Column, bodies *Bodies, indexes, rows []uint32) (_ []block.Column, err error) {
	if v.Project != nil {
		column := block.Column{Name: block.ColumnBody, Type: block.String, Rows: rows}
		column.Dictionary, column.Codes, err = bodies.rebuildProjected(indexes, v.Project)
		columns = append(columns, column)
	}
	if v.NeedsLengths && err == nil {
		column := block.Column{Name: ColumnLength, Type: block.Int, Rows: rows}
		column.Ints, err = bodies.measureLengths(indexes)
		columns = append(columns, column)
	}
	return columns, err
}

// TakeRows is source.Take, with the columns of v in place of the String bodies, whose text it does not copy.
func (v *View) TakeRows(source *block.Block, rows []uint32) *block.Block {
	bodies, others := source.FindColumn(block.ColumnBody, block.String), *source
	others.Columns = slices.DeleteFunc(slices.Clone(source.Columns), func(column block.Column) bool {
		return column.Name == block.ColumnBody && column.Type == block.String
	})
	result := others.Take(rows)
	if bodies == nil {
		return result
	}
	valueIndexes, positions := rows, []uint32(nil)
	if bodies.Rows != nil {
		valueIndexes, positions = bodies.LocateRows(rows, nil, nil)
	}
	if len(positions) == len(rows) {
		positions = nil
	}
	if v.Project != nil && len(valueIndexes) > 0 {
		column := block.Column{Name: block.ColumnBody, Type: block.String, Rows: positions}
		column.Dictionary, column.Codes = projectTexts(bodies, valueIndexes, v.Project)
		result.Columns = append(result.Columns, column)
	}
	if v.NeedsLengths && len(valueIndexes) > 0 {
		column := block.Column{Name: ColumnLength, Type: block.Int, Rows: positions, Ints: make([]int64, len(valueIndexes))}
		for position, index := range valueIndexes {
			column.Ints[position] = int64(len(bodies.GetBytes(int(index))))
		}
		result.Columns = append(result.Columns, column)
	}
	result.SortColumns()
	return result
}

// projectTexts is rebuildProjected for values that are not encoded, each of which is an Example without slots.
func projectTexts(bodies *block.Column, valueIndexes []uint32, project Projection) (block.Dictionary, []uint32) {
	p, codes := projector{}, make([]uint32, len(valueIndexes))
	for position, index := range valueIndexes {
		p.example.Text, p.text = bodies.GetBytes(int(index)), p.text[:0]
		p.ranges = project(p.ranges[:0], &p.example)
		for _, kept := range p.ranges {
			p.text = append(p.text, p.example.Text[kept.Start:kept.End]...)
		}
		codes[position] = p.table.Intern(&p.entries, p.text)
	}
	return p.entries, codes
}
