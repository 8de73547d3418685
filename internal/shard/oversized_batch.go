package shard

import (
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/shard/batchindex"
)

const (
	discardedChunkBytes = 1 << 20
	// maxChunkExcessBytes is the decoded size by which a chunk, which ends only with a row, may exceed the payload.
	maxChunkExcessBytes = 16 << 20
)

// oversizedRows describes the rows that DecodeOversizedBatch has discarded.
type oversizedRows struct {
	rowTimes []int64
	times    model.TimeRange
}

func getTimeRange(rowTimes []int64) (times model.TimeRange) {
	for _, rowTime := range rowTimes {
		times = times.Union(batchindex.GetInstant(rowTime))
	}
	return times
}

func setChunkVisitor(options *otlp.Options, visit func(*block.Records)) {
	options.MaxDecodedBytes, options.KeepsDecodedLimit, options.Reserve = 0, true, nil
	options.ChunkBytes, options.VisitChunk = discardedChunkBytes, visit
}

// DecodeOversizedBatch follows a DecodeBatch that has failed with refusal. A leader with a higher limit on the decoded
// size can have stored the batch, so the result has no rows, and is a duplicate or gets an error.
func DecodeOversizedBatch(metadata *Metadata, payload Payload, decompressedData []byte, refusal error) (*Batch, error) {
	var chunkBytes int64
	var rows oversizedRows
	addChunk := func(chunk *block.Records) {
		chunkBytes, rows.rowTimes = 0, append(rows.rowTimes, chunk.Times...)
	}
	setChunkVisitor(&payload.Options, addChunk)
	payload.Options.Reserve = func(sizeBytes int64) error {
		if chunkBytes += sizeBytes; chunkBytes > int64(len(decompressedData))+maxChunkExcessBytes {
			return refusal
		}
		return nil
	}
	batch, err := DecodeBatch(metadata, payload, decompressedData)
	if err != nil {
		return nil, refusal
	}
	addChunk(batch.records.Records)
	rows.times = getTimeRange(rows.rowTimes)
	batch.removeAllRows()
	batch.entry.contentKey = batch.hashContentKey(metadata.Stream) // No index has that of a batch that is not unique.
	batch.oversized, batch.Counts.RecordCount, batch.RefusalIfNew = &rows, int64(len(rows.rowTimes)), refusal
	return batch, nil
}

// decodeInChunks calls visit with consecutive rows, which are valid during the call. The payload must have passed
// DecodeBatch or DecodeOversizedBatch.
func (p Payload) decodeInChunks(visit func(*block.Records)) (Counts, error) {
	var rowCount int64
	setChunkVisitor(&p.Options, func(chunk *block.Records) {
		rowCount += int64(chunk.RowCount())
		visit(chunk)
	})
	records, err := p.decode()
	if err != nil {
		return Counts{}, err
	}
	defer records.Release()
	visit(records.Records)
	counts := getCounts(records)
	counts.RecordCount += rowCount
	return counts, nil
}

func (b *Batch) removeAllRows() {
	b.records.Records.RemoveRows()
	b.entry.header.Times, b.entry.payload.Body, b.sizeBytes = model.TimeRange{}, nil, 0
}
