package ruler

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"github.com/epochstore/epochstore/internal/promquery"
	"github.com/epochstore/epochstore/internal/ruler/rulefile"
	"github.com/epochstore/epochstore/internal/semconv"
)

const (
	// The measurement of a condition is read for conditionWindow, and must not delay the notification of its cause.
	conditionWindow, conditionStep, conditionTimeout = 30 * time.Minute, 30 * time.Second, 2 * time.Second
	// The bounds of the ratio by which an investigation requires the metric of a condition to have changed.
	minSymptomRatio, maxSymptomRatio = 1.02, 1.2
)

// ServiceLabels lists the labels of an alert that can name its service, in order of precedence.
var ServiceLabels = []string{"service", serviceLabel, "service.name", "app", jobLabel}

// GetAlertService returns the first of ServiceLabels that alert has, or "". The series of kube-state-metrics and
// cAdvisor have their exporter there, so an alert on those gets the workload under which they are stored.
func GetAlertService(alert *Notification) (service string) {
	for _, name := range ServiceLabels {
		service = cmp.Or(service, alert.Labels[name])
	}
	hasSubject := alert.Query == "" && service != "" ||
		slices.ContainsFunc(metricNameExpression.FindAll([]byte(alert.Query), -1), semconv.HasSubject)
	if hasSubject && (service == "" || semconv.IsClusterJob([]byte(service))) {
		return cmp.Or(findWorkload(alert.Labels), service)
	}
	return service
}

// metricNameExpression also divides the name of a recorded series, as in pod:container_cpu_usage:sum.
var metricNameExpression = regexp.MustCompile(`\w+`)

func findWorkload(seriesLabels map[string]string) string {
	var subject semconv.Subject
	for _, name := range slices.Sorted(maps.Keys(seriesLabels)) {
		subject.AddLabel([]byte(name), []byte(seriesLabels[name]))
	}
	workload, _ := subject.GetWorkload()
	return string(workload)
}

// crossing is how one series of a measurement has passed the limit of a threshold.
type crossing struct {
	limit, current float64
	// baseline is the median of the values before startTime that are within the limit. Without any, startTime is zero.
	baseline  float64
	startTime time.Time
}

// findCrossing returns nil unless threshold, whose value is limit, is true for the last of points.
func findCrossing(points []promql.FPoint, threshold *rulefile.Threshold, limit float64) *crossing {
	isBeyond := func(point promql.FPoint) bool {
		return float64(threshold.Direction)*(point.F-limit) > 0 || threshold.IsInclusive && point.F == limit
	}
	if len(points) == 0 || !isBeyond(points[len(points)-1]) {
		return nil
	}
	result := &crossing{limit: limit, current: points[len(points)-1].F}
	var earlierValues []float64
	for index, point := range points[:len(points)-1] {
		if !isBeyond(point) && !math.IsNaN(point.F) {
			earlierValues, result.startTime = append(earlierValues, point.F), convertMillis(points[index+1].T)
		}
	}
	if slices.Sort(earlierValues); len(earlierValues) > 0 {
		result.baseline = earlierValues[len(earlierValues)/2]
	}
	return result
}

// getMinRatio returns the change, as a ratio above 1, that has taken the measurement from its baseline to the limit.
// c can be nil.
func (c *crossing) getMinRatio() float64 {
	if c == nil || c.startTime.IsZero() || c.baseline <= 0 || c.limit <= 0 {
		return maxSymptomRatio
	}
	return min(max(c.limit/c.baseline, c.baseline/c.limit, minSymptomRatio), maxSymptomRatio)
}

// describe returns what follows a condition in a report. c can be nil.
func (c *crossing) describe() string {
	switch {
	case c == nil:
		return ""
	case c.startTime.IsZero():
		return fmt.Sprintf(", whose value is %.4g", c.current)
	default:
		return fmt.Sprintf(", whose value crossed %.4g at %s and is %.4g, against %.4g before",
			c.limit, c.startTime.Format(time.RFC3339), c.current, c.baseline)
	}
}

// measureCrossing returns that of the series of service that is furthest beyond threshold, or nil. service is optional.
func (e *evaluation) measureCrossing(ctx context.Context, threshold *rulefile.Threshold, service string) (worst *crossing, _ error) {
	ctx, cancel := context.WithTimeout(ctx, conditionTimeout)
	defer cancel()
	limits, err := e.runPromQL(ctx, threshold.Limit, e.time)
	if err != nil {
		return nil, err
	}
	steps := promquery.Steps{Start: e.time.Add(-conditionWindow).UnixMilli(), End: e.time.UnixMilli(), Interval: conditionStep.Milliseconds()}
	err = e.runRangeQuery(ctx, threshold.Measurement, steps, func(series promql.Series) error {
		found := findCrossing(series.Floats, threshold, limits[0].F)
		if found != nil && canBelongTo(series.Metric, service) &&
			(worst == nil || float64(threshold.Direction)*(found.current-worst.current) > 0) {
			worst = found
		}
		return nil
	})
	return worst, err
}

// canBelongTo reports whether metric names service, also after a namespace, or no service at all.
func canBelongTo(metric labels.Labels, service string) bool {
	if service != "" && findWorkload(metric.Map()) == service {
		return true
	}
	for _, name := range ServiceLabels {
		if value := metric.Get(name); value != "" {
			return service == "" || value == service || strings.HasSuffix(value, "/"+service)
		}
	}
	return true
}
