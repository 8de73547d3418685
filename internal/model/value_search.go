package model

// ValueSearch is a necessary condition on a span or log record that indexes can evaluate: it has an attribute value
// with one of Keys, or else such a trace ID if MatchesTraceID. Package part derives the keys.
type ValueSearch struct {
	Keys           []uint64
	MatchesTraceID bool
}
