package promquery

import (
	"cmp"
	"context"
	"encoding/hex"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/prometheus/otlptranslator"
	"github.com/prometheus/prometheus/model/exemplar"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/wire"
)

// Selection is the series that have a point in a time range and match any of the selectors.
type Selection struct {
	Start, End int64               // Inclusive, in Unix milliseconds.
	Selectors  [][]*labels.Matcher // Empty selects all series.
}

// visitSelection calls visit with each selected series, possibly more than once.
func (r *Reader) visitSelection(ctx context.Context, selection Selection, visit func(*output, *target)) error {
	selectors := selection.Selectors
	if len(selectors) == 0 {
		selectors = [][]*labels.Matcher{nil}
	}
	for _, matchers := range selectors {
		matching := newSelector(matchers)
		request := matching.newScanRequest(selection.Start, selection.End, block.ColumnExtra)
		request.Distinct = true
		set, err := r.scanStreams(ctx, matching, request)
		if err != nil {
			return err
		}
		for index := range set.streams {
			source := &set.streams[index]
			set.visitOutputs(source, matching, func(o *output) { visit(o, source.target) })
		}
	}
	return nil
}

// ListSeries returns the sorted label sets of the selected series.
func (r *Reader) ListSeries(ctx context.Context, selection Selection) ([]labels.Labels, error) {
	var result []labels.Labels
	var reserveErr error
	builder := labels.NewScratchBuilder(0)
	err := r.visitSelection(ctx, selection, func(o *output, origin *target) {
		if reserveErr == nil {
			result = append(result, o.buildLabels(origin, &builder))
			reserveErr = r.reserveBytes(bytesPerSeries)
		}
	})
	slices.SortFunc(result, labels.Compare)
	return slices.CompactFunc(result, labels.Equal), cmp.Or(err, reserveErr)
}

// ListLabelNames returns the sorted label names of the selected series.
func (r *Reader) ListLabelNames(ctx context.Context, selection Selection) ([]string, error) {
	names := map[string]struct{}{}
	visited := map[*labels.Label]struct{}{} // The first element of each list of labels that has been added.
	err := r.visitSelection(ctx, selection, func(o *output, origin *target) {
		if len(names) == 0 {
			names[nameLabel] = struct{}{}
		}
		if o.label.Name != "" {
			names[o.label.Name] = struct{}{}
		}
		for _, source := range o.listLabelSources(origin) {
			if len(source) == 0 {
				continue
			}
			if _, isVisited := visited[&source[0]]; !isVisited {
				visited[&source[0]] = struct{}{}
				for _, label := range source {
					names[label.Name] = struct{}{}
				}
			}
		}
	})
	return slices.Sorted(maps.Keys(names)), err
}

// ListLabelValues returns the sorted values of a label of the selected series.
func (r *Reader) ListLabelValues(ctx context.Context, selection Selection, name string) ([]string, error) {
	values := map[string]struct{}{}
	var previous string
	hasTargetInfo := false
	err := r.visitSelection(ctx, selection, func(o *output, origin *target) {
		hasTargetInfo = hasTargetInfo || !o.family.series.RemoteWrite
		if value := o.getLabel(origin, name); value != "" && value != previous {
			values[value], previous = struct{}{}, value
		}
	})
	if hasTargetInfo && name == nameLabel && len(selection.Selectors) == 0 {
		values[targetInfo] = struct{}{}
	}
	return slices.Sorted(maps.Keys(values)), err
}

// Metadata describes a metric family.
type Metadata struct {
	Type string
	Help string
	Unit string
}

// ListMetadata returns the sorted, distinct metadata of each metric family with a point in the inclusive range.
func (r *Reader) ListMetadata(ctx context.Context, startMillis, endMillis int64) (map[string][]Metadata, error) {
	matching := newSelector(nil)
	request := matching.newScanRequest(startMillis, endMillis)
	set, err := r.scanStreams(ctx, matching, query.ScanRequest{Signal: request.Signal, Times: request.Times, Columns: request.Columns, Distinct: true})
	if err != nil {
		return nil, err
	}
	result, visited := map[string][]Metadata{}, map[*family]bool{}
	for _, source := range set.streams {
		if visited[source.family] {
			continue
		}
		visited[source.family] = true
		if name, metadata := source.family.describe(); metadata != (Metadata{}) && !slices.Contains(result[name], metadata) {
			result[name] = append(result[name], metadata)
		}
	}
	for _, list := range result {
		slices.SortFunc(list, func(a, b Metadata) int {
			return cmp.Or(strings.Compare(a.Type, b.Type), strings.Compare(a.Help, b.Help), strings.Compare(a.Unit, b.Unit))
		})
	}
	return result, nil
}

