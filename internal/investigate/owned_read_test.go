package investigate

import (
	"encoding/json"
	"testing"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/query/querytest"
	"github.com/epochstore/epochstore/internal/rollup"
	"github.com/epochstore/epochstore/internal/wire"
)

func TestCachedEvidenceDoesNotOutlastAnUpgrade(t *testing.T) {
	queries := querytest.NewEngine([]*block.Block{blocktest.Build(testTenant, model.Metrics,
		blocktest.Row{"name": "up", "value": 1, "attr.__replica__": "a"},
		blocktest.Row{"name": "up", "value": 1, "attr.__replica__": "b"})})
	engine := NewEngine(EngineOptions{Queries: queries, Rollups: rollup.NewMemoryReader(queries)})
	for version, expectedCount := range map[model.ClusterVersion]float64{model.Version040: 2, model.Version050: 1} {
		snapshot := getTelemetrySnapshot()
		snapshot.Epoch.Number, snapshot.Epoch.ClusterVersion = model.EpochNumber(version), version
		var rows []query.Row
		encodedRows, err := reader{engine, snapshot}.executeQuery(t.Context(),
			json.RawMessage(`{"signal": "metrics", "aggregates": [{"op": "count"}]}`))
		if err == nil {
			err = wire.Unmarshal(encodedRows, &rows)
		}
		if err != nil || rows[0].Values[0] != expectedCount {
			t.Errorf("cluster_version=%d: rows=%v, error=%v; expected count=%v", version, rows, err, expectedCount)
		}
	}
}
