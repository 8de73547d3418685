// Package queryapi serves queries, exports and comparisons over HTTP.
package queryapi

import (
	"net/http"
	"strconv"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/api"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/query/dispatch"
	"github.com/epochstore/epochstore/internal/query/kernel"
)

type handler struct {
	router      *api.Router
	engine      *query.Engine
	getCoverage CoverageReader
}

// Register adds the routes to router.
func Register(router *api.Router, getCoverage CoverageReader, engine *query.Engine) {
	h := &handler{router: router, engine: engine, getCoverage: getCoverage}
	router.Handle("POST /api/v1/query", api.ScopeRead, api.WriteError, h.serveQuery)
	router.Handle("POST /api/v1/export", api.ScopeRead, api.WriteError, h.serveExport)
	router.Handle("POST /api/v1/compare", api.ScopeRead, api.WriteError, h.serveComparison)
}

// decodeRequest returns the query in the body and its snapshot.
func (h *handler) decodeRequest(
	httpRequest *http.Request,
) (request query.Request, snapshot catalog.Snapshot, err error) {
	body, err := api.ReadBody(httpRequest)
	if err != nil {
		return request, snapshot, err
	}
	err = request.UnmarshalJSON(body)
	if err != nil {
		return request, snapshot, err
	}
	snapshotID, err := request.GetSnapshotID()
	if err == nil {
		snapshot, err = h.router.ResolveSnapshot(httpRequest, snapshotID)
	}
	if err == nil { // Offsets count from the seal, so that every page and every repetition has the same range.
		request, err = query.ParseRequest(body, model.Time(snapshot.Epoch.SealedAt))
	}
	return request, snapshot, err
}

func (h *handler) serveQuery(writer http.ResponseWriter, httpRequest *http.Request) error {
	startedAt := time.Now()
	request, snapshot, err := h.decodeRequest(httpRequest)
	if err != nil {
		return err
	}
	var statistics dispatch.Statistics
	result, err := h.engine.Execute(dispatch.WithStatistics(httpRequest.Context(), &statistics), snapshot, request)
	if err != nil {
		return err
	}
	body := encodeResult(result)
	// A slow client can delay the write.
	if err := admission.Reserve(httpRequest.Context(), int64(cap(body))); err != nil {
		return err
	}
	api.SetSnapshotHeaders(writer.Header(), snapshot)
	h.getCoverage.SetHeaders(httpRequest.Context(), writer.Header(), snapshot, &request)
	SetStatisticsHeaders(writer.Header(), &statistics, time.Since(startedAt))
	api.WriteEncodedJSON(writer, http.StatusOK, body)
	return nil
}

// encodeResult equals json.Marshal without its validation of every row, which costs more than producing the rows.
func encodeResult(result *query.Result) []byte {
	sizeBytes := len(result.Snapshot) + len(result.NextCursor) + 64
	for index := range result.Rows {
		sizeBytes += len(result.Rows[index].JSON) + 1
	}
	body := kernel.AppendJSONString(append(make([]byte, 0, sizeBytes), `{"snapshot":`...), result.Snapshot)
	body = append(body, `,"rows":[`...)
	for index := range result.Rows {
		if index > 0 {
			body = append(body, ',')
		}
		body = append(body, result.Rows[index].JSON...)
	}
	return append(kernel.AppendJSONString(append(body, `],"next_cursor":`...), result.NextCursor), "}\n"...)
}

var counterHeaders = map[dispatch.Counter]string{
	dispatch.CounterHotBytes:    "X-Bytes-Read-Hot",
	dispatch.CounterWarmBytes:   "X-Bytes-Read-Warm",
	dispatch.CounterColdBytes:   "X-Bytes-Read-Cold",
	dispatch.CounterParts:       "X-Parts-Read",
	dispatch.CounterLogRanges:   "X-Log-Ranges-Read",
	dispatch.CounterScannedRows: "X-Rows-Scanned",
	dispatch.CounterRetries:     "X-Task-Retries",
}

// SetStatisticsHeaders reports the work of a read. The body must not, because it is the same on every node.
func SetStatisticsHeaders(header http.Header, statistics *dispatch.Statistics, elapsedTime time.Duration) {
	header.Set("Server-Timing", "total;dur="+strconv.FormatFloat(elapsedTime.Seconds()*1000, 'f', 3, 64))
	for counter, name := range counterHeaders {
		header.Set(name, strconv.FormatInt(statistics.Get(counter), 10))
	}
}
