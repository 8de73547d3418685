package incident

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/auth"
	"github.com/epochstore/epochstore/internal/investigate"
	"github.com/epochstore/epochstore/internal/ruler"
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
	result := subject.newExamination()
	result.findInput = s.findConditionInput
	running.err = s.investigateAlerts(subject, result)
	if running.report = result.report; running.err != nil {
		s.options.Logger.Warn("the investigation of an incident failed", "tenant", s.tenant, "incident", subject.ID, "error", running.err)
	}
	if _, err := s.commit(s.ctx, func(ctx context.Context, t *transaction) error {
		current, err := s.resolveIncident(ctx, &t.version, subject.ID)
		if err == nil {
			if current.ID != subject.ID { // It has been merged.
				result.episode = current.Episode
			}
			t.recordInvestigation(t.edit(current), result)
		}
		return err
	}); err != nil { // It is still due, and runs again after the next notification.
		running.err = err
	}
}

func (s *tenantStore) findConditionInput(query string) ruler.ConditionInput {
	return s.options.Ruler.FindConditionInput(s.tenant, query)
}

// lacksCause reports whether another investigation can change the annotation of alert.
func lacksCause(alert alertState) bool {
	return alert.isFiring() && !alert.HasCause && alert.getKey() != overflowKey
}

// newExamination takes the alerts that have not been investigated, or else those that lack a cause, or else all. A
// request names only one condition, so each repetition starts with another alert.
func (s *state) newExamination() *examination {
	latest, _ := s.splitAlerts()
	alerts := slices.DeleteFunc(slices.Clone(latest), func(alert alertState) bool { return alert.IsInvestigated })
	if len(alerts) == 0 {
		alerts = slices.DeleteFunc(slices.Clone(latest), func(alert alertState) bool { return !lacksCause(alert) })
	}
	if len(alerts) == 0 {
		alerts = latest
	}
	first := s.AttemptCount % max(len(alerts), 1)
	return &examination{alerts: slices.Concat(alerts[first:], alerts[:first]), episode: s.Episode}
}

func (t *transaction) recordInvestigation(current *state, result *examination) {
	for index := range result.alerts {
		if episode := current.findEpisode(&result.alerts[index]); episode != nil {
			episode.IsInvestigated, episode.Cause = true, cmp.Or(episode.Cause, failureText)
		}
	}
	if result.report != nil {
		current.addReport(result, t.now)
	}
	current.InvestigatedAt, current.DueAt = t.now, time.Time{}
	switch {
	case !current.ClosedAt.IsZero():
		return
	case slices.ContainsFunc(current.Alerts, func(alert alertState) bool { return !alert.IsInvestigated }):
		current.scheduleInvestigation(t.now)
	case current.AttemptCount+1 < maxAttemptCount && slices.ContainsFunc(current.Alerts, lacksCause):
		current.AttemptCount++
		current.scheduleInvestigation(t.now)
	}
	if current.getCauseService() != "" {
		t.mergeByCause(current)
	}
}

// investigateAlerts sets the report and the condition of result.
func (s *tenantStore) investigateAlerts(subject *state, result *examination) (err error) {
	defer admission.RecoverPanic(&err)
	ctx, finish := s.startWork(s.tenant, jobTimeout)
	defer finish()
	if err := s.tenantJobSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.tenantJobSlots.Release(1)
	if err := s.jobSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.jobSlots.Release(1)
	alerts := result.alerts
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
			request.Symptom, request.Condition, result.condition = condition.Symptom, condition.Description, alert.Query
		}
	}
	ctx = auth.WithKeyID(ctx, subject.PinCreator)
	result.report, err = s.decodeReport(s.options.Investigations.Investigate(ctx, s.tenant, request))
	return err
}

func listDistinct(names []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(names)))
}
