package investigate

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/investigate/report"
)

func TestEvidenceOfManySeriesHasTheBadHostAndNoFigureOfTheOthers(t *testing.T) {
	t.Parallel()
	const hostCount, routeCount, badIndex = 10, 60, 9
	data := newTelemetry()
	for index := range hostCount * routeCount {
		instance := testInstance{service: "payments", index: index / routeCount}
		for _, code := range []int{200, 500} {
			row := blocktest.Row{"name": "http_requests_total", "attr.code": code, "attr.route": index % routeCount}
			data.addCounter(instance, -900, row, func(seconds float64) float64 {
				isFailing := seconds > -300 && instance.index == badIndex
				return selectValue(isFailing == (code == 500), 20.0, 0)
			})
		}
	}
	result := data.analyze(t, Request{})
	checkCauses(t, result, fmt.Sprintf("payments host map[host.name:payments-%d]", badIndex))
	cause := result.Causes[0]
	if len(cause.Figures) > 0 {
		t.Errorf("figures=%+v, expected none from the first hosts", cause.Figures)
	}
	if !slices.ContainsFunc(cause.Evidence, func(evidence report.Evidence) bool {
		return strings.Contains(fmt.Sprintf("%s", evidence.Rows), fmt.Sprint("payments-", badIndex))
	}) {
		t.Error("no evidence has a row of the bad host")
	}
}
