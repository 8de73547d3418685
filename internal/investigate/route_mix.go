package investigate

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/query"
)

// routeFields are the usual labels of the endpoint in request histograms.
var routeFields = []string{
	"attr.http.route", "attr.http_route", "attr.route", "attr.uri", "attr.handler", "attr.path", "attr.endpoint",
	"attr.rpc.method", "attr.rpc_method", "attr.grpc_method", "attr.span.name", "attr.span_name",
}

// isRouteMixChange reports whether symptom is a mean latency or a lost rate in a metric that only the shares of its
// routes account for. The rollups have only the sum of the routes.
func (a *analysis) isRouteMixChange(ctx context.Context, symptom *detect.Symptom) (bool, error) {
	isLatency := symptom.Kind == detect.Latency && symptom.Measure == detect.MeasureObservationMean
	isLoss := symptom.Kind == detect.Throughput && symptom.Measure == detect.MeasureRate && symptom.Current > 0
	if !isLatency && !isLoss || symptom.IsOfBusiestInstance || symptom.IsProvisional || symptom.IsOutbound {
		return false, nil
	}
	queries := report.PlanMetricQueries(a.scope, symptom)
	var requests [len(queries)]query.Request
	for window := range queries {
		if queries[window].Times.IsEmpty() {
			return false, nil
		}
		requests[window] = queries[window].BuildRequest(routeFields...)
		requests[window].Limit = query.MaxLimit
	}
	rows, err := a.queryOwner(ctx, symptom.Service, requests[:]...)
	if err != nil || max(len(rows[0]), len(rows[1])) >= query.MaxLimit {
		return false, err
	}
	if isLoss {
		return isLossOfHealthChecks(queries, rows), nil
	}
	return isMeanDueToRoutes(queries, rows), nil
}

func getRouteLabels(row query.Row) []any { return row.Group[len(row.Group)-len(routeFields):] }

// isLossOfHealthChecks reports whether the baseline has health checks, and the other routes keep their rate.
func isLossOfHealthChecks(queries [2]report.MetricQuery, rows [][]query.Row) bool {
	var otherRates [len(queries)]float64
	hasHealthChecks := false
	for window := range queries {
		otherRows := slices.DeleteFunc(slices.Clone(rows[window]), func(row query.Row) bool {
			return slices.ContainsFunc(getRouteLabels(row), func(label any) bool {
				route, _ := label.(string)
				return detect.IsHealthCheckName(route)
			})
		})
		hasHealthChecks = hasHealthChecks || window == 0 && len(otherRows) < len(rows[window])
		otherRates[window], _ = queries[window].ComputeLevel(otherRows)
	}
	return hasHealthChecks && otherRates[0] > 0 && otherRates[1] >= detect.MinRemainingShare*otherRates[0]
}

// isMeanDueToRoutes reports whether slow routes have a larger share of the requests, and each route takes about as
// long as before.
func isMeanDueToRoutes(queries [2]report.MetricQuery, rows [][]query.Row) bool {
	const minMixRatio, maxRemainingRatio, maxRouteRatio, minZ = 1.3, 1.25, 1.35, 4
	rowsByRoute := [len(queries)]map[string][]query.Row{{}, {}}
	for window := range rows {
		for _, row := range rows[window] {
			route := fmt.Sprintf("%q", getRouteLabels(row))
			rowsByRoute[window][route] = append(rowsByRoute[window][route], row)
		}
	}
	usualMean, _ := queries[0].ComputeLevel(rows[0])
	currentMean, currentCount := queries[1].ComputeLevel(rows[1])
	var expectedMean float64
	for _, route := range slices.Sorted(maps.Keys(rowsByRoute[1])) {
		currentRouteMean, count := queries[1].ComputeLevel(rowsByRoute[1][route])
		routeMean, baselineCount := queries[0].ComputeLevel(rowsByRoute[0][route])
		if baselineCount == 0 {
			routeMean = usualMean
		} else if currentRouteMean > routeMean*(maxRouteRatio+minZ*math.Sqrt(1/count+1/baselineCount)) {
			return false // The deviation of a duration is taken to be its mean.
		}
		expectedMean += routeMean * count / currentCount
	}
	return expectedMean >= minMixRatio*usualMean && currentMean < maxRemainingRatio*expectedMean
}
