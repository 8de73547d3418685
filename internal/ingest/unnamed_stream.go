package ingest

import (
	"context"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/shard"
)

const missingSourceAdvice = "without X-Source-Id, each batch belongs to the stream of the one host that it names; " +
	"set X-Source-Id to number other batches with them"

// checkFirstBatch refuses a heartbeat that would begin a stream without a source. It would begin that of unnamedSource,
// which the sender's next batches cannot continue if they name a host. The refusal loses no record. It does not apply
// to the retry of a heartbeat that release 0.3.0 has stored.
func (b *routedBatch) checkFirstBatch(payload []byte) error {
	if metadata := &b.Metadata; metadata.IsAnonymous && metadata.Sequence == 1 && !metadata.IsClosed && len(payload) == 0 {
		return model.Errorf(model.CodeInvalidArgument,
			"the empty batch with sequence=1 cannot begin a stream: %s", missingSourceAdvice)
	}
	return nil
}

// lacksFirstBatch reports whether err refuses a numbered batch because the stream of its derived source has not begun.
func lacksFirstBatch(batch *routedBatch, err error) bool {
	return err != nil && batch.Metadata.IsAnonymous && model.AsError(err).ExpectedSequence == 1
}

// continueUnnamedStream follows lacksFirstBatch. It moves a batch to the stream of unnamedSource only if release 0.2.0
// put the sender's batches there. Otherwise that stream can be another sender's, and the first batch merely late.
func (s *Service) continueUnnamedStream(ctx context.Context, batch *routedBatch, gapError error) (Result, error) {
	hasFormerStream, err := s.hasFormerUnnamedStream(ctx, batch)
	switch stream := &batch.Metadata.Stream; {
	case err != nil:
		return Result{}, err
	case hasFormerStream:
		stream.Source, batch.IsPredicted = unnamedSource, false
		route := shard.LocateSource(s.options.Catalog, stream.Tenant, unnamedSource)
		batch.Shard, batch.Hash = route.Shard, route.Hash
		result, err := s.deliver(ctx, batch)
		if err == nil || model.AsError(err).ExpectedSequence == 0 && !model.HasCode(err, model.CodeConflict) {
			return result, err
		}
	case len(batch.Body) == 0: // No retry can succeed, and the refusal of a heartbeat loses no record.
		return Result{}, model.Errorf(model.CodeInvalidArgument,
			"the empty batch with sequence=%d continues no stream: %s", batch.Metadata.Sequence, missingSourceAdvice)
	}
	refusal := model.AsError(gapError)
	refusal.Message += "; " + missingSourceAdvice
	return Result{}, refusal
}

// hasFormerUnnamedStream reports whether the cluster ran release 0.2.0, and that derived no source from batch although
// this release does.
func (s *Service) hasFormerUnnamedStream(ctx context.Context, batch *routedBatch) (hasStream bool, err error) {
	stream := &batch.Metadata.Stream
	if s.options.Catalog.GetUpgradeTime() == 0 || stream.Source == unnamedSource {
		return false, nil
	}
	ctx, ticket := s.options.Admission.StartBatch(ctx, admission.Ingest, stream.Tenant, stream.Signal)
	defer ticket.Finish()
	err = s.decompress(ctx, ticket, batch, nil, func(payload []byte) error {
		hasStream = otlp.LacksPrimaryHost(payload)
		return nil
	})
	return hasStream, err
}

// isMovedToUnnamedStream reports whether continueUnnamedStream has replaced the source that payload has.
func (b *routedBatch) isMovedToUnnamedStream(payload []byte) bool {
	if !b.Metadata.IsAnonymous || b.Metadata.Stream.Source != unnamedSource {
		return false
	}
	source := otlp.DeriveSource(b.Format, payload)
	return source != "" && source != unnamedSource && len(source) <= maxIdentifierBytes
}

// checkUnnamedStream runs on the leader, for a batch that isMovedToUnnamedStream. It refuses batch, unless it is a
// retry, if the stream began after release 0.2.0, because that is another sender's.
func (s *Service) checkUnnamedStream(ctx context.Context, incomingBatch *routedBatch, batch *shard.Batch) error {
	canPrecede, err := s.options.Shards.CanStreamPrecede(
		ctx, incomingBatch.getRoute(), incomingBatch.Metadata.Stream, s.options.Catalog.GetUpgradeTime()+int64(upgradeMargin))
	if err == nil && !canPrecede {
		batch.RefusalIfNew = &model.Error{Code: model.CodeUnavailable, ExpectedSequence: 1, Message: missingSourceAdvice}
	}
	return err
}
