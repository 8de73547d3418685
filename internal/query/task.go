package query

import (
	"context"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/tier"
	"github.com/epochstore/epochstore/internal/wire"
)

// taskMethod includes the version of the task and response formats, which docs/formats/query-tasks.md describes.
const taskMethod = "query.task.v2"

type taskKind uint8

// The task kinds. The values are sent between nodes.
const (
	taskAggregate taskKind = iota
	taskFindFirstTimes
	taskListRecords
	taskScan
	taskListServices
	taskReadSlice
)

// task is the work of one node for one request.
type task struct {
	Kind   taskKind          `cbor:"1,keyasint"`
	Tenant string            `cbor:"2,keyasint"`
	Units  []unit            `cbor:"3,keyasint"`
	Ranges []model.TimeRange `cbor:"4,keyasint"` // Sorted and disjoint. Only taskAggregate has more than one.
	Shape  []byte            `cbor:"5,keyasint"`
	Page   page              `cbor:"6,keyasint"`

	program *program
}

// worker is the state of one task on the node that executes it.
type worker struct {
	*task
	engine     *Engine
	memory     *admission.Account
	statistics Statistics
}

func (e *Engine) handleTask(ctx context.Context, _ model.Peer, request []byte) ([]byte, error) {
	var work task
	if err := wire.Unmarshal(request, &work); err != nil {
		return nil, err
	}
	if len(work.Shape) > 0 {
		var source shape
		err := wire.Unmarshal(work.Shape, &source)
		if err == nil {
			work.program, err = e.compileProgram(source)
		}
		if err != nil {
			return nil, err
		}
	}
	return e.runTask(ctx, &work)
}

// runTask returns the task's payload, followed by its statistics.
func (e *Engine) runTask(ctx context.Context, work *task) (payload []byte, err error) {
	w := &worker{task: work, engine: e, memory: admission.NewAccount(ctx)}
	defer w.memory.Close()
	defer admission.RecoverPanic(&err)
	var reads tier.ReadStatistics
	ctx = tier.WithReadStatistics(ctx, &reads)
	switch work.Kind {
	case taskAggregate:
		payload, err = w.aggregate(ctx)
	case taskFindFirstTimes:
		payload, err = w.findFirstTimes(ctx)
	case taskListRecords:
		payload, err = w.listRecords(ctx)
	case taskReadSlice:
		payload, err = w.readSlice(ctx)
	case taskScan:
		payload, err = w.scan(ctx)
	case taskListServices:
		payload, err = w.listServices(ctx)
	default:
		err = model.Errorf(model.CodeUnavailable, "task kind=%d is unknown to this node", work.Kind)
	}
	if err != nil {
		return nil, err
	}
	for storageTier := range model.Tier(model.TierCount) {
		w.statistics.add(CounterHotBytes+Counter(storageTier), reads.Bytes[storageTier].Load())
	}
	e.metrics.scannedRows.Add(float64(w.statistics.Get(CounterScannedRows)))
	return w.statistics.appendTrailer(payload), nil
}

// maxOpenUnits is the number of units that a task works on at once. Most of them wait for I/O or a CPU slot.
const maxOpenUnits = 32
