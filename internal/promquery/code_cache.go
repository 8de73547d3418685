package promquery

import (
	"math/bits"

	"github.com/epochstore/epochstore/internal/block"
)

// codeCache memoizes a function of the entries of a dictionary. Its size follows the number of lookups, which can be
// far below that of the entries, so a result can be computed more than once.
type codeCache[Value any] struct {
	dictionary *block.Dictionary
	compute    func(entry []byte) Value
	slots      []codeSlot[Value]
}

type codeSlot[Value any] struct {
	codePlusOne uint32
	value       Value
}

func newCodeCache[Value any](
	dictionary *block.Dictionary, lookupCount int, compute func(entry []byte) Value,
) codeCache[Value] {
	return codeCache[Value]{dictionary, compute,
		make([]codeSlot[Value], 1<<bits.Len(uint(min(dictionary.Len(), 2*lookupCount))))}
}

func (c *codeCache[Value]) get(code uint32) Value {
	slot := &c.slots[int(code)&(len(c.slots)-1)]
	if slot.codePlusOne != code+1 {
		slot.codePlusOne, slot.value = code+1, c.compute(c.dictionary.Get(code))
	}
	return slot.value
}
