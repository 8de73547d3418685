package ui_test

import (
	"net/url"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/plog"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/loadgen"
	"github.com/epochstore/epochstore/internal/model"
)

// getPastWindow returns 10 minutes of the previous day.
func getPastWindow() client.Window {
	end := time.Now().UTC().Truncate(24 * time.Hour).Add(-12 * time.Hour)
	return client.Window{Start: end.Add(-10 * time.Minute), End: end}
}

func encodeWindow(window client.Window) string {
	return url.Values{"start": {window.Start.Format(time.RFC3339)}, "end": {window.End.Format(time.RFC3339)}}.Encode()
}

// sendIncident sends the records of a fleet in window, with a fault in its last 4 minutes.
func sendIncident(t *testing.T, options client.Options, scenario loadgen.Scenario, window client.Window) loadgen.Cause {
	fleet, err := loadgen.NewFleet(loadgen.Config{
		Seed: 1, ServiceCount: 6, HostCount: 36, SeriesPerHost: 60, SpansPerSecond: 300, LogsPerSecond: 150,
	})
	requireSuccess(t, err)
	incident, err := fleet.PlanIncident(loadgen.IncidentOptions{
		Scenario: scenario, Seed: 1, Onset: model.Time(window.End.Add(-4 * time.Minute).UnixNano()),
		AffectsAllSignals: scenario == loadgen.ScenarioCanaryRelease,
	})
	requireSuccess(t, err)
	runner, err := loadgen.NewRunner(fleet,
		loadgen.RunOptions{Client: options, GenerateOptions: loadgen.GenerateOptions{
			Times:     model.TimeRange{Start: window.Start.UnixNano(), End: window.End.UnixNano()},
			Incidents: []*loadgen.Incident{incident}, CloseStreams: true,
		}})
	requireSuccess(t, err)
	requireSuccess(t, runner.Run(t.Context()))
	return incident.Causes[0]
}

func appendLog(logs plog.Logs, service, host string, timestamp time.Time, body string) plog.LogRecord {
	resource := logs.ResourceLogs().AppendEmpty()
	resource.Resource().Attributes().PutStr("service.name", service)
	resource.Resource().Attributes().PutStr("host.name", host)
	record := resource.ScopeLogs().AppendEmpty().LogRecords().AppendEmpty()
	record.SetTimestamp(pcommon.NewTimestampFromTime(timestamp))
	record.Body().SetStr(body)
	return record
}

func buildLogBatch(logs plog.Logs) client.Batch {
	body, _ := (&plog.ProtoMarshaler{}).MarshalLogs(logs) // It never fails.
	return client.Batch{StreamKey: client.StreamKey{Signal: client.Logs}, Payload: client.Payload{Body: body}}
}

func sendLogs(t *testing.T, store *client.Client, source string, logs plog.Logs, watermark time.Time) {
	batch := buildLogBatch(logs)
	batch.Source, batch.Watermark = source, watermark
	sendPayload(t, store, batch.StreamKey, batch.Payload)
}

// sendPayload returns when an epoch includes payload.
func sendPayload(t *testing.T, store *client.Client, key client.StreamKey, payload client.Payload) {
	acknowledgement, err := store.SendBatch(t.Context(), client.Batch{StreamKey: key, Sequence: 1, Payload: payload})
	requireSuccess(t, err)
	snapshot, err := store.CreateSnapshot(t.Context(), acknowledgement.CommitToken)
	requireSuccess(t, err)
	requireSuccess(t, store.ReleaseSnapshot(t.Context(), snapshot.ID))
}
