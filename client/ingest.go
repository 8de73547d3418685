package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/base64"
	"net/http"
	"strconv"
	"sync"
	"time"

	collectorlogs "go.opentelemetry.io/proto/otlp/collector/logs/v1"
	"google.golang.org/protobuf/proto"
)

const contentTypeProtobuf = "application/x-protobuf"

// Signal is a kind of telemetry.
type Signal string

// The signals.
const (
	Metrics Signal = "metrics"
	Traces  Signal = "traces"
	Logs    Signal = "logs"
)

// Payload is the content of a batch. The zero value with a Watermark is a heartbeat.
type Payload struct {
	Body     []byte // An OTLP export request in protobuf.
	Encoding string // The compression of Body: "", "gzip" or "zstd".
	// Watermark states that every record of the stream with an earlier time is in this batch or an earlier one.
	// If it is zero, the store estimates it.
	Watermark time.Time
	Closed    bool // Marks the last batch of the stream.
	// ReceiveTime, if set, is the time of the logs in Body that have none. By default, it is the time of delivery.
	ReceiveTime time.Time
}

// StreamKey identifies a sequence of batches within a tenant.
type StreamKey struct {
	Signal Signal
	// Source, if empty, is derived by the store from the resource attributes. A Stream keeps that of its first batch.
	Source  string
	Session string // A sender that loses its sequence counter must use a new session.
}

// Batch is a Payload with its identity. With neither Sequence nor ID, the store identifies it by a hash of the payload.
type Batch struct {
	StreamKey
	Payload
	Sequence uint64 // 1, 2, 3, ... within the stream.
	ID       string // An opaque alternative to Sequence.
	// FormerSource, if set, is the Source that an earlier attempt can have had. If it has the batch, that is a duplicate.
	FormerSource string
	// UnmaskedDigest is for the agent: the hexadecimal XXH3-128 of Body before its redaction, which identifies a retry.
	UnmaskedDigest string
}

// Acknowledgement confirms that a batch is durable on at least two machines. That of an agent confirms only its own
// disk, and has no Sequence or CommitToken.
type Acknowledgement struct {
	Sequence        uint64
	DerivedSource   string // Of a batch with a Sequence and no Source. Empty from release 0.3.0.
	IsDuplicate     bool   // An earlier attempt stored the batch.
	CommitToken     string // For CreateSnapshot.
	RejectedCount   int64  // The invalid records, which were not stored.
	RejectedMessage string
	ServerTime      time.Time // The clock of the node that answered, in whole seconds.
	// The tenant that has the batch, and its limits. They are zero in a response of release 0.3.0 or earlier.
	Tenant                                           string
	MaxAttributes, MaxNestingDepth, RetentionSeconds int
	// The retention of each signal, or zero if that is RetentionSeconds.
	MetricsRetentionSeconds, TracesRetentionSeconds, LogsRetentionSeconds int
	// The node's limit on a decoded batch, and the cluster's version. They are zero in such a response too.
	MaxDecodedBytes, ClusterVersion int
	// RedactionRevision is Redaction.Revision of the tenant.
	RedactionRevision uint64
}

// NewSession returns a random session name.
func NewSession() string { return rand.Text()[:12] }

// SendBatch stores a batch. After an error the batch may have been stored, also after status 429, which can follow an
// attempt that timed out. Sending the same batch again is safe.
func (c *Client) SendBatch(ctx context.Context, batch Batch) (Acknowledgement, error) {
	return c.sendBatch(ctx, batch, "")
}

