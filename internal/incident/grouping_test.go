package incident

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/client"
)

func newTransaction() *transaction {
	return &transaction{version: version{active: map[int]*state{}}, now: time.Unix(1e9, 0), isChanged: map[int]bool{}}
}

// advanceTime starts the next transaction.
func (t *transaction) advanceTime(duration time.Duration) {
	t.evictIncidents()
	t.now, t.isChanged = t.now.Add(duration), map[int]bool{}
}

func (t *transaction) newAlert(name, service string, fingerprint int) observation {
	return observation{
		IncidentAlert: client.IncidentAlert{Name: name, Service: service, StartsAt: t.now}, Fingerprint: uint32(fingerprint),
	}
}

func (t *transaction) resolveAlert(source observation) observation {
	source.EndsAt = t.now
	return source
}

// investigateDue returns the number of investigations, which find a cause in causeService unless that is empty.
func (t *transaction) investigateDue(causeService string) (count int) {
	for id := 1; id <= t.LastID; id++ {
		if current := t.active[id]; current != nil && current.isDue(t.now) {
			result := current.newExamination()
			result.report, result.findInput = &client.Investigation{ID: t.now.String()}, findTestInput
			if causeService != "" {
				result.report.Service = result.alerts[0].Service
				result.report.Causes = []client.Cause{{Service: causeService, Summary: causeService}}
			}
			t.recordInvestigation(t.edit(current), result)
			count++
		}
	}
	return count
}

func TestAlertsJoinTheRightIncident(t *testing.T) {
	changes := newTransaction()
	expectIncident := func(step string, source observation, expectedID int, expectedStatus string) {
		t.Helper()
		if id := changes.recordAlerts([]observation{source})[0]; id != expectedID || changes.active[id].summarize().Status != expectedStatus {
			t.Fatalf("%s: incident=%+v, expected id=%d and status=%s", step, changes.active[id], expectedID, expectedStatus)
		}
		changes.investigateDue("")
		changes.advanceTime(time.Minute)
	}
	first, second := changes.newAlert("Errors", "cart", 1), changes.newAlert("Errors", "cart", 2)
	expectIncident("first", first, 1, "open")
	expectIncident("second instance", second, 1, "open")
	slow := changes.newAlert("Slow", "cart", 3)
	expectIncident("same service", slow, 1, "open")
	expectIncident("other service", changes.newAlert("Errors", "ledger", 4), 2, "open")
	changes.advanceTime(4 * time.Hour)
	expectIncident("repetition", first, 1, "open")
	expectIncident("hours later", changes.newAlert("DiskFull", "ledger", 5), 3, "open")
	expectIncident("one instance ends", changes.resolveAlert(first), 1, "open")
	expectIncident("one name ends", changes.resolveAlert(second), 1, "open")
	expectIncident("all end", changes.resolveAlert(slow), 1, "resolved")
	expectIncident("overtaken notification", first, 1, "resolved")
	first = changes.newAlert("Errors", "cart", 1)
	expectIncident("recurrence", first, 1, "open")
	changes.active[1].ClosedAt = changes.now
	expectIncident("repetition after closing", first, 1, "closed")
	first = changes.newAlert("Errors", "cart", 1)
	expectIncident("recurrence after closing", first, 4, "open")
	expectIncident("its end", changes.resolveAlert(first), 4, "resolved")
	changes.advanceTime(joinWindow)
	expectIncident("late recurrence", changes.newAlert("Errors", "cart", 1), 5, "open")
}

func TestIncidentsWithOneCauseMergeIntoTheEditedOne(t *testing.T) {
	changes := newTransaction()
	alerts := []observation{changes.newAlert("Errors", "a", 1), changes.newAlert("Errors", "b", 2), changes.newAlert("Errors", "c", 3)}
	changes.recordAlerts(alerts)
	changes.active[2].Entries = []entry{{}}
	changes.investigateDue("ledger")
	changes.advanceTime(time.Minute)
	if ids := changes.recordAlerts(alerts); !slices.Equal(ids, []int{2, 2, 2}) || len(changes.isChanged) > 0 {
		t.Errorf("ids=%v and changed=%v, expected the unchanged incident 2 for all", ids, changes.isChanged)
	}
}

func TestStormCausesFewIncidentsAndInvestigations(t *testing.T) {
	changes, investigationCount := newTransaction(), 0
	var alerts []observation
	for index := range 3000 { // 10 a second.
		alerts = append(alerts, changes.newAlert("Errors", fmt.Sprint("service-", index), index))
		changes.recordAlerts(alerts[index:])
		investigationCount += changes.investigateDue("")
		changes.advanceTime(100 * time.Millisecond)
	}
	changes.advanceTime(time.Hour)
	changes.recordAlerts(alerts)
	const maxCount = maxOpenedCount*maxAttemptCount + int(5*time.Minute/investigationInterval)
	storm := changes.active[changes.LastID]
	if changes.LastID != maxOpenedCount+1 || investigationCount > maxCount || len(storm.Alerts) != maxAlertCount+1 {
		t.Errorf("incident_count=%d, investigation_count=%d and alert_count=%d", changes.LastID, investigationCount, len(storm.Alerts))
	}
	for index := range alerts[1:] {
		alerts[index] = changes.resolveAlert(alerts[index])
	}
	if changes.recordAlerts(alerts); changes.active[storm.ID].summarize().Status != client.IncidentOpen {
		t.Error("the incident is resolved, although its last alert fires")
	}
}
