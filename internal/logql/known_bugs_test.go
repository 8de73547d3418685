package logql

import (
	"fmt"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/knownbugtest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/promquery"
	"github.com/epochstore/epochstore/internal/query/querytest"
	"github.com/epochstore/epochstore/internal/query/scan/scantest"
)

// checkQuery takes log lines and a result in the forms of TestScripts.
func checkQuery(t *testing.T, logLines, text, expected string) error {
	t.Helper()
	queries := querytest.NewStoreEngine(storeLines(t, logLines)["memtable"])
	engine := NewEngine(queries, promquery.NewEngine(queries, promquery.Options{}))
	lines, err := runQuery(t.Context(), engine, scantest.Epoch, text)
	if err != nil {
		t.Fatal(err)
	}
	if actual := strings.Join(lines, "\n"); actual != expected {
		return fmt.Errorf("%s = %q, expected %q", text, actual, expected)
	}
	return nil
}

func TestPushedUnknownServiceIsNotMatchedUnderAnEarlierEpoch(t *testing.T) {
	queries := querytest.NewStoreEngine(storeLines(t, "1 service=cart resource.service_name=unknown_service | line")["memtable"])
	engine, epoch := NewEngine(queries, promquery.NewEngine(queries, promquery.Options{})), *scantest.Epoch
	for version, expectedCount := range map[model.ClusterVersion]int{model.Version050: 1, model.Version060: 0} {
		epoch.ClusterVersion = version
		lines, err := runQuery(t.Context(), engine, &epoch, `{service_name!="unknown_service", service_name_extracted=~".+"}`)
		if err != nil || len(lines) != expectedCount {
			t.Errorf("cluster_version=%d has lines=%q and error=%v, expected %d", version, lines, err, expectedCount)
		}
	}
}

func TestPushedUnknownServiceKeepsItsLabel(t *testing.T) {
	knownbugtest.ExpectFailure(t, "logql_replaces_unknown_service", checkQuery(t,
		"1 service=unknown_service:java resource.service_name=unknown_service:java resource.k8s.pod.name=cart-0 | line",
		`sum by (service_name) (count_over_time({} [10s]))`, `{service_name="unknown_service:java"} 1 _ _`))
}
