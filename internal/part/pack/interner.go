package pack

import "github.com/epochstore/epochstore/internal/block"

// Interner numbers distinct byte strings in order of first appearance. The zero value is empty.
type Interner struct {
	Dictionary block.Dictionary
	table      block.InternTable
}

// Reset removes all entries and keeps the capacity.
func (n *Interner) Reset() {
	n.Dictionary.Data, n.Dictionary.Ends = n.Dictionary.Data[:0], n.Dictionary.Ends[:0]
	n.table.Reset(0)
}

// Intern returns the code of value, and adds a copy of it if it is new.
func (n *Interner) Intern(value []byte) uint32 { return n.table.Intern(&n.Dictionary, value) }
