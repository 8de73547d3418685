// Package summary aggregates the records of one service into tables of time series. It performs no I/O.
//
// Build turns rows into a Partial, a Combiner turns partials into one Piece for each table, a Merger adds pieces, and
// a Decoder expands them into a Summary.
//
// Invariants:
//   - A Summary is a function of the set of records and of its Grids. Every field of a cell is an integer sum or a
//     maximum, so the division of records into pieces, their steps and their order cannot change it.
//   - A limit moves records to an overflow series and never drops them, so the totals of a table are exact.
package summary

import (
	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/semconv"
)

// Summary is the series of one service. Each has one element for each cell of the Grids that it was read with. A table
// that was not read is nil, and a list has only the series with a record in the Grids, in a fixed order.
type Summary struct {
	Service string

	Activity      []ActivityCell
	LogLevels     []LogLevel // Only with Decoder.DecodesLogLevels.
	Requests      []SpanCell // The spans with semconv.RoleEntry.
	Calls         []SpanCell // The spans with semconv.RoleOutbound.
	Peers         []Peer
	HealthMetrics []Metric // Only with the labels that semconv.Metric.KeepsLabel accepts.

	Operations []Operation
	Templates  []Template
	Instances  []Instance
	Metrics    []Metric // With all labels.
}

// Peer is the target of calls.
type Peer struct {
	Name  string            `cbor:"1,keyasint"`
	Kind  semconv.PeerKind  `cbor:"2,keyasint"`
	Field semconv.SpanField `cbor:"3,keyasint"` // The field whose value is Name.
	// IsOverflow marks the replacement of all peers of Kind, if they exceed their limit. Its Name is empty.
	IsOverflow bool `cbor:"4,keyasint,omitempty"`
}

// Operation is a group of spans.
type Operation struct {
	Role semconv.Role
	Kind int64 // The OTLP SpanKind.
	Peer Peer
	Name string // The span name, with NameMask in place of each number and each word with at least 4 digits.
	// IsOverflow marks the sum of a group that exceeds its limit. Name is empty, and so are Kind and Peer if the role
	// has too many groups.
	IsOverflow bool
	Cells      []SpanCell
}

// Severity is the class of a log record's level. The values are stored on disk.
type Severity uint8

// The severities.
const (
	SeverityInfo Severity = iota // Also trace, debug and unknown.
	SeverityWarning
	SeverityError // Also fatal.
)

// Template is a group of log records.
type Template struct {
	Severity Severity
	Text     string
	// IsOverflow marks the sum of a group that exceeds its limit. Text is then the first word of its templates, or
	// empty if they share only their number of words.
	IsOverflow bool
	Cells      []int64 // The number of records.
}

// Instance is the processes of one version on one host.
type Instance struct {
	Namespace, Environment, Version, Host string
	// IsOverflow marks the sum of a group that exceeds its limit. Host is empty, and so are the other names if the
	// service has too many versions.
	IsOverflow bool
	Cells      []InstanceCell
	// FirstCell and EndCell enclose the cells with a record, which are few for a short-lived pod.
	FirstCell, EndCell int
}

// Label is a point attribute in text form.
type Label struct{ Key, Value string }

// Metric is the streams of one metric that have the same Labels. A stream is the points with one resource, scope,
// set of attributes and start time.
type Metric struct {
	Instrument semconv.Instrument
	Name, Unit string
	Labels     []Label // Sorted by key. Summaries share it.
	// IsOverflow marks the sum of a metric that has too many label sets. Name is empty if the service has too many
	// metrics of one semconv.Class; only MetricCell.Count has a meaning then.
	IsOverflow bool
	// KeyHash identifies the preceding fields. It can be zero in a Metric that no Decoder has produced.
	KeyHash xxh3.Uint128
	Cells   []MetricCell
}
