package incident

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/auth"
	"github.com/epochstore/epochstore/internal/investigate"
)

const (
	maxRunningJobs, maxTenantJobs = 8, 4
	jobTimeout                    = 2 * time.Minute
	// investigationInterval is the least time between the investigations of an incident. It doubles with each of up to
	// maxAttemptCount that find no cause.
	investigationInterval = 30 * time.Second
	maxAttemptCount       = 3
	// storeKeyID creates the pins that no API key has asked for, so that only an admin can release them. That of a key is odd.
	storeKeyID auth.KeyID = 2
)

// job is one investigation of the alerts of an incident.
type job struct {
	done   chan struct{} // Closed once the following fields are set and the incident has the report.
	report *client.Investigation
	err    error
}

func (s *state) scheduleInvestigation(now time.Time) {
	if s.DueAt = s.InvestigatedAt.Add(investigationInterval << s.AttemptCount); s.DueAt.Before(now) {
		s.DueAt = now
	}
}

func (s *state) isDue(now time.Time) bool { return !s.DueAt.IsZero() && !s.DueAt.After(now) }

// startDueJobs returns the unfinished jobs by incident.
func (s *tenantStore) startDueJobs() map[int]*job {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.current == nil {
		return nil
	}
	for id, current := range s.current.active {
		if s.jobs[id] == nil && current.isDue(s.getTime()) {
			s.jobs[id] = &job{done: make(chan struct{})}
			go s.runJob(s.jobs[id], current)
		}
	}
	return maps.Clone(s.jobs)
}

func (s *tenantStore) runJob(running *job, subject *state) {
	defer func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.jobs, subject.ID)
		close(running.done)
	}()
	alerts := slices.DeleteFunc(slices.Clone(subject.Alerts), func(alert alertState) bool { return alert.IsInvestigated })
	if len(alerts) == 0 {
		alerts = subject.Alerts
	}
	if running.report, running.err = s.investigateAlerts(subject, alerts); running.err != nil {
		s.options.Logger.Warn("the investigation of an incident failed", "tenant", s.tenant, "incident", subject.ID, "error", running.err)
	}
	if _, err := s.commit(s.ctx, func(ctx context.Context, t *transaction) error {
		current, err := s.resolveIncident(ctx, &t.version, subject.ID)
		if err == nil {
			t.recordInvestigation(t.edit(current), alerts, running.report)
		}
		return err
	}); err != nil { // It is still due, and runs again after the next notification.
		running.err = err
	}
}

// recordInvestigation takes a nil report for a failure.
func (t *transaction) recordInvestigation(current *state, alerts []alertState, report *client.Investigation) {
	for _, alert := range alerts {
		if index := current.findAlert(alert.getKey()); index >= 0 {
			current.Alerts[index].IsInvestigated = true
		}
	}
	if report != nil {
		current.addReport(report, false, t.now)
	}
	current.InvestigatedAt, current.DueAt = t.now, time.Time{}
	hasCause := current.Findings.CauseService != ""
	switch {
	case !current.ClosedAt.IsZero():
		return
	case slices.ContainsFunc(current.Alerts, func(alert alertState) bool { return !alert.IsInvestigated }):
		current.scheduleInvestigation(t.now)
	case !hasCause && current.AttemptCount+1 < maxAttemptCount && current.summarize().Status == client.IncidentOpen:
		current.AttemptCount++
		current.scheduleInvestigation(t.now)
	}
	if hasCause {
		t.mergeByCause(current)
	}
}

func (s *tenantStore) investigateAlerts(subject *state, alerts []alertState) (_ *client.Investigation, err error) {
	defer admission.RecoverPanic(&err)
	ctx, finish := s.startWork(s.tenant, jobTimeout)
	defer finish()
	if err := s.tenantJobSlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.tenantJobSlots.Release(1)
	if err := s.jobSlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.jobSlots.Release(1)
	request := investigate.Request{Service: alerts[0].Service, BaselineOffset: subject.BaselineOffset}
	for _, alert := range alerts {
		if request.Alerts = append(request.Alerts, alert.Name); alert.Service != request.Service || alert.StartsAt.Before(subject.StormEndsAt) {
			request.Service = ""
		}
	}
	request.Alerts = listDistinct(request.Alerts)
	const maxConditionCount = 3
	for _, alert := range alerts[:min(len(alerts), maxConditionCount)] {
		if alert.Query == "" || !request.Symptom.IsZero() { // Without a symptom, the report says that the condition was not examined.
			continue
		}
		condition, err := s.options.Ruler.ExamineCondition(ctx, s.tenant, request.Service, alert.Query)
		if err != nil {
			s.options.Logger.Debug("the condition of an alert is only partly known", "tenant", s.tenant, "alert", alert.Name, "error", err)
		}
		if request.Condition == "" || !condition.Symptom.IsZero() {
			request.Symptom, request.Condition = condition.Symptom, condition.Description
		}
	}
	return s.decodeReport(s.options.Investigations.Investigate(auth.WithKeyID(ctx, subject.PinCreator), s.tenant,
		request))
}

func listDistinct(names []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(names)))
}
