package node

import (
	"context"
	"testing"

	"github.com/epochstore/epochstore/internal/catalog"
)

func TestLogIsPurgedOnceAfterAnExpiryWhileItIsIdle(t *testing.T) {
	var expiredTimes map[string]catalog.SignalTimes
	var logBytes int64
	var isFull, isPurged bool
	purger := idleLogPurger{
		listExpiredTimes: func() map[string]catalog.SignalTimes { return expiredTimes },
		getLogBytes:      func() int64 { return logBytes }, hasFreeSpace: func() bool { return !isFull },
		purgeLog: func(context.Context) error {
			isPurged = true
			return nil
		},
	}
	for _, step := range []struct {
		name                    string
		expiredTime, addedBytes int64
		isFull, expectsPurge    bool
	}{
		{name: "no expiry"},
		{name: "busy", expiredTime: 1, addedBytes: maxIdleLogBytes + 1},
		{name: "full disk", expiredTime: 1, isFull: true},
		{name: "idle", expiredTime: 1, addedBytes: 1000, expectsPurge: true},
		{name: "no further expiry", expiredTime: 1},
		{name: "next expiry", expiredTime: 2, expectsPurge: true},
	} {
		if step.expiredTime != 0 {
			expiredTimes = map[string]catalog.SignalTimes{"tenant": {step.expiredTime}}
		}
		logBytes, isFull, isPurged = logBytes+step.addedBytes, step.isFull, false
		if err := purger.purgeIfDue(t.Context()); err != nil || isPurged != step.expectsPurge {
			t.Errorf("step=%q has is_purged=%v and error=%v, expected %v", step.name, isPurged, err, step.expectsPurge)
		}
	}
}
