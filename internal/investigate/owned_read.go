package investigate

import (
	"context"
	"encoding/json"
	"unsafe"

	"github.com/fxamacker/cbor/v2"
	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/investigate/attribution"
	"github.com/epochstore/epochstore/internal/investigate/callgraph"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/rollup"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/wire"
)

// ownedRead reduces raw rows to a small result on the owner of a service. All investigations of an incident thus share
// the cached rows of one node, whichever nodes coordinate them. Any node computes the same result.
type ownedRead[Task, Result any] struct {
	method string // Ends in a version, which changes with the types or the statistics.
	// run returns an encoded Result.
	run func(r reader, ctx context.Context, task Task) (cbor.RawMessage, error)
}

var (
	traceRead    = ownedRead[traceTask, traceResult]{"investigate.trace.2", reader.traceSample}
	contrastRead = ownedRead[contrastTask, attribution.Contrast]{"investigate.contrast.3", reader.contrastSample}
	queueRead    = ownedRead[queueTask, queueResult]{"investigate.queue.2", reader.joinDeliveries}
	callsRead    = ownedRead[callsTask, [2][]callgraph.Call]{"investigate.calls.1", reader.findCalls}
	queryRead    = ownedRead[[]json.RawMessage, [][]query.Row]{"investigate.queries.1", reader.executeQueries}
)

func (o ownedRead[Task, Result]) getStep() remoteStep[cbor.RawMessage] {
	run := func(r reader, ctx context.Context, request servicesTask) ([]cbor.RawMessage, error) {
		var task Task
		if err := wire.Unmarshal(request.Argument, &task); err != nil {
			return nil, err
		}
		encodedMessage, err := o.run(r, ctx, task)
		return []cbor.RawMessage{encodedMessage}, err
	}
	return remoteStep[cbor.RawMessage]{o.method, run}
}

func (o ownedRead[Task, Result]) register(e *Engine) { o.getStep().register(e) }

func (o ownedRead[Task, Result]) runOnOwner(
	ctx context.Context, r reader, service string, task Task,
) (decodedResult Result, err error) {
	request := servicesTask{Services: []string{service}, Argument: wire.Marshal(task)}
	const hedgeDelay = 10 * stragglerDelay // The standby has to read the rows again.
	encodedMessages, err := o.getStep().dispatchTask(ctx, r, request, hedgeDelay)
	if err == nil {
		err = wire.Unmarshal(encodedMessages[0], &decodedResult)
	}
	return decodedResult, err
}

// readKey identifies a read and the exact rows that it covers, so that no cached value is ever stale.
type readKey struct {
	request xxh3.Uint128
	rows    [2]rowsID // One for each window.
}

// rowsID identifies the rows that a known selection has under a snapshot.
type rowsID struct {
	generation
	rowCount int64        // Unlike stored, it outlasts flushes and merges.
	stored   query.RowsID // Set instead of rowCount if the rollups lack the count.
}

// generation identifies the snapshots between which rows are only added. It is part of every key that snapshots share.
type generation struct {
	tenant string
	// clusterVersion selects the query rules, such as whether a pair of Prometheus servers counts once.
	clusterVersion model.ClusterVersion
	maskEpoch      model.EpochNumber // An erasure changes rows, and keeps their count.
	recoveryEpoch  model.EpochNumber // A recovery removes rows, which others can replace.
}

func (r reader) getGeneration() generation {
	epoch := r.snapshot.Epoch
	return generation{r.snapshot.Tenant, epoch.ClusterVersion, r.Rollups.FindLastMaskEpoch(r.snapshot), epoch.RecoveryEpoch}
}

func (r reader) identifyRows(
	ctx context.Context, signal model.Signal, services []string, times model.TimeRange,
) (rowsID, error) {
	if signal == model.Metrics {
		times = query.AddReplicaMargin(times)
	}
	return r.identifyRowsWithoutMargin(ctx, signal, services, times)
}

func (r reader) identifyRowsWithoutMargin(
	ctx context.Context, signal model.Signal, services []string, times model.TimeRange,
) (rowsID, error) {
	key, err := r.buildRowCountKey(ctx, signal, services, times)
	if err != nil {
		return rowsID{}, err
	}
	id, err := r.rowCounts.GetOrCompute(ctx, key, func(ctx context.Context) (id rowsID, _ int64, _ error) {
		rowCount, isKnown, err := r.Rollups.CountStoredRows(ctx, r.snapshot, signal, services, times)
		if isKnown {
			id = rowsID{generation: r.getGeneration(), rowCount: rowCount}
		}
		return id, int64(unsafe.Sizeof(id)), err
	})
	if err == nil && id == (rowsID{}) {
		id.generation = r.getGeneration()
		id.stored, err = r.Queries.IdentifyRows(ctx, r.snapshot, signal, services, times)
	}
	return id, err
}

// rowCountKey identifies a selection of rows in all snapshots between which the rollups know it to be unchanged.
type rowCountKey struct {
	generation
	selection xxh3.Uint128
	version   rollup.Version // Zero if selection has the epoch.
}

// buildRowCountKey takes no CPU slot, so the owner of a single service validates a cached result without any wait.
func (r reader) buildRowCountKey(
	ctx context.Context, signal model.Signal, services []string, times model.TimeRange,
) (rowCountKey, error) {
	if len(services) != 1 || times.IsEmpty() || times.Intersect(summary.ValidTimes) != times {
		return rowCountKey{selection: r.hashWithEpoch(signal, services, times)}, nil
	}
	partitions := []rollup.Partition{rollup.GetPartition(r.snapshot.Tenant, services[0])}
	versions, err := r.Rollups.GetVersions(ctx, r.snapshot, partitions, summary.Grids{summary.NewGrid(times, summary.BucketNanos)})
	if err != nil {
		return rowCountKey{}, err
	}
	return rowCountKey{r.getGeneration(), xxh3.Hash128(wire.Marshal([]any{signal, services, times})), versions[0]}, nil
}

// hashWithEpoch returns a key for a function of arguments and the snapshot.
func (r reader) hashWithEpoch(arguments ...any) xxh3.Uint128 {
	return xxh3.Hash128(wire.Marshal(append(arguments, r.snapshot.Tenant, r.snapshot.Epoch.Number, r.snapshot.Epoch.RecoveryEpoch)))
}

// getEncodedResult returns the encoding of the result of compute, which it shares with all callers of the same key.
func (e *Engine) getEncodedResult(
	ctx context.Context, key readKey, compute func(context.Context) (any, error),
) (cbor.RawMessage, error) {
	return e.results.GetOrCompute(ctx, key,
		func(ctx context.Context) (encodedMessage cbor.RawMessage, _ int64, _ error) {
			result, err := compute(ctx)
			if err == nil {
				encodedMessage = wire.Marshal(result)
			}
			return encodedMessage, int64(cap(encodedMessage)), err
		})
}

// ClearCaches empties the cache of samples and query results.
func (e *Engine) ClearCaches() {
	e.samples.Clear()
	e.results.Clear()
	e.selections.Clear()
	e.rowCounts.Clear()
	e.rateChanges.Clear()
	e.findings.Clear()
	e.largeTenants.Clear()
	e.callGraphs.Clear()
}
