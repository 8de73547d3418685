package shard

import "github.com/epochstore/epochstore/internal/model"

// HasUniqueRows reports whether equal rows can only be from another attempt. See otlp.Batch.IsUnique.
func (b *Batch) HasUniqueRows() bool { return b.records.IsUnique(b.entry.payload.Options.Format) }

// RemoveRows keeps only the identity of the batch, so that it advances its stream and its retries are duplicates.
func (b *Batch) RemoveRows() {
	b.records.Records.RemoveRows()
	b.entry.header.Times, b.entry.payload.Body, b.sizeBytes = model.TimeRange{}, nil, 0
}
