package client

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"
)

// The verdicts of an investigation.
const (
	VerdictCauseFound   = "cause_found"
	VerdictNoAnomaly    = "no_anomaly"
	VerdictInconclusive = "inconclusive"
)

// Window is the time range [Start, End).
type Window struct {
	Start time.Time `json:"start"`
	End   time.Time `json:"end"`
}

// IsZero reports whether the window is absent.
func (w Window) IsZero() bool { return w.Start.IsZero() && w.End.IsZero() }

// InvestigationRequest starts an investigation. Every field is optional.
type InvestigationRequest struct {
	Service        string `json:"service,omitempty"`         // Where the symptom was seen. Empty searches the tenant.
	Current        Window `json:"current,omitzero"`          // Default: from the detected onset to the newest data.
	Baseline       Window `json:"baseline,omitzero"`         // Default: the time before Current.
	BaselineOffset string `json:"baseline_offset,omitempty"` // A Go duration by which the baseline precedes Current.
	Snapshot       string `json:"snapshot,omitempty"`        // Default: a new pin.
	MaxWait        string `json:"max_wait,omitempty"`        // How long to wait for the sources to cover Current.
	// IsOpenEnded lets the verdict no_anomaly end Current where records are not yet due, as it does the default window.
	IsOpenEnded bool `json:"open_ended,omitempty"`

	Symptom NamedSymptom `json:"symptom,omitzero"`
	// Alerts names the firing alerts, which exclude the verdict no_anomaly. The result quotes their Condition.
	Alerts    []string `json:"alerts,omitempty"`
	Condition string   `json:"condition,omitempty"`
}

// MaxSymptomLabelsBytes limits NamedSymptom.Labels.
const MaxSymptomLabelsBytes = 2000

// NamedSymptom is harm to explain: a rise in the share of the records that match Filter, or a change of Metric.
type NamedSymptom struct {
	Signal Signal   `json:"signal,omitempty"` // Of Filter. Default: traces.
	Filter []Filter `json:"filter,omitempty"`
	Metric string   `json:"metric,omitempty"`
	// Labels selects series of Metric by their attributes, as in PromQL: {code=~"5.."}.
	Labels string `json:"labels,omitempty"`
	// Ratio is the least change of Metric that matters: 1.05 for a rise, or 0.95 for a fall. Default: 20% either way.
	Ratio float64 `json:"ratio,omitempty"`
}

// IsZero reports whether the symptom is absent.
func (s NamedSymptom) IsZero() bool {
	return s.Signal == "" && s.Filter == nil && s.Metric == "" && s.Labels == "" && s.Ratio == 0
}

// Symptom is the harm that the cause with the rank CauseRank does.
type Symptom struct {
	Service   string `json:"service"`
	Kind      string `json:"kind"`
	Summary   string `json:"summary"`
	Figure    Figure `json:"figure"`
	Ongoing   bool   `json:"ongoing"`
	CauseRank int    `json:"cause_rank"`
}

// Event is a change in a service.
type Event struct {
	Time    time.Time `json:"time"`
	Service string    `json:"service"`
	Summary string    `json:"summary"`
}

// Investigation is the result of an investigation.
type Investigation struct {
	Response     `json:"-"`
	ID           string           `json:"id"`
	Snapshot     string           `json:"snapshot"`
	Service      string           `json:"service,omitempty"`
	Current      Window           `json:"current"`
	Baseline     Window           `json:"baseline"`
	Verdict      string           `json:"verdict"`
	Summary      string           `json:"summary"`
	Symptoms     []Symptom        `json:"symptoms"`
	Coverage     []WindowCoverage `json:"coverage"`
	Causes       []Cause          `json:"causes"`
	RuledOut     []RuledOut       `json:"ruled_out"`
	Observations []Event          `json:"observations"` // Changes that harm nothing, and harm that has ended.
	Gaps         []string         `json:"gaps"`         // One sentence for each thing that could not be seen.

	ScopeServiceCount int `json:"scope_service_count"` // The number of services that were examined.
	// SearchedThrough is set if the causes are those of the standing analysis, which has searched the records before it.
	SearchedThrough time.Time `json:"searched_through,omitzero"`

	Completeness string `json:"completeness,omitempty"` // Of Current.
	// Services has those that wait for records or have unaccounted instances. MissingShare is the highest of theirs.
	Services     []ServiceVerdict `json:"services"`
	MissingShare float64          `json:"missing_share"`
}

