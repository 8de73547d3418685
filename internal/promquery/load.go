package promquery

import (
	"cmp"
	"context"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/query"
)

// The memory that a request is charged beyond the encoded chunks.
const (
	bytesPerChunk  = 160
	bytesPerSeries = 512
)

// storedSeries is a Prometheus series whose labels and samples are built on demand, by one goroutine at a time.
type storedSeries struct {
	labels labels.Labels
	reader *Reader
	chunks []*chunk // Not empty. Different targets and outputs can have the same labels.

	hasCountedConflicts bool
	isReadAsCounter     bool // By a function such as rate.
}

func (s *storedSeries) Labels() labels.Labels {
	if s.labels.IsEmpty() {
		s.labels = s.chunks[0].buildLabels()
	}
	return s.labels
}

func (c *chunk) buildLabels() labels.Labels { return c.output.buildLabels(c.target) }

// hasSameLabels compares the results of buildLabels, usually without building them.
func (c *chunk) hasSameLabels(other *chunk) bool {
	a, b := c.output, other.output
	return c.target == other.target && (a == b || a.name == b.name && a.label == b.label && a.component == b.component &&
		a.family.series.RemoteWrite == b.family.series.RemoteWrite && slices.Equal(a.family.labels, b.family.labels)) ||
		labels.Equal(c.buildLabels(), other.buildLabels())
}

// getHistoryMillis returns for how long before its range a selector, which can be nil, needs samples. The engine warns
// of conflicting counter resets only where it skips buckets, and the first histogram's reset depends on the one before.
func getHistoryMillis(selector *parser.VectorSelector) int64 {
	if selector != nil && selector.SkipHistogramBuckets {
		return defaultLookbackDelta.Milliseconds()
	}
	return 0
}

// loadSeries returns the series that match, with their samples in the inclusive range of milliseconds.
func (r *Reader) loadSeries(
	ctx context.Context, matchers []*labels.Matcher, startMillis, endMillis int64, isSorted bool,
) ([]storage.Series, error) {
	series, err := r.buildSeries(ctx, isSorted, func() ([]chunk, []hashedChunk, error) {
		return r.scanWithMargins(ctx, matchers, startMillis, endMillis, selectorArgument{Reduction: reduceToSamples},
			r.newScanner(ctx, reduceToSamples))
	})
	if err != nil {
		return nil, storageError{err}
	}
	if len(matchers) > 0 && r.counterSelectors[matchers[0]] {
		for _, element := range series {
			element.(*storedSeries).isReadAsCounter = true
		}
	}
	return applyOverlay(series, r.overlay.selectMetrics(matchers)), nil
}

// maxLabelOrderedCount is the number of series above which they are ordered by hash, which needs no labels.
const maxLabelOrderedCount = 256

func (r *Reader) newScanner(ctx context.Context, kind reduction) chunkScanner {
	return func(requests []query.ScanRequest) ([]chunk, []hashedChunk, error) {
		if r.compactsChunks {
			return r.scanCompactedChunks(ctx, requests, kind, nil)
		}
		return r.scanChunks(ctx, requests)
	}
}

// buildSeries returns one *storedSeries per label set of the chunks of scan, in an order that depends only on their
// labels. scan sorts its hashes.
func (r *Reader) buildSeries(
	ctx context.Context, isSortedByLabels bool, scan func() ([]chunk, []hashedChunk, error),
) (_ []storage.Series, err error) {
	defer admission.RecoverPanic(&err)
	chunks, order, err := scan()
	if err != nil {
		return nil, err
	}
	series := r.groupChunks(ctx, chunks, order)
	if err := r.reserveBytes(len(series) * bytesPerSeries); err != nil {
		return nil, err
	}
	if isSortedByLabels || len(series) <= maxLabelOrderedCount {
		series = sortInParallel(ctx, r.engine, series, func(a, b storage.Series) int {
			return labels.Compare(a.Labels(), b.Labels())
		})
	}
	return series, nil
}

// scanChunks executes requests whose reduction returns chunks.
func (r *Reader) scanChunks(ctx context.Context, requests []query.ScanRequest) ([]chunk, []hashedChunk, error) {
	r.hasScanned.Store(true)
	var partials [][]byte
	offsets := []int{0} // Of the chunks of each partial result.
	for _, request := range requests {
		err := r.engine.storage.ScanReduced(ctx, r.snapshot, request, func(partial []byte) error {
			partials, offsets = append(partials, partial), append(offsets, offsets[len(partials)]+countChunks(partial))
			return r.reservePartial(partial)
		})
		if err != nil {
			return nil, nil, ClassifyRefusal(err)
		}
	}
	chunks, hashes, err := r.parsePartials(ctx, partials, offsets)
	return chunks, hashes, cmp.Or(err, r.checkSampleCount(countSamples(chunks)))
}

func countSamples(chunks []chunk) (sampleCount int) {
	for index := range chunks {
		if times := chunks[index].times; times != nil {
			sampleCount += times.count
		}
	}
	return sampleCount
}

func measurePartial(partial []byte) int { return len(partial) + countChunks(partial)*bytesPerChunk }

// reservePartial leaves a margin, so that a request that is answered would also be answered with compaction.
func (r *Reader) reservePartial(partial []byte) error {
	marginBytes := 0
	if !r.compactsChunks {
		marginBytes = len(partial) / chunkMarginDivisor
	}
	return r.reserveBytes(measurePartial(partial) + marginBytes)
}

