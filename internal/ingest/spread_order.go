package ingest

import (
	"context"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/model"
)

// ReportFence is the part of control.Client that orders the batches of a tenant across shards.
type ReportFence interface {
	WaitForReport(
		ctx context.Context, tenant string, isSpread bool, position model.LogPosition, leadership control.Leadership,
	) error
}

// appendInOrder is append. It returns once no snapshot can include a later spread batch of the tenant without this one.
func (s *Service) appendInOrder(ctx context.Context, incomingBatch *routedBatch) (Result, error) {
	metadata := &incomingBatch.Metadata
	result, err := s.append(ctx, incomingBatch)
	if err == nil {
		err = s.options.Fence.WaitForReport(
			ctx, metadata.Stream.Tenant, metadata.IsShared, result.Position, result.leadership)
	}
	return result, err
}
