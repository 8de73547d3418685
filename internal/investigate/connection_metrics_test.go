package investigate

import (
	"fmt"
	"testing"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/semconv"
)

// analyzeConnections has a limit of 50 connections, and a series for each of laterCounts, its value from second -600.
// The series have the types that remote write without metadata stores.
func analyzeConnections(t *testing.T, useName, state, limitName string, laterCounts ...float64) *report.Result {
	t.Helper()
	data := newTelemetry()
	data.addGauge("up", 0, 0, func(float64) float64 { return 1 })
	data.addGauge(limitName, 0, 0, func(float64) float64 { return 50 })
	for seconds := -1799.0; seconds < 0; seconds += 15 {
		for index, laterCount := range laterCounts {
			row := blocktest.Row{
				"name": useName, "attr.state": state, "attr.datname": fmt.Sprint("db-", index), "remote_write": true,
				"value": newStep(-600, min(10, laterCount), laterCount)(seconds),
			}
			if semconv.HasCounterSuffix([]byte(useName)) {
				row["kind"], row["temporality"], row["monotonic"] = block.Sum, block.Cumulative, true
			}
			data.addRow(model.Metrics, testInstance{service: "payments"}, seconds, row)
		}
	}
	return data.analyzeAt(t, 0, Request{})
}

func TestFullConnectionPoolsAreSymptoms(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		useName, state, limitName string
		laterCounts               []float64
		isFull                    bool
	}{
		{"db_client_connection_count", "used", "db_client_connection_max", []float64{50}, true},
		{"db_client_connection_count", "used", "db_client_connection_max", []float64{30}, false},
		{"db_client_connection_count", "idle", "db_client_connection_max", []float64{50}, false},
		{"pg_stat_activity_count", "active", "pg_settings_max_connections", []float64{50}, true},
		{"pg_stat_activity_count", "idle", "pg_settings_max_connections", []float64{48, 1, 0, 0}, true},
		{"pg_stat_activity_count", "idle", "pg_settings_max_connections", []float64{30, 1, 0, 0}, false},
		{"pg_stat_database_numbackends", "", "pg_settings_max_connections", []float64{48, 1, 0, 0}, true},
		{"pg_stat_database_numbackends", "", "pg_settings_max_wal_senders", []float64{48}, false},
	} {
		result := analyzeConnections(t, testCase.useName, testCase.state, testCase.limitName, testCase.laterCounts...)
		if err := compareFirstCause(result, "payments resource"); testCase.isFull && err != nil ||
			!testCase.isFull && result.Verdict != report.VerdictNoAnomaly {
			t.Errorf("%+v: verdict=%s summary=%q", testCase, result.Verdict, result.Summary)
		}
	}
}