// hashedChunk is the hashLabels and the index of a chunk.
type hashedChunk struct {
	hash  uint64
	index int
}

// countChunkPartitions is countPartitions for parsing or grouping, which cost less per chunk than evaluation per
// series.
func (e *Engine) countChunkPartitions(chunkCount int) int {
	const costDivisor = 8
	return e.countPartitions(chunkCount / costDivisor)
}

// parsePartials returns the chunks of partials, which start at offsets.
func (r *Reader) parsePartials(ctx context.Context, partials [][]byte, offsets []int) ([]chunk, []hashedChunk, error) {
	chunks, hashes := make([]chunk, offsets[len(partials)]), make([]hashedChunk, offsets[len(partials)])
	errs := make([]error, r.engine.countChunkPartitions(len(chunks)))
	runPartitions(ctx, len(partials), len(errs), func(ctx context.Context, partition, first, end int) {
		parser := r.newChunkParser()
		for partialIndex := first; partialIndex < end; partialIndex++ {
			admission.YieldOrAbort(ctx)
			firstIndex, endIndex := offsets[partialIndex], offsets[partialIndex+1]
			errs[partition] = parser.parseChunks(chunks[firstIndex:endIndex], partials[partialIndex])
			if errs[partition] != nil {
				return
			}
			for index := firstIndex; index < endIndex; index++ {
				hashes[index] = hashedChunk{chunks[index].output.hashLabels(chunks[index].target), index}
			}
		}
	})
	return chunks, hashes, cmp.Or(errs...)
}

// sortByHash is a radix sort. It overwrites its argument.
func sortByHash(order []hashedChunk) []hashedChunk {
	const digitBits, digitMask = 11, 1<<11 - 1
	if len(order) < digitMask/4 {
		slices.SortFunc(order, func(a, b hashedChunk) int { return cmp.Compare(a.hash, b.hash) })
		return order
	}
	next := make([]hashedChunk, len(order))
	for shift := 0; shift < 64; shift += digitBits {
		var offsets [digitMask + 1]uint32
		for _, current := range order {
			offsets[current.hash>>(shift&63)&digitMask]++
		}
		total := uint32(0)
		for digit, count := range &offsets {
			offsets[digit], total = total, total+count
		}
		for _, current := range order {
			offset := &offsets[current.hash>>(shift&63)&digitMask]
			next[*offset] = current
			*offset++
		}
		order, next = next, order
	}
	return order
}

// groupChunks returns the series of chunks, in the given order of hashes and then by labels.
func (r *Reader) groupChunks(ctx context.Context, chunks []chunk, order []hashedChunk) []storage.Series {
	partitions := make([][]storedSeries, r.engine.countChunkPartitions(len(order)))
	runPartitions(ctx, len(order), len(partitions), func(_ context.Context, partition, first, end int) {
		partitions[partition] = r.groupPartition(chunks, order[findNextHash(order, first):findNextHash(order, end)])
	})
	seriesCount := 0
	for _, seriesList := range partitions {
		seriesCount += len(seriesList)
	}
	series := make([]storage.Series, 0, seriesCount)
	for _, seriesList := range partitions {
		for index := range seriesList {
			series = append(series, &seriesList[index])
		}
	}
	return series
}

// findNextHash returns the first position from position on whose hash differs from the one before it.
func findNextHash(order []hashedChunk, position int) int {
	for position > 0 && position < len(order) && order[position].hash == order[position-1].hash {
		position++
	}
	return position
}

func (r *Reader) groupPartition(chunks []chunk, order []hashedChunk) []storedSeries {
	sortedChunks, hashCount := make([]*chunk, len(order)), 0
	for position, current := range order {
		sortedChunks[position] = &chunks[current.index]
		if position == 0 || current.hash != order[position-1].hash {
			hashCount++
		}
	}
	seriesList := make([]storedSeries, 0, hashCount)
	addSeries := func(members []*chunk) {
		if members = removeMargins(members); len(members) > 0 {
			seriesList = append(seriesList, storedSeries{reader: r, chunks: members})
		}
	}
	for first := 0; first < len(order); {
		members := sortedChunks[first:findNextHash(order, first+1)]
		if slices.ContainsFunc(members[1:], func(other *chunk) bool { return !other.hasSameLabels(members[0]) }) {
			splitByLabels(members, (*chunk).buildLabels, func(members []*chunk) { splitCollisions(members, addSeries) })
		} else {
			splitCollisions(members, addSeries)
		}
		first += len(members)
	}
	return seriesList
}

// splitByLabels reorders chunks, and calls visit with those of each label set in ascending order.
func splitByLabels(chunks []*chunk, getLabels func(*chunk) labels.Labels, visit func(members []*chunk)) {
	type labeledChunk struct {
		*chunk
		labels labels.Labels
	}
	labeledChunks := make([]labeledChunk, len(chunks))
	for index, source := range chunks {
		labeledChunks[index] = labeledChunk{source, getLabels(source)}
	}
	slices.SortFunc(labeledChunks, func(a, b labeledChunk) int { return labels.Compare(a.labels, b.labels) })
	first := 0
	for index, current := range labeledChunks {
		chunks[index] = current.chunk
		if index+1 == len(labeledChunks) || !labels.Equal(current.labels, labeledChunks[index+1].labels) {
			visit(chunks[first : index+1])
			first = index + 1
		}
	}
}
