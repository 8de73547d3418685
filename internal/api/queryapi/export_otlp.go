package queryapi

import (
	"bufio"
	"bytes"
	"cmp"
	"net/http"
	"slices"
	"strconv"
	"unsafe"

	"github.com/zeebo/xxh3"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/api"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/query/kernel"
	"github.com/epochstore/epochstore/internal/wire"
)

// exportedRecord is an OTLP request with one record.
type exportedRecord struct {
	keyPrefix []byte // Gives the order of all other formats.
	encoded   []byte
	// seriesHash identifies the labels of a point, whatever its kind.
	seriesHash xxh3.Uint128
	// lacksValue marks a row that has only remote write's exemplars or metadata. OTLP has no such point.
	lacksValue bool
}

// serveOTLPExport answers with the selected records, with all of their fields, as one OTLP protobuf request in time
// order. The limit on its size is that of ingest, so the response can be sent to another cluster.
func (h *handler) serveOTLPExport(writer http.ResponseWriter, httpRequest *http.Request) error {
	request, snapshot, err := h.decodeRequest(httpRequest)
	if err != nil {
		return err
	}
	if len(request.Aggregates)+len(request.GroupBy)+len(request.Fields) > 0 || request.Limit != 0 ||
		request.Cursor != "" {
		return model.Errorf(model.CodeInvalidArgument,
			"format=otlp accepts only snapshot, signal, start, end and filter")
	}
	var records []exportedRecord
	var sizeBytes int
	var buffer []byte
	scan := query.ScanRequest{
		Signal: request.Signal, Times: model.TimeRange{Start: int64(request.Start), End: int64(request.End)},
		Filter: request.Filter,
	}
	err = h.engine.ScanRecords(httpRequest.Context(), snapshot, scan, func(source *block.Block) error {
		rows := make([]uint32, source.RowCount)
		for row := range rows {
			rows[row] = uint32(row)
		}
		keyPrefixes := new(kernel.Evaluator).BuildKeyPrefixes(source, rows)
		for row := range source.RowCount {
			buffer = otlp.AppendRows(buffer[:0], source, row, row+1)
			if sizeBytes += len(buffer); sizeBytes > otlp.MaxPayloadBytes {
				return model.Errorf(model.CodeTooLarge,
					"the records exceed limit_bytes=%d of format=otlp; export a shorter range", otlp.MaxPayloadBytes)
			}
			record := exportedRecord{keyPrefix: keyPrefixes.Get(uint32(row))}
			recordBytes := len(buffer) + len(record.keyPrefix) + int(unsafe.Sizeof(record))
			if err := admission.Reserve(httpRequest.Context(), int64(recordBytes)); err != nil {
				return err
			}
			if record.encoded = bytes.Clone(buffer); source.Signal == model.Metrics {
				record.describePoint(source, row)
			}
			records = append(records, record)
		}
		return nil
	})
	if err != nil {
		return err
	}
	slices.SortFunc(records, func(a, b exportedRecord) int {
		return cmp.Or(bytes.Compare(a.keyPrefix, b.keyPrefix), bytes.Compare(a.encoded, b.encoded))
	})
	if records, err = mergeRowsWithoutValues(records); err != nil {
		return err
	}
	sizeBytes = 0
	for index := range records {
		sizeBytes += len(records[index].encoded)
	}
	api.SetSnapshotHeaders(writer.Header(), snapshot)
	writer.Header().Set("Content-Type", "application/x-protobuf")
	writer.Header().Set("Content-Length", strconv.Itoa(sizeBytes))
	output := bufio.NewWriterSize(writer, outputBufferBytes)
	for index := range records {
		_, _ = output.Write(records[index].encoded)
	}
	_ = output.Flush() // An error means that the client has disconnected.
	return nil
}

const outputBufferBytes = 256 << 10

func (r *exportedRecord) describePoint(source *block.Block, row int) {
	const noRecordedValueFlag = 1
	series := source.GetSeries(row)
	labels := wire.AppendBytes(nil, source.FindColumn(block.ColumnOrigin, block.Bytes).GetRowBytes(row))
	labels = wire.AppendBytes(labels, series.Name)
	for _, attribute := range series.Attributes {
		labels = block.AppendKeyValue(labels, 1, attribute.Key, attribute.Value)
	}
	_, hasValue := source.FindValue(block.ColumnValue, row)
	isMarker := source.FindColumn(block.ColumnFlags, block.Int).GetRowInt(row)&noRecordedValueFlag != 0
	r.seriesHash = xxh3.Hash128(labels)
	r.lacksValue = (series.Kind == block.Gauge || series.Kind == block.Sum) && !hasValue && !isMarker
}

// mergeRowsWithoutValues removes those rows from the sorted records. It moves their exemplars to the next point of the
// series, or else to its last.
func mergeRowsWithoutValues(records []exportedRecord) ([]exportedRecord, error) {
	waitingRows, lastPoints := map[xxh3.Uint128][][]byte{}, map[xxh3.Uint128]*exportedRecord{}
	for index := range records {
		if records[index].lacksValue {
			lastPoints[records[index].seriesHash] = nil
		}
	}
	for index := range records {
		record := &records[index]
		if record.lacksValue {
			waitingRows[record.seriesHash] = append(waitingRows[record.seriesHash], record.encoded)
		} else if _, hasSuchRows := lastPoints[record.seriesHash]; hasSuchRows {
			if err := record.addExemplars(waitingRows[record.seriesHash]); err != nil {
				return nil, err
			}
			lastPoints[record.seriesHash], waitingRows[record.seriesHash] = record, nil
		}
	}
	for seriesHash, record := range lastPoints {
		if record != nil {
			if err := record.addExemplars(waitingRows[seriesHash]); err != nil {
				return nil, err
			}
		}
	}
	return slices.DeleteFunc(records, func(record exportedRecord) bool { return record.lacksValue }), nil
}

// addExemplars adds the exemplars of encodedRows to the point of r.
func (r *exportedRecord) addExemplars(encodedRows [][]byte) error {
	if len(encodedRows) == 0 {
		return nil
	}
	points, err := new(pmetric.ProtoUnmarshaler).UnmarshalMetrics(slices.Concat(r.encoded, slices.Concat(encodedRows...)))
	if err != nil {
		return err
	}
	target, isFirst := getExemplars(points.ResourceMetrics().At(0)), true
	points.ResourceMetrics().RemoveIf(func(row pmetric.ResourceMetrics) bool {
		if isFirst {
			isFirst = false
			return false
		}
		getExemplars(row).MoveAndAppendTo(target)
		return true
	})
	r.encoded, err = new(pmetric.ProtoMarshaler).MarshalMetrics(points)
	return err
}

// getExemplars returns those of the only point of resource.
func getExemplars(resource pmetric.ResourceMetrics) pmetric.ExemplarSlice {
	switch metric := resource.ScopeMetrics().At(0).Metrics().At(0); metric.Type() {
	case pmetric.MetricTypeGauge:
		return metric.Gauge().DataPoints().At(0).Exemplars()
	case pmetric.MetricTypeSum:
		return metric.Sum().DataPoints().At(0).Exemplars()
	case pmetric.MetricTypeHistogram:
		return metric.Histogram().DataPoints().At(0).Exemplars()
	case pmetric.MetricTypeExponentialHistogram:
		return metric.ExponentialHistogram().DataPoints().At(0).Exemplars()
	default:
		return pmetric.NewExemplarSlice()
	}
}
