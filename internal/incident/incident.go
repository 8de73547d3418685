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

// state is the stored form of an incident. It is immutable once committed. Release 0.5.0 drops the fields that it does
// not know when it changes an incident, so each of those has a valid zero value.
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
	EarlierHolds         []hold `json:",omitempty"`
	Holder               string // Tells its hold from those of other incidents on the same snapshot.

	Alerts   []alertState
	Reports  []client.IncidentReport
	Findings findings
	Entries  []entry

	// Episode counts the times that an alert has begun after all had ended.
	Episode, OmittedEpisodeCount int        `json:",omitempty"`
	OtherFindings                []findings `json:",omitempty"`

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

// shortenText returns at most maxLength characters of text.
func shortenText(text string, maxLength int) string {
	if prefix := fmt.Sprintf("%.*s", maxLength, text); len(prefix) < len(text) {
		return fmt.Sprintf("%.*s…", maxLength-1, text)
	}
	return text
}

func (s *state) hasReport(id string) bool {
	const keyLength = 32 // An ID can lack its commit token.
	return slices.ContainsFunc(s.Reports, func(other client.IncidentReport) bool {
		return fmt.Sprintf("%.*s", keyLength, other.ID) == fmt.Sprintf("%.*s", keyLength, id)
	})
}

func (s *state) clone() *state {
	result := *s
	result.Alerts, result.Reports, result.Entries = slices.Clone(s.Alerts), slices.Clip(s.Reports), slices.Clip(s.Entries)
	for index := range s.Alerts {
		result.Alerts[index] = s.Alerts[index].clone()
	}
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
	} else if len(s.Alerts) > 0 && !s.isFiring() {
		summary.Status = client.IncidentResolved
	}
	return summary
}

// describe takes the result of listActiveHolds.
func (s *state) describe(holds []hold) client.Incident {
	describeFindings := func(source findings) client.IncidentFindings {
		for _, entry := range holds {
			if entry.Snapshot == source.Snapshot {
				source.HeldUntil = entry.until
			}
		}
		return source.IncidentFindings
	}
	result := client.Incident{
		IncidentSummary: s.summarize(), Findings: describeFindings(s.Findings), Alerts: []client.IncidentAlert{},
		Reports: append([]client.IncidentReport{}, s.Reports...), Timeline: s.buildTimeline(),
	}
	for _, other := range s.OtherFindings {
		result.OtherFindings = append(result.OtherFindings, describeFindings(other))
	}
	if len(holds) > 0 {
		result.HeldSnapshot, result.HeldUntil = holds[len(holds)-1].Snapshot, holds[len(holds)-1].until
	}
	latest, earlier := s.splitAlerts()
	for _, alert := range latest {
		result.Alerts = append(result.Alerts, alert.IncidentAlert)
	}
	slices.SortStableFunc(earlier, func(a, b alertState) int { return a.StartsAt.Compare(b.StartsAt) })
	for _, alert := range earlier {
		result.EarlierAlerts = append(result.EarlierAlerts, alert.IncidentAlert)
	}
	return result
}

func (s *state) buildTimeline() []client.IncidentEvent {
	const maxKeyCount = 10
	timeline := []client.IncidentEvent{}
	addEvent := func(eventTime time.Time, kind, text string) {
		if !eventTime.IsZero() {
			timeline = append(timeline, client.IncidentEvent{Time: eventTime, Kind: kind, Text: text})
		}
	}
	for _, source := range append([]findings{s.Findings}, s.OtherFindings...) {
		for _, event := range source.Events {
			// Reports on one fault can date its events differently.
			if !slices.ContainsFunc(timeline, func(other client.IncidentEvent) bool {
				return other.Text == event.Summary && other.Time.Sub(event.Time).Abs() < time.Minute
			}) {
				addEvent(event.Time, kindFinding, event.Summary)
			}
		}
	}
	latest, earlier := s.splitAlerts()
	isListed := map[alertKey]bool{}
	for _, alert := range latest[:min(len(latest), maxKeyCount)] {
		isListed[alert.getKey()] = true
	}
	if s.OmittedEpisodeCount > 0 && len(earlier) > 0 {
		addEvent(earlier[0].StartsAt, kindAlert, fmt.Sprintf("Earlier firings are omitted: %d.", s.OmittedEpisodeCount))
	}
	for _, alert := range append(earlier, latest...) {
		if isListed[alert.getKey()] {
			addEvent(alert.StartsAt, kindAlert, alert.getKey().String()+" fires.")
			addEvent(alert.EndsAt, kindAlert, alert.getKey().String()+" is resolved.")
		}
	}
	if furtherCount := len(latest) - maxKeyCount; furtherCount > 0 {
		addEvent(latest[maxKeyCount].StartsAt, kindAlert, fmt.Sprintf("Further alerts follow: %d.", furtherCount))
	}
	for _, current := range s.Entries {
		timeline = append(timeline, current.IncidentEvent)
	}
	slices.SortStableFunc(timeline, func(a, b client.IncidentEvent) int {
		return cmp.Compare(a.Time.UnixMilli(), b.Time.UnixMilli())
	})
	return timeline
}
