package tier

import (
	"context"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

const historyMethod = "tier.history"

// requestHistory has a node with a copy of flushedPart, or else this node, run extractHistory.
func (m *Mover) requestHistory(ctx context.Context, flushedPart *catalog.Part) (catalog.Part, error) {
	executor := m.store.nodeID
	for _, location := range flushedPart.Locations {
		if node := m.store.catalog.State().GetNode(location.Node); node != nil && node.Up {
			executor = node.ID
		}
	}
	return invokeNode[*catalog.Part, catalog.Part](ctx, m.store, executor, historyMethod, flushedPart)
}

// extractHistory stores the coverage section of flushedPart as a catalog.StreamHistory part.
func (m *Mover) extractHistory(ctx context.Context, flushedPart *catalog.Part) (catalog.Part, error) {
	reader, err := m.store.OpenPart(ctx, flushedPart)
	if err != nil {
		return catalog.Part{}, err
	}
	file, err := reader.ExtractSections(ctx)
	if err != nil {
		return catalog.Part{}, err
	}
	history, err := m.store.putMergeOutput(ctx, file, model.Hot, false)
	history.Log = flushedPart.Log
	return history, err
}
