package rollup

import (
	"context"
	"maps"
	"slices"
	"time"
	"unsafe"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/segment"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// handleExtents returns the tenants, signals and times of the rows of ranges.
func (s *summarizer) handleExtents(ctx context.Context, ranges []model.LogRange) (extents []model.Segment, err error) {
	addExtent := (*extentList)(&extents).addRows
	readMemtable := func(entries model.LogRange) error { return s.visitMemtableRows(ctx, entries, addExtent) }
	readFlush := func(flush *catalog.Part, entries model.LogRange) error {
		return s.visitFlushedTimes(ctx, flush, entries, addExtent)
	}
	for index := 0; index < len(ranges) && err == nil; index++ {
		err = s.readLogRange(ctx, ranges[index], readMemtable, readFlush)
	}
	return extents, err
}

type extentList []model.Segment

func (l *extentList) addRows(source *block.Block, firstRow, endRow int) error {
	for _, times := range boundEachHour(source.GetTimes()[firstRow:endRow]) {
		*l = append(*l, model.Segment{Tenant: source.Tenant, Signal: source.Signal, Times: times})
	}
	return nil
}

func isWide(times model.TimeRange) bool {
	return uint64(times.End-times.Start) > uint64(summary.HourNanos)
}

// boundEachHour returns a superset of timestamps, which is not empty. With their bounds alone, one late record would
// make a gap of all the days since its time.
func boundEachHour(timestamps []int64) segment.TimeSet {
	if bounds := (model.TimeRange{Start: slices.Min(timestamps), End: slices.Max(timestamps) + 1}); !isWide(bounds) {
		return segment.TimeSet{bounds}
	}
	byHour := map[int64]model.TimeRange{}
	for _, timeNanos := range timestamps {
		hour := timeNanos / summary.HourNanos
		byHour[hour] = byHour[hour].Union(model.TimeRange{Start: timeNanos, End: timeNanos + 1})
	}
	return segment.NewTimeSet(slices.Collect(maps.Values(byHour))...).Simplify()
}

// listLaterParts returns the parts that can have rows after previous. It divides the wide segments of the flushes that
// it can read in time.
func (s *replicaSet) listLaterParts(ctx context.Context, previous *position) []*catalog.Part {
	const concurrency, timeout = 8, 2 * time.Second
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	parts := s.options.Catalog.State().ListParts(previous.canLackRows)
	hasWideTimes := func(rows model.Segment) bool { return isWide(rows.Times) }
	_ = admission.ForEach(ctx, len(parts), concurrency, func(ctx context.Context, index int) error {
		flush := parts[index]
		if !flush.IsOwnFlush() || !slices.ContainsFunc(flush.Segments, hasWideTimes) {
			return nil
		}
		divide := func(ctx context.Context) (*catalog.Part, int64, error) { return s.divideSegments(ctx, *flush) }
		if divided, err := s.dividedFlushes.GetOrCompute(ctx, flush.ID, divide); err == nil {
			parts[index] = divided
		}
		return nil
	})
	return parts
}

// divideSegments returns flush with one segment for each range of times that has rows, and the memory of those.
func (s *replicaSet) divideSegments(ctx context.Context, flush catalog.Part) (*catalog.Part, int64, error) {
	reader, err := s.options.Parts.OpenPart(ctx, &flush)
	if err != nil {
		return nil, 0, err
	}
	type segmentKey struct {
		tenant string
		signal model.Signal
	}
	ranges := map[segmentKey][]model.TimeRange{}
	for blockIndex, info := range reader.ListBlocks() {
		key, times := segmentKey{info.Tenant, info.Signal}, segment.TimeSet{info.Times}
		if isWide(info.Times) {
			source, err := reader.ReadBlock(ctx, blockIndex, []string{block.ColumnTime})
			if err != nil {
				return nil, 0, err
			}
			times = boundEachHour(source.GetTimes())
		}
		ranges[key] = append(ranges[key], times...)
	}
	divided := flush
	divided.Segments = nil
	for _, rows := range flush.Segments {
		for _, rows.Times = range segment.NewTimeSet(ranges[segmentKey{rows.Tenant, rows.Signal}]...).Simplify() {
			divided.Segments = append(divided.Segments, rows)
			rows.RowCount = 0 // The first has counted all.
		}
	}
	return &divided, int64(len(divided.Segments)) * int64(unsafe.Sizeof(model.Segment{})), nil
}
