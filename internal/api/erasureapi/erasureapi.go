// Package erasureapi serves the endpoints that start and follow erasures. No response has a rule or a matched value.
package erasureapi

import (
	"fmt"
	"math/bits"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/api"
	"github.com/epochstore/epochstore/internal/auth"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/erasure"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/redact"
)

var stateNames = map[catalog.ErasurePhase]string{
	catalog.ErasingRows: client.ErasureMaskingRows, catalog.AwaitingSnapshots: client.ErasureAwaitingSnapshots,
	catalog.ErasingDerived: client.ErasureMaskingDerivedData, catalog.DeletingCopies: client.ErasureDeletingCopies,
	catalog.ErasureComplete: client.ErasureComplete, catalog.ErasureCanceled: client.ErasureCanceled,
	catalog.ErasureInterrupted: client.ErasureInterrupted,
}

type handlers struct {
	service *erasure.Service
	catalog erasure.Catalog
	getTime func() time.Time
}

// Register adds the endpoints to router.
func Register(router *api.Router, service *erasure.Service, control erasure.Catalog) {
	h := handlers{service, control, router.GetTime}
	for pattern, handler := range map[string]api.Handler{
		"POST /api/v1/admin/erasures":                       h.startErasure,
		"POST /api/v1/admin/erasures/preview":               h.previewErasure,
		"GET /api/v1/admin/erasures":                        h.listErasures,
		"GET /api/v1/admin/erasures/{id}":                   h.serveErasure(nil),
		"POST /api/v1/admin/erasures/{id}/revoke-snapshots": h.serveErasure(&catalog.ErasureCommand{RevokesSnapshots: true}),
		"POST /api/v1/admin/erasures/{id}/cancel":           h.serveErasure(&catalog.ErasureCommand{Cancels: true}),
	} {
		router.Handle(pattern, api.ScopeAdmin, api.WriteError, handler)
	}
}

func (h handlers) parseRequest(request *http.Request) (erasure.Request, error) {
	var body struct {
		Tenant          string         `json:"tenant"`
		Start           model.TimeText `json:"start"`
		End             model.TimeText `json:"end"`
		Signals         []model.Signal `json:"signals"`
		Services        []string       `json:"services"`
		Rules           []redact.Rule  `json:"rules"`
		RevokeSnapshots bool           `json:"revoke_snapshots"`
	}
	if err := api.DecodeJSON(request, &body); err != nil {
		return erasure.Request{}, err
	}
	if err := auth.ValidateTenant(body.Tenant); err != nil {
		return erasure.Request{}, err
	}
	api.SetAuditedTenant(request, body.Tenant)
	if slices.Contains(body.Services, "") {
		return erasure.Request{}, model.Errorf(model.CodeInvalidArgument, "services has an empty name")
	}
	now := model.Time(h.getTime().UnixNano())
	start, err := body.Start.Resolve(now, model.Time(model.AllTime.Start))
	if err != nil {
		return erasure.Request{}, err
	}
	end, err := body.End.Resolve(now, model.Time(model.AllTime.End))
	return erasure.Request{Rules: body.Rules, RevokesSnapshots: body.RevokeSnapshots, Selector: catalog.Selector{
		Tenant: body.Tenant, Signals: slices.Compact(slices.Sorted(slices.Values(body.Signals))),
		Services: body.Services, Times: model.TimeRange{Start: int64(start), End: int64(end)},
	}}, err
}

func (h handlers) startErasure(writer http.ResponseWriter, request *http.Request) error {
	body, err := h.parseRequest(request)
	if err != nil {
		return err
	}
	id, err := h.service.Start(request.Context(), body)
	if err != nil {
		return err
	}
	return h.writeErasure(writer, id)
}

