package queryapi

import (
	"cmp"
	"context"
	"io"
	"log/slog"
	"net/http"
	"strconv"

	"github.com/epochstore/epochstore/internal/api"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/query/export"
)

type byteCounter int64

func (c *byteCounter) Write(data []byte) (int, error) {
	*c += byteCounter(len(data))
	return len(data), nil
}

func (h *handler) serveExport(writer http.ResponseWriter, httpRequest *http.Request) error {
	if httpRequest.URL.Query().Get("format") == "otlp" {
		return h.serveOTLPExport(writer, httpRequest)
	}
	format, err := export.ParseFormat(httpRequest.URL.Query().Get("format"))
	if err != nil {
		return err
	}
	request, snapshot, err := h.decodeRequest(httpRequest)
	if err != nil {
		return err
	}
	ctx, release := h.followSnapshot(httpRequest, &request, snapshot)
	defer release()
	var counter byteCounter
	if api.NeedsContentLength(httpRequest) { // Under one snapshot, both passes have the same bytes.
		if err := export.Write(ctx, h.engine, snapshot, request, format, func() io.Writer { return &counter }); err != nil {
			return cmp.Or(api.GetRevocation(ctx), err)
		}
	}
	var finish func(isComplete bool)
	err = export.Write(ctx, h.engine, snapshot, request, format, func() io.Writer {
		if api.NeedsContentLength(httpRequest) {
			writer.Header().Set("Content-Length", strconv.FormatInt(int64(counter), 10))
		}
		finish = api.StartStream(writer, httpRequest)
		api.SetSnapshotHeaders(writer.Header(), snapshot)
		writer.Header().Set("Content-Type", format.ContentType)
		writer.Header().Set("Content-Disposition", `attachment; filename="`+request.Signal.String()+"."+format.Name+`"`)
		return writer
	})
	if finish != nil {
		finish(err == nil)
	}
	if err != nil && finish != nil {
		// The status is already sent. An aborted response keeps the client from taking a truncated file for a whole
		// one.
		slog.WarnContext(httpRequest.Context(), "export aborted", "snapshot", snapshot.ID, "error", err)
		panic(http.ErrAbortHandler)
	}
	if err != nil {
		return cmp.Or(api.GetRevocation(ctx), err)
	}
	return nil
}

// followSnapshot holds the epoch of an export that names no snapshot. Otherwise ctx ends with the snapshot.
func (h *handler) followSnapshot(
	httpRequest *http.Request, request *query.Request, snapshot catalog.Snapshot,
) (ctx context.Context, release func()) {
	idFromBody, _ := request.GetSnapshotID() // decodeRequest has checked both.
	if id, _ := api.GetSnapshotID(httpRequest, idFromBody); id == "" {
		return httpRequest.Context(), h.engine.HoldEpoch(snapshot)
	}
	return api.CancelOnRevocation(httpRequest.Context(), func() error {
		if _, err := h.router.ResolveSnapshot(httpRequest, idFromBody); model.HasCode(err, model.CodeGone) {
			return err
		}
		return nil
	})
}
