package mover

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/part"
)

const maxParallelismSplit = 8

// rewriteParts runs the merge tasks of inputs on several nodes, and commits all their outputs with one command.
// Until pauseDeadline, no node that is behind works on them.
func (p *planner) rewriteParts(
	ctx context.Context, class jobClass, inputs []*catalog.Part, policy agePolicy, pauseDeadline time.Time,
) error {
	// After an error, the merge itself shows whether the objects are readable.
	parts, err := p.bucket.RemoveLostParts(ctx, inputs, catalog.ReservationLifetime)
	if err == nil && len(parts) < len(inputs) {
		return model.Errorf(model.CodeUnavailable, "some of parts=%v are lost, and are not merged again",
			listPartIDs(inputs))
	}
	tasks, err := p.splitInTurn(ctx, class, inputs, policy)
	if err != nil {
		return err
	}
	taskOutputs := make([][]catalog.Part, len(tasks))
	plan := p.Catalog.State().PlanMerge(inputs)
	histories := make([]catalog.Part, len(plan.Histories))
	// After a failure the running tasks finish, so that their outputs are abandoned.
	group, groupContext := admission.NewGroup(ctx)
	_, isSeriesMerge := findSeriesStage(class.reason)
	if isSeriesMerge {
		group.SetLimit(p.getSeriesTaskConcurrency())
	}
	group.Go(func() error {
		return admission.ForEach(ctx, len(histories), openConcurrency,
			func(ctx context.Context, index int) (err error) {
				histories[index], err = p.requestHistory(ctx, plan.Histories[index])
				return err
			})
	})
	defersUploads := class.isOverdue && !p.Catalog.State().IsInOverduePoint(inputs[0])
	for index, task := range tasks {
		task.Horizon, task.CommitEpochs, task.DefersUploads = plan.Horizon, plan.CommitEpochs, defersUploads
		group.Go(func() (err error) {
			if err := groupContext.Err(); err != nil {
				return err
			}
			taskOutputs[index], err = p.dispatchTask(ctx, task, sumSizes(inputs)/int64(len(tasks)), pauseDeadline)
			if err == nil && class.reason == reasonFlushed {
				p.mutex.Lock()
				defer p.mutex.Unlock()
				p.estimator.ObserveMerge(inputs, 1/float64(len(tasks)))
			}
			return err
		})
	}
	err = group.Wait()
	outputs := slices.Concat(taskOutputs...)
	if err == nil && len(tasks) > 0 && len(outputs) == 0 {
		// The catalog compares row counts, except without outputs, which it takes for retention.
		err = model.Errorf(model.CodeCorrupt, "the merge of parts=%v has no output", listPartIDs(inputs))
	}
	if err == nil {
		if !isSeriesMerge {
			markIfUnreduced(inputs, outputs, policy)
		}
		err = p.Catalog.CommitMerge(ctx, catalog.RewriteCommand{
			Inputs: listPartIDs(inputs), Outputs: outputs, Horizon: plan.Horizon, Histories: histories,
		})
	}
	if err != nil {
		p.abandonParts(ctx, slices.Concat(outputs, histories))
		return err
	}
	for _, output := range outputs {
		p.metrics.rewrittenBytes.WithLabelValues(string(class.reason)).Add(float64(output.SizeBytes))
		for _, segment := range output.Segments {
			p.metrics.rewrittenRawBytes.WithLabelValues(string(class.reason)).Add(float64(segment.RawBytes))
		}
	}
	return nil
}

