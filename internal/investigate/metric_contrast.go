package investigate

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/investigate/attribution"
	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/detect/metrics"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/semconv"
)

// contrastCandidate compares the affected records or instances of candidate with the others.
func (a *contrastStage) contrastCandidate(
	ctx context.Context, candidate *localize.Candidate,
) (contrast attribution.Contrast, err error) {
	symptom := candidate.GetSymptom()
	mechanisms := a.listDoubtfulMechanisms(candidate)
	var instances []*instanceLevels
	err = admission.CallAll(ctx, func(ctx context.Context) (err error) {
		if symptom.Signal == model.Metrics && symptom.Kind != detect.Throughput && symptom.Name != "" {
			contrast, err = a.contrastInstances(ctx, symptom)
		} else {
			contrast, err = a.contrastRecords(ctx, candidate)
		}
		return err
	}, func(ctx context.Context) (err error) {
		if len(mechanisms) > 0 {
			instances, err = a.readInstanceLevels(ctx, &mechanisms[0])
		}
		return err
	})
	if err == nil {
		contrast = a.preferSegment(candidate, contrast)
		verifyMechanisms(mechanisms, instances, contrast)
	}
	return contrast, err
}

// instanceLevels is the level of a metric symptom on one instance, in the baseline and then in the current window.
type instanceLevels struct {
	attributes      []any // Indexed like semconv.PlacementKeys.
	version         string
	rows            [2][]query.Row
	times           model.TimeRange // Of the points in rows, for a total rate.
	levels, weights [2]float64
	// change is that of the level, as a share of the greatest change on any instance.
	change float64
}

func (l *instanceLevels) getHost() string {
	var resource semconv.Resource
	for index, value := range l.attributes {
		if field := resource.FindField([]byte(semconv.PlacementKeys[index])); field != nil && value != nil {
			*field = fmt.Append(nil, value)
		}
	}
	return string(resource.GetIdentity().Host)
}

// removeReplacedPods removes the baseline rows of the pods that have ended, from an instance that reports on others now, as a kubelet does.
// In the group of each row, podFieldCount values name the pod, and laterFieldCount follow them.
func (l *instanceLevels) removeReplacedPods(podFieldCount, laterFieldCount int) {
	getPod := func(row query.Row) string {
		return fmt.Sprintf("%q", row.Group[len(row.Group)-laterFieldCount-podFieldCount:][:podFieldCount])
	}
	currentPods := map[string]bool{}
	for _, row := range l.rows[1] {
		currentPods[getPod(row)] = true
	}
	if len(currentPods) > 0 {
		l.rows[0] = slices.DeleteFunc(l.rows[0], func(row query.Row) bool { return !currentPods[getPod(row)] })
	}
}

// readInstanceLevels returns the instances that have points of symptom, or of its lowered limit, in a fixed order.
func (a *contrastStage) readInstanceLevels(ctx context.Context, symptom *detect.Symptom) ([]*instanceLevels, error) {
	isFallenUse := symptom.LoweredLimit == nil && symptom.HasFallenToLimit()
	symptom = cmp.Or(symptom.GetLimitSymptom(), symptom)
	var fields []string
	for _, key := range semconv.PlacementKeys {
		fields = append(fields, "resource."+key)
	}
	fields = append(fields, "version")
	var podFields []string
	if symptom.Kind == detect.Saturation {
		podFields = slices.DeleteFunc(slices.Clone(metrics.PodFields), func(field string) bool { return slices.Contains(fields, field) })
	}
	queries := report.PlanMetricQueries(a.scope, symptom)
	var requests [len(queries)]query.Request
	for window := range queries {
		if !queries[window].Times.IsEmpty() {
			requests[window] = queries[window].BuildInstanceRequest(slices.Concat(podFields, fields)...)
			requests[window].Limit = query.MaxLimit
		}
	}
	rows, err := a.queryOwner(ctx, symptom.Service, requests[:]...)
	rowsByInstance := map[string][2][]query.Row{}
	for window := range rows {
		for _, row := range rows[window] {
			key := fmt.Sprintf("%q", row.Group[len(row.Group)-len(fields):])
			instanceRows := rowsByInstance[key]
			instanceRows[window] = append(instanceRows[window], row)
			rowsByInstance[key] = instanceRows
		}
	}
	var instances []*instanceLevels
	for _, key := range slices.Sorted(maps.Keys(rowsByInstance)) {
		instance := &instanceLevels{rows: rowsByInstance[key], levels: [2]float64{symptom.Baseline, symptom.Baseline}}
		instance.removeReplacedPods(len(podFields), len(fields))
		for window, rows := range instance.rows {
			if level, weight := queries[window].ComputeLevel(rows); len(rows) > 0 && !math.IsNaN(level) {
				group := rows[0].Group
				instance.attributes = group[len(group)-len(fields) : len(group)-1]
				instance.version, _ = group[len(group)-1].(string)
				instance.levels[window], instance.weights[window] = level, weight
			}
		}
		instances = append(instances, instance)
	}
	switch {
	case symptom.Measure == detect.MeasureRate:
		setInstanceRates(instances, queries)
	case isFallenUse: // The earlier use had no such limit, so the fullest instances have the symptom.
		for _, instance := range instances {
			instance.levels[0] = detect.MinFullShare * symptom.Limit
		}
		normalizeChanges(instances, 1)
	default:
		normalizeChanges(instances, math.Copysign(1, symptom.Current-symptom.Baseline))
	}
	return instances, err
}

