package otlpapi

import (
	"net/http"
	"strings"

	"github.com/epochstore/epochstore/internal/api"
	"github.com/epochstore/epochstore/internal/ingest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
)

const lokiPushPath = "/loki/api/v1/push"

// serveLokiPush answers 400 if it rejects some entries, as Loki does, because the protocol has no partial success.
func (h *handler) serveLokiPush(writer http.ResponseWriter, request *http.Request) (err error) {
	batch := ingest.Request{Signal: model.Logs, Format: otlp.FormatOTLP, Syntax: otlp.SyntaxLokiJSON}
	if batch.Encoding, err = otlp.ParseEncoding(request.Header.Get("Content-Encoding")); err != nil {
		return err
	}
	mediaType := getMediaType(request)
	if mediaType == "" || mediaType == "application/octet-stream" || strings.HasSuffix(mediaType, "protobuf") {
		batch.Syntax = otlp.SyntaxLokiProtobuf
		if batch.Encoding == otlp.EncodingSnappy { // The header names the compression that this syntax always has.
			batch.Encoding = otlp.EncodingIdentity
		}
	}
	result, err := h.storeBatch(writer, request, batch, request.ContentLength)
	if err != nil {
		return err
	}
	if result.RejectedCount > 0 {
		return model.Errorf(model.CodeInvalidArgument, "stored the valid entries; %s", describeRejection(result))
	}
	writer.WriteHeader(http.StatusNoContent)
	return nil
}

func writeLokiPushError(writer http.ResponseWriter, request *http.Request, err error) {
	discardBody(writer, request)
	api.SetErrorHeaders(writer.Header(), err)
	http.Error(writer, err.Error(), api.GetHTTPStatus(err))
}
