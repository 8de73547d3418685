package tier

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/internal/cache"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/part"
)

const (
	mergeMethod         = "tier.merge"
	openConcurrency     = 16
	maxParallelismSplit = 8
	// coldRetryDelay is how long rewrites write to disks after the object store has failed.
	coldRetryDelay = time.Minute
)

// rowKey is the prefix of the row order by which a rewrite is split into tasks.
type rowKey struct {
	Tenant  string
	Signal  model.Signal
	Service string
}

func compareRowKeys(left, right rowKey) int {
	return cmp.Or(cmp.Compare(left.Tenant, right.Tenant), cmp.Compare(left.Signal, right.Signal), cmp.Compare(left.Service, right.Service))
}

// mergeTask asks a node to merge the rows of Inputs with keys in [From, To), and to store the outputs.
type mergeTask struct {
	Inputs []*catalog.Part
	From   rowKey
	To     *rowKey // Nil is unbounded.
	Policy agePolicy
}

func (t *mergeTask) containsKey(tenant string, signal model.Signal, service string) bool {
	key := rowKey{tenant, signal, service}
	return compareRowKeys(t.From, key) <= 0 && (t.To == nil || compareRowKeys(key, *t.To) < 0)
}

// rewriteParts runs the merge tasks of inputs on several nodes, and commits all their outputs with one command.
func (p *planner) rewriteParts(ctx context.Context, cause reason, inputs []*catalog.Part, policy agePolicy) error {
	tasks, err := p.splitRewrite(ctx, inputs, policy)
	if err != nil {
		return err
	}
	taskOutputs := make([][]catalog.Part, len(tasks))
	var group errgroup.Group
	for index, task := range tasks {
		group.Go(func() (err error) {
			taskOutputs[index], err = p.dispatchTask(ctx, task, sumSizes(inputs)/int64(len(tasks)))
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
		err = p.store.catalog.CommitRewrite(ctx, listPartIDs(inputs), outputs)
	}
	if err != nil {
		p.abandonParts(ctx, outputs)
		return err
	}
	for _, output := range outputs {
		p.store.metrics.rewrittenBytes.WithLabelValues(string(cause)).Add(float64(output.SizeBytes))
		for _, segment := range output.Segments {
			p.store.metrics.rewrittenRawBytes.WithLabelValues(string(cause)).Add(float64(segment.RawBytes))
		}
	}
	return nil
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
	var times model.TimeRange
	for _, entry := range inputs {
		times = times.Union(entry.Times)
	}
	sizeBytes := sumSizes(inputs)
	taskCount := (sizeBytes + p.getTaskBytes() - 1) / p.getTaskBytes()
	if times.End <= policy.getWindow(times.Start).End {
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
func (p *planner) dispatchTask(ctx context.Context, task mergeTask, sizeBytes int64) (outputs []catalog.Part, err error) {
	err = model.Errorf(model.CodeUnavailable, "no hot or warm node is up")
	var worker model.NodeID
	for range 2 {
		if worker = p.assignWorker(worker, sizeBytes); worker == 0 {
			break
		}
		outputs, err = invokeNode[mergeTask, []catalog.Part](ctx, p.store, worker, mergeMethod, task)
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
func (p *planner) assignWorker(excluded model.NodeID, sizeBytes int64) model.NodeID {
	nodes := slices.DeleteFunc(p.store.catalog.State().ListNodes(), func(node *catalog.Node) bool {
		return !node.IsEligible(catalog.RoleHot|catalog.RoleWarm) || node.ID == excluded
	})
	if len(nodes) == 0 {
		return 0
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	worker := slices.MinFunc(nodes, func(left, right *catalog.Node) int {
		leftLoad, rightLoad := p.workerLoads[left.ID], p.workerLoads[right.ID]
		return cmp.Or(cmp.Compare(leftLoad.runningBytes, rightLoad.runningBytes), cmp.Compare(leftLoad.totalBytes, rightLoad.totalBytes))
	}).ID
	load := p.workerLoads[worker]
	p.workerLoads[worker] = workerLoad{runningBytes: load.runningBytes + sizeBytes, totalBytes: load.totalBytes + sizeBytes}
	return worker
}

func (p *planner) releaseWorker(worker model.NodeID, sizeBytes int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	load := p.workerLoads[worker]
	load.runningBytes -= sizeBytes
	p.workerLoads[worker] = load
}

// openInputs caches the remote reads of an input that spans several windows, because a merge reads it once per window.
func (m *Mover) openInputs(ctx context.Context, inputs []*catalog.Part, policy agePolicy) ([]*part.Reader, error) {
	ranges := cache.New[byteRange, []byte](m.getTaskBytes() * 5 / 4)
	readers := make([]*part.Reader, len(inputs))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(openConcurrency)
	for index, entry := range inputs {
		group.Go(func() (err error) {
			source := &partSource{store: m.store, entry: entry}
			if entry.Times.End > policy.getWindow(entry.Times.Start).End || (entry.GetTier() == model.Cold && entry.SizeBytes <= wholePartBytes) {
				source.ranges, source.cachesRemoteFiles = ranges, true
			}
			readers[index], err = m.store.openSource(ctx, source)
			return err
		})
	}
	return readers, group.Wait()
}

// runMergeTask stores outputs while it merges the next ones, and frees its merge slot before it waits for the last.
func (m *Mover) runMergeTask(ctx context.Context, task mergeTask) (outputs []catalog.Part, err error) {
	readers, err := m.openInputs(ctx, task.Inputs, task.Policy)
	if err != nil {
		return nil, err
	}
	var inputLevel uint8
	for _, entry := range task.Inputs {
		inputLevel = max(inputLevel, entry.Level)
	}
	if err := m.mergeSlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	var mutex sync.Mutex
	writes, writeContext := errgroup.WithContext(ctx)
	writes.SetLimit(2 * maxJobsPerNode)
	options := part.MergeOptions{Select: task.containsKey, GetPartition: task.Policy.getWindow, TargetBytes: m.options.TargetPartBytes}
	err = part.Merge(writeContext, readers, options, func(file part.File) error {
		release, err := m.outputBudget.acquire(writeContext, int64(len(file.Data)))
		if err != nil {
			return err
		}
		writes.Go(func() error {
			defer release()
			output, err := m.storeOutput(writeContext, file, task.Policy.getTier(file.Times))
			output.Level = min(inputLevel, math.MaxUint8-1) + 1
			mutex.Lock()
			defer mutex.Unlock()
			outputs = append(outputs, output)
			return err
		})
		return nil
	})
	m.mergeSlots.Release(1)
	if err = errors.Join(writes.Wait(), err); err != nil {
		m.abandonParts(ctx, outputs)
		return nil, err
	}
	return outputs, nil
}

// storeOutput writes a part to the tier for its age. During an object store outage, it writes to the warm tier instead.
func (m *Mover) storeOutput(ctx context.Context, file part.File, tier model.Tier) (catalog.Part, error) {
	if retryTime := m.coldRetryTime.Load(); tier == model.Cold && (retryTime == nil || time.Now().After(*retryTime)) {
		output, err := m.store.PutPart(ctx, file, tier)
		if err == nil || ctx.Err() != nil {
			return output, err
		}
		m.store.logger.Warn("storing rewritten parts in the warm tier instead", "error", err)
		m.coldRetryTime.Store(new(time.Now().Add(coldRetryDelay)))
	}
	return m.store.PutPart(ctx, file, min(tier, model.Warm))
}

func (m *Mover) abandonParts(ctx context.Context, parts []catalog.Part) {
	var locations []catalog.Location
	for _, entry := range parts {
		locations = append(locations, entry.Locations...)
	}
	m.store.Abandon(ctx, locations)
}
