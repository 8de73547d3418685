package logql

import (
	"context"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/dfa"
	"github.com/epochstore/epochstore/internal/model"
)

const (
	rowsPerYield = 16
	// maxMatchSteps keeps a match that cannot be interrupted within about a second.
	maxMatchSteps = 100_000_000
	// reservationStepBytes keeps the charge for each line off the mutex of the node's pool.
	reservationStepBytes = 64 << 10
)

// textLimit is the length of the longest text to which a regular expression may be applied.
type textLimit int

func computeTextLimit(pattern string) (textLimit, error) {
	var budget dfa.Budget
	err := budget.Add(pattern)
	return textLimit(maxMatchSteps / max(budget.GetSize(), 1)), err
}

// checkText returns text, or calls admission.Abort if it is too long.
func (l textLimit) checkText(text string) string {
	if len(text) > int(l) {
		admission.Abort(model.Errorf(model.CodeInvalidArgument,
			"a line or label has size_bytes=%d, above limit_bytes=%d for a regular expression of this size", len(text),
			l))
	}
	return text
}

// compileMatcher returns matcher.Matches within its textLimit.
func compileMatcher(matcher *labels.Matcher) func(string) bool {
	if matcher.Type == labels.MatchEqual || matcher.Type == labels.MatchNotEqual || len(matcher.SetMatches()) > 0 {
		return matcher.Matches
	}
	limit, _ := computeTextLimit(matcher.Value) // The parser has checked the size.
	return func(value string) bool { return matcher.Matches(limit.checkText(value)) }
}

// growingReservation is the memory of a structure that grows in small steps.
type growingReservation struct {
	*admission.Account
	reservedBytes int64
}

func newGrowingReservation(ctx context.Context) *growingReservation {
	return &growingReservation{Account: admission.NewAccount(ctx)}
}

// growTo reserves sizeBytes, rounded up so that the total does not depend on earlier sizes.
func (r *growingReservation) growTo(sizeBytes int64) error {
	if sizeBytes <= r.reservedBytes {
		return nil
	}
	sizeBytes = (sizeBytes + reservationStepBytes - 1) &^ (reservationStepBytes - 1)
	addedBytes := sizeBytes - r.reservedBytes
	r.reservedBytes = sizeBytes
	return r.Reserve(addedBytes)
}
