package report

import (
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/callgraph"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/semconv"
)

// metricPointCount is about the number of points of all metrics of a service in the window of a MetricQuery.
const metricPointCount = 40_000

func formatMetric(symptom *detect.Symptom) string {
	if len(symptom.Labels) == 0 {
		return symptom.Name
	}
	labels := make([]string, len(symptom.Labels))
	for index, label := range symptom.Labels {
		labels[index] = label.Key + "=" + label.Value
	}
	return symptom.Name + "{" + strings.Join(labels, ", ") + "}"
}

// MetricQuery reads the points of a metric symptom in one window, with one row for each stream of a counter or
// distribution, and for each host of a gauge.
type MetricQuery struct {
	Symptom *detect.Symptom
	Times   model.TimeRange
	// hasIncreases adds a query.OpIncrease of each field, which is exact across resets.
	hasIncreases bool
}

// PlanMetricQueries returns the queries of symptom for the baseline and then for the anomaly.
func PlanMetricQueries(scope *localize.Scope, symptom *detect.Symptom) [2]MetricQuery {
	const hostPointRate = 100
	rate := scope.SumRates(model.Metrics, symptom.Service)
	if symptom.Host != "" {
		rate = hostPointRate
	}
	windows := scope.SelectWindows(symptom, rate, metricPointCount)
	return [2]MetricQuery{{Symptom: symptom, Times: windows.Baseline}, {Symptom: symptom, Times: windows.Current}}
}

// fitWholeIntervals moves the start of the window of a total rate, so that the increases of each stream cover its length.
func (m *MetricQuery) fitWholeIntervals() {
	const minInterval = 15 * time.Second
	interval := time.Duration(m.Symptom.IntervalNanos).Round(time.Second)
	if m.Symptom.Measure == detect.MeasureRate && interval >= minInterval && !m.Times.IsEmpty() {
		m.Times.Start = m.Times.End - int64(max(interval, time.Duration(m.Times.End-m.Times.Start).Truncate(interval)))
	}
}

// maxStreamRows limits the rows of a MetricQuery. They are sorted by process, so a truncated result has whole
// processes.
const maxStreamRows = 1000

var gaugeOperations = map[detect.Measure]string{
	detect.MeasureMean: query.OpAvg, detect.MeasureMax: query.OpMax, detect.MeasureMin: query.OpMin,
}

// The indexes in a stream's Row.Group. The outcome labels follow them.
const (
	groupName = iota + 1
	groupTemporality
	groupLabels
	streamGroupCount = 6
)

// The offsets in a stream's Row.Values, from the first aggregate of a field.
const (
	offsetSum = iota
	offsetMin
	offsetMax
	offsetEarlyMin
	offsetLateMax
	aggregatesPerField
)

var streamFields = [...]string{"value", "count", "sum"}

