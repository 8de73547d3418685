// Package report plans the evidence queries of an investigation and words its result. It does no I/O.
//
// Invariant: every figure in a result is computed from the rows of its evidence.
package report

import (
	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/model"
)

// The verdicts.
const (
	VerdictCauseFound   = client.VerdictCauseFound
	VerdictNoAnomaly    = client.VerdictNoAnomaly
	VerdictInconclusive = client.VerdictInconclusive
)

// The messages of the HTTP API. Apart from its ID, a Result is a function of the snapshot and the request.
type (
	Result       = client.Investigation
	Symptom      = client.Symptom
	Event        = client.Event
	Coverage     = client.WindowCoverage
	Cause        = client.Cause
	Alternative  = client.Alternative
	ChainLink    = client.ChainLink
	RequestCount = client.RequestCount
	Figure       = client.Figure
	Evidence     = client.Evidence
	RuledOut     = client.RuledOut
	Window       = client.Window
)

// NewWindow returns the Window of times.
func NewWindow(times model.TimeRange) Window {
	return Window{Start: model.Time(times.Start).UTC(), End: model.Time(times.End).UTC()}
}

// GetTimes is the inverse of NewWindow.
func GetTimes(window Window) model.TimeRange {
	return model.TimeRange{Start: window.Start.UnixNano(), End: window.End.UnixNano()}
}

func convertSignal(signal model.Signal) client.Signal { return client.Signal(signal.String()) }

// ListEntry describes a stored investigation.
type ListEntry struct {
	ID        string     `json:"id"`
	CreatedAt model.Time `json:"created_at"`
	Service   string     `json:"service,omitempty"`
	Current   Window     `json:"current"`
	Verdict   string     `json:"verdict"`
	Summary   string     `json:"summary"`
}
