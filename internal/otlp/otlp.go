// Package otlp decodes OTLP and Prometheus remote write requests into rows, and encodes blocks as OTLP.
//
// Invariants:
//   - Decode is a pure function of the payload and its Options, so every replica derives the same rows.
//   - A record is stored with all of its fields, or is rejected and counted.
package otlp

import (
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
)

// Version is the newest decoder version. It changes whenever a payload would decode to different rows.
const Version = 6

// ReplicaLabelVersion is the first decoder version whose log entries have Options.ReplicaLabel.
const ReplicaLabelVersion = 6

// GetVersion returns the newest decoder version that all nodes of a cluster at clusterVersion have.
func GetVersion(clusterVersion model.ClusterVersion) int {
	if clusterVersion < model.Version070 {
		return 5
	}
	return Version
}

// MaxPayloadBytes is the limit on the size of a decompressed request.
const MaxPayloadBytes = 64 << 20

// Format is the protobuf schema of a payload. The values are stored on disk.
type Format uint8

// The formats.
const (
	FormatOTLP Format = iota
	FormatRemoteWrite1
	FormatRemoteWrite2
)

// Encoding is the compression of a request body. The values are stored on disk.
type Encoding uint8

// The encodings.
const (
	EncodingIdentity Encoding = iota
	EncodingGzip
	EncodingZstd
	EncodingSnappy  // The block format or the framed one, because Collectors have sent both under this name.
	EncodingDeflate // The zlib format, as in HTTP and gRPC.
	EncodingLZ4     // The frame format.
)

// The defaults of Limits.
const (
	DefaultMaxAttributeCount = 1024
	DefaultMaxNestingDepth   = 32
)

// Limits bounds each record. A record that exceeds a limit is rejected. A zero field selects its default.
type Limits struct {
	MaxAttributeCount int // Per record, resource or scope.
	MaxNestingDepth   int // Of arrays and maps in one value.
}

// Options are the inputs of Decode other than the payload. A log entry must record all up to RefusedRows.
type Options struct {
	Format      Format
	Signal      model.Signal
	Tenant      string
	Source      string
	ReceiveTime int64 // Unix nanoseconds. The time of a log record without a timestamp.
	MinTime     int64 // Unix nanoseconds, inclusive. Earlier records are rejected.
	MaxTime     int64 // Unix nanoseconds, inclusive. Later records are rejected. Zero selects no limit.
	Limits      Limits
	Version     int // Zero selects the newest.
	// ReplicaLabel, if set, is a label of remote write that is stored as semconv.ReplicaLabel. Thanos's "replica" needs
	// that, because an application's label of that name is the same data.
	ReplicaLabel string
	// RefusedRows are ascending rows that the leader removed from the decoded records. They count as rejected.
	RefusedRows []uint32
	// Reserve, if set, is called before the rows grow beyond the size of the payload. Its error ends Decode.
	Reserve func(sizeBytes int64) error
	// MaxDecodedBytes, if set, lowers the limit on the decoded size. That then includes the copies of each origin that
	// the blocks of a part would have.
	MaxDecodedBytes int
	// ChecksSignal refuses a payload whose records all look like those of another signal.
	ChecksSignal bool
	// VisitChunk, if set, takes the rows whenever they have grown by ChunkBytes. They are valid during the call, and
	// Batch has only the rest. It is for a payload that has been accepted, and lifts the limit on the decoded size
	// unless KeepsDecodedLimit is set.
	VisitChunk        func(*block.Records)
	ChunkBytes        int
	KeepsDecodedLimit bool
}

// Batch is a decoded request. It does not alias the payload.
type Batch struct {
	Records  *block.Records  // The valid records, in request order.
	Services []string        // Sorted and distinct: of the valid records, and of resources without records.
	Times    model.TimeRange // Of the valid records.

	// NewestSentTime is the greatest record time in the payload, rejected records included, or 0 if it has none.
	// It depends on the payload alone.
	NewestSentTime int64
	// HasSubsecondTime reports whether any record time in the payload is not a whole second.
	HasSubsecondTime bool
	sentTimes        timePrecision

	RejectedCount   int64
	RejectedMessage string // The reason for the first rejection.

	// The numbers of valid remote write float samples, native histograms and exemplars.
	SampleCount, HistogramCount, ExemplarCount int64
}
