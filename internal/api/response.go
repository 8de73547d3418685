package api

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"math"
	"net/http"
	"strconv"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/model"
)

const maxJSONRequestBytes = 4 << 20

var statusByCode = map[model.Code]int{
	model.CodeInvalidArgument:      http.StatusBadRequest,
	model.CodeUnauthenticated:      http.StatusUnauthorized,
	model.CodePermissionDenied:     http.StatusForbidden,
	model.CodeNotFound:             http.StatusNotFound,
	model.CodeConflict:             http.StatusConflict,
	model.CodeGone:                 http.StatusGone,
	model.CodeTooLarge:             http.StatusRequestEntityTooLarge,
	model.CodeUnsupportedMediaType: http.StatusUnsupportedMediaType,
	model.CodeRateLimited:          http.StatusTooManyRequests,
}

// GetHTTPStatus returns the status for err. An unclassified error is 503, never 500, so that senders retry.
func GetHTTPStatus(err error) int {
	return cmp.Or(statusByCode[model.AsError(err).Code], http.StatusServiceUnavailable)
}

// SetErrorHeaders sets the headers that accompany err in every protocol.
func SetErrorHeaders(header http.Header, err error) {
	codedError := model.AsError(err)
	if codedError.IsRetryable() {
		header.Set("Retry-After", strconv.Itoa(int(math.Ceil(max(codedError.RetryAfter, time.Second).Seconds()))))
	}
	if codedError.ExpectedSequence != 0 {
		header.Set("X-Expected-Sequence", strconv.FormatUint(codedError.ExpectedSequence, 10))
	}
	if codedError.Code == model.CodeUnauthenticated {
		header.Set("WWW-Authenticate", "Bearer")
	}
}

type errorBody struct {
	Error errorDetails `json:"error"`
}

type errorDetails struct {
	Code      model.Code `json:"code"`
	Message   string     `json:"message"`
	Retryable bool       `json:"retryable"`
}

// WriteError is the ErrorWriter of the native API.
func WriteError(writer http.ResponseWriter, _ *http.Request, err error) {
	codedError := model.AsError(err)
	SetErrorHeaders(writer.Header(), err)
	// The body has only strings and a boolean, so its encoding cannot fail.
	_ = WriteJSON(writer, GetHTTPStatus(err),
		errorBody{errorDetails{codedError.Code, codedError.Message, codedError.IsRetryable()}})
}

// WriteJSON writes a response. It returns an error, without writing, if body has no JSON encoding.
func WriteJSON(writer http.ResponseWriter, status int, body any) error {
	data, err := json.Marshal(body)
	if err != nil {
		return err
	}
	WriteEncodedJSON(writer, status, append(data, '\n'))
	return nil
}

// WriteReservedJSON is WriteJSON for a large body that has no reservation. It reserves the memory of body and of its
// encoding, which a slow client holds for long.
func WriteReservedJSON(writer http.ResponseWriter, request *http.Request, body any) error {
	const copyCount = 3
	data, err := json.Marshal(body)
	if err := cmp.Or(err, admission.ReserveResponse(request.Context(), copyCount*int64(len(data)))); err != nil {
		return err
	}
	WriteEncodedJSON(writer, http.StatusOK, append(data, '\n'))
	return nil
}

// WriteEncodedJSON writes a response whose body is already encoded.
func WriteEncodedJSON(writer http.ResponseWriter, status int, data []byte) {
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("Content-Length", strconv.Itoa(len(data)))
	writer.WriteHeader(status)
	_, _ = writer.Write(data) // An error means that the client has disconnected.
}

// ReadBody returns the body of a native API request.
func ReadBody(request *http.Request) ([]byte, error) {
	body, err := io.ReadAll(http.MaxBytesReader(nil, request.Body, maxJSONRequestBytes))
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return nil, model.Errorf(model.CodeTooLarge, "the request body exceeds %d bytes", maxJSONRequestBytes)
	} else if err != nil {
		return nil, ClassifyReadError(err, len(body))
	}
	return body, nil
}

// DecodeJSON decodes the request body into destination. An empty body leaves destination unchanged.
// An unknown field is an error, because a misspelled one would silently change the result.
func DecodeJSON(request *http.Request, destination any) error {
	body, err := ReadBody(request)
	if err != nil {
		return err
	}
	decoder := json.NewDecoder(bytes.NewReader(bytes.TrimPrefix(body, []byte("\ufeff"))))
	decoder.DisallowUnknownFields()
	decoder.UseNumber()
	if err := decoder.Decode(destination); err != nil && !errors.Is(err, io.EOF) {
		return model.Errorf(model.CodeInvalidArgument, "invalid JSON request body: %v", err)
	}
	if decoder.More() {
		return model.Errorf(model.CodeInvalidArgument,
			"invalid JSON request body: data follows the first value at offset=%d", decoder.InputOffset())
	}
	return nil
}

// ParseForm is request.ParseForm with an API error.
func ParseForm(request *http.Request) error {
	err := request.ParseForm()
	if _, isRefusal := errors.AsType[*model.Error](err); err == nil || isRefusal {
		return err
	}
	return model.Errorf(model.CodeInvalidArgument, "parse the request parameters: %v", err)
}
