package dfa

import (
	"encoding/binary"
	"math"
	"math/bits"
	"regexp/syntax"
	"slices"
	"unicode"
	"unicode/utf8"
)

// The number of states can be exponential in the length of an expression. These limits keep Compile within a few
// milliseconds and its result within 1 MiB.
const (
	maxTransitionCount = 1 << 18
	maxStepCount       = 1 << 21
)

// textStart stands for the position before the text, and textEnd for the one after it, as in syntax.EmptyOpContext.
const textStart, textEnd = -1, -1

// subset is a state under construction.
type subset struct {
	threads  []uint32 // Sorted instructions that follow the previous rune, without the start of the program.
	previous rune     // textStart, or a rune that every assertion of the program treats like the previous one.
}

// compiler performs the subset construction.
type compiler struct {
	*Automaton
	program    *syntax.Prog
	assertions syntax.EmptyOp // All that the program has.
	subsets    []subset       // By state.
	states     map[string]State
	stepCount  int

	key       []byte
	pending   []uint32
	visitedAt []int // By instruction: the last closure that included it.
	closureID int
}

// Compile returns the automaton of an expression, or nil if that exceeds the limits on its size.
func Compile(expression *syntax.Regexp) *Automaton {
	program, err := syntax.Compile(expression.Simplify())
	if err != nil {
		return nil
	}
	c := &compiler{
		Automaton: &Automaton{isFinal: []bool{Rejected: false, Accepted: true}}, program: program,
		subsets: make([]subset, Accepted+1), states: map[string]State{}, visitedAt: make([]int, len(program.Inst)),
	}
	if !c.buildAlphabet() {
		return nil
	}
	c.rowShift = uint(bits.Len(uint(len(c.examples) - 1)))
	c.transitions = append(make([]State, 1<<c.rowShift),
		slices.Repeat([]State{Accepted << c.rowShift}, 1<<c.rowShift)...)
	c.Start = c.findOrAddState(nil, textStart)
	for state := c.Start; int(state) < len(c.subsets); state++ {
		if c.addTransitions(c.subsets[state]); c.stepCount > maxStepCount || len(c.transitions) > maxTransitionCount {
			return nil
		}
	}
	return c.Automaton
}

func consumesRune(instruction *syntax.Inst) bool { return instruction.Op >= syntax.InstRune }

func matchRune(instruction *syntax.Inst, character rune) bool {
	switch instruction.Op {
	case syntax.InstRuneAny:
		return true
	case syntax.InstRuneAnyNotNL:
		return character != '\n'
	default:
		return instruction.MatchRune(character)
	}
}

// buildAlphabet returns false if the program exceeds the limits.
func (c *compiler) buildAlphabet() bool {
	c.rangeStarts = []rune{0, '\n', '\n' + 1, '0', '9' + 1, 'A', 'Z' + 1, '_', '_' + 1, 'a', 'z' + 1}
	var consumers []*syntax.Inst
	for index := range c.program.Inst {
		instruction := &c.program.Inst[index]
		if instruction.Op == syntax.InstEmptyWidth {
			c.assertions |= syntax.EmptyOp(instruction.Arg)
		}
		if consumesRune(instruction) {
			consumers, c.rangeStarts = append(consumers, instruction), appendRangeStarts(c.rangeStarts, instruction)
		}
		if len(c.rangeStarts) > maxTransitionCount {
			return false
		}
	}
	slices.Sort(c.rangeStarts)
	c.rangeStarts = slices.Compact(c.rangeStarts)
	c.stepCount += len(c.rangeStarts) * len(consumers)
	if c.stepCount > maxStepCount {
		return false
	}
	classes := map[string]uint8{}
	for _, character := range c.rangeStarts {
		c.key = append(c.key[:0], byte(c.generalizeRune(character)))
		for index, instruction := range consumers {
			if matchRune(instruction, character) {
				c.key = binary.AppendUvarint(c.key, uint64(index))
			}
		}
		if _, isFound := classes[string(c.key)]; !isFound {
			classes[string(c.key)], c.examples = uint8(len(c.examples)), append(c.examples, character)
		}
		c.rangeClasses = append(c.rangeClasses, classes[string(c.key)])
	}
	for character := range rune(utf8.RuneSelf) {
		c.asciiClasses[character] = c.findClass(character)
	}
	return len(c.examples) <= math.MaxUint8+1
}

