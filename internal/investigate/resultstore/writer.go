package resultstore

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/avoidance"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/ingest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/shard"
)

const (
	// roundShardCount and roundTimeout bound the first round of attempts, and each later one gets as much more.
	roundShardCount = 4
	roundTimeout    = 2 * time.Second
	retryInterval   = 100 * time.Millisecond
	// The delay of a hedge is twice the usual latency of a write, within these bounds.
	minHedgeDelay, maxHedgeDelay = 15 * time.Millisecond, 500 * time.Millisecond
	// preferenceDuration is how long the leader of a hedge that has won gets the first attempts.
	preferenceDuration = 5 * time.Second
	// sourcesPerShard times the shard count of names leave a shard without a source with a probability of 1 in 3,000.
	sourcesPerShard = 8
)

// Writer commits a record to whichever shard is quickest. Several can commit it, so readers ignore a repeated key.
// It is safe for concurrent use.
type Writer struct {
	Catalog *catalog.State
	Self    model.NodeID
	Avoided *avoidance.List
	// Ingest is ingest.Service.Write.
	Ingest func(ctx context.Context, request ingest.Request) (ingest.Result, error)

	usualLatency atomic.Int64 // A moving average of the attempts that have won, in nanoseconds.
	preference   atomic.Pointer[preference]
}

type preference struct {
	leader    model.NodeID
	expiresAt time.Time
}

// Write is Ingest for a request without a source.
func (w *Writer) Write(ctx context.Context, request ingest.Request) (ingest.Result, error) {
	deadline := time.Now().Add(commitTimeout)
	for roundCount := 1; ; roundCount++ {
		timeout := time.Duration(roundCount) * roundTimeout
		roundContext, cancel := context.WithTimeout(ctx, timeout)
		result, err := w.writeRound(roundContext, request, w.selectShards(ctx, roundCount*roundShardCount))
		if err != nil && roundContext.Err() != nil && ctx.Err() == nil {
			err = model.Errorf(model.CodeUnavailable, "no commit within timeout=%s: %v", timeout, err)
		}
		cancel()
		if err == nil || !model.AsError(err).IsRetryable() || time.Now().After(deadline) ||
			admission.Sleep(ctx, retryInterval) != nil {
			return result, err
		}
	}
}

func (w *Writer) writeRound(ctx context.Context, request ingest.Request, shards []*catalog.Shard) (ingest.Result, error) {
	type outcome struct {
		result  ingest.Result
		index   int
		latency time.Duration
	}
	if len(shards) == 0 {
		return ingest.Result{}, model.Errorf(model.CodeUnavailable, "the cluster has no shards yet")
	}
	usualLatency := time.Duration(w.usualLatency.Load())
	options := admission.HedgeOptions{
		AttemptCount: len(shards), Delay: min(max(2*usualLatency, minHedgeDelay), maxHedgeDelay),
		IsFinal: func(err error) bool { return !model.AsError(err).IsRetryable() },
	}
	winner, err := admission.Hedge(ctx, options, func(ctx context.Context, attempt admission.Attempt) (outcome, error) {
		startedAt, request := time.Now(), request
		request.Source = w.findSource(request.Tenant, shards[attempt.Index].ID)
		result, err := w.Ingest(ctx, request)
		if err == nil && result.RejectedCount > 0 {
			err = model.Errorf(model.CodeUnavailable, "the record was rejected: %s", result.RejectedMessage)
		}
		return outcome{result, attempt.Index, time.Since(startedAt)}, err
	})
	if err == nil {
		const averagedCount = 8
		w.usualLatency.Store(int64(usualLatency + (min(winner.latency, maxHedgeDelay)-usualLatency)/averagedCount))
		if winner.index > 0 {
			w.preference.Store(&preference{shards[winner.index].Leader, time.Now().Add(preferenceDuration)})
		}
	}
	return winner.result, err
}

// selectShards returns up to limit shards, the likely quickest first. They have different leaders if that is possible.
// A shard that this node leads saves a round trip, and makes the request depend on no other single node.
func (w *Writer) selectShards(ctx context.Context, limit int) []*catalog.Shard {
	preferredLeader := w.Self
	if current := w.preference.Load(); current != nil && time.Now().Before(current.expiresAt) {
		preferredLeader = current.leader
	}
	type candidate struct {
		shard *catalog.Shard
		// The order is by these fields. leaderOrdinal counts the earlier candidates with the same leader.
		leaderOrdinal int
		penalty       avoidance.Penalty
		rank          uint32
	}
	var candidates []candidate
	countByLeader := map[model.NodeID]int{}
	for _, entry := range w.Catalog.ListShards() {
		if entry.IsPending() {
			continue
		}
		next := candidate{shard: entry, leaderOrdinal: countByLeader[entry.Leader]}
		next.penalty = w.Catalog.GetNode(entry.Leader).GetPenalty(w.Avoided)
		if admission.GetPeerLoad(ctx, entry.Leader).IsBehind() {
			next.penalty = max(next.penalty, avoidance.Slow)
		}
		if entry.Leader != preferredLeader {
			next.rank = rand.Uint32() | 1
		}
		candidates = append(candidates, next)
		countByLeader[entry.Leader]++
	}
	slices.SortFunc(candidates, func(a, b candidate) int {
		return cmp.Or(cmp.Compare(a.leaderOrdinal, b.leaderOrdinal), cmp.Compare(a.penalty, b.penalty),
			cmp.Compare(a.rank, b.rank))
	})
	shards := make([]*catalog.Shard, min(len(candidates), limit))
	for index := range shards {
		shards[index] = candidates[index].shard
	}
	return shards
}

// findSource returns the first source of tenant that routes to a shard, or else one of another shard.
func (w *Writer) findSource(tenant string, id model.ShardID) (source string) {
	for number := range sourcesPerShard * w.Catalog.GetShardCount() {
		if source = "results-" + strconv.Itoa(number); shard.LocateSource(w.Catalog, tenant, source).Shard == id {
			break
		}
	}
	return source
}
