package otlpapi

import (
	"net/http"
	"strconv"

	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/internal/api"
	"github.com/epochstore/epochstore/internal/ingest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/wire"
)

// serveCombined is a prototype that bounds the gain of one request for all signals. It has no status per batch.
func (h *handler) serveCombined(writer http.ResponseWriter, request *http.Request) error {
	common := ingest.Request{
		Tenant: api.GetTenant(request), RemoteAddress: request.RemoteAddr, Format: otlp.FormatOTLP, HasWatermark: true,
	}
	if err := parseBatchHeaders(request.Header, &common); err != nil {
		return err
	}
	bodyTicket, err := h.admit(request.Context(), common.Tenant, model.Logs, getInitialBodyBytes(request.ContentLength))
	if err != nil {
		return err
	}
	defer bodyTicket.Release()
	buffer := bodyPool.Get().(*[]byte)
	defer bodyPool.Put(buffer)
	if *buffer, err = readBody((*buffer)[:0], request.Body, request.ContentLength, bodyTicket); err != nil {
		return err
	}
	var group errgroup.Group
	var result ingest.Result
	for reader := wire.NewReader(*buffer); len(reader.Remaining()) > 0; {
		batch := common
		batch.Signal, batch.Sequence = model.Signal(reader.ReadUvarint()), reader.ReadUvarint()
		batch.Watermark, batch.Body = int64(reader.ReadUvarint()), reader.ReadBytes()
		if len(batch.Body) > 0 {
			batch.Encoding = otlp.EncodingZstd
		}
		if len(reader.Remaining()) == 0 {
			result, err = h.write(request.Context(), batch)
			break
		}
		group.Go(func() error {
			_, err := h.write(request.Context(), batch)
			return err
		})
	}
	if groupError := group.Wait(); err == nil {
		err = groupError
	}
	if err != nil {
		return err
	}
	header := writer.Header()
	header["X-Batch-Status"], header["X-Scope-Orgid"] = []string{"stored"}, []string{common.Tenant}
	header["X-Max-Attributes"] = []string{strconv.Itoa(result.Limits.MaxAttributeCount)}
	header["X-Max-Nesting-Depth"] = []string{strconv.Itoa(result.Limits.MaxNestingDepth)}
	header["X-Retention-Seconds"] = []string{strconv.Itoa(int(result.Retention.Seconds()))}
	header["X-Max-Decoded-Bytes"] = []string{strconv.Itoa(result.MaxDecodedBytes)}
	header["X-Cluster-Version"] = []string{strconv.Itoa(int(result.ClusterVersion))}
	header["X-Commit-Token"] = []string{model.FormatCommitToken(result.Position)}
	if result.PreferredURL != "" {
		header["X-Preferred-Node-Url"] = []string{result.PreferredURL}
	}
	writeProtobuf(writer, http.StatusOK, nil)
	return nil
}
