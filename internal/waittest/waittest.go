// Package waittest lets a test wait for a condition instead of a duration.
package waittest

import (
	"fmt"
	"testing"
	"time"
)

// The interval between two checks is a twentieth of the elapsed time, within these limits.
const minPollInterval, maxPollInterval = 100 * time.Microsecond, 250 * time.Millisecond

// WaitForSuccess calls check until it returns nil. After timeout, it fails t with the last error.
func WaitForSuccess(t testing.TB, timeout time.Duration, check func() error) {
	t.Helper()
	startTime := time.Now()
	for err := check(); err != nil; err = check() {
		elapsedTime := time.Since(startTime)
		if elapsedTime > timeout {
			t.Fatalf("after timeout=%s: %v", timeout, err)
		}
		time.Sleep(min(max(elapsedTime/20, minPollInterval), maxPollInterval))
	}
}

// WaitUntil is WaitForSuccess for a condition, which description names in the failure.
func WaitUntil(t testing.TB, timeout time.Duration, description string, isSatisfied func() bool) {
	t.Helper()
	WaitForSuccess(t, timeout, func() error {
		if !isSatisfied() {
			return fmt.Errorf("condition=%q is false", description)
		}
		return nil
	})
}
