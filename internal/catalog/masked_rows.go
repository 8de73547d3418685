package catalog

import (
	"cmp"
	"math"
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

// ListRowChanges returns the erasures that pass ChangesRowsIn. A change of an Absence counts as one with only a tenant,
// ChangedRows and their epochs, because no log shows it either.
func (s *State) ListRowChanges(after, through model.EpochNumber) (erasures []*Erasure) {
	all := s.ListErasures()
	for index := range slices.Backward(all) {
		if all[index].ChangesRowsIn(after, through) {
			erasures = append(erasures, &all[index])
		}
	}
	for _, change := range s.getScalars().AbsenceChanges {
		if change.FirstEpoch <= through && change.LastEpoch > after {
			erasures = append(erasures, &Erasure{
				Selector: Selector{Tenant: change.Rows.Tenant}, ChangedRows: change.Rows,
				FirstChangeEpoch: change.FirstEpoch, LastChangeEpoch: change.LastEpoch,
			})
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

// addSealedValues keeps distinct values up to the limits of package redact. Release 0.5.0 had lower ones.
func (e *Erasure) addSealedValues(command *MaskCommand, version model.ClusterVersion) {
	const encryptionBytes = 28 // The nonce and the tag.
	maxRuleValueCount, maxValueCount, maxBytes := redact.MaxQuotedValueCount, redact.MaxQuotedValueCount,
		redact.MaxQuotedTotalBytes
	if version < model.Version060 {
		maxRuleValueCount, maxValueCount, maxBytes = 256, 1024, math.MaxInt
	}
	if e.HasOmittedValues = e.HasOmittedValues || command.HasOmittedValues; len(command.SealedValues) == 0 {
		return
	}
	counts, isKnown, sizeBytes := map[int]int{}, map[[8]byte]bool{}, 0
	values := slices.Concat(e.SealedValues, command.SealedValues)
	e.SealedValues = values[:0]
	for _, value := range values {
		switch valueBytes := len(value.Text) - encryptionBytes; {
		case isKnown[value.ID]:
		case counts[value.RuleIndex] == maxRuleValueCount || len(isKnown) == maxValueCount ||
			valueBytes > maxBytes-max(sizeBytes, 0):
			e.HasOmittedValues = true
		default:
			counts[value.RuleIndex]++
			isKnown[value.ID], e.SealedValues, sizeBytes = true, append(e.SealedValues, value), sizeBytes+valueBytes
		}
	}
}

// listUnfinishedAttributes returns the AttributeHashes that e keeps if it ends now.
func (e *Erasure) listUnfinishedAttributes() []uint64 {
	if e.IsRunning() && (e.Phase == DeletingCopies || len(e.SealedValues) == 0 && !e.HasOmittedValues) {
		return nil
	}
	return e.AttributeHashes
}

// hasDerivedRows reports whether anything is stored that could quote a value of erasure.
func (c *contents) hasDerivedRows(erasure *Erasure) bool {
	for _, part := range c.parts.byID.Scan {
		if erasure.HasDerivedRows(part) {
			return true
		}
	}
	return false
}

// sharesAttributeWith reports whether e and other can select the same attribute of a row.
func (e *Erasure) sharesAttributeWith(other Erasure) bool {
	own, selector := &e.Selector, &other.Selector
	return own.Tenant == selector.Tenant && own.Times.Overlaps(selector.Times) &&
		(len(own.Signals) == 0 || slices.ContainsFunc(own.Signals, selector.HasSignal)) &&
		(len(own.Services) == 0 || slices.ContainsFunc(own.Services, selector.HasService)) &&
		slices.ContainsFunc(e.AttributeHashes, func(hash uint64) bool {
			return slices.Contains(other.AttributeHashes, hash)
		})
}
