// Package clusterapi serves the snapshot and administration endpoints.
package clusterapi

import (
	"context"
	"net/http"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/api"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/health"
	"github.com/epochstore/epochstore/internal/model"
)

// Dependencies are the parts of a node that the endpoints use.
type Dependencies struct {
	Control    *control.Client
	Initialize func(ctx context.Context, shardCount, nodeCount int) error
	// Compact flushes, merges and relocates everything acknowledged before the call.
	Compact func(context.Context) error
	// ClearCaches empties the caches of this node, for measurements.
	ClearCaches func()
	// ListFailures returns health.Inputs.Failures for those of the nodes that are up.
	ListFailures func(context.Context, []*catalog.Node) map[string]health.NodeFailures
	Epochs       *health.EpochMonitor
}

type handlers struct {
	Dependencies
	router *api.Router
}

// Register adds the endpoints to router.
func Register(router *api.Router, dependencies Dependencies) {
	h := handlers{dependencies, router}
	router = router.WithAuditedText()
	router.Handle("POST /api/v1/snapshots", api.ScopeRead, api.WriteError, h.createSnapshot)
	router.Handle("GET /api/v1/snapshots", api.ScopeRead, api.WriteError, h.listSnapshots)
	router.Handle("GET /api/v1/snapshots/{id}", api.ScopeRead, api.WriteError, h.getSnapshot)
	router.Handle("DELETE /api/v1/snapshots/{id}", api.ScopeRead, api.WriteError, h.releaseSnapshot)
	recoveryRouter := router.WithStaleRevocations()
	recoveryRouter.Handle("GET /api/v1/admin/status", api.ScopeAdmin, api.WriteError, h.getStatus)
	router.Handle("GET /api/v1/admin/snapshots", api.ScopeAdmin, api.WriteError, h.listAllSnapshots)
	router.Handle("DELETE /api/v1/admin/snapshots/{tenant}/{id}",
		api.ScopeAdmin, api.WriteError, h.releaseTenantSnapshot)
	recoveryRouter.Handle("POST /api/v1/admin/init", api.ScopeAdmin, api.WriteError, h.initializeCluster)
	router.Handle("POST /api/v1/admin/compact", api.ScopeAdmin, api.WriteError, h.compact)
	router.Handle("DELETE /api/v1/admin/caches", api.ScopeAdmin, api.WriteError, h.clearCaches)
	router.Handle("POST /api/v1/admin/nodes/{name}/drain", api.ScopeAdmin, api.WriteError, h.setDraining)
	router.Handle("DELETE /api/v1/admin/nodes/{name}/drain", api.ScopeAdmin, api.WriteError, h.setDraining)
	recoveryRouter.Handle("POST /api/v1/admin/nodes/{name}/lost", api.ScopeAdmin, api.WriteError, h.declareLost)
	router.Handle("POST /api/v1/admin/shards", api.ScopeAdmin, api.WriteError, h.addShards)
	recoveryRouter.Handle("POST /api/v1/admin/recover", api.ScopeAdmin, api.WriteError, h.recoverCluster)
	router.Handle("POST /api/v1/admin/finalize-upgrade", api.ScopeAdmin, api.WriteError, h.finalizeUpgrade)
	router.Handle("DELETE /api/v1/admin/nodes/{name}", api.ScopeAdmin, api.WriteError, h.removeNode)
}

type snapshotRequest struct {
	CommitTokens []string `json:"commit_tokens"`
}

func describeSnapshot(snapshot catalog.Snapshot) client.Snapshot {
	return client.Snapshot{
		ID: snapshot.ID, Epoch: uint64(snapshot.Epoch.Number),
		SealedAt: model.Time(snapshot.Epoch.SealedAt).UTC(), ExpiresAt: model.Time(snapshot.ExpiresAt).UTC(),
	}
}

func (h handlers) createSnapshot(writer http.ResponseWriter, request *http.Request) error {
	var body snapshotRequest
	err := api.DecodeJSON(request, &body)
	positions := make([]model.LogPosition, len(body.CommitTokens))
	for index := 0; index < len(positions) && err == nil; index++ {
		positions[index], err = model.ParseCommitToken(body.CommitTokens[index])
	}
	if err != nil {
		return err
	}
	snapshot, err := h.Control.Pin(request.Context(), api.GetTenant(request), positions)
	if err != nil {
		return err
	}
	api.SetAuditedSnapshot(request, snapshot.ID)
	return api.WriteJSON(writer, http.StatusOK, describeSnapshot(snapshot))
}

func (h handlers) getSnapshot(writer http.ResponseWriter, request *http.Request) error {
	snapshot, err := h.Control.ResolveSnapshot(request.Context(), api.GetTenant(request), request.PathValue("id"))
	if err != nil {
		return err
	}
	return api.WriteJSON(writer, http.StatusOK, describeSnapshot(snapshot))
}

func (h handlers) releaseSnapshot(writer http.ResponseWriter, request *http.Request) error {
	ctx, tenant, id := request.Context(), api.GetTenant(request), request.PathValue("id")
	if !h.router.HasScope(request, api.ScopeAdmin) {
		if err := h.Control.CheckCreator(ctx, tenant, id); err != nil {
			return err
		}
	}
	return writeEmptyResult(writer, h.Control.Release(ctx, tenant, id))
}

func writeEmptyResult(writer http.ResponseWriter, err error) error {
	if err != nil {
		return err
	}
	return api.WriteJSON(writer, http.StatusOK, struct{}{})
}
