package ingest

import (
	"context"
	"fmt"
	"math/bits"
	"math/rand/v2"

	"github.com/klauspost/compress/s2"
	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/rpc"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/wire"
)

const (
	appendMethod = "ingest.append"
	// maxIdentifierBytes limits a source, a session and an opaque batch ID.
	maxIdentifierBytes = 1024

	// sharedSourcePrefix precedes the shard number in the name of a fixed source for batches that mix hosts.
	sharedSourcePrefix = "@shared-"
	// unnamedSource is the source of such batches if they have sequence numbers, which need one stream.
	unnamedSource = "@unnamed"
)

// routedBatch is a protobuf batch whose source and shard are known. Its exported fields cross the wire as CBOR.
type routedBatch struct {
	Shard    model.ShardID
	Metadata shard.Metadata
	Format   otlp.Format
	Encoding otlp.Encoding
	// JSONBytes is the decompressed size of the request if that was JSON. It replaces the protobuf size in the rate.
	JSONBytes int64 `cbor:",omitempty"`
	body      []byte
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
		return model.Errorf(model.CodeInvalidArgument, "X-Batch-Sequence=%d is above the limit %d; a stream counts 1, 2, 3, ...",
			request.Sequence, uint64(shard.MaxSequence))
	}
	return nil
}

// selectShard maps a hash to the shard whose range contains it.
func selectShard(hash uint64, shardCount int) model.ShardID {
	index, _ := bits.Mul64(hash, uint64(shardCount))
	return model.ShardID(index)
}

// GetSourceShard returns the shard of a named source.
func GetSourceShard(tenant, source string, shardCount int) model.ShardID {
	return selectShard(xxh3.HashStringSeed(source, xxh3.HashString(tenant)), shardCount)
}

// route validates a request and finds its source and shard. It reads the body only if that is JSON or names the source.
func (s *Service) route(ctx context.Context, request *Request) (*routedBatch, error) {
	if err := validateRequest(request); err != nil {
		return nil, err
	}
	shardCount := s.options.Catalog.GetShardCount()
	if shardCount == 0 {
		return nil, model.Errorf(model.CodeUnavailable, "the cluster has no shards yet")
	}
	batch := &routedBatch{
		Metadata: shard.Metadata{
			Stream:   model.StreamKey{Tenant: request.Tenant, Source: request.Source, Session: request.Session, Signal: request.Signal},
			Sequence: request.Sequence, BatchID: request.BatchID, Watermark: request.Watermark, IsDeclared: request.HasWatermark,
			IsClosed: request.Closed, DeliveryID: rand.Uint64(),
		},
		Format: request.Format, Encoding: request.Encoding, body: request.Body,
	}
	if request.IsJSON || request.Source == "" {
		ticket := s.decoding.newTicket(request.Tenant, request.Signal)
		defer ticket.Release()
		err := s.decompress(ctx, ticket, batch, func(payload []byte) error { return batch.inspect(payload, request.IsJSON, shardCount) })
		if err != nil {
			return nil, err
		}
	}
	if !batch.Metadata.IsShared {
		batch.Shard = GetSourceShard(request.Tenant, batch.Metadata.Stream.Source, shardCount)
	}
	return batch, nil
}

// inspect converts a JSON payload and derives a missing source.
func (b *routedBatch) inspect(payload []byte, isJSON bool, shardCount int) (err error) {
	stream := &b.Metadata.Stream
	if isJSON {
		b.JSONBytes = int64(len(payload))
		if payload, err = otlp.ConvertJSON(stream.Signal, payload); err != nil {
			return err
		}
		b.Encoding, b.body = otlp.EncodingSnappy, s2.EncodeSnappy(nil, payload)
	}
	if stream.Source != "" {
		return nil
	}
	switch source := otlp.DeriveSource(b.Format, payload); {
	case source != "" && len(source) <= maxIdentifierBytes:
		stream.Source = source
	case b.Metadata.Sequence != 0:
		stream.Source = unnamedSource
	default:
		hash := xxh3.HashString(b.Metadata.BatchID)
		if b.Metadata.BatchID == "" {
			hash = xxh3.Hash(payload)
		}
		b.Shard, b.Metadata.IsShared = selectShard(hash, shardCount), true
		stream.Source = fmt.Sprint(sharedSourcePrefix, b.Shard)
	}
	return nil
}

// deliver appends the batch on the leader of its shard. Deduplication makes it safe to repeat after an unknown outcome.
func (s *Service) deliver(ctx context.Context, batch *routedBatch) (result Result, err error) {
	var encoded []byte
	attemptCount := 0
	err = s.options.Shards.CallLeader(ctx, batch.Shard, func(leader model.Peer) (err error) {
		attemptCount++
		if leader.ID == s.options.Transport.Self().ID {
			result, err = s.append(ctx, batch)
			return err
		}
		if encoded == nil {
			envelope := wire.Marshal(batch)
			encoded = append(wire.AppendBytes(make([]byte, 0, len(envelope)+len(batch.body)+8), envelope), batch.body...)
		}
		result, err = s.forward(ctx, leader, encoded)
		return err
	})
	if attemptCount > 1 && model.HasCode(err, model.CodeRateLimited) {
		refusal := model.AsError(err)
		refusal.Code = model.CodeUnavailable // An earlier attempt can have stored the batch.
		return Result{}, refusal
	}
	return result, err
}

// appendResponse carries the leader's refusal apart from the error of the RPC, which is then always a transport failure.
type appendResponse struct {
	Result Result
	Error  *model.Error `cbor:",omitempty"`
}

func (s *Service) forward(ctx context.Context, leader model.Peer, encoded []byte) (Result, error) {
	encodedResponse, err := s.options.Transport.Call(ctx, leader, rpc.Log, appendMethod, encoded)
	if ctx.Err() != nil {
		return Result{}, ctx.Err()
	} else if err != nil {
		return Result{}, shard.AllowRetry(err)
	}
	var response appendResponse
	if err := wire.Unmarshal(encodedResponse, &response); err != nil {
		return Result{}, err
	}
	if response.Error != nil {
		return Result{}, response.Error
	}
	return response.Result, nil
}

func (s *Service) handleAppend(ctx context.Context, _ model.Peer, request []byte) ([]byte, error) {
	reader := wire.NewReader(request)
	var batch routedBatch
	err := wire.Unmarshal(reader.ReadBytes(), &batch)
	if err != nil {
		return nil, err
	}
	batch.body = reader.Remaining()
	var response appendResponse
	if response.Result, err = s.append(ctx, &batch); err != nil {
		response.Error = model.AsError(err)
	}
	return wire.Marshal(&response), nil
}
