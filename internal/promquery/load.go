package promquery

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/query"
)

// The memory that a request is charged beyond its blocks.
const (
	bytesPerRow    = 48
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

// scanStreams executes request and groups its rows.
func (r *Reader) scanStreams(ctx context.Context, s *selector, request query.ScanRequest) (*streamSet, error) {
	set := &streamSet{}
	targets, families := interner[*target]{parse: targetCache.Get}, interner[*family]{parse: s.getFamily}
	streamIndexes := map[uint64]int32{}
	err := r.engine.storage.Scan(ctx, r.snapshot, request, func(source *block.Block) error {
		if source.RowCount == 0 {
			return nil
		}
		origins, series := source.FindColumn(block.ColumnOrigin, block.Bytes), source.FindColumn(block.ColumnSeries, block.Bytes)
		targets.selectColumn(origins)
		families.selectColumn(series)
		points, streamCount := newPointColumns(source), len(set.streams)
		for row, endRow := 0, 0; row < source.RowCount; row = endRow {
			originCode, seriesCode := origins.Codes[row], series.Codes[row]
			for endRow++; endRow < source.RowCount && series.Codes[endRow] == seriesCode && origins.Codes[endRow] == originCode; {
				endRow++
			}
			targetIndex, familyIndex := targets.getIndex(originCode), families.getIndex(seriesCode)
			key := uint64(targetIndex)<<32 | uint64(familyIndex)
			if families.parsed[familyIndex] == targetInfoFamily {
				key |= math.MaxUint32
			}
			runIndex := int32(len(set.runs))
			set.runs = append(set.runs, run{points: points, firstRow: uint32(row), endRow: uint32(endRow), next: -1})
			if index, found := streamIndexes[key]; found {
				set.runs[set.streams[index].lastRun].next, set.streams[index].lastRun = runIndex, runIndex
			} else {
				streamIndexes[key] = int32(len(set.streams))
				set.streams = append(set.streams, stream{targets.parsed[targetIndex], families.parsed[familyIndex], runIndex, runIndex})
			}
		}
		return r.reserveBytes(points.getSizeBytes() + source.RowCount*bytesPerRow + (len(set.streams)-streamCount)*bytesPerSeries)
	})
	return set, err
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

// storedSeries is a Prometheus series whose samples are converted when it is iterated.
type storedSeries struct {
	labels labels.Labels
	reader *Reader
	set    *streamSet
	stream *stream
	output *output
	next   *storedSeries // Another stream's output that has the same labels.
}

func (s *storedSeries) Labels() labels.Labels { return s.labels }

// maxLabelOrderedCount is the number of series above which they are ordered by hash, which is several times cheaper.
const maxLabelOrderedCount = 4096

type orderedSeries struct {
	hash   uint64
	series *storedSeries
}

// buildSeries returns the matching series of set, one per label set, in an order that depends only on their labels.
func (r *Reader) buildSeries(set *streamSet, matching *selector, isSortedByLabels bool) ([]storage.Series, error) {
	all := make([]storedSeries, 0, len(set.streams))
	for index := range set.streams {
		source := &set.streams[index]
		set.visitOutputs(source, matching, func(o *output) {
			all = append(all, storedSeries{reader: r, set: set, stream: source, output: o})
		})
		if len(all) > int(r.engine.options.MaxRequestBytes/bytesPerSeries) {
			break // reserveBytes fails.
		}
	}
	if err := r.reserveBytes(max(0, len(all)-len(set.streams)) * bytesPerSeries); err != nil {
		return nil, err
	}
	isSortedByLabels = isSortedByLabels || len(all) <= maxLabelOrderedCount
	ordered := make([]orderedSeries, len(all))
	runPartitions(len(all), r.engine.countPartitions(len(all)), func(_, first, end int) {
		builder := labels.NewScratchBuilder(0)
		for index := first; index < end; index++ {
			series := &all[index]
			series.labels, ordered[index].series = series.output.buildLabels(series.stream.target, &builder), series
			if !isSortedByLabels {
				ordered[index].hash = labels.StableHash(series.labels)
			}
		}
	})
	slices.SortFunc(ordered, func(a, b orderedSeries) int {
		if a.hash != b.hash {
			return cmp.Compare(a.hash, b.hash)
		}
		return labels.Compare(a.series.labels, b.series.labels)
	})
	result := make([]storage.Series, 0, len(ordered))
	for index, entry := range ordered {
		if index > 0 && entry.hash == ordered[index-1].hash && labels.Equal(entry.series.labels, ordered[index-1].series.labels) {
			ordered[index-1].series.next = entry.series
		} else {
			result = append(result, entry.series)
		}
	}
	return result, nil
}

var sampleColumns = []string{
	block.ColumnValue, block.ColumnFlags, block.ColumnStartTime, block.ColumnCount, block.ColumnSum, block.ColumnBuckets, block.ColumnExtra,
}

// loadSeries returns the series that match, with their samples in the inclusive range of milliseconds.
func (r *Reader) loadSeries(ctx context.Context, matchers []*labels.Matcher, startMillis, endMillis int64, isSorted bool) ([]storage.Series, error) {
	matching := newSelector(matchers)
	set, err := r.scanStreams(ctx, matching, matching.newScanRequest(startMillis, endMillis, sampleColumns...))
	var series []storage.Series
	if err == nil {
		series, err = r.buildSeries(set, matching, isSorted)
	}
	if err != nil {
		return nil, storageError{err}
	}
	return series, nil
}
