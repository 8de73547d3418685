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
	"github.com/epochstore/epochstore/internal/cache"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/wire"
)

// summarizer serves the partials and the extents of a node's log ranges to the replicas of all nodes.
type summarizer struct {
	nodeID      model.NodeID
	catalog     Catalog
	logs        LogReader
	parts       query.PartOpener
	logPartials *cache.Cache[partialsKey, *dividedPartials]
}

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
	// NormalizesPoints has, by range, that of its epoch. Release 0.5.0 omits it.
	NormalizesPoints []bool `cbor:"3,keyasint,omitempty"`
}

// logPartials is the encoded partials of a log range, sorted by partition.
type logPartials struct {
	encoded []byte
	offsets [PartitionCount + 1]uint32
}

func (p *logPartials) getSizeBytes() int64 { return int64(cap(p.encoded) + 4*len(p.offsets)) }

// dividedPartials is the logPartials of consecutive log ranges.
type dividedPartials struct {
	partials []*logPartials
	cuts     []uint64 // Of a flush: the bounds of those ranges.
}

// partialsKey identifies the dividedPartials of a requested range, or of a whole flush.
type partialsKey struct {
	entries model.LogRange
	isFlush bool
	rules   summary.Tables // A result of selectPointRules.
}

var bufferPool = sync.Pool{New: func() any { return new([]byte) }}

func (s *summarizer) handlePartials(ctx context.Context, _ model.Peer, encodedRequest []byte) (_ []byte, err error) {
	var request partialsRequest
	if err := wire.Unmarshal(encodedRequest, &request); err != nil {
		return nil, err
	}
	results := make([][]*logPartials, len(request.Ranges))
	err = admission.ForEach(ctx, len(results), admission.GetSlotCount(ctx),
		func(ctx context.Context, index int) (err error) {
			rules := selectPointRules(index < len(request.NormalizesPoints) && request.NormalizesPoints[index])
			results[index], err = s.getLogPartials(ctx, request.Ranges[index], rules)
			return err
		})
	if err != nil {
		return nil, err
	}
	buffer := bufferPool.Get().(*[]byte)
	defer bufferPool.Put(buffer)
	payload := (*buffer)[:0]
	for _, partials := range results {
		var sizeBytes uint32
		for _, result := range partials {
			for _, partition := range request.Partitions {
				sizeBytes += result.offsets[partition+1] - result.offsets[partition]
			}
		}
		payload = binary.AppendUvarint(payload, uint64(sizeBytes))
		for _, result := range partials {
			for _, partition := range request.Partitions {
				payload = append(payload, result.encoded[result.offsets[partition]:result.offsets[partition+1]]...)
			}
		}
	}
	*buffer = slices.Grow(payload, s2.MaxEncodedLen(len(payload)))
	return slices.Clone(s2.Encode((*buffer)[len(payload):cap(*buffer)], *buffer)), nil
}

// getLogPartials summarizes entries once for the replicas on all nodes.
func (s *summarizer) getLogPartials(
	ctx context.Context, entries model.LogRange, rules summary.Tables,
) (partials []*logPartials, _ error) {
	// Every replica, and so every investigation, waits for each leader's partials. They therefore share its processors with
	// the batches as a tenant of their own, instead of getting what those leave.
	suspension := admission.Suspend(ctx)
	defer suspension.Resume()
	ctx, request := admission.Start(suspension.GetContext(), admission.Ingest, "")
	defer request.Finish()
	readMemtable := func(entries model.LogRange) error {
		build := func(ctx context.Context) (*dividedPartials, int64, error) {
			return s.buildMemtablePartials(ctx, entries, rules)
		}
		builtPartials, err := s.logPartials.GetOrCompute(ctx, partialsKey{entries: entries, rules: rules}, build)
		if err == nil {
			partials = append(partials, builtPartials.partials...)
		}
		return err
	}
	err := s.readLogRange(ctx, entries, readMemtable, func(flush *catalog.Part, entries model.LogRange) error {
		flushedPartials, err := s.listFlushPartials(ctx, flush, entries, rules)
		partials = append(partials, flushedPartials...)
		return err
	})
	return partials, err
}

// summarizeLedShards builds the partials of the newest epochs while the memtables have their rows. The replicas ask for
// them late when they wait for another, failed leader.
func (s *summarizer) summarizeLedShards(ctx context.Context) error {
	const epochCount = 4
	state := s.catalog.State()
	for _, ledShard := range state.ListShards() {
		epoch := state.GetNewestEpoch()
		for index := 0; index < epochCount && epoch != nil && ledShard.Leader == s.nodeID; index++ {
			previous := state.GetEpoch(epoch.Number - 1)
			if previous != nil {
				entries := model.LogRange{
					Shard: ledShard.ID, After: previous.Cuts.GetIndex(ledShard.ID), Through: epoch.Cuts.GetIndex(ledShard.ID),
				}
				// The request of a replica reports an error.
				_, _ = s.getLogPartials(ctx, entries, selectPointRules(normalizesPoints(epoch)))
			}
			epoch = previous
		}
	}
	return nil
}

