package incident

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/auth"
	"github.com/epochstore/epochstore/internal/coverage"
	"github.com/epochstore/epochstore/internal/investigate"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/ruler"
)

const (
	anomalyAlertName   = "ServiceDegraded"
	maxAnomalyInterval = 30 * time.Second
	// An anomaly's alert ends after recoveryCheckCount consecutive checks without it, and is sent as resolved as often.
	recoveryCheckCount = 4
	// anomalyWindow is the time whose records show an anomaly.
	anomalyWindow = 5 * time.Minute
)

// anomalyAlerts has the alerts that no rule defines, by service.
type anomalyAlerts map[string]*anomalyAlert

type anomalyAlert struct {
	ruler.Notification
	absenceCount int
}

func (a anomalyAlerts) fireAlert(service, summary string, startTime time.Time) {
	if previous := a[service]; previous != nil && previous.EndsAt.IsZero() {
		startTime = previous.StartsAt
	}
	a[service] = &anomalyAlert{Notification: ruler.Notification{
		Labels:      map[string]string{labels.AlertName: anomalyAlertName, "service": service, "severity": "warning"},
		Annotations: map[string]string{"summary": summary}, StartsAt: startTime,
	}}
}

// applyCheck returns the alerts to send. That of a service whose records are late keeps its state.
func (a anomalyAlerts) applyCheck(anomalies []investigate.Anomaly, isLate map[string]bool, now time.Time) (result []ruler.Notification) {
	for service, alert := range a {
		if !isLate[service] || !alert.EndsAt.IsZero() {
			alert.absenceCount++
		}
	}
	for _, anomaly := range anomalies {
		a.fireAlert(anomaly.Service, anomaly.Summary, now)
	}
	maps.DeleteFunc(a, func(_ string, alert *anomalyAlert) bool { return alert.absenceCount >= 2*recoveryCheckCount })
	for _, service := range slices.Sorted(maps.Keys(a)) {
		if alert := a[service]; alert.absenceCount == recoveryCheckCount {
			alert.EndsAt = now
		}
		result = append(result, a[service].Notification)
	}
	return result
}

// watchAnomalies sends an alert for each clear anomaly of tenant while this node is its owner, until ctx ends.
func (s *Service) watchAnomalies(ctx context.Context, tenant string) {
	var alerts anomalyAlerts
	delivery := s.options.Ruler.NewDelivery(tenant, s.AnnotateAlerts)
	for admission.Sleep(ctx, min(s.options.Config.Rules.EvaluationInterval, maxAnomalyInterval)) == nil {
		if !s.isOwner(tenant) {
			alerts = nil
		} else if alerts == nil {
			alerts = s.getStore(tenant).loadAnomalyAlerts(ctx)
		}
		if alerts == nil {
			continue
		}
		anomalies, isLate, err := s.checkTenant(tenant, slices.Sorted(maps.Keys(alerts)))
		if err != nil {
			s.options.Logger.Warn("the check for anomalies failed", "tenant", tenant, "error", err)
			for service := range alerts {
				isLate[service] = true
			}
		}
		now := s.getTime()
		delivery.Send(ctx, alerts.applyCheck(anomalies, isLate, now), now)
	}
}

// loadAnomalyAlerts returns those that the previous owner left firing, or nil after an error.
func (s *tenantStore) loadAnomalyAlerts(ctx context.Context) anomalyAlerts {
	source, err := s.getVersion(ctx)
	if err != nil {
		return nil
	}
	alerts := anomalyAlerts{}
	for _, current := range source.listActive() {
		for _, alert := range current.Alerts {
			if alert.Name == anomalyAlertName && alert.Query == "" && alert.EndsAt.IsZero() {
				alerts.fireAlert(alert.Service, alert.Summary, alert.StartsAt)
				// If its service has a mask, it resolves. An anomaly that continues then fires again.
				alerts[alert.Service].EndedFingerprints = slices.Collect(maps.Keys(alert.EndTimes))
			}
		}
	}
	return alerts
}

// checkTenant returns the current anomalies, and which of services lack records.
func (s *Service) checkTenant(tenant string, services []string) (anomalies []investigate.Anomaly, isLate map[string]bool, err error) {
	isLate = map[string]bool{}
	defer admission.RecoverPanic(&err)
	ctx, finish := s.startWork(tenant, maxAnomalyInterval)
	defer finish()
	snapshot, err := s.options.Control.Pin(auth.WithKeyID(ctx, storeKeyID), tenant, nil)
	if err != nil {
		return nil, isLate, err
	}
	defer func() { _ = s.options.Control.Release(s.ctx, tenant, snapshot.ID) }() // Otherwise its lease ends it.
	if anomalies, err = s.options.Investigations.ListAnomalies(ctx, snapshot); err != nil || len(services) == 0 {
		return anomalies, isLate, err
	}
	window := model.TimeRange{Start: snapshot.Epoch.SealedAt - int64(anomalyWindow), End: snapshot.Epoch.SealedAt}
	coverages, err := s.options.Coverage.GetWindowCoverage(ctx, snapshot, services, window)
	for index := range coverages {
		if coverages[index].Status > coverage.StatusNotYetDue {
			isLate[coverages[index].Service] = true
		}
	}
	return anomalies, isLate, err
}
