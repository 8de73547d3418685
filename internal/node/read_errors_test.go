package node

import (
	"errors"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/epochstore/epochstore/internal/consensus"
	"github.com/epochstore/epochstore/internal/wal"
)

func TestOnlyAPersistentReadErrorOfAWorkingDeviceIsAStaleDisk(t *testing.T) {
	directory := createMemberDirectory(t)
	for name, test := range map[string]struct {
		failureCount                 int
		probeDevice                  func() error
		expectsError, expectsDiscard bool
	}{
		"transient":     {failureCount: 10, probeDevice: directory.probeDevice},
		"device outage": {1000, func() error { return syscall.EIO }, true, false},
		"bad sector":    {1000, directory.probeDevice, true, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			err := retryRead(t.Context(), func() error {
				if test.failureCount--; test.failureCount >= 0 {
					return wal.ErrUnreadable
				}
				return nil
			}, test.probeDevice)
			if (err != nil) != test.expectsError || errors.Is(err, consensus.ErrStaleDisk) != test.expectsDiscard {
				t.Errorf("%s: err=%v, expected error=%t discard=%t", name, err, test.expectsError, test.expectsDiscard)
			}
		})
	}
}
