// Package cache is a byte-limited LRU cache with at most one computation in flight per key.
//
// Invariants:
//   - The sum of the entries' sizes never exceeds the limit.
//   - Errors are not cached.
//   - The cancellation or refusal of one caller never fails another: a waiter repeats an abandoned computation itself.
package cache

import (
	"context"
	"sync"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/model"
)

// entryOverheadBytes approximates the memory of an entry and its map slot. It is added to every size.
const entryOverheadBytes = 160

// Cache maps keys to immutable values. It is safe for concurrent use.
type Cache[Key comparable, Value any] struct {
	limitBytes int64

	mutex        sync.Mutex
	entries      map[Key]*entry[Key, Value]
	computations map[Key]*computation[Value]
	recency      entry[Key, Value] // Sentinel of a circular list; recency.next is the most recently used entry.
	statistics   Statistics
}

// Statistics describes the contents and the lookups of a Cache.
type Statistics struct {
	SizeBytes  int64
	EntryCount int
	HitCount   int64 // Includes lookups that joined a computation in flight.
	MissCount  int64
}

// Sized is a value and the memory that it and its key retain.
type Sized[Value any] struct {
	Value     Value
	SizeBytes int64
}

type entry[Key comparable, Value any] struct {
	key Key
	Sized[Value]
	previous, next *entry[Key, Value]
}

// computation is one call of a compute function. Its fields are immutable once done is closed.
type computation[Value any] struct {
	done      chan struct{}
	value     Value
	err       error
	abandoned bool // Its caller was cancelled, was refused or panicked, so there is no result to share.
}

// New returns an empty Cache that holds at most limitBytes.
func New[Key comparable, Value any](limitBytes int64) *Cache[Key, Value] {
	c := &Cache[Key, Value]{limitBytes: limitBytes, computations: map[Key]*computation[Value]{}}
	c.Clear()
	return c
}

// Get returns the cached value of key. It does not wait for a computation in flight.
func (c *Cache[Key, Value]) Get(key Key) (value Value, isFound bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	value, isFound = c.getLocked(key)
	if !isFound {
		c.statistics.MissCount++
	}
	return value, isFound
}

// Contains reports whether key is cached, without counting as a use.
func (c *Cache[Key, Value]) Contains(key Key) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_, isFound := c.entries[key]
	return isFound
}

// Put stores value, evicting the least recently used entries. A value above the limit is not stored.
func (c *Cache[Key, Value]) Put(key Key, value Value, sizeBytes int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.putLocked(key, Sized[Value]{value, sizeBytes})
}

// Remove deletes the entry of key, if any. A computation in flight still stores its result.
func (c *Cache[Key, Value]) Remove(key Key) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.removeLocked(key)
}

// Clear deletes all entries.
func (c *Cache[Key, Value]) Clear() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.entries = map[Key]*entry[Key, Value]{}
	c.recency.previous, c.recency.next = &c.recency, &c.recency
	c.statistics.SizeBytes = 0
}

// GetStatistics returns the current Statistics.
func (c *Cache[Key, Value]) GetStatistics() Statistics {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	statistics := c.statistics
	statistics.EntryCount = len(c.entries)
	return statistics
}

// GetOrCompute returns the cached value of key, waits for its computation in flight, or calls compute on the
// calling goroutine and stores the result. compute must not request the same key.
func (c *Cache[Key, Value]) GetOrCompute(
	ctx context.Context, key Key, compute func(context.Context) (value Value, sizeBytes int64, err error),
) (Value, error) {
	c.mutex.Lock()
	value, isFound := c.getLocked(key)
	c.mutex.Unlock()
	if isFound {
		return value, nil
	}
	values, err := c.GetOrComputeBatch(ctx, []Key{key}, func(ctx context.Context, _ []int) ([]Sized[Value], error) {
		value, sizeBytes, err := compute(ctx)
		return []Sized[Value]{{value, sizeBytes}}, err
	})
	if err != nil {
		return value, err
	}
	return values[0], nil
}

