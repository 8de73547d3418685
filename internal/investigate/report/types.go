// Package report plans the evidence queries of an investigation and words its result. It does no I/O.
//
// Invariant: every figure in a result is computed from the rows of its evidence.
package report

import (
	"encoding/json"

	"github.com/epochstore/epochstore/internal/investigate/attribution"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/model"
)

// Window is the time range [Start, End).
type Window struct {
	Start model.Time `json:"start"`
	End   model.Time `json:"end"`
}

// NewWindow returns the Window of times.
func NewWindow(times model.TimeRange) Window {
	return Window{model.Time(times.Start), model.Time(times.End)}
}

// GetTimes returns the range of w.
func (w *Window) GetTimes() model.TimeRange {
	return model.TimeRange{Start: int64(w.Start), End: int64(w.End)}
}

// Verdict is the conclusion of an investigation.
type Verdict string

// The verdicts.
const (
	VerdictCauseFound   Verdict = "cause_found"
	VerdictNoAnomaly    Verdict = "no_anomaly"
	VerdictInconclusive Verdict = "inconclusive"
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
	Symptoms []Symptom  `json:"symptoms"`
	Coverage []Coverage `json:"coverage"`
	Causes   []Cause    `json:"causes"`
	RuledOut []RuledOut `json:"ruled_out"`
	// Observations are changes that harm nothing, and harm that has ended.
	Observations []Event  `json:"observations"`
	Gaps         []string `json:"gaps"` // One sentence for each thing that could not be seen.
	// ScopeServiceCount is the number of services that were examined.
	ScopeServiceCount int `json:"scope_service_count"`
}

// Symptom is the harm that a cause does, in the investigated service or else the outermost one that it reaches.
type Symptom struct {
	Service   string      `json:"service"`
	Kind      detect.Kind `json:"kind"`
	Summary   string      `json:"summary"`
	Figure    Figure      `json:"figure"`
	IsOngoing bool        `json:"ongoing"`
	CauseRank int         `json:"cause_rank"`
}

// Event is a change in a service.
type Event struct {
	Time    model.Time `json:"time"`
	Service string     `json:"service"`
	Summary string     `json:"summary"`
}

// Coverage describes a service and signal whose sources have not covered the windows.
type Coverage struct {
	Service        string       `json:"service"`
	Signal         model.Signal `json:"signal"`
	Complete       bool         `json:"complete"`
	Status         string       `json:"status"` // See coverage.Status.
	CoveredThrough model.Time   `json:"covered_through"`
	LaggingSources []string     `json:"lagging_sources"`
	LagSeconds     float64      `json:"lag_seconds"` // From CoveredThrough to the end of the window.
}

// Cause is one ranked explanation of the anomaly.
type Cause struct {
	Rank       int              `json:"rank"`
	Service    string           `json:"service"`
	Kind       attribution.Kind `json:"kind"`
	Attributes map[string]any   `json:"attributes"` // Keys and typed values as sent.
	Onset      model.Time       `json:"onset"`
	// IsAlreadyPresent means that the fault began at an unknown time before Onset.
	IsAlreadyPresent bool    `json:"already_present"`
	Score            float64 `json:"score"` // In (0, 1).
	Summary          string  `json:"summary"`
	// Detail is the error message, log record or slow statement.
	Detail         string     `json:"detail,omitempty"`
	ExampleTraceID string     `json:"example_trace_id,omitempty"`
	Events         []Event    `json:"events"` // What changed when, in time order.
	Path           []string   `json:"path"`   // The services from the symptom to the cause.
	Figures        []Figure   `json:"figures"`
	Evidence       []Evidence `json:"evidence"`

	headline string // The first sentence of Summary.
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
	Service    string           `json:"service"`
	Kind       attribution.Kind `json:"kind"`
	Attributes map[string]any   `json:"attributes,omitempty"`
	Reason     string           `json:"reason"`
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
