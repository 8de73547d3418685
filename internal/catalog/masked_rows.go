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
	Kind      redact.ValueKind `cbor:",omitempty"`
	RuleIndex int              `cbor:",omitempty"`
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
	e.HasOmittedMatches = e.HasOmittedMatches || command.HasOmittedMatches
	if e.HasOmittedValues = e.HasOmittedValues || command.HasOmittedValues; len(command.SealedValues) == 0 {
		return
	}
	var counts, sizeBytes [redact.ValueKindCount]int
	ruleCounts, isKnown := map[[2]int]int{}, map[[8]byte]bool{}
	values := slices.Concat(e.SealedValues, command.SealedValues)
	e.SealedValues = values[:0]
	for _, value := range values {
		kind, ruleKey := value.Kind, [2]int{int(value.Kind), value.RuleIndex}
		switch valueBytes := len(value.Text) - encryptionBytes; {
		case isKnown[value.ID]:
		case ruleCounts[ruleKey] == maxRuleValueCount || counts[kind] == maxValueCount || valueBytes > maxBytes-max(sizeBytes[kind], 0):
			e.HasOmittedValues = e.HasOmittedValues || kind == redact.KindValue
			e.HasOmittedMatches = e.HasOmittedMatches || kind != redact.KindValue
		default:
			ruleCounts[ruleKey]++
			counts[kind], sizeBytes[kind] = counts[kind]+1, sizeBytes[kind]+valueBytes
			isKnown[value.ID], e.SealedValues = true, append(e.SealedValues, value)
		}
	}
}

// listUnfinishedAttributes returns the AttributeHashes that e keeps if it ends now.
func (e *Erasure) listUnfinishedAttributes() []uint64 {
	hasValues := slices.ContainsFunc(e.SealedValues, func(value SealedValue) bool { return value.Kind == redact.KindValue })
	if e.IsRunning() && (e.Phase == DeletingCopies || !hasValues && !e.HasOmittedValues) {
		return nil
	}
	return e.AttributeHashes
}

// hasUnfinishedMatches returns the HasUnfinishedMatches that e has if it ends now.
func (e *Erasure) hasUnfinishedMatches() bool {
	return e.HasUnfinishedMatches || e.Phase < DeletingCopies &&
		slices.ContainsFunc(e.SealedValues, func(value SealedValue) bool { return value.Kind == redact.KindMatch })
}

// HasUnfinishedMatches reports whether an erasure that has ended early can have masked matches in the rows of selector.
// A pattern can also match the value of an attribute.
func (s *State) HasUnfinishedMatches(selector *Selector) bool {
	return slices.ContainsFunc(s.ListErasures(), func(other Erasure) bool {
		return (other.HasUnfinishedMatches || !other.IsRunning() && other.AttributeHashes != nil) && selector.sharesRowsWith(&other.Selector)
	})
}

// awaits reports whether other has collected values that e could have collected from the same rows, and has yet to mask
// their copies. Only the log from before model.Version070 needs it, when the erasures of a tenant were concurrent.
func (e *Erasure) awaits(other *Erasure) bool {
	// RowsMaskedAt is zero before model.Version060.
	if e.ID == other.ID || other.Phase >= DeletingCopies || e.RowsMaskedAt == 0 || other.StartedAt > e.RowsMaskedAt {
		return false
	}
	return e.lacksValuesOf(other) || e.canLackMatchesOf(other)
}

// canLackMatchesOf reports whether other has masked text in the rows of e that e can match, and not yet its copies.
func (e *Erasure) canLackMatchesOf(other *Erasure) bool {
	return (other.hasUnfinishedMatches() || e.HasMatchRules && other.listUnfinishedAttributes() != nil) &&
		e.Selector.sharesRowsWith(&other.Selector)
}

// FindPredecessor returns the first earlier erasure of the tenant of erasure that has not reached phase, or nil.
func (s *State) FindPredecessor(erasure *Erasure, phase ErasurePhase) *Erasure {
	erasures := s.ListErasures()
	for index := 0; index < len(erasures) && erasures[index].ID != erasure.ID; index++ {
		if other := &erasures[index]; other.Phase < phase && other.Selector.Tenant == erasure.Selector.Tenant {
			return other
		}
	}
	return nil
}

// hidesValues reports whether ended has masked values that erasure would collect, and has ended before their quotes.
// A match can be the value of an attribute.
func (c *contents) hidesValues(ended, erasure *Erasure) bool {
	return erasure.sharesAttributeWith(*ended) || c.ClusterVersion >= model.Version070 && ended.HasUnfinishedMatches &&
		len(erasure.AttributeHashes) > 0 && erasure.Selector.sharesRowsWith(&ended.Selector)
}

