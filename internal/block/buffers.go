package block

// Allocator provides the memory of a derived block. The contents of its slices can be anything.
type Allocator struct {
	Ints    func(length int) []int64
	Indexes func(length int) []uint32
}

var heapAllocator = Allocator{
	Ints:    func(length int) []int64 { return make([]int64, length) },
	Indexes: func(length int) []uint32 { return make([]uint32, length) },
}

// Resize returns a slice of the given length that reuses the capacity of buffer. Its contents are unspecified.
func Resize[Element any](buffer []Element, length int) []Element {
	if length > cap(buffer) {
		return make([]Element, length, max(length, 2*cap(buffer)))
	}
	return buffer[:length]
}

// grow returns values with capacity for count more elements. It doubles the capacity, whereas append grows large
// slices by a quarter and thus copies each element about four times.
func grow[Element any](values []Element, count int) []Element {
	if cap(values)-len(values) >= count {
		return values
	}
	return reallocate(values, len(values)+max(count, len(values)+1))
}

// reallocate returns a copy of values with the given capacity. Unlike append, it leaves fresh pages beyond the values
// untouched, and it can be preempted: one large copy would delay the garbage collector and thus every goroutine.
func reallocate[Element any](values []Element, capacity int) []Element {
	const pieceLength, minCapacity = 32 << 10, 8
	result := make([]Element, len(values), max(capacity, minCapacity))
	for start := 0; start < len(values); start += pieceLength {
		copyPiece(result[start:], values[start:min(start+pieceLength, len(values))])
	}
	return result
}

// copyPiece is copy. As a function that calls another, it starts with a preemption check.
//
//go:noinline
func copyPiece[Element any](destination, source []Element) { copy(destination, source) }

// appendDoubling is append with the growth policy of grow.
func appendDoubling[Element any](values []Element, value Element) []Element {
	if len(values) == cap(values) {
		values = reallocate(values, 2*len(values))
	}
	return append(values, value)
}
