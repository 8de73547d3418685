package semconv

import (
	"fmt"
	"strings"
)

var (
	// DeclineWords state that an application has refused what a request asks for.
	DeclineWords = strings.Fields("declined decline declines denied deny refused rejected reject blocked block bounced undelivered")
	successWords = strings.Fields(`ok success successful succeeded approved authorized authorised accepted allow allowed
		captured completed delivered settled passed`)
	// DecisionWords end the key of an outcome.
	DecisionWords = strings.Fields("outcome result status decision verdict disposition response_code result_code")
	// technicalWords mark the outcome of a protocol or of a library, which is no decision of the application.
	technicalWords = strings.Fields("http rpc grpc otel db cache feature flag log k8s messaging thread threads jvm")
)

// IsBusinessKey is false for the attributes and the metrics of protocols and libraries.
func IsBusinessKey(name string) bool { return !parseName(name).has(technicalWords...) }

// StatesDecision reports whether the values of the attribute key are the outcomes of an application.
func StatesDecision(key string) bool {
	return IsBusinessKey(key) && parseName(key).hasSuffix(DecisionWords...)
}

// CountsDeclines reports whether the name of a counter says that it counts only declines.
func CountsDeclines(name string) bool {
	return parseName(name).has("declined", "declines", "decline", "denials", "refusals", "bounced", "undelivered")
}

// IsDecline reports whether an attribute states that an application has refused or failed a request.
func IsDecline(key string, value any) bool {
	name, text := parseName(key), parseName(fmt.Sprint(value))
	return IsBusinessKey(key) && (text.is(DeclineWords...) || name.hasSuffix(successWords...) && text.is("false") ||
		name.hasSuffix(DeclineWords...) && text.is("true") ||
		name.hasSuffix("decline_reason", "decline_code") && !text.is(noErrorValues...) && !text.is("") ||
		StatesDecision(key) && (text.has(DeclineWords...) || text.has(failureWords...)))
}

// IsSuccess reports whether the value of an attribute with StatesDecision is known to be a good outcome.
func IsSuccess(value any) bool {
	const iso8583Approved = "00"
	return value == iso8583Approved || parseName(fmt.Sprint(value)).is(successWords...)
}

// CanBeDecline is false for a value that states a success, an HTTP status, or a step that a request has not needed.
func CanBeDecline(value any) bool {
	text := fmt.Sprint(value)
	return !IsSuccess(value) && ParseHTTPStatus([]byte(text)) == 0 &&
		!parseName(text).has("hit", "miss", "cached", "skipped", "noop", "unchanged", "created", "updated", "found")
}

// SelectsHandler reports whether the attribute key tells which code or which peer has decided an outcome.
func SelectsHandler(key string) bool {
	role := Metric{}.getLabelRole(key)
	return role == labelPeer || role == labelAddress || ClassifyKey(key) == KeyFlag
}

// FindDeclineWord returns the word with which free text states a decline, or "". The other DeclineWords also occur in
// the messages of networks and locks.
func FindDeclineWord(text string) string {
	for _, word := range [...]string{"declined", "Declined", "DECLINED"} {
		if strings.Contains(text, word) {
			return word
		}
	}
	return ""
}
