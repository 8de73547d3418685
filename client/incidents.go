package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"time"
)

// The values of IncidentSummary.Status.
const (
	IncidentOpen     = "open"
	IncidentResolved = "resolved" // All its alerts have ended.
	IncidentClosed   = "closed"   // By a person. New alerts open another incident.
)

// IncidentSummary is an element of the list of incidents.
type IncidentSummary struct {
	ID             int       `json:"id"`
	Title          string    `json:"title"`
	Status         string    `json:"status"`
	CreatedAt      time.Time `json:"created_at"`
	LikelyCause    string    `json:"likely_cause,omitempty"` // According to Incident.Findings.
	ConfirmedCause string    `json:"confirmed_cause,omitempty"`
}

// Incident groups alerts, reports and notes.
type Incident struct {
	IncidentSummary
	Alerts        []IncidentAlert  `json:"alerts"`                   // The latest episode of each name and service.
	EarlierAlerts []IncidentAlert  `json:"earlier_alerts,omitempty"` // Their earlier episodes, the oldest first.
	Reports       []IncidentReport `json:"reports"`
	Findings      IncidentFindings `json:"findings,omitzero"`
	// OtherFindings has the causes of earlier episodes, and of the alerts that Findings does not explain.
	OtherFindings []IncidentFindings `json:"other_findings,omitempty"`
	Timeline      []IncidentEvent    `json:"timeline"`
	// HeldSnapshot, the last that was held, stays readable until HeldUntil. Both are empty if the incident holds none.
	HeldSnapshot string    `json:"held_snapshot,omitempty"`
	HeldUntil    time.Time `json:"held_until,omitzero"`
}

// IncidentAlert is one episode of the alerts of one name and service: a time in which any of them fires.
type IncidentAlert struct {
	Name     string    `json:"name"`
	Service  string    `json:"service,omitempty"`
	Labels   string    `json:"labels"` // Of the first, as are Summary and Query.
	Summary  string    `json:"summary,omitempty"`
	Query    string    `json:"query,omitempty"` // The condition, if it is known.
	StartsAt time.Time `json:"starts_at"`
	EndsAt   time.Time `json:"ends_at,omitzero"` // Zero while any of them fires.
	Cause    string    `json:"cause,omitempty"`  // What the investigation with the ID Report has found for it.
	Report   string    `json:"report,omitempty"`
}

// IncidentReport refers to an Investigation.
type IncidentReport struct {
	ID      string    `json:"id"`
	AddedAt time.Time `json:"added_at"`
	Service string    `json:"service,omitempty"`
	Verdict string    `json:"verdict"`
}

// IncidentFindings is the gist of one report on one cause. Incident.Findings is of the latest episode with a cause, and
// within that prefers a report that a person has added.
type IncidentFindings struct {
	Report       string    `json:"report"`
	Snapshot     string    `json:"snapshot"`
	Current      Window    `json:"current"`
	Summary      string    `json:"summary"`                 // Of its cause, or else of the report.
	CauseService string    `json:"cause_service,omitempty"` // Empty without a cause.
	Probability  float64   `json:"probability,omitempty"`
	Detail       string    `json:"detail,omitempty"`
	OtherCauses  []string  `json:"other_causes,omitempty"`
	Impact       []string  `json:"impact,omitempty"`
	Gaps         []string  `json:"gaps,omitempty"`
	HeldUntil    time.Time `json:"held_until,omitzero"` // Set while the incident holds Snapshot.
}

// IncidentEvent is an element of a timeline.
type IncidentEvent struct {
	Time   time.Time `json:"time"`
	Kind   string    `json:"kind"`             // finding, alert, note, cause or update.
	Author string    `json:"author,omitempty"` // The signed-in user, or as a request with an API key states it.
	Text   string    `json:"text"`
}

// IncidentUpdate changes an incident. Every field is optional.
type IncidentUpdate struct {
	Title          string `json:"title,omitempty"`
	Note           string `json:"note,omitempty"`
	Report         string `json:"report,omitempty"` // The ID of an investigation to add.
	ConfirmedCause string `json:"confirmed_cause,omitempty"`
	Status         string `json:"status,omitempty"` // IncidentOpen or IncidentClosed.
	// Hold is the time from now, such as 7d, for which the snapshot of the findings stays readable. 0s ends all holds.
	Hold   string `json:"hold,omitempty"`
	Author string `json:"author,omitempty"`
	// RequestID makes a retry take effect once. The client generates one by default.
	RequestID string `json:"request_id,omitempty"`
}

func getIncidentPath(id int) string { return fmt.Sprint("/api/v1/incidents/", id) }

func (c *Client) sendIncidentUpdate(ctx context.Context, method, path string, update IncidentUpdate) (result Incident, err error) {
	update.RequestID = cmp.Or(update.RequestID, rand.Text())
	_, err = c.Call(ctx, method, path, update, &result)
	return result, err
}

// CreateIncident opens an incident. update needs a Title or a Report.
func (c *Client) CreateIncident(ctx context.Context, update IncidentUpdate) (Incident, error) {
	return c.sendIncidentUpdate(ctx, http.MethodPost, "/api/v1/incidents", update)
}

// UpdateIncident applies update durably, and returns the result.
func (c *Client) UpdateIncident(ctx context.Context, id int, update IncidentUpdate) (Incident, error) {
	return c.sendIncidentUpdate(ctx, http.MethodPatch, getIncidentPath(id), update)
}

// GetIncident returns an incident, or the one into which it was merged.
func (c *Client) GetIncident(ctx context.Context, id int) (result Incident, err error) {
	_, err = c.Call(ctx, http.MethodGet, getIncidentPath(id), nil, &result)
	return result, err
}

// ListIncidents returns up to limit incidents, the newest first. A positive beforeID selects those with a lower ID.
func (c *Client) ListIncidents(ctx context.Context, beforeID, limit int) ([]IncidentSummary, error) {
	var result struct{ Incidents []IncidentSummary }
	_, err := c.Call(ctx, http.MethodGet, fmt.Sprintf("/api/v1/incidents?before=%d&limit=%d", beforeID, limit), nil, &result)
	return result.Incidents, err
}

// ExportIncident returns an incident as one page of Markdown.
func (c *Client) ExportIncident(ctx context.Context, id int) (string, error) {
	response, err := c.Call(ctx, http.MethodGet, getIncidentPath(id)+"/markdown", nil, nil)
	return string(response.Body), err
}
