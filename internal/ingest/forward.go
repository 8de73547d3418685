package ingest

import (
	"context"
	"encoding/binary"
	"math"
	"strings"
	"sync"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/rpc"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/wire"
)

const (
	// appendMethod includes the version of its encodings, which docs/formats/log-entry.md describes.
	appendMethod          = "ingest.append.v1"
	maxPooledRequestBytes = 4 << 20
	// formerSourceShift puts the length of a routedBatch.FormerSource that is a prefix of the source above the flags.
	formerSourceShift = 7
)

// The first byte of a response. A refusal is a response, so that an error of the RPC is always a transport failure.
const (
	statusStored = iota
	statusDuplicate
	statusRefused
)

var requestBuffers = sync.Pool{New: func() any { return new([]byte) }}

// deliver appends the batch on the leader of its shard. Deduplication makes it safe to repeat after an unknown outcome.
func (s *Service) deliver(ctx context.Context, batch *routedBatch) (result Result, err error) {
	attemptCount := 0
	err = s.options.Shards.CallOwner(ctx, batch.getRoute(), func(id model.ShardID, leader model.Peer) (err error) {
		if id != batch.Shard {
			batch.setShard(id)
		}
		attemptCount++
		if leader.ID == s.options.Transport.Self().ID {
			result, err = s.appendInOrder(ctx, batch)
		} else {
			result, err = s.forward(ctx, leader, batch)
		}
		return err
	})
	batch.hasUnknownOutcome = batch.hasUnknownOutcome || attemptCount > 1 || model.HasCode(err, model.CodeUnavailable)
	return result, batch.qualifyRefusal(err)
}

// qualifyRefusal replaces CodeRateLimited, which promises that nothing was stored, if an attempt can have stored b.
func (b *routedBatch) qualifyRefusal(err error) error {
	if b.hasUnknownOutcome && model.HasCode(err, model.CodeRateLimited) {
		refusal := model.AsError(err)
		refusal.Code = model.CodeUnavailable
		return refusal
	}
	return err
}

func (s *Service) forward(ctx context.Context, leader model.Peer, batch *routedBatch) (Result, error) {
	buffer := requestBuffers.Get().(*[]byte)
	*buffer = appendRoutedBatch((*buffer)[:0], batch)
	response, err := s.options.Transport.Call(ctx, leader, rpc.Log, appendMethod, *buffer)
	if cap(*buffer) <= maxPooledRequestBytes {
		requestBuffers.Put(buffer)
	}
	switch {
	case err == nil:
		result, err := decodeResponse(response)
		if node := s.options.Catalog.GetNode(leader.ID); node != nil && !batch.Metadata.IsShared {
			result.PreferredURL = node.URL
		}
		return result, err
	case ctx.Err() != nil:
		return Result{}, ctx.Err()
	default:
		return Result{}, shard.AllowRetry(err)
	}
}

func (s *Service) handleAppend(ctx context.Context, _ model.Peer, request []byte) ([]byte, error) {
	batch, err := decodeRoutedBatch(request)
	if err != nil {
		return nil, err
	}
	if stream := &batch.Metadata.Stream; batch.Hash == math.MaxUint64 && !batch.Metadata.IsShared {
		batch.Hash = shard.LocateSource(s.options.Catalog, stream.Tenant, stream.Source).Hash
	}
	return encodeResponse(s.appendInOrder(ctx, batch)), nil
}

