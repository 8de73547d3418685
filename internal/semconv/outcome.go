package semconv

import (
	"slices"
	"strings"
)

// The values of OTLP's StatusCode.
const (
	StatusUnset = iota
	StatusOK
	StatusError
)

// StatusNames is indexed by StatusCode.
var StatusNames = []string{"unset", "ok", "error"}

// ParseStatusCode parses a name such as "error", "Error" or "STATUS_CODE_ERROR", or its number.
func ParseStatusCode(text string) (int64, bool) {
	text = strings.TrimPrefix(strings.ToLower(strings.TrimSpace(text)), "status_code_")
	if len(text) == 1 && int(text[0]-'0') < len(StatusNames) {
		return int64(text[0] - '0'), true
	}
	index := slices.Index(StatusNames, text)
	return int64(max(index, 0)), index >= 0
}

// Outcome is the result of a request. A greater value is worse.
type Outcome uint8

// The outcomes.
const (
	OutcomeOK       Outcome = iota
	OutcomeRejected         // The server answered that it does not accept the request: HTTP 4xx or its gRPC equivalent.
	OutcomeFailed
)

// OutcomeNames is indexed by Outcome.
var OutcomeNames = []string{"ok", "rejected", "failed"}

// grpcCodeNames is indexed by gRPC status code. The names are in the form of foldName.
var grpcCodeNames = [...]string{
	"ok", "cancelled", "unknown", "invalidargument", "deadlineexceeded", "notfound", "alreadyexists",
	"permissiondenied", "resourceexhausted", "failedprecondition", "aborted", "outofrange", "unimplemented", "internal",
	"unavailable", "dataloss", "unauthenticated",
}

// grpcServerErrors has a bit for each code that is an error on a server span: UNKNOWN, DEADLINE_EXCEEDED,
// UNIMPLEMENTED, INTERNAL, UNAVAILABLE and DATA_LOSS.
const grpcServerErrors = 1<<2 | 1<<4 | 1<<12 | 1<<13 | 1<<14 | 1<<15

// GetOutcome classifies a span by its OTLP status, HTTP status and gRPC code, each 0 if absent. The conventions make a
// 4xx response an error on the client span and not on the server span; here both spans have OutcomeRejected.
func GetOutcome(status, httpStatus, grpcCode int64) Outcome {
	hasGRPCError := 0 < grpcCode && grpcCode < int64(len(grpcCodeNames))
	switch {
	case httpStatus >= 500, hasGRPCError && grpcServerErrors>>grpcCode&1 != 0:
		return OutcomeFailed
	case httpStatus >= 400, hasGRPCError:
		return OutcomeRejected
	case status == StatusError:
		return OutcomeFailed
	default:
		return OutcomeOK
	}
}

// ParseHTTPStatus parses "503", "503 Service Unavailable" or "5xx", which is 500. It returns 0 for other text.
func ParseHTTPStatus(text []byte) int64 {
	if len(text) < 3 || len(text) > 3 && text[3] != ' ' || text[0] < '1' || text[0] > '5' {
		return 0
	}
	if suffix := string(text[1:3]); suffix == "xx" || suffix == "XX" {
		return 100 * int64(text[0]-'0')
	}
	return parseDigits(text[:3])
}

// ParseGRPCCode parses "14", "UNAVAILABLE" or "DeadlineExceeded". It returns 0, which is OK, for other text.
func ParseGRPCCode(text []byte) int64 {
	if len(text) <= 2 {
		return parseDigits(text)
	}
	var storage [maxFoldedLength]byte
	name := foldName(&storage, text)
	if string(name) == "canceled" { // The spelling of grpc-go.
		return 1
	}
	return int64(max(slices.Index(grpcCodeNames[:], string(name)), 0))
}

// parseDigits returns 0 unless text has only decimal digits.
func parseDigits(text []byte) (number int64) {
	for _, character := range text {
		if character-'0' > 9 {
			return 0
		}
		number = 10*number + int64(character-'0')
	}
	return number
}

const maxFoldedLength = 24

// foldName returns the ASCII letters of text in lowercase, or nothing if text is longer than storage.
func foldName(storage *[maxFoldedLength]byte, text []byte) []byte {
	if len(text) > len(storage) {
		return nil
	}
	foldedText := storage[:0]
	for _, character := range text {
		if isLetter(character) {
			foldedText = append(foldedText, character|lowercaseBit)
		}
	}
	return foldedText
}

const lowercaseBit = 0x20

func isLetter(character byte) bool { return (character|lowercaseBit)-'a' < 26 }

var timeoutPhrases = []string{"timeout", "timed out", "timedout", "deadline", "cancel", "abort"}

// IsTimeoutText reports whether a status message or an error.type says that the caller stopped waiting. It allocates.
func IsTimeoutText(text []byte) bool {
	lowercase := strings.ToLower(string(text))
	return slices.ContainsFunc(timeoutPhrases, func(phrase string) bool { return strings.Contains(lowercase, phrase) })
}
