package kernel

import (
	"math/rand/v2"
	"slices"
)

// Selection retains the smallest elements that it is given, in linear time and in memory proportional to their number.
type Selection[Element any] struct {
	limit    int
	compare  func(a, b Element) int
	elements []Element
	isFull   bool // elements[limit-1] is the greatest of elements[:limit], and bounds the selection.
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
	s.elements = append(s.elements, element)
	if len(s.elements) >= 2*s.limit {
		s.List()
	}
	return true
}

// GetBound returns an element that no selected one exceeds, once there are limit of them. It is exact after List.
func (s *Selection[Element]) GetBound() (bound Element, exists bool) {
	if !s.isFull && len(s.List()) < s.limit {
		return bound, false
	}
	return s.elements[s.limit-1], true
}

// List returns the selected elements in any order. The result is valid until the next Add.
func (s *Selection[Element]) List() []Element {
	if len(s.elements) > s.limit || (len(s.elements) == s.limit && !s.isFull) {
		s.partition()
		clear(s.elements[s.limit:])
		s.elements, s.isFull = s.elements[:s.limit], true
	}
	return s.elements
}

// ListSorted is List in ascending order.
func (s *Selection[Element]) ListSorted() []Element {
	slices.SortFunc(s.List(), s.compare)
	return s.elements
}

// partition is quickselect: it moves the limit smallest elements to the front, with the greatest of them last.
func (s *Selection[Element]) partition() {
	elements, target := s.elements, s.limit-1
	for low, high := 0, len(elements)-1; low < high; {
		pivot, left, right := elements[low+rand.IntN(high-low+1)], low, high
		for left <= right {
			for s.compare(elements[left], pivot) < 0 {
				left++
			}
			for s.compare(elements[right], pivot) > 0 {
				right--
			}
			if left <= right {
				elements[left], elements[right] = elements[right], elements[left]
				left, right = left+1, right-1
			}
		}
		switch {
		case target <= right:
			high = right
		case target >= left:
			low = left
		default:
			return
		}
	}
}
