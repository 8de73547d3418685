package shard

import (
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/shard/batchindex"
)

const (
	discardedChunkBytes = 1 << 20
	// maxChunkExcessBytes is the decoded size by which a chunk, which ends only with a row, may exceed the payload.
	maxChunkExcessBytes = 16 << 20
)

// DecodeOversizedBatch follows a DecodeBatch that has failed with refusal. A leader with a higher limit on the decoded
// size can have stored the batch, so the result has no rows, and is a duplicate or gets refusal. It also gets
// that if its stored rows can have expired, because they cannot be counted.
func DecodeOversizedBatch(metadata *Metadata, payload Payload, decompressedData []byte, refusal error) (*Batch, error) {
	options := &payload.Options
	options.MaxDecodedBytes, options.KeepsDecodedLimit = 0, true
	var chunkBytes int64
	var times model.TimeRange
	options.ChunkBytes = discardedChunkBytes
	options.VisitChunk = func(chunk *block.Records) {
		chunkBytes = 0
		for _, rowTime := range chunk.Times {
			times = times.Union(batchindex.GetInstant(rowTime))
		}
	}
	options.Reserve = func(sizeBytes int64) error {
		if chunkBytes += sizeBytes; chunkBytes > int64(len(decompressedData))+maxChunkExcessBytes {
			return refusal
		}
		return nil
	}
	batch, err := DecodeBatch(metadata, payload, decompressedData)
	if err != nil {
		return nil, refusal
	}
	batch.oversizedTimes = times.Union(batch.GetTimes())
	batch.removeAllRows()
	batch.entry.contentKey = batch.hashContentKey(metadata.Stream) // No index has that of a batch that is not unique.
	batch.RefusalIfNew = refusal
	return batch, nil
}

func (b *Batch) removeAllRows() {
	b.records.Records.RemoveRows()
	b.entry.header.Times, b.entry.payload.Body, b.sizeBytes = model.TimeRange{}, nil, 0
}