// BuildRequest returns the query. Its rows are also grouped by extraFields, which come last.
func (m MetricQuery) BuildRequest(extraFields ...string) query.Request {
	symptom := m.Symptom
	request := query.Request{
		Signal: model.Metrics, Start: model.Time(m.Times.Start), End: model.Time(m.Times.End), Limit: maxStreamRows,
		Filter: []query.Filter{FilterEqual("service", symptom.Service), FilterEqual("name", symptom.Name)},
	}
	if symptom.Host != "" {
		request.Filter = append(request.Filter, FilterEqual("host", symptom.Host))
	}
	for _, label := range symptom.Labels {
		// A rollup has the text of a label but not its type, and a regular expression matches the text of any type.
		pattern := "^" + regexp.QuoteMeta(strings.ToValidUTF8(label.Value, "")) + "$"
		field := "attr." + label.Key
		if label.IsOfResource {
			field = "resource." + label.Key
		}
		request.Filter = append(request.Filter, query.Filter{Field: field, Op: query.OpRegex, Value: pattern})
	}
	// This excludes staleness markers, and the quantiles of idle summaries, which are NaN.
	isNumber := func(field string) query.Filter {
		return query.Filter{Field: field, Op: query.OpGreater, Value: -1e300}
	}
	if operation, isGauge := gaugeOperations[symptom.Measure]; isGauge {
		request.Filter, request.GroupBy = append(request.Filter, isNumber("value")),
			append(listGaugeGroups(symptom), extraFields...)
		request.Aggregates = []query.Aggregate{{Op: operation, Field: "value"}, countRows}
		return request
	}
	request.Filter[1].Op = query.OpIn
	request.Filter[1].Value = []string{symptom.Name, symptom.Name + "_sum", symptom.Name + "_count"}
	request.Start -= model.Time(symptom.IntervalNanos) // The first increase needs the preceding point.
	request.GroupBy = []string{
		"process", groupName: "name", groupTemporality: "temporality", groupLabels: "labels", "reset_time", "resource_hash",
	}
	for _, key := range symptom.OutcomeKeys {
		request.GroupBy = append(request.GroupBy, "attr."+key)
	}
	request.GroupBy = append(request.GroupBy, extraFields...)
	filterTime := func(operator string, timeNanos int64) []query.Filter {
		return []query.Filter{{Field: "time", Op: operator, Value: model.Time(timeNanos)}}
	}
	middle := m.Times.Start + (m.Times.End-m.Times.Start)/2
	for _, field := range streamFields {
		request.Aggregates = append(request.Aggregates, []query.Aggregate{
			offsetSum: {
				Op: query.OpSum, Field: field,
				Filter: append(filterTime(query.OpGreaterOrEqual, m.Times.Start), isNumber(field)),
			},
			offsetMin:      {Op: query.OpMin, Field: field},
			offsetMax:      {Op: query.OpMax, Field: field},
			offsetEarlyMin: {Op: query.OpMin, Field: field, Filter: filterTime(query.OpLess, middle)},
			offsetLateMax:  {Op: query.OpMax, Field: field, Filter: filterTime(query.OpGreaterOrEqual, middle)},
		}...)
	}
	for index := 0; index < len(streamFields) && m.hasIncreases; index++ {
		request.Aggregates = append(request.Aggregates, query.Aggregate{Op: query.OpIncrease, Field: streamFields[index]})
	}
	return request
}

// BuildFullestRequest is BuildRequest for only the FullestInstance of the symptom, if it has one.
func (m MetricQuery) BuildFullestRequest() query.Request {
	request := m.BuildRequest()
	if instance := m.Symptom.FullestInstance; instance.Key != "" {
		request.Filter = append(request.Filter, FilterEqual(instance.Key, instance.Value))
	}
	return request
}

// listGaugeGroups returns the fields that identify one instance of a gauge. One process can report the resources of many
// others, as cAdvisor does, so each series of a resource counts as an instance.
func listGaugeGroups(symptom *detect.Symptom) []string {
	switch {
	case symptom.IsOfBusiestInstance && symptom.Kind == detect.Saturation:
		return []string{"process", "resource_hash", "labels"}
	case symptom.IsOfBusiestInstance:
		return []string{"process"}
	default:
		return []string{"host"}
	}
}

// getIncrease returns the increase of one field of a stream. Without m.hasIncreases, it is wrong for a stream that was
// reset without a new start time: at best, it is then the increase on one side of the reset.
func (m MetricQuery) getIncrease(row *query.Row, fieldIndex int) float64 {
	values := row.Values[fieldIndex*aggregatesPerField:]
	if row.Group[groupTemporality] == "delta" {
		return values[offsetSum]
	} else if m.hasIncreases {
		return row.Values[len(streamFields)*aggregatesPerField+fieldIndex]
	}
	for _, increase := range [...]float64{
		values[offsetLateMax] - values[offsetEarlyMin], values[offsetMax] - values[offsetMin],
	} {
		if increase < 0 {
			return values[offsetLateMax]
		} else if !math.IsNaN(increase) {
			return increase
		}
	}
	return 0
}

