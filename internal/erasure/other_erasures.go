package erasure

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/redact"
)

// An erasure cannot collect the values that another has already masked. Only that one can mask their copies.

// checkOtherErasures fails while another erasure has collected a value of this one, and has not masked its copies.
func (s *step) checkOtherErasures(ctx context.Context) error {
	for _, other := range s.state.ListAwaitedErasures(&s.erasure) {
		isAwaited, err := s.canShareValues(ctx, &s.erasure, &other)
		if err != nil {
			return err
		}
		if isAwaited {
			return fmt.Errorf("erasure id=%016x, which has masked values of this one in rows, and not yet in derived data; "+
				"see its status", other.ID)
		}
	}
	return nil
}

// canShareValues reports whether erasure can select a value that the running erasure other has masked.
func (s *Service) canShareValues(ctx context.Context, erasure, other *catalog.Erasure) (bool, error) {
	// Without a limit, erasure masks every match in derived data, and needs only the result of a predecessor.
	canLackMatches := (other.HasOmittedMatches || other.HasOmittedValues) &&
		(erasure.Selector.IsLimited() || erasure.RuleDigest == other.RuleDigest)
	if erasure.LacksValuesOf(other) || canLackMatches {
		return true, nil
	}
	masker, err := s.getMasker(ctx, erasure)
	if err != nil {
		return false, err
	}
	if _, err := s.getMasker(ctx, other); err != nil { // It fetches the key.
		return false, err
	}
	record, err := s.keys.get(other.ID)
	if err != nil {
		return false, err
	}
	values, err := openValues(other.SealedValues, record.Key)
	return slices.ContainsFunc(values, func(value redact.AttributeValue) bool {
		return value.Kind != redact.KindCopy && masker.MaskString(value.Text) != value.Text
	}), err
}

// computeRuleDigest returns catalog.Erasure.RuleDigest. The order and the names of rules do not change it.
func computeRuleDigest(rules []redact.Rule) uint16 {
	texts := make([]string, len(rules))
	for index, rule := range rules {
		texts[index] = fmt.Sprintf("%q %t %q %d", rule.Pattern, rule.Luhn, strings.ToLower(rule.Value), redact.HashKey(rule.Attribute))
	}
	slices.Sort(texts)
	digest := sha256.Sum256([]byte(strings.Join(slices.Compact(texts), "\n")))
	return max(binary.BigEndian.Uint16(digest[:]), 1)
}
