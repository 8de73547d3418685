package otlp

import (
	"math/rand/v2"
	"testing"
)

func TestOrdinalIndexEqualsMap(t *testing.T) {
	var index ordinalIndex
	random := rand.New(rand.NewPCG(1, 1))
	// With jitter=1 the times ascend, and with the greatest jitter they are in random order.
	for _, jitter := range []int64{1, 5, 10_000, 100, 1} {
		index.reset()
		expected := map[int64]int64{}
		for row := range int64(3000) {
			timeNanos := row/2 - random.Int64N(jitter)
			if actual := index.getOrdinal(timeNanos); actual != expected[timeNanos] {
				t.Fatalf("jitter=%d row=%d: ordinal=%d, expected %d", jitter, row, actual, expected[timeNanos])
			}
			index.setOrdinal(timeNanos, row+1)
			if expected[timeNanos] = row + 1; index.countTimes() != len(expected) {
				t.Fatalf("jitter=%d row=%d: time_count=%d, expected %d", jitter, row, index.countTimes(), len(expected))
			}
		}
	}
}
