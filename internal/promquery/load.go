package promquery

import (
	"context"
	"errors"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/query"
)

// The memory that a request is charged beyond the encoded chunks.
const (
	bytesPerChunk  = 128
	bytesPerSeries = 512
)

// storedSeries is a Prometheus series whose labels and samples are built on demand, by one goroutine at a time.
type storedSeries struct {
	labels labels.Labels
	reader *Reader
	chunks []*chunk // Not empty. Different targets and outputs can have the same labels.
}

func (s *storedSeries) Labels() labels.Labels {
	if s.labels.IsEmpty() {
		s.labels = s.chunks[0].buildLabels()
	}
	return s.labels
}

func (c *chunk) buildLabels() labels.Labels { return c.output.buildLabels(c.target) }

// loadSeries returns the series that match, with their samples in the inclusive range of milliseconds.
func (r *Reader) loadSeries(ctx context.Context, matchers []*labels.Matcher, startMillis, endMillis int64, isSorted bool) ([]storage.Series, error) {
	series, err := r.scanSeries(ctx, newScanRequests([][]*labels.Matcher{matchers}, startMillis, endMillis, selectorArgument{Reduction: reduceToSamples}), isSorted)
	if err != nil {
		return nil, storageError{err}
	}
	return series, nil
}

// maxLabelOrderedCount is the number of series above which they are ordered by hash, which needs no labels.
const maxLabelOrderedCount = 256

// scanSeries executes requests whose reduction returns chunks. It returns one *storedSeries per label set, in an order
// that depends only on their labels.
func (r *Reader) scanSeries(ctx context.Context, requests []query.ScanRequest, isSortedByLabels bool) ([]storage.Series, error) {
	var partials [][]byte
	offsets := []int{0} // Of the chunks of each partial result.
	for _, request := range requests {
		err := r.engine.storage.ScanReduced(ctx, r.snapshot, request, func(partial []byte) error {
			partials, offsets = append(partials, partial), append(offsets, offsets[len(partials)]+countChunks(partial))
			return r.reserveBytes(len(partial) + countChunks(partial)*bytesPerChunk)
		})
		if err != nil {
			return nil, err
		}
	}
	chunks, hashes, err := r.engine.parsePartials(partials, offsets)
	if err != nil {
		return nil, err
	}
	series := r.groupChunks(chunks, hashes)
	if isSortedByLabels || len(series) <= maxLabelOrderedCount {
		slices.SortFunc(series, func(a, b storage.Series) int { return labels.Compare(a.Labels(), b.Labels()) })
	}
	return series, r.reserveBytes(len(series) * bytesPerSeries)
}

// parsePartials returns the chunks of partials, and the hashLabels of each.
func (e *Engine) parsePartials(partials [][]byte, offsets []int) ([]chunk, []uint64, error) {
	const costDivisor = 8 // Parsing a chunk is about this much cheaper than evaluating a series.
	chunks, hashes := make([]chunk, offsets[len(partials)]), make([]uint64, offsets[len(partials)])
	errs := make([]error, e.countPartitions(len(chunks)/costDivisor))
	runPartitions(len(partials), len(errs), func(partition, first, end int) {
		var parser chunkParser
		for index := first; index < end; index++ {
			if errs[partition] = parser.parseChunks(chunks[offsets[index]:offsets[index+1]], partials[index]); errs[partition] != nil {
				return
			}
		}
		for index := offsets[first]; index < offsets[end]; index++ {
			hashes[index] = chunks[index].output.hashLabels(chunks[index].target)
		}
	})
	return chunks, hashes, errors.Join(errs...)
}

// groupChunks returns the series of chunks, ordered by hash and then by labels.
func (r *Reader) groupChunks(chunks []chunk, hashes []uint64) []storage.Series {
	order := sortByHash(hashes)
	sorted, stored := make([]*chunk, len(chunks)), make([]storedSeries, 0, len(chunks))
	for position, index := range order {
		sorted[position] = &chunks[index]
	}
	addSeries := func(members []*chunk) {
		if len(members) > 1 {
			slices.SortFunc(members, compareFirstTimes)
		}
		stored = append(stored, storedSeries{reader: r, chunks: members})
	}
	for first, end := 0, 1; first < len(order); first, end = end, end+1 {
		isOneSeries := true
		for ; end < len(order) && hashes[order[end]] == hashes[order[first]]; end++ {
			isOneSeries = isOneSeries && sorted[end].target == sorted[first].target && sorted[end].output == sorted[first].output
		}
		if isOneSeries {
			addSeries(sorted[first:end])
		} else {
			splitByLabels(sorted[first:end], addSeries)
		}
	}
	series := make([]storage.Series, len(stored))
	for index := range stored {
		series[index] = &stored[index]
	}
	return series
}

// sortByHash returns the indexes of hashes in ascending order of their hashes. It is a radix sort.
func sortByHash(hashes []uint64) []uint32 {
	const digitBits = 8
	order, next := slices.Clone(block.GetRowSequence(len(hashes))), make([]uint32, len(hashes))
	for shift := 0; shift < 64; shift += digitBits {
		var offsets [1<<digitBits + 1]uint32
		for _, hash := range hashes {
			offsets[int(uint8(hash>>shift))+1]++
		}
		for digit := range 1 << digitBits {
			offsets[digit+1] += offsets[digit]
		}
		for _, index := range order {
			digit := uint8(hashes[index] >> shift)
			next[offsets[digit]] = index
			offsets[digit]++
		}
		order, next = next, order
	}
	return order
}

// splitByLabels reorders chunks, and calls visit with those of each label set in ascending order.
func splitByLabels(chunks []*chunk, visit func(members []*chunk)) {
	type labeledChunk struct {
		*chunk
		labels labels.Labels
	}
	labeled := make([]labeledChunk, len(chunks))
	for index, source := range chunks {
		labeled[index] = labeledChunk{source, source.buildLabels()}
	}
	slices.SortFunc(labeled, func(a, b labeledChunk) int { return labels.Compare(a.labels, b.labels) })
	first := 0
	for index, current := range labeled {
		if chunks[index] = current.chunk; index+1 == len(labeled) || !labels.Equal(current.labels, labeled[index+1].labels) {
			visit(chunks[first : index+1])
			first = index + 1
		}
	}
}
