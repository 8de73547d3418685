package metrics

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/strutil"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/semconv"
)

// NamedChange has the fields of client.NamedSymptom that restrict its metric. Labels is valid for ParseMatchers.
type NamedChange struct {
	Labels string  `cbor:"1,keyasint,omitempty"`
	Ratio  float64 `cbor:"2,keyasint,omitempty"`
}

const defaultNamedRatio = 1.2

// ParseMatchers parses a PromQL selector, which can be empty.
func ParseMatchers(text string) ([]*labels.Matcher, error) {
	if text == "" {
		return nil, nil
	}
	if len(text) > client.MaxSymptomLabelsBytes || !strings.HasPrefix(strings.TrimSpace(text), "{") {
		return nil, fmt.Errorf("expected matchers in braces, of at most size_bytes=%d", client.MaxSymptomLabelsBytes)
	}
	return parser.NewParser(parser.Options{}).ParseMetricSelector("metric" + text) // With a name, all can accept empty values.
}

// selectSeries ignores the matchers of labels that no series has, because those can belong to its resources. It keeps the
// series whose labels are unknown.
func (c NamedChange) selectSeries(series []summary.Metric) []summary.Metric {
	matchers, _ := ParseMatchers(c.Labels)
	selected := series
	for _, matcher := range matchers {
		findValue := func(metric summary.Metric) string {
			for _, label := range metric.Labels {
				if label.Key == matcher.Name || strutil.SanitizeLabelName(label.Key) == matcher.Name {
					return label.Value
				}
			}
			return ""
		}
		if slices.ContainsFunc(series, func(metric summary.Metric) bool { return findValue(metric) != "" }) {
			selected = slices.DeleteFunc(slices.Clone(selected), func(metric summary.Metric) bool {
				return !metric.IsOverflow && !matcher.Matches(findValue(metric))
			})
		}
	}
	return selected
}

// FindNamedSymptoms returns the strongest significant rise and fall among series, which are those of the metric that a
// request names. A counter is tested as the total rate of all instances, for each set of labels and for all together.
func FindNamedSymptoms(timeline *changepoint.Timeline, service string, allSeries []summary.Metric, change NamedChange) []detect.Symptom {
	series := change.selectSeries(allSeries)
	if len(series) == 0 {
		return nil
	}
	total := series[0]
	total.Labels, total.Cells = nil, make([]summary.MetricCell, len(timeline.Cells))
	for index := range allSeries {
		for cell := range total.Cells {
			total.Cells[cell].Add(&allSeries[index].Cells[cell])
		}
	}
	if len(series) > 1 && len(series) == len(allSeries) && total.Instrument == semconv.Counter {
		series = append(slices.Clip(series), total)
	}
	d := acquireDetector(timeline, service, nil)
	defer d.release()
	exposure := d.measureExposure(func(cell int) bool { return total.Cells[cell].IntervalCount > 0 })
	strongest := make([]detect.Symptom, 2)
	for index := range series {
		symptom, levels, test := d.describeNamedSeries(&series[index], exposure)
		f := &family{Series: &semconv.Series{Metric: semconv.Metric{Instrument: total.Instrument}}, cells: total.Cells}
		for direction := range strongest {
			if test.IsDecrease = direction == 1; change.Ratio != 0 {
				if test.IsDecrease != (change.Ratio < 1) {
					continue
				}
				test.MinRatio = max(change.Ratio, 1/change.Ratio)
			}
			symptom.Shift = d.scanPoints(f, levels, test, symptom.Measure == detect.MeasureRate)
			symptom.PayForSearch(len(strongest) * len(series))
			if symptom.IsClearerThan(&strongest[direction].Shift) {
				symptom.Severity = detect.ComputeSeverity(&symptom.Shift, detect.NamedSeverity)
				strongest[direction] = symptom
			}
		}
	}
	return slices.DeleteFunc(strongest, func(symptom detect.Symptom) bool { return !symptom.IsSignificant() })
}

// describeNamedSeries returns the symptom of metric without a shift, its levels and their test.
func (d *detector) describeNamedSeries(
	metric *summary.Metric, exposure changepoint.Series,
) (detect.Symptom, changepoint.Series, changepoint.Test) {
	symptom := detect.Symptom{
		Service: d.service, Kind: detect.Named, Signal: model.Metrics, Name: metric.Name, Unit: metric.Unit,
	}
	for _, label := range metric.Labels {
		symptom.Labels = append(symptom.Labels, detect.Label{Key: label.Key, Value: label.Value})
	}
	var total summary.MetricCell
	hasWholeSums := true
	levels := d.buildSeries(func(cell int) (sum, weight float64) {
		points := &metric.Cells[cell]
		total.Add(points)
		sum = points.GetSum()
		hasWholeSums = hasWholeSums && sum >= 0 && sum == math.Trunc(sum)
		switch metric.Instrument {
		case semconv.Counter:
			return sum, exposure[cell].Weight
		case semconv.Distribution:
			return sum, float64(points.Observations)
		default:
			return sum, float64(points.Count)
		}
	})
	symptom.IntervalNanos = total.ElapsedMillis / max(total.IntervalCount, 1) * 1e6
	test := changepoint.Test{MinRatio: defaultNamedRatio, MinDifference: 1e-9}
	switch metric.Instrument {
	case semconv.Counter:
		symptom.Measure, symptom.Unit = detect.MeasureRate, detect.UnitPerSecond
		if hasWholeSums {
			test.Distribution = changepoint.Poisson
		}
	case semconv.Distribution:
		symptom.Measure = detect.MeasureObservationMean
	}
	return symptom, levels, test
}
