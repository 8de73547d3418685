package ingest

import (
	"context"
	"math/rand/v2"
	"sync"

	"github.com/klauspost/compress/s2"
	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/redact"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/shard/batchindex"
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
	Shard model.ShardID
	// Hash has selected Shard. A leader does not get it before cluster version 5.
	Hash     uint64
	Metadata shard.Metadata
	Format   otlp.Format
	Encoding otlp.Encoding
	// JSONBytes is the decompressed size of the request if that was OTLP JSON. It replaces the protobuf size in the rate.
	JSONBytes int64
	Body      []byte
	// ReceiveTime is Request.ReceiveTime, or 0 while the leader can be of a release without it.
	ReceiveTime int64
	// IsPredicted reports that the route was chosen without the whole payload, so that the leader must verify it.
	IsPredicted bool
	// FormerSource is Request.FormerSource. Before cluster version 4, it is empty or a prefix of the source.
	FormerSource string
	// RedactionRevision is that of the tenant's rules on the receiving node. Like SentDigest, it needs cluster version 5.
	RedactionRevision uint64
	SentDigest        shard.Digest

	// The rules are those of this node. Only the leader has erasureMaskers.
	rules          catalog.Maskers
	erasureMaskers []*redact.Masker

	// These are known only to the receiving node.
	unreadRecords     otlp.UnreadRecords
	spreadsSource     bool   // The large batches of the named source are spread.
	hasUnknownOutcome bool   // A delivery can have stored the batch.
	session           string // Request.Session.
	initialShardCount int
}

func validateRequest(request *Request) error {
	for _, identifier := range [...]struct{ name, value string }{
		{"X-Source-Id", request.Source}, {"X-Source-Session", request.Session}, {"X-Batch-Id", request.BatchID},
		{"X-Former-Source-Id", request.FormerSource},
	} {
		if len(identifier.value) > maxIdentifierBytes {
			return model.Errorf(model.CodeInvalidArgument, "%s has size_bytes=%d, above limit_bytes=%d",
				identifier.name, len(identifier.value), maxIdentifierBytes)
		}
	}
	if shard.IsSharedSource(request.Source) {
		return model.Errorf(model.CodeInvalidArgument, "X-Source-Id=%q starts with the reserved prefix %q",
			request.Source, model.SharedSourcePrefix)
	}
	if former := request.FormerSource; former != "" && (request.Source == "" || request.Source == former) {
		return model.Errorf(model.CodeInvalidArgument, "X-Former-Source-Id=%q needs a different X-Source-Id", former)
	}
	if request.Sequence > batchindex.MaxSequence {
		return model.Errorf(
			model.CodeInvalidArgument,
			"X-Batch-Sequence=%d is above the limit %d; a stream counts 1, 2, 3, ...",
			request.Sequence,
			uint64(batchindex.MaxSequence),
		)
	}
	return nil
}

// route validates a request and finds its source and shard. The result depends only on the headers, the decompressed
// payload and the cluster version. With canPredict it depends on hints too, and the leader refuses it if one is wrong.
func (s *Service) route(ctx context.Context, request *Request, canPredict bool) (*routedBatch, error) {
	if err := validateRequest(request); err != nil {
		return nil, err
	}
	state := s.options.Catalog
	shardCount := state.GetInitialShardCount()
	if shardCount == 0 {
		if s.options.CheckRegistration != nil {
			if err := s.options.CheckRegistration(); err != nil {
				return nil, err
			}
		}
		return nil, model.Errorf(model.CodeUnavailable, "the cluster has no shards yet")
	}
	if err := state.CheckRestore(); err != nil {
		return nil, err
	}
	rules, err := state.GetMaskers(request.Tenant)
	if err != nil {
		return nil, err
	}
	batch := &routedBatch{
		rules: rules, RedactionRevision: rules.Revision,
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
			IsDerived:   request.IsDerived,
			DeliveryID:  rand.Uint64(),
		},
		Format: request.Format, Encoding: request.Encoding, Body: request.Body,
		FormerSource: request.FormerSource, ReceiveTime: request.ReceiveTime,
		session: request.Session, initialShardCount: shardCount,
	}
	batch.SentDigest = request.SentDigest
	batch.spreadsSource = batch.canSpread() && canPredict && s.spreadHints.hasLease(request)
	needsConversion := request.Syntax != otlp.SyntaxProtobuf
	needsPayload := needsConversion || request.Source == "" || batch.isCompressible()
	isPredictable := request.Source == "" && !needsConversion && batch.Encoding != otlp.EncodingIdentity
	trustsDeclaredSize := canPredict && !needsPayload && batch.spreadsSource
	switch {
	case isPredictable && canPredict && s.sourceHints.predictSource(request, batch):
		batch.IsPredicted = true
	case trustsDeclaredSize && batch.Encoding == otlp.EncodingGzip:
		batch.IsPredicted = true
		batch.inspectGzip()
	case trustsDeclaredSize && batch.isDeclaredSmall():
		batch.IsPredicted = true
	case needsPayload || (batch.spreadsSource && batch.Encoding != otlp.EncodingIdentity):
		if err := s.inspectPayload(ctx, batch, request.Syntax, shardCount); err != nil {
			return nil, err
		}
		if isPredictable {
			s.sourceHints.recordSource(request, batch)
		}
	}
	metadata := &batch.Metadata
	if !metadata.IsShared {
		batch.Hash = shard.HashSource(request.Tenant, metadata.Stream.Source, shardCount)
	}
	batch.setShard(state.LocateHash(batch.Hash))
	return batch, nil
}

