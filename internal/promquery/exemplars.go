package promquery

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math"
	"slices"

	"github.com/prometheus/otlptranslator"
	"github.com/prometheus/prometheus/model/exemplar"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/wire"
)

// The point that carries an exemplar is looked for until exemplarDelayMillis after it, which covers an hourly export,
// and from exemplarSkewMillis before it, because a scraper's clock gives the time of the point.
const (
	exemplarSkewMillis  = 5 * 60 * 1000
	exemplarDelayMillis = 60*60*1000 + exemplarSkewMillis
)

// DescribeExemplarOmissions returns a notice if the snapshot can have later points than ListExemplars reads, or else "".
func (r *Reader) DescribeExemplarOmissions(selection Selection) string {
	if selection.End >= floorMillis(r.snapshot.Epoch.SealedAt)-exemplarDelayMillis {
		return ""
	}
	return fmt.Sprintf("OTLP exemplars that were exported over %d minutes after the end of the range are omitted; a later end includes them",
		exemplarDelayMillis/60_000)
}

// ListExemplars returns the exemplars of the selected series in the selection's range, sorted by labels and time.
func (r *Reader) ListExemplars(ctx context.Context, selection Selection) ([]exemplar.QueryResult, error) {
	r.namedLabels = listMatchedLabels(selection.Selectors...)
	startMillis := max(selection.Start, math.MinInt64+exemplarSkewMillis) - exemplarSkewMillis
	endMillis := min(selection.End, math.MaxInt64-exemplarDelayMillis) + exemplarDelayMillis
	series, err := r.scanListedSeries(ctx, selection, r.newScanRequests(selection.Selectors, startMillis, endMillis,
		selectorArgument{Reduction: reduceToExemplars}), reduceToExemplars)
	if err != nil {
		return nil, err
	}
	compareExemplars := func(a, b exemplar.Exemplar) int {
		return cmp.Or(cmp.Compare(a.Ts, b.Ts), cmp.Compare(math.Float64bits(a.Value), math.Float64bits(b.Value)),
			labels.Compare(a.Labels, b.Labels))
	}
	var results []exemplar.QueryResult
	for _, element := range series {
		var exemplars []exemplar.Exemplar
		for _, source := range element.(*storedSeries).chunks {
			payload := wire.NewReader(source.payload)
			for range payload.ReadCount() {
				if foundExemplar := convertExemplar(payload.ReadBytes()); foundExemplar.Ts >= selection.Start &&
					foundExemplar.Ts <= selection.End {
					exemplars = append(exemplars, foundExemplar)
				}
			}
			if err := payload.Err(); err != nil {
				return nil, err
			}
		}
		if slices.SortFunc(exemplars, compareExemplars); len(exemplars) > 0 {
			exemplars = slices.CompactFunc(exemplars, func(a, b exemplar.Exemplar) bool {
				return compareExemplars(a, b) == 0
			})
			results = append(results, exemplar.QueryResult{SeriesLabels: element.Labels(), Exemplars: exemplars})
		}
	}
	return results, nil
}

// encodeExemplars returns chunks whose payload is a count and that many Exemplar messages.
func (s *selector) encodeExemplars(table *block.RunTable, points *block.Block) []byte {
	writer, extra := s.newChunkWriter(table), points.FindColumn(block.ColumnExtra, block.Bytes)
	s.visitRuns(table, func(run block.SeriesRun, metricFamily *selectedFamily) {
		byOutput := map[*output][][]byte{}
		for row := run.FirstRow; row < run.FirstRow+run.RowCount; row++ {
			for point := wire.NewMessage(extra.GetRowBytes(int(row))); point.Next(); {
				if point.Tag == otlp.GetExemplarTag(metricFamily.series.Kind) {
					o := metricFamily.findExemplarOutput(convertExemplar(point.Bytes()).Value)
					byOutput[o] = append(byOutput[o], point.Bytes())
				}
			}
		}
		for _, o := range metricFamily.matching {
			if exemplars := byOutput[o]; len(exemplars) > 0 {
				payload := binary.AppendUvarint(nil, uint64(len(exemplars)))
				for _, data := range exemplars {
					payload = wire.AppendBytes(payload, data)
				}
				writer.addChunk(run, o, nil, payload)
			}
		}
	})
	return writer.finish()
}

// appendExemplars adds the exemplars of source to destination, which can be empty. Both are payloads of
// encodeExemplars. The count of the result is padded, so that it can grow in place.
func appendExemplars(destination, source []byte) []byte {
	const countBytes = binary.MaxVarintLen32
	count, _ := binary.Uvarint(destination)
	if len(destination) == 0 {
		destination = make([]byte, countBytes)
	}
	reader := wire.NewReader(source)
	for range reader.ReadCount() {
		destination, count = wire.AppendBytes(destination, reader.ReadBytes()), count+1
	}
	for index := range countBytes {
		destination[index] = byte(count>>(7*index)) | 0x80
	}
	destination[countBytes-1] &^= 0x80
	return destination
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

func convertExemplar(data []byte) exemplar.Exemplar {
	result := exemplar.Exemplar{HasTs: true}
	// Unlike the keys of a point, Prometheus does not translate those of an exemplar.
	attributes := translateAttributes(block.ParseAttributes(data, 7), true)
	builder := labels.NewBuilder(labels.New(attributes...))
	for message := wire.NewMessage(data); message.Next(); {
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