// normalizeChanges sets the change of each of instances in the direction sign, and returns their sum before scaling.
func normalizeChanges(instances []*instanceLevels, sign float64) (totalChange float64) {
	maxChange := math.SmallestNonzeroFloat64
	for _, instance := range instances {
		if instance.weights[1] > 0 {
			instance.change = max(sign*(instance.levels[1]-instance.levels[0]), 0)
			maxChange, totalChange = max(maxChange, instance.change), totalChange+instance.change
		}
	}
	for _, instance := range instances {
		instance.change /= maxChange
	}
	return totalChange
}

// minAffectedChange is the instanceLevels.change from which an instance has the symptom.
const minAffectedChange = 0.2

// countRecords returns the bad and all records of i, which has the levels of symptom.
func (i *instanceLevels) countRecords(symptom *detect.Symptom) attribution.Counts {
	// An instance counts as instanceWeight records, unless the metric counts failed requests.
	const instanceWeight = 10
	var samples [2]changepoint.Sample
	for window, weight := range i.weights {
		samples[window] = changepoint.Sample{Sum: i.levels[window] * weight, Weight: weight}
		if symptom.Measure != detect.MeasureShare && weight > 0 {
			samples[window] = changepoint.Sample{Weight: instanceWeight}
		}
	}
	if symptom.Measure != detect.MeasureShare && i.change >= minAffectedChange {
		samples[1].Sum = samples[1].Weight
	}
	return attribution.Counts{Baseline: samples[0], Current: samples[1]}
}

// contrastInstances finds the hosts, versions or zones to which a metric symptom is confined.
func (a *contrastStage) contrastInstances(ctx context.Context, symptom *detect.Symptom) (attribution.Contrast, error) {
	instances, err := a.readInstanceLevels(ctx, symptom)
	var table, versions, hosts attribution.Table
	for _, instance := range instances {
		counts := instance.countRecords(symptom)
		table.AddTotal(counts)
		versions.AddCounts(attribution.Key{}, instance.version, counts)
		hosts.AddCounts(attribution.Key{}, instance.getHost(), counts)
		for index, value := range instance.attributes {
			if _, isText := value.(string); isText {
				key := attribution.Key{Service: symptom.Service, Name: semconv.PlacementKeys[index], IsResource: true}
				table.AddCounts(key, value, counts)
			}
		}
	}
	contrast := attribution.Contrast{Service: symptom.Service, VersionCounts: map[string]attribution.Counts{}}
	for version, counts := range versions.Values[attribution.Key{}] {
		contrast.VersionCounts[fmt.Sprint(version)] = counts
	}
	contrast.HostCounts = map[string]attribution.Counts{}
	for host, counts := range hosts.Values[attribution.Key{}] {
		contrast.HostCounts[fmt.Sprint(host)] = counts
	}
	contrast.Separators = table.ListSeparators()
	return contrast, err
}

// listDoubtfulMechanisms returns the mechanisms of candidate, if the first is a saturated resource and its symptom is not.
func (a *contrastStage) listDoubtfulMechanisms(candidate *localize.Candidate) []detect.Symptom {
	findings := a.scope.Services[candidate.Service]
	if findings == nil || len(findings.Mechanisms) == 0 || findings.Mechanisms[0].Kind != detect.Saturation ||
		candidate.GetSymptom().Kind == detect.Saturation {
		return nil
	}
	return findings.Mechanisms
}

// verifyMechanisms turns the resource of the first of mechanisms into an observation, unless it rose on the instances
// that have the degradation: on those that contrast names, or else on at least half of all.
func verifyMechanisms(mechanisms []detect.Symptom, instances []*instanceLevels, contrast attribution.Contrast) {
	var degradedCount, saturatedCount int
	for _, instance := range instances {
		if instance.weights[1] > 0 && isDegraded(instance, contrast) {
			degradedCount++
			if instance.change >= minAffectedChange {
				saturatedCount++
			}
		}
	}
	for index := range mechanisms {
		if 2*saturatedCount < degradedCount && mechanisms[index].Resource == mechanisms[0].Resource {
			mechanisms[index].Kind = detect.Usage
		}
	}
}

func isDegraded(instance *instanceLevels, contrast attribution.Contrast) bool {
	if len(contrast.Separators) == 0 {
		return true
	}
	index := slices.Index(semconv.PlacementKeys, contrast.Separators[0].Name)
	return index < 0 || slices.Contains(contrast.Separators[0].Values, instance.attributes[index])
}
