package cache

import (
	"sync"
	"sync/atomic"
)

// Lazy is a value that its first reader computes. Unlike with sync.Once, a computation that panics stores nothing, so the
// next reader repeats it. The zero value is ready for concurrent use.
type Lazy[Value any] struct {
	isComputed atomic.Bool
	mutex      sync.Mutex
	value      Value
}

// Get returns the result of the first call of compute that has returned.
func (l *Lazy[Value]) Get(compute func() Value) Value {
	if l.isComputed.Load() {
		return l.value
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.isComputed.Load() {
		l.value = compute()
		l.isComputed.Store(true)
	}
	return l.value
}
