// Package incident groups alerts, reports and notes, and investigates alerts as they fire.
//
// Invariants:
//   - One node, the tenant's owner, applies all changes. Each commit is a compare-and-swap in the record log, so a
//     former owner overwrites nothing.
//   - A change is acknowledged only after its commit.
//   - The rate of investigations is bounded, whatever that of alerts.
package incident

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/auth"
)

// The kinds of client.IncidentEvent.
const kindFinding, kindAlert, kindNote, kindCause, kindUpdate = "finding", "alert", "note", "cause", "update"

const maxReportCount = 50

// state is the stored form of an incident. It is immutable once committed.
type state struct {
	ID                   int
	MergedInto           int `json:",omitempty"` // The incident that replaces it.
	Title                string
	CreatedAt, UpdatedAt time.Time
	ClosedAt             time.Time `json:",omitzero"`
	IsAutomatic          bool      // An alert has opened it.
	StormEndsAt          time.Time `json:",omitzero"` // It takes the alerts of any service that begin earlier.
	ConfirmedCause       string
	HeldSnapshot         string
	Holder               string // Tells its hold from those of other incidents on the same snapshot.

	Alerts   []alertState
	Reports  []client.IncidentReport
	Findings findings
	Entries  []entry

	// DueAt is the time of the next investigation, or zero. AttemptCount counts those without a cause since the last new alert.
	DueAt, InvestigatedAt time.Time `json:",omitzero"`
	AttemptCount          int
	BaselineOffset        string
	PinCreator            auth.KeyID `json:",string"`
}

// entry is a person's contribution to the timeline.
type entry struct {
	client.IncidentEvent
	RequestID string `json:",omitempty"`
}

type findings struct {
	client.IncidentFindings
	Events   []client.Event
	IsManual bool // A person has added the report.
}

func (f *findings) getRank() (rank int) {
	if f.CauseService != "" {
		rank += 2
	}
	if f.IsManual {
		rank++
	}
	return rank
}

// shortenText returns at most maxLength characters of text.
func shortenText(text string, maxLength int) string {
	if prefix := fmt.Sprintf("%.*s", maxLength, text); len(prefix) < len(text) {
		return fmt.Sprintf("%.*s…", maxLength-1, text)
	}
	return text
}

func extractFindings(report *client.Investigation, isManual bool) findings {
	const maxItemCount = 5
	result := findings{IsManual: isManual, IncidentFindings: client.IncidentFindings{
		Report: report.ID, Snapshot: report.Snapshot, Current: report.Current, Summary: report.Summary,
	}}
	limitItems := func(items []string) []string {
		if len(items) <= maxItemCount {
			return items
		}
		return append(items[:maxItemCount:maxItemCount], fmt.Sprintf("The report has %d more.", len(items)-maxItemCount))
	}
	for index, cause := range report.Causes {
		if index == 0 {
			result.Summary, result.CauseService, result.Probability = cause.Summary, cause.Service, cause.Probability
			result.Detail, result.Events = cause.Detail, cause.Events[:min(len(cause.Events), 2*maxItemCount)]
		} else {
			result.OtherCauses = append(result.OtherCauses, cause.Summary)
		}
		for _, link := range cause.Chain {
			if link.Role == client.RoleImpact {
				result.Impact = append(result.Impact, link.Summary)
			}
		}
	}
	if len(result.Impact) == 0 {
		for _, symptom := range report.Symptoms {
			result.Impact = append(result.Impact, symptom.Summary)
		}
	}
	result.Impact, result.OtherCauses, result.Gaps = limitItems(result.Impact), limitItems(result.OtherCauses), limitItems(report.Gaps)
	return result
}

func (s *state) hasReport(id string) bool {
	const keyLength = 32 // An ID can lack its commit token.
	return slices.ContainsFunc(s.Reports, func(other client.IncidentReport) bool {
		return fmt.Sprintf("%.*s", keyLength, other.ID) == fmt.Sprintf("%.*s", keyLength, id)
	})
}

// addReport leaves half of the list of reports to people.
func (s *state) addReport(report *client.Investigation, isManual bool, now time.Time) {
	if added := extractFindings(report, isManual); added.getRank() >= s.Findings.getRank() {
		s.Findings = added
	}
	if !s.hasReport(report.ID) && (isManual || len(s.Reports) < maxReportCount/2) {
		s.Reports = append(s.Reports, client.IncidentReport{ID: report.ID, AddedAt: now, Service: report.Service, Verdict: report.Verdict})
	}
}

func (s *state) clone() *state {
	result := *s
	result.Alerts, result.Reports, result.Entries = slices.Clone(s.Alerts), slices.Clip(s.Reports), slices.Clip(s.Entries)
	return &result
}

func (s *state) summarize() client.IncidentSummary {
	summary := client.IncidentSummary{
		ID: s.ID, Title: s.Title, Status: client.IncidentOpen, CreatedAt: s.CreatedAt, ConfirmedCause: s.ConfirmedCause,
	}
	if s.Findings.CauseService != "" {
		summary.LikelyCause = s.Findings.Summary
	}
	if !s.ClosedAt.IsZero() {
		summary.Status = client.IncidentClosed
	} else if len(s.Alerts) > 0 && !slices.ContainsFunc(s.Alerts, func(alert alertState) bool { return alert.EndsAt.IsZero() }) {
		summary.Status = client.IncidentResolved
	}
	return summary
}

// describe returns s without its held snapshot, whose expiry the catalog knows.
func (s *state) describe() client.Incident {
	const maxTimelineAlertCount = 10
	result := client.Incident{
		IncidentSummary: s.summarize(), Findings: s.Findings.IncidentFindings, Alerts: []client.IncidentAlert{},
		Reports: append([]client.IncidentReport{}, s.Reports...), Timeline: []client.IncidentEvent{},
	}
	addEvent := func(eventTime time.Time, kind, text string) {
		if !eventTime.IsZero() {
			result.Timeline = append(result.Timeline, client.IncidentEvent{Time: eventTime, Kind: kind, Text: text})
		}
	}
	for _, event := range s.Findings.Events {
		addEvent(event.Time, kindFinding, event.Summary)
	}
	for index, alert := range s.Alerts {
		if result.Alerts = append(result.Alerts, alert.IncidentAlert); index < maxTimelineAlertCount {
			addEvent(alert.StartsAt, kindAlert, alert.getKey().String()+" fires.")
			addEvent(alert.EndsAt, kindAlert, alert.getKey().String()+" is resolved.")
		}
	}
	if furtherCount := len(s.Alerts) - maxTimelineAlertCount; furtherCount > 0 {
		addEvent(s.Alerts[maxTimelineAlertCount].StartsAt, kindAlert, fmt.Sprintf("Further alerts follow: %d.", furtherCount))
	}
	for _, current := range s.Entries {
		result.Timeline = append(result.Timeline, current.IncidentEvent)
	}
	slices.SortStableFunc(result.Timeline, func(a, b client.IncidentEvent) int { return cmp.Compare(a.Time.UnixMilli(), b.Time.UnixMilli()) })
	return result
}
