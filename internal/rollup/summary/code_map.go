package summary

// codeMap maps codes to positive numbers. A built-in map took a third of the time of Build. The zero value is empty.
type codeMap struct {
	slots []codeSlot // Open addressing. The length is a power of two.
	count int
}

type codeSlot struct {
	code  uint64
	value int // Zero in a free slot.
}

// findSlot returns the location of the value of code. The caller must set it if it is zero.
func (m *codeMap) findSlot(code uint64) *int {
	if 2*m.count >= len(m.slots) {
		m.grow()
	}
	const multiplier = 0x9e3779b97f4a7c15
	mask := uint64(len(m.slots) - 1)
	for index := code * multiplier >> 32 & mask; ; index = (index + 1) & mask {
		slot := &m.slots[index]
		if slot.value == 0 {
			slot.code = code
			m.count++
		}
		if slot.code == code {
			return &slot.value
		}
	}
}

func (m *codeMap) grow() {
	const initialSlotCount = 32
	previous := m.slots
	m.slots, m.count = make([]codeSlot, max(initialSlotCount, 4*len(previous))), 0
	for _, slot := range previous {
		if slot.value != 0 {
			*m.findSlot(slot.code) = slot.value
		}
	}
}

// reset empties m in a time proportional to its recent size.
func (m *codeMap) reset() {
	const maxSlotsPerValue = 64
	if len(m.slots) > maxSlotsPerValue*(m.count+1) {
		m.slots = m.slots[:len(m.slots)/2]
	}
	clear(m.slots)
	m.count = 0
}