func appendRoutedBatch(buffer []byte, batch *routedBatch) []byte {
	buffer = wire.AppendUvarints(buffer, uint64(batch.Shard), uint64(batch.Format), uint64(batch.Encoding),
		uint64(batch.JSONBytes))
	isPrefix := strings.HasPrefix(batch.Metadata.Stream.Source, batch.FormerSource)
	hasRedaction := batch.RedactionRevision != 0 || batch.SentDigest != shard.Digest{}
	const hasHash = true
	flags := uint64(wire.EncodeFlags(batch.IsPredicted, batch.ReceiveTime != 0, !isPrefix, hasHash, hasRedaction))
	if isPrefix {
		flags |= uint64(len(batch.FormerSource)) << formerSourceShift
	}
	if buffer = binary.AppendUvarint(buffer, flags); batch.ReceiveTime != 0 {
		buffer = binary.AppendVarint(buffer, batch.ReceiveTime)
	}
	if !isPrefix {
		buffer = wire.AppendBytes(buffer, batch.FormerSource)
	}
	buffer = binary.LittleEndian.AppendUint64(buffer, batch.Hash)
	if hasRedaction {
		buffer = append(binary.AppendUvarint(buffer, batch.RedactionRevision), batch.SentDigest[:]...)
	}
	return append(batch.Metadata.AppendEncoded(buffer), batch.Body...)
}

// decodeRoutedBatch returns a batch whose body aliases data.
func decodeRoutedBatch(data []byte) (*routedBatch, error) {
	reader := wire.NewReader(data)
	batch := &routedBatch{
		Shard: model.ShardID(reader.ReadUvarint()), Format: otlp.Format(reader.ReadUvarint()),
		Encoding:  otlp.Encoding(reader.ReadUvarint()),
		JSONBytes: int64(reader.ReadUvarint()),
	}
	flags := reader.ReadUvarint()
	if batch.IsPredicted = flags&1 != 0; flags&2 != 0 {
		batch.ReceiveTime = reader.ReadVarint()
	}
	if flags&4 != 0 {
		batch.FormerSource = string(reader.ReadBytes())
	}
	batch.Hash = reader.ReadUint64()
	if flags&16 != 0 {
		batch.RedactionRevision = reader.ReadUvarint()
		copy(batch.SentDigest[:], reader.ReadFixed(len(batch.SentDigest)))
	}
	batch.Metadata = shard.ReadMetadata(&reader)
	if source, prefixBytes := batch.Metadata.Stream.Source, flags>>formerSourceShift; prefixBytes > uint64(len(source)) {
		reader.Fail()
	} else if prefixBytes > 0 {
		batch.FormerSource = source[:prefixBytes]
	}
	batch.Body = reader.Remaining()
	return batch, reader.Err()
}

func encodeResponse(result Result, err error) []byte {
	if err != nil {
		return append([]byte{statusRefused}, wire.Marshal(model.AsError(err))...)
	}
	data := append(make([]byte, 0, 32), statusStored)
	if result.Duplicate {
		data[0] = statusDuplicate
	}
	for _, value := range [...]uint64{
		result.Sequence, uint64(result.Position.Shard), result.Position.Index,
		uint64(result.RejectedCount), uint64(result.SampleCount), uint64(result.HistogramCount),
		uint64(result.ExemplarCount),
	} {
		data = binary.AppendUvarint(data, value)
	}
	if data = wire.AppendBytes(data, result.RejectedMessage); result.hasSpreadLease { // It implies cluster version 5.
		data = append(data, 1)
	}
	return data
}

func decodeResponse(data []byte) (Result, error) {
	reader := wire.NewReader(data)
	status := reader.ReadUvarint()
	if status == statusRefused {
		refusal := &model.Error{}
		if err := wire.Unmarshal(reader.Remaining(), refusal); err != nil {
			return Result{}, err
		}
		return Result{}, refusal
	}
	result := Result{
		Duplicate: status == statusDuplicate, Sequence: reader.ReadUvarint(),
		Position:      model.LogPosition{Shard: model.ShardID(reader.ReadUvarint()), Index: reader.ReadUvarint()},
		RejectedCount: int64(reader.ReadUvarint()), SampleCount: int64(reader.ReadUvarint()),
		HistogramCount: int64(reader.ReadUvarint()), ExemplarCount: int64(reader.ReadUvarint()),
		RejectedMessage: reader.ReadString(),
	}
	result.hasSpreadLease = len(reader.Remaining()) > 0
	return result, reader.Err()
}
