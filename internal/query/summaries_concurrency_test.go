package query

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

// recordedRead is the summaries that a node without cached ones returned right after the seal of snapshot.
type recordedRead struct {
	snapshot catalog.Snapshot
	services []string
	times    model.TimeRange
	encoded  []byte
}

func (r *recordedRead) checkRepeat(t *testing.T, engine *Engine) {
	summaries, err := engine.ReadSummaries(t.Context(), r.snapshot, r.services, r.times)
	var encoded []byte
	for _, minute := range slices.Concat(summaries...) {
		encoded = minute.AppendEncoded(encoded)
	}
	if err != nil || !bytes.Equal(encoded, r.encoded) {
		t.Errorf("snapshot=%s services=%q times=%v: the summaries changed, error=%v", r.snapshot.ID, r.services, r.times, err)
	}
}

// TestConcurrentSummaryReadsAreRepeatable overlaps the reads of several epochs with each other, with the follower, and
// with flushes, rewrites and expiries.
func TestConcurrentSummaryReadsAreRepeatable(t *testing.T) {
	const seedCount, epochCount, readsPerEpoch = 4, 25, 4
	for seed := range uint64(seedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 2))
			c := newTestCluster(t, random, Options{})
			cached, fresh := c.nodes[0].engine, c.nodes[1].engine
			cached.follower.minRows, c.wallTime = 1, recentNanos
			var reads []*recordedRead
			for range epochCount {
				start := random.Int64N(testSpanNanos / 2)
				read := &recordedRead{
					snapshot: c.seal(), services: summarizedServices[random.IntN(len(summarizedServices)):],
					times: model.TimeRange{Start: start, End: start + 1 + random.Int64N(testSpanNanos)},
				}
				fresh.ClearCaches()
				read.encoded, _ = readEncodedMinutes(t, fresh, read.snapshot, read.services, read.times)
				reads = append(reads, read)

				var readers sync.WaitGroup
				for range readsPerEpoch {
					repeated := reads[max(len(reads)-1-pickOne(random, 0, 0, 1, 2, 9), 0)]
					readers.Go(func() { repeated.checkRepeat(t, cached) })
				}
				readers.Go(func() {
					cached.follower.listedAt = cached.follower.listedAt.Add(-listingInterval)
					if err := cached.follower.followNewestEpoch(t.Context()); err != nil {
						t.Error(err)
					}
				})
				for range 4 {
					c.changeRandomly()
				}
				readers.Wait()
			}
		})
	}
}