// forgetErasedLabels removes the attributes of an erasure without a limit from the labels that earlier ones have kept.
// completed is its last running state. It changes c.Erasures in place.
func (c *contents) forgetErasedLabels(completed *Erasure) {
	isErased := func(name string) bool { return slices.Contains(completed.AttributeHashes, redact.HashKey(name)) }
	for index := 0; !completed.Selector.IsLimited() && c.Erasures[index].ID != completed.ID; index++ {
		if earlier := &c.Erasures[index]; !earlier.IsRunning() && earlier.Selector.Tenant == completed.Selector.Tenant {
			earlier.LabelMatches.Derived = slices.DeleteFunc(slices.Clone(earlier.LabelMatches.Derived), isErased)
		}
	}
}

// lacksValuesOf reports whether other has masked values of an attribute or a context of e, and not yet their quotes.
func (e *Erasure) lacksValuesOf(other *Erasure) bool {
	return other.listUnfinishedAttributes() != nil && e.sharesAttributeWith(*other)
}

// restartAwaitingDeletions makes the erasures that have awaited other delete the parts that it has replaced too.
// other is its state before DeletingCopies. It changes c.Erasures in place.
func (c *contents) restartAwaitingDeletions(other *Erasure) {
	for index := range c.Erasures {
		if erasure := &c.Erasures[index]; erasure.Phase == DeletingCopies && erasure.awaits(other) {
			c.setDeletionBounds(erasure)
			c.setErasurePhase(erasure, DeletingCopies)
		}
	}
}

// hasUnmaskedCopies reports whether derived data can keep values of the rows that e has masked. A repeat cannot find
// those.
func (e *Erasure) hasUnmaskedCopies() bool {
	return e.MaskedRows > 0 &&
		(e.HasOmittedValues || e.HasUnattributedMatches || e.LacksLabelScan || len(e.LabelMatches.ListUnexplained()) > 0)
}

// canMissCopiesOf reports whether earlier can have left a copy of a value that e would select, whatever their rules.
// The values of earlier are deleted, so they cannot be compared.
func (e *Erasure) canMissCopiesOf(earlier *Erasure) bool {
	isLimited := e.Selector.IsLimited()
	isKept := func(name string) bool { return isLimited || !slices.Contains(e.AttributeHashes, redact.HashKey(name)) }
	// Otherwise it masks every match in derived data, without a collected value.
	needsCollectedValues := isLimited || len(e.AttributeHashes) > 0
	hasKeptQuotes := earlier.HasOmittedValues || earlier.HasUnattributedMatches ||
		earlier.HasLongerAddresses && earlier.Selector.IsLimited()
	return earlier.MaskedRows > 0 && (earlier.LacksLabelScan || needsCollectedValues && hasKeptQuotes ||
		slices.ContainsFunc(earlier.LabelMatches.ListUnexplained(), isKept))
}

// findIncompletePredecessor returns the ID of an erasure that has masked some rows of erasure first, and can have left
// copies that erasure cannot find. It returns zero without one.
func (c *contents) findIncompletePredecessor(erasure *Erasure) uint64 {
	isEarlier := true // From model.Version070 on, a later erasure masks no row before erasure does.
	for index := range c.Erasures {
		other := &c.Erasures[index]
		isEarlier = isEarlier && other.ID != erasure.ID
		if other.ID == erasure.ID || other.Phase == ErasingRows || other.StartedAt > erasure.RowsMaskedAt ||
			!erasure.Selector.sharesRowsWith(&other.ChangedRows) {
			continue
		}
		if other.RuleDigest != 0 && other.RuleDigest == erasure.RuleDigest && other.hasUnmaskedCopies() ||
			c.ClusterVersion >= model.Version070 && isEarlier && erasure.canMissCopiesOf(other) {
			return other.ID
		}
	}
	return 0
}

// propagateCancel records in the running erasures that the values of canceled are deleted. It changes c.Erasures in place.
// Before model.Version060, canceled has neither AttributeHashes nor HasUnfinishedMatches.
func (c *contents) propagateCancel(canceled *Erasure) {
	for index := range c.Erasures {
		erasure := &c.Erasures[index]
		if !erasure.IsRunning() {
			continue
		}
		if c.hidesValues(canceled, erasure) && (erasure.Phase < DeletingCopies || c.hasDerivedRows(erasure)) {
			erasure.LacksEarlierValues = true
		}
		if erasure.canLackMatchesOf(canceled) && !erasure.HasOmittedMatches && erasure.Selector.IsLimited() {
			// A scan that has begun without HasOmittedMatches does not report the matches that it keeps.
			erasure.HasOmittedMatches, erasure.HasUnattributedMatches = true, erasure.MasksResults || erasure.Phase > ErasingRows
		}
	}
}

func (s *Selector) sharesRowsWith(other *Selector) bool {
	return s.Tenant == other.Tenant && s.Times.Overlaps(other.Times) &&
		(len(s.Signals) == 0 || slices.ContainsFunc(s.Signals, other.HasSignal)) &&
		(len(s.Services) == 0 || slices.ContainsFunc(s.Services, other.HasService))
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
	return e.Selector.sharesRowsWith(&other.Selector) &&
		slices.ContainsFunc(e.AttributeHashes, func(hash uint64) bool {
			return slices.Contains(other.AttributeHashes, hash)
		})
}
