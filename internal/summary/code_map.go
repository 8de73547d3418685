package summary

// codeMap maps dictionary codes to pointers. A built-in map was a third of the time of Build. The zero value is empty.
type codeMap[Value any] struct {
	slots []codeSlot[Value] // Open addressing. The length is a power of two.
	count int
}

type codeSlot[Value any] struct {
	code  uint64
	value *Value // Nil in a free slot.
}

// findSlot returns the location of the value of code. The caller must set it if it is nil.
func (m *codeMap[Value]) findSlot(code uint64) **Value {
	if 2*m.count >= len(m.slots) {
		m.grow()
	}
	const multiplier = 0x9e3779b97f4a7c15
	mask := uint64(len(m.slots) - 1)
	for index := code * multiplier >> 32 & mask; ; index = (index + 1) & mask {
		slot := &m.slots[index]
		if slot.value == nil {
			slot.code = code
			m.count++
		}
		if slot.code == code {
			return &slot.value
		}
	}
}

func (m *codeMap[Value]) grow() {
	const initialSlotCount = 32
	previous := m.slots
	m.slots, m.count = make([]codeSlot[Value], max(initialSlotCount, 4*len(previous))), 0
	for _, slot := range previous {
		if slot.value != nil {
			*m.findSlot(slot.code) = slot.value
		}
	}
}
