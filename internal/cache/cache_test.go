package cache

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

func TestEvictsLeastRecentlyUsed(t *testing.T) {
	c := New[string, int](2 * (entryOverheadBytes + 10))
	c.Put("a", 1, 10)
	c.Put("b", 2, 10)
	c.Get("a")
	c.Put("c", 3, 10)
	c.Put("oversized", 4, 1000)
	for key, expected := range map[string]bool{"a": true, "b": false, "c": true, "oversized": false} {
		if _, isFound := c.Get(key); isFound != expected {
			t.Errorf("Get(%q) found=%t, expected %t", key, isFound, expected)
		}
	}
}

func TestComputesOncePerKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := New[int, int](1 << 20)
		release := make(chan struct{})
		var computedCount atomic.Int64
		var group sync.WaitGroup
		for first := range 8 {
			group.Go(func() {
				keys := []int{first, first + 1, first + 2, first}
				values, err := c.GetOrComputeBatch(t.Context(), keys,
					func(_ context.Context, indexes []int) ([]Sized[int], error) {
						<-release
						var results []Sized[int]
						for _, index := range indexes {
							computedCount.Add(1)
							results = append(results, Sized[int]{Value: keys[index]})
						}
						return results, nil
					})
				if err != nil || !slices.Equal(values, keys) {
					t.Errorf("values=%v err=%v, expected %v", values, err, keys)
				}
			})
		}
		synctest.Wait()
		close(release)
		group.Wait()
		if computedCount.Load() != 10 {
			t.Errorf("computed_count=%d, expected 10", computedCount.Load())
		}
	})
}

func TestWaiterSurvivesCancelledCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := New[string, int](1 << 20)
		ctx, cancel := context.WithCancel(t.Context())
		var group sync.WaitGroup
		group.Go(func() {
			_, err := c.GetOrCompute(ctx, "key", func(ctx context.Context) (int, int64, error) {
				<-ctx.Done()
				return 0, 0, ctx.Err()
			})
			if !errors.Is(err, context.Canceled) {
				t.Errorf("first caller: err=%v, expected context.Canceled", err)
			}
		})
		synctest.Wait()
		group.Go(func() {
			value, err := c.GetOrCompute(t.Context(),
				"key", func(context.Context) (int, int64, error) { return 7, 0, nil })
			if value != 7 || err != nil {
				t.Errorf("waiter: value=%d err=%v, expected 7", value, err)
			}
		})
		synctest.Wait()
		cancel()
		group.Wait()
	})
}

func TestDoesNotCacheErrors(t *testing.T) {
	c := New[string, int](1 << 20)
	expected := errors.New("read failed")
	_, err := c.GetOrCompute(t.Context(), "key", func(context.Context) (int, int64, error) { return 0, 0, expected })
	if !errors.Is(err, expected) {
		t.Fatalf("err=%v, expected %v", err, expected)
	}
	if _, isFound := c.Get("key"); isFound {
		t.Error("the failed computation was cached")
	}
}
