package model

import (
	"errors"
	"fmt"
	"time"
)

// Code classifies an Error. Codes cross RPC boundaries and appear in API error bodies.
type Code string

// The error codes, with the HTTP status of each.
const (
	CodeInvalidArgument      Code = "invalid_argument"       // 400
	CodeUnauthenticated      Code = "unauthenticated"        // 401
	CodePermissionDenied     Code = "permission_denied"      // 403
	CodeNotFound             Code = "not_found"              // 404
	CodeConflict             Code = "conflict"               // 409
	CodeGone                 Code = "gone"                   // 410
	CodeTooLarge             Code = "too_large"              // 413
	CodeUnsupportedMediaType Code = "unsupported_media_type" // 415
	CodeRateLimited          Code = "rate_limited"           // 429, retryable
	CodeUnavailable          Code = "unavailable"            // 503, retryable
	CodeNotLeader            Code = "not_leader"             // 503, retryable
	// 503, retryable: the log range or copy is elsewhere; plan again.
	CodeMoved         Code = "moved"
	CodeCorrupt       Code = "corrupt"       // 503, retryable: a checksum or format violation.
	CodeMisconfigured Code = "misconfigured" // 503, retryable, but only an operator can end it.
)

// Error is an error with a Code.
type Error struct {
	Code             Code
	Message          string
	RetryAfter       time.Duration // Zero selects the default.
	HasJitter        bool          `cbor:",omitempty" json:"-"` // RetryAfter already spreads the retries of senders.
	ExpectedSequence uint64        // Nonzero after a sequence gap.
	Leader           Peer          // With CodeNotLeader: the leader, if known.
}

func (e *Error) Error() string { return e.Message }

// IsRetryable reports whether the same request can succeed later.
func (e *Error) IsRetryable() bool {
	switch e.Code {
	case CodeRateLimited, CodeUnavailable, CodeNotLeader, CodeMoved, CodeCorrupt, CodeMisconfigured:
		return true
	default:
		return false
	}
}

// Errorf returns an *Error with a formatted message.
func Errorf(code Code, format string, arguments ...any) error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// AsError returns the fields of the *Error that err wraps, with the complete message of err.
// An unclassified error becomes CodeUnavailable, because senders discard data on a non-retryable status.
func AsError(err error) *Error {
	result := Error{Code: CodeUnavailable}
	if codedError, ok := errors.AsType[*Error](err); ok {
		result = *codedError
	}
	result.Message = err.Error()
	return &result
}

// HasCode reports whether err wraps an *Error with the given code.
func HasCode(err error, code Code) bool {
	codedError, ok := errors.AsType[*Error](err)
	return ok && codedError.Code == code
}
