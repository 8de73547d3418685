package mover

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/tier/member"
)

const (
	maxTaskAttempts = 2
	// A task moves once its node has been behind for reassignmentPolls times PollInterval, by default 10 s. That discards
	// about as much of its work.
	reassignmentPolls = 20
)

var errReassigned = errors.New("the node is behind, and another takes the task")

// workerLoad is the size of the merge tasks of one node.
type workerLoad struct {
	runningBytes, totalBytes int64
}

// dispatchTask runs a task on the least busy node, and once more on another node if that fails. Until pauseDeadline, the
// task neither starts nor continues on a node that is behind.
func (p *planner) dispatchTask(
	ctx context.Context, task mergeTask, sizeBytes int64, pauseDeadline time.Time,
) (outputs []catalog.Part, err error) {
	err = model.Errorf(model.CodeUnavailable, "no hot or warm node is up")
	var failedWorker model.NodeID
	for failureCount := 0; failureCount < maxTaskAttempts; {
		worker := p.waitForWorker(ctx, failedWorker, sizeBytes, pauseDeadline)
		if worker == 0 {
			return nil, cmp.Or(ctx.Err(), err)
		}
		task.MaxPause = p.getRemainingPause(pauseDeadline)
		outputs, err = p.runOnWorker(ctx, worker, task, pauseDeadline)
		p.releaseWorker(worker, sizeBytes)
		if err == nil || ctx.Err() != nil {
			break
		}
		if errors.Is(err, errReassigned) {
			p.metrics.reassignedTasks.Inc()
		} else {
			failedWorker, failureCount = worker, failureCount+1
		}
	}
	return outputs, err
}

// getRemainingPause is zero while a compaction waits.
func (p *planner) getRemainingPause(pauseDeadline time.Time) time.Duration {
	if p.hasCompaction() {
		return 0
	}
	return max(time.Until(pauseDeadline), 0)
}

// runOnWorker returns errReassigned if task is paused on worker, and can continue on another node or without pauses.
func (p *planner) runOnWorker(
	ctx context.Context, worker model.NodeID, task mergeTask, pauseDeadline time.Time,
) ([]catalog.Part, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for behindCount := 0; task.MaxPause > 0 && admission.Sleep(ctx, p.options.PollInterval) == nil; {
			if behindCount++; !admission.GetPeerLoad(ctx, worker).IsBehind() {
				behindCount = 0
			}
			if time.Now().After(pauseDeadline) {
				return
			}
			if behindCount > 0 && p.hasCompaction() || behindCount >= reassignmentPolls && p.hasFreeWorker(ctx) {
				cancel(errReassigned)
			}
		}
	}()
	outputs, err := member.Invoke[mergeTask, []catalog.Part](ctx, p.Node, worker, mergeMethod, task)
	if cause := context.Cause(ctx); err != nil && errors.Is(cause, errReassigned) {
		return nil, cause
	}
	return outputs, err
}

// waitForWorker assigns a task to a node other than excludedNode. It returns zero if none is up, or if ctx ends. Tasks
// that can wait get the nodes in the order of their calls.
func (p *planner) waitForWorker(
	ctx context.Context, excludedNode model.NodeID, sizeBytes int64, pauseDeadline time.Time,
) model.NodeID {
	turnContext, cancel := context.WithTimeout(ctx, p.getRemainingPause(pauseDeadline))
	defer cancel()
	if p.workerTurn.Acquire(turnContext, 1) == nil {
		defer p.workerTurn.Release(1)
		for p.getRemainingPause(pauseDeadline) > 0 && len(p.listWorkers(excludedNode)) > 0 && !p.hasFreeWorker(ctx) {
			if admission.Sleep(ctx, p.options.PollInterval/5) != nil {
				return 0
			}
		}
	}
	if ctx.Err() != nil {
		return 0
	}
	return p.assignWorker(ctx, excludedNode, sizeBytes)
}

func (p *planner) listWorkers(excludedNode model.NodeID) []*catalog.Node {
	return slices.DeleteFunc(p.Catalog.State().ListNodes(), func(node *catalog.Node) bool {
		return !node.IsEligible(catalog.RoleHot|catalog.RoleWarm) || node.IsDegraded() || node.ID == excludedNode
	})
}

// hasFreeWorker reports whether a task that can wait should be assigned now. While some nodes are behind, the others get
// only what they start soon, so that a node that catches up finds tasks left.
func (p *planner) hasFreeWorker(ctx context.Context) bool {
	workers := p.listWorkers(0)
	currentWorkers := omitBehindNodes(ctx, workers)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(currentWorkers) == len(workers) || slices.ContainsFunc(currentWorkers, p.hasFreeSlotLocked)
}

func omitBehindNodes(ctx context.Context, nodes []*catalog.Node) []*catalog.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(node *catalog.Node) bool {
		return admission.GetPeerLoad(ctx, node.ID).IsBehind()
	})
}

func (p *planner) hasFreeSlotLocked(node *catalog.Node) bool {
	return p.workerLoads[node.ID].runningBytes < int64(p.options.RewriteConcurrency)*p.getTaskBytes()
}

// assignWorker returns the node with the least running work, and among those the one that has had the least, or zero. It
// chooses a node that is behind only if the others are too few for all tasks.
func (p *planner) assignWorker(ctx context.Context, excludedNode model.NodeID, sizeBytes int64) model.NodeID {
	nodes := p.listWorkers(excludedNode)
	if len(nodes) == 0 {
		return 0
	}
	currentNodes, isCatchingUp := omitBehindNodes(ctx, nodes), p.isCatchingUp()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(currentNodes) > 0 && (!isCatchingUp || slices.ContainsFunc(currentNodes, p.hasFreeSlotLocked)) {
		nodes = currentNodes
	}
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

func (p *planner) releaseWorker(worker model.NodeID, sizeBytes int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	load := p.workerLoads[worker]
	load.runningBytes -= sizeBytes
	p.workerLoads[worker] = load
}
