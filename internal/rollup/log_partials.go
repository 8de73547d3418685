package rollup

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"time"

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
	prepared    *cache.Cache[deliveryKey, preparedRange]
	// flushPartials was last used at flushReadAt, or is empty if that is nil.
	flushPartials *cache.Cache[partialsKey, *dividedPartials]
	flushReadAt   atomic.Pointer[time.Time]
	// preparingSince is the start of the running preparePartials, or nil.
	preparingSince atomic.Pointer[time.Time]
}

const (
	partialsMethod = "rollup.partials.v1"
	extentsMethod  = "rollup.extents.v1"
	storedTables   = summary.AllTables &^ summary.Metrics
	// maxBuildRows bounds the time for which summary.Build holds a CPU slot.
	maxBuildRows = 1 << 16
	// maxPreparationTime is the duration of preparePartials from which a node leaves requests to the other voters. Its
	// heartbeats report the cuts without partials soon afterwards.
	maxPreparationTime = 2 * time.Second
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

// partialsKey identifies the dividedPartials of a log range.
type partialsKey struct {
	entries model.LogRange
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
	return compressPartials(results, request.Partitions), nil
}

// compressPartials returns the response to a partialsRequest for partitions. results has the partials of each range.
func compressPartials(results [][]*logPartials, partitions []Partition) []byte {
	buffer := bufferPool.Get().(*[]byte)
	defer bufferPool.Put(buffer)
	payload := (*buffer)[:0]
	for _, partials := range results {
		var sizeBytes uint32
		for _, result := range partials {
			for _, partition := range partitions {
				sizeBytes += result.offsets[partition+1] - result.offsets[partition]
			}
		}
		payload = binary.AppendUvarint(payload, uint64(sizeBytes))
		for _, result := range partials {
			for _, partition := range partitions {
				payload = append(payload, result.encoded[result.offsets[partition]:result.offsets[partition+1]]...)
			}
		}
	}
	*buffer = slices.Grow(payload, s2.MaxEncodedLen(len(payload)))
	return slices.Clone(s2.Encode((*buffer)[len(payload):cap(*buffer)], *buffer))
}

// preparedRange is the partials of the entries from a deliveryKey through an index.
type preparedRange struct {
	partials []*logPartials
	through  uint64
}

// preparePartials returns those of ranges that it can summarize from the memtables, and their partials.
func (s *summarizer) preparePartials(
	ctx context.Context, ranges []model.LogRange, recoveryEpoch model.EpochNumber,
) (preparedRanges []model.LogRange, partials [][]*logPartials) {
	s.preparingSince.Store(new(time.Now()))
	defer s.preparingSince.Store(nil)
	var mutex sync.Mutex
	// The request of a replica repeats a failed build, and reports the error.
	_ = admission.ForEach(ctx, len(ranges), admission.GetSlotCount(ctx), func(ctx context.Context, index int) error {
		entries := ranges[index]
		if result, sizeBytes, err := s.buildMemtablePartials(ctx, entries, selectPointRules(true)); err == nil {
			s.prepared.Put(newDeliveryKey(entries, recoveryEpoch), preparedRange{result.partials, entries.Through}, sizeBytes)
			mutex.Lock()
			defer mutex.Unlock()
			preparedRanges, partials = append(preparedRanges, entries), append(partials, result.partials)
		}
		return nil
	})
	return preparedRanges, partials
}

// listPreparedPartials returns the partials that preparePartials has built of a prefix of entries, and the other entries.
func (s *summarizer) listPreparedPartials(entries model.LogRange) (partials []*logPartials, remaining model.LogRange) {
	for epoch := s.catalog.State().GetNewestEpoch(); epoch != nil; {
		next, exists := s.prepared.Get(newDeliveryKey(entries, epoch.RecoveryEpoch))
		if !exists || next.through > entries.Through {
			break
		}
		partials, entries.After = append(partials, next.partials...), next.through
	}
	return partials, entries
}

// checkPreparationTime returns CodeUnavailable if another voter is likely to summarize entries sooner than this node.
func (s *summarizer) checkPreparationTime(entries model.LogRange) error {
	startedAt, knownShard := s.preparingSince.Load(), s.catalog.State().GetShard(entries.Shard)
	if startedAt == nil || time.Since(*startedAt) < maxPreparationTime || knownShard == nil ||
		knownShard.Leader != s.nodeID || len(knownShard.Voters) < 2 {
		return nil
	}
	return model.Errorf(model.CodeUnavailable, "the leader of shard=%d has been building partials for duration=%s",
		entries.Shard, time.Since(*startedAt).Round(time.Millisecond))
}

// getLogPartials summarizes entries once for the replicas on all nodes.
func (s *summarizer) getLogPartials(
	ctx context.Context, entries model.LogRange, rules summary.Tables,
) (partials []*logPartials, _ error) {
	if rules == selectPointRules(true) {
		if partials, entries = s.listPreparedPartials(entries); entries.After == entries.Through {
			return partials, nil
		}
	}
	if err := s.checkPreparationTime(entries); err != nil {
		return nil, err
	}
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
