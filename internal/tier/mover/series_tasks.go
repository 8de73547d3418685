package mover

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/part"
)

// seriesInput is an input of a series merge, with the computeCost of each of its keys.
type seriesInput struct {
	entry *catalog.Part
	costs map[rowKey]float64
}

// splitSeriesMerge divides inputs into tasks by service. Each task has only the inputs with rows of its services, so
// its memory does not depend on the size of the job.
func (p *planner) splitSeriesMerge(
	ctx context.Context, stage seriesStage, entries []*catalog.Part, policy agePolicy,
) (tasks []mergeTask, _ error) {
	inputs := make([]seriesInput, len(entries))
	err := admission.ForEach(ctx, len(entries), openConcurrency, func(ctx context.Context, index int) error {
		reader, err := p.store.OpenUncachedPart(ctx, entries[index])
		if err != nil {
			return err
		}
		costs, storedBytes := estimateKeyBytes([]*part.Reader{reader})
		for key := range costs {
			costs[key] *= float64(computeCost(entries[index])) / storedBytes
		}
		inputs[index] = seriesInput{entries[index], costs}
		return nil
	})
	if err != nil {
		return nil, err
	}
	slices.SortFunc(inputs, func(left, right seriesInput) int {
		return cmp.Or(cmp.Compare(left.entry.Times.End, right.entry.Times.End),
			cmp.Compare(left.entry.ID, right.entry.ID))
	})
	ranges := divideKeys(inputs, float64(p.getTaskBytes()))
	for index, keys := range ranges {
		task := mergeTask{From: keys[0], Policy: policy, SeriesLevel: stage.level}
		if index+1 < len(ranges) {
			task.To = &ranges[index+1][0]
		}
		for _, task.Inputs = range p.divideByTime(inputs, keys) {
			tasks = append(tasks, task)
		}
	}
	return tasks, nil
}

// divideKeys returns consecutive ranges of the keys of inputs. Only a range of one key exceeds maxCostBytes.
func divideKeys(inputs []seriesInput, maxCostBytes float64) (ranges [][]rowKey) {
	costs := map[rowKey]float64{}
	for _, input := range inputs {
		for key, costBytes := range input.costs {
			costs[key] += costBytes
		}
	}
	var rangeBytes float64
	for _, key := range slices.SortedFunc(maps.Keys(costs), compareRowKeys) {
		if rangeBytes += costs[key]; len(ranges) == 0 || rangeBytes > maxCostBytes {
			ranges, rangeBytes = append(ranges, nil), costs[key]
		}
		ranges[len(ranges)-1] = append(ranges[len(ranges)-1], key)
	}
	return ranges
}

// divideByTime returns the inputs that have one of keys, as consecutive lists of similar size within the limits of a
// task. A service that exceeds getTaskBytes thus gets full parts of its own, each for a fraction of the window.
func (p *planner) divideByTime(inputs []seriesInput, keys []rowKey) (lists [][]*catalog.Part) {
	const costTolerance = 1.25
	var entries []*catalog.Part
	var costBytes, tailBytes float64
	for _, input := range inputs {
		hasKey := false
		for _, key := range keys {
			keyBytes, exists := input.costs[key]
			costBytes, hasKey = costBytes+keyBytes, hasKey || exists
		}
		if hasKey {
			entries, tailBytes = append(entries, input.entry), tailBytes+float64(input.entry.TailBytes)
		}
	}
	listCount := 1 + max(int(costBytes/costTolerance)/int(p.getTaskBytes()), int(tailBytes)/int(p.getMaxTailBytes()),
		(len(entries)-1)/maxRewriteInputs)
	return slices.Collect(slices.Chunk(entries, (len(entries)+listCount-1)/listCount))
}