// describe returns zero Metadata for a remote write series that came without any.
func (f *family) describe() (familyName string, metadata Metadata) {
	series := f.series
	familyName, metadata = f.name, Metadata{Type: otlp.GetPrometheusType(series), Help: series.Description, Unit: series.Unit}
	switch {
	case f.isMetadata():
		familyName = findLabel(f.labels, otlp.MetadataFamilyLabel)
	case series.RemoteWrite && metadata == Metadata{}:
		return familyName, metadata
	case series.RemoteWrite && series.Kind == block.Sum && (metadata.Type == "histogram" || metadata.Type == "summary"):
		familyName = familyName[:max(0, strings.LastIndexByte(familyName, '_'))]
	case !series.RemoteWrite:
		metadata.Unit = new(otlptranslator.UnitNamer).Build(series.Unit)
		kindNames := [...]string{
			block.Gauge: "gauge", block.Sum: "gauge", block.Histogram: "histogram", block.ExponentialHistogram: "histogram", block.Summary: "summary",
		}
		if metadata.Type = kindNames[series.Kind]; series.Monotonic {
			metadata.Type = "counter"
		}
	}
	metadata.Type = cmp.Or(metadata.Type, "unknown")
	return familyName, metadata
}

// exemplarDelayMillis is how long after an exemplar the point that carries it is looked for.
const exemplarDelayMillis = 5 * 60 * 1000

// ListExemplars returns the exemplars of the selected series in the selection's range, sorted by labels and time.
func (r *Reader) ListExemplars(ctx context.Context, selection Selection) ([]exemplar.QueryResult, error) {
	bySeries := map[string]*exemplar.QueryResult{}
	builder := labels.NewScratchBuilder(0)
	for _, matchers := range selection.Selectors {
		matching := newSelector(matchers)
		request := matching.newScanRequest(selection.Start, min(selection.End, math.MaxInt64-exemplarDelayMillis)+exemplarDelayMillis, block.ColumnExtra)
		set, err := r.scanStreams(ctx, matching, request)
		if err != nil {
			return nil, err
		}
		for index := range set.streams {
			source := &set.streams[index]
			set.visitExemplars(source, func(found exemplar.Exemplar) {
				o := source.family.findExemplarOutput(found.Value)
				if o == nil || found.Ts < selection.Start || found.Ts > selection.End || !matching.canMatch(o, source.target) {
					return
				}
				seriesLabels := o.buildLabels(source.target, &builder)
				key := seriesLabels.String()
				if bySeries[key] == nil {
					bySeries[key] = &exemplar.QueryResult{SeriesLabels: seriesLabels}
				}
				bySeries[key].Exemplars = append(bySeries[key].Exemplars, found)
			})
		}
	}
	compareExemplars := func(a, b exemplar.Exemplar) int {
		return cmp.Or(cmp.Compare(a.Ts, b.Ts), cmp.Compare(math.Float64bits(a.Value), math.Float64bits(b.Value)), labels.Compare(a.Labels, b.Labels))
	}
	results := make([]exemplar.QueryResult, 0, len(bySeries))
	for _, result := range bySeries {
		slices.SortFunc(result.Exemplars, compareExemplars)
		result.Exemplars = slices.CompactFunc(result.Exemplars, func(a, b exemplar.Exemplar) bool { return compareExemplars(a, b) == 0 })
		results = append(results, *result)
	}
	slices.SortFunc(results, func(a, b exemplar.QueryResult) int { return labels.Compare(a.SeriesLabels, b.SeriesLabels) })
	return results, nil
}

// findExemplarOutput returns the series that shows an exemplar: for a histogram, the bucket that contains its value.
func (f *family) findExemplarOutput(value float64) *output {
	for index := range f.outputs {
		if o := &f.outputs[index]; o.component != componentBucket || value <= f.series.Bounds[o.bucketIndex] {
			return o
		}
	}
	return nil
}

func (s *streamSet) visitExemplars(source *stream, visit func(exemplar.Exemplar)) {
	if source.family == targetInfoFamily {
		return
	}
	series := source.family.series
	s.visitRuns(source, func(rows *run) {
		for row := rows.firstRow; row < rows.endRow; row++ {
			for point := wire.NewMessage(rows.points.extra.GetRowBytes(int(row))); point.Next(); {
				if point.Tag == otlp.GetExemplarTag(series.Kind) {
					visit(convertExemplar(point.Bytes(), series.RemoteWrite))
				}
			}
		}
	})
}

func convertExemplar(encoded []byte, keepsKeys bool) exemplar.Exemplar {
	result := exemplar.Exemplar{HasTs: true}
	builder := labels.NewBuilder(labels.New(translateAttributes(block.ParseAttributes(encoded, 7), keepsKeys)...))
	for message := wire.NewMessage(encoded); message.Next(); {
		switch message.Tag {
		case 2<<3 | wire.Fixed64:
			result.Ts = floorMillis(int64(message.Scalar))
		case 3<<3 | wire.Fixed64:
			result.Value = math.Float64frombits(message.Scalar)
		case 6<<3 | wire.Fixed64:
			result.Value = float64(int64(message.Scalar))
		case 4<<3 | wire.Delimited:
			builder.Set(otlptranslator.ExemplarSpanIDKey, hex.EncodeToString(message.Bytes()))
		case 5<<3 | wire.Delimited:
			builder.Set(otlptranslator.ExemplarTraceIDKey, hex.EncodeToString(message.Bytes()))
		}
	}
	result.Labels = builder.Labels()
	return result
}
