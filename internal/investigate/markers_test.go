package investigate

import (
	"fmt"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
)

func TestEvidenceOmitsStalenessMarkers(t *testing.T) {
	data := newTelemetry()
	for seconds := -900; seconds < 0; seconds += 10 {
		point := blocktest.Row{"name": "kafka_consumergroup_lag", "value": selectValue(seconds >= -240, 4000.0, 40)}
		if seconds%70 == 0 {
			point["value"], point[block.ColumnFlags] = 0.0, int(block.FlagNoRecordedValue)
		}
		data.addRow(model.Metrics, testInstance{service: "kafka"}, float64(seconds)+0.123456789, point)
	}
	for _, version := range []model.ClusterVersion{model.Version040 - 1, model.Version040} {
		t.Run(fmt.Sprint(version), func(t *testing.T) {
			engine, snapshot := data.newEngine(), getTelemetrySnapshot()
			snapshot.Epoch.ClusterVersion = version
			result, err := engine.Analyze(t.Context(), snapshot, Request{})
			if err != nil || len(result.Causes) != 1 {
				t.Fatalf("result=%+v error=%v, expected one cause", result, err)
			}
			if figure := result.Causes[0].Figures[0]; figure.Baseline != 40 || figure.Current != 4000 {
				t.Errorf("figure=%+v, expected baseline=40 current=4000", figure)
			}
			for _, evidence := range result.Causes[0].Evidence {
				var request query.Request
				if err := request.UnmarshalJSON(evidence.Query); err != nil {
					t.Fatal(err)
				}
				replay, err := engine.Queries.Execute(t.Context(), snapshot, request)
				if err != nil || len(replay.Rows) != 1 || string(replay.Rows[0].JSON) != string(evidence.Rows[0]) {
					t.Errorf("query=%s has result=%+v error=%v, expected rows=%s", evidence.Query, replay, err, evidence.Rows)
				}
			}
		})
	}
}

func TestCachedEvidenceDoesNotCrossClusterVersions(t *testing.T) {
	data := newTelemetry()
	for code, rate := range map[int]float64{200: 0, 500: 50} {
		data.addCounter(testInstance{service: "payments"}, -900, blocktest.Row{"name": "http_requests_total", "attr.code": code},
			func(seconds float64) float64 { return selectValue(seconds > -300, rate, 50-rate) })
	}
	engine := data.newEngine()
	for _, version := range []model.ClusterVersion{model.Version030, model.Version040} {
		snapshot := getTelemetrySnapshot()
		snapshot.Epoch.ClusterVersion = version
		result, err := engine.Analyze(t.Context(), snapshot, Request{})
		if err != nil || len(result.Causes) != 1 {
			t.Fatalf("result=%+v error=%v, expected one cause", result, err)
		}
		row := string(result.Causes[0].Evidence[0].Rows[0])
		if strings.Contains(row, "resource_hash") != (version == model.Version040) {
			t.Errorf("cluster_version=%d has row=%s", version, row)
		}
	}
}
