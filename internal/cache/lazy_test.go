package cache

import (
	"errors"
	"testing"

	"github.com/epochstore/epochstore/internal/admission"
)

func TestLazyRepeatsOnlyAComputationThatPanicked(t *testing.T) {
	var lazy Lazy[int]
	expectedErr := errors.New("the request was cancelled")
	err := func() (err error) {
		defer admission.RecoverPanic(&err)
		lazy.Get(func() int { admission.Abort(expectedErr); return 1 })
		return nil
	}()
	if !errors.Is(err, expectedErr) {
		t.Fatalf("error=%v, expected %v", err, expectedErr)
	}
	for _, value := range []int{2, 3} {
		if actual := lazy.Get(func() int { return value }); actual != 2 {
			t.Errorf("Get() = %d, expected 2", actual)
		}
	}
}
