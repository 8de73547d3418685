package queryapi

import (
	"context"
	"errors"
	"net/http"
	"testing"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/coverage"
	"github.com/epochstore/epochstore/internal/model"
)

// getTestCoverage fails unless the query selects one service, which lags from the start of window.
func getTestCoverage(
	_ context.Context, _ catalog.Snapshot, _ model.Signal, services []string, window model.TimeRange,
) (coverage.ReadCoverage, error) {
	if len(services) != 1 {
		return coverage.ReadCoverage{}, errors.New("a shard is unreachable")
	}
	return coverage.ReadCoverage{Status: coverage.StatusLagging, CoveredThrough: window.Start}, nil
}

func TestQueryReportsItsCoverageAndSucceedsWithout(t *testing.T) {
	for filter, expected := range map[string]string{`{"field":"service","op":"=","value":"a"}`: "lagging", "": "unknown"} {
		body := `{"signal":"metrics","start":"1970-01-01T00:00:01Z","filter":[` + filter + `]}`
		var result client.QueryResult
		result.Header = postRequest(t, newTestRouter(), "/api/v1/query", body, http.StatusOK).Header()
		if status, coveredThrough := result.GetCoverage(); status != expected || (coveredThrough.Unix() == 1) != (status == "lagging") {
			t.Errorf("filter=%s has status=%s and covered_through=%s, expected %s", filter, status, coveredThrough, expected)
		}
	}
}
