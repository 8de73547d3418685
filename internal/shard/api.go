// Package shard is the replicated state machine of a commit log: streams, deduplication, memtables and flushes.
package shard

import (
	"context"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/consensus"
	"github.com/epochstore/epochstore/internal/model"
)

var errNotImplemented = model.Errorf(model.CodeUnavailable, "package shard is not implemented")

// Manager owns the shard replicas of one node.
type Manager struct{}

// Rows is the rows [FirstRow, EndRow) of an immutable memtable block, in log order.
type Rows struct {
	Block    *block.Block
	FirstRow int
	EndRow   int
}

// NewStateMachine returns the state machine of a shard's group.
func (m *Manager) NewStateMachine(*consensus.Group) consensus.StateMachine { return nil }

// FlushAll returns once every batch that the cluster acknowledged before the call is in a committed part.
func (m *Manager) FlushAll(context.Context) error { return errNotImplemented }

// ReadLog returns the rows of tenant and signal in logRange from the local replica, after waiting for it to apply
// the range. The error is CodeMoved if the range was flushed and released, and CodeUnavailable if the node has no
// replica that is caught up.
func (m *Manager) ReadLog(ctx context.Context, logRange model.LogRange, tenant string, signal model.Signal) ([]Rows, error) {
	return nil, errNotImplemented
}
