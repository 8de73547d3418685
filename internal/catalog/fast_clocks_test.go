package catalog

import (
	"testing"
	"time"
)

func TestClocksThatAreAheadForWeeksExpireNothingEarly(t *testing.T) {
	const offset, age = 500 * day, 29 * day // The retention is 30 days.
	f := newFixtureWithClockOffset(t, 0)
	f.importCurrentPart() // Without records, the retention clock follows the wall clocks at once.
	f.sealWithClockOffset(time.Hour, offset)
	if f.isExpired(age, offset) {
		t.Fatalf("a part of age=%s expires at once", age)
	}
	for range 21 * 24 {
		f.sealWithClockOffset(time.Hour, offset)
	}
	if f.isExpired(age, offset) {
		t.Errorf("a part of age=%s expires; the retention clock is ahead by %s", age,
			time.Duration(f.state.GetRetentionTime()-f.getTrueTime()))
	}
}
