package investigate

import (
	"context"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/summary"
)

// reader reads the data of one snapshot.
type reader struct {
	*Engine
	snapshot catalog.Snapshot
}

func filterEqual(field string, value any) query.Filter {
	return query.Filter{Field: field, Op: query.OpEqual, Value: value}
}

func filterIn(field string, values []string) query.Filter {
	if len(values) == 1 {
		return filterEqual(field, values[0])
	}
	return query.Filter{Field: field, Op: query.OpIn, Value: values}
}

// scanBlocks returns the selected rows. Their order and their division into blocks are arbitrary.
func (r reader) scanBlocks(ctx context.Context, request query.ScanRequest) ([]*block.Block, error) {
	if request.Times.IsEmpty() {
		return nil, nil
	}
	var encoded [][]byte
	if err := r.queries.ScanReduced(ctx, r.snapshot, request, func(partial []byte) error {
		encoded = append(encoded, partial)
		return nil
	}); err != nil {
		return nil, err
	}
	const maxDecoderCount = 4
	blocks, decoderCount := make([]*block.Block, len(encoded)), min(len(encoded), maxDecoderCount)
	if err := runConcurrently(ctx, decoderCount, func(_ context.Context, decoder int) (err error) {
		for index := decoder; err == nil && index < len(encoded); index += decoderCount {
			blocks[index], err = block.Decode(encoded[index])
		}
		return err
	}); err != nil {
		return nil, err
	}
	return slices.DeleteFunc(blocks, func(scanned *block.Block) bool { return scanned.RowCount == 0 }), nil
}

// trimSummaries replaces the minutes that times covers only in part with summaries of exactly the covered spans and
// logs.
func (r reader) trimSummaries(ctx context.Context, service string, minutes []*summary.Summary, times model.TimeRange) ([]*summary.Summary, error) {
	whole := shrinkRange(times, minute)
	edges := []model.TimeRange{times}
	var trimmed []*summary.Summary
	if !whole.IsEmpty() {
		edges = []model.TimeRange{{Start: times.Start, End: whole.Start}, {Start: whole.End, End: times.End}}
		for _, stored := range minutes {
			trimmed = append(trimmed, stored.Slice(whole))
		}
	}
	for _, edge := range edges {
		for _, signal := range [...]model.Signal{model.Traces, model.Logs} {
			blocks, err := r.scanBlocks(ctx, query.ScanRequest{
				Signal: signal, Times: edge, Filter: []query.Filter{filterEqual("service", service)}, Columns: summary.ListColumns(signal),
			})
			if err != nil {
				return nil, err
			}
			var pieces []*summary.Summary
			for _, scanned := range blocks {
				pieces = append(pieces, summary.Build(scanned, 0, scanned.RowCount)[0].Summary)
			}
			trimmed = append(trimmed, summary.Merge(pieces...))
		}
	}
	return trimmed, nil
}

// recordCounts is a number of records for each signal.
type recordCounts [model.SignalCount]int64

// hasAtMostRecords reports whether the summaries have at most limit requests, log records and metric points.
func hasAtMostRecords(summaries [2][]*summary.Summary, limit int64) bool {
	var recordCount int64
	for _, minutes := range summaries {
		for _, stored := range minutes {
			for index := range stored.Instances {
				instance := &stored.Instances[index].Counts
				recordCount += int64(instance.PointCount)
				for _, bucket := range &instance.Buckets {
					recordCount += int64(bucket.RequestCount) + int64(bucket.LogCount)
				}
			}
			if recordCount > limit {
				return false
			}
		}
	}
	return true
}

// groupIndex numbers the groups of a summary table in the order of their first appearance, which is a function of the
// records because minutes ascend and the rows of a minute are sorted.
type groupIndex struct {
	ids         []uint64
	sortedCount int            // The length of the ascending prefix of ids, which is at least the first minute.
	numbers     map[uint64]int // Of the remaining ids.
	next        int
}

// findGroup returns the number of the group of a row, and whether the group is new.
func (g *groupIndex) findGroup(id uint64) (number int, isNew bool) {
	// Consecutive minutes mostly have the same groups in the same order.
	if number = g.next; number < len(g.ids) && g.ids[number] == id {
		g.next++
		return number, false
	}
	return g.findOrAddGroup(id)
}

func (g *groupIndex) findOrAddGroup(id uint64) (number int, isNew bool) {
	number = len(g.ids)
	if g.sortedCount == number && (number == 0 || id > g.ids[number-1]) {
		g.ids, g.sortedCount = append(g.ids, id), number+1
		return number, true
	}
	if known, found := g.searchGroup(id); found {
		g.next = known + 1
		return known, false
	}
	if g.numbers == nil {
		g.numbers = map[uint64]int{}
	}
	g.numbers[id], g.ids = number, append(g.ids, id)
	return number, true
}

func (g *groupIndex) searchGroup(id uint64) (number int, found bool) {
	if number, found = slices.BinarySearch(g.ids[:g.sortedCount], id); !found {
		number, found = g.numbers[id]
	}
	return number, found
}

// maxGroups bounds the series of one table of one service, whose names or labels can contain unmasked identifiers.
const maxGroups = 8192

// hasRoomFor reports whether the group exists or can be added.
func (g *groupIndex) hasRoomFor(id uint64) bool {
	if len(g.ids) < maxGroups {
		return true
	}
	_, found := g.searchGroup(id)
	return found
}

// findOrFoldGroup is findGroup, except that beyond maxGroups all keys with the same first prefixLength bytes form one
// group. It also returns the key of the group.
func (g *groupIndex) findOrFoldGroup(id uint64, key string, prefixLength int) (number int, groupKey string, isNew bool) {
	if !g.hasRoomFor(id) {
		key = key[:prefixLength]
		id = xxh3.HashString(key)
	}
	number, isNew = g.findGroup(id)
	return number, key, isNew
}

// visitBuckets calls visit for each row of one table of the summaries, with the cell of each bucket of its minute.
// It skips the rows without a record in the windows, so that records outside them cannot affect a result.
func visitBuckets[Counts any](
	t *timeline, summaries [2][]*summary.Summary, getRows func(*summary.Summary) []summary.Row[Counts],
	hasRecords func(counts *Counts, bucket int) bool, visit func(row *summary.Row[Counts], cells *[summary.BucketsPerMinute]int),
) {
	var cells [summary.BucketsPerMinute]int
	for window, minutes := range summaries {
		for _, stored := range minutes {
			rows := getRows(stored)
			for index := range rows {
				if index == 0 || rows[index].Minute != rows[index-1].Minute {
					cells = t.findBucketCells(window, rows[index].Minute)
				}
				for bucket, cellIndex := range &cells {
					if cellIndex >= 0 && hasRecords(&rows[index].Counts, bucket) {
						visit(&rows[index], &cells)
						break
					}
				}
			}
		}
	}
}
