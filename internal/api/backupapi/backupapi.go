// Package backupapi serves the endpoints that write and restore catalog backups.
package backupapi

import (
	"net/http"

	"github.com/epochstore/epochstore/internal/api"
	"github.com/epochstore/epochstore/internal/backup"
	"github.com/epochstore/epochstore/internal/model"
)

type restoreRequest struct {
	ClusterID string `json:"cluster_id"`
}

type backupResponse struct {
	RestorePoint model.Time `json:"restore_point,omitzero"`
}

// Register adds the endpoints to router. service is nil without an object store.
func Register(router *api.Router, cluster backup.Catalog, service *backup.Service) {
	router.Handle("POST /api/v1/admin/start-empty",
		api.ScopeAdmin, api.WriteError, func(writer http.ResponseWriter, request *http.Request) error {
			if err := backup.AcceptWrites(request.Context(), cluster); err != nil {
				return err
			}
			return api.WriteJSON(writer, http.StatusOK, struct{}{})
		})
	if service == nil {
		return
	}
	router.Handle("POST /api/v1/admin/backup",
		api.ScopeAdmin, api.WriteError, func(writer http.ResponseWriter, request *http.Request) error {
			restorePoint, err := service.WriteNow(request.Context())
			if err != nil {
				return err
			}
			return api.WriteJSON(writer, http.StatusOK, backupResponse{restorePoint})
		})
	router.Handle("POST /api/v1/admin/restore",
		api.ScopeAdmin, api.WriteError, func(writer http.ResponseWriter, request *http.Request) error {
			var body restoreRequest
			if err := api.DecodeJSON(request, &body); err != nil {
				return err
			}
			summary, err := service.Restore(request.Context(), body.ClusterID)
			if err != nil {
				return err
			}
			return api.WriteJSON(writer, http.StatusOK, summary)
		})
}
