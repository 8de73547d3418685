package ingest

import (
	"context"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/shard"
)

// lacksFirstBatch reports whether err refuses a numbered batch because the stream of its derived source has not begun.
func lacksFirstBatch(batch *routedBatch, err error) bool {
	return err != nil && batch.Metadata.IsAnonymous && model.AsError(err).ExpectedSequence == 1
}

// continueUnnamedStream follows lacksFirstBatch. The sender's earlier batches are in the stream of unnamedSource if the
// first of them named no single host, or if release 0.2.0 took them.
func (s *Service) continueUnnamedStream(ctx context.Context, batch *routedBatch, gapError error) (Result, error) {
	const advice = "without X-Source-Id, each batch belongs to the stream of the one host that it names; " +
		"set X-Source-Id to number other batches with them"
	switch stream := &batch.Metadata.Stream; {
	case stream.Source != unnamedSource:
		stream.Source, batch.IsPredicted = unnamedSource, false
		batch.Shard = shard.LocateSource(stream.Tenant, unnamedSource, s.options.Catalog.GetShardCount())
		result, err := s.deliver(ctx, batch)
		if err == nil || model.AsError(err).ExpectedSequence == 0 && !model.HasCode(err, model.CodeConflict) {
			return result, err
		}
	case len(batch.Body) == 0: // No retry can succeed, and the refusal of a heartbeat loses no record.
		return Result{}, model.Errorf(model.CodeInvalidArgument,
			"the empty batch with sequence=%d continues no stream: %s", batch.Metadata.Sequence, advice)
	}
	refusal := model.AsError(gapError)
	refusal.Message += "; " + advice
	return Result{}, refusal
}