// GetOrComputeBatch is GetOrCompute for several keys, and returns one value per key. compute receives the ascending
// indexes into keys of those that are neither cached nor in flight, and returns one result for each. It is called
// again if another caller abandons a computation. Batches cannot deadlock, because each computes before it waits.
func (c *Cache[Key, Value]) GetOrComputeBatch(
	ctx context.Context, keys []Key, compute func(ctx context.Context, indexes []int) ([]Sized[Value], error),
) ([]Value, error) {
	values := make([]Value, len(keys))
	var computations []*computation[Value] // By index into keys; nil where the value is known.
	for isFirstAttempt, isComplete := true, false; !isComplete; isFirstAttempt = false {
		var claimedIndexes []int
		c.mutex.Lock()
		for index, key := range keys {
			if !isFirstAttempt && computations[index] == nil {
				continue
			}
			if value, isFound := c.getLocked(key); isFound {
				values[index] = value
				if computations != nil {
					computations[index] = nil
				}
				continue
			}
			if computations == nil {
				computations = make([]*computation[Value], len(keys))
			}
			computations[index] = c.computations[key]
			if computations[index] != nil {
				c.statistics.HitCount++
				continue
			}
			c.statistics.MissCount++
			computations[index] = &computation[Value]{done: make(chan struct{}), abandoned: true}
			c.computations[key] = computations[index]
			claimedIndexes = append(claimedIndexes, index)
		}
		c.mutex.Unlock()
		if len(claimedIndexes) > 0 {
			if err := c.runComputation(ctx, keys, claimedIndexes, compute); err != nil {
				return nil, err
			}
		}
		var err error
		isComplete, err = waitForComputations(ctx, computations, values)
		if err != nil {
			return nil, err
		}
	}
	return values, nil
}

// runComputation calls compute for the claimed keys and releases their waiters, also if compute panics.
func (c *Cache[Key, Value]) runComputation(
	ctx context.Context, keys []Key, claimedIndexes []int, compute func(context.Context, []int) ([]Sized[Value], error),
) (err error) {
	var results []Sized[Value]
	isAbandoned := true
	defer func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		for position, index := range claimedIndexes {
			ownComputation := c.computations[keys[index]]
			delete(c.computations, keys[index])
			ownComputation.err, ownComputation.abandoned = err, isAbandoned
			if err == nil && !isAbandoned {
				ownComputation.value = results[position].Value
				c.putLocked(keys[index], results[position])
			}
			close(ownComputation.done)
		}
	}()
	results, err = compute(ctx, claimedIndexes)
	isAbandoned = err != nil && (ctx.Err() != nil || model.HasCode(err, model.CodeRateLimited) ||
		admission.IsOverRequestLimit(err))
	return err
}

// waitForComputations copies each result into values and clears its computation. It reports whether none was abandoned.
func waitForComputations[Value any](
	ctx context.Context, computations []*computation[Value], values []Value,
) (bool, error) {
	isComplete := true
	for index, pending := range computations {
		if pending == nil {
			continue
		}
		if err := admission.WaitForClose(ctx, pending.done); err != nil {
			return false, err
		}
		switch {
		case pending.abandoned:
			isComplete = false
		case pending.err != nil:
			return false, pending.err
		default:
			values[index], computations[index] = pending.value, nil
		}
	}
	return isComplete, nil
}

func (c *Cache[Key, Value]) getLocked(key Key) (value Value, isFound bool) {
	cachedEntry, isFound := c.entries[key]
	if !isFound {
		return value, false
	}
	c.statistics.HitCount++
	cachedEntry.unlink()
	cachedEntry.linkAfter(&c.recency)
	return cachedEntry.Value, true
}

func (c *Cache[Key, Value]) putLocked(key Key, value Sized[Value]) {
	c.removeLocked(key)
	value.SizeBytes += entryOverheadBytes
	if value.SizeBytes > c.limitBytes {
		return
	}
	for c.statistics.SizeBytes+value.SizeBytes > c.limitBytes {
		c.removeLocked(c.recency.previous.key)
	}
	newEntry := &entry[Key, Value]{key: key, Sized: value}
	newEntry.linkAfter(&c.recency)
	c.entries[key] = newEntry
	c.statistics.SizeBytes += value.SizeBytes
}

func (c *Cache[Key, Value]) removeLocked(key Key) {
	if cachedEntry, isFound := c.entries[key]; isFound {
		cachedEntry.unlink()
		delete(c.entries, key)
		c.statistics.SizeBytes -= cachedEntry.SizeBytes
	}
}

func (e *entry[Key, Value]) unlink() { e.previous.next, e.next.previous = e.next, e.previous }

func (e *entry[Key, Value]) linkAfter(previous *entry[Key, Value]) {
	e.previous, e.next = previous, previous.next
	e.previous.next, e.next.previous = e, e
}