// appendRangeStarts appends each rune at which the result of instruction can differ from that of the rune before.
func appendRangeStarts(starts []rune, instruction *syntax.Inst) []rune {
	runes := instruction.Rune
	if len(runes) != 1 {
		for index := 0; index < len(runes); index += 2 {
			starts = append(starts, runes[index], runes[index+1]+1)
		}
		return starts
	}
	starts = append(starts, runes[0], runes[0]+1)
	for foldedRune := unicode.SimpleFold(runes[0]); foldedRune != runes[0] &&
		syntax.Flags(instruction.Arg)&syntax.FoldCase != 0; foldedRune = unicode.SimpleFold(foldedRune) {
		starts = append(starts, foldedRune, foldedRune+1)
	}
	return starts
}

// generalizeRune returns one representative of all runes that the assertions of the program treat alike.
func (c *compiler) generalizeRune(character rune) rune {
	switch {
	case character == '\n' && c.assertions&(syntax.EmptyBeginLine|syntax.EmptyEndLine) != 0:
		return '\n'
	case syntax.IsWordChar(character) && c.assertions&(syntax.EmptyWordBoundary|syntax.EmptyNoWordBoundary) != 0:
		return 'a'
	default:
		return ' '
	}
}

func (c *compiler) findOrAddState(threads []uint32, previous rune) State {
	if len(threads) == 0 && previous != textStart && c.program.StartCond()&syntax.EmptyBeginText != 0 {
		return Rejected
	}
	slices.Sort(threads)
	threads = slices.Compact(threads)
	c.key = append(c.key[:0], byte(previous))
	for _, thread := range threads {
		c.key = binary.AppendUvarint(c.key, uint64(thread))
	}
	state, isFound := c.states[string(c.key)]
	if !isFound {
		state = State(len(c.subsets))
		c.states[string(c.key)], c.subsets = state, append(c.subsets, subset{slices.Clone(threads), previous})
	}
	return state
}

// addTransitions appends the row of the next state.
func (c *compiler) addTransitions(current subset) {
	row := make([]State, 1<<c.rowShift)
	consumers, isMatch := c.computeClosure(nil, current, textEnd)
	c.isFinal = append(c.isFinal, isMatch)
	var threads []uint32
	closedBefore := rune(textEnd)
	for class, character := range c.examples {
		next := c.generalizeRune(character)
		if next != closedBefore {
			consumers, isMatch = c.computeClosure(consumers[:0], current, next)
			closedBefore = next
		}
		row[class] = Accepted << c.rowShift
		if isMatch {
			continue
		}
		threads, c.stepCount = threads[:0], c.stepCount+len(consumers)
		for _, instruction := range consumers {
			if matchRune(instruction, character) {
				threads = append(threads, instruction.Out)
			}
		}
		row[class] = c.findOrAddState(threads, next) << c.rowShift
	}
	c.transitions = append(c.transitions, row...)
}

// computeClosure appends the instructions of current that can consume next, and reports whether a match ends before
// next.
func (c *compiler) computeClosure(
	consumers []*syntax.Inst, current subset, next rune,
) (_ []*syntax.Inst, isMatch bool) {
	satisfiedAssertions := syntax.EmptyOpContext(current.previous, next)
	c.closureID++
	c.pending = append(append(c.pending[:0], current.threads...), uint32(c.program.Start))
	for ; len(c.pending) > 0; c.stepCount++ {
		index := c.pending[len(c.pending)-1]
		c.pending = c.pending[:len(c.pending)-1]
		if c.visitedAt[index] == c.closureID {
			continue
		}
		c.visitedAt[index] = c.closureID
		switch instruction := &c.program.Inst[index]; {
		case consumesRune(instruction):
			consumers = append(consumers, instruction)
		case instruction.Op == syntax.InstMatch:
			isMatch = true
		case instruction.Op == syntax.InstAlt || instruction.Op == syntax.InstAltMatch:
			c.pending = append(c.pending, instruction.Out, instruction.Arg)
		case instruction.Op != syntax.InstFail &&
			(instruction.Op != syntax.InstEmptyWidth || syntax.EmptyOp(instruction.Arg)&^satisfiedAssertions == 0):
			c.pending = append(c.pending, instruction.Out)
		}
	}
	return consumers, isMatch
}
