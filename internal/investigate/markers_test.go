package investigate

import (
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
	engine, snapshot := data.newEngine(), getTelemetrySnapshot()
	snapshot.Epoch.ClusterVersion = model.MaxClusterVersion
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
}
