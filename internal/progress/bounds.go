package progress

import "time"

// The delays within which the records of a sender without watermarks are assumed to arrive.
const (
	// ReorderBound is the time for which later requests of a sender can be ahead of an earlier one. It is the longest
	// default backoff of an OpenTelemetry Collector, 45 s, and the timeout of one attempt.
	ReorderBound = 50 * time.Second
	// LatenessBound is the time after which an idle origin of a live host counts as having had no records.
	LatenessBound = 2 * time.Minute
)