// setShard gives a spread batch a stream that only shard id has. A shared source already names an initial shard.
func (b *routedBatch) setShard(id model.ShardID) {
	if b.Shard = id; b.Metadata.IsShared && (!b.Metadata.IsAnonymous || int(id) >= b.initialShardCount) {
		b.Metadata.Stream.Session = shard.GetSpreadSession(b.session, id)
	}
}

func (b *routedBatch) getRoute() shard.Route {
	return shard.Route{Shard: b.Shard, Source: b.Metadata.Stream.Source, Hash: b.Hash}
}

// isUnordered reports whether the sender states nothing that depends on the order of its batches.
func (b *routedBatch) isUnordered() bool {
	metadata := &b.Metadata
	return metadata.Sequence == 0 && !metadata.IsDeclared && !metadata.IsClosed
}

// canSpread reports whether the payload of a named source can select its shard. All uses of a batch ID must meet in one
// shard, so that a reuse is noticed.
func (b *routedBatch) canSpread() bool {
	return !b.Metadata.IsAnonymous && b.isUnordered() && b.Metadata.BatchID == ""
}

// isLargeRelay reports whether a payload of payloadBytes that starts with prefix is a large batch of a gateway.
func (b *routedBatch) isLargeRelay(prefix []byte, payloadBytes int) bool {
	return len(prefix) >= minSpreadBytes &&
		otlp.IsRelayed(b.Format, b.Metadata.Stream.Source, prefix[:minSpreadBytes], payloadBytes)
}

// isDeclaredSmall reports whether the first frame of a zstd body declares a size below minSpreadBytes.
func (b *routedBatch) isDeclaredSmall() bool {
	declaredBytes := otlp.EstimateDecompressedSize(b.Encoding, b.Body)
	return b.Encoding == otlp.EncodingZstd && declaredBytes > len(b.Body) && declaredBytes < minSpreadBytes
}

// verifyRoute returns an error if payload has another route than b. It is errMispredictedRoute for a predicted one.
func (b *routedBatch) verifyRoute(payload []byte) error {
	metadata := &b.Metadata
	switch {
	case metadata.IsAnonymous:
		if b.IsPredicted && b.deriveSource(payload) != metadata.Stream.Source {
			return errMispredictedRoute
		}
	case b.IsPredicted && metadata.IsShared != (b.canSpread() && b.isLargeRelay(payload, len(payload))):
		return errMispredictedRoute
	}
	return nil
}

// spreadIfRelayed sends a large batch of a named gateway to the shard that its ID or its first bytes select.
func (b *routedBatch) spreadIfRelayed(prefix []byte, payloadBytes int) {
	if b.isLargeRelay(prefix, payloadBytes) {
		b.Metadata.IsShared, b.Hash = true, b.hashID(prefix[:minSpreadBytes])
	}
}

// inspectGzip is spreadIfRelayed without decompressing the whole body.
func (b *routedBatch) inspectGzip() {
	if payloadBytes := otlp.EstimateDecompressedSize(b.Encoding, b.Body); payloadBytes >= minSpreadBytes {
		prefix := prefixBuffers.Get().(*[minSpreadBytes]byte)
		defer prefixBuffers.Put(prefix)
		if otlp.DecompressGzipPrefix(prefix[:], b.Body) {
			b.spreadIfRelayed(prefix[:], payloadBytes)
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

// inspectPayload converts the syntax, and calls inspect. It decompresses a batch that mixes hosts only until that is evident.
func (s *Service) inspectPayload(ctx context.Context, batch *routedBatch, syntax otlp.Syntax, shardCount int) error {
	stream := &batch.Metadata.Stream
	ctx, ticket := s.options.Admission.StartBatch(ctx, admission.Ingest, stream.Tenant, stream.Signal)
	defer ticket.Finish()
	var scanner otlp.SourceScanner
	isSufficient := func(prefix []byte) bool {
		return stream.Source == "" && syntax == otlp.SyntaxProtobuf && batch.Format == otlp.FormatOTLP &&
			len(prefix) >= minSpreadBytes && scanner.LacksSource(prefix)
	}
	return s.decompress(ctx, ticket, batch, isSufficient, func(payload []byte) (err error) {
		if syntax == otlp.SyntaxJSON {
			batch.JSONBytes = int64(len(payload))
		}
		if syntax != otlp.SyntaxProtobuf {
			payload, err = syntax.Convert(stream.Signal, payload, ticket.Reserve, &batch.unreadRecords)
			if err != nil {
				return err
			}
			batch.Encoding, batch.Body = otlp.EncodingIdentity, payload
		}
		batch.inspect(payload, shardCount)
		return nil
	})
}

// inspect compresses a plain payload, and derives a missing source.
func (b *routedBatch) inspect(payload []byte, shardCount int) {
	stream := &b.Metadata.Stream
	if b.isCompressible() {
		b.Encoding, b.Body = otlp.EncodingSnappy, s2.EncodeSnappy(nil, payload)
	}
	payload = otlp.GetIdentifyingBytes(payload)
	if stream.Source != "" {
		if b.spreadsSource {
			b.spreadIfRelayed(payload, len(payload))
		}
		return
	}
	switch source := b.deriveSource(payload); {
	case source != "" && len(source) <= maxIdentifierBytes && !shard.IsSharedSource(source):
		stream.Source = source
	case b.Metadata.Sequence != 0:
		stream.Source = unnamedSource
	default:
		if b.Format == otlp.FormatOTLP {
			payload = payload[:min(len(payload), minSpreadBytes)]
		}
		b.Hash = b.hashID(payload)
		stream.Source, b.Metadata.IsShared = shard.SelectSharedSource(b.Hash, shardCount), true
	}
}
