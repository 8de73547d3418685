package ingest

import (
	"context"

	"github.com/klauspost/compress/s2"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/redact"
	"github.com/epochstore/epochstore/internal/shard"
)

// The leader of a shard masks a payload before it decodes it, and its log entry has the masked form. The route and the
// digest are those of the payload as sent, so a retry is a duplicate under any rules.

// acquireMaskers sets the rules of batch on its leader. The caller calls release once the batch is appended or refused.
func (s *Service) acquireMaskers(ctx context.Context, batch *routedBatch) (release func(), err error) {
	tenant, release := batch.Metadata.Stream.Tenant, func() {}
	batch.rules, err = s.options.Catalog.GetMaskers(tenant)
	if err == nil && batch.rules.Revision < batch.RedactionRevision {
		// A restarted node can lead a shard before it has the catalog.
		if err = s.waitForCatalog(ctx); err == nil {
			batch.rules, err = s.options.Catalog.GetMaskers(tenant)
		}
		if err != nil || batch.rules.Revision < batch.RedactionRevision {
			err = model.Errorf(model.CodeUnavailable, "the shard leader lacks the redaction rules of revision=%d",
				batch.RedactionRevision)
		}
	}
	if err != nil || s.options.AcquireErasureMaskers == nil {
		return release, err
	}
	maskers, releaseMaskers, err := s.options.AcquireErasureMaskers(ctx, tenant)
	if err != nil {
		return release, err
	}
	batch.erasureMaskers = maskers
	return releaseMaskers, nil
}

// confirmRules updates the rules of batch to those that were acknowledged when it arrived. A leader that was paused or
// is cut off from the catalog can have had older ones.
func (s *Service) confirmRules(ctx context.Context, batch *routedBatch) (err error) {
	tenant := batch.Metadata.Stream.Tenant
	if s.options.ConfirmRedaction == nil || isInternal(tenant) {
		return nil
	}
	if err = s.options.ConfirmRedaction(ctx, batch.Shard, tenant); err == nil {
		batch.rules, err = s.options.Catalog.GetMaskers(tenant)
	}
	return err
}

// maskPayload returns the masked form of decompressedData, and puts it into payload if it differs.
func (b *routedBatch) maskPayload(
	ticket *admission.Request, payload *shard.Payload, decompressedData []byte,
) ([]byte, error) {
	signal := b.Metadata.Stream.Signal
	payload.SentDigest = b.SentDigest
	maskedData, isChanged := b.rules.Current.MaskPayload(b.Format, signal, decompressedData)
	for _, masker := range b.erasureMaskers {
		var isErased bool
		maskedData, isErased = masker.WithReceiveTime(payload.Options.ReceiveTime).MaskPayload(b.Format, signal,
			maskedData)
		if isChanged = isChanged || isErased; b.Metadata.IsDerived {
			maskedData, isErased = masker.ForRuleRows().MaskPayload(b.Format, signal, maskedData)
			isChanged = isChanged || isErased
		}
	}
	if !isChanged {
		return decompressedData, nil
	}
	if err := redact.CheckPayloadSize(maskedData); err != nil {
		return nil, err
	}
	if err := ticket.Reserve(2 * int64(len(maskedData))); err != nil {
		return nil, err
	}
	if payload.SentDigest == (shard.Digest{}) {
		payload.SentDigest = shard.ComputeDigest(decompressedData)
	}
	payload.Encoding, payload.Body = otlp.EncodingSnappy, s2.EncodeSnappy(nil, maskedData)
	return maskedData, nil
}

// deriveSource is otlp.DeriveSource, but a host that the rules mask names no stream. A numbered stream cannot change its
// name, so it keeps that of its host.
func (b *routedBatch) deriveSource(payload []byte) string {
	source := otlp.DeriveSource(b.Format, payload)
	if source != "" && b.Metadata.Sequence == 0 && b.rules.Current.MasksFirstHost(payload) {
		return ""
	}
	return source
}

// findRouteUnderOtherRules returns where an earlier attempt of batch is if the rules have since changed the result of
// deriveSource, or nil.
func (s *Service) findRouteUnderOtherRules(batch *routedBatch, payload []byte) *shard.Route {
	metadata, state := &batch.Metadata, s.options.Catalog
	if !metadata.IsAnonymous || metadata.Sequence != 0 || batch.Format != otlp.FormatOTLP ||
		!batch.rules.Current.MasksFirstHost(payload) && !batch.rules.Former.MasksFirstHost(payload) {
		return nil
	}
	switch source := otlp.DeriveSource(batch.Format, payload); {
	case source == "" || len(source) > maxIdentifierBytes:
		return nil
	case metadata.IsShared:
		return new(shard.LocateSource(state, metadata.Stream.Tenant, source))
	default:
		hash := batch.hashID(payload[:min(len(payload), minSpreadBytes)])
		return new(shard.NewRoute(state, shard.SelectSharedSource(hash, state.GetInitialShardCount()), hash))
	}
}

// MaskMessages masks the texts of a response that can quote a request as it was sent.
func MaskMessages(masker *redact.Masker, result *Result, err error) error {
	if masker == nil {
		return err
	}
	if result.RejectedMessage = masker.MaskString(result.RejectedMessage); err == nil {
		return nil
	}
	if maskedText := masker.MaskString(err.Error()); maskedText != err.Error() {
		refusal := model.AsError(err)
		refusal.Message = masker.MaskString(refusal.Message)
		return refusal
	}
	return err
}
