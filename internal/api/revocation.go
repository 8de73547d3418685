package api

import (
	"context"
	"errors"
	"time"
)

const reauthenticationInterval = time.Second

// revocationError is the cause of a context whose request has lost its authorization.
type revocationError struct{ error }

func (e revocationError) Unwrap() error { return e.error }

// GetRevocation returns the authentication error that has canceled the context of a request, or nil.
func GetRevocation(ctx context.Context) error {
	revocation, _ := errors.AsType[revocationError](context.Cause(ctx))
	return revocation.error
}

// CancelOnRevocation returns a context that ends when authenticate, which it calls periodically, fails.
// A request that ends before the first call costs no goroutine.
func CancelOnRevocation(parent context.Context, authenticate func() error) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	timer := time.AfterFunc(reauthenticationInterval, func() {
		for ctx.Err() == nil {
			if err := authenticate(); err != nil {
				cancel(revocationError{err})
			}
			select {
			case <-time.After(reauthenticationInterval):
			case <-ctx.Done():
			}
		}
	})
	return ctx, func() {
		timer.Stop()
		cancel(nil)
	}
}