func (s *summarizer) buildMemtablePartials(
	ctx context.Context, entries model.LogRange, rules summary.Tables,
) (*dividedPartials, int64, error) {
	var partials []tenantPartial
	err := s.visitMemtableRows(ctx, entries, func(source *block.Block, firstRow, endRow int) error {
		return admission.Run(ctx, func(ctx context.Context) (err error) {
			partials, err = s.appendPartials(ctx, partials, source, firstRow, endRow, rules)
			return err
		})
	})
	if err != nil {
		return nil, 0, err
	}
	encodedPartials := encodePartials(partials)
	return &dividedPartials{partials: []*logPartials{encodedPartials}}, encodedPartials.getSizeBytes(), nil
}

func (s *summarizer) appendPartials(
	ctx context.Context, partials []tenantPartial, source *block.Block, firstRow, endRow int, rules summary.Tables,
) (_ []tenantPartial, err error) {
	if isInternalTenant(source.Tenant) {
		return partials, nil
	}
	tables := addLogLevels(storedTables|rules, s.catalog.State().GetNewestEpoch())
	for ; firstRow < endRow && err == nil; firstRow += maxBuildRows {
		for _, partial := range summary.Build(source, firstRow, min(firstRow+maxBuildRows, endRow), tables) {
			partition := GetPartition(source.Tenant, partial.Service)
			partials = append(partials, tenantPartial{partition, source.Tenant, partial})
		}
		err = admission.Yield(ctx)
	}
	return partials, err
}

func encodePartials(partials []tenantPartial) *logPartials {
	sizeBytes := 0
	for _, partial := range partials {
		sizeBytes += len(partial.tenant) + len(partial.Service) + len(partial.Data) + 2*binary.MaxVarintLen64
	}
	slices.SortFunc(partials, func(left, right tenantPartial) int { return int(left.partition) - int(right.partition) })
	result := &logPartials{encoded: make([]byte, 0, sizeBytes)}
	for partition := range Partition(PartitionCount) {
		for ; len(partials) > 0 && partials[0].partition == partition; partials = partials[1:] {
			result.encoded = partials[0].AppendEncoded(wire.AppendBytes(result.encoded, partials[0].tenant))
		}
		result.offsets[partition+1] = uint32(len(result.encoded))
	}
	return result
}

type tenantPartial struct {
	partition Partition
	tenant    string
	summary.Partial
}

type rowVisitor = func(source *block.Block, firstRow, endRow int) error

func (s *summarizer) visitMemtableRows(ctx context.Context, entries model.LogRange, visit rowVisitor) error {
	return s.logs.VisitAllRows(ctx, entries, func(memtables []shard.Rows) (err error) {
		for index := 0; index < len(memtables) && err == nil; index++ {
			err = visit(memtables[index].Block, memtables[index].FirstRow, memtables[index].EndRow)
		}
		return err
	})
}

// readLogRange reads entries from the memtable, or from their flushes once it has released them. The error is CodeGone
// if a flush has been deleted.
func (s *summarizer) readLogRange(
	ctx context.Context, entries model.LogRange, readMemtable func(model.LogRange) error,
	readFlush func(*catalog.Part, model.LogRange) error,
) error {
	for entries.After < entries.Through {
		err := readMemtable(entries)
		if err == nil || ctx.Err() != nil {
			return err
		}
		if model.HasCode(err, model.CodeMoved) && !s.isFlushed(entries) {
			err = cmp.Or(s.catalog.Sync(ctx), err)
		}
		if !s.isFlushed(entries) {
			return err
		}
		flush := s.catalog.State().FindCoveragePart(entries.Shard, entries.After)
		if flush == nil {
			return model.Errorf(model.CodeGone, "the flush of shard=%d after index=%d is deleted", entries.Shard,
				entries.After)
		}
		if err := readFlush(flush, entries); err != nil {
			return err
		}
		entries.After = flush.Log.Through
	}
	return nil
}

// isFlushed reports whether the first of entries is flushed.
func (s *summarizer) isFlushed(entries model.LogRange) bool {
	knownShard := s.catalog.State().GetShard(entries.Shard) // Nil until a starting node has the catalog.
	return knownShard != nil && knownShard.FlushedIndex > entries.After
}
