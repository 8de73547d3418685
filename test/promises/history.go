package main

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"
)

// Values of event.Kind.
const (
	kindBatch    = "batch"    // A batch was generated. It is not a request.
	kindWrite    = "write"    // A first attempt or an exact retry.
	kindConflict = "conflict" // An acknowledged batch ID with another payload.
	kindPush     = "push"     // A first attempt or an exact retry of a line in Loki's format.
	kindPin      = "pin"
	kindRelease  = "release"
	kindRead     = "read"
	kindUnknown  = "unknown" // A read under an ID that the tenant was never given.
	kindFinal    = "final"   // Names the snapshot that follows all writes. It is not a request.
)

// event is one line of the history. Times are Unix nanoseconds.
type event struct {
	Kind  string `json:"kind"`
	Start int64  `json:"start"`
	End   int64  `json:"end"`
	URL   string `json:"url,omitempty"`
	// Status is 0 if no complete response arrived.
	Status int    `json:"status,omitempty"`
	Error  string `json:"error,omitempty"`
	// RetryingSince is the Start of the first attempt, if this is a retry after a failure.
	RetryingSince int64 `json:"retrying_since,omitempty"`
	// Malformed describes a response that breaks the contract by itself.
	Malformed string `json:"malformed,omitempty"`

	Batch            batch  `json:"batch,omitzero"`
	BatchStatus      string `json:"batch_status,omitempty"`
	Sequence         int64  `json:"sequence,omitempty"`
	ExpectedSequence int64  `json:"expected_sequence,omitempty"`

	Snapshot  string `json:"snapshot,omitempty"`
	Epoch     int64  `json:"epoch,omitempty"`
	ExpiresAt int64  `json:"expires_at,omitempty"`
	// TokenBatches are the batches whose commit tokens a pin request had.
	TokenBatches []batch `json:"token_batches,omitempty"`

	// Reads with equal Snapshot, API and Request are the same request.
	API     string `json:"api,omitempty"`
	Request string `json:"request,omitempty"`
	Digest  string `json:"digest,omitempty"`
	// ExpectedDigest is set if an earlier response stated this one's content.
	ExpectedDigest string                    `json:"expected_digest,omitempty"`
	Coverage       map[string]streamCoverage `json:"coverage,omitempty"`
	Observation    *observation              `json:"observation,omitempty"`
	Investigation  *investigationSummary     `json:"investigation,omitempty"`
	Overview       *overview                 `json:"overview,omitempty"`
	Progression    *progression              `json:"progression,omitempty"`

	ErasureState     string `json:"erasure_state,omitempty"`
	HasRedactedValue bool   `json:"has_redacted_value,omitempty"`
	HasErasedValue   bool   `json:"has_erased_value,omitempty"`
}

// progression has the times of a rule's samples in milliseconds, or the numbers of an incident's notes or of pushed lines.
type progression struct {
	Values []int64 `json:"values"`
	Step   int64   `json:"step"`
	// ExpectedCount, if set, is the number of values that were sent, all of which were acknowledged.
	ExpectedCount int64 `json:"expected_count,omitempty"`
}

// batch describes the records with the serials (LastSerial-RecordCount, LastSerial]
// of a stream. They are 1 ms apart and end just before Watermark.
type batch struct {
	Stream      string `json:"stream"`
	Service     string `json:"service,omitempty"`
	Index       int64  `json:"index"`
	RecordCount int64  `json:"record_count,omitempty"`
	LastSerial  int64  `json:"last_serial,omitempty"`
	Watermark   int64  `json:"watermark,omitempty"`
	IsDeclared  bool   `json:"is_declared,omitempty"`
}

// getRecordTime returns a time with a nanosecond fraction, so that a lossy encoding is visible.
func (b batch) getRecordTime(serial int64) int64 {
	return b.Watermark - (b.LastSerial-serial+1)*int64(time.Millisecond) + 137
}

type streamCoverage struct {
	Sequence         int64 `json:"sequence"`
	Watermark        int64 `json:"watermark"`
	IsDeclared       bool  `json:"is_declared"`
	NewestRecordTime int64 `json:"newest_record_time"`
	LateRecords      int64 `json:"late_records,omitempty"`
}

// observation is what a read returned of the streams whose name ends with Suffix.
type observation struct {
	Suffix string `json:"suffix"`
	// From is the start of the queried range. BatchIndex or Serial, if set, restricts the read to that batch or record.
	From       int64             `json:"from,omitempty"`
	BatchIndex int64             `json:"batch_index,omitempty"`
	Serial     int64             `json:"serial,omitempty"`
	Totals     map[string]totals `json:"totals"`
}

type totals struct {
	Count     int64 `json:"count"`
	SerialSum int64 `json:"serial_sum"`
}

// overview is a response of /api/v1/services, which the store computes from the summaries that investigations read.
type overview struct {
	Start       time.Time         `json:"start"`
	StepSeconds int64             `json:"step_seconds"`
	Services    []serviceOverview `json:"services"`
	// End is the end of the requested range.
	End time.Time `json:"end"`
}

// serviceOverview has the counts of each step.
type serviceOverview struct {
	Service  string  `json:"service"`
	Requests []int64 `json:"requests"`
	Logs     []int64 `json:"logs"`
}

type investigationSummary struct {
	Service        string   `json:"service"`
	WindowEnd      int64    `json:"window_end"`
	Verdict        string   `json:"verdict"`
	LaggingStreams []string `json:"lagging_streams"`
}

// recorder appends events to the history file. It is safe for concurrent use.
type recorder struct {
	mutex  sync.Mutex
	file   *os.File
	writer *bufio.Writer
	err    error
}

func createRecorder(path string) (*recorder, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	return &recorder{file: file, writer: bufio.NewWriter(file)}, nil
}

func (r *recorder) appendEvent(historyEvent *event) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.err == nil {
		r.err = json.NewEncoder(r.writer).Encode(historyEvent)
	}
}

func (r *recorder) close() error {
	return errors.Join(r.err, r.writer.Flush(), r.file.Close())
}

func readHistory(path string) ([]*event, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var events []*event
	for decoder := json.NewDecoder(file); decoder.More(); {
		decodedEvent := new(event)
		if err := decoder.Decode(decodedEvent); err != nil {
			return nil, fmt.Errorf("decode line=%d of history=%s: %w", len(events)+1, path, err)
		}
		events = append(events, decodedEvent)
	}
	return events, nil
}

func formatTime(unixNanos int64) string {
	return time.Unix(0, unixNanos).UTC().Format(time.RFC3339Nano)
}
