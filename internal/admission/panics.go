package admission

import (
	"log/slog"
	"runtime/debug"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

// The panics that RecoverPanic has stopped in this process.
var (
	panicCount    atomic.Int64
	lastPanicTime atomic.Pointer[time.Time]
)

// GetPanicCount returns the number of panics that RecoverPanic has stopped in this process.
func GetPanicCount() int64 { return panicCount.Load() }

// HasPanickedWithin reports whether the last panic of GetPanicCount is younger than maxAge.
func HasPanickedWithin(maxAge time.Duration) bool {
	panicTime := lastPanicTime.Load()
	return panicTime != nil && time.Since(*panicTime) < maxAge
}

// abortion is the panic value of Abort.
type abortion struct{ error }

// Abort unwinds the goroutine to the nearest RecoverPanic, which returns err. It is for an error of Yield or Reserve in
// a callback that cannot return one.
func Abort(err error) { panic(abortion{err}) }

// RecoverPanic, when deferred, turns a panic into an error. Without it, a request that triggers a bug would stop each
// node that it fails over to.
func RecoverPanic(err *error) {
	switch cause := recover().(type) {
	case nil:
	case abortion:
		*err = cause.error
	default:
		panicCount.Add(1)
		lastPanicTime.Store(new(time.Now()))
		slog.Error("a request panicked", "cause", cause, "stack", string(debug.Stack()))
		*err = model.Errorf(model.CodeUnavailable, "internal error, whose stack is in the node's log: %v", cause)
	}
}