func (h handlers) previewErasure(writer http.ResponseWriter, request *http.Request) error {
	body, err := h.parseRequest(request)
	if err != nil {
		return err
	}
	preview, err := h.service.CountMatches(request.Context(), body)
	if err != nil {
		return err
	}
	response := client.ErasurePreview{
		MatchedRows: map[string]int64{}, MatchedParts: preview.MatchedParts, IdentityRows: preview.IdentityRows,
		ScannedParts: preview.ScannedParts, ScannedBytes: preview.ScannedBytes, LostParts: preview.LostParts,
		Snapshots: preview.Snapshots, UnmatchedRules: listRuleIndexes(preview.UnmatchedRules),
	}
	for _, signal := range model.Signals {
		response.MatchedRows[signal.String()] = preview.MatchedRows[signal]
	}
	if times := preview.MatchedTimes; !times.IsEmpty() {
		response.Start, response.End = model.Time(times.Start).UTC(), model.Time(times.End).UTC()
	}
	return api.WriteJSON(writer, http.StatusOK, response)
}

func (h handlers) listErasures(writer http.ResponseWriter, request *http.Request) error {
	if err := h.catalog.Sync(request.Context()); err != nil {
		return err
	}
	erasures := []client.Erasure{}
	for _, entry := range h.catalog.State().ListErasures() {
		erasures = append(erasures, h.describeErasure(&entry))
	}
	return api.WriteJSON(writer, http.StatusOK, map[string][]client.Erasure{"erasures": erasures})
}

// serveErasure returns a handler that commits command, unless that is nil, and responds with the erasure.
func (h handlers) serveErasure(command *catalog.ErasureCommand) api.Handler {
	return func(writer http.ResponseWriter, request *http.Request) error {
		if err := h.catalog.Sync(request.Context()); err != nil {
			return err
		}
		id, _ := strconv.ParseUint(strings.TrimSpace(request.PathValue("id")), 16, 64) // No erasure has the result of an error.
		if _, err := h.catalog.State().GetErasure(id); err != nil {                    // The ID can be a mistaken value, so it is not quoted.
			return model.Errorf(model.CodeNotFound, "no erasure has that id")
		}
		if command != nil {
			update := *command
			update.ID = id
			if err := h.catalog.UpdateErasure(request.Context(), update); err != nil {
				return err
			}
		}
		return h.writeErasure(writer, id)
	}
}

func (h handlers) writeErasure(writer http.ResponseWriter, id uint64) error {
	entry, err := h.catalog.State().GetErasure(id)
	if err != nil {
		return err
	}
	return api.WriteJSON(writer, http.StatusOK, h.describeErasure(&entry))
}

// listRuleIndexes returns the indexes of the bits of rules.
func listRuleIndexes(rules uint64) (indexes []int) {
	for ; rules != 0; rules &= rules - 1 {
		indexes = append(indexes, bits.TrailingZeros64(rules))
	}
	return indexes
}

// formatBound returns the zero time for absentValue.
func formatBound(timeNanos, absentValue int64) time.Time {
	if timeNanos == absentValue {
		return time.Time{}
	}
	return model.Time(timeNanos).UTC()
}

