// Package scan executes the tasks of queries on the parts and log ranges of one node.
//
// A cache key names the tenant and the exact rows that its value was computed from, so no entry is ever stale.
package scan

import (
	"context"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/cache"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/part"
	"github.com/epochstore/epochstore/internal/query/dispatch"
	"github.com/epochstore/epochstore/internal/query/kernel"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/tier"
	"github.com/epochstore/epochstore/internal/wire"
)

// LogReader is the part of shard.Manager that queries use.
type LogReader interface {
	ReadLog(ctx context.Context, logRange model.LogRange, tenant string, signal model.Signal) ([]shard.Rows, error)
}

// PartOpener is the part of tier.Store that queries use.
type PartOpener interface {
	OpenPart(ctx context.Context, entry *catalog.Part) (*part.Reader, error)
}

// Options configures an Executor. Every field is required.
type Options struct {
	Catalog     dispatch.Catalog
	Logs        LogReader
	Parts       PartOpener
	CacheBytes  int64
	ScannedRows prometheus.Counter
}

// Executor is safe for concurrent use.
type Executor struct {
	options   Options
	selectors sync.Map // Of string to func([]byte) (Selector, error).
	cache     *cache.Cache[cacheKey, any]
}

// NewExecutor returns an Executor with an empty cache.
func NewExecutor(options Options) *Executor {
	return &Executor{options: options, cache: cache.New[cacheKey, any](options.CacheBytes)}
}

// worker is the state of one task on the node that executes it.
type worker struct {
	*dispatch.Task
	program    *Program
	executor   *Executor
	memory     *admission.Account
	statistics dispatch.Statistics
}

// HandleTask is the rpc.Handler of dispatch.TaskMethod.
func (e *Executor) HandleTask(ctx context.Context, _ model.Peer, request []byte) ([]byte, error) {
	var work dispatch.Task
	if err := wire.Unmarshal(request, &work); err != nil {
		return nil, err
	}
	var source Shape
	if err := wire.Unmarshal(work.Shape, &source); err != nil {
		return nil, err
	}
	regexBytes, _ := source.measureRegexes() // Compile reports the error.
	release, err := kernel.ReserveRegexMemory(ctx, regexBytes)
	defer release()
	if err != nil {
		return nil, err
	}
	program, err := e.Compile(source)
	if err != nil {
		return nil, err
	}
	return e.RunTask(ctx, &work, program)
}

// RunTask returns the task's payload, followed by its statistics.
func (e *Executor) RunTask(ctx context.Context, work *dispatch.Task, program *Program) (payload []byte, err error) {
	finishTask, err := admission.StartTask(ctx)
	if err != nil {
		return nil, err
	}
	defer finishTask()
	w := &worker{Task: work, program: program, executor: e, memory: admission.NewAccount(ctx)}
	defer w.memory.Close()
	defer admission.RecoverPanic(&err)
	var reads tier.ReadStatistics
	ctx = tier.WithReadStatistics(ctx, &reads)
	switch work.Kind {
	case dispatch.KindAggregate:
		payload, err = w.aggregate(ctx)
	case dispatch.KindFindFirstTimes:
		payload, err = w.findFirstTimes(ctx)
	case dispatch.KindListRecords:
		payload, err = w.listRecords(ctx)
	case dispatch.KindReadSlice:
		payload, err = w.readSlice(ctx)
	case dispatch.KindScan:
		payload, err = w.scan(ctx)
	case dispatch.KindListServices:
		payload, err = w.listServices(ctx)
	default:
		err = model.Errorf(model.CodeUnavailable, "task kind=%d is unknown to this node", work.Kind)
	}
	if err != nil {
		return nil, err
	}
	for storageTier := range model.Tier(model.TierCount) {
		w.statistics.Add(dispatch.CounterHotBytes+dispatch.Counter(storageTier), reads.Bytes[storageTier].Load())
	}
	e.options.ScannedRows.Add(float64(w.statistics.Get(dispatch.CounterScannedRows)))
	return w.statistics.AppendTrailer(payload), nil
}

// maxOpenUnits is the number of units that a task works on at once. Most of them wait for I/O or a CPU slot.
const maxOpenUnits = 32
