package queryapi

import (
	"io"
	"log/slog"
	"net/http"

	"github.com/epochstore/epochstore/internal/api"
	"github.com/epochstore/epochstore/internal/query/export"
)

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
	isStarted := false
	err = export.Write(httpRequest.Context(), h.engine, snapshot, request, format, func() io.Writer {
		isStarted = true
		api.SetSnapshotHeaders(writer.Header(), snapshot)
		writer.Header().Set("Content-Type", format.ContentType)
		writer.Header().Set("Content-Disposition", `attachment; filename="`+request.Signal.String()+"."+format.Name+`"`)
		return writer
	})
	if err != nil && isStarted {
		// The status is already sent. An aborted response keeps the client from taking a truncated file for a whole
		// one.
		slog.WarnContext(httpRequest.Context(), "export aborted", "snapshot", snapshot.ID, "error", err)
		panic(http.ErrAbortHandler)
	}
	return err
}
