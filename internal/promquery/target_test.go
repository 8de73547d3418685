package promquery

import (
	"testing"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/model"
)

func TestWorkersOfOneHostHaveSeparateSeries(t *testing.T) {
	var rows []blocktest.Row
	for worker, initialCount := range []int{50_000, 1000} {
		for seconds := 3 * worker; seconds < 600; seconds += 15 {
			rows = append(rows, blocktest.Row{
				"time": seconds * 1e9, "resource.k8s.deployment.name": "web", "host": "a", "resource.process.pid": 101 +
					worker,
				"name": "orders", "kind": block.Sum, "monotonic": true, "temporality": block.Cumulative,
				"value": initialCount + seconds,
			})
		}
	}
	store := newTestStore(blocktest.Build(testTenant, model.Metrics, rows...))
	const expression, expected = `round(sum(rate(orders_total{job="web"}[5m])), 0.01)`, "{} => 2 @[600000]"
	steps := Steps{Start: 600_000, End: 600_000}
	actual, _, err := newTestReader(newTestEngine(store)).Evaluate(t.Context(), expression, steps, 0)
	if err != nil || actual.String() != expected {
		t.Errorf("%s = %v, %v; expected %s", expression, actual, err, expected)
	}
}

func TestDerivedLabelsHideNoPointAttribute(t *testing.T) {
	for _, testCase := range []struct{ resourceKey, attributeKey, expected string }{
		{"host.name", "instance", `{host_name="a", instance="first"}`},
		{"host.id", "instance", `{exported_instance="first", instance="a"}`},
		{"k8s.deployment.name", "job", `{exported_job="first", job="a", k8s_deployment_name="a"}`},
		{"team", "job", `{job="first"}`},
	} {
		var rows []blocktest.Row
		for index, attribute := range []string{"first", "second"} {
			rows = append(rows, blocktest.Row{"time": int(1e9), "name": "m", "value": index,
				"resource." + testCase.resourceKey: "a", "attr." + testCase.attributeKey: attribute})
		}
		for _, text := range []string{"m * 1 == 0", "m" + testCase.expected + " * 1", "min without () (m) == 0"} {
			actual, _, err := newTestReader(newRowEngine(rows)).Evaluate(t.Context(), text,
				Steps{Start: 1000, End: 1000}, 0)
			if expected := testCase.expected + " => 0 @[1000]"; err != nil || actual.String() != expected {
				t.Errorf("%s = %v, %v; expected %s", text, actual, err, expected)
			}
		}
	}
}

func TestResourceWithOnlyAnIdentityHasNoTargetInfo(t *testing.T) {
	engine := newRowEngine([]blocktest.Row{
		{"time": int(1e9), "name": "m", "value": 5, "service": "bare", "resource.service.instance.id": "1"},
		{"time": int(1e9), "name": "m", "value": 5, "service": "described", "resource.team": "a"},
	})
	const text, expected = `sum by (job) ({job!=""})`, "{job=\"bare\"} => 5 @[1000]\n{job=\"described\"} => 6 @[1000]"
	actual, _, err := newTestReader(engine).Evaluate(t.Context(), text, Steps{Start: 1000, End: 1000}, 0)
	if err != nil || actual.String() != expected {
		t.Errorf("result=%v, error=%v; expected %s", actual, err, expected)
	}
}
