package ingest

import (
	"context"
	"math/rand/v2"
	"sync"

	"github.com/klauspost/compress/s2"
	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/shard"
)

const (
	// maxIdentifierBytes limits a source, a session and an opaque batch ID.
	maxIdentifierBytes = 1024
	// unnamedSource is the source of the batches that mix hosts and have sequence numbers, which need one stream.
	unnamedSource = "@unnamed"
	// minSpreadBytes is the decompressed size from which a batch of a named source can be spread. With smaller batches,
	// the round trips of a sender limit its rate before one shard does. The value affects deduplication.
	minSpreadBytes = 32 << 10
)

var errMispredictedRoute = model.Errorf(model.CodeMoved, "the payload does not have the predicted source or size")

var prefixBuffers = sync.Pool{New: func() any { return new([minSpreadBytes]byte) }}

// routedBatch is a protobuf batch whose source and shard are known.
type routedBatch struct {
	Shard    model.ShardID
	Metadata shard.Metadata
	Format   otlp.Format
	Encoding otlp.Encoding
	// JSONBytes is the decompressed size of the request if that was JSON. It replaces the protobuf size in the rate.
	JSONBytes int64
	Body      []byte
	// ReceiveTime is Request.ReceiveTime, or 0 while the leader can be of a release without it.
	ReceiveTime int64
	// IsPredicted reports that the route was chosen without the whole payload, so that the leader must verify it.
	IsPredicted bool
	isRelayed   bool // See detectRelay.
}

func validateRequest(request *Request) error {
	for _, identifier := range [...]struct{ name, value string }{
		{"X-Source-Id", request.Source}, {"X-Source-Session", request.Session}, {"X-Batch-Id", request.BatchID},
	} {
		if len(identifier.value) > maxIdentifierBytes {
			return model.Errorf(model.CodeInvalidArgument, "%s has size_bytes=%d, above limit_bytes=%d",
				identifier.name, len(identifier.value), maxIdentifierBytes)
		}
	}
	if request.Sequence > shard.MaxSequence {
		return model.Errorf(
			model.CodeInvalidArgument,
			"X-Batch-Sequence=%d is above the limit %d; a stream counts 1, 2, 3, ...",
			request.Sequence,
			uint64(shard.MaxSequence),
		)
	}
	return nil
}

// route validates a request and finds its source and shard. An exact retry gets the same shard in any encoding.
func (s *Service) route(ctx context.Context, request *Request, canPredict bool) (*routedBatch, error) {
	if err := validateRequest(request); err != nil {
		return nil, err
	}
	shardCount := s.options.Catalog.GetShardCount()
	if shardCount == 0 {
		return nil, model.Errorf(model.CodeUnavailable, "the cluster has no shards yet")
	}
	batch := &routedBatch{
		Metadata: shard.Metadata{
			Stream: model.StreamKey{
				Tenant:  request.Tenant,
				Source:  request.Source,
				Session: request.Session,
				Signal:  request.Signal,
			},
			Sequence:    request.Sequence,
			BatchID:     request.BatchID,
			Watermark:   request.Watermark,
			IsDeclared:  request.HasWatermark,
			IsClosed:    request.Closed,
			IsAnonymous: request.Source == "",
			DeliveryID:  rand.Uint64(),
		},
		Format: request.Format, Encoding: request.Encoding, Body: request.Body,
	}
	if request.ReceiveTime != 0 && s.options.Catalog.GetClusterVersion() >= model.Version040 {
		batch.ReceiveTime = request.ReceiveTime
	}
	needsPayload := request.IsJSON || request.Source == "" || batch.isCompressible()
	isPredictable := request.Source == "" && !request.IsJSON && batch.Encoding != otlp.EncodingIdentity
	trustsDeclaredSize := canPredict && !needsPayload && batch.isUnordered()
	switch {
	case isPredictable && canPredict && s.sourceHints.predictSource(request, batch):
		batch.IsPredicted = true
	case trustsDeclaredSize && batch.Encoding == otlp.EncodingGzip:
		batch.IsPredicted = true
		batch.inspectGzip(shardCount)
	case trustsDeclaredSize && (batch.isDeclaredSmall() || !s.options.Catalog.HasSpreadSender(request.Tenant)):
		batch.IsPredicted = true
	case needsPayload || (batch.isUnordered() && batch.Encoding != otlp.EncodingIdentity):
		if err := s.inspectPayload(ctx, batch, request.IsJSON, shardCount); err != nil {
			return nil, err
		}
		if isPredictable {
			s.sourceHints.recordSource(request, batch)
		}
	}
	if !batch.Metadata.IsShared || batch.Metadata.IsAnonymous {
		batch.Shard = shard.LocateSource(request.Tenant, batch.Metadata.Stream.Source, shardCount)
	}
	return batch, nil
}

// isUnordered reports whether the sender states nothing that depends on the order of its batches.
func (b *routedBatch) isUnordered() bool {
	metadata := &b.Metadata
	return metadata.Sequence == 0 && !metadata.IsDeclared && !metadata.IsClosed
}

