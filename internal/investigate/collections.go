package investigate

import (
	"context"
	"iter"

	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/internal/admission"
)

// maxConcurrentSteps bounds the goroutines of one step of one investigation.
const maxConcurrentSteps = 32

// runConcurrently calls run for each index below count and returns the first error.
func runConcurrently(ctx context.Context, count int, run func(ctx context.Context, index int) error) error {
	if count == 1 {
		return run(ctx, 0)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentSteps)
	for index := range count {
		group.Go(func() (err error) {
			defer admission.RecoverPanic(&err)
			return run(ctx, index)
		})
	}
	return group.Wait()
}

// runTogether is runConcurrently for different steps.
func runTogether(ctx context.Context, steps ...func(context.Context) error) error {
	return runConcurrently(ctx, len(steps), func(ctx context.Context, index int) error { return steps[index](ctx) })
}

// splitRuns iterates over the maximal runs of elements with equal keys.
func splitRuns[Element any, Key comparable](elements []Element, getKey func(Element) Key) iter.Seq[[]Element] {
	return func(yield func([]Element) bool) {
		for start := 0; start < len(elements); {
			end, key := start+1, getKey(elements[start])
			for end < len(elements) && getKey(elements[end]) == key {
				end++
			}
			if !yield(elements[start:end]) {
				return
			}
			start = end
		}
	}
}
