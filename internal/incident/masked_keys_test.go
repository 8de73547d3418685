package incident

import (
	"testing"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/redact"
	"github.com/epochstore/epochstore/internal/ruler"
)

func (t *transaction) expectStatuses(test *testing.T, expected ...string) {
	test.Helper()
	if t.LastID != len(expected) {
		test.Fatalf("incident_count=%d, expected %d", t.LastID, len(expected))
	}
	for index, status := range expected {
		if actual := t.active[index+1].summarize().Status; actual != status {
			test.Errorf("incident id=%d has status=%s, expected %s", index+1, actual, status)
		}
	}
}

func TestAlertsResolveAfterTheirServicesGetOneMask(t *testing.T) {
	for _, isOneIncident := range []bool{false, true} {
		changes := newTransaction()
		alerts := []observation{changes.newAlert("Slow", "ledger", 1), changes.newAlert("Slow", "cards", 2)}
		if changes.recordAlerts(alerts[:1]); isOneIncident {
			changes.active[1].StormEndsAt = changes.now.Add(stormDuration)
		}
		changes.recordAlerts(alerts[1:])
		for _, current := range changes.active {
			for index := range current.Alerts {
				current.Alerts[index].Service = redact.Mask
			}
		}
		changes.advanceTime(time.Minute)
		changes.recordAlerts([]observation{changes.resolveAlert(alerts[0]), alerts[1]})
		if isOneIncident {
			changes.expectStatuses(t, client.IncidentOpen)
		} else {
			changes.expectStatuses(t, client.IncidentResolved, client.IncidentOpen)
		}
		changes.recordAlerts([]observation{changes.resolveAlert(alerts[1])})
		changes.expectStatuses(t, []string{client.IncidentResolved, client.IncidentResolved}[:changes.LastID]...)
	}
}

func TestOnlyAMaskMakesAFingerprintIdentifyAnAlert(t *testing.T) {
	for service, expected := range map[string]string{redact.Mask: client.IncidentResolved, "cards": client.IncidentOpen} {
		changes := newTransaction()
		changes.recordAlerts([]observation{changes.newAlert("Slow", "ledger", 1)})
		other := changes.newAlert("Slow", service, 1)
		changes.advanceTime(time.Minute)
		changes.recordAlerts([]observation{changes.resolveAlert(other)})
		changes.expectStatuses(t, expected)
	}
}

func TestResolutionEndsTheFingerprintFromBeforeAMask(t *testing.T) {
	for fingerprint, expected := range map[uint32]string{1: client.IncidentResolved, 3: client.IncidentOpen} {
		changes := newTransaction()
		plain, masked := changes.newAlert("Slow", "ledger", 1), changes.newAlert("Slow", "ledger", 2)
		changes.recordAlerts([]observation{plain, masked})
		changes.advanceTime(time.Minute)
		changes.recordAlerts(appendMaskedResolutions([]observation{changes.resolveAlert(masked)},
			[]ruler.Notification{{EndedFingerprints: []uint32{2, fingerprint}}}))
		changes.expectStatuses(t, expected)
	}
}
