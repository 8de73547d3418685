package query

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/summary"
)

var (
	summarizedServices = []string{"a", "b", "c"}
	firstMinute        = model.TimeRange{End: summary.MinuteNanos}
	summarizedTimes    = model.TimeRange{End: testSpanNanos}
)

func (c *testCluster) appendRandomBatch(shardID model.ShardID, startNanos int64) {
	signal := pickOne(c.random, model.Signals[:]...)
	c.appendBatch(shardID, blocktest.Build("tenant", signal, generateRows(c.random, signal, startNanos)...))
}

func (c *testCluster) flushAll() {
	for shardID := range model.ShardID(testShardCount) {
		for c.state.GetShard(shardID).FlushedIndex < uint64(len(c.logs[shardID])) {
			c.flush(shardID)
		}
	}
}

// changeRandomly appends a batch, flushes, rewrites or expires a part.
func (c *testCluster) changeRandomly() {
	shardID := model.ShardID(c.random.IntN(testShardCount))
	switch action := c.random.IntN(23); {
	case action < 12:
		c.appendRandomBatch(shardID, c.random.Int64N(testSpanNanos/second)*second)
	case action < 20:
		c.flush(shardID)
	case action < 22:
		c.rewrite()
	default:
		if live := c.state.ListParts((*catalog.Part).IsLive); len(live) > 0 {
			c.apply(catalog.Command{Rewrite: &catalog.RewriteCommand{Inputs: []model.PartID{pickOne(c.random, live...).ID}}})
		}
	}
}

// readEncodedMinutes returns the encoding of every summary, and the number of parts that were opened for them.
func readEncodedMinutes(t *testing.T, engine *Engine, snapshot catalog.Snapshot, services []string, times model.TimeRange) (encoded []byte, partCount int64) {
	t.Helper()
	var statistics Statistics
	summaries, err := engine.ReadSummaries(WithStatistics(t.Context(), &statistics), snapshot, services, times)
	if err != nil {
		t.Fatal(err)
	}
	for _, minute := range slices.Concat(summaries...) {
		encoded = minute.AppendEncoded(encoded)
	}
	return encoded, statistics.Get(CounterParts)
}

// TestUpdatedSummariesEqualFreshOnes compares a node that has cached every earlier epoch with one that has cached nothing.
func TestUpdatedSummariesEqualFreshOnes(t *testing.T) {
	const seedCount, stepCount = 16, 200
	for seed := range uint64(seedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 1))
			c := newTestCluster(t, random, Options{})
			history := []catalog.Snapshot{c.seal()}
			for range stepCount {
				switch action := random.IntN(40); {
				case action < 23:
					c.changeRandomly()
				case action < 30:
					history = append(history, c.seal())
				default:
					snapshot := history[max(len(history)-1-pickOne(random, 0, 0, 0, 1, 7), 0)]
					services := summarizedServices[random.IntN(2):]
					c.nodes[1].engine.ClearCaches()
					expected, _ := readEncodedMinutes(t, c.nodes[1].engine, snapshot, services, summarizedTimes)
					if actual, _ := readEncodedMinutes(t, c.nodes[0].engine, snapshot, services, summarizedTimes); !bytes.Equal(actual, expected) {
						t.Fatalf("the updated summaries of snapshot=%s differ from fresh ones", snapshot.ID)
					}
				}
			}
		})
	}
}

func TestEachFlushIsReadOnce(t *testing.T) {
	c := newTestCluster(t, rand.New(rand.NewPCG(1, 0)), Options{})
	requirePartCount := func(step string, expected int64) {
		t.Helper()
		if _, actual := readEncodedMinutes(t, c.nodes[0].engine, c.seal(), summarizedServices, firstMinute); actual != expected {
			t.Fatalf("%s: part_count=%d, expected %d", step, actual, expected)
		}
	}
	for index := range 6 {
		c.appendRandomBatch(model.ShardID(index%testShardCount), 0)
		c.flushAll()
		requirePartCount("after a flush", 1)
	}
	for range 4 {
		c.rewrite()
		requirePartCount("after a rewrite", 0)
	}
}

func TestFollowerPrefetchesOnlyBusyTenants(t *testing.T) {
	for _, isBusy := range []bool{false, true} {
		c := newTestCluster(t, rand.New(rand.NewPCG(2, 0)), Options{})
		for index := range 12 {
			c.appendRandomBatch(model.ShardID(index%testShardCount), 0)
		}
		c.flushAll()
		c.wallTime = 2*summary.MinuteNanos - 1
		snapshot := c.seal()
		for _, node := range c.nodes {
			if isBusy {
				node.engine.follower.minRows = 1
			}
			if err := node.engine.follower.followNewestEpoch(t.Context()); err != nil {
				t.Fatal(err)
			}
		}
		for index, home := range c.nodes[0].engine.FindHomeNodes("tenant", summarizedServices) {
			_, partCount := readEncodedMinutes(t, c.nodes[home.ID-1].engine, snapshot, summarizedServices[index:index+1], firstMinute)
			if (partCount == 0) != isBusy {
				t.Errorf("is_busy=%t service=%s: part_count=%d", isBusy, summarizedServices[index], partCount)
			}
		}
	}
}
