package client

import (
	"encoding/json"
	"time"
)

// Change is a release, a configuration push or another event that log records show.
type Change struct {
	Time time.Time `json:"time"` // Of its first record.
	End  time.Time `json:"end"`  // Of its last record.
	Kind string    `json:"kind"`
	ID   string    `json:"id,omitempty"` // The version, revision, flag or migration.
	// Services is empty if no record names one.
	Services []string `json:"services"`
	// Hosts has up to 8 of the HostCount instances that have logged it, or that its records name.
	Hosts       []string       `json:"hosts"`
	HostCount   int            `json:"host_count"`
	Summary     string         `json:"summary"`
	Records     []ChangeRecord `json:"records"` // Up to 3 of RecordCount, with different templates.
	RecordCount int            `json:"record_count"`
}

// ChangeRecord is a log record of a Change.
type ChangeRecord struct {
	Time    time.Time       `json:"time"`
	Service string          `json:"service"` // That has logged it.
	Text    string          `json:"text"`    // The message and the attributes.
	Query   json.RawMessage `json:"query"`   // Returns the whole record.
}

// The values of Trigger.Link.
const (
	LinkTime  = "time"  // Nothing else links the change to the fault.
	LinkTerm  = "term"  // Its records and the bad records name the same host, flag, version or setting.
	LinkHosts = "hosts" // Only the hosts that it has reached have the fault.
)

// Trigger is a change that can have started the fault of a Cause.
type Trigger struct {
	Change
	Probability float64 `json:"probability"` // If the rest of the cause is right.
	Link        string  `json:"link"`
}
