package logql

import (
	"fmt"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/knownbugtest"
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

func TestPushedUnknownServiceKeepsItsLabel(t *testing.T) {
	knownbugtest.ExpectFailure(t, "logql_replaces_unknown_service", checkQuery(t,
		"1 service=unknown_service:java resource.service_name=unknown_service:java resource.k8s.pod.name=cart-0 | line",
		`sum by (service_name) (count_over_time({} [10s]))`, `{service_name="unknown_service:java"} 1 _ _`))
}
