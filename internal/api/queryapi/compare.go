package queryapi

import (
	"net/http"
	"time"

	"github.com/epochstore/epochstore/internal/api"
	"github.com/epochstore/epochstore/internal/investigate/comparison"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query/dispatch"
)

func (h *handler) serveComparison(writer http.ResponseWriter, httpRequest *http.Request) error {
	startedAt := time.Now()
	var body comparison.Body
	if err := api.DecodeJSON(httpRequest, &body); err != nil {
		return err
	}
	snapshot, err := h.router.ResolveSnapshot(httpRequest, body.Snapshot)
	if err != nil {
		return err
	}
	request, err := body.Resolve(model.Time(snapshot.Epoch.SealedAt))
	if err != nil {
		return err
	}
	var statistics dispatch.Statistics
	result, err := comparison.Compare(dispatch.WithStatistics(httpRequest.Context(), &statistics), h.engine, snapshot, request)
	if err != nil {
		return err
	}
	api.SetSnapshotHeaders(writer.Header(), snapshot)
	h.getCoverage.SetHeaders(httpRequest.Context(), writer.Header(), snapshot, &request.Selection, &request.Baseline)
	SetStatisticsHeaders(writer.Header(), &statistics, time.Since(startedAt))
	return api.WriteJSON(writer, http.StatusOK, result)
}
