package investigate

import (
	"context"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
)

// Anomaly is the worst symptom of a service.
type Anomaly struct {
	Service string
	Kind    detect.Kind
	Signal  model.Signal
	Onset   time.Time
	// Severity and Evidence are those of the detect.Symptom.
	Severity, Evidence float64
	Summary            string
}

// ListAnomalies returns the services with degradation that is going on and beyond chance in the whole tenant, the worst
// first. Without a fresh record, it runs the part of a fleet-wide search that needs only the rollups.
func (e *Engine) ListAnomalies(ctx context.Context, snapshot catalog.Snapshot) ([]Anomaly, error) {
	r := reader{e, snapshot}
	if record, err := r.loadRecord(ctx); err != nil {
		return nil, err
	} else if record != nil && !r.isRecordStale() {
		return listAnomalies(record.GetScope(record.Fleet, "")), nil
	}
	details := &detectionStage{coverageStage: &coverageStage{screenStage: newScreenStage(r, Request{})}}
	onsets := &onsetStage{details}
	for _, step := range [...]func(context.Context) error{
		details.screenScope, details.loadCoverage, details.boundMissingTraffic, details.examineScope, onsets.weighDailyRecurrences,
	} {
		if err := step(ctx); err != nil {
			return nil, err
		}
	}
	onsets.removeUndatedSymptoms()
	details.removeSymptomsOfEmptyWindow()
	details.scope.SelectSymptoms()
	if err := onsets.removeLossesOfCallees(ctx); err != nil || details.windows.current.End < snapshot.Epoch.SealedAt-defaultCurrentNanos {
		return nil, err // Without recent records, the window is that of the last ones.
	}
	(&recoveryStage{details.scope, details.windows}).shareRecoveries()
	return listAnomalies(details.scope), nil
}

func listAnomalies(scope *localize.Scope) (anomalies []Anomaly) {
	for _, symptom := range scope.ListSymptoms() {
		if symptom.IsSelected && symptom.IsOngoing && !symptom.IsProvisional && !symptom.IsWarning && !symptom.IsDiluted &&
			!slices.ContainsFunc(anomalies, func(other Anomaly) bool { return other.Service == symptom.Service }) {
			event := report.NewEvent(scope, symptom)
			anomalies = append(anomalies, Anomaly{
				Service: symptom.Service, Kind: symptom.Kind, Signal: symptom.Signal, Onset: event.Time,
				Severity: symptom.Severity, Evidence: symptom.Evidence, Summary: event.Summary,
			})
		}
	}
	return anomalies
}
