package client

import (
	"cmp"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"
	"unicode"

	statuspb "google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/protobuf/proto"
)

const maxErrorMessageBytes = 1024

// Error is a response that does not confirm the request, or an argument that cannot be sent.
type Error struct {
	StatusCode int
	Code       string // The API's error code. Empty for an ingest error.
	Message    string
	RetryAfter time.Duration
	// ExpectedSequence is nonzero if the batch was refused because an earlier batch of its stream is missing.
	ExpectedSequence uint64
	// IsForeign means that the response lacks the store's format. It says nothing about the request, because a proxy
	// or another service may have sent it.
	IsForeign bool
}

func (e *Error) Error() string { return fmt.Sprintf("%s (HTTP %d)", e.Message, e.StatusCode) }

// HasStatus reports whether err wraps an *Error with the given HTTP status.
func HasStatus(err error, statusCode int) bool {
	refusal, ok := errors.AsType[*Error](err)
	return ok && refusal.StatusCode == statusCode
}

// IsRefusal reports whether the store itself, not a proxy, answered with the given HTTP status.
func IsRefusal(err error, statusCode int) bool { return HasStatus(err, statusCode) && !isForeign(err) }

func isForeign(err error) bool {
	refusal, ok := errors.AsType[*Error](err)
	return ok && refusal.IsForeign
}

// IsSequenceGap reports whether err wraps an *Error with an ExpectedSequence.
func IsSequenceGap(err error) bool {
	refusal, ok := errors.AsType[*Error](err)
	return ok && refusal.ExpectedSequence != 0
}

func newArgumentError(format string, arguments ...any) error {
	return &Error{
		StatusCode: http.StatusBadRequest, Code: "invalid_argument", Message: fmt.Sprintf(format, arguments...),
	}
}

// validateHeaderValues refuses what net/http would refuse with an error that cannot be told from a network failure.
func validateHeaderValues(values ...string) error {
	for _, value := range values {
		if index := strings.IndexFunc(value, unicode.IsControl); index >= 0 {
			return newArgumentError("a key, tenant, source, session or batch ID has the control character %q",
				value[index])
		}
	}
	return nil
}

// isHeaderValue reports whether a header carries text unchanged.
func isHeaderValue(text string) bool {
	return validateHeaderValues(text) == nil && strings.TrimSpace(text) == text
}

// isRetryable reports whether the same request can succeed later.
func isRetryable(err error) bool {
	if refusal, ok := errors.AsType[*Error](err); ok {
		switch refusal.StatusCode {
		case http.StatusTooManyRequests, http.StatusRequestTimeout, http.StatusBadGateway,
			http.StatusServiceUnavailable, http.StatusGatewayTimeout:
			return refusal.Code != "misconfigured" // That needs an operator.
		default:
			return false
		}
	}
	_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
	return !isUntrusted && !errors.Is(err, http.ErrSchemeMismatch)
}

// parseError understands the native error body and OTLP's Status message in both encodings.
func parseError(response *http.Response, body []byte) *Error {
	result := &Error{StatusCode: response.StatusCode}
	if seconds, err := strconv.ParseUint(response.Header.Get("Retry-After"), 10, 16); err == nil {
		result.RetryAfter = time.Duration(seconds) * time.Second
	}
	result.ExpectedSequence, _ = strconv.ParseUint(response.Header.Get("X-Expected-Sequence"), 10, 64)
	var errorBody struct {
		Code    any // A number in OTLP's Status.
		Message string
		Error   struct{ Code, Message string }
	}
	var status statuspb.Status
	switch {
	case response.StatusCode < http.StatusBadRequest:
		result.IsForeign, result.Message = true, fmt.Sprintf(
			"url=%s did not answer as the store: content_type=%q location=%q",
			response.Request.URL.Redacted(), response.Header.Get("Content-Type"), response.Header.Get("Location"))
	case response.Header.Get("Content-Type") == contentTypeProtobuf && proto.Unmarshal(body, &status) == nil:
		result.Message = status.GetMessage()
	case json.Unmarshal(body, &errorBody) == nil:
		result.Code, result.Message = errorBody.Error.Code, cmp.Or(errorBody.Error.Message, errorBody.Message)
		// The store answers a protobuf request in protobuf.
		result.IsForeign = (result.Code == "" && errorBody.Code == nil) ||
			response.Request.Header.Get("Content-Type") == contentTypeProtobuf
	default:
		result.IsForeign = true
		result.Message = strings.TrimSpace(string(body[:min(len(body), maxErrorMessageBytes)]))
	}
	result.Message = cmp.Or(result.Message, http.StatusText(response.StatusCode))
	return result
}