// ComputeLevel returns the level of the symptom in rows, and the number of requests or points that it is based on.
// The level is NaN if rows do not determine it.
func (m MetricQuery) ComputeLevel(rows []query.Row) (level, weight float64) {
	if !m.Symptom.IsOfBusiestInstance {
		return m.computeTotalLevel(rows)
	}
	rowsByProcess, groupCount := map[string][]query.Row{}, 1
	if _, isGauge := gaugeOperations[m.Symptom.Measure]; isGauge {
		groupCount = len(listGaugeGroups(m.Symptom))
	} else if m.Symptom.Kind == detect.Saturation {
		groupCount = streamGroupCount // As for a gauge, each series of a resource is an instance.
	}
	for _, row := range rows {
		process := fmt.Sprintf("%q", row.Group[:groupCount])
		rowsByProcess[process] = append(rowsByProcess[process], row)
	}
	for _, processRows := range rowsByProcess {
		_, processWeight := m.computeTotalLevel(processRows)
		weight = max(weight, processWeight)
	}
	// A process with fewer points has started or stopped in the window. A bad one can get few of the requests.
	const minWeightShare, minRequestCount = 0.85, 30
	minWeight := min(minWeightShare*weight, max(weight-1, 2)) // The phase of its exports can cost a process one point.
	if m.Symptom.Kind != detect.Saturation {
		minWeight = minRequestCount
	}
	level, sign := math.NaN(), m.Symptom.Current-m.Symptom.Baseline
	if m.Symptom.HasFallenToLimit() {
		sign = 1
	}
	for _, process := range slices.Sorted(maps.Keys(rowsByProcess)) {
		processLevel, processWeight := m.computeTotalLevel(rowsByProcess[process])
		if processWeight >= minWeight && (math.IsNaN(level) || sign*(processLevel-level) > 0) {
			level, weight = processLevel, processWeight
		}
	}
	return level, weight
}

func (m MetricQuery) computeTotalLevel(rows []query.Row) (level, weight float64) {
	if _, isGauge := gaugeOperations[m.Symptom.Measure]; isGauge {
		return m.computeGaugeLevel(rows)
	}
	var sum, count, matchingCount float64
	firstPoints := slices.Clone(m.Symptom.FirstPoints)
	for index := range rows {
		row := &rows[index]
		sum += m.getIncrease(row, 2)
		if row.Group[groupName] == m.Symptom.Name+"_sum" {
			sum += m.getIncrease(row, 0)
			continue
		}
		increase := m.getIncrease(row, 0) + m.getIncrease(row, 1)
		if m.Symptom.Measure != detect.MeasureShare || m.hasOutcome(row) {
			increase += m.takeFirstPoint(&firstPoints, row)
		}
		count += increase
		if m.hasOutcome(row) {
			matchingCount += increase
		}
	}
	switch seconds := time.Duration(m.Times.End - m.Times.Start).Seconds(); m.Symptom.Measure {
	case detect.MeasureShare:
		return matchingCount / count, count
	case detect.MeasureObservationMean:
		return sum / count, count
	case detect.MeasureIncrease:
		return count, seconds
	case detect.MeasureStreamRate:
		return count / seconds / float64(len(rows)), seconds
	default:
		return count / seconds, seconds
	}
}

func (m MetricQuery) getOutcome(row *query.Row) semconv.Outcome {
	for _, label := range m.Symptom.BadValues {
		if label.Value == fmt.Sprint(row.Group[streamGroupCount]) {
			return semconv.OutcomeRejected
		}
	}
	series := semconv.NewOutcomeSeries(m.Symptom.Name)
	for index, key := range m.Symptom.OutcomeKeys {
		if value := row.Group[streamGroupCount+index]; value != nil {
			series.AddLabel(key, fmt.Sprint(value))
		}
	}
	return series.Outcome
}

func (m MetricQuery) hasOutcome(row *query.Row) bool {
	outcome := m.getOutcome(row)
	return outcome != semconv.OutcomeOK && (outcome == semconv.OutcomeRejected) == (m.Symptom.Kind == detect.Rejections)
}

func (m MetricQuery) computeGaugeLevel(rows []query.Row) (level, pointCount float64) {
	level = math.NaN()
	for index, row := range rows {
		value := row.Values[0]
		pointCount += row.Values[1]
		switch {
		case index == 0:
			level = value
		case m.Symptom.Measure == detect.MeasureMax:
			level = max(level, value)
		case m.Symptom.Measure == detect.MeasureMin:
			level = min(level, value)
		default:
			level += (value - level) * row.Values[1] / pointCount
		}
	}
	return level, pointCount
}

