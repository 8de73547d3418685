package part

import (
	"context"
	"slices"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/part/logbody"
	"github.com/epochstore/epochstore/internal/wire"
)

// oversizedBlockBytes is the decoded size that only a block with a large record exceeds, or one of release 0.3.0 and
// earlier, which did not count origins, series, columns and template slots.
const oversizedBlockBytes = 4 * maxBlockBytes

// EstimateDecodedBytes returns the memory of the decoded column. For String bodies it is a lower bound, because the
// index lacks the size of their text.
func (c *ColumnInfo) EstimateDecodedBytes() int64 {
	const valueBytes, listBytes = 8, 256
	sizeBytes := block.ColumnOverheadBytes + valueBytes*c.ValueCount
	switch {
	case c.Type == block.IntList:
		sizeBytes += listBytes * c.ValueCount
	case c.Type.HasDictionary():
		sizeBytes += c.pages[0].rawBytes + c.pages[1].rawBytes
	}
	return int64(sizeBytes)
}

// estimateBlockBytes returns the memory that decodeRows takes for chunks.
func estimateBlockBytes(info *BlockInfo, columnIndexes []uint32, chunks [][]byte) (int64, error) {
	var sizeBytes int64
	for position, index := range columnIndexes {
		column := &info.Columns[index]
		sizeBytes += column.EstimateDecodedBytes()
		if column.layout == layoutTemplates {
			_, values, err := (&columnDecoder{memory: new(arena)}).openPages(column, chunks[position], info.RowCount,
				func(*wire.Reader) {})
			if err != nil {
				return 0, err
			}
			sizeBytes += logbody.EstimateMemory(&values, column.ValueCount)
		}
	}
	return sizeBytes, nil
}

// oversizedBodyReads admits one read of oversized bodies at a time. A query cannot reserve their memory, because the
// index lacks it.
var oversizedBodyReads = admission.NewSemaphore(admission.SemaphoreOptions{Capacity: 1})

// useChunks calls use with the chunks of the given columns and a decoder. Both are valid only during the call.
func (r *Reader) useChunks(
	ctx context.Context, info *BlockInfo, columnIndexes []uint32, use func(*rowDecoder, [][]byte) error,
) error {
	d := rowDecoders.Get().(*rowDecoder)
	defer rowDecoders.Put(d)
	chunks, err := r.withChunkMemory(&d.input, info, columnIndexes).readChunks(ctx, info, columnIndexes)
	if err != nil {
		return err
	}
	position := slices.IndexFunc(columnIndexes, func(index uint32) bool {
		return info.Columns[index].layout == layoutTemplates
	})
	if position < 0 {
		return use(d, chunks)
	}
	// use reports a malformed chunk.
	sizeBytes, _ := estimateBlockBytes(info, columnIndexes[position:][:1], chunks[position:])
	if sizeBytes > oversizedBlockBytes {
		tenant := admission.GetTenant(ctx)
		if err := oversizedBodyReads.Acquire(ctx, tenant, 1); err != nil {
			return err
		}
		defer oversizedBodyReads.Release(tenant, 1)
		defer func() { d.bodies = logbody.Bodies{} }() // The pool must not keep their buffers.
	}
	return use(d, chunks)
}