// The values of Investigation.Completeness.
const (
	CompletenessComplete   = "complete"   // Watermarks show that the window has all records.
	CompletenessEstimated  = "estimated"  // It has those of the accounted instances, if they keep the lateness bounds.
	CompletenessIncomplete = "incomplete" // Investigation.Coverage and Gaps tell which records can still arrive.
)

// ServiceVerdict is the verdict for one service, and what that rests on.
type ServiceVerdict struct {
	Service        string    `json:"service"`
	Verdict        string    `json:"verdict"`
	CoveredThrough time.Time `json:"covered_through"`
	WaitingFor     []string  `json:"waiting_for"` // Instances whose missing records forbid no_anomaly.
	// Unaccounted has up to 8 instances of each signal that have stopped sending, and are not known to have ended.
	Unaccounted      []string `json:"unaccounted"`
	UnaccountedCount int      `json:"unaccounted_count"`
	// EarlierShare is the most that those had of the service's traffic, from 0 to 1. MissingShare is the most that they can
	// still have, unless the demand or their share has risen.
	EarlierShare float64 `json:"earlier_share"`
	MissingShare float64 `json:"missing_share"`
}

// WindowCoverage tells whether the sources of a service and signal have covered the windows.
type WindowCoverage struct {
	Service        string    `json:"service"`
	Signal         Signal    `json:"signal"`
	Complete       bool      `json:"complete"`
	Status         string    `json:"status"`
	CoveredThrough time.Time `json:"covered_through"`
	LaggingSources []string  `json:"lagging_sources"`
	LagSeconds     float64   `json:"lag_seconds"` // From CoveredThrough to the end of the window.
}

// Cause is one ranked explanation.
type Cause struct {
	Rank           int            `json:"rank"`
	Service        string         `json:"service"`
	Kind           string         `json:"kind"`
	Attributes     map[string]any `json:"attributes"` // Keys and typed values as sent.
	Onset          time.Time      `json:"onset"`
	AlreadyPresent bool           `json:"already_present"`   // The fault began at an unknown time before Onset.
	Score          float64        `json:"score"`             // Equal to Probability, except in results that 0.4.0 stored.
	Probability    float64        `json:"probability"`       // That Service, Kind and Attributes are right. From 0.01 to 0.99.
	Alternatives   []Alternative  `json:"alternatives"`      // By descending probability.
	Triggers       []Trigger      `json:"triggers,omitzero"` // By descending probability.
	Summary        string         `json:"summary"`
	Detail         string         `json:"detail,omitempty"` // The error message, log record or slow statement.
	ExampleTraceID string         `json:"example_trace_id,omitempty"`
	Events         []Event        `json:"events"` // In time order.
	Path           []string       `json:"path"`   // The services from the symptom to the cause.
	Figures        []Figure       `json:"figures"`
	Evidence       []Evidence     `json:"evidence"`
	Chain          []ChainLink    `json:"chain,omitempty"` // Triggers, then mechanisms, then impacts.
	// Explains has up to 1,000 symptoms that the cause accounts for, if the request has Alerts.
	Explains []ExplainedSymptom `json:"explains,omitempty"`
	// Episode is the same in all results about one fault that have a SearchedThrough.
	Episode string `json:"episode,omitempty"`
}

// ExplainedSymptom is a change in one signal of a service.
type ExplainedSymptom struct {
	Service string `json:"service"`
	Signal  Signal `json:"signal"`
	Metric  string `json:"metric,omitempty"`
	IsNamed bool   `json:"named,omitempty"` // It is the NamedSymptom of the request.
}

// The values of ChainLink.Role.
const (
	RoleTrigger   = "trigger"   // What changed.
	RoleMechanism = "mechanism" // How that harms requests.
	RoleImpact    = "impact"    // The harm to the investigated service, or to an entry service.
)

