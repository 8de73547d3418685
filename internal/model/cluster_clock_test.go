package model

import (
	"testing"
	"time"
)

func TestClusterClockReplacesAWrongLocalClock(t *testing.T) {
	for _, offset := range []time.Duration{-3 * time.Hour, 0, 3 * time.Hour} {
		var clock ClusterClock
		clock.SetTime(time.Now().Add(offset).UnixNano())
		if actual := time.Until(clock.GetTime()).Round(time.Hour); actual != offset {
			t.Errorf("the clock is ahead by offset=%s, expected %s", actual, offset)
		}
	}
}
