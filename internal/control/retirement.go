package control

import (
	"context"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

// proposeChecked refuses a command that retires a node which runs or is needed, and proposes any other. The state
// machine cannot do that alone: it knows neither the catalog's voters nor the newest heartbeats.
func (l *leader) proposeChecked(ctx context.Context, entry []byte) (catalog.Result, error) {
	state := l.replica.state
	node, reason := state.FindRetirement(entry)
	if node == nil {
		return l.replica.propose(ctx, entry)
	}
	var refusal error
	if reason != catalog.Removed {
		refusal = l.waitUntilDown(ctx, node)
	}
	if err := l.retirementSlot.Acquire(ctx, 1); err != nil {
		return catalog.Result{}, err
	}
	defer l.retirementSlot.Release(1)
	if current, _ := state.FindRetirement(entry); l.replica.leader.Load() != l ||
		(current != nil && current.ID != node.ID) {
		return catalog.Result{}, model.Errorf(model.CodeUnavailable,
			"the catalog's leader or the node with name=%q has changed", node.Name)
	}
	if refusal == nil {
		refusal = state.CheckRedundancy(node, reason, l.observeWithSilentNodes())
	}
	if refusal != nil && state.GetNode(node.ID) != nil { // Otherwise entry can be the retry of a committed command.
		return catalog.Result{Index: state.GetIndex(), Error: model.AsError(refusal)}, nil
	}
	return l.replica.propose(ctx, entry)
}

// observeWithSilentNodes counts a node without a recent heartbeat as failing. Of two nodes that stop together, one is
// sealed as down first, and the other must not stand in for it.
func (l *leader) observeWithSilentNodes() catalog.Observations {
	nodes := l.replica.state.ListNodes()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	observations := l.observeLocked()
	for _, node := range nodes {
		if last := l.heartbeats[node.ID]; last.wallTime == 0 || time.Since(last.receivedAt) > livenessTimeout/2 {
			observations.Failures[node.ID] = "it has sent no recent heartbeat"
		}
	}
	return observations
}

// waitUntilDown returns nil once node is silent and sealed as down, and CodeConflict at its next heartbeat.
func (l *leader) waitUntilDown(ctx context.Context, node *catalog.Node) error {
	// A heartbeat that the node sent just before it stopped can arrive after the call.
	runningAfter := time.Now().Add(heartbeatInterval)
	for l.replica.leader.Load() == l {
		current, last := l.replica.state.GetNode(node.ID), l.getHeartbeat(node.ID)
		switch {
		case current == nil || (!current.Up && time.Since(last.receivedAt) >= livenessTimeout):
			return nil
		case last.wallTime != 0 && last.receivedAt.After(runningAfter):
			return catalog.NewRunningNodeError(current)
		}
		if err := admission.Sleep(ctx, retryInterval); err != nil {
			return err
		}
	}
	return model.Errorf(model.CodeUnavailable, "the catalog's leader has changed")
}
