package mover

import (
	"context"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/tier/member"
)

const historyMethod = "tier.history"

// requestHistory has a node with a copy of flushedPart, or else this node, run extractHistory.
func (m *Mover) requestHistory(ctx context.Context, flushedPart *catalog.Part) (catalog.Part, error) {
	executor := m.NodeID
	for _, location := range flushedPart.Locations {
		if node := m.Catalog.State().GetNode(location.Node); node != nil && node.Up && !node.IsDegraded() {
			executor = node.ID
		}
	}
	return member.Invoke[*catalog.Part, catalog.Part](ctx, m.Node, executor, historyMethod, flushedPart)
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
	history, err := m.store.PutMergeOutput(ctx, file, model.Hot, 0)
	history.Log = flushedPart.Log
	return history, err
}