// detectRelay records whether the batch of a named source would be spread if it were large.
func (b *routedBatch) detectRelay(payload []byte) {
	b.isRelayed = !b.Metadata.IsAnonymous && b.isUnordered() &&
		otlp.IsRelayed(b.Format, b.Metadata.Stream.Source, payload, len(payload))
}

// isDeclaredSmall reports whether the first frame of a zstd body declares a size below minSpreadBytes.
func (b *routedBatch) isDeclaredSmall() bool {
	declaredBytes := otlp.EstimateDecompressedSize(b.Encoding, b.Body)
	return b.Encoding == otlp.EncodingZstd && declaredBytes > len(b.Body) && declaredBytes < minSpreadBytes
}

// verifyRoute returns errMispredictedRoute if the route is predicted, and payload has another. It follows detectRelay.
func (b *routedBatch) verifyRoute(payload []byte) error {
	metadata := &b.Metadata
	switch {
	case !b.IsPredicted:
	case metadata.IsAnonymous && otlp.DeriveSource(b.Format, payload) != metadata.Stream.Source,
		b.isRelayed && len(payload) >= minSpreadBytes && !metadata.IsShared:
		return errMispredictedRoute
	}
	return nil
}

// spreadIfRelayed sends a large batch of a named gateway to the shard that its ID or its first bytes select.
func (b *routedBatch) spreadIfRelayed(prefix []byte, payloadBytes, shardCount int) {
	stream := &b.Metadata.Stream
	if len(prefix) < minSpreadBytes || !otlp.IsRelayed(b.Format, stream.Source, prefix[:minSpreadBytes], payloadBytes) {
		return
	}
	b.Metadata.IsShared = true
	b.Shard, stream.Session = shard.SpreadStream(stream.Session, b.hashID(prefix[:minSpreadBytes]), shardCount)
}

// inspectGzip is spreadIfRelayed without decompressing the whole body.
func (b *routedBatch) inspectGzip(shardCount int) {
	if payloadBytes := otlp.EstimateDecompressedSize(b.Encoding, b.Body); payloadBytes >= minSpreadBytes {
		prefix := prefixBuffers.Get().(*[minSpreadBytes]byte)
		defer prefixBuffers.Put(prefix)
		if otlp.DecompressGzipPrefix(prefix[:], b.Body) {
			b.spreadIfRelayed(prefix[:], payloadBytes, shardCount)
		}
	}
}

// hashID returns the hash of the batch ID, or without one of content.
func (b *routedBatch) hashID(content []byte) uint64 {
	if b.Metadata.BatchID != "" {
		return xxh3.HashString(b.Metadata.BatchID)
	}
	return xxh3.Hash(content)
}

// isCompressible reports whether compression costs less than the plain body would in three logs and their connections.
func (b *routedBatch) isCompressible() bool {
	const minCompressedBytes = 2 << 10
	return b.Encoding == otlp.EncodingIdentity && len(b.Body) >= minCompressedBytes
}

// inspectPayload calls inspect. It decompresses a batch that mixes hosts only until that is evident.
func (s *Service) inspectPayload(ctx context.Context, batch *routedBatch, isJSON bool, shardCount int) error {
	stream := &batch.Metadata.Stream
	ctx, ticket := s.options.Admission.StartBatch(ctx, admission.Ingest, stream.Tenant, stream.Signal)
	defer ticket.Finish()
	var scanner otlp.SourceScanner
	isSufficient := func(prefix []byte) bool {
		return stream.Source == "" && !isJSON && batch.Format == otlp.FormatOTLP &&
			len(prefix) >= minSpreadBytes && scanner.LacksSource(prefix)
	}
	return s.decompress(ctx, ticket, batch, isSufficient, func(payload []byte) error {
		return batch.inspect(payload, isJSON, shardCount)
	})
}

// inspect converts a JSON payload, compresses a plain one, and derives a missing source.
func (b *routedBatch) inspect(payload []byte, isJSON bool, shardCount int) (err error) {
	stream := &b.Metadata.Stream
	if isJSON {
		b.JSONBytes = int64(len(payload))
		payload, err = otlp.ConvertJSON(stream.Signal, payload)
		if err != nil {
			return err
		}
		b.Encoding, b.Body = otlp.EncodingIdentity, payload
	}
	if b.isCompressible() {
		b.Encoding, b.Body = otlp.EncodingSnappy, s2.EncodeSnappy(nil, payload)
	}
	if stream.Source != "" {
		if b.isUnordered() {
			b.spreadIfRelayed(payload, len(payload), shardCount)
		}
		return nil
	}
	switch source := otlp.DeriveSource(b.Format, payload); {
	case source != "" && len(source) <= maxIdentifierBytes:
		stream.Source = source
	case b.Metadata.Sequence != 0:
		stream.Source = unnamedSource
	default:
		if b.Format == otlp.FormatOTLP {
			payload = payload[:min(len(payload), minSpreadBytes)]
		}
		stream.Source, b.Metadata.IsShared = shard.SelectSharedSource(b.hashID(payload), shardCount), true
	}
	return nil
}
