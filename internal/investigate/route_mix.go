package investigate

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/semconv"
)

// routeFields are the usual labels of the endpoint in request histograms.
var routeFields = []string{
	"attr.http.route", "attr.http_route", "attr.route", "attr.uri", "attr.handler", "attr.path", "attr.endpoint",
	"attr.rpc.method", "attr.rpc_method", "attr.grpc_method", "attr.span.name", "attr.span_name",
}

// hasRouteMix reports whether the shares of the routes of a metric can account for symptom.
func hasRouteMix(symptom *detect.Symptom) bool {
	isLatency := symptom.Kind == detect.Latency && symptom.Measure == detect.MeasureObservationMean
	isLoss := symptom.Kind == detect.Throughput && symptom.Measure == detect.MeasureRate && symptom.Current > 0
	isShare := symptom.Measure == detect.MeasureShare && symptom.Signal == model.Metrics && !symptom.IsOutcome()
	return (isLatency || isLoss || isShare) &&
		!symptom.IsOfBusiestInstance && !symptom.IsProvisional && !symptom.IsOutbound
}

// weighRouteMix discounts the part of a mean latency, of a share, or of a lost rate, in a metric that the shares of its
// routes account for. The rollups have only the sum of the routes.
func (a *verificationStage) weighRouteMix(ctx context.Context, symptom *detect.Symptom) error {
	if !hasRouteMix(symptom) {
		return nil
	}
	queries := report.PlanMetricQueries(a.scope, symptom)
	var requests [len(queries)]query.Request
	for window := range queries {
		if queries[window].Times.IsEmpty() {
			return nil
		}
		requests[window] = queries[window].BuildRequest(routeFields...)
		requests[window].Limit = query.MaxLimit
	}
	rows, err := a.queryOwner(ctx, symptom.Service, requests[:]...)
	if err != nil || max(len(rows[0]), len(rows[1])) >= query.MaxLimit {
		return err
	}
	getLevel := func(share float64) float64 {
		return symptom.Baseline + float64(share*(symptom.Current-symptom.Baseline))
	}
	if symptom.Kind == detect.Throughput {
		symptom.Discount(getLevel(computeProbeShare(queries, rows)))
		return nil
	}
	share, displacingShare := computeRouteShares(queries, rows)
	remainder := symptom.Shift
	remainder.Discount(getLevel(share + displacingShare))
	symptom.Discount(getLevel(share))
	symptom.CanBeNewMix = displacingShare > 0 && remainder.Effect < 1
	return nil
}

func getRouteLabels(row query.Row) []any { return row.Group[len(row.Group)-len(routeFields):] }

func isProbeRow(row query.Row) bool {
	return slices.ContainsFunc(getRouteLabels(row), func(label any) bool {
		route, _ := label.(string)
		return semconv.IsProbe(route)
	})
}

// computeProbeShare returns the share of the fall of a rate that is one of probes.
func computeProbeShare(queries [2]report.MetricQuery, rows [][]query.Row) float64 {
	var rates, probeRates [len(queries)]float64
	for window := range queries {
		probeRows := slices.DeleteFunc(slices.Clone(rows[window]), func(row query.Row) bool { return !isProbeRow(row) })
		if rates[window], _ = queries[window].ComputeLevel(rows[window]); len(probeRows) > 0 {
			probeRates[window], _ = queries[window].ComputeLevel(probeRows)
		}
	}
	return (probeRates[0] - probeRates[1]) / (rates[0] - rates[1])
}

// hasWorseRoute reports whether the mean duration or the share of one route has clearly risen.
func hasWorseRoute(symptom *detect.Symptom, baseline, current changepoint.Sample) bool {
	const maxRouteRatio, minZ = 1.35, 4
	if symptom.Kind != detect.Latency {
		return detect.HasMoreFailures(baseline, current)
	}
	// The deviation of a duration is taken to be its mean.
	relativeError := math.Sqrt(1/current.Weight + 1/baseline.Weight)
	return current.GetLevel() > baseline.GetLevel()*(maxRouteRatio+float64(minZ*relativeError))
}

// computeRouteShares returns the share of the rise of a mean duration or a share that is due to more requests of slow or
// failing routes. It returns 0 if a route has clearly become worse itself. Failures, and routes without their
// usual successes, explain nothing once they displace the usual requests. displacingShare is that of the new routes, or of
// those with their usual successes, that have done so.
func computeRouteShares(queries [2]report.MetricQuery, rows [][]query.Row) (share, displacingShare float64) {
	symptom := queries[0].Symptom
	rowsByRoute := [len(queries)]map[string][]query.Row{{}, {}}
	for window := range rows {
		for _, row := range rows[window] {
			route := fmt.Sprintf("%q", getRouteLabels(row))
			rowsByRoute[window][route] = append(rowsByRoute[window][route], row)
		}
	}
	usualMean, usualCount := queries[0].ComputeLevel(rows[0])
	currentMean, currentCount := queries[1].ComputeLevel(rows[1])
	// Probes do not show how long other requests take.
	requestMean, requestCount := queries[0].ComputeLevel(slices.DeleteFunc(slices.Clone(rows[0]), isProbeRow))
	getRate := func(window int, count float64) float64 {
		return count / float64(queries[window].Times.End-queries[window].Times.Start)
	}
	demandRatio := getRate(1, currentCount) / getRate(0, usualCount)
	hasLostSuccesses := symptom.Kind != detect.Latency &&
		detect.HaveDisplacedSuccesses(usualMean, currentMean, demandRatio)
	var expectedMean, newRise, newShare, displacingRise float64
	for _, route := range slices.Sorted(maps.Keys(rowsByRoute[1])) {
		currentRouteMean, count := queries[1].ComputeLevel(rowsByRoute[1][route])
		routeMean, baselineCount := queries[0].ComputeLevel(rowsByRoute[0][route])
		before := changepoint.Sample{Sum: routeMean * baselineCount, Weight: baselineCount}
		after := changepoint.Sample{Sum: currentRouteMean * count, Weight: count}
		switch {
		case count == 0:
			continue
		case baselineCount == 0 && requestCount == 0:
			if routeMean = usualMean; symptom.Kind == detect.Latency {
				routeMean = currentRouteMean
			}
		case baselineCount == 0:
			routeMean = requestMean
			if len(rowsByRoute[1]) > len(rowsByRoute[0]) && detect.IsNewOperation(count/currentCount, usualCount) {
				newRise, newShare = newRise+(currentRouteMean-routeMean)*count/currentCount, newShare+count/currentCount
			}
		case hasWorseRoute(symptom, before, after):
			return 0, 0
		case hasLostSuccesses && !detect.KeepsSuccesses(before, after):
			routeMean = usualMean
		case hasLostSuccesses && symptom.Kind == detect.Failures:
			displacingRise, routeMean = displacingRise+(routeMean-usualMean)*count/currentCount, usualMean
		}
		expectedMean += routeMean * count / currentCount
	}
	if symptom.Kind == detect.Latency && detect.HaveDisplacedOperations(newShare, demandRatio) {
		displacingRise = newRise
	} else if symptom.Kind == detect.Latency {
		expectedMean += newRise // A new route can take any time, but should not fail.
	}
	return (expectedMean - usualMean) / (currentMean - usualMean), displacingRise / (currentMean - usualMean)
}
