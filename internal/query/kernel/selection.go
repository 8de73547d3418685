package kernel

import "slices"

// Selection retains the smallest elements that it is given, in memory proportional to their number.
type Selection[Element any] struct {
	limit    int
	compare  func(a, b Element) int
	elements []Element
	isFull   bool // elements[:limit] is sorted, and its last element bounds the selection.
}

// NewSelection returns a Selection of limit elements, which must be positive.
func NewSelection[Element any](limit int, compare func(a, b Element) int) *Selection[Element] {
	return &Selection[Element]{limit: limit, compare: compare}
}

// Add offers element, and reports whether it is retained for now.
func (s *Selection[Element]) Add(element Element) bool {
	if s.isFull && s.compare(element, s.elements[s.limit-1]) >= 0 {
		return false
	}
	if s.elements = append(s.elements, element); len(s.elements) >= 2*s.limit {
		s.ListSorted()
	}
	return true
}

// ListSorted returns the selected elements in ascending order. The result is valid until the next Add.
func (s *Selection[Element]) ListSorted() []Element {
	slices.SortFunc(s.elements, s.compare)
	s.isFull = len(s.elements) >= s.limit
	s.elements = s.elements[:min(len(s.elements), s.limit)]
	return s.elements
}
