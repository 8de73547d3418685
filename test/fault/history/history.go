// Package history records what the clients of a cluster sent and received, and checks the record against the promises
// of docs/guarantees.md. It knows nothing of the servers.
package history

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"
)

// Event is one line of a history file. Exactly one of its pointers is set.
type Event struct {
	Start time.Duration `json:"start"` // Monotonic time since the start of the recording.
	End   time.Duration `json:"end"`

	Send     *Send     `json:"send,omitempty"`
	Snapshot *Snapshot `json:"snapshot,omitempty"`
	Read     *Read     `json:"read,omitempty"`
	Failure  *Failure  `json:"failure,omitempty"`
	Fault    *Fault    `json:"fault,omitempty"`
}

// Stream identifies a sequence of batches.
type Stream struct {
	Source string `json:"source"`
	Signal string `json:"signal"`
}

func (s Stream) String() string { return s.Source + "/" + s.Signal }

// Totals is an order-independent digest of a set of records.
type Totals struct {
	RecordCount  int64  `json:"record_count"`
	Checksum     int64  `json:"checksum"`      // The sum of a pseudorandom attribute of each record.
	LastSequence uint64 `json:"last_sequence"` // The highest batch number among the records.
}

// Send is all attempts to store one batch. A stream sends a batch only after the previous one is acknowledged.
type Send struct {
	Stream
	Totals
	WatermarkNanos  int64  `json:"watermark_nanos"`
	IsRepeat        bool   `json:"is_repeat,omitempty"` // An exact copy of a batch that was acknowledged before.
	IsAcknowledged  bool   `json:"is_acknowledged,omitempty"`
	IsDuplicate     bool   `json:"is_duplicate,omitempty"`
	AckedSequence   uint64 `json:"acked_sequence,omitempty"`
	RejectedRecords int64  `json:"rejected_records,omitempty"`
}

// Position is the progress of one stream.
type Position struct {
	Stream
	Sequence       uint64 `json:"sequence"`
	WatermarkNanos int64  `json:"watermark_nanos,omitempty"`
}

// Snapshot is the creation of a snapshot, with the coverage that it reported afterwards.
type Snapshot struct {
	ID       string     `json:"id"`
	Required []Position `json:"required,omitempty"` // The batches whose commit tokens the request carried.
	Coverage []Position `json:"coverage"`
	IsFinal  bool       `json:"is_final,omitempty"` // Created after the last send.
}

// Read is all attempts of one request under a snapshot.
type Read struct {
	Snapshot string `json:"snapshot"`
	Request  string `json:"request"` // Equal for equal requests.
	Node     string `json:"node"`
	Digest   string `json:"digest"` // Of the response body.
	// Signal is set if the response describes all records of a signal, in one of the next two fields.
	Signal       string            `json:"signal,omitempty"`
	SourceTotals map[string]Totals `json:"source_totals,omitempty"`
	RecordCount  *int64            `json:"record_count,omitempty"`
}

// Failure is a valid request that was refused permanently, or that did not succeed after the faults had ended.
type Failure struct {
	Operation string `json:"operation"`
	Error     string `json:"error"`
}

// Fault is a period that is not normal operation. It exempts only the freshness promise.
type Fault struct {
	Description string `json:"description"`
}

// Recorder appends events to a file. It is safe for concurrent use.
type Recorder struct {
	startTime time.Time

	mutex  sync.Mutex
	file   *os.File
	writer *bufio.Writer
}

// NewRecorder creates the file at path.
func NewRecorder(path string) (*Recorder, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	return &Recorder{startTime: time.Now(), file: file, writer: bufio.NewWriter(file)}, nil
}

// GetElapsed returns the current time on the clock of the events.
func (r *Recorder) GetElapsed() time.Duration { return time.Since(r.startTime) }

// Record appends event. A zero End is the current time. Close reports write errors.
func (r *Recorder) Record(event Event) {
	if event.End == 0 {
		event.End = r.GetElapsed()
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	_ = json.NewEncoder(r.writer).Encode(event)
}

// Close flushes and closes the file.
func (r *Recorder) Close() error { return errors.Join(r.writer.Flush(), r.file.Close()) }

// ReadFile returns the events of a history file.
func ReadFile(path string) ([]Event, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var events []Event
	for decoder := json.NewDecoder(file); ; {
		var event Event
		if err := decoder.Decode(&event); errors.Is(err, io.EOF) {
			return events, nil
		} else if err != nil {
			return nil, fmt.Errorf("event %d of %s: %w", len(events)+1, path, err)
		}
		events = append(events, event)
	}
}