// expireTenants runs and commits a task with ExpiredTenants, and with rows of others.
func (p *planner) expireTenants(ctx context.Context, task mergeTask) error {
	outputs, err := p.dispatchTask(ctx, task, sumSizes(task.Inputs), time.Time{})
	if err == nil && len(outputs) == 0 { // The catalog would expire all tenants.
		err = model.Errorf(model.CodeCorrupt, "the merge of parts=%v has no output", listPartIDs(task.Inputs))
	}
	if err == nil {
		err = p.Catalog.CommitMerge(ctx, catalog.RewriteCommand{
			Inputs: listPartIDs(task.Inputs), Outputs: outputs, ExpiredTenants: task.ExpiredTenants,
		})
	}
	if err != nil {
		p.abandonParts(ctx, outputs)
	}
	return err
}

// splitInTurn calls splitRewrite for one large merge of flushed files at a time, so that all workers queue the jobs in the
// same order. Otherwise each job of a backlog would have a task near the end of some queue, and none would commit early.
func (p *planner) splitInTurn(
	ctx context.Context, class jobClass, inputs []*catalog.Part, policy agePolicy,
) ([]mergeTask, error) {
	if stage, isSeriesMerge := findSeriesStage(class.reason); isSeriesMerge {
		return p.splitSeriesMerge(ctx, stage, inputs, policy)
	}
	if class.reason == reasonFlushed && p.computeTaskCount(inputs, policy) > 1 &&
		!slices.ContainsFunc(inputs, p.Catalog.State().IsReadFromObject) {
		p.splitMutex.Lock()
		defer p.splitMutex.Unlock()
	}
	return p.splitRewrite(ctx, inputs, policy)
}

// splitRewrite divides the keys of inputs into consecutive ranges of similar size. Inputs without rows need no task.
func (p *planner) splitRewrite(ctx context.Context, inputs []*catalog.Part, policy agePolicy) ([]mergeTask, error) {
	inputs = slices.DeleteFunc(slices.Clone(inputs), func(entry *catalog.Part) bool { return len(entry.Segments) == 0 })
	if len(inputs) == 0 {
		return nil, nil
	}
	tasks := []mergeTask{{Inputs: inputs, Policy: policy}}
	taskCount := p.computeTaskCount(inputs, policy)
	if taskCount == 1 {
		return tasks, nil
	}
	readers, err := p.openInputs(ctx, &tasks[0])
	if err != nil {
		return nil, err
	}
	weights, totalWeight := estimateKeyBytes(readers)
	var precedingWeight float64
	for _, key := range slices.SortedFunc(maps.Keys(weights), compareRowKeys) {
		if precedingWeight > 0 && precedingWeight+weights[key]/2 > totalWeight*float64(len(tasks))/float64(taskCount) {
			tasks[len(tasks)-1].To = &key
			tasks = append(tasks, mergeTask{Inputs: inputs, From: key, Policy: policy})
		}
		precedingWeight += weights[key]
	}
	return tasks, nil
}

// computeTaskCount limits each task to getTaskBytes. It also splits a smaller rewrite for parallelism, provided that
// its rows lie in one window, so that the outputs are still too large to be merged again.
func (p *planner) computeTaskCount(inputs []*catalog.Part, policy agePolicy) int64 {
	sizeBytes := sumSizes(inputs)
	taskCount := (sizeBytes + p.getTaskBytes() - 1) / p.getTaskBytes()
	if !policy.spansWindows(inputs...) {
		taskCount = max(taskCount, min(sizeBytes/(p.options.TargetPartBytes*3/8), maxParallelismSplit))
	}
	return taskCount
}

// estimateKeyBytes returns the stored size of each key's rows, and their sum.
func estimateKeyBytes(readers []*part.Reader) (weights map[rowKey]float64, totalWeight float64) {
	weights = map[rowKey]float64{}
	for _, reader := range readers {
		for _, info := range reader.ListBlocks() {
			rowBytes := float64(info.SizeBytes) / float64(info.RowCount)
			for _, rows := range info.Services {
				weight := rowBytes * float64(rows.EndRow-rows.FirstRow)
				weights[rowKey{info.Tenant, info.Signal, rows.Service}] += weight
				totalWeight += weight
			}
		}
	}
	return weights, totalWeight
}