// sendBatch also takes a source that no text header can carry, in place of batch.Source.
func (c *Client) sendBatch(ctx context.Context, batch Batch, binarySource string) (Acknowledgement, error) {
	if err := validateHeaderValues(batch.Source, batch.FormerSource, batch.Session, batch.ID, batch.Encoding,
		batch.UnmaskedDigest); err != nil {
		return Acknowledgement{}, err
	}
	header := http.Header{"Content-Type": {contentTypeProtobuf}}
	setHeader := func(name, value string, isPresent bool) {
		if isPresent {
			header[name] = []string{value}
		}
	}
	setHeader("Content-Encoding", batch.Encoding, batch.Encoding != "" && len(batch.Body) > 0)
	setHeader("X-Source-Id", batch.Source, batch.Source != "")
	setHeader("X-Source-Id-Bin", base64.RawStdEncoding.EncodeToString([]byte(binarySource)), binarySource != "")
	setHeader("X-Former-Source-Id", batch.FormerSource, batch.FormerSource != "")
	setHeader("X-Source-Session", batch.Session, batch.Session != "")
	setHeader("X-Batch-Id", batch.ID, batch.ID != "")
	setHeader("X-Unmasked-Digest", batch.UnmaskedDigest, batch.UnmaskedDigest != "")
	setHeader("X-Batch-Sequence", strconv.FormatUint(batch.Sequence, 10), batch.Sequence != 0)
	setHeader("X-Watermark", strconv.FormatInt(batch.Watermark.UnixNano(), 10), !batch.Watermark.IsZero())
	setHeader("X-Source-Closed", "true", batch.Closed)
	setHeader("X-Receive-Time", strconv.FormatInt(batch.ReceiveTime.UnixNano(), 10), !batch.ReceiveTime.IsZero())
	response, err := c.sendWithRetries(ctx, httpRequest{
		method: http.MethodPost, path: "/v1/" + string(batch.Signal), header: header, body: batch.Body,
		attemptTimeout: c.options.IngestTimeout, source: batch.Source,
		isConfirmation: func(header http.Header) bool { return header.Get("X-Batch-Status") != "" },
	})
	if err != nil {
		return Acknowledgement{}, err
	}
	result := Acknowledgement{
		IsDuplicate: response.Header.Get("X-Batch-Status") == "duplicate",
		CommitToken: response.Header.Get("X-Commit-Token"), Tenant: response.Header.Get("X-Scope-Orgid"),
		DerivedSource: response.Header.Get("X-Source-Id"),
	}
	if source, err := base64.RawStdEncoding.DecodeString(response.Header.Get("X-Source-Id-Bin")); err == nil {
		result.DerivedSource = cmp.Or(result.DerivedSource, string(source))
	}
	result.MaxAttributes, _ = strconv.Atoi(response.Header.Get("X-Max-Attributes"))
	result.MaxNestingDepth, _ = strconv.Atoi(response.Header.Get("X-Max-Nesting-Depth"))
	result.RetentionSeconds, _ = strconv.Atoi(response.Header.Get("X-Retention-Seconds"))
	result.MetricsRetentionSeconds, _ = strconv.Atoi(response.Header.Get("X-Retention-Seconds-Metrics"))
	result.TracesRetentionSeconds, _ = strconv.Atoi(response.Header.Get("X-Retention-Seconds-Traces"))
	result.LogsRetentionSeconds, _ = strconv.Atoi(response.Header.Get("X-Retention-Seconds-Logs"))
	result.MaxDecodedBytes, _ = strconv.Atoi(response.Header.Get("X-Max-Decoded-Bytes"))
	result.ClusterVersion, _ = strconv.Atoi(response.Header.Get("X-Cluster-Version"))
	result.RedactionRevision, _ = strconv.ParseUint(response.Header.Get("X-Redaction-Revision"), 10, 64)
	result.ServerTime, _ = http.ParseTime(response.Header.Get("Date"))
	result.Sequence, _ = strconv.ParseUint(response.Header.Get("X-Batch-Sequence"), 10, 64)
	// The responses of the three signals have the same wire format.
	var exportResponse collectorlogs.ExportLogsServiceResponse
	if proto.Unmarshal(response.Body, &exportResponse) == nil {
		result.RejectedCount = exportResponse.GetPartialSuccess().GetRejectedLogRecords()
		result.RejectedMessage = exportResponse.GetPartialSuccess().GetErrorMessage()
	}
	return result, nil
}

// Stream numbers the batches of one source and signal, and sends them one at a time. It is safe for concurrent use.
type Stream struct {
	client *Client

	mutex         sync.Mutex
	key           StreamKey
	derivedSource string
	lastSequence  uint64
	watermark     time.Time
}

// NewStream returns a stream that starts at sequence 1. key.Session must not have been used for the same source and
// signal before; see NewSession.
func (c *Client) NewStream(key StreamKey) *Stream { return &Stream{client: c, key: key} }

// Send stores payload as the next batch. A watermark below the previous one is raised to it. Without a Source,
// the heartbeats before the first records are not numbered, and their watermark takes effect with those records.
//
// The sequence advances only on success. Unless the store refused the payload itself with status 400 or 413, a failed
// batch may have been stored, so the next call must pass the same payload; a different one may be refused with status
// 409.
func (s *Stream) Send(ctx context.Context, payload Payload) (Acknowledgement, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if payload.Watermark.Before(s.watermark) {
		payload.Watermark = s.watermark
	}
	batch := Batch{StreamKey: s.key, Payload: payload, Sequence: s.lastSequence + 1}
	if s.key.Source == "" && s.lastSequence == 0 && len(payload.Body) == 0 && !payload.Closed {
		batch.Sequence = 0 // The store has no resource from which to derive the source.
	}
	var binarySource string
	if batch.Source == "" && isHeaderValue(s.derivedSource) {
		batch.Source = s.derivedSource
	} else if batch.Source == "" {
		binarySource = s.derivedSource
	}
	acknowledgement, err := s.client.sendBatch(ctx, batch, binarySource)
	if err == nil {
		s.lastSequence, s.watermark = batch.Sequence, payload.Watermark
		s.derivedSource = cmp.Or(s.derivedSource, acknowledgement.DerivedSource)
	}
	return acknowledgement, err
}
