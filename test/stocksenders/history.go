package stocksenders

import (
	"encoding/json"
	"os"
	"time"
)

const (
	recordsPerBatch = 5 // Of each origin.
	recordInterval  = time.Second / recordsPerBatch
)

// History is what the senders sent, and what the readers then saw.
type History struct {
	Start        time.Time // A whole second.
	Streams      []*Stream
	Observations []Observation
	Failures     []string // Valid requests that got a permanent error, or never succeeded.
	Repeats      []Repeat
	Refusals     []Refusal
}

// Refusal is a retryable error with which a node answered a write.
type Refusal struct {
	Signal, URL        string
	NodeCount          int // Of the cluster at that time.
	SentAt, AnsweredAt time.Time
}

// Repeat is a read that was sent again under its snapshot.
type Repeat struct {
	Request string
	// The bodies are empty if they are equal.
	FirstBody, RepeatedBody string
}

// Stream is the batches of one sender and signal. Batch i has the records of each instance in second i of the history.
type Stream struct {
	Sender, Signal string
	UsesAgent      bool // The agent, not the store, then acknowledges the batches.
	Instances      []Instance
	Batches        []*Batch
}

// Instance is one process of a service.
type Instance struct {
	Service, Host string
	// Lag is subtracted from its record times, in whole seconds. It is negative for a fast clock.
	Lag time.Duration
}

// Batch has the times at which a batch was generated, first sent and first acknowledged.
type Batch struct {
	GeneratedAt, SentAt, AcknowledgedAt time.Time
}

// Observation is the content of one snapshot for one signal.
type Observation struct {
	Snapshot, Signal string // A read without a snapshot has neither Snapshot nor Epoch.
	Epoch            int64
	RequestedAt      time.Time // The start of the first attempt.
	Time             time.Time
	IsFinal          bool             // Every batch must be in it.
	RecordCounts     map[string][]int // By host and batch index.
	Claims           []Claim
}

// Claim is a statement of the store that the snapshot has every record in [Start, End).
type Claim struct {
	API, Service string
	Host         string // Empty for all hosts of the service.
	Start, End   time.Time
}

// getRecordTime returns a time with a nanosecond fraction, as an SDK's clock gives.
func (h *History) getRecordTime(instance Instance, batchIndex, recordIndex int) time.Time {
	offset := time.Duration(batchIndex)*time.Second + time.Duration(recordIndex)*recordInterval
	return h.Start.Add(offset - instance.Lag + 137*time.Nanosecond)
}

// WriteFile saves h as JSON.
func (h *History) WriteFile(path string) error {
	data, err := json.Marshal(h)
	if err != nil {
		return err
	}
	return os.WriteFile(path, data, 0o600)
}

// ReadFile is the inverse of History.WriteFile.
func ReadFile(path string) (*History, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	history := new(History)
	return history, json.Unmarshal(data, history)
}
