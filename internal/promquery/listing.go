package promquery

import (
	"cmp"
	"context"
	"encoding/hex"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/otlptranslator"
	"github.com/prometheus/prometheus/model/exemplar"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/wire"
)

// Selection is the series that have a point in a time range and match any of the selectors.
type Selection struct {
	Start, End int64               // Inclusive, in Unix milliseconds.
	Selectors  [][]*labels.Matcher // Empty selects all series.
}

// newScanRequests returns a request for each selector. It widens the range to a grid of at
// least a minute and a quarter of its length, so that the cached results of parts serve a moving range.
func (s Selection) newScanRequests(argument selectorArgument) (selectors []*selector, requests []query.ScanRequest) {
	step := time.Minute.Milliseconds()
	for 4*step < s.End-s.Start {
		step *= 2
	}
	if len(s.Selectors) == 0 {
		s.Selectors = [][]*labels.Matcher{nil}
	}
	for _, matchers := range s.Selectors {
		matching := newSelector(matchers)
		request := matching.newScanRequest(model.FloorTime(s.Start, step), model.FloorTime(s.End, step)+step-1, argument, block.ColumnExtra)
		selectors, requests = append(selectors, matching), append(requests, request)
	}
	return selectors, requests
}

// ListSeries returns the sorted label sets of the selected series.
func (r *Reader) ListSeries(ctx context.Context, selection Selection) ([]labels.Labels, error) {
	var result []labels.Labels
	selectors, requests := selection.newScanRequests(selectorArgument{Reduction: reduceToDistinctRuns})
	for index, matching := range selectors {
		set, err := r.scanStreams(ctx, matching, requests[index])
		if err != nil {
			return nil, err
		}
		selected, err := r.buildSeries(set, matching, false)
		if err != nil {
			return nil, err
		}
		for _, series := range selected {
			result = append(result, series.Labels())
		}
	}
	slices.SortFunc(result, labels.Compare)
	return slices.CompactFunc(result, labels.Equal), nil
}

// ListLabelNames returns the sorted label names of the selected series.
func (r *Reader) ListLabelNames(ctx context.Context, selection Selection) ([]string, error) {
	return r.mergeLabels(ctx, selection, selectorArgument{Reduction: reduceToLabelNames})
}

// ListLabelValues returns the sorted values of a label of the selected series.
func (r *Reader) ListLabelValues(ctx context.Context, selection Selection, name string) ([]string, error) {
	return r.mergeLabels(ctx, selection, selectorArgument{Reduction: reduceToLabelValues, LabelName: name})
}

func (r *Reader) mergeLabels(ctx context.Context, selection Selection, argument selectorArgument) ([]string, error) {
	const entryOverheadBytes = 64
	merged := map[string]struct{}{}
	_, requests := selection.newScanRequests(argument)
	for _, request := range requests {
		err := r.engine.storage.ScanReduced(ctx, r.snapshot, request, func(partial []byte) error {
			reader, addedBytes := wire.NewReader(partial), 0
			for len(reader.Remaining()) > 0 {
				text := reader.ReadBytes()
				if _, found := merged[string(text)]; !found {
					merged[string(text)], addedBytes = struct{}{}, addedBytes+len(text)+entryOverheadBytes
				}
			}
			return cmp.Or(reader.Err(), r.reserveBytes(addedBytes))
		})
		if err != nil {
			return nil, err
		}
	}
	return slices.Sorted(maps.Keys(merged)), nil
}

// The properties of an origin or a series that decide which labels of its partner in a pair take effect.
const (
	classHasLabel = 1 << iota
	classRemoteWrite
	classMetadata
	classSummary
	classKnown = 1 << 7
)

