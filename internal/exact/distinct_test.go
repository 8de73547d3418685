package exact

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/epochstore/epochstore/internal/wire"
)

func TestDistinctDoesNotDependOnOrderOrMerges(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, expectedCount := range []int{0, 1, MaxExactDistinctCount, MaxExactDistinctCount + 1, 14_000, 41_000, 700_000} {
		var whole, merged Distinct
		var parts [5]Distinct
		for range expectedCount {
			hash := random.Uint64()
			whole.AddHash(hash)
			for range 2 { // The parts overlap, and differ in size.
				parts[min(random.IntN(12), len(parts)-1)].AddHash(hash)
			}
		}
		for _, index := range random.Perm(len(parts)) {
			merged.MergeEncoded(new(wire.NewReader(parts[index].AppendEncoded(nil))))
		}
		tolerance := 0.0
		if expectedCount > MaxExactDistinctCount {
			tolerance = 0.025 * float64(expectedCount)
		}
		if count := whole.GetCount(); merged.GetCount() != count || math.Abs(float64(count)-float64(expectedCount)) > tolerance {
			t.Errorf("count=%d and merged count=%d, expected %d", count, merged.GetCount(), expectedCount)
		}
	}
}
