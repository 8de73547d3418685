package block

import "slices"

// resize returns a slice of the given length that reuses the capacity of buffer. Its contents are unspecified.
func resize[Element any](buffer []Element, length int) []Element {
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
	return slices.Grow(slices.Clip(values), max(count, len(values)+1))
}

// appendDoubling is append with the growth policy of grow.
func appendDoubling[Element any](values []Element, value Element) []Element {
	if len(values) == cap(values) {
		values = grow(values, 1)
	}
	return append(values, value)
}