// selectListedRows returns rows that have the same listing as all of rows. Those are the first of each run, and every
// summary point, because each can have other quantiles. Without matchers, the labels of an origin and of a series are
// listed after one pair with each class of partner.
func (s *selector) selectListedRows(rows *block.Block, argument selectorArgument) (selected []uint32) {
	origins, series := rows.FindColumn(block.ColumnOrigin, block.Bytes), rows.FindColumn(block.ColumnSeries, block.Bytes)
	type entry struct {
		class          uint8
		partnerClasses uint16 // A bit for each.
	}
	originEntries, seriesEntries := make([]entry, origins.Dictionary.Len()), make([]entry, series.Dictionary.Len())
	needsEveryPair := len(s.matchers) > 0 || argument.Reduction == reduceToDistinctRuns
	for row, seriesCode := range series.Codes {
		originCode := origins.Codes[row]
		originEntry, seriesEntry := &originEntries[originCode], &seriesEntries[seriesCode]
		if originEntry.class == 0 {
			originEntry.class = classKnown | selectClass(findLabel(targetCache.Get(origins.GetBytes(row)).identity, argument.LabelName) != "", classHasLabel)
		}
		if seriesEntry.class == 0 {
			found := s.getFamily(series.GetBytes(row))
			seriesEntry.class = classKnown | selectClass(findLabel(found.labels, argument.LabelName) != "", classHasLabel) |
				selectClass(found.series.RemoteWrite, classRemoteWrite) | selectClass(found.isMetadata(), classMetadata) |
				selectClass(found.series.Kind == block.Summary, classSummary)
		}
		originBit, seriesBit := uint16(1)<<(originEntry.class&^classKnown), uint16(1)<<(seriesEntry.class&^classKnown)
		if seriesEntry.class&classSummary != 0 || originEntry.partnerClasses&seriesBit == 0 || seriesEntry.partnerClasses&originBit == 0 ||
			(needsEveryPair && (seriesCode != series.Codes[row-1] || originCode != origins.Codes[row-1])) {
			originEntry.partnerClasses |= seriesBit
			seriesEntry.partnerClasses |= originBit
			selected = append(selected, uint32(row))
		}
	}
	return selected
}

func selectClass(isPresent bool, class uint8) uint8 {
	if isPresent {
		return class
	}
	return 0
}

// listLabels returns the distinct label names, or values of labelName, of the matching series of rows.
func (s *selector) listLabels(rows *block.Block, mode reduction, labelName string) (encoded []byte) {
	grouper := newStreamGrouper(s)
	grouper.addRuns(rows, block.GetRowSequence(rows.RowCount))
	isListed, previous := map[string]bool{}, ""
	addText := func(text string) {
		if text != previous && text != "" && !isListed[text] {
			isListed[text], encoded = true, wire.AppendBytes(encoded, text)
		}
		previous = text
	}
	isVisited := map[*labels.Label]bool{} // By the first element of each list of labels.
	for index := range grouper.streams {
		source := &grouper.streams[index]
		if labelName == nameLabel && len(s.matchers) == 0 && !source.family.series.RemoteWrite {
			addText(targetInfo)
		}
		grouper.visitOutputs(source, s, func(o *output) {
			if mode == reduceToLabelValues {
				addText(o.getLabel(source.target, labelName))
				return
			}
			addText(nameLabel)
			addText(o.label.Name)
			for _, list := range o.listLabelSources(source.target) {
				if len(list) > 0 && !isVisited[&list[0]] {
					isVisited[&list[0]] = true
					for _, label := range list {
						addText(label.Name)
					}
				}
			}
		})
	}
	return encoded
}

// Metadata describes a metric family.
type Metadata struct {
	Type string
	Help string
	Unit string
}

// ListMetadata returns the sorted, distinct metadata of each metric family with a point in the inclusive range.
func (r *Reader) ListMetadata(ctx context.Context, startMillis, endMillis int64) (map[string][]Metadata, error) {
	selectors, requests := Selection{Start: startMillis, End: endMillis}.newScanRequests(selectorArgument{Reduction: reduceToDistinctRuns})
	set, err := r.scanStreams(ctx, selectors[0], requests[0])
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
		request := matching.newScanRequest(selection.Start, min(selection.End, math.MaxInt64-exemplarDelayMillis)+exemplarDelayMillis,
			selectorArgument{}, block.ColumnExtra)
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
