package otlpapi

import (
	"net/http"
	"strconv"
	"strings"

	"google.golang.org/genproto/googleapis/rpc/code"
	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/anypb"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/epochstore/epochstore/internal/api"
	"github.com/epochstore/epochstore/internal/ingest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/wire"
)

const (
	mediaTypeProtobuf = "application/x-protobuf"
	mediaTypeJSON     = "application/json"
)

// getMediaType returns the request's Content-Type in lowercase, without parameters.
func getMediaType(request *http.Request) string {
	mediaType, _, _ := strings.Cut(request.Header.Get("Content-Type"), ";")
	return strings.ToLower(strings.TrimSpace(mediaType))
}

func (h *handler) serveHTTP(writer http.ResponseWriter, request *http.Request, signal model.Signal) error {
	batch := ingest.Request{Signal: signal, Format: otlp.FormatOTLP}
	switch mediaType := getMediaType(request); {
	case mediaType == mediaTypeJSON:
		batch.Syntax = otlp.SyntaxJSON
	case mediaType == mediaTypeProtobuf, mediaType == "application/protobuf", mediaType == "" &&
		request.ContentLength == 0:
	default:
		return model.Errorf(model.CodeUnsupportedMediaType, "Content-Type=%.200q is neither %s nor %s",
			request.Header.Get("Content-Type"), mediaTypeProtobuf, mediaTypeJSON)
	}
	var err error
	batch.Encoding, err = otlp.ParseEncoding(request.Header.Get("Content-Encoding"))
	if err != nil {
		return err
	}
	result, err := h.storeBatch(writer, request, batch, request.ContentLength)
	if err != nil {
		return err
	}
	if batch.Syntax != otlp.SyntaxJSON {
		writeProtobuf(writer, http.StatusOK, appendExportResponse(nil, result))
		return nil
	}
	response := map[string]map[string]string{}
	if result.RejectedCount > 0 {
		response["partialSuccess"] = map[string]string{
			rejectedCountKeys[signal]: strconv.FormatInt(result.RejectedCount, 10),
			"errorMessage":            describeRejection(result),
		}
	}
	return api.WriteJSON(writer, http.StatusOK, response)
}

var rejectedCountKeys = [model.SignalCount]string{
	model.Metrics: "rejectedDataPoints", model.Traces: "rejectedSpans", model.Logs: "rejectedLogRecords",
}

func describeRejection(result ingest.Result) string {
	return "rejected_count=" + strconv.FormatInt(result.RejectedCount, 10) + ", the first because " +
		strings.ToValidUTF8(result.RejectedMessage, "\ufffd")
}

// appendExportResponse appends the protobuf response, whose field numbers all signals share.
func appendExportResponse(buffer []byte, result ingest.Result) []byte {
	if result.RejectedCount == 0 {
		return buffer
	}
	partialSuccess := wire.AppendVarintField(nil, 1, uint64(result.RejectedCount))
	return wire.AppendDelimitedField(buffer, 1, wire.AppendDelimitedField(partialSuccess, 2, describeRejection(result)))
}

func writeProtobuf(writer http.ResponseWriter, statusCode int, body []byte) {
	writer.Header().Set("Content-Type", mediaTypeProtobuf)
	writer.WriteHeader(statusCode)
	_, _ = writer.Write(body) // An error means that the client has disconnected.
}

// writeHTTPError writes a google.rpc.Status in the encoding of the request, or in JSON if that is unknown.
func writeHTTPError(writer http.ResponseWriter, request *http.Request, err error) {
	discardBody(writer, request)
	api.SetErrorHeaders(writer.Header(), err)
	// Encoding a Status fails only on invalid UTF-8, which newStatus replaces.
	if strings.HasSuffix(getMediaType(request), "protobuf") {
		body, _ := proto.Marshal(newStatus(err))
		writeProtobuf(writer, api.GetHTTPStatus(err), body)
	} else {
		body, _ := protojson.Marshal(newStatus(err))
		api.WriteEncodedJSON(writer, api.GetHTTPStatus(err), body)
	}
}

// permanentCodes has the gRPC code of each error that a sender must not retry. Every other error is UNAVAILABLE with
// RetryInfo. RESOURCE_EXHAUSTED is permanent because it has no RetryInfo.
var permanentCodes = map[model.Code]code.Code{
	model.CodeInvalidArgument:      code.Code_INVALID_ARGUMENT,
	model.CodeUnauthenticated:      code.Code_UNAUTHENTICATED,
	model.CodePermissionDenied:     code.Code_PERMISSION_DENIED,
	model.CodeNotFound:             code.Code_NOT_FOUND,
	model.CodeConflict:             code.Code_ALREADY_EXISTS,
	model.CodeGone:                 code.Code_NOT_FOUND,
	model.CodeTooLarge:             code.Code_RESOURCE_EXHAUSTED,
	model.CodeUnsupportedMediaType: code.Code_UNIMPLEMENTED,
}

func newStatus(err error) *status.Status {
	codedError := model.AsError(err)
	result := &status.Status{
		Code: int32(code.Code_UNAVAILABLE), Message: strings.ToValidUTF8(codedError.Message, "\ufffd"),
	}
	if permanentCode, isPermanent := permanentCodes[codedError.Code]; isPermanent {
		result.Code = int32(permanentCode)
	} else if detail, err := anypb.New(
		&errdetails.RetryInfo{RetryDelay: durationpb.New(max(codedError.RetryAfter, minRetryDelay))}); err == nil {
		result.Details = append(result.Details, detail)
	}
	return result
}
