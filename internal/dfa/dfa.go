// Package dfa compiles a regular expression to a deterministic automaton that decides whether text contains a match.
//
// Unlike package regexp, it exposes its state, so a caller can feed text in pieces, and can process once a piece that
// many texts share.
//
// Invariant: Match equals regexp.Regexp.Match, also for text that is not valid UTF-8.
package dfa

import (
	"slices"
	"unicode/utf8"
)

// State is a state of an Automaton, below its StateCount.
type State uint32

// The states that no text leaves.
const (
	Rejected State = iota
	Accepted
)

// Automaton is immutable.
type Automaton struct {
	Start State

	alphabet
	rowShift    uint    // The transitions of a state start at its number shifted by this.
	transitions []State // By state, then class. The values are shifted too.
	isFinal     []bool  // By state: whether text that ends there has a match.
}

// alphabet divides the runes into classes that the expression does not distinguish.
type alphabet struct {
	asciiClasses [utf8.RuneSelf]uint8
	rangeStarts  []rune  // Ascending from 0.
	rangeClasses []uint8 // By range.
	examples     []rune  // By class.
}

func (a *alphabet) findClass(character rune) uint8 {
	index, isFound := slices.BinarySearch(a.rangeStarts, character)
	if !isFound {
		index--
	}
	return a.rangeClasses[index]
}

// StateCount returns the number of states.
func (a *Automaton) StateCount() int { return len(a.isFinal) }

// Advance returns the state after text. Pieces of a text must not divide a rune.
func (a *Automaton) Advance(state State, text []byte) State {
	transitions, row, lastAbsorbingRow := a.transitions, state<<a.rowShift, Accepted<<a.rowShift
	for position := 0; position < len(text) && row > lastAbsorbingRow; {
		if value := text[position]; value < utf8.RuneSelf {
			row = transitions[row+State(a.asciiClasses[value])]
			position++
			continue
		}
		character, size := utf8.DecodeRune(text[position:])
		row = transitions[row+State(a.findClass(character))]
		position += size
	}
	return row >> a.rowShift
}

// Finish returns Accepted or Rejected for text that ends in state.
func (a *Automaton) Finish(state State) State {
	if a.isFinal[state] {
		return Accepted
	}
	return Rejected
}

// Match reports whether text contains a match.
func (a *Automaton) Match(text []byte) bool { return a.isFinal[a.Advance(a.Start, text)] }

// Classes is a set of characters, reduced to what an Automaton distinguishes.
type Classes []uint8

// ListClasses returns the Classes of ASCII characters.
func (a *Automaton) ListClasses(characters []byte) Classes {
	var classes Classes
	for _, character := range characters {
		classes = append(classes, a.asciiClasses[character])
	}
	slices.Sort(classes)
	return slices.Compact(classes)
}

// ListReachable overwrites states with the distinct states after at most maxLength characters of classes.
// It returns false if there are more than maxCount.
func (a *Automaton) ListReachable(
	states []State, start State, classes Classes, maxLength, maxCount int,
) ([]State, bool) {
	states = append(states[:0], start)
	for length, first := 0, 0; length < maxLength && first < len(states); length++ {
		for end := len(states); first < end; first++ {
			for _, class := range classes {
				next := a.transitions[states[first]<<a.rowShift+State(class)] >> a.rowShift
				if !slices.Contains(states, next) {
					states = append(states, next)
				}
			}
			if len(states) > maxCount {
				return states, false
			}
		}
	}
	return states, true
}
