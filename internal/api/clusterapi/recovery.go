package clusterapi

import (
	"net/http"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/api"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/model"
)

func (h handlers) recoverCluster(writer http.ResponseWriter, request *http.Request) error {
	var body client.RecoveryRequest
	if err := api.DecodeJSON(request, &body); err != nil {
		return err
	}
	report, err := h.Control.Recover(request.Context(),
		control.RecoveryRequest{NodeNames: body.Nodes, AcceptsLoss: body.AcceptLoss})
	if err != nil {
		return err
	}
	response := client.Recovery{
		Applied: body.AcceptLoss, EndsSnapshots: report.EndsSnapshots, CatalogSource: report.CatalogSource,
		LostParts: client.TierUsage(report.LostParts), LostPartRows: report.LostRowCount,
		LosesBatchIndex: report.LosesBatchIndex, Shards: []client.RecoveredShard{}, Gaps: []client.RecoveryGap{},
		SilentHolders: report.SilentHolders, BucketError: report.BucketError,
	}
	if report.LaterPointTime != 0 {
		response.LaterRestorePoint = report.LaterPointTime.UTC()
	}
	for _, shard := range report.Shards {
		response.Shards = append(response.Shards,
			client.RecoveredShard{ID: int(shard.ID), Source: shard.Source, HasLog: shard.HasLog})
	}
	for _, loss := range report.Losses {
		response.Gaps = append(response.Gaps, client.RecoveryGap{
			Tenant: loss.Tenant, Start: model.Time(loss.Times.Start).UTC(), End: model.Time(loss.Times.End).UTC(),
		})
	}
	return api.WriteJSON(writer, http.StatusOK, response)
}
