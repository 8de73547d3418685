package promquery

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/query"
)

// The memory that a request is charged beyond its blocks.
const (
	bytesPerRun    = 48
	bytesPerSeries = 512
)

// stream is the rows of one origin and series, as a list of runs.
type stream struct {
	target            *target
	family            *family
	firstRun, lastRun int32
}

// run is consecutive rows of one stream.
type run struct {
	points           *pointColumns
	firstRow, endRow uint32
	next             int32 // Index of the stream's next run, or -1.
}

// streamSet is the result of a scan, grouped by origin and series.
type streamSet struct {
	streams []stream
	runs    []run
}

// interner numbers the distinct entries of the dictionaries of many blocks.
type interner[Parsed any] struct {
	parse    func(encoded []byte) Parsed
	parsed   []Parsed
	indexes  map[string]uint32
	column   *block.Column
	codeToID []uint32 // The index plus one, for each code of column.
}

func (i *interner[Parsed]) selectColumn(column *block.Column) {
	if i.indexes == nil {
		i.indexes = map[string]uint32{}
	}
	i.column, i.codeToID = column, slices.Grow(i.codeToID[:0], column.Dictionary.Len())[:column.Dictionary.Len()]
	clear(i.codeToID)
}

func (i *interner[Parsed]) getIndex(code uint32) uint32 {
	if i.codeToID[code] == 0 {
		encoded := i.column.Dictionary.Get(code)
		index, found := i.indexes[string(encoded)]
		if !found {
			index = uint32(len(i.parsed))
			i.indexes[string(encoded)], i.parsed = index, append(i.parsed, i.parse(encoded))
		}
		i.codeToID[code] = index + 1
	}
	return i.codeToID[code] - 1
}

// encodeRuns returns the block encoding of rows, in which only the first row of each run has an origin and a series.
func (s *selector) encodeRuns(rows *block.Block, mode reduction) []byte {
	firstRows, starts := rows.TakeRunStarts()
	needsStartTimes, needsExtra := false, mode != reduceToSampleRuns
	series := firstRows.FindColumn(block.ColumnSeries, block.Bytes)
	for _, code := range slices.Compact(slices.Sorted(slices.Values(series.Codes))) {
		selected := s.getFamily(series.Dictionary.Get(code))
		needsStartTimes = needsStartTimes || selected.usesStartTimes()
		needsExtra = needsExtra || selected.series.Kind == block.ExponentialHistogram || selected.series.Kind == block.Summary
	}
	result := rows.Project(func(name string) bool {
		return (name != block.ColumnStartTime || needsStartTimes) && (name != block.ColumnExtra || needsExtra)
	})
	for _, column := range firstRows.Columns {
		column.Rows = starts
		*result.FindColumn(column.Name, block.Bytes) = column
	}
	return result.AppendEncoded(nil)
}