var measureNames = map[detect.Measure]string{
	detect.MeasureMean: "mean", detect.MeasureMax: "maximum", detect.MeasureMin: "minimum", detect.MeasureRate: "rate",
	detect.MeasureStreamRate: "rate per series", detect.MeasureObservationMean: "mean",
	detect.MeasureIncrease: "increase",
}

func (m MetricQuery) describeRows() string {
	text := "Each series of " + formatMetric(m.Symptom) +
		", with the sum, minimum, maximum, first-half minimum and second-half maximum of its value, count and sum"
	if m.hasIncreases {
		text += ", then their increases"
	}
	return text
}

func (p *CausePlan) planMetric(symptom *detect.Symptom) measurement {
	queries := PlanMetricQueries(p.scope, symptom)
	windows := p.fitWindows(symptom, callgraph.Windows{Baseline: queries[0].Times, Current: queries[1].Times})
	queries[0].Times, queries[1].Times = windows.Baseline, windows.Current
	for window := range queries {
		queries[window].hasIncreases = true
		queries[window].fitWholeIntervals()
	}
	subject := "The " + measureNames[symptom.Measure] + " and the point count of " + formatMetric(symptom) + " by " +
		strings.Join(listGaugeGroups(symptom), ", ")
	if _, isGauge := gaugeOperations[symptom.Measure]; !isGauge {
		subject = queries[0].describeRows()
	}
	var instanceText string
	if symptom.FullestInstance.Key != "" {
		instanceText = " on " + symptom.FullestInstance.Value
	}
	addWindow := func(text string, times model.TimeRange) *Query {
		request := MetricQuery{symptom, times, true}.BuildFullestRequest()
		if !times.IsEmpty() {
			times.Start = int64(request.Start)
		}
		return p.addQuery(subject+instanceText+text, times, request)
	}
	comparedMeasurement := measurement{
		figure:   Figure{Signal: convertSignal(model.Metrics), Unit: symptom.Unit},
		current:  addWindow(", during the anomaly.", queries[1].Times),
		baseline: addWindow(", in the baseline.", queries[0].Times),
	}
	// The rows of the first processes can lack those of the cause.
	streamCount := p.scope.SumRates(model.Metrics, symptom.Service) * time.Duration(symptom.IntervalNanos).Seconds()
	if separator := p.diagnosis.Separator; streamCount >= maxStreamRows && separator != nil && !separator.IsIndirect &&
		separator.IsResource && separator.Service == symptom.Service {
		affected := addWindow(", with "+formatSeparator(separator)+", during the anomaly.", queries[1].Times)
		if affected != nil {
			affected.Request.Filter = append(affected.Request.Filter,
				query.Filter{Field: separator.GetField(), Op: query.OpIn, Value: separator.Values})
		}
	}
	name := measureNames[symptom.Measure] + " of "
	switch symptom.Measure {
	case detect.MeasureShare:
		name = "share of " + string(symptom.Kind) + " in "
	case detect.MeasureStreamRate:
		comparedMeasurement.figure.Unit = detect.UnitPerSecond
	}
	if symptom.IsOfBusiestInstance {
		name += "the worst process of "
	}
	comparedMeasurement.figure.Name = name + symptom.Service + " " + formatMetric(symptom) + instanceText
	comparedMeasurement.computeLevel = func(q *Query) float64 {
		window := queries[1]
		if q == comparedMeasurement.baseline {
			window = queries[0]
		}
		level, _ := window.ComputeLevel(q.Rows)
		if len(q.Rows) == maxStreamRows && !isRepresentative(symptom, level, q == comparedMeasurement.baseline) {
			return math.NaN()
		}
		return level
	}
	return comparedMeasurement
}

// isRepresentative reports whether the level of some processes agrees with that of all, which symptom has.
func isRepresentative(symptom *detect.Symptom, level float64, isBaseline bool) bool {
	const maxErrorShare = 0.1 // Of the change.
	if symptom.Measure == detect.MeasureRate || symptom.IsOfBusiestInstance {
		return false // A mean or a share of some processes is an estimate, but their total or maximum is not.
	}
	expected := symptom.Current
	if isBaseline {
		expected = symptom.Baseline
	}
	return math.Abs(level-expected) <= maxErrorShare*math.Abs(symptom.Current-symptom.Baseline)
}