// ChainLink is one step from the trigger of a Cause to its impact. A step that the data does not show has no link.
type ChainLink struct {
	Role     string        `json:"role"`
	Service  string        `json:"service"`
	Time     time.Time     `json:"time,omitzero"` // When it happened or began, if that is known.
	Summary  string        `json:"summary"`
	Evidence []int         `json:"evidence"`           // At least one index into Cause.Evidence.
	Requests *RequestCount `json:"requests,omitempty"` // Only for RoleImpact.
}

// FormatEvidenceNumbers returns l.Evidence as a list that counts from 1, such as "1, 2, 5".
func (l ChainLink) FormatEvidenceNumbers() string {
	numbers := make([]string, len(l.Evidence))
	for position, index := range l.Evidence {
		numbers[position] = strconv.Itoa(index + 1)
	}
	return strings.Join(numbers, ", ")
}

// The values of RequestCount.Basis.
const (
	BasisCounter       = "counter"        // A metric, which sampling does not affect.
	BasisLogs          = "logs"           // Log records with the outcome of each request.
	BasisWeightedSpans = "weighted_spans" // Spans, each divided by the sampling probability that it states.
	BasisSpans         = "spans"          // Spans that state no probability. If they are sampled, the counts are too low.
)

// RequestCount is the number of requests of a service during an impact, whatever made them fail.
type RequestCount struct {
	Window   Window `json:"window"`
	Total    int64  `json:"total"`
	Failed   int64  `json:"failed"`
	Rejected int64  `json:"rejected"`
	Basis    string `json:"basis"`
	// IsExtrapolated means that only the start of Window was counted, because it has too many records.
	IsExtrapolated bool `json:"extrapolated,omitempty"`
}

// Alternative is another explanation of the symptoms of a Cause. Its Kind can also be "harmless".
type Alternative struct {
	Service     string         `json:"service"`
	Kind        string         `json:"kind"`
	Attributes  map[string]any `json:"attributes"`
	Probability float64        `json:"probability"`
	Summary     string         `json:"summary"`
	Distinction string         `json:"distinction"` // The data or the action that would decide between it and the Cause.
}

// Figure compares one measurement between the windows.
type Figure struct {
	Signal   Signal  `json:"signal"`
	Name     string  `json:"name"`
	Unit     string  `json:"unit"`
	Baseline float64 `json:"baseline"`
	Current  float64 `json:"current"`
	// IsBaselineUnknown means that the baseline has no such records, as for a new version. Baseline is then 0.
	IsBaselineUnknown bool `json:"baseline_unknown,omitempty"`
}

// Evidence is a query and the rows that it returns.
type Evidence struct {
	Signal  Signal            `json:"signal"`
	Summary string            `json:"summary"`
	Query   json.RawMessage   `json:"query"`
	Rows    []json.RawMessage `json:"rows"`
}

// RuledOut is a candidate that is not a cause.
type RuledOut struct {
	Service    string         `json:"service"`
	Kind       string         `json:"kind"`
	Reason     string         `json:"reason"`
	Attributes map[string]any `json:"attributes,omitempty"`
}

// Investigate runs an investigation and returns its result. A pin that it makes lasts until it is released or expires.
func (c *Client) Investigate(ctx context.Context, request InvestigationRequest) (result Investigation, err error) {
	result.Response, err = c.Call(ctx, http.MethodPost, "/api/v1/investigations", request, &result)
	return result, err
}

// GetInvestigation returns a stored result.
func (c *Client) GetInvestigation(ctx context.Context, id string) (result Investigation, err error) {
	result.Response, err = c.Call(ctx, http.MethodGet, "/api/v1/investigations/"+url.PathEscape(id), nil, &result)
	return result, err
}

// VerifyEvidence runs the query of evidence, and returns an error unless it returns exactly the recorded rows.
func (c *Client) VerifyEvidence(ctx context.Context, evidence Evidence) error {
	var result QueryResult
	if _, err := c.Call(ctx, http.MethodPost, "/api/v1/query", evidence.Query, &result); err != nil {
		return err
	}
	// Encoding normalizes white space and HTML escapes.
	expected, err := json.Marshal(evidence.Rows)
	if err != nil {
		return err
	}
	actual, err := json.Marshal(result.Rows)
	if err == nil && !bytes.Equal(actual, expected) {
		err = fmt.Errorf("query=%s returned rows=%.500s, expected %.500s", evidence.Query, actual, expected)
	}
	return err
}
