package rollup

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/wire"
)

const (
	partialsMethod = "rollup.partials.v1"
	extentsMethod  = "rollup.extents.v1"
	storedTables   = summary.AllTables &^ summary.Metrics
	// maxBuildRows bounds the time for which summary.Build holds a CPU slot.
	maxBuildRows = 1 << 16
)

// partialsRequest asks a node for the partials of log ranges. The response is the S2 block of, for each range, the
// length and then the tenant and summary.Partial of each service in Partitions.
type partialsRequest struct {
	Ranges     []model.LogRange `cbor:"1,keyasint"`
	Partitions []Partition      `cbor:"2,keyasint"` // Ascending.
}

// logPartials is the encoded partials of a log range, sorted by partition.
type logPartials struct {
	encoded []byte
	offsets [PartitionCount + 1]uint32
}

var bufferPool = sync.Pool{New: func() any { return new([]byte) }}

func (s *Store) handlePartials(ctx context.Context, _ model.Peer, encodedRequest []byte) (_ []byte, err error) {
	defer admission.RecoverPanic(&err)
	var request partialsRequest
	if err := wire.Unmarshal(encodedRequest, &request); err != nil {
		return nil, err
	}
	results := make([]*logPartials, len(request.Ranges))
	err = admission.ForEach(ctx, len(results), admission.GetSlotCount(ctx),
		func(ctx context.Context, index int) (err error) {
			results[index], err = s.getLogPartials(ctx, request.Ranges[index])
			return err
		})
	if err != nil {
		return nil, err
	}
	buffer := bufferPool.Get().(*[]byte)
	defer bufferPool.Put(buffer)
	payload := (*buffer)[:0]
	for _, result := range results {
		var sizeBytes uint32
		for _, partition := range request.Partitions {
			sizeBytes += result.offsets[partition+1] - result.offsets[partition]
		}
		payload = binary.AppendUvarint(payload, uint64(sizeBytes))
		for _, partition := range request.Partitions {
			payload = append(payload, result.encoded[result.offsets[partition]:result.offsets[partition+1]]...)
		}
	}
	*buffer = slices.Grow(payload, s2.MaxEncodedLen(len(payload)))
	return slices.Clone(s2.Encode((*buffer)[len(payload):cap(*buffer)], *buffer)), nil
}

// getLogPartials summarizes entries once for the replicas on all nodes.
func (s *Store) getLogPartials(ctx context.Context, entries model.LogRange) (*logPartials, error) {
	return s.logPartials.GetOrCompute(ctx, entries, func(ctx context.Context) (*logPartials, int64, error) {
		built, err := s.buildLogPartials(ctx, entries)
		if err != nil {
			return nil, 0, err
		}
		return built, int64(cap(built.encoded) + 4*len(built.offsets)), nil
	})
}

func (s *Store) buildLogPartials(ctx context.Context, entries model.LogRange) (*logPartials, error) {
	var partials []tenantPartial
	sizeBytes := 0
	err := s.visitLogRows(ctx, entries, func(source *block.Block, firstRow, endRow int) error {
		return admission.Run(ctx, func(ctx context.Context) (err error) {
			for ; firstRow < endRow && err == nil; firstRow += maxBuildRows {
				built := summary.Build(source, firstRow, min(firstRow+maxBuildRows, endRow), storedTables)
				for _, partial := range built {
					partials = append(partials, tenantPartial{GetPartition(source.Tenant, partial.Service),
						source.Tenant, partial})
					sizeBytes += len(source.Tenant) + len(partial.Service) + len(partial.Data) + 2*binary.MaxVarintLen64
				}
				err = admission.Yield(ctx)
			}
			return err
		})
	})
	slices.SortFunc(partials, func(left, right tenantPartial) int { return int(left.partition) - int(right.partition) })
	result := &logPartials{encoded: make([]byte, 0, sizeBytes)}
	for partition := range Partition(PartitionCount) {
		for ; len(partials) > 0 && partials[0].partition == partition; partials = partials[1:] {
			result.encoded = partials[0].AppendEncoded(wire.AppendBytes(result.encoded, partials[0].tenant))
		}
		result.offsets[partition+1] = uint32(len(result.encoded))
	}
	return result, err
}

type tenantPartial struct {
	partition Partition
	tenant    string
	summary.Partial
}

// handleExtents returns the tenants, signals and times of the rows of ranges.
func (s *Store) handleExtents(ctx context.Context, ranges []model.LogRange) (extents []model.Segment, err error) {
	defer admission.RecoverPanic(&err)
	for index := 0; index < len(ranges) && err == nil; index++ {
		err = s.visitLogRows(ctx, ranges[index], func(source *block.Block, firstRow, endRow int) error {
			times := source.GetTimes()[firstRow:endRow]
			extents = append(extents, model.Segment{
				Tenant: source.Tenant, Signal: source.Signal,
				Times: model.TimeRange{Start: slices.Min(times), End: slices.Max(times) + 1},
			})
			return nil
		})
	}
	return extents, err
}

type rowVisitor = func(source *block.Block, firstRow, endRow int) error

// visitLogRows reads the rows of entries from the memtable, or from their flushes once it has released them. The error
// is CodeGone if a flush has been deleted.
func (s *Store) visitLogRows(ctx context.Context, entries model.LogRange, visit rowVisitor) error {
	for entries.After < entries.Through {
		isVisited := false
		err := s.options.Logs.VisitAllRows(ctx, entries, func(memtables []shard.Rows) (err error) {
			isVisited = true
			for index := 0; index < len(memtables) && err == nil; index++ {
				err = visit(memtables[index].Block, memtables[index].FirstRow, memtables[index].EndRow)
			}
			return err
		})
		if isVisited {
			return err
		}
		if model.HasCode(err, model.CodeMoved) && !s.isFlushed(entries) {
			err = cmp.Or(s.options.Catalog.Sync(ctx), err)
		}
		if !s.isFlushed(entries) {
			return err
		}
		flush := s.options.Catalog.State().FindCoveragePart(entries.Shard, entries.After)
		if flush == nil {
			return model.Errorf(model.CodeGone, "the flush of shard=%d after index=%d is deleted", entries.Shard,
				entries.After)
		}
		if err := s.visitFlushedRows(ctx, flush, entries, visit); err != nil {
			return err
		}
		entries.After = flush.Log.Through
	}
	return nil
}

// isFlushed reports whether the first of entries is flushed.
func (s *Store) isFlushed(entries model.LogRange) bool {
	return s.options.Catalog.State().GetShard(entries.Shard).FlushedIndex > entries.After
}

func (s *Store) visitFlushedRows(
	ctx context.Context, flush *catalog.Part, entries model.LogRange, visit rowVisitor,
) error {
	reader, err := s.options.Parts.OpenPart(ctx, flush)
	if err != nil {
		return err
	}
	for blockIndex, info := range reader.ListBlocks() {
		err := admission.Run(ctx, func(ctx context.Context) error {
			source, err := reader.ReadBlock(ctx, blockIndex, []string{block.ColumnLogIndex})
			if err != nil {
				return err
			}
			var rows []uint32
			for row, index := range source.FindColumn(block.ColumnLogIndex, block.Int).Ints {
				if entries.After < uint64(index) && uint64(index) <= entries.Through {
					rows = append(rows, uint32(row))
				}
			}
			if len(rows) == 0 {
				return nil
			}
			source, err = reader.ReadRows(ctx, blockIndex, summary.ListColumns(info.Signal, storedTables), rows)
			if err != nil {
				return err
			}
			return visit(source, 0, source.RowCount)
		})
		if err != nil {
			return err
		}
	}
	return nil
}
