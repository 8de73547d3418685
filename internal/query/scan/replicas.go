package scan

import (
	"context"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/part"
)

// ReplicaSelection selects the points that count, among those that redundant Prometheus servers have sent.
type ReplicaSelection struct {
	// Redundant has the sorted names of the replicas of which no point is selected. Of the others, all are.
	Redundant []string
	// Exceptions overrides that. For a ReplicaSeries.Hash, it has the index in Gaps of the selected times.
	Exceptions map[uint64]int
	Gaps       [][]model.TimeRange
	// IgnoresOrder is always true. Without it, a node of release 0.6.0 identifies a resource by its bytes.
	IgnoresOrder bool `cbor:",omitempty"`
}

// ReplicaSeries identifies one replica's copy of a series.
type ReplicaSeries struct {
	SharedHash uint64 // Of the resource, the name and the other attributes.
	Replica    string // Empty for a series without a replica label.
}

// Hash returns a hash of all fields.
func (s ReplicaSeries) Hash() uint64 { return xxh3.HashStringSeed(s.Replica, s.SharedHash) }

var replicaSeriesCache = block.NewParseCache(16<<20, func(encodedSeries []byte) ReplicaSeries {
	series := block.ParseSeries(encodedSeries)
	replica, attributes := series.SplitReplica()
	return ReplicaSeries{xxh3.Hash((&block.Series{Name: series.Name, Attributes: attributes}).Encode()), replica}
})

// IdentifyReplicaSeries takes an OTLP Resource message and an encoded block.Series.
func IdentifyReplicaSeries(resource, encodedSeries []byte) ReplicaSeries {
	return replicaSeriesCache.Get(encodedSeries).withResource(resource)
}

func (s ReplicaSeries) withResource(resource []byte) ReplicaSeries {
	return ReplicaSeries{block.HashResource(resource) + s.SharedHash, s.Replica}
}

var replicaColumns = []string{block.ColumnTime, block.ColumnOrigin, block.ColumnSeries}

// filterRows removes the rows that s does not select. source has replicaColumns.
func (s *ReplicaSelection) filterRows(source *block.Block, rows []uint32) []uint32 {
	origins := source.FindColumn(block.ColumnOrigin, block.Bytes)
	series := source.FindColumn(block.ColumnSeries, block.Bytes)
	// In a memtable, nearly every row starts a run, so the series are memoized by their codes.
	type memoizedSeries struct {
		ReplicaSeries
		codePlusOne uint32
		isRedundant bool
	}
	const maxSlotCount = 1 << 10
	slots := make([]memoizedSeries, min(series.Dictionary.Len(), len(rows), maxSlotCount))
	times, keptRows := source.GetTimes(), rows[:0]
	for first, end := 0, 1; first < len(rows); first, end = end, end+1 {
		origin, code := origins.Codes[rows[first]], series.Codes[rows[first]]
		for end < len(rows) && series.Codes[rows[end]] == code && origins.Codes[rows[end]] == origin {
			end++
		}
		slot := &slots[code%uint32(len(slots))]
		if slot.codePlusOne != code+1 {
			slot.ReplicaSeries, slot.codePlusOne = replicaSeriesCache.Get(series.Dictionary.Get(code)), code+1
			_, slot.isRedundant = slices.BinarySearch(s.Redundant, slot.Replica)
		}
		gapIndex, isException := 0, false
		if len(s.Exceptions) > 0 && slot.Replica != "" {
			resource := block.GetOriginResource(origins.Dictionary.Get(origin))
			gapIndex, isException = s.Exceptions[slot.withResource(resource).Hash()]
		}
		if isException {
			keptRows = append(keptRows, filterRanges(times, rows[first:end], s.Gaps[gapIndex])...)
		} else if !slot.isRedundant {
			keptRows = append(keptRows, rows[first:end]...)
		}
	}
	return keptRows
}

var errNeedsReplicaSelection = model.Errorf(model.CodeConflict, "the aggregate selects a point with a replica label")

// NeedsReplicaSelection reports whether err can be the result of Shape.RejectsReplicas, on any node.
func NeedsReplicaSelection(err error) bool { return model.HasCode(err, model.CodeConflict) }

// rejectReplicas returns errNeedsReplicaSelection if any of the rows of c has a replica label.
func (w *worker) rejectReplicas(ctx context.Context, c *chunk, rows []uint32) error {
	if canHaveReplicas, err := w.canHaveReplicas(ctx, c); !canHaveReplicas {
		return err
	}
	source, err := w.loadColumns(ctx, c, []string{block.ColumnSeries})
	if err != nil {
		return err
	}
	series := source.FindColumn(block.ColumnSeries, block.Bytes)
	isVisited := make([]bool, series.Dictionary.Len())
	for _, row := range rows {
		code := series.Codes[row]
		if !isVisited[code] && block.HasReplicaLabel(series.Dictionary.Get(code)) {
			return errNeedsReplicaSelection
		}
		isVisited[code] = true
	}
	return nil
}

// canHaveReplicas examines one series of each schema in the memtable or the part of c.
func (w *worker) canHaveReplicas(ctx context.Context, c *chunk) (bool, error) {
	if c.memtable != nil {
		series := &c.memtable.FindColumn(block.ColumnSeries, block.Bytes).Dictionary
		return c.schemas == nil || slices.ContainsFunc(c.schemas.ListSchemas(c.memtable), func(schema block.SchemaRows) bool {
			return block.HasReplicaLabel(series.Get(schema.FirstSeries))
		}), nil
	}
	if !c.reader.HasSeriesIndex(w.Tenant) {
		return true, nil
	}
	key := cacheKey{kind: entryHasReplicas, tenant: w.Tenant, part: c.id}
	return getOrCompute(ctx, w, key, func(ctx context.Context) (hasReplicas bool, _ int64, _ error) {
		index, err := c.reader.ReadSeriesIndex(ctx, w.Tenant)
		if err == nil {
			_, err = index.ListSeries(func(series []byte) part.Detail {
				hasReplicas = hasReplicas || block.HasReplicaLabel(series)
				return part.DetailNone
			})
		}
		return hasReplicas, 0, err
	})
}
