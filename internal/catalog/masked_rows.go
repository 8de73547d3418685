package catalog

import (
	"cmp"
	"slices"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/redact"
)

// ChangesRowsIn reports whether an epoch in (after, through] can have other rows than its predecessor because of e.
func (e *Erasure) ChangesRowsIn(after, through model.EpochNumber) bool {
	return e.FirstChangeEpoch != 0 && e.FirstChangeEpoch <= through && e.LastChangeEpoch > after
}

// maxChangedServiceCount bounds Erasure.ChangedRows, which then has all services.
const maxChangedServiceCount = 64

// Include returns a selector of the rows of both s and other. One with empty Times has no row.
func (s Selector) Include(other Selector) Selector {
	if s.Times.IsEmpty() {
		s = other
	}
	if other.Times.IsEmpty() {
		return s
	}
	s.Times, s.Signals = s.Times.Union(other.Times), uniteSelections(s.Signals, other.Signals)
	if s.Services = uniteSelections(s.Services, other.Services); len(s.Services) > maxChangedServiceCount {
		s.Services = nil
	}
	return s
}

// uniteSelections takes an empty list for all values.
func uniteSelections[Value cmp.Ordered](left, right []Value) []Value {
	if len(left) == 0 || len(right) == 0 {
		return nil
	}
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(left, right))))
}

// ListRowChanges returns the erasures that pass ChangesRowsIn.
func (s *State) ListRowChanges(after, through model.EpochNumber) (erasures []*Erasure) {
	all := s.ListErasures()
	for index := range slices.Backward(all) {
		if all[index].ChangesRowsIn(after, through) {
			erasures = append(erasures, &all[index])
		}
	}
	return erasures
}

// FindLastMaskEpoch returns an epoch after which, up to epoch, no erasure has changed a row of tenant. It is zero if none
// ever has. A cache that identifies rows by their number needs it in its keys.
func (s *State) FindLastMaskEpoch(tenant string, epoch model.EpochNumber) (lastEpoch model.EpochNumber) {
	for _, erasure := range s.ListRowChanges(0, epoch) {
		if erasure.Selector.Tenant == tenant {
			lastEpoch = max(lastEpoch, min(erasure.LastChangeEpoch, epoch))
		}
	}
	return lastEpoch
}

// SealedValue is a redact.AttributeValue, encrypted like Erasure.SealedRules.
type SealedValue struct {
	RuleIndex int `cbor:",omitempty"`
	ID        [8]byte
	Text      []byte
}

// addSealedValues keeps redact.MaxQuotedValueCount distinct values of each rule, and four times as many in all.
func (e *Erasure) addSealedValues(values []SealedValue) {
	counts, isKnown := map[int]int{}, map[[8]byte]bool{}
	values, e.SealedValues = slices.Concat(e.SealedValues, values), nil
	for _, value := range values {
		switch {
		case isKnown[value.ID]:
		case counts[value.RuleIndex] == redact.MaxQuotedValueCount || len(isKnown) == 4*redact.MaxQuotedValueCount:
			e.HasOmittedValues = true
		default:
			counts[value.RuleIndex]++
			isKnown[value.ID], e.SealedValues = true, append(e.SealedValues, value)
		}
	}
}
