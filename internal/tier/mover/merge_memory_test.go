package mover

import (
	"context"
	"crypto/sha3"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

func startMerge(t *testing.T, controller *admission.Controller) context.Context {
	ctx, request := controller.Start(t.Context(), admission.Merge, "")
	t.Cleanup(request.Finish)
	return ctx
}

func TestMergeOfLargeRecordsTakesSeveralPasses(t *testing.T) {
	const inputCount, valueBytes = 6, 20 << 20 // Three fit in minInputBytes.
	c := newTestCluster(t, Options{MergeDelay: time.Hour}, repeatNode(2, nodeConfig{roles: hotAndWarm})...)
	source := blocktest.Build("a", model.Logs,
		blocktest.Row{"time": c.getTime(), "attr.dump": strings.Repeat("x", valueBytes)})
	task := mergeTask{Policy: c.nodes[0].getAgePolicy()}
	for range inputCount {
		task.Inputs = append(task.Inputs, c.flush(0, source))
	}
	plan := c.state.PlanMerge(task.Inputs)
	task.Horizon, task.CommitEpochs = plan.Horizon, plan.CommitEpochs
	ctx := startMerge(t, admission.NewController(admission.Options{MemoryBytes: 128 << 20}))
	outputs, err := c.nodes[0].runMergeTask(ctx, task)
	requireSuccess(t, err)
	if len(outputs) != 2 || outputs[0].Segments[0].RowCount+outputs[1].Segments[0].RowCount != inputCount {
		t.Errorf("outputs=%+v, expected two with row_count=%d in total", outputs, inputCount)
	}
}

func TestMergeWithABlockAboveTheFreeMemoryRunsAlone(t *testing.T) {
	const poolBytes = 1 << 30
	controller := admission.NewController(admission.Options{MemoryBytes: poolBytes})
	otherMerge := admission.NewAccount(startMerge(t, controller))
	requireSuccess(t, otherMerge.Reserve(1))
	var attemptErrors []error
	err := new(Mover).useMergeMemory(startMerge(t, controller), &mergeTask{},
		func(_ context.Context, memory *inputAccount) error {
			defer otherMerge.Close()
			attemptErrors = append(attemptErrors, memory.reserve(poolBytes, true))
			return attemptErrors[len(attemptErrors)-1]
		})
	if err != nil || len(attemptErrors) != 2 || !errors.Is(attemptErrors[0], errMustRunAlone) {
		t.Errorf("error=%v after attempts=%v, expected success after one refusal", err, attemptErrors)
	}
}

func TestSmallPartsThatCannotBeCombinedAreNotMergedAgain(t *testing.T) {
	const partCount, seriesCount = 2, 50 // The series of each part fill the series index of an output.
	c := newTestCluster(t, Options{MergeDelay: time.Hour}, repeatNode(2, nodeConfig{roles: hotAndWarm})...)
	unit := strings.Repeat("u", 1<<20)
	for number := range partCount {
		rows := make([]blocktest.Row, seriesCount)
		for index := range rows {
			rows[index] = blocktest.Row{
				"time": c.getTime(), "host": fmt.Sprint(number), "name": fmt.Sprint(number, "-", index), "unit": unit,
			}
		}
		c.flush(0, blocktest.Build("a", model.Metrics, rows...))
	}
	for _, cause := range []reason{reasonFlushed, reasonSmall} {
		planner := c.nodes[0].planner
		requireSuccess(t, planner.rewriteParts(t.Context(), jobClass{reason: cause}, c.listLiveParts(),
			planner.getAgePolicy(), time.Time{}))
	}
	parts := c.listLiveParts()
	for _, entry := range parts {
		if len(parts) < partCount || c.nodes[0].isSmall(entry) {
			t.Errorf("part=%d of part_count=%d has level=%d, expected %d parts that are not merged again",
				entry.ID, len(parts), entry.Level, partCount)
		}
	}
}

func TestRewriteLimitsTheIndexesOfItsInputs(t *testing.T) {
	parts := make([]*catalog.Part, maxRewriteInputs)
	for index := range parts {
		parts[index] = &catalog.Part{ID: model.PartID(index + 1), SizeBytes: 2 << 20, TailBytes: 1 << 20}
	}
	p := &pass{planner: newPlanner(&Mover{options: Options{MemoryBytes: 1 << 30}})}
	if inputs := p.takeInputs(parts, 1<<30); len(inputs) != 4 {
		t.Errorf("input_count=%d, expected 4", len(inputs))
	}
}

func TestCompactionEndsWhenIndexesPreventAMerge(t *testing.T) {
	const keyCount, keyBytes = 2_500, 512 // The index of each part is above half of the limit.
	c := newTestCluster(t, Options{MergeDelay: time.Hour, TargetPartBytes: 128 << 20},
		repeatNode(2, nodeConfig{roles: hotAndWarm})...)
	for number := range 2 {
		rows := make([]blocktest.Row, keyCount)
		for index := range rows {
			key := sha3.SumSHAKE128(fmt.Append(nil, number, "-", index), keyBytes)
			rows[index] = blocktest.Row{"time": c.getTime(), fmt.Sprintf("attr.%x", key): "x"}
		}
		c.flush(0, blocktest.Build("a", model.Logs, rows...))
		c.compact()
	}
	parts := c.listLiveParts()
	if len(parts) != 2 || parts[0].TailBytes+parts[1].TailBytes <= c.nodes[0].getMaxTailBytes() {
		t.Errorf("parts=%+v, expected two whose indexes exceed the limit together", parts)
	}
}
