package ingest

import "context"

// appendInOrder is append. It returns once no snapshot can include a later spread batch of the tenant without this one.
func (s *Service) appendInOrder(ctx context.Context, incomingBatch *routedBatch) (Result, error) {
	result, err := s.append(ctx, incomingBatch)
	if err == nil {
		err = s.options.Shards.WaitForReport(ctx, incomingBatch.Metadata.Stream.Tenant, result.receipt)
	}
	return result, err
}