func (h handlers) describeErasure(entry *catalog.Erasure) client.Erasure {
	selector := &entry.Selector
	result := client.Erasure{
		ID: fmt.Sprintf("%016x", entry.ID), State: stateNames[entry.Phase], WaitsFor: entry.Wait,
		Canceled: entry.IsCanceled,
		ErasureFilter: client.ErasureFilter{
			Start: formatBound(selector.Times.Start, model.AllTime.Start), End: formatBound(selector.Times.End, model.AllTime.End),
			Tenant: selector.Tenant, Services: selector.Services,
		},
		RevokeSnapshots: entry.RevokesSnapshots, StartedAt: formatBound(entry.StartedAt, 0), EndedAt: formatBound(entry.EndedAt, 0),
		MaskedRows: entry.MaskedRows, MaskedParts: entry.MaskedParts, MaskedDerivedRows: entry.MaskedDerivedRows,
		ScannedParts: entry.ScannedParts, ScannedBytes: entry.ScannedBytes,
	}
	for _, signal := range selector.Signals {
		result.Signals = append(result.Signals, signal.String())
	}
	if entry.Scan.FenceEpoch != 0 {
		for _, part := range h.catalog.State().ListParts(entry.IsPending) {
			result.PendingBytes += max(part.SizeBytes, part.Listed.Bytes)
		}
	}
	if entry.HasIdentityMatches {
		result.Remaining = append(result.Remaining,
			"a rule matches the name of a service, host, source, session or instance, which is never masked")
	}
	if entry.HasRuleFileMatches {
		result.Remaining = append(result.Remaining,
			"a rule matches a rule file, which is never masked; edit that file, and repeat the erasure")
	}
	if names := entry.LabelMatches.ListUnexplained(); len(names) > 0 && entry.Phase > catalog.ErasingRows {
		result.Remaining = append(result.Remaining, fmt.Sprintf("the series that rules have recorded can have a copy of "+
			"a selected value in labels=%v, whose source is not certain; check those, and erase them by "+
			"attribute", names))
	}
	if names := entry.LabelMatches.Rules; len(names) > 0 {
		result.Remaining = append(result.Remaining, fmt.Sprintf("rules=%v can copy a value, or a part of it, into the "+
			"labels or annotations of their results; check those, and erase each copy by attribute or by value", names))
	}
	if entry.RuleRemovalTime != 0 {
		result.Remaining = append(result.Remaining, fmt.Sprintf("rule files that were replaced or deleted, the last at "+
			"time=%s, had rules that can copy a value, or a part of it; check the series and alerts that rules have "+
			"produced until then, and erase each copy by attribute or by value", model.Time(entry.RuleRemovalTime)))
	}
	if entry.HasOmittedValues {
		result.Remaining = append(result.Remaining,
			fmt.Sprintf("the values that rules select by their context exceed value_count=%d, total_bytes=%d or "+
				"size_bytes=%d (before finalize-upgrade 256 values), "+
				"so reports, incidents and audit records can quote a value without its key; "+
				"the rows are masked",
				redact.MaxQuotedValueCount, redact.MaxQuotedTotalBytes, redact.MaxQuotedValueBytes))
	}
	if entry.HasUnattributedMatches {
		result.Remaining = append(result.Remaining, fmt.Sprintf("the matches in the selected rows exceed value_count=%d, "+
			"total_bytes=%d or size_bytes=%d, or an earlier erasure has masked some and ended early; an alert or incident outside "+
			"the scope has a match that can be one of them; check those, and erase it by value without a limit",
			redact.MaxQuotedValueCount, redact.MaxQuotedTotalBytes, redact.MaxQuotedValueBytes))
	}
	if entry.HasLongerAddresses {
		result.Remaining = append(result.Remaining, "a value is kept where punctuation joins it to a longer address, as "+
			"in k.VALUE or VALUE.au, or where a match outside the scope contains it or is a part of it; that can be the value of "+
			"another person; search for the value, and erase each such text that is not")
	}
	if entry.LacksEarlierValues && entry.Phase == catalog.ErasureComplete {
		result.Remaining = append(result.Remaining,
			"an earlier erasure has masked rows with one of the attributes, or with a pattern that has an anchor or a value group, and "+
				"ended early or exceeded a limit, so notes, alerts and audit records can quote their values without the key or context; erase those by value")
	}
	if entry.IncompletePredecessor != 0 {
		result.Remaining = append(result.Remaining, fmt.Sprintf("erasure id=%016x has masked some of these rows, "+
			"and can have left copies of their values, which no later erasure can find; see its status",
			entry.IncompletePredecessor))
	}
	if entry.Phase == catalog.ErasureComplete {
		result.UnmatchedRules = listRuleIndexes(entry.UnmatchedRules)
	}
	if entry.LostParts > 0 {
		result.Remaining = append(result.Remaining, fmt.Sprintf("part_count=%d have no copy in the cluster; wipe the "+
			"disks that were declared lost, or repeat the erasure if a disk or an object returns", entry.LostParts))
	}
	if entry.Phase == catalog.ErasureComplete && len(result.Remaining) > 0 {
		result.State = client.ErasureIncomplete
	}
	return result
}
