package queryapi

import (
	"bytes"
	"cmp"
	"net/http"
	"slices"

	"github.com/epochstore/epochstore/internal/api"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/query"
)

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
	type record struct {
		timeNanos int64
		encoded   []byte
	}
	var records []record
	var sizeBytes int
	scan := query.ScanRequest{
		Signal: request.Signal, Times: model.TimeRange{Start: int64(request.Start), End: int64(request.End)},
		Filter: request.Filter,
	}
	err = h.engine.ScanRecords(httpRequest.Context(), snapshot, scan, func(source *block.Block) error {
		for row, timeNanos := range source.GetTimes() {
			data := otlp.AppendRows(nil, source, row, row+1)
			sizeBytes += len(data)
			if sizeBytes > otlp.MaxPayloadBytes {
				return model.Errorf(model.CodeTooLarge,
					"the records exceed limit_bytes=%d of format=otlp; export a shorter range", otlp.MaxPayloadBytes)
			}
			records = append(records, record{timeNanos, data})
		}
		return nil
	})
	if err != nil {
		return err
	}
	slices.SortFunc(records, func(a, b record) int {
		return cmp.Or(cmp.Compare(a.timeNanos, b.timeNanos), bytes.Compare(a.encoded, b.encoded))
	})
	body := make([]byte, 0, sizeBytes)
	for _, sortedRecord := range records {
		body = append(body, sortedRecord.encoded...)
	}
	api.SetSnapshotHeaders(writer.Header(), snapshot)
	writer.Header().Set("Content-Type", "application/x-protobuf")
	_, _ = writer.Write(body) // An error means that the client has disconnected.
	return nil
}
