package investigate

import (
	"encoding/json"

	"github.com/epochstore/epochstore/internal/model"
)

// Window is the time range [Start, End).
type Window struct {
	Start model.Time `json:"start"`
	End   model.Time `json:"end"`
}

// Request is the body of POST /api/v1/investigations. Every field is optional.
type Request struct {
	Service  string  `json:"service,omitempty"`  // Where the symptom was seen. Empty searches the whole tenant.
	Current  *Window `json:"current,omitempty"`  // Nil selects the time from the detected onset to the newest data.
	Baseline *Window `json:"baseline,omitempty"` // Nil selects the time before Current.
	// BaselineOffset is a Go duration, such as "168h". Without Baseline, the baseline is Current moved back by it.
	BaselineOffset string `json:"baseline_offset,omitempty"`
	Snapshot       string `json:"snapshot,omitempty"`
	MaxWait        string `json:"max_wait,omitempty"` // A Go duration.
}

// Verdict is the conclusion of an investigation.
type Verdict string

// The verdicts.
const (
	VerdictCauseFound   Verdict = "cause_found"
	VerdictNoAnomaly    Verdict = "no_anomaly"
	VerdictInconclusive Verdict = "inconclusive"
)

// Kind classifies a Cause.
type Kind string

// The kinds of causes.
const (
	KindRelease    Kind = "release"
	KindHost       Kind = "host"
	KindAttribute  Kind = "attribute"
	KindDependency Kind = "dependency"
	KindResource   Kind = "resource"
	KindTraffic    Kind = "traffic"
	KindService    Kind = "service"
)

// Result is the report of an investigation. Apart from ID, it is a function of the snapshot and the request.
type Result struct {
	ID       string     `json:"id"`
	Snapshot string     `json:"snapshot"`
	Service  string     `json:"service,omitempty"`
	Current  Window     `json:"current"`
	Baseline Window     `json:"baseline"`
	Verdict  Verdict    `json:"verdict"`
	Summary  string     `json:"summary"`
	Coverage []Coverage `json:"coverage"`
	Causes   []Cause    `json:"causes"`
	RuledOut []RuledOut `json:"ruled_out"`
	Gaps     []string   `json:"gaps"` // One sentence for each thing that could not be seen.
	// ScopeServiceCount is the number of services that were examined.
	ScopeServiceCount int `json:"scope_service_count"`
}

// Coverage describes a service and signal whose sources have not covered the windows.
type Coverage struct {
	Service        string       `json:"service"`
	Signal         model.Signal `json:"signal"`
	Complete       bool         `json:"complete"`
	CoveredThrough model.Time   `json:"covered_through"`
	LaggingSources []string     `json:"lagging_sources"`
	LagSeconds     float64      `json:"lag_seconds"` // From CoveredThrough to the end of the window.
}

// Cause is one ranked explanation of the anomaly.
type Cause struct {
	Rank       int            `json:"rank"`
	Service    string         `json:"service"`
	Kind       Kind           `json:"kind"`
	Attributes map[string]any `json:"attributes"` // Keys and typed values as sent.
	Onset      model.Time     `json:"onset"`
	Score      float64        `json:"score"` // In (0, 1).
	Summary    string         `json:"summary"`
	Path       []string       `json:"path"` // The services from the symptom to the cause.
	Figures    []Figure       `json:"figures"`
	Evidence   []Evidence     `json:"evidence"`
}

// Figure compares one measurement between the windows.
type Figure struct {
	Signal   model.Signal `json:"signal"`
	Name     string       `json:"name"`
	Unit     string       `json:"unit"`
	Baseline float64      `json:"baseline"`
	Current  float64      `json:"current"`
}

// Evidence is a body for POST /api/v1/query and the rows that it returns.
type Evidence struct {
	Signal  model.Signal    `json:"signal"`
	Summary string          `json:"summary"`
	Query   json.RawMessage `json:"query"`
	Rows    json.RawMessage `json:"rows"`
}

// RuledOut is a candidate that is not a cause.
type RuledOut struct {
	Service    string         `json:"service"`
	Kind       Kind           `json:"kind"`
	Attributes map[string]any `json:"attributes,omitempty"`
	Reason     string         `json:"reason"`
}

// ListEntry describes a stored investigation.
type ListEntry struct {
	ID        string     `json:"id"`
	CreatedAt model.Time `json:"created_at"`
	Service   string     `json:"service,omitempty"`
	Current   Window     `json:"current"`
	Verdict   Verdict    `json:"verdict"`
	Summary   string     `json:"summary"`
}
