package ingest

import (
	"context"

	"github.com/epochstore/epochstore/internal/model"
)

// ReportFence is the part of control.Client that orders the batches of a sender across shards.
type ReportFence interface {
	StartSpreadBatch(tenant string) (finish func())
	WaitForReport(ctx context.Context, position model.LogPosition) error
}

// appendInOrder is append. For a sender whose batches span shards, it returns once no snapshot can include that
// sender's next batch without this one.
func (s *Service) appendInOrder(ctx context.Context, incomingBatch *routedBatch) (Result, error) {
	metadata := &incomingBatch.Metadata
	if metadata.IsShared {
		defer s.options.Fence.StartSpreadBatch(metadata.Stream.Tenant)()
	}
	result, err := s.append(ctx, incomingBatch)
	// The small batches of a named gateway stay in the shard of its source.
	if err == nil &&
		(metadata.IsShared || incomingBatch.isRelayed && s.options.Catalog.HasSpreadSender(metadata.Stream.Tenant)) {
		err = s.options.Fence.WaitForReport(ctx, result.Position)
	}
	return result, err
}