// scanStreams executes request, whose reduction is encodeRuns, and groups its rows.
func (r *Reader) scanStreams(ctx context.Context, s *selector, request query.ScanRequest) (*streamSet, error) {
	var decoders errgroup.Group
	decoders.SetLimit(maxPartitionCount)
	var mutex sync.Mutex
	grouper := newStreamGrouper(s)
	err := r.engine.storage.ScanReduced(ctx, r.snapshot, request, func(encoded []byte) error {
		decoders.Go(func() error {
			source, err := block.Decode(encoded)
			if err != nil {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			streamCount, runCount := len(grouper.streams), len(grouper.runs)
			grouper.addRuns(source, source.FindColumn(block.ColumnSeries, block.Bytes).Rows)
			return r.reserveBytes(source.SizeBytes() + (len(grouper.runs)-runCount)*bytesPerRun + (len(grouper.streams)-streamCount)*bytesPerSeries)
		})
		return r.reserveBytes(len(encoded))
	})
	return &grouper.streamSet, cmp.Or(err, decoders.Wait())
}

type streamGrouper struct {
	streamSet

	targets       interner[*target]
	families      interner[*family]
	streamIndexes map[uint64]int32
}

func newStreamGrouper(s *selector) *streamGrouper {
	return &streamGrouper{
		targets: interner[*target]{parse: targetCache.Get}, families: interner[*family]{parse: s.getFamily}, streamIndexes: map[uint64]int32{},
	}
}

// addRuns adds the runs that start at the given rows. Value i of the origin and series columns belongs to run i.
func (g *streamGrouper) addRuns(source *block.Block, starts []uint32) {
	origins, series := source.FindColumn(block.ColumnOrigin, block.Bytes), source.FindColumn(block.ColumnSeries, block.Bytes)
	g.targets.selectColumn(origins)
	g.families.selectColumn(series)
	points := newPointColumns(source)
	for position, firstRow := range starts {
		added := run{points: points, firstRow: firstRow, endRow: uint32(source.RowCount), next: -1}
		if position+1 < len(starts) {
			added.endRow = starts[position+1]
		}
		targetIndex, familyIndex := g.targets.getIndex(origins.Codes[position]), g.families.getIndex(series.Codes[position])
		key := uint64(targetIndex)<<32 | uint64(familyIndex)
		if g.families.parsed[familyIndex] == targetInfoFamily {
			key |= math.MaxUint32
		}
		runIndex := int32(len(g.runs))
		g.runs = append(g.runs, added)
		if index, found := g.streamIndexes[key]; found {
			g.runs[g.streams[index].lastRun].next, g.streams[index].lastRun = runIndex, runIndex
		} else {
			g.streamIndexes[key] = int32(len(g.streams))
			g.streams = append(g.streams, stream{g.targets.parsed[targetIndex], g.families.parsed[familyIndex], runIndex, runIndex})
		}
	}
}

// visitRuns calls visit with each run of a stream.
func (s *streamSet) visitRuns(source *stream, visit func(*run)) {
	for index := source.firstRun; index >= 0; index = s.runs[index].next {
		visit(&s.runs[index])
	}
}

// visitOutputs calls visit with each Prometheus series of source that matches.
func (s *streamSet) visitOutputs(source *stream, matching *selector, visit func(*output)) {
	for index := range source.family.outputs {
		switch candidate := &source.family.outputs[index]; {
		case !matching.canMatch(candidate, source.target):
		case candidate.component != componentQuantile:
			visit(candidate)
		default:
			for _, quantile := range s.listQuantiles(source) {
				expanded := *candidate
				if expanded.quantile, expanded.label.Value = quantile, formatLabelNumber(quantile); matching.canMatch(&expanded, source.target) {
					visit(&expanded)
				}
			}
		}
	}
}

func (s *streamSet) listQuantiles(source *stream) (quantiles []float64) {
	s.visitRuns(source, func(rows *run) {
		for row := rows.firstRow; row < rows.endRow; row++ {
			visitQuantiles(rows.points.extra.GetRowBytes(int(row)), func(quantile, _ float64) {
				if !math.IsNaN(quantile) {
					quantiles = append(quantiles, quantile)
				}
			})
		}
	})
	slices.Sort(quantiles)
	return slices.Compact(quantiles)
}

// storedSeries is a Prometheus series whose labels and samples are built on demand, by one goroutine at a time.
type storedSeries struct {
	labels labels.Labels
	reader *Reader
	set    *streamSet
	stream *stream
	output *output
	next   *storedSeries // Another stream's output that has the same labels.
}

var builderPool = sync.Pool{New: func() any { return new(labels.NewScratchBuilder(0)) }}

func (s *storedSeries) Labels() labels.Labels {
	if s.labels.IsEmpty() {
		builder := builderPool.Get().(*labels.ScratchBuilder)
		s.labels = s.output.buildLabels(s.stream.target, builder)
		builderPool.Put(builder)
	}
	return s.labels
}

// maxLabelOrderedCount is the number of series above which they are ordered by hash, which needs no labels.
const maxLabelOrderedCount = 256

type orderedSeries struct {
	hash  uint64
	index int
}

// buildSeries returns the matching series of set, one per label set, in an order that depends only on their labels.
func (r *Reader) buildSeries(set *streamSet, matching *selector, isSortedByLabels bool) ([]storage.Series, error) {
	all := make([]storedSeries, 0, len(set.streams))
	for index := 0; index < len(set.streams) && len(all) <= int(r.engine.options.MaxRequestBytes/bytesPerSeries); index++ {
		source := &set.streams[index]
		set.visitOutputs(source, matching, func(o *output) {
			if len(all) == cap(all) {
				all = slices.Grow(all, len(all))
			}
			all = append(all, storedSeries{reader: r, set: set, stream: source, output: o})
		})
	}
	if err := r.reserveBytes(max(0, len(all)-len(set.streams)) * bytesPerSeries); err != nil { // Fails if the loop stopped early.
		return nil, err
	}
	ordered := make([]orderedSeries, len(all))
	for index := range all {
		ordered[index] = orderedSeries{all[index].output.hashLabels(all[index].stream.target), index}
	}
	compareLabels := func(a, b orderedSeries) int { return labels.Compare(all[a.index].Labels(), all[b.index].Labels()) }
	slices.SortFunc(ordered, func(a, b orderedSeries) int {
		if a.hash != b.hash {
			return cmp.Compare(a.hash, b.hash)
		}
		return compareLabels(a, b)
	})
	result := make([]storage.Series, 0, len(ordered))
	for position, entry := range ordered {
		if position > 0 && entry.hash == ordered[position-1].hash && compareLabels(entry, ordered[position-1]) == 0 {
			all[ordered[position-1].index].next = &all[entry.index]
		} else {
			result = append(result, &all[entry.index])
		}
	}
	if isSortedByLabels || len(result) <= maxLabelOrderedCount {
		slices.SortFunc(result, func(a, b storage.Series) int { return labels.Compare(a.Labels(), b.Labels()) })
	}
	return result, nil
}

var sampleColumns = []string{
	block.ColumnValue, block.ColumnFlags, block.ColumnStartTime, block.ColumnCount, block.ColumnSum, block.ColumnBuckets, block.ColumnExtra,
}

// loadSeries returns the series that match, with their samples in the inclusive range of milliseconds.
func (r *Reader) loadSeries(ctx context.Context, matchers []*labels.Matcher, startMillis, endMillis int64, isSorted bool) ([]storage.Series, error) {
	matching := newSelector(matchers)
	set, err := r.scanStreams(ctx, matching, matching.newScanRequest(startMillis, endMillis, selectorArgument{Reduction: reduceToSampleRuns}, sampleColumns...))
	var series []storage.Series
	if err == nil {
		series, err = r.buildSeries(set, matching, isSorted)
	}
	if err != nil {
		return nil, storageError{err}
	}
	return series, nil
}
