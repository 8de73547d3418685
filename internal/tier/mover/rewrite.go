package mover

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/part"
	"github.com/epochstore/epochstore/internal/tier/member"
)

const maxParallelismSplit = 8

// rewriteParts runs the merge tasks of inputs on several nodes, and commits all their outputs with one command.
func (p *planner) rewriteParts(ctx context.Context, class jobClass, inputs []*catalog.Part, policy agePolicy) error {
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
	group, _ := admission.NewGroup(ctx) // After a failure the other tasks finish, so that their outputs are abandoned.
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
			taskOutputs[index], err = p.dispatchTask(ctx, task, sumSizes(inputs)/int64(len(tasks)))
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
		markIfUnreduced(inputs, outputs, policy)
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
	outputs, err := p.dispatchTask(ctx, task, sumSizes(task.Inputs))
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
	readers, err := p.openInputs(ctx, inputs, policy)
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

// dispatchTask runs a task on the least busy node, and once more on another node if that fails.
func (p *planner) dispatchTask(
	ctx context.Context, task mergeTask, sizeBytes int64,
) (outputs []catalog.Part, err error) {
	err = model.Errorf(model.CodeUnavailable, "no hot or warm node is up")
	var worker model.NodeID
	for range 2 {
		worker = p.assignWorker(worker, sizeBytes)
		if worker == 0 {
			break
		}
		outputs, err = member.Invoke[mergeTask, []catalog.Part](ctx, p.Node, worker, mergeMethod, task)
		p.releaseWorker(worker, sizeBytes)
		if err == nil || ctx.Err() != nil {
			break
		}
	}
	return outputs, err
}

// workerLoad is the size of the merge tasks of one node.
type workerLoad struct {
	runningBytes, totalBytes int64
}

// assignWorker returns the node with the least running work, and among those the one that has had the least, or 0.
func (p *planner) assignWorker(excludedNode model.NodeID, sizeBytes int64) model.NodeID {
	nodes := slices.DeleteFunc(p.Catalog.State().ListNodes(), func(node *catalog.Node) bool {
		return !node.IsEligible(catalog.RoleHot|catalog.RoleWarm) || node.IsDegraded() || node.ID == excludedNode
	})
	if len(nodes) == 0 {
		return 0
	}
	nodes = p.omitOverloadedNodes(nodes)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	worker := slices.MinFunc(nodes, func(left, right *catalog.Node) int {
		leftLoad, rightLoad := p.workerLoads[left.ID], p.workerLoads[right.ID]
		return cmp.Or(cmp.Compare(leftLoad.runningBytes, rightLoad.runningBytes),
			cmp.Compare(leftLoad.totalBytes, rightLoad.totalBytes))
	}).ID
	load := p.workerLoads[worker]
	p.workerLoads[worker] = workerLoad{
		runningBytes: load.runningBytes + sizeBytes, totalBytes: load.totalBytes + sizeBytes,
	}
	return worker
}

// omitOverloadedNodes filters nodes in place. A job commits only after its slowest task.
func (p *planner) omitOverloadedNodes(nodes []*catalog.Node) []*catalog.Node {
	writeLoads := map[model.NodeID]float64{}
	for _, node := range nodes {
		if node.Roles&catalog.RoleHot != 0 {
			writeLoads[node.ID] = p.getLagReport(node.ID).Load.Write
		}
	}
	overloads := admission.ComputeOverloads(writeLoads)
	return slices.DeleteFunc(nodes, func(node *catalog.Node) bool { return overloads[node.ID] >= 1 })
}

func (p *planner) releaseWorker(worker model.NodeID, sizeBytes int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	load := p.workerLoads[worker]
	load.runningBytes -= sizeBytes
	p.workerLoads[worker] = load
}
