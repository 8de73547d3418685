package clusterapi

import (
	"cmp"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/api"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

const defaultSnapshotLimit, maxSnapshotLimit = 100, 10_000

func (h handlers) listSnapshots(writer http.ResponseWriter, request *http.Request) error {
	return h.writeSnapshotPage(writer, request, api.GetTenant(request))
}

func (h handlers) listAllSnapshots(writer http.ResponseWriter, request *http.Request) error {
	return h.writeSnapshotPage(writer, request, request.URL.Query().Get("tenant"))
}

// writeSnapshotPage lists the pins of selectedTenant, or of all tenants if it is empty.
func (h handlers) writeSnapshotPage(writer http.ResponseWriter, request *http.Request, selectedTenant string) error {
	parameters := request.URL.Query()
	limit, err := strconv.Atoi(cmp.Or(parameters.Get("limit"), strconv.Itoa(defaultSnapshotLimit)))
	if err != nil || limit < 1 || limit > maxSnapshotLimit {
		return model.Errorf(model.CodeInvalidArgument, "limit=%.40q is not an integer from 1 to %d",
			parameters.Get("limit"), maxSnapshotLimit)
	}
	if err := h.Control.Sync(request.Context()); err != nil {
		return err
	}
	state, tenants := h.Control.State(), []string{selectedTenant}
	if selectedTenant == "" {
		tenants = state.ListPinningTenants()
	}
	after := map[string]catalog.SnapshotReference{}
	if cursor := parameters.Get("cursor"); cursor != "" {
		id, cursorTenant, _ := strings.Cut(cursor, ".")
		after[cursorTenant], err = state.ParseSnapshotID(cursorTenant, id)
		if err != nil || cmp.Or(selectedTenant, cursorTenant) != cursorTenant {
			return model.Errorf(model.CodeInvalidArgument, "cursor=%.80q is not a next_cursor of this listing", cursor)
		}
		tenants = slices.DeleteFunc(tenants, func(tenant string) bool { return tenant < cursorTenant })
	}
	page := client.SnapshotPage{Snapshots: []client.ListedSnapshot{}}
	for _, tenant := range tenants {
		// One more than limit shows whether another page follows.
		for _, snapshot := range state.ListSnapshots(tenant, after[tenant], limit+1-len(page.Snapshots)) {
			page.Snapshots = append(page.Snapshots,
				client.ListedSnapshot{Snapshot: describeSnapshot(snapshot), Tenant: tenant})
		}
	}
	if len(page.Snapshots) > limit {
		last := page.Snapshots[limit-1]
		page.Snapshots, page.NextCursor = page.Snapshots[:limit], last.ID+"."+last.Tenant
	}
	return api.WriteJSON(writer, http.StatusOK, page)
}

func (h handlers) releaseTenantSnapshot(writer http.ResponseWriter, request *http.Request) error {
	tenant := cmp.Or(request.URL.Query().Get("tenant"), request.PathValue("tenant"))
	return writeEmptyResult(writer, h.Control.Release(request.Context(), tenant, request.PathValue("id")))
}
