package kernel

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/epochstore/epochstore/internal/admission"
)

// expiringContext is cancelled after a number of calls of Err.
type expiringContext struct {
	context.Context
	remainingCount int
}

func (c *expiringContext) Err() error {
	c.remainingCount--
	if c.remainingCount < 0 {
		return context.Canceled
	}
	return nil
}

func TestMatchOfALongTextIsInterruptible(t *testing.T) {
	expression, err := CompileRegex(`[a-z].{40}[0-9]$`)
	if err != nil || expression.getAutomaton() != nil {
		t.Fatalf("err=%v, or the expression has an automaton", err)
	}
	text := append(bytes.Repeat([]byte("a\xff"), 50_000), "a7"...)
	if !expression.Match(t.Context(), append(slices.Clip(text), "77"...)) {
		t.Error("the text does not match")
	}
	err = admission.Run(&expiringContext{t.Context(), 100}, func(ctx context.Context) error {
		expression.Match(ctx, text)
		return nil
	})
	if !errors.Is(err, context.Canceled) {
		t.Errorf("err=%v, expected a cancellation during the match", err)
	}
}
